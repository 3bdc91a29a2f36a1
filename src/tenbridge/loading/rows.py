"""What readers produce."""

import reprlib
from typing import Any

from msgspec import Struct

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import LoadOptions


class InputFile(Struct, frozen=True):
    """`name` is for reports. `partitions` are the columns that the file's path gives to all of its rows."""

    name: str
    partitions: dict[str, str | None]


class Row(Struct, gc=False):
    """`values` is keyed by normalized column name. `line` counts from 1; in Parquet it is the row number.

    None is an empty cell of a table, or, with `has_explicit_nulls`, a null that is stored as metadata.
    A row with a `defect` may have values in the wrong columns, and is rejected with that reason.
    """

    file: str
    line: int
    values: dict[str, Any]
    is_text_file: bool = False
    has_explicit_nulls: bool = False
    defect: str | None = None


class Rejection(Struct, frozen=True):
    """A row that was not saved."""

    file: str
    line: int
    id: str | None
    code: str
    detail: str


class UnreadableRow(Struct, frozen=True):
    """Input without usable values. It may belong to any case, unless `is_own_case` says that it is a file."""

    file: str
    line: int
    detail: str
    is_own_case: bool = False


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
