"""Joins a run's results with its customers."""

import csv
import io
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from tenbridge.files import open_atomically
from tenbridge.loading.report import escape_text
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
    name_matches: defaultdict[str | None, list[Match]] = defaultdict(list)
    identifier_matches: defaultdict[str, list[Match]] = defaultdict(list)
    for result in results:
        names, identifiers = batches[result.index]
        for match in result.matches:
            if match.kind == "identifier":
                identifier_matches[identifiers[match.subject]].append(match)
            else:
                name_matches[names[match.subject]].append(match)
    for row, name, identifiers, _ in customers:
        kinds = {(match.site, match.id): match.kind for match in name_matches.get(name, ())}
        held = {
            (match.site, match.id): each for each in identifiers for match in identifier_matches.get(each, ())
        }
        for key in sorted(kinds.keys() | held.keys()):
            kind = kinds.get(key, "")
            yield MatchRow(
                row, *key, "identifier" if key in held else kind, kind, name or "", held.get(key, "")
            )


def write_match_rows(path: Path, rows: Iterable[MatchRow]) -> None:
    with open_atomically(path) as file:
        text = io.TextIOWrapper(file, "utf-8", newline="")
        writer = csv.writer(text)
        writer.writerow(MatchRow._fields)
        writer.writerows([row, *map(escape_text, cells)] for row, *cells in rows)
        text.detach()


def list_rows_of_batches(customers: Sequence[Customer], batches: Iterable[Batch]) -> list[int]:
    names, identifiers = set[str](), set[str]()
    for batch in batches:
        names.update(batch.names)
        identifiers.update(batch.identifiers)
    return [
        each.row for each in customers if each.name in names or identifiers.intersection(each.identifiers)
    ]


def format_row_ranges(rows: Sequence[int]) -> str:
    """Return text such as "1-3, 7" for ascending `rows`."""
    ranges: list[list[int]] = []
    for row in rows:
        if ranges and ranges[-1][1] + 1 == row:
            ranges[-1][1] = row
        else:
            ranges.append([row, row])
    texts = [str(first) if first == last else f"{first}-{last}" for first, last in ranges[:MAX_LISTED_RANGES]]
    return ", ".join(texts + ["..."] * (len(ranges) > MAX_LISTED_RANGES))
