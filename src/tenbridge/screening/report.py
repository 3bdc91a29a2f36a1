"""Joins a run's results with its customers."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from tenbridge.files import open_atomically
from tenbridge.loading.csv_cells import format_csv_row
from tenbridge.screening.customers import Batch, Customer
from tenbridge.screening.progress import BatchResult, Match

MAX_LISTED_RANGES = 5


class MatchRow(NamedTuple):
    """`match` is "identifier" if the document holds one, and else equals `name_match`."""

    row: int
    site: str
    id: str
    match: str
    name_match: str
    name: str
    identifier: str


def list_match_rows(
    customers: Sequence[Customer], batches: Sequence[Batch], results: Iterable[BatchResult]
) -> Iterator[MatchRow]:
    """Yield one row per customer and document, in that order."""
    name_matches: defaultdict[str, list[Match]] = defaultdict(list)
    identifier_matches: defaultdict[str, list[Match]] = defaultdict(list)
    for result in results:
        names, identifiers = batches[result.index]
        for match in result.matches:
            if match.kind == "identifier":
                identifier_matches[identifiers[match.subject]].append(match)
            else:
                name_matches[names[match.subject]].append(match)
    for row, names, identifiers, _ in customers:
        named = {
            (match.site, match.id): (match.kind, each)
            for each in reversed(names)
            for match in name_matches.get(each, ())
        }
        held = {
            (match.site, match.id): each for each in identifiers for match in identifier_matches.get(each, ())
        }
        for key in sorted(named.keys() | held.keys()):
            kind, name = named.get(key, ("", names[0] if names else ""))
            yield MatchRow(row, *key, "identifier" if key in held else kind, kind, name, held.get(key, ""))


def write_match_rows(path: Path, rows: Iterable[MatchRow]) -> None:
    with open_atomically(path) as file:
        for row in chain([MatchRow._fields], rows):
            file.write(f"{format_csv_row(row)}\r\n".encode())


def list_rows_of_batches(customers: Sequence[Customer], batches: Iterable[Batch]) -> list[int]:
    names, identifiers = set[str](), set[str]()
    for batch in batches:
        names.update(batch.names)
        identifiers.update(batch.identifiers)
    return [
        each.row
        for each in customers
        if names.intersection(each.names) or identifiers.intersection(each.identifiers)
    ]


def describe_notices(
    customers: Sequence[Customer], batches: Sequence[Batch], results: Iterable[BatchResult]
) -> list[str]:
    """A notice concerns the rows whose value it quotes, or else all rows of its search."""
    rows_by_value: defaultdict[str, list[int]] = defaultdict(list)
    for customer in customers:
        for value in (*customer.names, *customer.identifiers):
            rows_by_value[value].append(customer.row)
    rows_by_notice: defaultdict[str, set[int]] = defaultdict(set)
    for result in results:
        values = list(chain(*batches[result.index]))
        for notice in result.notices:
            quoted_values = [each for each in values if f"may hold {each!r}" in notice]
            rows_by_notice[notice].update(*[rows_by_value[each] for each in quoted_values or values])
    return [
        f"{'rows' if len(rows) > 1 else 'row'} {format_row_ranges(sorted(rows), len(rows))}: {notice}"
        for notice, rows in rows_by_notice.items()
    ]


def format_row_ranges(rows: Sequence[int], max_count: int = MAX_LISTED_RANGES) -> str:
    """Return text such as "1-3, 7" for ascending `rows`."""
    ranges: list[list[int]] = []
    for row in rows:
        if ranges and ranges[-1][1] + 1 == row:
            ranges[-1][1] = row
        else:
            ranges.append([row, row])
    texts = [str(first) if first == last else f"{first}-{last}" for first, last in ranges[:max_count]]
    return ", ".join(texts + ["..."] * (len(ranges) > max_count))
