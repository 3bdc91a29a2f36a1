"""What readers produce."""

import reprlib
from typing import Any

from msgspec import Struct

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import LoadOptions


class Row(Struct, gc=False):
    """`values` is keyed by normalized column name. `line` counts from 1; in Parquet it is the row number."""

    file: str
    line: int
    values: dict[str, Any]
    is_text_file: bool = False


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


def check_columns(columns: list[str], options: LoadOptions) -> None:
    """Raise InvalidRequestError unless a table's header has each expected column, and none twice."""
    if missing_columns := options.find_missing_columns(columns):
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
