"""Maps rows to the NDJSON lines of the gateway's API."""

import reprlib
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.dates import parse_date
from tenbridge.loading.documents import DocumentFactory, Item, encode_line
from tenbridge.loading.flag_columns import find_misplaced_flag, list_named_columns
from tenbridge.loading.identifiers import read_case_id, read_row_id
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.rows import FlagOverride, Rejection, Row, UnreadableRow
from tenbridge.loading.values import may_be_true, parse_boolean, parse_number
from tenbridge.protocol.api import TrainingPairLine
from tenbridge.protocol.chunk_ids import get_parent_id

T = TypeVar("T")

_MISSING_VALUES = frozenset(("", "-", "n/a", "na", "#n/a", "nan", "null"))


class RowMapper:
    """Records each rejection in `inventory`."""

    def __init__(self, options: LoadOptions, inventory: Inventory) -> None:
        self._options = options
        self._inventory = inventory
        self._factory = DocumentFactory(options, inventory)
        self._used_columns = {options.id_name, *options.text_names, options.case_name, options.private_name}
        self._parsers: dict[str, Callable[[str], object]] = {
            **dict.fromkeys(
                options.number_columns, partial(parse_number, separator=options.decimal_separator)
            ),
            **dict.fromkeys(options.date_columns, partial(parse_date, order=options.date_order)),
        }
        self._selected_columns = options.metadata_columns and (
            *options.metadata_columns,
            *options.number_columns,
            *options.date_columns,
        )
        self._named_columns = list_named_columns(options)

    def map_row(self, row: Row | UnreadableRow) -> list[Item] | Rejection:
        if isinstance(row, UnreadableRow):
            self._inventory.has_unattributed_rejection = True
            return Rejection(row.file, row.line, None, InvalidRequestError.code, row.detail)
        options = self._options
        row_id = case_id = None
        try:
            if not options.training_pairs:
                case_id = read_case_id(row, options.case_name, options.decimal_separator)
            row_id = read_row_id(row, options.id_name)
            # A rejected row takes its number too, so that the later rows keep their ids.
            if case_id is not None and not (options.id_column or "id" in row.values):
                row_id = self._factory.derive_row_id(case_id)
            row_id = _require_value(row_id, options.id_name)
            if row.defect:
                raise ValueError(row.defect)
            if options.training_pairs:
                pair = TrainingPairLine(self._read_text(row.values), row_id)
                spelling = row.padded_id or str(row.values[options.id_name])
                written_id = None if spelling == row_id else spelling
                return [Item(row.file, row.line, row_id, None, encode_line(pair), written_id=written_id)]
            text, metadata = self._read_text(row.values), self._read_metadata(row)
            private = self._read_private_flag(row.values)
            if row.flag_override is FlagOverride.REJECT:
                raise ValueError(row.flag_conflict)
            if private is None and self._inventory.has_private_rejection(row_id):
                raise ValueError("the row would keep the flag of a rejected row with its id; fix that row")
            if row.flag_override is not None:
                private = private or row.flag_override is FlagOverride.PRIVATE or None
            if row.values.get("is_chunk") is True and get_parent_id(row_id):
                raise ValueError("is_chunk=true marks a part of a row; load the whole row, or use the API")
            is_flag_assumed = private is None and (
                row.may_be_truncated or row.flag_override is FlagOverride.ASSUME_PRIVATE
            )
            items = self._factory.create_items(
                row, row_id, case_id, text, metadata, is_flag_assumed or private
            )
            items[0].is_flag_assumed, items[0].flag_conflict = is_flag_assumed, row.flag_conflict
            return items
        except (InvalidRequestError, ValueError, TypeError, RecursionError) as error:
            self._record_rejection(row, row_id, case_id)
            code = error.code if isinstance(error, InvalidRequestError) else InvalidRequestError.code
            return Rejection(row.file, row.line, row_id, code, row.defect or str(error))

    def _record_rejection(self, row: Row, row_id: str | None, case_id: str | None) -> None:
        """Without its id, the stored copy of a row that has changed its case cannot be found."""
        if row_id is not None:
            has_flag = may_be_true(row.values.get(self._options.private_name))
            is_flag_unknown = row.defect is not None and not row.is_text_file
            self._inventory.add_rejected_row(row_id, may_be_private=has_flag or is_flag_unknown)
        if case_id is not None:
            self._inventory.exclude_case(case_id)
        if row_id is None or (not row.is_text_file and (case_id is None or row.defect)):
            self._inventory.has_unattributed_rejection = True

    def _read_text(self, values: dict[str, Any]) -> str:
        parts = []
        for name in self._options.text_names:
            value = values.get(name)
            if isinstance(value, dict | list | bytes):
                raise ValueError(f"{name} has type={type(value).__name__}; expected a string")
            if value is not None and str(value).strip():
                parts.append(str(value))
        return _require_value("\n\n".join(parts), " or ".join(self._options.text_names))

    def _read_metadata(self, row: Row) -> dict[str, Any]:
        values = row.values
        names = self._selected_columns or [name for name in values if name not in self._used_columns]
        metadata = {
            name: values[name]
            for name in names
            if name in values and (row.has_explicit_nulls or values[name] is not None)
        }
        if isinstance(metadata.get("metadata"), dict | None):
            nested_fields = metadata.pop("metadata", None) or {}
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
        return metadata

    def _convert_value(self, name: str, value: object, parse: Callable[[str], object]) -> object:
        is_numeric_date = type(value) is int and normalize_name(str(name)) in self._options.date_columns
        if is_numeric_date and len(str(value)) != len("YYYYMMDD"):
            raise ValueError(f"{name}={value} is not a date such as 20240315")
        return _parse_value(name, str(value), parse) if isinstance(value, str) or is_numeric_date else value

    def _read_private_flag(self, values: dict[str, Any]) -> bool | None:
        """None keeps the stored flag. A misspelled column is an error: a new document would be shared."""
        name = self._options.private_name
        if (value := values.get(name)) not in (None, ""):
            return _parse_value(name, str(value), parse_boolean)
        if self._options.private_column and name not in values:
            raise ValueError(f"{name} is missing")
        if column := find_misplaced_flag(values, name, self._named_columns):
            raise ValueError(
                f"column={reprlib.repr(column)} resembles 'private', and the row would be shared; add a "
                "top-level 'private', or select it with --private, or with --metadata if it is no flag"
            )
        return None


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
