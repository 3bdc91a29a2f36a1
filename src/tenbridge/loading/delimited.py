"""Reads CSV and TSV: finds the header, and rejects rows whose cells may be in the wrong columns."""

import csv
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, compress, islice, pairwise, zip_longest

from tenbridge.errors import InvalidRequestError
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.loading.fragments import reject_fragments
from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.records import (
    DUMP_DELIMITERS,
    Header,
    Record,
    create_reader,
    get_flag_cell,
    read_records,
)
from tenbridge.loading.rows import InputFile, Row, UnreadableRow, check_columns
from tenbridge.loading.uncertain_ids import list_record_ids
from tenbridge.loading.values import BOOLEANS

DELIMITERS = ",;\t|"
MAX_HEADER_LINE = 50
_MAX_NAME_LENGTH = 1_000
# It would join the next name or number. In a Windows path, a small letter follows.
_LINE_BREAK_ESCAPE = re.compile(r"(?<!\\)\\n[A-Z\d]")


def read_csv(file: InputFile, lines: Iterator[str], options: LoadOptions) -> Iterator[Row | UnreadableRow]:
    """Every value is a string, so an account number keeps its leading zeros."""
    first_lines = list(islice(lines, MAX_HEADER_LINE))
    if not any(map(str.strip, first_lines)):
        if any(map(str.strip, lines)):
            raise InvalidRequestError(f"the header is not within the first {MAX_HEADER_LINE} lines")
        return
    csv.field_size_limit(MAX_BODY_BYTES)
    header = _find_header(file, first_lines, options)
    check_columns(file, header.columns, options)
    records = read_records(chain(first_lines[header.last_line :], lines), header, options.quoting)
    records = reject_fragments(_skip_repeated_headers(records, header, options.private_name), header)
    may_be_dump = options.quoting is None and header.delimiter in DUMP_DELIMITERS
    is_text_column = [name in options.text_names for name in header.columns]
    path_flag = file.partitions.get(options.private_name)
    previous = boundary = Record(0, [])
    for record, following in pairwise(chain(records, [boundary])):
        defect = record.defect
        if defect is None and len(record.cells) > len(header.columns):
            defect = _describe_long_row(record.cells, (previous.cells, following.cells), header)
        if defect is None and any(record.cells[header.min_width :]):
            defect = "the row has a value in an unnamed last column; name it, or quote the text"
        if (
            defect is None
            and may_be_dump
            and any(map(_LINE_BREAK_ESCAPE.search, compress(record.cells, is_text_column)))
        ):
            defect = "the row has an escape such as \\n; export it as CSV, or pass --quoting none to keep it"
        if defect:
            private_ids = _list_private_ids(record.cells, header, path_flag)
            uncertain_ids = list_record_ids(record.cells, header, path_flag)
            yield UnreadableRow(file.name, record.line, defect, private_ids, uncertain_ids)
        else:
            if len(record.cells) < header.min_width:
                defect = _describe_short_row(record.cells, (previous.cells, following.cells), header)
                if record.may_be_truncated:
                    defect = "the file ends before the row's flag and later columns, so it may be truncated"
            values = {name: cell or None for name, cell in zip_longest(header.columns, record.cells) if name}
            yield Row(
                file.name,
                record.line,
                values,
                defect=defect,
                padded_id=_get_padded_cell(record, header.id_index),
                may_be_truncated=record.may_be_truncated,
            )
        previous = record


def _list_private_ids(cells: list[str], header: Header, path_flag: str | None) -> tuple[str, ...]:
    row_id = _get_unshifted_cell(cells, header, header.id_index)
    flags = (_get_unshifted_cell(cells, header, header.private_index), path_flag or "")
    return (row_id,) if row_id and any(BOOLEANS.get(each.lower()) for each in flags) else ()


def _get_unshifted_cell(cells: list[str], header: Header, index: int | None) -> str:
    """In a row with surplus cells, only the first and the last column have a known cell. Others give ""."""
    if index and len(cells) > len(header.columns):
        return cells[-1] if index == len(header.columns) - 1 else ""
    return cells[index] if index is not None and index < len(cells) else ""


def _get_padded_cell(record: Record, index: int | None) -> str | None:
    if index is None or index >= len(record.cells):
        return None
    cell = record.raw_cells[index]
    return cell if cell != record.cells[index] == cell.strip() else None


def _find_header(file: InputFile, lines: list[str], options: LoadOptions) -> Header:
    """Return the first record with the most expected columns."""
    candidates = []
    for index in range(len(lines)):
        for delimiter in DELIMITERS:
            with suppress(csv.Error):
                reader = create_reader(lines[index:], delimiter, options.quoting)
                header = Header(next(reader, []), delimiter, index + reader.line_num, options)
                missing_count = len(options.find_missing_columns([*header.columns, *file.partitions]))
                if missing_count == 0:
                    return header
                candidates.append(((missing_count, sum(map(bool, header.columns)) < 2), header))
    if not candidates:
        raise InvalidRequestError("the header has an unbalanced quote")
    return min(candidates, key=lambda candidate: candidate[0])[1]


def _skip_repeated_headers(records: Iterator[Record], header: Header, private_name: str) -> Iterator[Record]:
    """Concatenated exports repeat their header, which must name the same columns."""
    spellings = {
        spell(name)
        for name in (header.cells[header.text_index], *header.known_columns)
        for spell in (str, str.lower, str.upper, str.title)
    }
    # By column index, the line of a row that has the name of the flag column as its value.
    lines_by_flag_index: dict[int, int] = {}
    for record in records:
        for index, line in lines_by_flag_index.items():
            if index < len(record.cells) and record.cells[index].lower() in BOOLEANS:
                raise _create_header_error(line)
        if not spellings.isdisjoint(record.cells):
            columns = [normalize_name(cell[:_MAX_NAME_LENGTH]) for cell in record.cells]
            if all(left == right for left, right in zip_longest(columns, header.columns, fillvalue="")):
                continue
            if header.key_columns.issubset(columns) or _resembles_header(columns, header):
                if not _has_row_values(record.cells, columns, header):
                    raise _create_header_error(record.line)
                if private_name in columns:
                    lines_by_flag_index[columns.index(private_name)] = record.line
        yield record


def _create_header_error(line: int) -> InvalidRequestError:
    return InvalidRequestError(
        f"line={line} is a second header with other columns; save each table in one file"
    )


def _has_row_values(cells: list[str], columns: list[str], header: Header) -> bool:
    """A column may be named `No` or `2024`, so the id and the text must not be column names as well."""
    if not header.min_width <= len(cells) <= len(header.columns):
        return False
    key_cells = {columns[index] for index in (header.id_index, header.text_index) if index is not None}
    return key_cells.isdisjoint({*header.columns, *header.known_columns} - {""}) and (
        get_flag_cell(cells, header) in BOOLEANS
        or (header.id_index is not None and cells[header.id_index].isdecimal())
    )


def _resembles_header(columns: list[str], header: Header) -> bool:
    """After a file without a final line break, the next header continues the last cell of a row."""
    width, known_columns = len(header.columns), header.known_columns
    if known_columns.intersection(columns[width:]):
        first_names = (*known_columns, *filter(None, header.columns))
        if columns[width - 1].endswith(first_names) or len(known_columns.intersection(columns[width:])) > 1:
            return True
    # A row may have the values `text` and `private` in other columns than its key.
    key_cells = [
        cell for cell, name in zip(columns, header.columns, strict=False) if name in header.key_columns
    ]
    return len(known_columns.intersection(columns)) > 1 and not any(map(str.isdigit, "".join(key_cells)))


def _describe_short_row(cells: list[str], neighbors: tuple[list[str], ...], header: Header) -> str | None:
    """Return None if the row can only have omitted its empty last cells, as some exports do."""
    if header.private_index is not None and len(cells) <= header.private_index:
        problem = f"it ends before column={header.columns[header.private_index]!r}"
    elif any(
        0 < len(neighbor) < header.min_width and len(neighbor) + len(cells) - 1 <= len(header.columns)
        for neighbor in neighbors
    ):
        problem = "it and an adjacent line may be fragments of one row"
    else:
        return None
    return (
        f"the row has {len(cells)} fields and the header {len(header.columns)}, so {problem}; "
        "quote values that contain a line break, or add the missing fields"
    )


def _describe_long_row(cells: list[str], neighbors: tuple[list[str], ...], header: Header) -> str | None:
    """Return None if the surplus cells are padding. An unquoted delimiter shifts the later cells right."""
    width, index = len(header.columns), header.private_index
    possible_flags = [] if index is None else cells[index : index + len(cells) - width + 1]
    flags = [BOOLEANS.get(cell.lower()) for cell in possible_flags] or [None]
    if any(cells[width:]) or (any(flags) and not flags[0]):
        is_shifted = True
    else:
        is_shifted = (
            flags[0] is None and any(cells[header.text_index + 1 :]) and len(cells) not in map(len, neighbors)
        )
    if not is_shifted:
        return None
    return (
        f"the row has {len(cells)} fields and the header {width}; "
        f"quote values that contain {header.delimiter!r}"
    )
