"""The CSV report of rejected rows, and the cells of any CSV file that a spreadsheet may open."""

import csv
import re
from typing import IO

import msgspec

from tenbridge.loading.rows import Rejection

# A spreadsheet runs a cell that starts like a formula. If it expects another delimiter, it also starts cells
# within the text. `gateway/console/export.js` has the same patterns.
_FORMULA_START = re.compile(r"[\s=+\-@\uff1d\uff0b\uff0d\uff20]")
_SEPARATOR_BEFORE_FORMULA = re.compile(r'[;,\t\n](?=[ "]*[=+\-@])')
# It would drop the zeros, round the digits, or read a date. A short integer keeps its spelling.
_ALTERED_NUMBER = re.compile(r"(?!(?:0|[1-9]\d{0,10})$)\d[\d\s.,:/%eE+-]*")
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
    return f"'{escape_text(text).removeprefix(_APOSTROPHE)}" if text[:1].isdecimal() else escape_text(text)


def escape_text(text: str) -> str:
    """Like `escape_cell`, but keep line breaks, and the texts that a spreadsheet shows unchanged."""
    text = _SEPARATOR_BEFORE_FORMULA.sub(
        rf"\g<0>{_APOSTROPHE}", text.replace("\r\n", "\n").replace("\r", "\n")
    )
    return _APOSTROPHE + text if _FORMULA_START.match(text) or _ALTERED_NUMBER.fullmatch(text) else text
