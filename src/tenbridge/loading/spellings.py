"""Keeps a row from being stored beside its copy under another spelling of its id."""

import msgspec

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.loading.documents import IdSource, Item, encode_line
from tenbridge.loading.identifiers import is_within_id_limit, normalize_row_id, respell_number


def encode_pairs(client: Client, items: list[Item]) -> list[bytes]:
    """A training pair refers to the document that has its id exactly as it is written, if there is one."""
    documents = client.read_documents({item.written_id for item in items if item.written_id})
    stored_ids = {document.id for document in documents}
    return [
        encode_line(msgspec.json.decode(item.content) | {"document_id": item.written_id})
        if item.written_id in stored_ids
        else item.content
        for item in items
    ]


def _respell_id(row_id: str) -> str | None:
    stripped_id = normalize_row_id(row_id)
    return respell_number(row_id) if stripped_id == row_id else stripped_id


class IdSpellings:
    """The stored spellings of the ids of one batch."""

    def __init__(self, client: Client, items: list[Item]) -> None:
        pairs = [
            (item.id, spelling)
            for item in items
            if item.id_source is IdSource.COLUMN
            for spelling in (item.written_id, _respell_id(item.id))
            if spelling and is_within_id_limit(spelling)
        ]
        self.other_spellings = {spelling for _, spelling in pairs}
        self._stored_ids = {document.id for document in client.read_documents(self.other_spellings)}
        row_ids = {row_id for row_id, spelling in pairs if spelling in self._stored_ids}
        self._stored_ids |= {document.id for document in client.read_documents(row_ids)}

    def select_id(self, item: Item, input_ids: dict[str, int]) -> str:
        """A document with the id exactly as it is written keeps it. `input_ids` are of earlier rows."""
        other_id = item.written_id
        if other_id is not None and (other_id in self._stored_ids or other_id in input_ids):
            if item.id not in self._stored_ids and item.id not in input_ids:
                return other_id
        else:
            other_id = _respell_id(item.id)
            if item.id in self._stored_ids or not (other_id in self._stored_ids or other_id in input_ids):
                return item.id
        raise ConflictError(
            f"id={item.id!r} and id={other_id!r} may be one row, which would then have two copies; "
            "spell the id in one way, and delete the document with the other spelling"
        )
