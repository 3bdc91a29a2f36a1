"""The CSV report of rejected rows."""

import csv
import re
from typing import IO

import msgspec

from tenbridge.loading.rows import Rejection

# A spreadsheet runs a cell that starts like a formula, and removes the leading zeros of a number.
_UNSAFE_START = re.compile(r"^(?=[\s=+\-@\d\uff1d\uff0b\uff0d\uff20])")
# A spreadsheet that expects another delimiter starts a cell within the text.
_UNSAFE_CONTINUATION = re.compile(r'(?<=[;,])(?=[ "]*[=+\-@])')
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
    return _UNSAFE_CONTINUATION.sub("'", _UNSAFE_START.sub("'", text))
