"""Recognises private CSV rows that unquoted characters or a stray quote have disguised as valid shared rows.

These are heuristics, so their only effect is a refusal of the input.
"""

from tenbridge.loading.headers import Header
from tenbridge.loading.rows import MalformedInputError
from tenbridge.loading.values import BOOLEANS, convert_line_ends


class FragmentDetector:
    """Refuses a line that may form one private row with an earlier line."""

    def __init__(self, header: Header, private_index: int) -> None:
        self._header = header
        self._private_index = private_index
        # The (number, text) of the last line that does not start like prose, and of the last private one.
        self._last_row = self._last_private_row = (0, "")
        # If the previous row is private and ends in a cell after its flag: its number and its missing cells.
        self._short_row_number = self._missing_cell_count = 0

    def check_row(self, line_number: int, line: str, cells: list[str]) -> None:
        """`line` is the first of the row, whose `cells` must reach the flag."""
        header, is_private = self._header, BOOLEANS.get(cells[self._private_index].lower())
        if self._missing_cell_count:
            if not is_private and len(cells) <= self._missing_cell_count + 1:
                raise self._create_error(line_number, self._short_row_number)
            self._missing_cell_count = 0
        if is_private and self._private_index + 1 < len(cells) < header.min_width:
            self._short_row_number, self._missing_cell_count = line_number, header.min_width - len(cells)
        if not _has_spaced_delimiter(line, header.delimiter):
            self._last_row = (line_number, line)
            if is_private:
                self._last_private_row = self._last_row
            return
        start_number, start = self._last_row if is_private else self._last_private_row
        if start and continues_prose(line, start, header.delimiter):
            raise self._create_error(line_number, start_number)

    def _create_error(self, line_number: int, start_number: int) -> MalformedInputError:
        return MalformedInputError(
            self._header.file_name,
            line_number,
            f"the line may continue a private row that starts at line={start_number}; quote values that "
            "contain a line break, or pass --quoting standard if the lines are separate rows",
        )


def continues_prose(line: str, start: str, delimiter: str) -> bool:
    """Return whether `line` starts like `He said, no`, whereas `start` starts like `n1,true`."""
    return (
        _has_spaced_delimiter(line, delimiter)
        and not _has_spaced_delimiter(start, delimiter)
        and _classify_cell(line.partition(delimiter)[0]) != _classify_cell(start.partition(delimiter)[0])
    )


def contains_private_line(quoted_cells: list[str], header: Header) -> bool:
    """Return whether a line within a quoted value has a true flag, also if it is too short or too long."""
    if (private_index := header.private_index) is None:
        return False
    is_private = BOOLEANS.get(header.get_flag_cell(quoted_cells))
    for index, value in enumerate(quoted_cells[: len(header.columns)]):
        if "\n" not in (value := convert_line_ends(value)):
            continue
        first_row, *rows = (line.split(header.delimiter) for line in value.split("\n"))
        if not is_private:
            rows.append(quoted_cells[:index] + first_row)
        for cells in rows:
            stop = private_index + 1 + max(len(cells) - len(header.columns), 0)
            # The cells are not stripped, because prose has a space after its commas.
            if any(BOOLEANS.get(cell.lower()) for cell in cells[private_index:stop]):
                return True
    return False


def has_shifted_flag(cells: list[str], shift: int, header: Header) -> bool:
    """Return whether a row that is not private has a true flag `shift` cells from its column, or nearer.

    An unquoted delimiter shifts the flag to the right. In the last line of a row with an unquoted line break,
    it is shifted to the left by exactly the count of missing cells.
    """
    index, flag = header.private_index, BOOLEANS.get(header.get_flag_cell(cells))
    if index is None or flag:
        return False
    if shift < 0:
        return flag is None and index + shift > 0 and bool(BOOLEANS.get(cells[index + shift].lower()))
    return any(BOOLEANS.get(cell.lower()) for cell in cells[index + 1 : index + shift + 1])


def _has_spaced_delimiter(line: str, delimiter: str) -> bool:
    """In a line that starts with a quote, the first delimiter may be part of a value."""
    return line.startswith(" ", line.find(delimiter) + 1) and line[0] != '"'


def _classify_cell(cell: str) -> tuple[bool, bool, bool]:
    cell = cell.strip()
    return " " in cell, any(map(str.isdigit, cell)), cell.isdecimal()
