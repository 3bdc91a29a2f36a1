"""Reads JSON Lines."""

import re
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

import msgspec

from tenbridge.loading.options import LoadOptions, normalize_name
from tenbridge.loading.rows import InputFile, MalformedInputError, Row, read_nested_fields
from tenbridge.loading.values import decode_number
from tenbridge.validation import check_unique_field

_ERROR_OFFSET = re.compile(r"\(byte (\d+)\)")
# Python and JavaScript write these for floating-point values that JSON lacks.
_NON_FINITE_NUMBER = re.compile(rb"NaN|-?Infinity")

_decode_object = msgspec.json.Decoder(dict[str, Any], float_hook=decode_number).decode


def read_json_lines(file: InputFile, lines: Iterator[str], options: LoadOptions) -> Iterator[Row]:
    """A line may omit a null, so a field that an option names must only occur in one line of the file."""
    missing_names = set(options.list_named_columns()) - file.partitions.keys()
    has_rows = False
    for line_number, line in enumerate(lines, 1):
        if line.isspace():
            continue
        try:
            values = _decode_fields(line, options.private_name)
        except (ValueError, RecursionError) as error:
            raise MalformedInputError(file.name, line_number, _describe_error(line, error)) from error
        if missing_names:
            missing_names -= _list_field_names(values, options)
        has_rows = True
        yield Row(file.name, line_number, values, has_explicit_nulls=True)
    if missing_names and has_rows:
        raise MalformedInputError(
            file.name,
            0,
            f"no line has a field named {' or '.join(map(repr, sorted(missing_names)))}; "
            "correct the option, or write the field as null",
        )


def _decode_fields(line: str, private_name: str) -> dict[str, Any]:
    values = _decode_object(line)
    keys = tuple(values)
    if (names := _normalize_names(keys)) != keys:
        values = dict(zip(names, values.values(), strict=True))
        if len(values) < len(keys):
            raise ValueError("two field names differ only in case or punctuation")
    if private_name in values:
        key = keys[names.index(private_name)]
        # Only these escapes give a printable key a second spelling.
        if line.count(f'"{key}"') != 1 or "\\u" in line or "\\/" in line:
            check_unique_field(line.encode(), key)
    return values


@lru_cache(maxsize=16)
def _normalize_names(keys: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(map(normalize_name, keys))


def _list_field_names(values: dict[str, Any], options: LoadOptions) -> set[str]:
    """The case, numbers and dates may also be fields of `metadata`."""
    nested_names = set(map(normalize_name, read_nested_fields(values.get("metadata"))))
    if f"metadata.{options.case_name}" in values:
        nested_names.add(options.case_name)
    nested_names &= {options.case_name, *options.number_columns, *options.date_columns}
    return values.keys() | nested_names.difference(options.metadata_columns)


def _describe_error(line: str, error: Exception) -> str:
    if isinstance(error, RecursionError):
        return "the row is nested too deeply"
    if line.lstrip().startswith("["):
        return "the line starts a JSON array; expected one object per line"
    if offset := _ERROR_OFFSET.search(str(error)):
        content, index = line.encode(), int(offset[1])
        # In `-Infinity`, the offset is that of the letter.
        if number := _NON_FINITE_NUMBER.match(content, index - 1) or _NON_FINITE_NUMBER.match(content, index):
            return f"the value {number[0].decode()} at byte {number.start()} is not valid JSON; write null"
    return f"expected one JSON object per line: {error}"
