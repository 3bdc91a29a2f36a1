"""What the loader and its extraction process exchange, and the limits that both know."""

from msgspec import Struct

from tenbridge.loading.options import InputFormat

MAX_FILE_BYTES = 128 * 1024 * 1024
MAX_MEMORY_BYTES = 1024 * 1024 * 1024
# For one file, or one `SheetRows` of a workbook.
MAX_CPU_TIME_S = 30
# Of the members of a ZIP archive, and of the cells of a workbook, which may repeat one stored text.
MAX_EXPANDED_BYTES = 1024 * 1024 * 1024

Cell = str | int | float | bool | None


class UnreadableFileError(Exception):
    """The argument names the cause and its remedy."""


class Request(Struct, frozen=True):
    """With `is_table`, a workbook is answered with `SheetRows`. Empty `sheets` select all of them."""

    input_format: InputFormat
    content: bytes
    is_table: bool = False
    sheets: tuple[str, ...] = ()
    allows_scanned_pages: bool = False


class SheetRows(Struct, frozen=True, tag=True):
    """Rows that are not empty, with their numbers. Further replies follow."""

    sheet: str
    rows: list[tuple[int, list[Cell]]]


class Completion(Struct, tag=True):
    """`warnings` name the parts of the file that `text` lacks."""

    text: str = ""
    warnings: list[str] = []


class Refusal(Struct, frozen=True, tag=True):
    cause: str


Reply = SheetRows | Completion | Refusal
