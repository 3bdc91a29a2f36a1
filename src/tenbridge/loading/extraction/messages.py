"""What the loader and its extraction process exchange, and the limits that both know."""

from msgspec import Struct

from tenbridge.loading.options import HiddenContent, InputFormat

MAX_FILE_BYTES = 128 * 1024 * 1024
MAX_MEMORY_BYTES = 1024 * 1024 * 1024
# For one file, or one `SheetRows` of a workbook, or `PAGES_PER_TIME_LIMIT` pages of a PDF.
MAX_CPU_TIME_S = 30
PAGES_PER_TIME_LIMIT = 32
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
    hidden_content: HiddenContent | None = None
    encoding: str = "utf-8"


class SheetRow(Struct, omit_defaults=True, gc=False):
    """Indexes refer to `cells`. A merged range copies its value from the left and from above.

    `hidden_indexes` are the cells that their own style or a shape hides.
    `unformatted_numbers` holds the values of the cells whose format has added separators.
    """

    number: int
    cells: list[Cell]
    is_hidden: bool = False
    hidden_indexes: list[int] = []
    hidden_column_indexes: list[int] = []
    left_copy_indexes: list[int] = []
    upper_copy_indexes: list[int] = []
    unformatted_numbers: dict[int, int] = {}


class SheetRows(Struct, frozen=True, tag=True):
    """Rows that are not empty. Further replies follow."""

    sheet: str
    rows: list[SheetRow]
    is_hidden: bool


class Completion(Struct, tag=True):
    """`warnings` name the parts of the file that `text` lacks. `covered_part` is that of `Omissions`."""

    text: str = ""
    warnings: list[str] = []
    covered_part: str | None = None


class Refusal(Struct, frozen=True, tag=True):
    cause: str


Reply = SheetRows | Completion | Refusal
