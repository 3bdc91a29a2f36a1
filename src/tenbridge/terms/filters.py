"""Turns a request's conditions and `group_by` into the selection that the sites receive."""

import re
import reprlib
import unicodedata
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import chain, islice
from typing import Any, get_args

import msgspec

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.limits import (
    MAX_FILTER_FIELDS,
    MAX_FILTER_VALUES,
    MAX_QUERY_BYTES,
    MAX_TERM_WORDS,
)
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.filter_keys import METADATA_PREFIX, SITE_KEY, parse_site_condition
from tenbridge.protocol.search import Selection
from tenbridge.storage.cases import CASE_FIELD
from tenbridge.terms.conditions import (
    Scalar,
    encode_bound_range,
    encode_field_ranges,
    encode_item_ranges,
    encode_spelling_ranges,
    encode_value_ranges,
)
from tenbridge.terms.names import encode_names
from tenbridge.terms.syntax import check_phrase_operators
from tenbridge.terms.text import (
    Identifiers,
    count_term_words,
    find_identifiers,
    hash_possible_term,
    hash_term,
)

_BOUND_OPERATORS = ("gt", "gte", "lt", "lte")
# A bound sends every site one key range per three digits.
_MAX_INTEGER_DIGITS = 100
_INTEGER_LIMIT = 10**_MAX_INTEGER_DIGITS
_INTEGER = re.compile(rf"0|-?[1-9][0-9]{{0,{_MAX_INTEGER_DIGITS - 1}}}")
# Normalization takes quadratic time in a run of combining marks.
_MAX_NORMALIZED_LENGTH = 256
# Finding the other readings of more values of one request would hold the event loop.
_MAX_POSSIBLE_PARTS = 2 * MAX_FILTER_VALUES
_SCALAR_TYPES = frozenset(get_args(Scalar))
_SCALAR = re.compile(r"(-?)([0-9]++)((?:\.[0-9]++)?(?:[eE][-+]?[0-9]++)?)|true|false|null")
_ZERO_FRACTION = re.compile(r"\.0+$")
_decode_scalar: Callable[[str], Scalar] = msgspec.json.Decoder(int | float | bool | None).decode
# Besides a comma: what may separate alternatives that are typed as one value, and what may surround them.
_VALUE_SEPARATORS = (";", "|", "\n", " OR ")
_VALUE_PADDING = " \t\r\"'()[]{}"

# Alternative values, or bounds by operator.
_Operands = list[Any] | dict[str, Any]


def create_selection(request: SearchRequest) -> Selection | None:
    """Return None if every document is eligible. Raises InvalidRequestError."""
    conditions = list_conditions(request)
    clauses = tuple(_encode_condition(*condition) for condition in conditions)
    phrases = _hash_terms("terms", request.terms or [])
    check_phrase_operators(request.query, request.terms or [])
    if [] in (request.names, request.identifiers) and not (request.names or request.identifiers):
        raise InvalidRequestError("names and identifiers are empty, so nothing can match")
    if not (
        clauses
        or phrases
        or request.group_by
        or request.exclude_terms
        or request.names
        or request.identifiers
    ):
        return None
    identifiers = _find_each_identifier(request.identifiers or [])
    possible_phrases = tuple(map(hash_possible_term, request.terms or []))
    return Selection(
        phrases,
        clauses,
        request.group_by is not None,
        possible_phrases if any(possible_phrases) else (),
        _encode_possible_clauses(conditions, clauses),
        _hash_terms("exclude_terms", request.exclude_terms or []),
        _encode_names(request.names) if request.names else b"",
        tuple([each.hashes for each in identifiers]),
        tuple([each.possible_hashes for each in identifiers]),
    )


def encode_filter(conditions: dict[str, Any]) -> list[bytes]:
    """Return the clauses of a filter's conditions on metadata. Raises InvalidRequestError."""
    return [_encode_condition(*condition) for condition in _split_filter(conditions)]


def list_conditions(request: SearchRequest) -> list[tuple[str, _Operands]]:
    """Return the field name and operands of each clause of the selection. Raises InvalidRequestError."""
    return _split_filter(request.filter or {})


def _split_filter(conditions: dict[str, Any]) -> list[tuple[str, _Operands]]:
    if len(conditions) > MAX_FILTER_FIELDS:
        raise LimitExceededError(
            f"filter has {len(conditions)} fields, above the limit of {MAX_FILTER_FIELDS}"
        )
    clauses = []
    for key in sorted(conditions.keys() - {SITE_KEY}):
        field_name = key.removeprefix(METADATA_PREFIX)
        clauses += [(field_name, operands) for operands in _split_condition(field_name, conditions[key])]
    return clauses


def read_site_filter(request: SearchRequest) -> frozenset[str] | None:
    """Return the sites to search, or None for all."""
    if not request.filter or SITE_KEY not in request.filter:
        return None
    return parse_site_condition(request.filter[SITE_KEY])


def parse_scalar(text: str) -> Scalar:
    """Return the number, Boolean or null that `text` spells, or else `text`."""
    # A DecodeError for each string of a long list would hold the event loop.
    if len(text) <= _MAX_NORMALIZED_LENGTH and (match := _SCALAR.fullmatch(text.strip())):
        with suppress(msgspec.DecodeError):
            literal = match[1] + (match[2].lstrip("0") or "0") + match[3] if match[2] else match[0]
            return _decode_scalar(_ZERO_FRACTION.sub("", literal))
    return text


def _check_size(field_name: str, size: int, max_bytes: int) -> None:
    if size > max_bytes:
        raise LimitExceededError(f"{field_name} has {size} bytes, above the limit of {max_bytes} bytes")


def _encode_names(names: list[str]) -> bytes:
    _check_size("names", len("".join(names).encode()), MAX_QUERY_BYTES)
    return encode_names(names)


def _find_each_identifier(texts: list[str]) -> list[Identifiers]:
    _check_size("identifiers", len("".join(texts).encode()), MAX_QUERY_BYTES)
    identifiers = list(map(find_identifiers, texts))
    for index, each in enumerate(identifiers):
        if not each.hashes:
            raise InvalidRequestError(
                f"identifiers[{index}]={reprlib.repr(texts[index])} is a date, or has fewer than six "
                "characters or four digits; use terms for it"
            )
    return identifiers


def _hash_terms(field_name: str, terms: list[str]) -> tuple[tuple[int, ...], ...]:
    _check_size(field_name, sum(len(term.encode()) + 1 for term in terms) - 1, MAX_QUERY_BYTES)
    phrases = tuple(map(hash_term, terms))
    if () in phrases:
        index = phrases.index(())
        raise InvalidRequestError(
            f"{field_name}[{index}]={reprlib.repr(terms[index])} has no letter or digit"
        )
    if (word_count := sum(map(count_term_words, phrases))) > MAX_TERM_WORDS:
        raise LimitExceededError(f"{field_name} has {word_count} words, above the limit of {MAX_TERM_WORDS}")
    return phrases


def _split_condition(field_name: str, condition: Any) -> list[_Operands]:
    condition = condition if isinstance(condition, dict) else {"in": condition}
    if not condition or not condition.keys() <= {"eq", "in", *_BOUND_OPERATORS}:
        raise InvalidRequestError(
            f"filter.{field_name}={reprlib.repr(condition)}: the operators are eq, in, gt, gte, lt and lte"
        )
    operands = [condition[name] for name in ("eq", "in") if name in condition]
    clauses: list[_Operands] = [each if isinstance(each, list) else [each] for each in operands]
    bounds = {name: condition[name] for name in _BOUND_OPERATORS if name in condition}
    return [*clauses, bounds] if bounds else clauses


def _encode_condition(field_name: str, operands: _Operands) -> bytes:
    if isinstance(operands, list):
        return _encode_values(field_name, operands)
    _check_scalars(field_name, operands.values())
    if not (clause := encode_bound_range(field_name, list(operands.items()))):
        raise InvalidRequestError(
            f"filter.{field_name}={reprlib.repr(operands)} is an empty range, so nothing can match: "
            "the lower bound must be below the upper bound"
        )
    return clause


def _encode_values(field_name: str, values: list[Any]) -> bytes:
    if not values:
        raise InvalidRequestError(f"filter.{field_name}=[] has no value, so nothing can match")
    if len(values) > MAX_FILTER_VALUES:
        raise LimitExceededError(
            f"filter.{field_name} has {len(values)} values, above the limit of {MAX_FILTER_VALUES}"
        )
    _check_scalars(field_name, values)
    equal_values = [each for value in values for each in _list_equal_values(field_name, value)]
    return encode_value_ranges(field_name, [*values, *equal_values])


def _list_equal_values(field_name: str, value: Scalar) -> list[Scalar]:
    """Return the other Unicode forms of a text, or the other type of a numbered case."""
    if isinstance(value, str) and not value.isascii() and len(value) <= _MAX_NORMALIZED_LENGTH:
        return [each for form in ("NFC", "NFD") if (each := unicodedata.normalize(form, value)) != value]
    if field_name == CASE_FIELD and _INTEGER.fullmatch(str(value)):
        return [int(value) if isinstance(value, str) else str(value)]
    return []


def _encode_possible_clauses(
    conditions: list[tuple[str, _Operands]], exact_clauses: Sequence[bytes]
) -> tuple[bytes, ...]:
    """Return the ranges of what each list of valid values may also mean, or nothing.

    The shortest lists are read first, so that a long one cannot use up their share of _MAX_POSSIBLE_PARTS.
    A list beyond that limit is undecided, so any other value of its field is a possible match.
    """
    clauses, remaining_count = [b""] * len(conditions), _MAX_POSSIBLE_PARTS
    for index, (field_name, operands) in sorted(enumerate(conditions), key=lambda each: len(each[1][1])):
        if isinstance(operands, dict):
            continue
        clauses[index] = encode_item_ranges(exact_clauses[index])
        if _has_only_plain_texts(operands):
            continue
        parts = list(islice(chain.from_iterable(map(_split_value, operands)), remaining_count + 1))
        if len(parts) > remaining_count:
            clauses[index], remaining_count = encode_field_ranges(field_name), 0
            continue
        remaining_count -= len(parts)
        clauses[index] += _encode_readings(field_name, parts, operands)
    return tuple(clauses) if any(clauses) else ()


def _encode_readings(field_name: str, parts: list[Scalar], values: list[Any]) -> bytes:
    """Return the ranges of the `parts` of `values`: a number or Boolean as text, a text in both types."""
    texts = {value for value in values if isinstance(value, str)}
    literal_texts = {msgspec.json.encode(part).decode() for part in parts if isinstance(part, int | float)}
    readings = {each for part in parts if isinstance(part, str) for each in (part, parse_scalar(part))}
    literal_ranges = encode_spelling_ranges(field_name, list(literal_texts - texts))
    text_ranges = encode_spelling_ranges(field_name, list(readings - texts - {"", None}))
    # The parts of a text are not looked up as items: "Smith, John" would find "Miller, John".
    return literal_ranges + encode_item_ranges(literal_ranges) + text_ranges


def _has_only_plain_texts(values: list[Any]) -> bool:
    """Return whether all are texts without a separator that spell no number or Boolean."""
    if set(map(type, values)) != {str} or any(map(_SCALAR.fullmatch, map(str.strip, values))):
        return False
    joined = "".join(values)
    return not any(separator in joined for separator in (",", *_VALUE_SEPARATORS))


def _split_value(value: Scalar) -> Sequence[Scalar]:
    if not isinstance(value, str):
        return [value]
    text = value
    for separator in _VALUE_SEPARATORS:
        text = text.replace(separator, ",")
    parts = text.split(",", _MAX_POSSIBLE_PARTS)
    return [part.strip(_VALUE_PADDING) for part in parts] if len(parts) > 1 else [value]


def _check_scalars(field_name: str, values: Iterable[Any]) -> None:
    for value in values:
        if type(value) not in _SCALAR_TYPES:
            raise InvalidRequestError(
                f"filter.{field_name}={reprlib.repr(value)}: expected a string, a number, true, false or null"
            )
        if type(value) is int and abs(value) >= _INTEGER_LIMIT:
            raise LimitExceededError(
                f"filter.{field_name} has an integer above the limit of {_MAX_INTEGER_DIGITS} digits"
            )
