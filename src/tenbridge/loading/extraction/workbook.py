"""Reads the cells of an XLSX file as a spreadsheet program shows them."""

import datetime
import re
from collections.abc import Iterator
from decimal import Decimal
from functools import lru_cache
from itertools import islice
from typing import Any

from openpyxl.cell.text import Text
from openpyxl.reader.excel import ExcelReader
from openpyxl.xml.constants import SHARED_STRINGS, SHEET_MAIN_NS
from openpyxl.xml.functions import iterparse

from tenbridge.loading.extraction.checks import report_damage
from tenbridge.loading.extraction.covers import Axis, list_covered_cells
from tenbridge.loading.extraction.messages import (
    MAX_EXPANDED_BYTES,
    Cell,
    SheetRow,
    SheetRows,
    UnreadableFileError,
)
from tenbridge.loading.extraction.office import (
    is_true,
    open_office_archive,
    parse_part,
    read_drawing_lines,
    read_relationships,
)
from tenbridge.loading.extraction.omissions import Omissions
from tenbridge.loading.extraction.sheet_layout import CHARACTER_POINTS, CellRange, scan_sheet
from tenbridge.loading.options import InputFormat
from tenbridge.loading.values import KEPT_DIGITS, may_be_rounded

ROWS_PER_REPLY = 256
_CHARACTER_ESCAPE = re.compile(r"_x([0-9A-Fa-f]{4})_")
# A digit, a literal text, or a colour or locale. Any other token makes the format one of a quantity.
_FORMAT_TOKEN = re.compile(r'(0)|"([^"]*)"|\\(.)|([-+ ():/])|\[[^]<>=]*\]|(.)')
# A section of a format without a placeholder: only fill characters, literals and colours.
_BLANK_SECTION = re.compile(r'(?:[*_\\].|"[^"]*"|\[[A-Za-z]{3,}\d*\]|[ -])*')
# By alignment, the share of a long text's surplus that lies to the left of its cell.
_LEFTWARD_SHARES = {"center": 0.5, "right": 1}
_COLOR_NAMES = {
    **dict.fromkeys([("rgb", "FFFFFF"), ("theme", 0), ("indexed", 1), ("indexed", 9)], "white"),
    **dict.fromkeys([("rgb", "000000"), ("theme", 1), ("indexed", 0), ("indexed", 8)], "black"),
}


class _Workbook(ExcelReader):  # type: ignore[misc]
    def __init__(self, content: bytes) -> None:
        super().__init__(
            open_office_archive(content, InputFormat.XLSX).fp,
            read_only=True,
            data_only=True,
            keep_links=False,
        )
        self.read()
        root = parse_part(self.archive, self.parser.workbook_part_name)
        self.sheet_parts = {sheet.name: each.target for sheet, each in self.parser.find_sheets()}
        self.hidden_names = {sheet.name for sheet in self.parser.sheets if sheet.state != "visible"}
        # openpyxl skips a sheet whose namespace or part it does not find.
        if not 0 < len(self.wb.sheetnames) == len(root.findall("{*}sheets/{*}sheet")):
            raise ValueError("a sheet of the workbook is missing")
        # openpyxl has other defaults for these attributes than the standard.
        settings: dict[str, str] = next((each.attrib for each in root.iterchildren("{*}calcPr")), {})
        self.is_calculated = (
            not is_true(settings.get("fullCalcOnLoad"))
            and is_true(settings.get("calcCompleted", "true"))
            and (settings.get("calcMode") != "manual" or is_true(settings.get("calcOnSave", "true")))
        )
        self._size = 0
        self._invisible_style_ids = {
            index for index, style in enumerate(self.wb._cell_styles) if _has_background_color(self.wb, style)
        }

    def read_strings(self) -> None:
        """openpyxl would remove `_x005F_`, which tells the text `_x000D_` from the escape."""
        if (part := self.package.find(SHARED_STRINGS)) is not None:
            with self.archive.open(part.PartName[1:]) as source:
                for _, element in iterparse(source):
                    if element.tag == f"{{{SHEET_MAIN_NS}}}si":
                        self.shared_strings.append(Text.from_tree(element).content)
                        element.clear()

    def select_names(self, names: tuple[str, ...]) -> list[str]:
        """A sheet that `names` selects no longer counts as hidden."""
        if absent_names := [name for name in names if name not in self.sheet_parts]:
            raise UnreadableFileError(
                f"no sheet is named {absent_names[0]!r}; the sheets are {list(self.sheet_parts)}"
            )
        self.hidden_names -= set(names)
        return list(dict.fromkeys(names or self.sheet_parts))

    def read_batches(self, name: str) -> Iterator[SheetRows]:
        if (sheet := self.wb[name]) in self.wb.chartsheets:
            return
        relationships = read_relationships(self.archive, self.sheet_parts[name]).values()
        parts = [
            part for kind, part in relationships if kind == "drawing" and part in self.archive.NameToInfo
        ]
        drawings = [parse_part(self.archive, each) for each in parts]
        rows = _read_rows(sheet, self.is_calculated, self._invisible_style_ids, drawings)
        while batch := list(islice(rows, ROWS_PER_REPLY)):
            self._size += sum([len(cell) if type(cell) is str else 1 for row in batch for cell in row.cells])
            if self._size > MAX_EXPANDED_BYTES:
                raise UnreadableFileError(f"the cells exceed the limit of {MAX_EXPANDED_BYTES} characters")
            yield SheetRows(name, batch, name in self.hidden_names)


def read_sheets(content: bytes, names: tuple[str, ...]) -> Iterator[SheetRows]:
    """Hidden sheets and rows are read too, because they may hold the private version of a row."""
    with report_damage(InputFormat.XLSX):
        workbook = _Workbook(content)
        for name in workbook.select_names(names):
            yield from workbook.read_batches(name)


def list_lines(content: bytes, names: tuple[str, ...], omissions: Omissions) -> Iterator[str]:
    """Yield the name of each sheet with content, and then its rows and the text of its shapes."""
    workbook = _Workbook(content)
    for name in workbook.select_names(names):
        for index, line in enumerate(_list_sheet_lines(workbook, name, omissions)):
            text = line if index else f"{name}\n{line}"
            is_hidden = name in workbook.hidden_names
            yield omissions.filter_hidden_text(text, f"sheet={name!r}") if is_hidden else text


def _list_sheet_lines(workbook: _Workbook, name: str, omissions: Omissions) -> Iterator[str]:
    for batch in workbook.read_batches(name):
        for row in batch.rows:
            texts = ["" if cell is None else str(cell) for cell in row.cells]
            for index in row.left_copy_indexes:
                texts[index] = ""
            for index in (
                range(len(texts)) if row.is_hidden else row.hidden_indexes + row.hidden_column_indexes
            ):
                texts[index] = omissions.filter_hidden_text(texts[index], f"cells of sheet={name!r}")
            if any(map(may_be_rounded, row.cells)):
                omissions.add_warning(
                    f"a number in sheet={name!r} may have lost its digits after the first {KEPT_DIGITS}"
                )
            yield " | ".join(filter(None, texts))
    archive = workbook.archive
    for kind, part in read_relationships(archive, workbook.sheet_parts[name]).values():
        if kind == "comments":
            for comment in parse_part(archive, part).iter("{*}comment"):
                text = "".join(each.text or "" for each in comment.iter("{*}t"))
                yield omissions.filter_hidden_text(text, f"notes of sheet={name!r}")
        elif kind in ("oleObject", "package"):
            omissions.add_warning(f"the embedded object {part!r} is not loaded")
        elif kind == "drawing":
            for shape in parse_part(archive, part):
                text = "\n".join(read_drawing_lines(shape))
                is_hidden = any(is_true(each.get("hidden")) for each in shape.iter("{*}cNvPr"))
                yield omissions.filter_hidden_text(text, f"shapes of sheet={name!r}") if is_hidden else text
            for drawing_kind, drawing_part in read_relationships(archive, part).values():
                if drawing_kind in ("chart", "chartEx", "diagramData"):
                    yield from read_drawing_lines(parse_part(archive, drawing_part))
                elif drawing_kind == "image":
                    omissions.add_warning(f"the text of pictures in sheet={name!r} is not loaded")


def _read_rows(
    sheet: Any, is_calculated: bool, invisible_style_ids: set[int], drawings: list[Any]
) -> Iterator[SheetRow]:
    """Every cell of a merged range has its value, so one flag may apply to several rows."""
    with sheet._get_source() as source:
        layout = scan_sheet(sheet.title, source, is_calculated=is_calculated)
    pending_ranges = sorted(layout.merged_ranges, key=lambda each: each[1], reverse=True)
    covers = [
        each for drawing in drawings for each in list_covered_cells(drawing, layout.rows, layout.columns)
    ]
    # A merged cell's text may be anywhere in its range.
    merged_areas = [
        (range(top - 1, bottom), range(left - 1, right)) for left, top, right, bottom in pending_ranges
    ]
    covers += [area for area in merged_areas if any(all(map(_intersects, area, each)) for each in covers)]
    covers.sort(key=lambda each: each[0].start, reverse=True)
    current_covers: list[tuple[range, range]] = []
    # The stated dimensions are often wrong, and would cut off rows.
    sheet.reset_dimensions()
    has_custom_formats = bool(sheet.parent._number_formats)
    merged_values: dict[CellRange, Cell] = {}
    for number, source_cells in enumerate(sheet.iter_rows(), 1):
        row = SheetRow(
            number, [_convert_value(cell.value) for cell in source_cells], number in layout.hidden_rows
        )
        cells = row.cells
        if has_custom_formats:
            _apply_formats(row, source_cells)
        if invisible_style_ids:
            row.hidden_indexes += [
                index
                for index, cell in enumerate(source_cells)
                if cells[index] is not None and cell._style_id in invisible_style_ids
            ]
        while pending_ranges and pending_ranges[-1][1] <= number:
            merged = pending_ranges.pop()
            merged_values[merged] = cells[merged[0] - 1] if merged[0] <= len(cells) else None
        if merged_values:
            merged_values = {each: value for each, value in merged_values.items() if each[3] >= number}
        if cells.count(None) == len(cells):
            continue
        for merged, value in merged_values.items():
            _fill_range(row, merged, value)
        if layout.hidden_column_indexes:
            row.hidden_column_indexes = [
                index
                for index, cell in enumerate(cells)
                if cell is not None and index in layout.hidden_column_indexes
            ]
        while covers and covers[-1][0].start < number:
            current_covers.append(covers.pop())
        if current_covers:
            current_covers = [each for each in current_covers if number - 1 in each[0]]
            for _, column_indexes in current_covers:
                row.hidden_indexes += _list_covered_indexes(row, source_cells, column_indexes, layout.columns)
        if cells.count(None) < len(cells):
            yield row


def _intersects(first: range, second: range) -> bool:
    return max(first.start, second.start) < min(first.stop, second.stop)


def _list_covered_indexes(
    row: SheetRow, source_cells: Any, column_indexes: range, columns: Axis
) -> list[int]:
    """An unwrapped text extends over the empty cells beside it, in the direction of its alignment."""
    cells, start, stop = row.cells, column_indexes.start, column_indexes.stop
    indexes = [index for index in column_indexes[: max(len(cells) - start, 0)] if cells[index] is not None]
    filled_indexes = [
        index for index, cell in enumerate(source_cells) if cell.value is not None and column_indexes
    ]
    left_indexes = [index for index in filled_indexes if index <= start][-1:]
    right_indexes = [index for index in filled_indexes if index >= stop - 1][:1]
    for index in {*left_indexes, *right_indexes}.difference(indexes):
        cell, is_left = source_cells[index], index < start
        if type(cell.value) is str and not cell.alignment.wrap_text:
            surplus = CHARACTER_POINTS * len(cell.value) - columns.measure_span(index, index + 1)
            leftward_share = _LEFTWARD_SHARES.get(cell.alignment.horizontal, 0)
            gap = columns.measure_span(index + 1, start) if is_left else columns.measure_span(stop, index)
            indexes += [index] * (surplus * (1 - leftward_share if is_left else leftward_share) > gap)
    return indexes


def _has_background_color(workbook: Any, style: Any) -> bool:
    fill = workbook._fills[style.fillId]
    # Excel takes the first fill for an empty one, whatever the file stores there.
    pattern = getattr(fill, "patternType", "gradient") if style.fillId else None
    if pattern not in (None, "solid"):
        return False
    background = _name_color(fill.fgColor) if pattern else "white"
    color = workbook._fonts[style.fontId].color
    return background == ("black" if color is None else _name_color(color))


def _name_color(color: Any) -> object:
    """The first two digits of an RGB value are an alpha, which spreadsheets ignore."""
    key = color.type, color.value[2:].upper() if color.type == "rgb" else color.value
    return (*key, color.tint) if color.tint else _COLOR_NAMES.get(key, key)


def _fill_range(row: SheetRow, merged: CellRange, value: Cell) -> None:
    first_column, first_row, last_column, _ = merged
    stop = min(last_column, len(row.cells)) if value is None else last_column
    row.cells += [None] * (stop - len(row.cells))
    for index in range(first_column - 1, stop):
        row.cells[index] = value
        if value is not None and index >= first_column:
            row.left_copy_indexes.append(index)
        if value is not None and row.number > first_row:
            row.upper_copy_indexes.append(index)


def _apply_formats(row: SheetRow, source_cells: Any) -> None:
    for index, value in enumerate(row.cells):
        if value is None or (number_format := source_cells[index].number_format) == "General":
            continue
        if _hides_value(number_format, isinstance(source_cells[index].value, str)):
            row.hidden_indexes.append(index)
        elif type(value) is int and value >= 0 and (literals := _split_padded_format(number_format)):
            digits = str(value).zfill(digit_count := len(literals) - 1)
            groups = [digits[: len(digits) - digit_count + 1], *digits[len(digits) - digit_count + 1 :], ""]
            row.cells[index] = "".join(map("".join, zip(literals, groups, strict=True))).strip()
            if number_format.strip("0"):
                row.unformatted_numbers[index] = value


@lru_cache(maxsize=1_024)
def _hides_value(number_format: str, is_text: bool) -> bool:
    """The first section formats a positive number, and the fourth a text. A quoted label is a value too."""
    sections = number_format.split(";")
    section = sections[3 * is_text] if len(sections) > 3 * is_text else "@"
    has_label = not is_text and any(map(str.isalpha, re.sub(r"\[.*?\]", "", section)))
    return bool(number_format and _BLANK_SECTION.fullmatch(section)) and not has_label


@lru_cache(maxsize=1_024)
def _split_padded_format(number_format: str) -> list[str] | None:
    """Return the texts around the zeros of a format such as `000-00-0000`, which pads an identifier."""
    literals = [""]
    for zero, *texts, other in _FORMAT_TOKEN.findall(number_format):
        if other == ";":
            break
        if other:
            return None
        if zero:
            literals.append("")
        literals[-1] += "".join(texts)
    return literals if len(literals) > 2 else None


def _convert_value(value: Any) -> Cell:
    if isinstance(value, str):
        if "_x" in value:
            value = _CHARACTER_ESCAPE.sub(lambda match: chr(int(match[1], 16)), value)
            # Two escapes may form a surrogate pair.
            value = value.encode("utf-16", "surrogatepass").decode("utf-16", "replace").replace("\0", "")
        return value.strip() or None
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, int | float):
        return float(f"{value:.15g}") if value != int(value) else int(Decimal(str(value)))
    if isinstance(value, datetime.datetime) and value.time() == datetime.time():
        value = value.date()
    return str(value) if isinstance(value, datetime.timedelta) else str(value.isoformat())
