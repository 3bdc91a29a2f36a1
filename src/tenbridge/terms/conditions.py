"""Conditions on words and metadata as key ranges, and the rows that satisfy them."""

import re
import reprlib
import struct
import sys
from array import array
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from enum import IntFlag
from functools import lru_cache
from itertools import accumulate, chain, compress, groupby, pairwise

import msgspec
import numpy as np

from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table
from tenbridge.errors import InvalidRequestError
from tenbridge.storage.cases import CASE_FIELD
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.shard_terms import TermView

Scalar = str | int | float | bool | None

# The key layout of keys.h, metadata_keys.h and metadata_keys.c.
_WORD_FIELD = 0
_STRING_KIND, _NUMBER_KIND, _DATE_KIND, _BOOLEAN_KIND, _NULL_KIND, _DIGITS_KIND, _ARRAY_KIND = range(1, 8)
_KIND_MASK, _DIGITS_MASK, _SPELLING_MASK = 0x7, 0x7FF, 0xFFFFFF
_MAX_VALUE = 2**64 - 1
_CANONICAL_INTEGER = re.compile(r"0|-?[1-9][0-9]{0,4095}")
_KINDS_BY_LOW_BYTE = bytes(each & _KIND_MASK for each in range(256))
# The key of a text, and the bytes of its exact key that differ from it.
_CASE_HASH_BYTES = 13

_RANGE = struct.Struct("=QQQ")
_pack_range = _RANGE.pack
_FIELD_KINDS_LIMIT = 1 << 8

_KeyRange = tuple[int, int, int]


class FieldKinds(IntFlag):
    """Kinds of value in a metadata field. Bit n stands for key kind n."""

    STRING = 1 << _STRING_KIND
    NUMBER = 1 << _NUMBER_KIND
    DATE = 1 << _DATE_KIND
    BOOLEAN = 1 << _BOOLEAN_KIND
    NULL = 1 << _NULL_KIND
    # A string that differs from one of the clause only in its spelling: see `hash_string`.
    OTHER_SPELLING = 1 << 7


VALUE_KINDS = FieldKinds.STRING | FieldKinds.NUMBER | FieldKinds.DATE | FieldKinds.BOOLEAN


def encode_word_ranges(hashes: Iterable[int]) -> bytes:
    return b"".join([_pack_range(_WORD_FIELD, value, value) for value in hashes])


def encode_identifier_ranges(hashes: Iterable[int]) -> bytes:
    """Match rows with one of the identifier `hashes` in a metadata field that `select_rows` may read."""
    return b"".join([_pack_range((value >> 3 | 1) << 3, 0, _MAX_VALUE) for value in hashes])


def encode_holder_ranges(hashes: Sequence[int]) -> bytes:
    """Match rows with one of the identifier `hashes` in their text or visible metadata."""
    return encode_word_ranges(hashes) + encode_identifier_ranges(hashes)


def encode_value_ranges(field_name: str, values: Sequence[Scalar]) -> bytes:
    """Match rows whose field equals any of `values`."""
    return native.encode_value_ranges(msgspec.json.encode({field_name: values}), get_folding_table())


def encode_spelling_ranges(field_name: str, values: Sequence[Scalar]) -> bytes:
    """Like `encode_value_ranges`, but a text also matches its other spellings."""
    all_ranges = np.frombuffer(encode_value_ranges(field_name, values), np.uint64).reshape(-1, 3)
    ranges: np.ndarray = all_ranges[all_ranges[:, 0] & np.uint64(_KIND_MASK) != _ARRAY_KIND]
    is_text = ranges[:, 0] & np.uint64(_KIND_MASK) == _STRING_KIND
    ranges[is_text, 1] &= ~np.uint64(_SPELLING_MASK)
    ranges[is_text, 2] |= np.uint64(_SPELLING_MASK)
    return ranges.tobytes()


def encode_item_ranges(value_ranges: bytes) -> bytes:
    """Match rows whose field is a text such as "aml, fraud" that lists one of the texts of `value_ranges`."""
    all_ranges = np.frombuffer(value_ranges, np.uint64).reshape(-1, 3)
    ranges: np.ndarray = all_ranges[all_ranges[:, 0] & np.uint64(_KIND_MASK) == _STRING_KIND]
    ranges[:, 0] = ranges[:, 0] & ~np.uint64(_KIND_MASK) | np.uint64(_ARRAY_KIND)
    ranges[:, 1:] |= np.uint64(_SPELLING_MASK)
    return ranges.tobytes()


def encode_field_ranges(field_name: str) -> bytes:
    """Match rows with any value other than null in the field."""
    name_hash = _hash_field_name(field_name)
    return _pack_ranges((name_hash | kind.bit_length() - 1, 0, _MAX_VALUE) for kind in VALUE_KINDS)


def has_only_dates(texts: Sequence[str]) -> bool:
    ranges = native.encode_key_ranges(msgspec.json.encode({"": texts}), get_folding_table())
    return all(field & _KIND_MASK != _STRING_KIND for field in set(memoryview(ranges).cast("Q")[::3]))


def encode_bound_range(field_name: str, bounds: Sequence[tuple[str, Scalar]]) -> bytes:
    """Match rows with a number or date that satisfies all `bounds`, such as ("gte", 5) and ("lt", 9).

    The result is empty if no value does.
    """
    fields, lowest, highest = set(), [0], [_MAX_VALUE]
    for operator, bound in bounds:
        keys = _list_keys(field_name, bound)
        fields.add(field := keys[0][0])
        if field & _KIND_MASK not in (_NUMBER_KIND, _DATE_KIND) or len(fields) > 1:
            raise InvalidRequestError(
                f"filter.{field_name}.{operator}={reprlib.repr(bound)}: a field's bounds must all be numbers "
                "such as 9000 and 12.5, or all be dates such as 2024-01-31 and 2024-01-31T09:30:00Z"
            )
        *prefix, start = (low for _, low, _ in keys)
        stop = keys[-1][2] + 1
        if operator in ("gt", "gte"):
            lowest = max(lowest, [*prefix, stop if operator == "gt" else start])
        else:
            # An upper bound includes the sequences that it is a prefix of, so it sorts after them.
            limit = [*prefix, (start if operator == "lt" else stop) - 1]
            highest = min(highest, limit, key=lambda values: [*values, _MAX_VALUE])
    return _pack_ranges(_split_range(fields.pop(), lowest, highest))


def is_clause_within(clause: bytes, field_names: frozenset[str]) -> bool:
    """Return whether `clause` tests the metadata fields `field_names` only."""
    fields = set(memoryview(_hash_field_names(field_names)).cast("Q"))
    return len(clause) % _RANGE.size == 0 and all(
        field & ~_KIND_MASK in fields for field in set(memoryview(clause).cast("Q")[::3])
    )


def find_field_kinds(view: TermView, rows: RowSnapshot, clause: bytes) -> int:
    """Return a mask for `split_field_kinds`, or 0 without a clause or a live row. Masks combine with OR."""
    if not clause or not rows.live_count:
        return 0
    ranges, kinds, clause_kinds = _create_probes(clause)
    flags = native.probe_ranges(view.get_segments(), ranges, rows.liveness, rows.row_count)
    return clause_kinds * _FIELD_KINDS_LIMIT + sum(set(compress(kinds, flags)))


def split_field_kinds(mask: int) -> tuple[FieldKinds, FieldKinds]:
    """Return the kinds that the clause can match, and those that the live rows hold in its field."""
    clause_kinds, stored_kinds = divmod(mask, _FIELD_KINDS_LIMIT)
    return FieldKinds(clause_kinds), FieldKinds(stored_kinds)


def select_rows(
    view: TermView, rows: RowSnapshot, ranges: bytes, released_fields: frozenset[str] | None = None
) -> RowSnapshot | None:
    """Return a snapshot in which only the live rows with a key in `ranges` are live, or None if none is.

    Identifiers count only in `released_fields`, or in every field if that is None.
    """
    visible_fields = None if released_fields is None else _hash_field_names(released_fields)
    if _has_exact_kind(ranges) and not any(part.get_segment().is_outdated for part in view.parts):
        ranges = remove_inexact_ranges(ranges)
    selection = native.select_rows(view.get_segments(), ranges, rows.liveness, rows.row_count, visible_fields)
    return selection and create_snapshot(rows, *selection)


@lru_cache(maxsize=8)
def remove_inexact_ranges(ranges: bytes) -> bytes:
    """Leave only the exact key of each string that has one. Segments and nodes of release 0.2.0 lack those.

    The other key also matches one in 2**24 of the string's other spellings.
    """
    all_ranges = list(_RANGE.iter_unpack(ranges))
    inexact_keys = {
        (field & ~_KIND_MASK | _STRING_KIND, low & _SPELLING_MASK)
        for field, low, _ in all_ranges
        # A list's item has all those bits set.
        if field & _KIND_MASK == _ARRAY_KIND and low & _SPELLING_MASK != _SPELLING_MASK
    }
    return _pack_ranges(
        (field, low, high)
        for field, low, high in all_ranges
        if low != high or (field, low & _SPELLING_MASK) not in inexact_keys
    )


def _has_exact_kind(ranges: bytes) -> bool:
    return _ARRAY_KIND in ranges[:: _RANGE.size].translate(_KINDS_BY_LOW_BYTE)


def list_selecting_clauses(
    view: TermView, rows: RowSnapshot, clauses: Sequence[bytes], released_fields: frozenset[str] | None
) -> list[int]:
    """Return the indexes of the `clauses` for which `select_rows` finds a row, from one native call."""
    visible_fields = None if released_fields is None else _hash_field_names(released_fields)
    flags = native.probe_ranges(
        view.get_segments(), b"".join(clauses), rows.liveness, rows.row_count, visible_fields
    )
    bounds = accumulate([len(clause) // _RANGE.size for clause in clauses], initial=0)
    return (
        [index for index, each in enumerate(pairwise(bounds)) if 1 in flags[slice(*each)]]
        if 1 in flags
        else []
    )


def probe_shards(
    segments: Mapping[int, Sequence[memoryview]], ranges: bytes, released_fields: frozenset[str] | None
) -> list[int]:
    """Return at least the shards in which `select_rows` finds a row. One native call serves all of them."""
    visible_fields = None if released_fields is None else _hash_field_names(released_fields)
    flags = native.probe_segments(tuple(chain(*segments.values())), ranges, visible_fields)
    if not any(flags):
        return []
    shards = [shard for shard, contents in segments.items() for _ in contents]
    return list(dict.fromkeys(compress(shards, flags)))


def select_phrase_rows(view: TermView, rows: RowSnapshot, term: Sequence[int]) -> RowSnapshot | None:
    """Like `select_rows`, for the rows whose text contains a result of `hash_term`, and a few others."""
    selection = native.select_phrase_rows(
        view.get_segments(), array("Q", term).tobytes(), rows.liveness, rows.row_count
    )
    return selection and create_snapshot(rows, *selection)


def select_proven_rows(view: TermView, rows: RowSnapshot, words: Sequence[int]) -> RowSnapshot | None:
    """Like `select_rows`, for most rows whose text has `words` in this order, and for no other."""
    for word in set(words):
        if (holders := select_rows(view, rows, encode_word_ranges([word]))) is None:
            return None
        rows = holders
    segments = tuple(each.content for part in view.parts if not (each := part.get_segment()).is_outdated)
    selection = native.select_proven_rows(
        segments, array("Q", words).tobytes(), rows.liveness, rows.row_count
    )
    return selection and create_snapshot(rows, *selection)


def encode_case_ranges(case_ids: Iterable[str]) -> bytes:
    """Match at least the rows for which `get_case_id` returns one of `case_ids`."""
    values: list[Scalar] = []
    for case_id in case_ids:
        is_integer = case_id.isascii() and case_id.removeprefix("-").isdigit()
        is_integer = is_integer and len(case_id) <= sys.get_int_max_str_digits()
        values += [case_id, int(case_id)] if is_integer else [case_id]
    return encode_value_ranges(CASE_FIELD, values)


def encode_proven_case_ranges(case_ids: Sequence[str]) -> bytes:
    """Return the ranges for `exclude_cases`, whose keys prove that `get_group` gives one of `case_ids`.

    All spellings of a date share its key, so only its exact key counts. Release 0.2.0 stored none.
    """
    numbers = list(map(int, filter(_CANONICAL_INTEGER.fullmatch, case_ids)))
    ranges = np.frombuffer(encode_value_ranges(CASE_FIELD, [*case_ids, *numbers]), np.uint64).reshape(-1, 3)
    return bytes(ranges[ranges[:, 0] & np.uint64(_KIND_MASK) != _DATE_KIND].tobytes())


def hash_text_case(case_id: str) -> bytes | None:
    """Return the keys of a case that is neither an integer nor a date, for `encode_hashed_case_ranges`."""
    (field, value, _), (_, exact_value, _) = _RANGE.iter_unpack(encode_value_ranges(CASE_FIELD, [case_id]))
    if field & _KIND_MASK != _STRING_KIND or _CANONICAL_INTEGER.fullmatch(case_id):
        return None
    return bytes(value.to_bytes(8) + exact_value.to_bytes(8)[:5])


def encode_hashed_case_ranges(hashes: bytes) -> bytes:
    """Like `encode_proven_case_ranges`, for concatenated results of `hash_text_case`."""
    rows = np.frombuffer(hashes, np.uint8, len(hashes) - len(hashes) % _CASE_HASH_BYTES)
    # The big-endian bytes of both keys, which end alike.
    values = np.ascontiguousarray(rows.reshape(-1, _CASE_HASH_BYTES)[:, [*range(13), 5, 6, 7]]).view(">u8")
    fields = np.array([_STRING_KIND, _ARRAY_KIND], np.uint64) | np.uint64(_hash_field_name(CASE_FIELD))
    return np.stack(np.broadcast_arrays(fields, values, values), axis=-1).astype(np.uint64).tobytes()


def exclude_cases(view: TermView, rows: RowSnapshot, case_ranges: bytes) -> RowSnapshot:
    if not case_ranges or (case_rows := select_rows(view, rows, case_ranges)) is None:
        return rows
    array_field = _hash_field_name(CASE_FIELD) | _ARRAY_KIND
    liveness, live_count = rows.liveness.copy(), rows.live_count - case_rows.live_count
    byte_count = (rows.row_count + 7) // 8
    liveness[:byte_count] ^= case_rows.liveness[:byte_count]
    # An array's elements have the same keys as scalars, but name no case.
    if (array_rows := select_rows(view, case_rows, _pack_range(array_field, 0, 0))) is not None:
        liveness[:byte_count] |= array_rows.liveness[:byte_count]
        live_count += array_rows.live_count
    return replace(rows, live_count=live_count, liveness=liveness)


def encode_padded_case_ranges(case_ids: Sequence[str]) -> bytes:
    """Match at least the rows of `case_ids`, and of the cases that differ in the spaces at their ends."""
    stripped_ids = {case_id.strip() for case_id in case_ids}
    # A trailing space changes the range of a string that ends with a fraction, such as "1.50".
    keys = (_list_keys(CASE_FIELD, padded)[0] for each in stripped_ids for padded in (f" {each}", f"{each} "))
    ranges = {(field, value & ~_SPELLING_MASK, value | _SPELLING_MASK) for field, value, _ in keys}
    return encode_case_ranges({*case_ids, *stripped_ids}) + _pack_ranges(ranges)


def create_snapshot(rows: RowSnapshot, bitmap: bytes, count: int) -> RowSnapshot:
    return RowSnapshot(rows.row_count, count, np.frombuffer(bitmap, np.uint8), rows.id_offsets, rows.id_bytes)


def _pack_ranges(ranges: Iterable[_KeyRange]) -> bytes:
    return b"".join([_pack_range(*key_range) for key_range in ranges])


def _list_keys(field_name: str, value: Scalar) -> list[_KeyRange]:
    """Return one range, or several in order for a number with many digits."""
    ranges = native.encode_key_ranges(msgspec.json.encode({field_name: value}), get_folding_table())
    return list(_RANGE.iter_unpack(ranges))


def _hash_field_name(field_name: str) -> int:
    return _list_keys(field_name, None)[0][0] & ~_KIND_MASK


@lru_cache(maxsize=8)
def _hash_field_names(field_names: frozenset[str]) -> bytes:
    """Return each name's hash as a uint64."""
    return array("Q", map(_hash_field_name, field_names)).tobytes()


def _split_range(field: int, lowest: list[int], highest: list[int]) -> Iterator[_KeyRange]:
    """Yield the key ranges of the key sequences from `lowest` to `highest`, inclusive.

    A bound includes the sequences that it is a prefix of. After the first key, one bound may be empty.
    """
    low, *low_suffix = lowest or [highest[0] & ~_DIGITS_MASK]
    high, *high_suffix = highest or [lowest[0] | _DIGITS_MASK]
    digits_field = field & ~_KIND_MASK | _DIGITS_KIND
    if low == high and (low_suffix or high_suffix):
        yield from _split_range(digits_field, low_suffix, high_suffix)
    elif low <= high:
        if low_suffix:
            yield from _split_range(digits_field, low_suffix, [])
        if high_suffix:
            yield from _split_range(digits_field, [], high_suffix)
        yield field, low + bool(low_suffix), high - bool(high_suffix)


@lru_cache(maxsize=128)
def _create_probes(clause: bytes) -> tuple[bytes, tuple[FieldKinds, ...], int]:
    """Return key ranges in the field of `clause`, the kind of each range, and the kinds of `clause`."""
    ranges = sorted(_RANGE.iter_unpack(clause))
    name_hash = ranges[0][0] & ~_KIND_MASK
    probes = {
        (name_hash | kind.bit_length() - 1, 0, _MAX_VALUE): kind for kind in VALUE_KINDS | FieldKinds.NULL
    }
    string_field = name_hash | _STRING_KIND
    strings = [value for field, value, _ in ranges if field == string_field]
    for start, spellings in groupby(strings, lambda value: value & ~_SPELLING_MASK):
        for previous, following in pairwise([start - 1, *spellings, start + _SPELLING_MASK + 1]):
            if following - previous > 1:
                probes[string_field, previous + 1, following - 1] = FieldKinds.OTHER_SPELLING
    key_kinds = {field & _KIND_MASK for field, _, _ in ranges}
    clause_kinds = sum({1 << (_NUMBER_KIND if kind == _DIGITS_KIND else kind) for kind in key_kinds})
    return _pack_ranges(probes), tuple(probes.values()), clause_kinds
