"""Reads the customers of a file, and divides their distinct names and identifiers into searches."""

import re
import reprlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import zip_longest
from typing import NamedTuple

from tenbridge.errors import InvalidRequestError
from tenbridge.limits import MAX_NAMES_BYTES, MAX_SUBJECTS
from tenbridge.loading.rows import Row
from tenbridge.terms.names import MAX_NAME_LETTERS, MAX_NAME_WORDS, encode_names
from tenbridge.terms.text import find_identifiers

# 64 of these fit the limit of a search's identifiers.
MAX_IDENTIFIER_BYTES = 255

_EMPTY_CELL = re.compile(r"[\W_]*|#?n/a|null|nan|none", re.IGNORECASE)
_ROUNDED_NUMBER = re.compile(r"\d(?:[.,]\d+)?e\+\d+", re.IGNORECASE)
_WHOLE_DECIMAL = re.compile(r"^(\d{6,})\.0$")
_PLAIN_NAME = re.compile(r"[A-Za-z]{1,25}(?:[ ,.'-]{1,2}[A-Za-z]{1,25}){0,4}")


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
        if name is not None and _EMPTY_CELL.fullmatch(name) and not name.istitle():
            name = None
        if name is not None and not _is_valid_name(name):
            problems.append(
                f"name={reprlib.repr(name)} must have 1 to {MAX_NAME_WORDS} words, "
                f"with at most {MAX_NAME_LETTERS} letters"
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
    names = dict.fromkeys(customer.name for customer in customers if customer.name)
    identifiers = dict.fromkeys(each for customer in customers for each in customer.identifiers)
    pairs = zip_longest(
        _divide_values(names, MAX_NAMES_BYTES),
        _divide_values(identifiers, MAX_SUBJECTS * MAX_IDENTIFIER_BYTES),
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


def _is_valid_name(name: str) -> bool:
    if _PLAIN_NAME.fullmatch(name):
        return True
    try:
        return len(name.encode()) <= MAX_NAMES_BYTES and bool(encode_names([name]))
    except InvalidRequestError:
        return False


def _describe_invalid_identifier(cell: str) -> str | None:
    if _ROUNDED_NUMBER.fullmatch(cell):
        return "was rounded by a spreadsheet; export the column as text"
    if len(cell.encode()) > MAX_IDENTIFIER_BYTES:
        return f"exceeds the limit of {MAX_IDENTIFIER_BYTES} bytes"
    if not find_identifiers(cell).hashes:
        return "is a date, or has fewer than six characters or four digits"
    return None


def _divide_values(values: Iterable[str], max_bytes: int) -> Iterator[tuple[str, ...]]:
    batch: list[str] = []
    byte_count = 0
    for value in values:
        if len(batch) == MAX_SUBJECTS or byte_count + len(value.encode()) > max_bytes:
            yield tuple(batch)
            batch, byte_count = [], 0
        batch.append(value)
        byte_count += len(value.encode())
    if batch:
        yield tuple(batch)
