"""Maps the columns of a row to its id, case, flag, text and metadata."""

import reprlib
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from msgspec import Struct

from tenbridge.loading.dates import parse_date
from tenbridge.loading.flag_columns import MisplacedFlagFinder
from tenbridge.loading.identifiers import check_cell, read_case_id, read_row_id
from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.rows import MalformedInputError, Row
from tenbridge.loading.values import (
    BOOLEANS,
    INEXACT_NUMBER_ERROR,
    InexactNumber,
    parse_boolean,
    parse_number,
)

T = TypeVar("T")

_MISSING_VALUES = frozenset(("", "-", "n/a", "na", "#n/a", "nan", "null"))
_UNCHECKED_TYPES = frozenset((InexactNumber, list, dict))


class MappedRow(Struct, gc=False):
    """`private` is None for an empty flag. For a training pair, `text` is the query and `id` its document.

    A row with `is_positional` has no `id`: it is identified by its position among the rows of its case.
    `error` says why the row is rejected. Its `id`, `case_id` and `private` are then set if they are valid.
    """

    row: Row
    id: str | None = None
    case_id: str | None = None
    private: bool | None = None
    text: str = ""
    metadata: dict[str, Any] = {}
    is_positional: bool = False
    error: str | None = None


class RowMapper:
    def __init__(self, options: LoadOptions) -> None:
        self._options = options
        self._parsers: dict[str, Callable[[str], object]] = {
            **dict.fromkeys(
                options.number_columns, partial(parse_number, separator=options.decimal_separator)
            ),
            **dict.fromkeys(options.date_columns, partial(parse_date, order=options.date_order)),
        }
        used_columns = {options.id_name, *options.text_names, options.case_name, options.private_name}
        # A range filter needs a converted column in the metadata, also if it is part of the text.
        self._omitted_columns = used_columns - self._parsers.keys()
        self._selected_columns = options.metadata_columns and (*options.metadata_columns, *self._parsers)
        self._flag_finder = MisplacedFlagFinder(options)

    def map_row(self, row: Row) -> MappedRow:
        """Raise MalformedInputError if the row's flag is unknown, or if it is true and the id is unknown."""
        options, values = self._options, row.values
        mapped_row = MappedRow(row, error=row.defect)
        if not options.training_pairs:
            if row.has_merged_id:
                mapped_row.error = (
                    f"the {options.id_name} cell is merged with the row above, which this row would replace; "
                    "give each row its own id, or select that column with --case-id"
                )
            mapped_row.private = self._read_private_flag(row)
            try:
                mapped_row.case_id = read_case_id(row, options.case_name, options.decimal_separator)
            except ValueError as error:
                mapped_row.error = mapped_row.error or str(error)
        try:
            if mapped_row.case_id is not None and not (options.id_column or "id" in values):
                mapped_row.is_positional = True
            else:
                mapped_row.id = _require_value(read_row_id(row, options.id_name), options.id_name)
            if mapped_row.error is None:
                mapped_row.text = self._read_text(values)
                if not options.training_pairs:
                    mapped_row.metadata = self._read_metadata(row)
        except (ValueError, TypeError) as error:
            mapped_row.error = mapped_row.error or str(error)
            if mapped_row.private and mapped_row.id is None and not mapped_row.is_positional:
                cause = f"{mapped_row.error}; without its id, this private row may be a version of any row"
                raise MalformedInputError(row.file, row.line, cause) from error
        return mapped_row

    def _read_text(self, values: dict[str, Any]) -> str:
        names = self._options.text_names
        if len(names) == 1 and type(text := values.get(names[0])) is str and text.strip():
            return check_cell(names[0], text)
        parts = []
        for name in names:
            value = values.get(name)
            if isinstance(value, dict | list | bytes):
                raise ValueError(f"{name} has type={type(value).__name__}; expected a string")
            if value is not None and str(value).strip():
                parts.append(check_cell(name, str(value)))
        return _require_value("\n\n".join(parts), " or ".join(self._options.text_names))

    def _read_metadata(self, row: Row) -> dict[str, Any]:
        values = row.values
        if self._selected_columns:
            metadata = {name: values[name] for name in self._selected_columns if name in values}
        else:
            metadata = values.copy()
            for name in self._omitted_columns:
                metadata.pop(name, None)
        if not row.has_explicit_nulls and None in metadata.values():
            metadata = {name: value for name, value in metadata.items() if value is not None}
        if "metadata" in metadata and isinstance(metadata["metadata"], dict | None):
            nested_fields = metadata.pop("metadata") or {}
            metadata |= nested_fields
        for name in list(metadata) if self._parsers else ():
            if (parse := self._parsers.get(normalize_name(str(name)))) is None:
                continue
            if isinstance(value := metadata[name], list):
                metadata[name] = [
                    self._convert_value(name, each, parse) for each in value if not _is_missing(each)
                ]
            elif _is_missing(value):
                del metadata[name]
            else:
                metadata[name] = self._convert_value(name, value, parse)
        if not _UNCHECKED_TYPES.isdisjoint(map(type, metadata.values())):
            _check_numbers(metadata)
        return metadata

    def _convert_value(self, name: str, value: object, parse: Callable[[str], object]) -> object:
        is_numeric_date = type(value) is int and normalize_name(str(name)) in self._options.date_columns
        if is_numeric_date and len(str(value)) != len("YYYYMMDD"):
            raise ValueError(f"{name}={value} is not a date such as 20240315")
        return _parse_value(name, str(value), parse) if isinstance(value, str) or is_numeric_date else value

    def _read_private_flag(self, row: Row) -> bool | None:
        """None keeps the stored flag. A misspelled column is an error: a new document would be shared."""
        name = self._options.private_name
        value = row.values.get(name)
        if type(value) is bool:
            return value
        if type(value) is str and (flag := BOOLEANS.get(value.lower())) is not None:
            return flag
        if value is not None and value != "":
            try:
                return _parse_value(name, str(value), parse_boolean)
            except (ValueError, RecursionError) as error:
                raise MalformedInputError(row.file, row.line, str(error)) from error
        if self._options.private_column and name not in row.values:
            cause = f"field={name!r} of --private is missing; write it as null to keep the stored flag"
            raise MalformedInputError(row.file, row.line, cause)
        if column := self._flag_finder.find_flag(row.values):
            raise MalformedInputError(
                row.file,
                row.line,
                f"column={reprlib.repr(column)} resembles 'private', and the row would be shared; add a "
                f"top-level {name!r}, or select it with --private, or with --metadata if it is no flag",
            )
        return None


def _check_numbers(metadata: dict[str, Any]) -> None:
    # Nested values are appended during the iteration, so that no depth exhausts the stack.
    fields = list(metadata.items())
    for name, value in fields:
        if isinstance(value, InexactNumber):
            raise ValueError(f"{name}={reprlib.repr(str(value))} {INEXACT_NUMBER_ERROR}")
        if isinstance(value, dict | list):
            fields.extend(value.items() if isinstance(value, dict) else ((name, item) for item in value))


def _is_missing(value: object) -> bool:
    return isinstance(value, str) and value.strip().lower() in _MISSING_VALUES


def _parse_value(name: str, value: str, parse: Callable[[str], T]) -> T:
    try:
        return parse(value)
    except ValueError as error:
        raise ValueError(f"{name}={reprlib.repr(value)} {error}") from error


def _require_value(value: str | None, name: str) -> str:
    if not value:
        raise ValueError(f"{name} is missing or empty")
    return value
