"""Reads the customers of a file, and divides their distinct names and identifiers into searches."""

import reprlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import zip_longest
from typing import NamedTuple

from tenbridge.errors import InvalidRequestError
from tenbridge.limits import MAX_NAME_TABLE_BYTES, MAX_QUERY_BYTES, MAX_SUBJECTS
from tenbridge.loading.rows import Row
from tenbridge.loading.values import convert_line_ends
from tenbridge.screening import cells
from tenbridge.terms.names import MAX_NAME_LETTERS, MAX_NAME_WORDS, encode_names
from tenbridge.terms.text import find_identifiers

MAX_VALUE_BYTES = MAX_QUERY_BYTES // MAX_SUBJECTS


class Customer(NamedTuple):
    """`row` counts from 1. `names` are the readings of its name.

    `problems` says which of its values cannot be searched, and why.
    """

    row: int
    names: tuple[str, ...]
    identifiers: tuple[str, ...]
    problems: tuple[str, ...]


class Batch(NamedTuple):
    """The `names` and `identifiers` of one search."""

    names: tuple[str, ...]
    identifiers: tuple[str, ...]


def read_customers(
    rows: Iterable[Row], name_columns: Sequence[str], identifier_columns: Sequence[str]
) -> list[Customer]:
    """The cells of `name_columns` form one name. Raises InvalidRequestError."""
    rows = list(rows)
    rounded_columns = {
        column
        for column in identifier_columns
        if cells.has_only_rounded_numbers(cell for row in rows for cell in _list_cells(row, [column], []))
    }
    # By column, the fields of the rows that have it.
    known_fields = {
        column: {name for row in rows if column in row.values for name in row.values}
        for column in (*name_columns, *identifier_columns)
    }
    customers = []
    for number, row in enumerate(rows, 1):
        problems = [row.defect] if row.defect else []
        names = tuple(_read_names(list(_list_cells(row, name_columns, problems)), problems))
        for column in (each for each in name_columns if isinstance(row.values.get(each), list)):
            # A list holds the parts of one name, or several names.
            full_names = [cell for cell in _list_cells(row, [column], []) if " " in cell]
            names += tuple(
                name for each in full_names for name in _read_names([each], []) if name not in names
            )
        identifiers = tuple(
            identifier
            for column in identifier_columns
            for cell in _list_cells(row, [column], problems)
            for identifier in _read_identifiers(cell, column in rounded_columns, problems)
        )
        for column, fields in known_fields.items():
            is_name = column in name_columns
            is_missing = fields and column not in row.values and not (is_name and names)
            if is_missing and (other_field := _find_other_field(row, fields, is_name)):
                problems.append(f"it has the field {reprlib.repr(other_field)} instead of {column}")
        if not (names or identifiers or problems):
            problems.append("it has no name or identifier")
        customers.append(Customer(number, names, identifiers, tuple(problems)))
    return customers


def _find_other_field(row: Row, known_fields: set[str], is_name: bool) -> str | None:
    """A file of JSON objects may name a field differently in some rows."""
    for field in sorted(row.values.keys() - known_fields):
        text = str(row.values[field] or "")
        if any(map(str.isalpha, text)) if is_name else find_identifiers(text).hashes:
            return field
    return None


def _read_names(name_cells: Sequence[str], problems: list[str]) -> Iterator[str]:
    names = cells.list_name_readings(name_cells)
    if names and (cause := cells.describe_damaged_name(names[-1])):
        problems.append(f"name={reprlib.repr(names[-1])} {cause}")
    for name in names:
        if _measure_name(name) is None:
            problems.append(
                f"name={reprlib.repr(name)} must have 1 to {MAX_NAME_WORDS} words, "
                f"with at most {MAX_NAME_LETTERS} letters and {MAX_VALUE_BYTES} bytes"
            )
        else:
            yield name


def _read_identifiers(cell: str, is_column_rounded: bool, problems: list[str]) -> list[str]:
    if cells.is_placeholder(cell):
        return []
    if len(cell.encode()) > MAX_VALUE_BYTES:
        cause = f"exceeds the limit of {MAX_VALUE_BYTES} bytes"
    elif not (cause := cells.describe_invalid_identifier(cell, is_column_rounded) or ""):
        return cells.list_identifier_readings(cell)
    problems.append(f"identifier={reprlib.repr(cell)} {cause}")
    return []


def create_batches(customers: Sequence[Customer]) -> list[Batch]:
    names = {each: _measure_name(each) or 0 for customer in customers for each in customer.names}
    identifiers = {each: len(each.encode()) for customer in customers for each in customer.identifiers}
    pairs = zip_longest(
        _divide_values(names, MAX_NAME_TABLE_BYTES),
        _divide_values(identifiers, MAX_QUERY_BYTES),
        fillvalue=(),
    )
    return [Batch(*pair) for pair in pairs]


def _list_cells(row: Row, columns: Sequence[str], problems: list[str]) -> Iterator[str]:
    for column in columns:
        value = row.values.get(column)
        for each in value if isinstance(value, list) else [value]:
            if isinstance(each, dict | list | bytes):
                problems.append(f"{column} has type={type(each).__name__}; expected a string")
            elif each is not None and (cell := convert_line_ends(str(each).strip())):
                if cause := cells.describe_error_value(cell):
                    problems.append(f"{column}={reprlib.repr(cell)} {cause}")
                else:
                    yield cell


@cache
def _measure_name(name: str) -> int | None:
    """Return the size of the name's hashes, or None if it is invalid."""
    try:
        return len(encode_names([name])) if len(name.encode()) <= MAX_VALUE_BYTES else None
    except InvalidRequestError:
        return None


def _divide_values(sizes: Mapping[str, int], max_size: int) -> Iterator[tuple[str, ...]]:
    batch: list[str] = []
    total_size = 0
    for value, size in sizes.items():
        if len(batch) == MAX_SUBJECTS or total_size + size > max_size:
            yield tuple(batch)
            batch, total_size = [], 0
        batch.append(value)
        total_size += size
    if batch:
        yield tuple(batch)
