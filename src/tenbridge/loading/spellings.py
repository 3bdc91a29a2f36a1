"""Keeps a row from being stored beside its copy under another spelling of its id."""

from collections import defaultdict

import msgspec

from tenbridge.client import Client
from tenbridge.errors import ConflictError
from tenbridge.loading.documents import IdSource, Item, encode_line
from tenbridge.loading.identifiers import is_within_id_limit, respell_number
from tenbridge.loading.inventory import Inventory
from tenbridge.protocol.padding import remove_id_padding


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


class IdSpellings:
    """The stored spellings of the ids of one batch, and the padded ones of earlier rows."""

    def __init__(self, client: Client, inventory: Inventory, items: list[Item]) -> None:
        self._inventory = inventory
        self._padded_ids: defaultdict[str, set[str]] = defaultdict(set)
        items = [item for item in items if item.id_source is not IdSource.FILE_NAME]
        stripped_ids = {remove_id_padding(item.id) for item in items}
        for padded_id in (*client.find_padded_ids(stripped_ids), *inventory.select_padded_ids(stripped_ids)):
            self._padded_ids[remove_id_padding(padded_id)].add(padded_id)
        pairs = [
            (item.id, spelling)
            for item in items
            if item.id_source is IdSource.COLUMN
            for spelling in self.list_spellings(item)
        ]
        self.other_spellings = {spelling for _, spelling in pairs}
        self._stored_ids = {document.id for document in client.read_documents(self.other_spellings)}
        row_ids = {row_id for row_id, spelling in pairs if spelling in self._stored_ids}
        self._stored_ids |= {document.id for document in client.read_documents(row_ids)}

    def list_spellings(self, item: Item) -> list[str]:
        """Return the other ids that the row may be stored under."""
        if item.id_source is IdSource.FILE_NAME:
            return []
        stripped_id = remove_id_padding(item.id)
        is_numbered = item.id_source is IdSource.POSITION
        spellings = {item.respelled_id} if is_numbered else {item.written_id, respell_number(stripped_id)}
        spellings |= {stripped_id, *self._padded_ids.get(stripped_id, ())}
        return sorted(each for each in spellings if each and each != item.id and is_within_id_limit(each))

    def select_id(self, item: Item, input_ids: dict[str, int]) -> str:
        """A document with the id exactly as it is written keeps it. `input_ids` are of earlier rows."""
        other_ids = [
            each for each in self.list_spellings(item) if each in self._stored_ids or each in input_ids
        ]
        if item.written_id in other_ids:
            if item.id not in self._stored_ids and item.id not in input_ids:
                return item.written_id
        elif item.id in self._stored_ids or not other_ids:
            if (stripped_id := remove_id_padding(item.id)) != item.id:
                self._padded_ids[stripped_id].add(item.id)
                self._inventory.add_padded_id(stripped_id, item.id)
            return item.id
        raise ConflictError(
            f"id={item.id!r} and id={other_ids[0]!r} may be one row, which would then have two copies; "
            "spell the id in one way, and delete the document with the other spelling"
        )
