"""Reads what a streaming openpyxl does not show: merged ranges, hidden rows and columns, and formulas."""

from dataclasses import dataclass, field
from typing import IO
from xml.parsers import expat

from openpyxl.utils.cell import range_boundaries
from openpyxl.xml.constants import SHEET_MAIN_NS

from tenbridge.loading.extraction.covers import Axis
from tenbridge.loading.extraction.messages import UnreadableFileError
from tenbridge.loading.extraction.office import is_true
from tenbridge.loading.values import BOOLEANS

# The first column, first row, last column and last row, counted from 1.
CellRange = tuple[int, int, int, int]
_MAX_COLUMNS = 16_384
# With the default font. A column's width counts characters.
CHARACTER_POINTS = 5.25
_DEFAULT_ROW_POINTS, _DEFAULT_COLUMN_POINTS = 15, 48


@dataclass
class SheetLayout:
    """Rows count from 1, and column indexes from 0."""

    merged_ranges: list[CellRange] = field(default_factory=list)
    hidden_rows: set[int] = field(default_factory=set)
    hidden_column_indexes: set[int] = field(default_factory=set)
    rows: Axis = field(default_factory=lambda: Axis(_DEFAULT_ROW_POINTS))
    columns: Axis = field(default_factory=lambda: Axis(_DEFAULT_COLUMN_POINTS))


def scan_sheet(name: str, source: IO[bytes], *, is_calculated: bool) -> SheetLayout:
    """Refuse a formula whose result may be missing. `is_calculated` is what the workbook says of all."""
    return _SheetScanner(name, is_calculated).scan_source(source)


class _SheetScanner:
    def __init__(self, name: str, is_calculated: bool) -> None:
        self._name = name
        self._is_calculated = is_calculated
        self._layout = SheetLayout()
        self._row_number = 0
        self._cell: dict[str, str] = {}
        self._is_in_extension = False
        # The text of the current formula's result, or None before its element.
        self._result: list[str] | None = None
        self._first_false_cell: str | None = None
        self._parser = expat.ParserCreate()

    def scan_source(self, source: IO[bytes]) -> SheetLayout:
        self._parser.StartElementHandler = self._start_root
        self._parser.ParseFile(source)
        # A program that does not calculate stores 0, or keeps a result from before its changes.
        if self._first_false_cell is not None and not self._is_calculated:
            raise self._create_error(self._first_false_cell, "whose stored result was not calculated")
        return self._layout

    def _start_root(self, tag: str, attributes: dict[str, str]) -> None:
        if SHEET_MAIN_NS not in attributes.values():
            # openpyxl would find no row.
            raise ValueError(f"sheet={self._name!r} has an unknown namespace")
        self._parser.StartElementHandler = self._start_element

    def _start_element(self, tag: str, attributes: dict[str, str]) -> None:
        if (tag := tag.rpartition(":")[2]) == "c":
            self._cell, self._is_in_extension = attributes, False
        elif tag in ("v", "is"):
            if self._parser.EndElementHandler and not self._is_in_extension:
                self._result = []
                self._parser.CharacterDataHandler = self._result.append
        elif tag == "row":
            self._start_row(attributes)
        elif tag == "f" and not self._is_in_extension:
            self._result, self._parser.EndElementHandler = None, self._end_formula_element
        elif tag == "col":
            self._start_columns(attributes)
        elif tag == "sheetFormatPr":
            self._layout.rows.default_size = (
                float(attributes.get("defaultRowHeight", 0)) or _DEFAULT_ROW_POINTS
            )
            width = CHARACTER_POINTS * float(attributes.get("defaultColWidth", 0))
            self._layout.columns.default_size = width or _DEFAULT_COLUMN_POINTS
        elif tag == "mergeCell":
            self._layout.merged_ranges.append(range_boundaries(attributes["ref"]))
        elif tag == "sheetCalcPr" and is_true(attributes.get("fullCalcOnLoad")):
            self._is_calculated = False
        elif tag == "extLst":
            self._is_in_extension, self._parser.CharacterDataHandler = True, None

    def _start_columns(self, attributes: dict[str, str]) -> None:
        indexes = range(int(attributes["min"]) - 1, min(int(attributes["max"]), _MAX_COLUMNS))
        if _is_hidden(attributes, "width"):
            self._layout.hidden_column_indexes.update(indexes)
        elif "width" in attributes:
            self._layout.columns.sizes |= dict.fromkeys(
                indexes, CHARACTER_POINTS * float(attributes["width"])
            )

    def _start_row(self, attributes: dict[str, str]) -> None:
        """A `row` element that follows the cells is the anchor of a control, and has no attributes."""
        number = int(float(attributes.get("r", self._row_number + 1)))
        if number <= self._row_number:
            # openpyxl would skip it.
            raise ValueError(f"row={number} of sheet={self._name!r} is out of order")
        self._row_number = number
        if _is_hidden(attributes, "ht"):
            self._layout.hidden_rows.add(number)
        elif "ht" in attributes and (height := float(attributes["ht"])) != self._layout.rows.default_size:
            self._layout.rows.sizes[number - 1] = height

    def _end_formula_element(self, tag: str) -> None:
        if tag.rpartition(":")[2] != "c":
            return
        self._parser.EndElementHandler = self._parser.CharacterDataHandler = None
        reference, result = self._cell.get("r", "?"), "".join(self._result or ()).strip().lower()
        if self._result is None or not (result or self._cell.get("t") in ("str", "inlineStr")):
            raise self._create_error(reference, "without a stored result")
        if not result or BOOLEANS.get(result) is False:
            self._first_false_cell = self._first_false_cell or reference

    def _create_error(self, reference: str, description: str) -> UnreadableFileError:
        return UnreadableFileError(
            f"cell {reference} of sheet={self._name!r} is a formula {description}; "
            "open the file in a spreadsheet program, recalculate all formulas, and save it"
        )


def _is_hidden(attributes: dict[str, str], size_name: str) -> bool:
    return is_true(attributes.get("hidden")) or float(attributes.get(size_name, 1)) == 0
