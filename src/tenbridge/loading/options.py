"""How input is read and mapped. This module is light, because the command line imports it at start-up."""

import re
from dataclasses import dataclass
from enum import StrEnum
from functools import cached_property, lru_cache

CASE_FIELD = "case_id"
DEFAULT_CHUNK_SIZE = 2_000
MIN_CHUNK_SIZE = 100
# A character takes at most four bytes, so every chunk is within the limit on text.
MAX_CHUNK_SIZE = 65_536


class InputFormat(StrEnum):
    JSONL = "jsonl"
    CSV = "csv"
    PARQUET = "parquet"
    TEXT = "text"
    PDF = "pdf"
    DOCX = "docx"
    XLSX = "xlsx"
    EML = "eml"


# See `extraction/`.
EXTRACTED_FORMATS = (InputFormat.PDF, InputFormat.DOCX, InputFormat.XLSX, InputFormat.EML)


class Quoting(StrEnum):
    STANDARD = "standard"
    NONE = "none"


class LegacyChunks(StrEnum):
    DELETE = "delete"
    KEEP = "keep"


class HiddenContent(StrEnum):
    SKIP = "skip"
    LOAD = "load"


class DateOrder(StrEnum):
    DAY_FIRST = "dmy"
    MONTH_FIRST = "mdy"


class DecimalSeparator(StrEnum):
    POINT = "point"
    COMMA = "comma"


@lru_cache(maxsize=4_096)
def normalize_name(column: str) -> str:
    """Map `Case ID`, `case-id` and `CASE_ID` to `case_id`."""
    return re.sub(r"[\s_-]+", "_", column.strip().lower())


@dataclass(frozen=True, kw_only=True)
class LoadOptions:
    """Column names are normalized. An empty `metadata_columns` selects every column without another use."""

    input_format: InputFormat | None = None
    encoding: str = "utf-8-sig"
    quoting: Quoting | None = None
    allow_ragged_rows: bool = False
    skip_footer: int = 0
    sheets: tuple[str, ...] = ()
    workbooks_as_text: bool = False
    allow_scanned_pages: bool = False
    hidden_content: HiddenContent | None = None
    expected_row_count: int | None = None
    default_flag: bool | None = None
    training_pairs: bool = False
    id_column: str | None = None
    text_columns: tuple[str, ...] = ()
    case_column: str | None = None
    private_column: str | None = None
    metadata_columns: tuple[str, ...] = ()
    number_columns: tuple[str, ...] = ()
    date_columns: tuple[str, ...] = ()
    # Like the id, these hold numbers that are wrong once a spreadsheet has rounded them.
    identifier_columns: tuple[str, ...] = ()
    date_order: DateOrder | None = None
    decimal_separator: DecimalSeparator | None = None
    chunk_size: int | None = None
    replace_cases: bool = False
    reconcile: bool = False
    legacy_chunks: LegacyChunks | None = None
    dry_run: bool = False
    resume: bool = False
    batch_size: int = 2_000
    concurrency: int = 4
    # The command's options that name columns, for messages.
    column_options: str = "--id, --text and --case-id"

    @cached_property
    def id_name(self) -> str:
        return self.id_column or ("document_id" if self.training_pairs else "id")

    @cached_property
    def text_names(self) -> tuple[str, ...]:
        return self.text_columns or (("query",) if self.training_pairs else ("text",))

    @cached_property
    def case_name(self) -> str:
        return self.case_column or CASE_FIELD

    @cached_property
    def private_name(self) -> str:
        return self.private_column or "private"

    @property
    def may_delete(self) -> bool:
        return self.expected_row_count is not None and (self.replace_cases or self.reconcile)

    def is_text_format(self, input_format: InputFormat) -> bool:
        """Return whether a file of that format is one row, which its path identifies."""
        if input_format == InputFormat.XLSX:
            return self.workbooks_as_text
        return input_format == InputFormat.TEXT or input_format in EXTRACTED_FORMATS

    def list_named_columns(self) -> list[str]:
        """Return the columns that options name. Each must exist in every file, or in its path."""
        return [
            *filter(None, [self.id_column]),
            *self.text_columns,
            *filter(None, (self.case_column, self.private_column)),
            *self.metadata_columns,
            *self.number_columns,
            *self.date_columns,
        ]

    def find_missing_columns(self, columns: list[str]) -> list[str]:
        """Return the columns that a table lacks. A case id can replace the default id column."""
        if f"metadata.{self.case_name}" in columns:
            columns = [*columns, self.case_name]
        can_derive_id = not (self.id_column or self.training_pairs) and self.case_name in columns
        expected = [*([] if can_derive_id else [self.id_name]), *self.text_names, *self.list_named_columns()]
        return [name for name in dict.fromkeys(expected) if name not in columns]
