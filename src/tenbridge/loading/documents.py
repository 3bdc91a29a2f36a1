"""Derives the ids of rows, and turns each row into its documents."""

import hashlib
import os
from decimal import Decimal
from enum import Enum, auto
from typing import Any

import msgspec
from msgspec.structs import replace

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.chunking import split_text
from tenbridge.loading.identifiers import get_case_value
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import CASE_FIELD, DEFAULT_CHUNK_SIZE, LoadOptions
from tenbridge.loading.rows import Row
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.chunk_ids import get_chunk_id
from tenbridge.protocol.document_limits import create_document

encode_line = msgspec.json.Encoder(decimal_format="number").encode
decode_line = msgspec.json.Decoder(DocumentLine).decode
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class IdSource(Enum):
    COLUMN = auto()
    POSITION = auto()
    FILE_NAME = auto()


class Item(msgspec.Struct, gc=False):
    """One document or training pair. All fields but `id` and `content` describe the row that it came from.

    `former_id` is another id that the row may be stored under, because an earlier release derived that one.
    """

    file: str
    line: int
    id: str
    case_id: str | None
    content: bytes
    row_text: str = ""
    private: bool | None = None
    id_source: IdSource = IdSource.COLUMN
    former_id: str | None = None
    former_id_source: IdSource = IdSource.COLUMN

    def change_document(self, document_id: str, private: bool | None, **fields: object) -> "Item":
        """Return the item with these fields of its `DocumentLine` replaced."""
        if (document_id, private) == (self.id, self.private) and not fields:
            return self
        content = encode_line(
            {**_decode_fields(self.content), "id": document_id, "private": private, **fields}
        )
        return replace(self, id=document_id, private=private, content=content)


def get_positional_id(case_id: str, row_number: int | str) -> str:
    return f"{case_id}/{row_number}"


class DocumentFactory:
    def __init__(self, options: LoadOptions, inventory: Inventory) -> None:
        self._options = options
        self._inventory = inventory

    def derive_row_id(self, case_id: str) -> str:
        return get_positional_id(case_id, self._inventory.allocate_row_number(case_id))

    def create_items(
        self,
        row: Row,
        row_id: str,
        case_id: str | None,
        text: str,
        metadata: dict[str, Any],
        private: bool | None,
    ) -> list[Item]:
        """Raise InvalidRequestError if the gateway would refuse a chunk: no row is replaced in part."""
        source = IdSource.COLUMN if self._options.id_name in row.values else IdSource.POSITION
        source = IdSource.FILE_NAME if row.is_text_file else source
        former = self._derive_former_id(row, row_id, case_id, source)
        chunk_size = self._options.chunk_size or (DEFAULT_CHUNK_SIZE if row.is_text_file else None)
        case_id = case_id or (row_id if chunk_size else None)
        if case_id is not None:
            metadata[CASE_FIELD] = case_id
        elif self._options.case_name == CASE_FIELD and metadata.get(CASE_FIELD):
            del metadata[CASE_FIELD]
        items, file_digest = [], _hash_path(row.file) if row.is_text_file else None
        for index, chunk in enumerate(split_text(text, chunk_size) if chunk_size else [text]):
            line = DocumentLine(
                get_chunk_id(row_id, index), chunk, metadata or None, private, source=file_digest
            )
            _check_line(line)
            items.append(
                Item(row.file, row.line, line.id, case_id, encode_line(line), text, private, source, *former)
            )
        return items

    def _derive_former_id(
        self, row: Row, row_id: str, case_id: str | None, source: IdSource
    ) -> tuple[str | None, IdSource]:
        """The first release kept the zeros of `81.0`, and with --encoding missed an id column after a BOM."""
        options, former_id = self._options, row_id
        case_value = str(get_case_value(row, options.case_name))
        if source is IdSource.POSITION:
            former_id = get_positional_id(case_value, row_id.rpartition("/")[2])
        elif case_id is not None and options.encoding != LoadOptions.encoding and not options.id_column:
            former_id, source = self.derive_row_id(case_value), IdSource.POSITION
        elif isinstance(id_value := row.values[options.id_name], Decimal):
            former_id = str(id_value)
        return None if former_id == row_id else former_id, source


def _hash_path(file: str) -> str:
    return hashlib.sha256(os.fsencode(os.path.abspath(file))).hexdigest()[:16]


def _check_line(line: DocumentLine) -> None:
    try:
        create_document(line.id, line.text, line.metadata, line.private)
    except InvalidRequestError as error:
        hint = "; --chunk-size splits long text" if error.detail.startswith("text ") else ""
        raise type(error)(error.detail + hint) from error
