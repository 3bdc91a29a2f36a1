"""Maps rows to the NDJSON lines of the gateway's API."""

import re
import reprlib
from collections.abc import Callable
from difflib import SequenceMatcher
from functools import lru_cache, partial
from typing import Any, TypeVar

from tenbridge.errors import InvalidRequestError
from tenbridge.loading.dates import parse_date
from tenbridge.loading.documents import DocumentFactory, Item, encode_line
from tenbridge.loading.identifiers import read_case_id, read_row_id
from tenbridge.loading.inventory import Inventory
from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.rows import Rejection, Row, UnreadableRow
from tenbridge.loading.values import parse_boolean, parse_number
from tenbridge.protocol.api import TrainingPairLine

T = TypeVar("T")

_MISSING_VALUES = frozenset(("", "-", "n/a", "na", "#n/a", "nan", "null"))
_FLAG_AFFIXES = re.compile(r"^(is|has)_?|_?(flag|ind|indicator|yn)$|\W")
# One wrong, missing or transposed letter of "private" scores at least 0.85, and "pirate" 0.77.
_MIN_NAME_SIMILARITY = 0.8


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

    def map_row(self, row: Row | UnreadableRow) -> list[Item] | Rejection:
        if isinstance(row, UnreadableRow):
            if not row.is_own_case:
                self._inventory.has_unattributed_rejection = True
            return Rejection(row.file, row.line, None, InvalidRequestError.code, row.detail)
        options = self._options
        row_id = case_id = None
        try:
            if not options.training_pairs:
                case_id = read_case_id(row, options.case_name)
            row_id = read_row_id(row, options.id_name)
            # A rejected row takes its number too, so that the later rows keep their ids.
            if case_id is not None and not (options.id_column or "id" in row.values):
                row_id = self._factory.derive_row_id(case_id)
            row_id = _require_value(row_id, options.id_name)
            if row.defect:
                raise ValueError(row.defect)
            if options.training_pairs:
                pair = TrainingPairLine(self._read_text(row.values), row_id)
                return [Item(row.file, row.line, row_id, None, encode_line(pair))]
            text, metadata = self._read_text(row.values), self._read_metadata(row)
            private = self._read_private_flag(row.values)
            return self._factory.create_items(row, row_id, case_id, text, metadata, private)
        except (InvalidRequestError, ValueError, TypeError, RecursionError) as error:
            if case_id is not None and not row.defect:
                self._inventory.exclude_case(case_id)
            elif not row.is_text_file:
                self._inventory.has_unattributed_rejection = True
            code = error.code if isinstance(error, InvalidRequestError) else InvalidRequestError.code
            return Rejection(row.file, row.line, row_id, code, row.defect or str(error))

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
        for name, parse in self._parsers.items():
            if not isinstance(value := metadata.get(name), str):
                continue
            if value.strip().lower() in _MISSING_VALUES:
                del metadata[name]
            else:
                metadata[name] = _parse_value(name, value, parse)
        return metadata

    def _read_private_flag(self, values: dict[str, Any]) -> bool | None:
        """None keeps the stored flag. A misspelled column is an error: a new document would be shared."""
        name = self._options.private_name
        if name not in values:
            if self._options.private_column:
                raise ValueError(f"{name} is missing")
            self._reject_misplaced_flag(values)
        if (value := values.get(name)) in (None, ""):
            return None
        return _parse_value(name, str(value), parse_boolean)

    def _reject_misplaced_flag(self, values: dict[str, Any]) -> None:
        for name in filter(_resembles_private, values):
            if name not in self._used_columns and name not in self._selected_columns:
                raise ValueError(
                    f"column={reprlib.repr(name)} resembles 'private', and the row would be shared; "
                    "select it with --private, or with --metadata if it is not that flag"
                )
        if isinstance(nested := values.get("metadata"), dict) and "metadata" not in self._selected_columns:
            for name in filter(_resembles_private, nested):
                raise ValueError(
                    f"metadata field={reprlib.repr(name)} does not hide the row; add a top-level 'private'"
                )


@lru_cache(maxsize=4_096)
def _resembles_private(name: str) -> bool:
    stem = _FLAG_AFFIXES.sub("", normalize_name(name[:100]))
    return SequenceMatcher(None, stem, "private").ratio() >= _MIN_NAME_SIMILARITY


def _parse_value(name: str, value: str, parse: Callable[[str], T]) -> T:
    try:
        return parse(value)
    except ValueError as error:
        raise ValueError(f"{name}={reprlib.repr(value)} {error}") from error


def _require_value(value: str | None, name: str) -> str:
    if not value:
        raise ValueError(f"{name} is missing or empty")
    return value
