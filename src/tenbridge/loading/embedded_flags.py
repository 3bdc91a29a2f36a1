"""Recognises a table with private rows, or covered text, in a text file, which is shared as a whole.

This is a heuristic, so its only effect is a rejection or a warning.
"""

import csv
import io
import re
from collections.abc import Callable
from contextlib import suppress

from tenbridge.loading.flag_columns import is_flag_name
from tenbridge.loading.headers import DELIMITERS
from tenbridge.loading.options import LoadOptions
from tenbridge.loading.rows import Row
from tenbridge.loading.values import BOOLEANS

_JSON_FLAG = re.compile(r'"(?:is_?)?private"\s*:\s*"?(?:true|yes|1)\b')
# In a form, `Private` is a value beside its label. A header also names the id or the text of a row.
_RECORD_COLUMN = re.compile(
    r"(?:\w+[ _-])?(?:id|key|text|notes?|narrative|comments?|description|body|content)"
)
_EMPTY_CELLS = ("", "null", "none", "nan", "n/a", "-", "---")
_MAX_HEADER_LENGTH = 10_000
# Each costs a pass over the text.
_MAX_FLAG_COLUMNS = 16


def check_embedded_flags(row: Row, options: LoadOptions, on_warning: Callable[[str], None]) -> None:
    """Set the `defect` of a text file's row, unless it is private or `options.default_flag` shares it."""
    is_private = BOOLEANS.get(str(row.values.get(options.private_name)).lower(), options.default_flag)
    if row.covered_part and not is_private:
        row.defect = (
            f"an opaque shape in {row.covered_part} may cover text, which would be shared; delete that text "
            "and the shape, export the file as PDF, make it private, or pass --hidden-content load"
        )
    if is_private or row.defect or not _has_private_row(row.values["text"]):
        return
    cause = "the file holds a table with a private row"
    if options.default_flag is False:
        on_warning(f"{row.file}: {cause}, which is shared unless the stored file is private")
    else:
        row.defect = (
            f"{cause}, and would be shared as one text; load that table as a table, make the file private, "
            "or pass --default-flag false to share it"
        )


def _has_private_row(text: str) -> bool:
    if "privat" not in (text := text.lower()):
        return False
    if _JSON_FLAG.search(text):
        return True
    offset = 0
    offsets_by_column: dict[tuple[str, int, int, bool], int] = {}
    for line in io.StringIO(text):
        offset += len(line)
        for delimiter in DELIMITERS if "privat" in line and len(line) <= _MAX_HEADER_LENGTH else ():
            names = [each.strip(' "\r\n\ufeff') for each in line.split(delimiter)]
            for index, name in enumerate(names if len(names) > 1 else ()):
                if "privat" in name and is_flag_name(name):
                    column = delimiter, index, len(names), _is_header(line, delimiter, names)
                    offsets_by_column.setdefault(column, offset)
    columns = list(offsets_by_column.items())[:_MAX_FLAG_COLUMNS]
    return any(_has_true_cell(text[offset:], *column) for column, offset in columns)


def _is_header(line: str, delimiter: str, names: list[str]) -> bool:
    """Unlike a form or prose, an export names its id or text, has names like `case_no`, or is plain CSV."""
    if any(each[:1].isdigit() for each in names):
        return False
    is_csv = delimiter in ",;" and f"{delimiter} " not in line
    return is_csv or any("_" in each or _RECORD_COLUMN.fullmatch(each) for each in names)


def _has_true_cell(text: str, delimiter: str, index: int, width: int, is_header: bool) -> bool:
    """A form says `Yes` or `1` too, so without `is_header` the whole column decides about those."""
    column: list[str] = []
    is_cell_text = delimiter == "|"
    lines = io.StringIO(text, newline="")
    with suppress(csv.Error):
        for cells in csv.reader(
            lines, delimiter=delimiter, quoting=csv.QUOTE_NONE if is_cell_text else csv.QUOTE_MINIMAL
        ):
            # The text of a workbook omits empty cells, which moves a flag to the left.
            start = index if len(cells) == width else 1 if is_cell_text and len(cells) < width else index + 1
            flags = [each.strip() for each in cells[start : index + 1]]
            if "true" in flags or (is_header and any(map(BOOLEANS.get, flags))):
                return True
            column += flags if len(cells) == width else []
            # Two columns with another value are the labels and values of a form.
            if width == 2 and not all(each in BOOLEANS or each in _EMPTY_CELLS for each in flags):
                is_header = False
    # A form's cells are pairs of a label and a value, and `Private` is a value. Prose has any commas.
    return _is_flag_column(column, may_be_form=delimiter in ",;" or (width % 2 == 0 and index % 2 == 1))


def _is_flag_column(cells: list[str], *, may_be_form: bool) -> bool:
    """Among other numbers, `1` is a count."""
    has_counts = any(each[:1].isdigit() and each not in BOOLEANS for each in cells)
    flag_count, has_true_flag = 0, False
    for row_count, cell in enumerate(cells, 1):
        if cell in BOOLEANS and not (has_counts and cell[0].isdigit()):
            flag_count, has_true_flag = flag_count + 1, has_true_flag or BOOLEANS[cell]
        if has_true_flag and (not may_be_form or flag_count > max(1, row_count / 2)):
            return True
    return False
