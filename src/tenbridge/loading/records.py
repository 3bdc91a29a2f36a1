"""Splits the lines of a CSV or TSV file into records, without letting a stray quote merge rows."""

import csv
import re
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

from msgspec import Struct

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import LoadOptions, Quoting, normalize_name
from tenbridge.loading.values import BOOLEANS

if TYPE_CHECKING:
    from _csv import Reader

# With these delimiters, spreadsheets quote values, and database dumps write quotes as plain characters.
DUMP_DELIMITERS = "\t|"
# Exports write ="00123" to keep a spreadsheet from removing the leading zeros.
_TEXT_FORMULA = re.compile(r'="([^"]*)"')


class Header:
    """`min_width` excludes the unnamed last columns. `text_index` is that of the first text column."""

    def __init__(self, cells: list[str], delimiter: str, last_line: int, options: LoadOptions) -> None:
        self.cells = [cell.strip() for cell in cells]
        self.columns = [normalize_name(cell) for cell in cells]
        self.delimiter = delimiter
        self.last_line = last_line
        indexes = {name: index for index, name in enumerate(self.columns) if name}
        self.min_width = max(indexes.values(), default=0) + 1
        self.text_index = min(indexes.get(name, 0) for name in options.text_names)
        self.private_index = indexes.get(options.private_name)
        id_name = options.id_name if options.id_name in indexes else options.case_name
        self.id_index = indexes.get(options.id_name)
        self.known_columns = {options.id_name, options.case_name, options.private_name, *options.text_names}
        self.key_columns = {id_name, *options.text_names}


class Record(Struct, gc=False):
    """`defect` says why the line has no usable cells. `raw_cells` keep their trailing whitespace.

    `has_spaced_delimiter` says that a space follows the first delimiter, as in prose.
    `may_be_truncated` says that the file ends where the flag's value would start.
    """

    line: int
    cells: list[str]
    defect: str | None = None
    raw_cells: list[str] = []
    has_spaced_delimiter: bool = False
    may_be_truncated: bool = False


def create_reader(lines: Iterable[str], delimiter: str, quoting: Quoting | None) -> "Reader":
    return csv.reader(
        lines,
        delimiter=delimiter,
        quoting=csv.QUOTE_NONE if quoting == Quoting.NONE else csv.QUOTE_MINIMAL,
        skipinitialspace=True,
        strict=True,
    )


def read_records(lines: Iterator[str], header: Header, quoting: Quoting | None) -> Iterator[Record]:
    """Yield the records that are not empty. `lines` start after the header."""
    record_lines: list[str] = []

    def collect_lines() -> Iterator[str]:
        for line in lines:
            record_lines.append(line)
            yield line

    reader = create_reader(collect_lines(), header.delimiter, quoting)
    may_be_dump = quoting is None and header.delimiter in DUMP_DELIMITERS
    first_line = header.last_line + 1
    while True:
        first_line += len(record_lines)
        record_lines.clear()
        try:
            rows = [next(reader)]
        except StopIteration:
            return
        except csv.Error as error:
            if not may_be_dump:
                raise InvalidRequestError(
                    f"line={first_line}: {error}; a quote within a quoted value must be doubled. "
                    "Pass --quoting none if the file quotes no values"
                ) from error
            rows = _split_lines(record_lines, header)
        else:
            if len(record_lines) > 1 and quoting is None and _absorbs_rows(rows[0], record_lines, header):
                yield from _reject_lines(range(first_line, first_line + len(record_lines)))
                continue
            if may_be_dump and len(rows[0]) < header.min_width:
                literal_rows = _split_lines(record_lines, header)
                rows = literal_rows if all(_is_complete(cells, header) for cells in literal_rows) else rows
        is_spaced = quoting != Quoting.STANDARD and record_lines[0].partition(header.delimiter)[2][:1] == " "
        for line_number, raw_cells in enumerate(rows, first_line):
            if any(cells := [_clean_cell(cell) for cell in raw_cells]):
                may_be_truncated = raw_cells is rows[-1] and _ends_before_flag(record_lines, cells, header)
                yield Record(line_number, cells, None, raw_cells, is_spaced, may_be_truncated)


def _ends_before_flag(lines: list[str], cells: list[str], header: Header) -> bool:
    """Only the last line of a file can end with a delimiter instead of a line break."""
    return len(cells) - 1 == header.private_index and lines[-1].rstrip(" ").endswith(header.delimiter)


def _absorbs_rows(quoted_cells: list[str], lines: list[str], header: Header) -> bool:
    """Whether the `lines` of one quoted record are also valid as several rows with plain quotes."""
    if _contains_private_line(quoted_cells, header):
        return True
    literal_rows = _split_lines(lines, header)
    complete_rows = (cells for cells in literal_rows if _is_complete(cells, header))
    if header.delimiter in DUMP_DELIMITERS:
        return len(list(complete_rows)) > 1
    # Prose has commas and semicolons, so only an additional private flag is evidence of another row.
    if not _is_complete(literal_rows[0], header):
        return False
    flags = [get_flag_cell(cells, header) for cells in complete_rows]
    if flags[0] and flags[0] not in BOOLEANS:
        return False
    return sum(flag in BOOLEANS for flag in flags) > bool(get_flag_cell(quoted_cells, header))


def _contains_private_line(quoted_cells: list[str], header: Header) -> bool:
    """Whether a line within a quoted value has a true flag, also if that line is too short or too long."""
    if (private_index := header.private_index) is None:
        return False
    is_private = BOOLEANS.get(get_flag_cell(quoted_cells, header))
    for index, value in enumerate(quoted_cells[: len(header.columns)]):
        first_row, *rows = _split_lines(value.split("\n"), header)
        if rows and not is_private:
            rows.append(quoted_cells[:index] + first_row)
        for cells in rows:
            stop = private_index + 1 + max(len(cells) - len(header.columns), 0)
            # The cells are not stripped, because prose has a space after its commas.
            if any(BOOLEANS.get(cell.lower()) for cell in cells[private_index:stop]):
                return True
    return False


def _reject_lines(line_numbers: range) -> Iterator[Record]:
    defect = (
        f"lines {line_numbers[0]} to {line_numbers[-1]} are either separate rows with plain quotes or one "
        "row with a quoted value; pass --quoting none or --quoting standard"
    )
    return (Record(line_number, [], defect) for line_number in line_numbers)


def _split_lines(lines: list[str], header: Header) -> list[list[str]]:
    return [line.split(header.delimiter) for line in lines]


def _is_complete(cells: list[str], header: Header) -> bool:
    return len(cells) >= header.min_width and not any(map(str.strip, cells[len(header.columns) :]))


def get_flag_cell(cells: list[str], header: Header) -> str:
    index = header.private_index
    return cells[index].strip().lower() if index is not None and index < len(cells) else ""


def _clean_cell(cell: str) -> str:
    cell = cell.strip()
    return match[1] if cell[:1] == "=" and (match := _TEXT_FORMULA.fullmatch(cell)) else cell
