"""Reads the cells of an XLSX file as a spreadsheet program shows them."""

import datetime
import io
import re
from collections.abc import Iterator
from decimal import Decimal
from itertools import islice
from typing import IO, Any
from xml.parsers import expat

import openpyxl
from openpyxl.utils.cell import range_boundaries

from tenbridge.loading.extraction.checks import open_office_archive, report_damage
from tenbridge.loading.extraction.messages import MAX_EXPANDED_BYTES, Cell, SheetRows, UnreadableFileError
from tenbridge.loading.options import InputFormat

ROWS_PER_REPLY = 256
_ZERO_PADDED_FORMAT = re.compile(r"00+")

# The first column, first row, last column and last row, counted from 1.
_Range = tuple[int, int, int, int]


def read_sheets(content: bytes, names: tuple[str, ...]) -> Iterator[SheetRows]:
    """Hidden sheets and rows are read too, because they may hold the private version of a row."""
    with report_damage(InputFormat.XLSX):
        open_office_archive(content, InputFormat.XLSX)
        workbook = openpyxl.load_workbook(
            io.BytesIO(content), read_only=True, data_only=True, keep_links=False
        )
        sheets, size = {sheet.title: sheet for sheet in workbook.worksheets}, 0
        if absent_names := [name for name in names if name not in sheets]:
            raise UnreadableFileError(f"no sheet is named {absent_names[0]!r}; the sheets are {list(sheets)}")
        for name in dict.fromkeys(names or sheets):
            rows = _read_rows(sheets[name])
            while batch := list(islice(rows, ROWS_PER_REPLY)):
                size += sum([len(cell) if type(cell) is str else 1 for _, cells in batch for cell in cells])
                if size > MAX_EXPANDED_BYTES:
                    raise UnreadableFileError(
                        f"the cells exceed the limit of {MAX_EXPANDED_BYTES} characters"
                    )
                yield SheetRows(name, batch)


def list_lines(content: bytes, names: tuple[str, ...]) -> Iterator[str]:
    """Yield each sheet's name, and then its rows."""
    name = None
    for reply in read_sheets(content, names):
        if reply.sheet != name:
            yield (name := reply.sheet)
        for _, cells in reply.rows:
            yield " | ".join(str(cell) for cell in cells if cell is not None)


def _read_rows(sheet: Any) -> Iterator[tuple[int, list[Cell]]]:
    """Every cell of a merged range has its value, so one flag may apply to several rows."""
    with sheet._get_source() as source:
        pending_ranges = sorted(_scan_sheet(sheet.title, source), key=lambda each: each[1], reverse=True)
    # The stated dimensions are often wrong, and would cut off rows.
    sheet.reset_dimensions()
    merged_values: dict[_Range, Cell] = {}
    for number, row in enumerate(sheet.iter_rows(), 1):
        cells = list(map(_convert_cell, row))
        while pending_ranges and pending_ranges[-1][1] <= number:
            merged = pending_ranges.pop()
            if merged[0] <= len(cells) and cells[merged[0] - 1] is not None:
                merged_values[merged] = cells[merged[0] - 1]
        if merged_values:
            merged_values = {each: value for each, value in merged_values.items() if each[3] >= number}
        if cells.count(None) < len(cells):
            for (first, _, last, _), value in merged_values.items():
                cells += [None] * (last - len(cells))
                cells[first - 1 : last] = [value] * (last - first + 1)
            yield number, cells


def _scan_sheet(name: str, source: IO[bytes]) -> list[_Range]:
    """Return the merged ranges, and refuse a formula without a result. A streaming openpyxl shows neither."""
    ranges: list[Any] = []
    cell: dict[str, str] = {}
    parser = expat.ParserCreate()

    def start_element(tag: str, attributes: dict[str, str]) -> None:
        nonlocal cell
        if (tag := tag.rpartition(":")[2]) == "c":
            cell = attributes
        elif tag == "f" and cell.get("t", "n") == "n" and cell:
            parser.EndElementHandler = end_formula_element
        elif tag == "v" and parser.EndElementHandler:
            parser.CharacterDataHandler = accept_result
        elif tag == "mergeCell":
            ranges.append(range_boundaries(attributes["ref"]))
        elif tag == "extLst":
            cell = {}

    def accept_result(text: str) -> None:
        parser.EndElementHandler = parser.CharacterDataHandler = None

    def end_formula_element(tag: str) -> None:
        if tag.rpartition(":")[2] == "c":
            raise UnreadableFileError(
                f"cell {cell.get('r')} of sheet={name!r} is a formula without a stored result; "
                "open the file in a spreadsheet program and save it"
            )

    parser.StartElementHandler = start_element
    parser.ParseFile(source)
    return ranges


def _convert_cell(cell: Any) -> Cell:
    value = cell.value
    if isinstance(value, str):
        return value.strip() or None
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, int | float):
        if value != int(value):
            return float(f"{value:.15g}")
        value = int(Decimal(str(value)))
        is_padded = value >= 0 and _ZERO_PADDED_FORMAT.fullmatch(cell.number_format)
        return str(value).zfill(len(cell.number_format)) if is_padded else value
    if isinstance(value, datetime.datetime) and value.time() == datetime.time():
        value = value.date()
    return str(value) if isinstance(value, datetime.timedelta) else str(value.isoformat())
