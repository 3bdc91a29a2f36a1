"""Finds the header of a CSV or TSV file, and recognises a second one."""

import csv
from collections.abc import Iterable
from contextlib import suppress
from itertools import zip_longest
from typing import TYPE_CHECKING

from tenbridge.loading.options import LoadOptions, Quoting, normalize_name
from tenbridge.loading.rows import InputFile, MalformedInputError
from tenbridge.loading.values import BOOLEANS

if TYPE_CHECKING:
    from _csv import Reader

DELIMITERS = ",;\t|"
_MAX_NAME_LENGTH = 1_000


class Header:
    """`min_width` excludes the unnamed last columns. `text_index` is that of the first text column."""

    def __init__(
        self, file_name: str, cells: list[str], delimiter: str, last_line: int, options: LoadOptions
    ) -> None:
        self.file_name = file_name
        self.cells = [cell.strip() for cell in cells]
        self.columns = [normalize_name(cell) for cell in cells]
        self.delimiter = delimiter
        self.last_line = last_line
        self.title_rows: list[list[str]] = []
        indexes = {name: index for index, name in enumerate(self.columns) if name}
        self.min_width = max(indexes.values(), default=0) + 1
        self.text_index = min(indexes.get(name, 0) for name in options.text_names)
        self.private_index = indexes.get(options.private_name)
        self.id_index = indexes.get(options.id_name)
        id_name = options.id_name if options.id_name in indexes else options.case_name
        self.known_columns = {options.id_name, options.case_name, options.private_name, *options.text_names}
        # A truncated value in one of these would select other documents for deletion.
        self.deletion_columns = {id_name, options.case_name} if options.may_delete else set()
        self.key_columns = {id_name, *options.text_names}
        last_required_index = max(self.text_index, self.private_index or 0, indexes.get(id_name, 0))
        self.required_width = last_required_index + 1 if options.allow_ragged_rows else self.min_width

    def get_flag_cell(self, cells: list[str]) -> str:
        index = self.private_index
        return cells[index].strip().lower() if index is not None and index < len(cells) else ""

    def has_row_width(self, cells: list[str]) -> bool:
        """Return whether `cells` reach the last required column, and have no value after the named ones."""
        width = len(cells)
        return width == self.min_width or (
            width >= self.required_width and not any(map(str.strip, cells[self.min_width :]))
        )


def create_reader(lines: Iterable[str], delimiter: str, quoting: Quoting | None) -> "Reader":
    return csv.reader(
        lines,
        delimiter=delimiter,
        quoting=csv.QUOTE_NONE if quoting == Quoting.NONE else csv.QUOTE_MINIMAL,
        skipinitialspace=True,
        strict=True,
    )


def find_header(file: InputFile, lines: list[str], options: LoadOptions) -> Header:
    """Return the first record with the most expected columns."""
    candidates = []
    for index in range(len(lines)):
        for delimiter in DELIMITERS:
            with suppress(csv.Error):
                reader = create_reader(lines[index:], delimiter, options.quoting)
                header = Header(file.name, next(reader, []), delimiter, index + reader.line_num, options)
                missing_count = len(options.find_missing_columns([*header.columns, *file.partitions]))
                if missing_count == 0:
                    header.title_rows = [
                        _split_title(line, delimiter, lines[index]) for line in lines[:index]
                    ]
                    return header
                candidates.append(((missing_count, sum(map(bool, header.columns)) < 2), header))
    if not candidates:
        raise MalformedInputError(file.name, 1, "the header has an unbalanced quote")
    return min(candidates, key=lambda candidate: candidate[0])[1]


def _split_title(line: str, delimiter: str, header_line: str) -> list[str]:
    """A title is prose if only it has a space after each delimiter."""
    spaced_delimiter = f"{delimiter} "
    if spaced_delimiter not in header_line and line.count(spaced_delimiter) == line.count(delimiter):
        return [line.strip()]
    return [cell.strip() for cell in next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])]


class RepeatedHeaderDetector:
    """Concatenated exports repeat their header, which must name the same columns."""

    def __init__(self, header: Header, private_name: str) -> None:
        self._header = header
        self._private_name = private_name
        self._spellings = {
            spell(name)
            for name in (header.cells[header.text_index], *header.known_columns)
            for spell in (str, str.lower, str.upper, str.title)
        }
        # By column index, the line of a row that has the name of the flag column as its value.
        self._lines_by_flag_index: dict[int, int] = {}

    def is_repeated_header(self, line: int, cells: list[str]) -> bool:
        """Raise MalformedInputError if this or an earlier line is a header with other columns."""
        for index, header_line in self._lines_by_flag_index.items():
            if index < len(cells) and BOOLEANS.get(cells[index].lower()):
                raise self._create_error(header_line)
        if self._spellings.isdisjoint(cells):
            return False
        header, names = self._header, [normalize_name(cell[:_MAX_NAME_LENGTH]) for cell in cells]
        if all(left == right for left, right in zip_longest(names, header.columns, fillvalue="")):
            return True
        has_key_names = header.key_columns.issubset(names)
        key_cells = [
            name for name, column in zip(names, header.columns, strict=False) if column in header.key_columns
        ]
        may_be_header = has_key_names or not any(map(str.isdigit, "".join(key_cells)))
        if self._has_appended_header(names):
            raise self._create_error(line)
        if may_be_header and len(header.known_columns.intersection(names)) > 1:
            # A column may be named `No` or `2024`, so a row's id and text must not be column names.
            if not {*header.columns, *header.known_columns}.isdisjoint(filter(None, key_cells)):
                raise self._create_error(line)
            if has_key_names and not self._has_row_values(cells):
                raise self._create_error(line)
        if may_be_header and self._private_name in names:
            index = names.index(self._private_name)
            if index != header.private_index:
                self._lines_by_flag_index[index] = line
        return False

    def _has_appended_header(self, names: list[str]) -> bool:
        """After a file without a final line break, the next header continues the last cell of a row."""
        header, width = self._header, len(self._header.columns)
        surplus_names = header.known_columns.intersection(names[width:])
        first_names = (*header.known_columns, *filter(None, header.columns))
        return len(surplus_names) > 1 or (bool(surplus_names) and names[width - 1].endswith(first_names))

    def _has_row_values(self, cells: list[str]) -> bool:
        header = self._header
        if not header.has_row_width(cells):
            return False
        has_flag = header.private_index is not None and header.get_flag_cell(cells) in ("", *BOOLEANS)
        return has_flag or (header.id_index is not None and cells[header.id_index].isdecimal())

    def _create_error(self, line: int) -> MalformedInputError:
        cause = "the line is a second header with other columns; save each table in one file"
        return MalformedInputError(self._header.file_name, line, cause)
