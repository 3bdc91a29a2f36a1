"""Splits the lines of a CSV or TSV file into records, without letting a stray quote merge rows.

A line with a quote has two readings: the quoted one of RFC 4180, and the literal one of a database dump.
"""

import csv
import re
from collections.abc import Iterable, Iterator
from itertools import chain
from tempfile import SpooledTemporaryFile

from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.loading.fragments import contains_private_line, continues_prose
from tenbridge.loading.headers import Header, create_reader
from tenbridge.loading.options import Quoting
from tenbridge.loading.rows import MalformedInputError
from tenbridge.loading.values import BOOLEANS

# With these delimiters, spreadsheets quote values, and database dumps write quotes as plain characters.
DUMP_DELIMITERS = "\t|"
_MAX_BUFFERED_BYTES = 16 * 1024 * 1024

# The number of the first line, the cells with their padding, and the lines.
Record = tuple[int, list[str], list[str]]


def read_records(lines: Iterator[str], header: Header, quoting: Quoting | None) -> Iterator[Record]:
    """`lines` start after the header. Without `quoting`, MalformedInputError reports an ambiguity."""
    first_line = header.last_line + 1
    if quoting == Quoting.NONE:
        return _read_literal_records(lines, first_line, header)
    if quoting == Quoting.STANDARD:
        return _read_quoted_records(lines, first_line, header)
    if header.delimiter in DUMP_DELIMITERS:
        return _read_dump_records(lines, first_line, header)
    return _refuse_ambiguous_records(_read_quoted_records(lines, first_line, header), header)


def _read_literal_records(lines: Iterable[str], first_line: int, header: Header) -> Iterator[Record]:
    delimiter = header.delimiter
    return ((number, line.split(delimiter), [line]) for number, line in enumerate(lines, first_line))


def _read_quoted_records(lines: Iterator[str], line_number: int, header: Header) -> Iterator[Record]:
    record_lines: list[str] = []
    is_record_start = False
    character_count = 0

    def read_next_line() -> str:
        """Give `reader` the record's first line, and then as many as its quoted values span."""
        nonlocal is_record_start, character_count
        if is_record_start:
            is_record_start, character_count = False, len(record_lines[0])
        else:
            record_lines.append(next(lines))
            character_count += len(record_lines[-1])
            if character_count > MAX_BODY_BYTES:
                raise csv.Error(f"the row exceeds the limit of {MAX_BODY_BYTES} characters")
        return record_lines[-1]

    delimiter = header.delimiter
    reader = create_reader(iter(read_next_line, ""), delimiter, Quoting.STANDARD)
    for line in lines:
        record_lines = [line]
        if '"' not in line:
            cells = line.split(delimiter)
        else:
            is_record_start = True
            try:
                cells = next(reader)
            except csv.Error as error:
                raise MalformedInputError(
                    header.file_name,
                    line_number,
                    f"{error}; a quoted value must be closed, and a quote within it doubled. "
                    "Pass --quoting none if the file quotes no values",
                ) from error
        yield line_number, cells, record_lines
        line_number += len(record_lines)


def _read_dump_records(lines: Iterator[str], line_number: int, header: Header) -> Iterator[Record]:
    """Read the file literally if only that reading is valid. Both are equal until a cell starts with a quote.

    From that line on, the file is buffered for as long as the literal reading is valid.
    """
    delimiter = header.delimiter
    opening_quote = re.compile(rf'(^|{re.escape(delimiter)}) *"')
    for line in lines:
        if '"' in line and opening_quote.search(line):
            lines = chain([line], lines)
            break
        yield line_number, line.split(delimiter), [line]
        line_number += 1
    with SpooledTemporaryFile(_MAX_BUFFERED_BYTES, "w+", encoding="utf-8", newline="") as buffer:
        is_literal = True
        for line in lines:
            buffer.write(line)
            if not (is_literal := _is_valid_row(line.split(delimiter), header)):
                break
        buffer.seek(0)
        is_literal = is_literal and not _has_valid_quoted_reading(iter(buffer), header)
        buffer.seek(0)
        if is_literal:
            yield from _read_literal_records(buffer, line_number, header)
        else:
            records = _read_quoted_records(chain(buffer, lines), line_number, header)
            yield from _refuse_ambiguous_records(records, header)


def _has_valid_quoted_reading(lines: Iterator[str], header: Header) -> bool:
    try:
        return all(_is_valid_row(cells, header) for _, cells, _ in _read_quoted_records(lines, 1, header))
    except MalformedInputError:
        return False


def _is_valid_row(cells: list[str], header: Header) -> bool:
    """An empty row and a repeated header are valid too."""
    if not header.has_row_width(cells):
        return not any(map(str.strip, cells))
    flag = header.get_flag_cell(cells)
    return not flag or flag in BOOLEANS or flag == header.get_flag_cell(header.cells)


def _refuse_ambiguous_records(records: Iterator[Record], header: Header) -> Iterator[Record]:
    """Refuse a file whose literal reading is valid with more rows, and a value that may have absorbed rows.

    Continuation lines such as `late, again` are prose, although they may have the width of a row. Among
    thousands of texts, one has a line with `V(x,y,z)`, whose `y` is a true flag. Such a text is accepted if
    most of its lines are no rows, and the file has more rows that need their quotes than such lines.
    """
    delimiter, has_valid_literal_reading = header.delimiter, True
    ambiguous_record = suspect_record = None
    suspect_line_count = quoted_row_count = 0
    for record in records:
        _, cells, lines = record
        if '"' in lines[0]:
            if len(lines) > 1 and _absorbs_rows(cells, lines, header):
                if _consists_of_rows(lines[1:], header):
                    raise _create_ambiguity_error(record, header)
                suspect_record = suspect_record or record
                suspect_line_count += len(lines)
            elif len(lines) > 1 or lines[0].count(delimiter) >= len(cells):
                quoted_row_count += 1
            if has_valid_literal_reading:
                has_valid_literal_reading = all(
                    _is_valid_row(each.split(delimiter), header) for each in lines
                )
                if not all(continues_prose(each, lines[0], delimiter) for each in lines[1:] if each.strip()):
                    ambiguous_record = ambiguous_record or record
        yield record
    if suspect_record and quoted_row_count <= suspect_line_count:
        raise _create_ambiguity_error(suspect_record, header)
    if ambiguous_record and has_valid_literal_reading:
        raise _create_ambiguity_error(ambiguous_record, header)


def _consists_of_rows(lines: list[str], header: Header) -> bool:
    """Return whether at least half of `lines` reach the flag column with delimiters that no space follows."""
    delimiter, min_count = header.delimiter, header.private_index or header.min_width - 1
    counts = [line.count(delimiter) - line.count(f"{delimiter} ") for line in lines if line.strip()]
    return 2 * sum(count >= min_count for count in counts) >= len(counts)


def _absorbs_rows(quoted_cells: list[str], lines: list[str], header: Header) -> bool:
    """Return whether the `lines` of one quoted record include other rows, even if they are not all valid."""
    if contains_private_line(quoted_cells, header):
        return True
    if header.delimiter not in DUMP_DELIMITERS and not header.has_row_width(lines[0].split(header.delimiter)):
        return False
    literal_rows = [line.split(header.delimiter) for line in lines]
    flags = [header.get_flag_cell(cells) for cells in literal_rows if header.has_row_width(cells)]
    if header.delimiter in DUMP_DELIMITERS:
        return len(flags) > 1
    # Prose has commas and semicolons, so only an additional flag is evidence of another row.
    if flags[0] and flags[0] not in BOOLEANS:
        return False
    return sum(flag in BOOLEANS for flag in flags) > bool(header.get_flag_cell(quoted_cells))


def _create_ambiguity_error(record: Record, header: Header) -> MalformedInputError:
    first_line, _, lines = record
    return MalformedInputError(
        header.file_name,
        first_line,
        f"lines {first_line} to {first_line + len(lines) - 1} are either separate rows with plain quotes or "
        "one row with a quoted value; pass --quoting none or --quoting standard",
    )
