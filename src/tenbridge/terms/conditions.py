"""Conditions on words and metadata as key ranges, and the rows that satisfy them."""

import struct
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from tenbridge._native import terms as native
from tenbridge.errors import InvalidRequestError
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.shard_terms import TermView

Scalar = str | int | float | bool | None

CASE_FIELD = "case_id"

_MAX_VALUE = 2**64 - 1
_WORD_FIELD = 0
_KIND_MASK, _NUMBER_KIND, _DATE_KIND = 3, 2, 3
_DATE_LENGTH = len("2024-01-31")
_MICROSECONDS_PER_DAY = 86_400_000_000
_RANGE = struct.Struct("=QQQ")
_pack_range = _RANGE.pack
_decode_metadata = msgspec.json.Decoder(dict).decode


def encode_word_ranges(hashes: Iterable[int]) -> bytes:
    return b"".join([_pack_range(_WORD_FIELD, value, value) for value in hashes])


def encode_value_ranges(field_name: str, values: Iterable[Scalar]) -> bytes:
    """Match rows whose field equals any of `values`."""
    intervals = {_find_interval(field_name, value, key_index=0) for value in values}
    return b"".join(_pack_range(field, low, high) for field, low, high in sorted(intervals))


def encode_bound_range(field_name: str, bounds: Sequence[tuple[str, Scalar]]) -> bytes:
    """Match rows with a number or date that satisfies all `bounds`, such as ("gte", 5) and ("lt", 9)."""
    fields, lowest, highest = set(), 0, _MAX_VALUE
    for operator, bound in bounds:
        field, low, high = _find_interval(field_name, bound, key_index=-1)
        fields.add(field)
        if field & _KIND_MASK not in (_NUMBER_KIND, _DATE_KIND) or len(fields) > 1:
            raise InvalidRequestError(
                f"filter.{field_name}.{operator}={bound!r}: a field's bounds must all be numbers, "
                "or all be dates such as 2024-01-31 and 2024-01-31T09:30:00Z"
            )
        if operator in ("gt", "gte"):
            lowest = max(lowest, high + 1 if operator == "gt" else low)
        else:
            highest = min(highest, low - 1 if operator == "lt" else high)
    return b"".join(_pack_range(field, lowest, highest) for field in fields)


def is_clause_within(clause: bytes, field_names: Iterable[str]) -> bool:
    """Return whether `clause` tests the metadata fields `field_names` only."""
    fields = {_find_interval(name, None, key_index=0)[0] | _KIND_MASK for name in field_names}
    return len(clause) % _RANGE.size == 0 and all(
        field | _KIND_MASK in fields for field, _, _ in _RANGE.iter_unpack(clause)
    )


def select_rows(view: TermView, rows: RowSnapshot, ranges: bytes) -> RowSnapshot | None:
    """Return a snapshot in which only the live rows with a key in `ranges` are live, or None if none is."""
    segments = view.get_segments()
    if not native.count_posting_bytes(segments, ranges):
        return None
    bitmap, count = native.select_rows(segments, ranges, rows.liveness, rows.row_count)
    if not count:
        return None
    return RowSnapshot(rows.row_count, count, np.frombuffer(bitmap, np.uint8), rows.id_offsets, rows.id_bytes)


def encode_case_ranges(case_ids: Iterable[str]) -> bytes:
    """Match at least the rows for which `get_case_id` returns one of `case_ids`."""
    values: list[Scalar] = []
    for case_id in case_ids:
        is_integer = case_id.isascii() and case_id.removeprefix("-").isdigit()
        values += [case_id, int(case_id)] if is_integer else [case_id]
    return encode_value_ranges(CASE_FIELD, values)


def get_case_id(metadata: bytes) -> str | None:
    """The integer 81 and the string "81" name the same case."""
    case_id = _decode_metadata(metadata).get(CASE_FIELD)
    return str(case_id) if type(case_id) in (str, int) else None


def _find_interval(field_name: str, value: Scalar, key_index: int) -> tuple[int, int, int]:
    """Return the key field, and the lowest and highest key value that equal `value`.

    A date without a time is a whole day. A long integer has two keys: an exact hash, then an ordered double.
    """
    field, low = native.list_metadata_keys(msgspec.json.encode({field_name: value}))[key_index]
    is_day = field & _KIND_MASK == _DATE_KIND and len(str(value)) == _DATE_LENGTH
    return field, low, low + _MICROSECONDS_PER_DAY - 1 if is_day else low
