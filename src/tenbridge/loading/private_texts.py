"""Recognises a stored private row by its content, after its derived id has changed."""

import hashlib
from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import islice

import msgspec

from tenbridge.client import Client
from tenbridge.limits import MAX_LOOKUP_IDS
from tenbridge.loading.documents import IdSource, Item, decode_line
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import CASE_FIELD
from tenbridge.loading.stored_rows import MIN_FIRST_CHUNK_LENGTH
from tenbridge.protocol.api import DocumentLine, StoredDocument
from tenbridge.protocol.documents import CaseDocument


class PrivateTexts:
    """In the cases of `Inventory.list_derived_cases`, the start of the text identifies a row.

    In all others, its first chunk and its metadata do. Either kind is read at its first lookup.
    """

    def __init__(self, client: Client, inventory: Inventory) -> None:
        self._client = client
        self._inventory = inventory

    def find_row(self, item: Item) -> tuple[str, str] | None:
        """Return the id and case of such a row, unless the input so far has it under that id.

        Two rows that both have ids of their own are different rows.
        """
        has_own_id, row = item.id_source is IdSource.COLUMN, None
        if self._row_count:
            row = self._inventory.find_private_text(_get_prefix(item.row_text), numbered_only=has_own_id)
        if row is None and item.id_source is IdSource.POSITION and self._other_row_count:
            row = self._inventory.find_private_text(_hash_row(decode_line(item.content)), numbered_only=True)
        return row

    @cached_property
    def _row_count(self) -> int:
        row_count, case_ids = 0, self._inventory.list_derived_cases()
        while batch := list(islice(case_ids, MAX_LOOKUP_IDS)):
            documents = self._client.list_case_documents(batch, private_only=True, ignore_padding=True)
            for document, case_id in self._read_first_chunks(documents):
                self._inventory.add_private_text(_get_prefix(document.text), document.id, case_id)
                row_count += 1
        return row_count

    @cached_property
    def _other_row_count(self) -> int:
        row_count, documents = 0, self._client.list_case_documents(None, private_only=True)
        numbered_documents = (each for each in documents if each.id.startswith(f"{each.case_id}/"))
        for document, case_id in self._read_first_chunks(numbered_documents):
            self._inventory.add_private_text(_hash_row(document), document.id, case_id)
            row_count += 1
        return row_count

    def _read_first_chunks(self, documents: Iterable[CaseDocument]) -> Iterator[tuple[StoredDocument, str]]:
        cases_by_id = {each.id: each.case_id for each in documents if not each.is_chunk}
        remaining_ids = iter(cases_by_id)
        while ids := list(islice(remaining_ids, MAX_LOOKUP_IDS)):
            for document in self._client.read_documents(ids):
                yield document, cases_by_id[document.id]


def _hash_row(document: DocumentLine | StoredDocument) -> str:
    """The result is longer than any of `_get_prefix`, so one table holds both."""
    metadata = {name: value for name, value in (document.metadata or {}).items() if name != CASE_FIELD}
    return hashlib.sha256(msgspec.json.encode([document.text.strip(), metadata], order="sorted")).hexdigest()


def _get_prefix(text: str) -> str:
    return text.strip()[:MIN_FIRST_CHUNK_LENGTH]
