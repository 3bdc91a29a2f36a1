"""The CSV report of rejected rows, and the cells of any CSV file that a spreadsheet may open."""

import csv
import re
from typing import IO

import msgspec

from tenbridge.loading.csv_cells import escape_start
from tenbridge.loading.rows import Rejection

# A spreadsheet that expects another delimiter starts cells within the text.
_SEPARATOR_BEFORE_FORMULA = re.compile(r'[;,\t\n](?=[ "]*[=+\-@])')
_APOSTROPHE = "'"
_CONTROL_CHARACTERS = re.compile(r"[\x00-\x1f\x7f-\x9f]")


class RejectionReport:
    """Open `file` with `encoding="utf-8-sig"`, which spreadsheets recognise, and `newline=""`."""

    def __init__(self, file: IO[str]) -> None:
        self._writer = csv.writer(file)
        self._writer.writerow(Rejection.__struct_fields__)

    def add_rejection(self, rejection: Rejection) -> None:
        cells = msgspec.structs.astuple(rejection)
        self._writer.writerow(escape_cell(cell) if isinstance(cell, str) else cell for cell in cells)


def escape_cell(text: str) -> str:
    """Insert an apostrophe wherever a spreadsheet could read a formula or a number."""
    text = _CONTROL_CHARACTERS.sub(lambda match: f"\\u{ord(match[0]):04x}", text)
    text = _SEPARATOR_BEFORE_FORMULA.sub(rf"\g<0>{_APOSTROPHE}", text)
    return _APOSTROPHE + text if text[:1].isdecimal() else escape_start(text)
