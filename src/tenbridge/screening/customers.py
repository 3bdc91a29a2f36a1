"""Reads the customers of a file, and divides their distinct names and identifiers into searches."""

import re
import reprlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import zip_longest
from typing import NamedTuple

from tenbridge.errors import InvalidRequestError
from tenbridge.limits import MAX_NAME_TABLE_BYTES, MAX_QUERY_BYTES, MAX_SUBJECTS
from tenbridge.loading.rows import Row
from tenbridge.terms.names import MAX_NAME_LETTERS, MAX_NAME_WORDS, encode_names
from tenbridge.terms.text import find_identifiers

MAX_VALUE_BYTES = MAX_QUERY_BYTES // MAX_SUBJECTS

_EMPTY_CELL = re.compile(r"[\W_]*|#?n/a|null|nan|none", re.IGNORECASE)
_ROUNDED_NUMBER = re.compile(r"\d(?:[.,]\d+)?e\+\d+", re.IGNORECASE)
_WHOLE_DECIMAL = re.compile(r"^(\d{6,})\.0$")


class Customer(NamedTuple):
    """`row` counts from 1. `problems` says which of its values cannot be searched, and why."""

    row: int
    name: str | None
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
    customers = []
    for number, row in enumerate(rows, 1):
        problems = [row.defect] if row.defect else []
        name = " ".join(_list_cells(row, name_columns, problems)) or None
        # "Nan" and "None" are names too.
        if name is not None and _EMPTY_CELL.fullmatch(name) and not (name.isalpha() and name.istitle()):
            name = None
        if name is not None and _measure_name(name) is None:
            problems.append(
                f"name={reprlib.repr(name)} must have 1 to {MAX_NAME_WORDS} words, "
                f"with at most {MAX_NAME_LETTERS} letters and {MAX_VALUE_BYTES} bytes"
            )
            name = None
        identifiers = []
        for cell in _list_cells(row, identifier_columns, problems):
            if _EMPTY_CELL.fullmatch(cell):
                continue
            if cause := _describe_invalid_identifier(cell := _WHOLE_DECIMAL.sub(r"\1", cell)):
                problems.append(f"identifier={reprlib.repr(cell)} {cause}")
            else:
                identifiers.append(cell)
        customers.append(Customer(number, name, tuple(identifiers), tuple(problems)))
    return customers


def create_batches(customers: Sequence[Customer]) -> list[Batch]:
    names = {each.name: _measure_name(each.name) or 0 for each in customers if each.name}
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
            elif each is not None and (cell := str(each).strip()):
                yield cell


@cache
def _measure_name(name: str) -> int | None:
    """Return the size of the name's hashes, or None if it is invalid."""
    try:
        return len(encode_names([name])) if len(name.encode()) <= MAX_VALUE_BYTES else None
    except InvalidRequestError:
        return None


def _describe_invalid_identifier(cell: str) -> str | None:
    if _ROUNDED_NUMBER.fullmatch(cell):
        return "was rounded by a spreadsheet; export the column as text"
    if len(cell.encode()) > MAX_VALUE_BYTES:
        return f"exceeds the limit of {MAX_VALUE_BYTES} bytes"
    if not find_identifiers(cell).hashes:
        return "is a date, or has fewer than six characters or four digits"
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
