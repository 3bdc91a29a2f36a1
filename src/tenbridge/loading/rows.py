"""What readers produce."""

import reprlib
from contextlib import suppress
from enum import Enum, auto
from typing import Any

from msgspec import Struct, json

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import LoadOptions


class InputFile(Struct, frozen=True):
    """`name` is for reports. `partitions` are the columns that the file's path gives to all of its rows."""

    name: str
    partitions: dict[str, str | None]


class FlagOverride(Enum):
    """PRIVATE is for a row with a later private version, and KEEP_PRIVATE for one before unreadable input."""

    PRIVATE = auto()
    KEEP_PRIVATE = auto()
    # A later version may be truncated before its flag: the row is private unless it is stored unchanged.
    ASSUME_PRIVATE = auto()
    # A rejected line may be a private version. Unlike PRIVATE, this has no effect once that line is fixed.
    REJECT = auto()


class Row(Struct, gc=False):
    """`values` is keyed by normalized column name. `line` counts from 1; in Parquet it is the row number.

    None is an empty cell of a table, or, with `has_explicit_nulls`, a null that is stored as metadata.
    A row with a `defect` may have values in the wrong columns, and is rejected with that reason.
    `padded_id` is the CSV cell before its padding was dropped. Other formats keep it.
    `directory_index` is that of the directory argument that holds the row. `unordered_directory` equals it if
    the order of its files is uncertain. `may_be_truncated` says that the file ends in the row's empty flag.
    `flag_conflict` says why the row is rejected, or saved as private although its flag is false.
    """

    file: str
    line: int
    values: dict[str, Any]
    is_text_file: bool = False
    has_explicit_nulls: bool = False
    defect: str | None = None
    flag_override: FlagOverride | None = None
    padded_id: str | None = None
    directory_index: int | None = None
    unordered_directory: int | None = None
    may_be_truncated: bool = False
    flag_conflict: str | None = None


class Rejection(Struct, frozen=True):
    """A row that was not saved as written, or with `line` 0, a stored row that was not deleted."""

    file: str
    line: int
    id: str | None
    code: str
    detail: str


class UnreadableRow(Struct, frozen=True):
    """Input without usable values. It may belong to any case."""

    file: str
    line: int
    detail: str
    # The row's id, if the cells of its id and its flag are known, and the flag is true.
    private_ids: tuple[str, ...] = ()
    # The ids of which the line may be a private version.
    uncertain_ids: tuple[str, ...] = ()


def read_nested_fields(value: object) -> dict[Any, Any]:
    """Return the fields of an object, also if a table holds it as JSON text. Other values have none."""
    if isinstance(value, str) and value.startswith("{"):
        with suppress(ValueError, RecursionError):
            value = json.decode(value)
    return value if isinstance(value, dict) else {}


def check_columns(file: InputFile, columns: list[str], options: LoadOptions) -> None:
    """Raise InvalidRequestError unless a table's header has each expected column, and none twice."""
    if missing_columns := options.find_missing_columns([*columns, *file.partitions]):
        present = ", ".join(reprlib.repr(name) for name in columns[:30] if name)
        raise InvalidRequestError(
            f"no column is named {' or '.join(map(repr, missing_columns))}; the columns are {present}. "
            "Select columns with --id, --text and --case-id"
        )
    seen_columns = set()
    for name in filter(None, columns):
        if name in seen_columns:
            raise InvalidRequestError(f"column={name!r} appears twice in the header; rename one")
        seen_columns.add(name)
