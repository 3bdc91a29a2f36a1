"""A site in memory, which can fail after any write and hold the documents of earlier releases."""

import hashlib
import secrets
import threading
from contextlib import suppress
from itertools import count

import msgspec
from msgspec.structs import replace

from tenbridge.errors import ConflictError, UnavailableError
from tenbridge.loading.loader import Loader
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.readers import InputReader
from tenbridge.loading.rows import Row
from tenbridge.protocol.api import BulkResponse, DeletionResponse, DocumentLine, StoredDocument
from tenbridge.protocol.chunk_ids import get_parent_id, get_record_id
from tenbridge.protocol.document_limits import create_record
from tenbridge.protocol.documents import CaseDocument
from tenbridge.protocol.listing import ListedDocument
from tenbridge.protocol.load_lookups import FileDocument, PrivateCountResponse
from tenbridge.protocol.padding import remove_id_padding

# As on a shard, every put has a new revision, also an unchanged one.
_REVISIONS = count(1)


class MemorySite:
    def __init__(self):
        self.documents = {}
        # Every text that a load has shared at any time.
        self.shared_texts = set()
        self.remaining_write_count = float("inf")
        self.pseudonym_key = b"key"
        # As on a shard, no write of an id that a put has created looks for legacy chunks.
        self._unlinked_ids = set()
        self._lock = threading.RLock()

    def put_documents(self, lines):
        """A record is one write, and the deletion of each of its marked legacy chunks is another."""
        with self._lock:
            for line in (msgspec.json.decode(each, type=DocumentLine) for each in reversed(lines)):
                old = self.documents.get(line.id)
                if line.if_exists not in (None, old is not None):
                    raise ConflictError("if_exists has failed")
                if line.if_revision and (old is None or line.if_revision != old.revision):
                    raise ConflictError("if_revision has failed")
                private = bool(old and old.private) if line.private is None else line.private
                self._delete_record(line.id)
                if old is None:
                    self._unlinked_ids.add(line.id)
                for each in create_record(line):
                    if not private:
                        self.shared_texts.add(each.text)
                    fields = (each.text, line.metadata or {}, private, each.is_chunk, each.source)
                    self._store_revision(each.id, *fields, chunk_count=each.chunk_count)
                self._delete_marked_chunks(line.id)
        return BulkResponse(len(lines), [])

    def delete_documents(self, ids):
        with self._lock:
            for document_id in ids:
                self._delete_record(document_id)
                self._delete_marked_chunks(document_id)

    def delete_cases(self, case_ids, except_ids):
        with self._lock:
            ids = {get_record_id(each.id) for each in self.list_case_documents(case_ids)}
            for document_id in ids - except_ids:
                self._delete_record(document_id)
        return DeletionResponse(len(case_ids))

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
                and each.source != "row"
                and (each.private or not private_only)
            ]

    def derive_file_ids(self, sources):
        return [f"file-{hashlib.sha256(self.pseudonym_key + each.encode()).hexdigest()}" for each in sources]

    def list_file_documents(self, paths):
        return [
            FileDocument(each.id, path, each.source)
            for each in self.documents.values()
            if (path := each.metadata.get("source_path")) in paths and not each.is_chunk
        ]

    def iterate_documents(self, private_only=False):
        return [
            ListedDocument(each.id, each.revision, each.private)
            for each in self.documents.values()
            if not each.is_chunk and (each.private or not private_only)
        ]

    def get_private_count(self):
        return PrivateCountResponse(sum(each.private for each in self.documents.values()))

    def replace_pseudonym_key(self):
        self.pseudonym_key = secrets.token_bytes()

    def store_document(self, document_id, text, metadata=None, private=False):
        """Store one document, as the API of an earlier release does."""
        self._store_revision(document_id, text, metadata or {}, private, False)

    def store_legacy_row(self, row_id, chunks, metadata, private=False, source=None):
        for index, chunk in enumerate(chunks):
            self._store_revision(_get_legacy_id(row_id, index), chunk, metadata, private, index > 0, source)

    def store_unmarked_row(self, row_id, chunks, metadata, private=False):
        """Store a row as release 0.1.0 does."""
        for index, chunk in enumerate(chunks):
            self._store_revision(_get_legacy_id(row_id, index), chunk, metadata, private, None)

    def load_rows(self, *rows, listed_ids=(), **options):
        """Return the rejections."""
        rows = (Row("a.csv", line, dict(values)) for line, values in enumerate(rows, 1))
        return self._load_input(rows, LoadOptions(**{"chunk_size": 100, **options}), listed_ids)

    def load_paths(self, *paths, listed_ids=(), **settings):
        options = LoadOptions(**settings)
        rows = InputReader(paths, options).read_rows()
        return self._load_input(rows, options, listed_ids)

    def interrupt_load(self, write_count, *rows, **options):
        self.remaining_write_count = write_count
        with suppress(UnavailableError):
            self.load_rows(*rows, **options, concurrency=1)
        self.remaining_write_count = float("inf")

    def run_before_write(self, action):
        """Run `action` once, as another client does while the first put request is delayed."""
        put_documents, indexes = self.put_documents, count()

        def put_after_action(lines):
            if lines and next(indexes) == 0:
                action()
            return put_documents(lines)

        self.put_documents = put_after_action

    def get_unversioned_documents(self):
        return {key: replace(each, revision=0) for key, each in self.documents.items()}

    def list_contents(self):
        return sorted((document.text, document.private) for document in self.documents.values())

    def _load_input(self, rows, options, listed_ids):
        self.rejections = rejections = []
        self.summary = Loader(self, options, rejections.append).load_rows(rows, listed_ids)
        return rejections

    def _store_revision(self, document_id, *fields, chunk_count=None):
        self.documents[document_id] = StoredDocument(
            document_id, *fields, revision=next(_REVISIONS), chunk_count=chunk_count
        )

    def _delete_record(self, record_id):
        if self.remaining_write_count == 0:
            raise UnavailableError("the site is down")
        self.remaining_write_count -= 1
        if (first := self.documents.pop(record_id, None)) is not None:
            for number in range(2, (first.chunk_count or 1) + 1):
                del self.documents[f"{record_id}#chunk={number}"]

    def _delete_marked_chunks(self, row_id):
        if row_id in self._unlinked_ids:
            return
        for chunk in self.read_documents(self.find_chunk_ids([row_id])):
            if chunk.is_chunk:
                self._delete_record(chunk.id)


def _get_legacy_id(row_id, index):
    return f"{row_id}#{index + 1}" if index else row_id


def create_chunks(name, chunk_count):
    return [f"{name} {index} ".ljust(70, "x") for index in range(chunk_count)]


def create_text(name, chunk_count):
    return "\n\n".join(create_chunks(name, chunk_count))
