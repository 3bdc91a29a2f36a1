"""Derives the ids of rows, and turns each row into its documents."""

from typing import Any

import msgspec

from tenbridge.loading.chunking import split_text
from tenbridge.loading.inventory import Inventory, get_chunk_id
from tenbridge.loading.options import CASE_FIELD, DEFAULT_CHUNK_SIZE, LoadOptions
from tenbridge.loading.rows import Row
from tenbridge.protocol.api import DocumentLine

encode_line = msgspec.json.Encoder(decimal_format="number").encode


class Item(msgspec.Struct, gc=False):
    """One document or training pair, and the row that it came from."""

    file: str
    line: int
    id: str
    case_id: str | None
    content: bytes


class DocumentFactory:
    """Records each row in `inventory`."""

    def __init__(self, options: LoadOptions, inventory: Inventory) -> None:
        self._options = options
        self._inventory = inventory

    def create_items(
        self,
        row: Row,
        row_id: str,
        case_id: str | None,
        text: str,
        metadata: dict[str, Any],
        private: bool | None,
    ) -> list[Item]:
        """Raise ValueError to reject the row."""
        chunk_size = self._options.chunk_size or (DEFAULT_CHUNK_SIZE if row.is_text_file else None)
        case_id = case_id or (row_id if chunk_size else None)
        if case_id is not None:
            metadata[CASE_FIELD] = case_id
        items = []
        for index, chunk in enumerate(split_text(text, chunk_size) if chunk_size else [text]):
            document = DocumentLine(get_chunk_id(row_id, index), chunk, metadata or None, bool(private))
            items.append(Item(row.file, row.line, document.id, case_id, encode_line(document)))
        self._inventory.add_row(row_id, case_id, len(items))
        return items

    def derive_row_id(self, case_id: str) -> str:
        if self._options.append:
            raise ValueError("--append needs an id column: numbering the rows would overwrite earlier ones")
        return f"{case_id}/{self._inventory.allocate_row_number(case_id)}"
