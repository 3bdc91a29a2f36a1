"""A site in memory, which can fail after any write and hold the first release's documents."""

import threading
from contextlib import suppress
from itertools import count

from msgspec.structs import replace

from tenbridge.errors import ConflictError, UnavailableError
from tenbridge.loading.documents import decode_line
from tenbridge.loading.loader import Loader
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.readers import InputReader
from tenbridge.loading.rows import Row
from tenbridge.protocol.api import BulkResponse, DeletionResponse, StoredDocument
from tenbridge.protocol.chunk_ids import get_chunk_id, get_parent_id
from tenbridge.protocol.documents import CaseDocument
from tenbridge.protocol.padding import remove_id_padding

# As on a shard, every put has a new revision, also an unchanged one.
_REVISIONS = count(1)


class MemorySite:
    def __init__(self):
        self.documents = {}
        # Every text that a load has shared at any time.
        self.shared_texts = set()
        self.remaining_write_count = float("inf")
        self._lock = threading.Lock()

    def put_documents(self, lines):
        with self._lock:
            for line in map(decode_line, reversed(lines)):
                self._count_write()
                old = self.documents.get(line.id)
                if line.if_exists not in (None, old is not None):
                    raise ConflictError("if_exists has failed")
                if line.if_revision and (old is None or line.if_revision != old.revision):
                    raise ConflictError("if_revision has failed")
                private = bool(old and old.private) if line.private is None else line.private
                if not private:
                    self.shared_texts.add(line.text)
                self._store_revision(
                    line.id, line.text, line.metadata or {}, private, line.is_chunk, line.source
                )
        return BulkResponse(len(lines), [])

    def delete_documents(self, ids):
        with self._lock:
            for document_id in ids:
                self._count_write()
                self.documents.pop(document_id, None)

    def delete_cases(self, case_ids, except_ids, dry_run=False):
        ids = {each.id for each in self.documents.values() if each.metadata.get("case_id") in case_ids}
        self.delete_documents(() if dry_run else ids - except_ids)
        return DeletionResponse(len(case_ids), len(ids - except_ids))

    def read_documents(self, ids):
        with self._lock:
            return [self.documents[each] for each in ids if each in self.documents]

    def find_chunk_ids(self, ids):
        ids = set(ids)
        with self._lock:
            return [each for each in self.documents if get_parent_id(each) in ids]

    def find_padded_ids(self, ids):
        ids = set(ids)
        with self._lock:
            return [each for each in self.documents if each != remove_id_padding(each) in ids]

    def list_case_documents(self, case_ids, private_only=False, ignore_padding=False):
        normalize = str.strip if ignore_padding else str
        case_ids = set(map(normalize, case_ids))
        with self._lock:
            return [
                CaseDocument(each.id, each.metadata["case_id"], each.is_chunk, each.source)
                for each in self.documents.values()
                if normalize(each.metadata.get("case_id") or "") in case_ids
                and (each.private or not private_only)
            ]

    def store_document(self, document_id, text, metadata=None, private=False):
        self._store_revision(document_id, text, metadata or {}, private, False)

    def store_unmarked_row(self, row_id, chunks, metadata, private=False):
        for index, chunk in enumerate(chunks):
            chunk_id = get_chunk_id(row_id, index)
            self._store_revision(chunk_id, chunk, metadata, private, None)

    def load_rows(self, *rows, **options):
        """Return the rejections."""
        rows = (Row("a.csv", line, dict(values)) for line, values in enumerate(rows, 1))
        return self._load_input(rows, LoadOptions(**{"chunk_size": 100, **options}))

    def interrupt_load(self, write_count, *rows, **options):
        self.remaining_write_count = write_count
        with suppress(UnavailableError):
            self.load_rows(*rows, **options, concurrency=1)
        self.remaining_write_count = float("inf")

    def run_before_write(self, action, write_index=0):
        """Run `action` once, as another client does while the put request with that index is delayed."""
        put_documents, indexes = self.put_documents, count()

        def put_after_action(lines):
            if lines and next(indexes) == write_index:
                action()
            return put_documents(lines)

        self.put_documents = put_after_action

    def load_paths(self, *paths, **options):
        return self._load_input(InputReader(paths, LoadOptions(**options)), LoadOptions(**options))

    def _load_input(self, rows, options):
        rejections = []
        self.summary = Loader(self, options, rejections.append).load_rows(rows)
        return rejections

    def get_unversioned_documents(self):
        return {key: replace(each, revision=0) for key, each in self.documents.items()}

    def list_contents(self):
        return sorted((document.text, document.private) for document in self.documents.values())

    def _store_revision(self, document_id, *fields):
        self.documents[document_id] = StoredDocument(document_id, *fields, revision=next(_REVISIONS))

    def _count_write(self):
        if self.remaining_write_count == 0:
            raise UnavailableError("the site is down")
        self.remaining_write_count -= 1


def create_chunks(name, chunk_count):
    return [f"{name} {index} ".ljust(70, "x") for index in range(chunk_count)]


def create_text(name, chunk_count):
    return "\n\n".join(create_chunks(name, chunk_count))
