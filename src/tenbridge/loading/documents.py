"""Derives the ids of rows, and turns each row into its documents."""

import hashlib
import os
from enum import Enum, auto
from typing import Any

import msgspec
from msgspec.structs import replace

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.loading.chunking import split_text
from tenbridge.loading.identifiers import get_case_value, respell_case_id
from tenbridge.loading.inventory import Deferral, Inventory
from tenbridge.loading.options import CASE_FIELD, DEFAULT_CHUNK_SIZE, LoadOptions
from tenbridge.loading.rows import Rejection, Row
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.chunk_ids import OWN_CASE_SOURCE, get_chunk_id, get_parent_id
from tenbridge.protocol.document_limits import create_document

# Starts the `source` of a row `ID` or `ID#N` whose case is `ID` because the input says so.
EXPLICIT_CASE_SOURCE = "case:"
# Keeps the former numbers apart from those of rows without an id.
_FORMER_NUMBERING_PREFIX = "\x1f"

encode_line = msgspec.json.Encoder(decimal_format="number").encode
decode_line = msgspec.json.Decoder(DocumentLine).decode
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class IdSource(Enum):
    COLUMN = auto()
    POSITION = auto()
    FILE_NAME = auto()


class Item(msgspec.Struct, gc=False):
    """One document or training pair. In a row's first item, the other fields describe the row.

    `former_id` is another id that the row may be stored under, because an earlier release derived that one.
    `written_id` is the id as the input spells it, if that differs. `case_id` is None for a row that is its
    own case. `replaces_case` says that no unmarked `ID#N` in the row's case can be a row that must stay.
    `is_new` says that the id is derived, and was unused when it was checked.
    `respelled_id` is a numbered row's id in another spelling of its case, which may be another case.
    `is_flag_assumed` says that the row is private only because its file may be truncated.
    `flag_conflict` is that of the `Row`, and is reported once the row is saved.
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
    written_id: str | None = None
    source: str | None = None
    replaces_case: bool = False
    is_new: bool = False
    respelled_id: str | None = None
    is_flag_assumed: bool = False
    flag_conflict: str | None = None

    def change_document(self, document_id: str, private: bool | None, **fields: object) -> "Item":
        """Return the item with these fields of its `DocumentLine` replaced."""
        if (document_id, private) == (self.id, self.private) and not fields:
            return self
        content = encode_line(
            {**_decode_fields(self.content), "id": document_id, "private": private, **fields}
        )
        return replace(self, id=document_id, private=private, content=content)


decode_items = msgspec.msgpack.Decoder(list[Item]).decode


def defer_row(inventory: Inventory, items: list[Item], reasons: Deferral) -> None:
    first = items[0]
    # Only the first item's `row_text` is read, and a copy per chunk would take quadratic space.
    content = msgspec.msgpack.encode([first, *(replace(item, row_text="") for item in items[1:])])
    inventory.defer_row(first.id, first.case_id, first.id_source.value, reasons, content)


def reject_row(inventory: Inventory, item: Item, detail: str) -> Rejection:
    """Record that the row of `item` conflicts with what the site or the input holds."""
    inventory.add_rejected_row(item.id, may_be_private=bool(item.private))
    if item.case_id is not None:
        inventory.exclude_case(item.case_id)
    return Rejection(item.file, item.line, item.id, ConflictError.code, detail)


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
        options = self._options
        id_source = IdSource.COLUMN if options.id_name in row.values else IdSource.POSITION
        id_source = IdSource.FILE_NAME if row.is_text_file else id_source
        former_id = None if case_id is None else self._derive_former_id(row, row_id, case_id, id_source)
        written_id = row.padded_id or str(row.values.get(options.id_name, row_id))
        chunk_size = options.chunk_size or (DEFAULT_CHUNK_SIZE if row.is_text_file else None)
        if case_id is not None or chunk_size:
            metadata[CASE_FIELD] = case_id or row_id
        elif metadata.get(CASE_FIELD) is not None:
            del metadata[CASE_FIELD]
        chunks = split_text(text, chunk_size) if chunk_size else [text]
        source = EXPLICIT_CASE_SOURCE if case_id and case_id in (row_id, get_parent_id(row_id)) else None
        if row.is_text_file:
            source = (source or "") + _hash_content(os.fsencode(os.path.abspath(row.file)))
        elif id_source is IdSource.POSITION:
            source = _hash_content(encode_line([text, metadata]))
        elif case_id is None and chunk_size:
            source = OWN_CASE_SOURCE
        # A numbered row in one document is recognised by its text.
        stored_source = None if id_source is IdSource.POSITION and len(chunks) == 1 else source
        items = []
        for index, chunk in enumerate(chunks):
            line = DocumentLine(
                get_chunk_id(row_id, index), chunk, metadata or None, private, source=stored_source
            )
            _check_line(line)
            items.append(
                Item(row.file, row.line, line.id, case_id, encode_line(line), text, private, id_source)
            )
        first = items[0]
        first.former_id, first.source = former_id, source
        first.written_id = None if written_id == row_id else written_id
        if id_source is IdSource.POSITION and (spelling := respell_case_id(str(case_id))) != case_id:
            first.respelled_id = get_positional_id(spelling, row_id.rpartition("/")[2])
        # A derived id replaces other content only together with its case.
        first.replaces_case = id_source is not IdSource.COLUMN
        return items

    def _derive_former_id(self, row: Row, row_id: str, case_id: str, source: IdSource) -> str | None:
        """Earlier releases kept a case's spelling, and with --encoding missed an id column after a BOM."""
        options, former_id = self._options, row_id
        if (case_value := str(get_case_value(row, options.case_name))) != case_id:
            self._inventory.add_case_spelling(case_id, case_value)
        if source is IdSource.POSITION:
            former_id = get_positional_id(case_value, row_id.rpartition("/")[2])
        elif source is IdSource.COLUMN and options.encoding != LoadOptions.encoding and not options.id_column:
            former_id = self.derive_row_id(_FORMER_NUMBERING_PREFIX + case_value).removeprefix(
                _FORMER_NUMBERING_PREFIX
            )
        return None if former_id == row_id else former_id


def _hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def _check_line(line: DocumentLine) -> None:
    try:
        create_document(line.id, line.text or "", line.metadata, line.private)
    except InvalidRequestError as error:
        hint = "; --chunk-size splits long text" if error.detail.startswith("text ") else ""
        raise type(error)(error.detail + hint) from error
