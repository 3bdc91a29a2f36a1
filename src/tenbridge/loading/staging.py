"""Adds mapped rows to the inventory: numbers them, splits them, and checks them against the limits."""

from pathlib import PurePath

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.chunking import split_text
from tenbridge.loading.directories import remove_gzip_suffix
from tenbridge.loading.documents import (
    EXPLICIT_CASE_SOURCE,
    SEPARATE_ROW_SOURCE,
    Content,
    IdSource,
    InputRow,
    Stage,
    encode_json,
    hash_content,
    hash_path,
)
from tenbridge.loading.identifiers import get_case_value, is_within_id_limit, normalize_case_id
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.mapping import MappedRow
from tenbridge.loading.options import CASE_FIELD, DEFAULT_CHUNK_SIZE, LoadOptions
from tenbridge.loading.stored_rows import StoredRows
from tenbridge.loading.values import convert_line_ends
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.chunk_ids import get_parent_id
from tenbridge.protocol.document_limits import create_record
from tenbridge.protocol.load_lookups import PATH_FIELD
from tenbridge.protocol.padding import remove_id_padding

# Keeps the former numbers apart from those of rows without an id.
_FORMER_NUMBERING_PREFIX = "\x1f"


class RowStager:
    """Must see the rows of one load in their order."""

    def __init__(self, options: LoadOptions, inventory: Inventory) -> None:
        self._options = options
        self._inventory = inventory
        # Release 0.1.0 missed an id column after a BOM if --encoding was given, and numbered the rows.
        self._may_have_been_numbered = options.encoding != LoadOptions.encoding and not options.id_column

    def add_row(self, mapped: MappedRow) -> None:
        source, inventory = mapped.row, self._inventory
        row = InputRow(
            inventory.row_count + 1,
            inventory.add_file(source.file),
            source.line,
            source.directory_index,
            mapped.id,
            IdSource.COLUMN,
            mapped.case_id,
            mapped.private,
            has_quoted_carriage_return=source.has_quoted_carriage_return,
        )
        self._identify_row(row, mapped)
        content = None
        try:
            if mapped.error is not None:
                raise InvalidRequestError(mapped.error)
            content = (
                Content(mapped.text) if self._options.training_pairs else self._create_content(row, mapped)
            )
            row.document_count = len(content.spans) if content.spans else 1
        except InvalidRequestError as error:
            row.error_code, row.error = error.code, error.detail
        except (ValueError, TypeError, RecursionError) as error:
            row.error_code, row.error = InvalidRequestError.code, str(error)
        if content is None and mapped.text:
            # The text identifies the stored copy of a rejected numbered row.
            content = Content(mapped.text.encode(errors="replace").decode())
        inventory.add_row(row, content)

    def keep_stored_line_ends(self, row: InputRow, stored: StoredRows) -> None:
        """Earlier releases stored a quoted CR as LF. A changed text would lose its pairs and approvals."""
        content, documents = self._inventory.read_content(row), stored.list_chunks(row.get_id())
        values = [value for each in documents for value in (each.text, *each.metadata.values())]
        text = convert_line_ends(content.text)
        if any(type(each) is str and "\r" in each for each in values) or not stored.has_text(
            row.get_id(), text
        ):
            return
        metadata = {
            name: convert_line_ends(value) if type(value) is str else value
            for name, value in content.decode_metadata().items()
        }
        size = self._options.chunk_size
        spans = _locate_chunks(text, split_text(text, size)) if size and len(text) > size else None
        self._inventory.replace_content(row, Content(text, encode_json(metadata), content.source, spans))
        row.document_count = len(spans) if spans else 1

    def _identify_row(self, row: InputRow, mapped: MappedRow) -> None:
        """A rejected row takes its number too, so that the later rows keep their ids."""
        source, inventory = mapped.row, self._inventory
        if source.is_text_file:
            suffix = remove_gzip_suffix(PurePath(source.file)).suffix
            row.id, row.id_source = None, IdSource.FILE
            row.written_id = mapped.id and mapped.id + suffix
            return
        if (case_id := mapped.case_id) is not None:
            if (case_value := str(get_case_value(source, self._options.case_name))) != case_id:
                inventory.add_case_spelling(case_id, case_value)
            if mapped.is_positional:
                number = inventory.allocate_row_number(case_id)
                row.id, row.id_source = f"{case_id}/{number}", IdSource.POSITION
                row.stage = Stage.UNFLAGGED if row.private is None else Stage.DEFAULT
                # Release 0.1.0 kept the spelling of a case such as `81.0`.
                if case_value != case_id and is_within_id_limit(former_id := f"{case_value}/{number}"):
                    row.former_id = former_id
            elif self._may_have_been_numbered:
                number = inventory.allocate_row_number(_FORMER_NUMBERING_PREFIX + case_value)
                if is_within_id_limit(former_id := f"{case_value}/{number}") and former_id != row.id:
                    row.former_id = former_id
        if row.id is None:
            return
        if (
            written_id := source.padded_id or str(source.values.get(self._options.id_name, row.id))
        ) != row.id:
            row.written_id = written_id if is_within_id_limit(written_id) else None
        if (base_id := normalize_case_id(remove_id_padding(row.id))) != row.id:
            row.base_id = base_id

    def _create_content(self, row: InputRow, mapped: MappedRow) -> Content:
        """Raise InvalidRequestError if the gateway would refuse the record."""
        text, metadata, row_id = mapped.text, mapped.metadata, row.id or str(mapped.id)
        if row.case_id is not None:
            metadata[CASE_FIELD] = row.case_id
        elif metadata.get(CASE_FIELD) is not None:
            del metadata[CASE_FIELD]
        chunk_size, source = self._options.chunk_size, EXPLICIT_CASE_SOURCE if row.case_id == row_id else None
        if row.id_source == IdSource.FILE:
            chunk_size, source = chunk_size or DEFAULT_CHUNK_SIZE, (source or "") + hash_path(mapped.row.file)
            metadata[PATH_FIELD], row_id = row.written_id, source
        elif row.id_source == IdSource.POSITION:
            source = hash_content(encode_json([text, metadata]))
        elif get_parent_id(row_id):
            if mapped.row.values.get("is_chunk") is True:
                raise InvalidRequestError("is_chunk=true marks a part of a row; load the whole row")
            source = source or SEPARATE_ROW_SOURCE
        chunks = split_text(text, chunk_size) if chunk_size and len(text) > chunk_size else None
        private = True if self._options.default_flag else row.private
        line = DocumentLine(row_id, None if chunks else text, metadata, private, chunks=chunks)
        try:
            documents = create_record(line)
        except InvalidRequestError as error:
            hint = "; --chunk-size splits long text" if error.detail.startswith("text ") else ""
            raise type(error)(error.detail + hint) from error
        return Content(text, documents[0].metadata, source, _locate_chunks(text, chunks) if chunks else None)


def _locate_chunks(text: str, chunks: list[str]) -> list[tuple[int, int]]:
    """Chunks overlap, so each is searched from the start of the previous one. Any occurrence will do."""
    spans, start = [], 0
    for chunk in chunks:
        start = text.index(chunk, start)
        spans.append((start, start + len(chunk)))
    return spans
