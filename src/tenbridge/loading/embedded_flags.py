"""Recognises a table with private rows in a text file, which is shared as a whole.

This is a heuristic, so its only effect is the rejection of that file.
"""

import csv
import io
import re
from contextlib import suppress

from tenbridge.loading.flag_columns import is_flag_name
from tenbridge.loading.headers import DELIMITERS
from tenbridge.loading.values import BOOLEANS

_JSON_FLAG = re.compile(r'"(?:is_?)?private"\s*:\s*"?(?:true|yes|1)\b')
# In a form, `Private` is a value beside its label. A header also names the id or the text of a row.
_RECORD_COLUMN = re.compile(
    r"(?:\w+[ _-])?(?:id|key|text|notes?|narrative|comments?|description|body|content)"
)
_MAX_HEADER_LENGTH = 10_000
# Each costs a pass over the text.
_MAX_FLAG_COLUMNS = 16


def has_private_row(text: str) -> bool:
    if "privat" not in (text := text.lower()):
        return False
    if _JSON_FLAG.search(text):
        return True
    offset = 0
    offsets_by_column: dict[tuple[str, int, int], int] = {}
    for line in io.StringIO(text):
        offset += len(line)
        for delimiter in DELIMITERS if "privat" in line and len(line) <= _MAX_HEADER_LENGTH else ():
            names = [each.strip(' "\r\n\ufeff') for each in line.split(delimiter)]
            if any(map(_RECORD_COLUMN.fullmatch, names)) and not any(each[:1].isdigit() for each in names):
                for index, name in enumerate(names):
                    if "privat" in name and is_flag_name(name):
                        offsets_by_column.setdefault((delimiter, index, len(names)), offset)
    columns = list(offsets_by_column.items())[:_MAX_FLAG_COLUMNS]
    return any(_has_true_cell(text[offset:], *column) for column, offset in columns)


def _has_true_cell(text: str, delimiter: str, index: int, width: int) -> bool:
    """Any other word ends the column. A workbook's text omits empty cells, which moves a flag to the left."""
    is_cell_text = delimiter == "|"
    with suppress(csv.Error):
        for cells in csv.reader(
            io.StringIO(text, newline=""),
            delimiter=delimiter,
            quoting=csv.QUOTE_NONE if is_cell_text else csv.QUOTE_MINIMAL,
        ):
            if len(cells) == width and (flag := cells[index].strip(" -:")):
                if BOOLEANS.get(flag):
                    return True
                if flag not in BOOLEANS:
                    return False
            if (
                is_cell_text
                and len(cells) < width
                and any(BOOLEANS.get(each.strip()) for each in cells[1 : index + 1])
            ):
                return True
    return False
