"""What readers produce."""

import reprlib
from contextlib import suppress
from typing import Any

from msgspec import Struct, json

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.options import LoadOptions


class MalformedInputError(InvalidRequestError):
    """A structural error: input with an unknown id or flag may be the private version of any row.

    No row of the input may then be saved. `line` counts from 1, and 0 stands for the whole file.
    """

    def __init__(self, file: str, line: int, cause: str) -> None:
        super().__init__(f"{file}:{line}: {cause}" if line else f"{file}: {cause}", file=file, line=line)
        self.file, self.line, self.cause = file, line, cause


class InputFile(Struct, frozen=True):
    """`name` is for reports. `partitions` are the columns that the file's path gives to all of its rows."""

    name: str
    partitions: dict[str, str | None]


class Row(Struct, gc=False):
    """`values` is keyed by normalized column name. `line` counts from 1; in Parquet it is the row number.

    None is an empty cell of a table, or, with `has_explicit_nulls`, a null that is stored as metadata.
    `defect` says why a row is rejected whose id and flag are known.
    `padded_id` is the CSV cell before its padding was dropped. Other formats keep it.
    `directory_index` is that of the directory argument that holds the row.
    `has_merged_id` says that the id cell also spans the row above.
    """

    file: str
    line: int
    values: dict[str, Any]
    is_text_file: bool = False
    has_explicit_nulls: bool = False
    defect: str | None = None
    padded_id: str | None = None
    directory_index: int | None = None
    has_merged_id: bool = False
    has_quoted_carriage_return: bool = False
    # The part of a text file with a shape that may cover some of its text.
    covered_part: str | None = None


class Rejection(Struct, frozen=True):
    """A row that was not saved as written, or with `line` 0, a stored row that was not deleted."""

    file: str
    line: int
    id: str | None
    code: str
    detail: str


def read_nested_fields(value: object) -> dict[Any, Any]:
    """Return the fields of an object, also if a table holds it as JSON text. Other values have none."""
    if isinstance(value, str) and value.startswith("{"):
        with suppress(ValueError, RecursionError):
            value = json.decode(value)
    return value if isinstance(value, dict) else {}


def check_columns(file: InputFile, line: int, columns: list[str], options: LoadOptions) -> None:
    """Raise MalformedInputError unless the header at `line` has each expected column, and none twice."""
    if missing_columns := options.find_missing_columns([*columns, *file.partitions]):
        present = ", ".join(reprlib.repr(name) for name in columns[:30] if name)
        raise MalformedInputError(
            file.name,
            line,
            f"no column is named {' or '.join(map(repr, missing_columns))}; the columns are {present}. "
            f"Select columns with {options.column_options}",
        )
    seen_columns = set()
    for name in filter(None, columns):
        if name in seen_columns:
            cause = f"column={name!r} appears twice in the header; rename one"
            raise MalformedInputError(file.name, line, cause)
        seen_columns.add(name)
