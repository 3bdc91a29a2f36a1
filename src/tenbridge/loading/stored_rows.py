"""What a site holds under the ids of some rows, as records or as legacy chunks `ID#N`."""

import re
from collections import defaultdict
from collections.abc import Iterable

from tenbridge.client import Client
from tenbridge.loading.documents import Content, InputRow, encode_json
from tenbridge.loading.identifiers import normalize_case_id
from tenbridge.loading.options import CASE_FIELD
from tenbridge.protocol.api import StoredDocument
from tenbridge.protocol.chunk_ids import get_parent_id, get_record_chunk_id, has_chunk_number_and_case

_NON_SPACE = re.compile(r"\S")


class StoredRows:
    """`documents` holds all chunks of `ids_to_read`, and of those `row_ids` for which an `ID#N` is stored."""

    def __init__(self, client: Client, row_ids: Iterable[str], ids_to_read: Iterable[str]) -> None:
        ids = {*client.find_chunk_ids(row_ids), *ids_to_read}
        documents = client.read_documents(ids | set(filter(None, map(get_parent_id, ids))))
        documents += client.read_documents([each for first in documents for each in _list_chunk_ids(first)])
        self.documents = {each.id: each for each in documents}
        self._suffixed_documents: defaultdict[str | None, list[StoredDocument]] = defaultdict(list)
        for document in documents:
            self._suffixed_documents[get_parent_id(document.id)].append(document)

    def list_suffixed_documents(self, row_id: str) -> list[StoredDocument]:
        """Return the documents `ID#N`, ordered by N. Each is a legacy chunk or a row of its own."""
        documents = self._suffixed_documents.get(row_id)
        return sorted(documents, key=lambda each: int(each.id[len(row_id) + 1 :])) if documents else []

    def list_chunks(self, row_id: str, *, include_unmarked: bool = False) -> list[StoredDocument]:
        """Return the documents of the row in the order of its text."""
        first = self.documents.get(row_id)
        ids = [] if first is None or is_marked_chunk(first) else [row_id, *_list_chunk_ids(first)]
        return [self.documents[each] for each in ids if each in self.documents] + [
            each
            for each in self.list_suffixed_documents(row_id)
            if is_marked_chunk(each) or (include_unmarked and may_be_unmarked_chunk(each))
        ]

    def has_text(self, row_id: str, text: str) -> bool:
        """Return whether the stored row is `text` from its start to its end, split at any size."""
        return any(
            _covers_text(self.list_chunks(row_id, include_unmarked=each), text) for each in (False, True)
        )


def is_marked_chunk(document: StoredDocument) -> bool:
    return bool(document.is_chunk and get_parent_id(document.id))


def may_be_unmarked_chunk(document: StoredDocument) -> bool:
    return document.is_chunk is None and has_chunk_number_and_case(
        document.id, document.metadata.get(CASE_FIELD)
    )


def get_stored_case_id(document: StoredDocument) -> str | None:
    value = document.metadata.get(CASE_FIELD)
    return None if value is None else normalize_case_id(str(value))


def has_content(documents: list[StoredDocument], row: InputRow, content: Content) -> bool:
    """Return whether `documents` have the chunks, metadata and flag that a write of the row would leave."""
    if [each.text for each in documents] != content.list_chunks():
        return False
    private = documents[0].private if row.private is None else row.private
    metadata = encode_json(content.decode_metadata())
    return all(each.private == private and encode_json(each.metadata) == metadata for each in documents)


def _list_chunk_ids(first: StoredDocument) -> list[str]:
    return [get_record_chunk_id(first.id, index) for index in range(1, first.chunk_count or 1)]


def _covers_text(documents: list[StoredDocument], text: str) -> bool:
    text, chunks = text.strip(), [document.text.strip() for document in documents]
    # Chunks may overlap, and only whitespace may lie between them.
    covered_length = 0
    for chunk in chunks:
        if (start := text.rfind(chunk, 0, covered_length + len(chunk))) < 0:
            return False
        following_word = _NON_SPACE.search(text, start + len(chunk))
        covered_length = max(covered_length, following_word.start() if following_word else len(text))
    return bool(chunks) and covered_length == len(text)
