"""Finds the rows of a range that match watches. `RowMatcher` decides each match, as it does for a search."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TypeVar

import msgspec
import numpy as np

from tenbridge.clock import read_clock
from tenbridge.errors import LimitExceededError
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.protocol.watches import Match, ShardCursor, ShardMatches, Visibility, WatchQuery
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.matching import MIN_REJECTIONS_BEFORE_NARROWING, RowMatcher
from tenbridge.terms.release import restrict_selection
from tenbridge.terms.row_sets import Steps
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.sharing import select_shared_rows
from tenbridge.terms.watch_pages import QueryPage

T = TypeVar("T")

_SHARD = 0


@dataclass(frozen=True, slots=True)
class WatchScan:
    """One shard at one moment. `rows` omit the private ones for a foreign member. Any thread may scan.

    `find_new_row` is set for a baseline. It returns the first row that is new to the watch with a number.
    """

    rows: RowSnapshot
    view: TermView
    reader: DocumentReader
    visibility: Visibility | None
    numbers: Mapping[int, object] | None = None
    find_new_row: Callable[[int], float] = lambda number: -math.inf

    def find_matches(
        self, pages: Sequence[QueryPage], cursor: ShardCursor, max_count: int, time_limit_s: float
    ) -> ShardMatches:
        """Continue `cursor`, or start on the rows that follow it. Each call makes progress."""
        deadline = read_clock() + time_limit_s
        if cursor.is_complete:
            cursor = ShardCursor(
                cursor.generation, cursor.start_row, max(cursor.start_row, self.rows.row_count)
            )
        matches: list[Match] = []
        for number, next_row, match in self._scan_range(pages, cursor):
            matches += [match] if match else []
            if len(matches) >= max_count or read_clock() >= deadline:
                return ShardMatches(
                    matches, msgspec.structs.replace(cursor, number=number, next_row=next_row)
                )
        return ShardMatches(matches, ShardCursor(cursor.generation, cursor.stop_row, cursor.stop_row))

    def _scan_range(
        self, pages: Sequence[QueryPage], cursor: ShardCursor
    ) -> Iterator[tuple[int, int, Match | None]]:
        """After each step, yield the number and the row at which to continue, and the step's match."""
        start_row, stop_row = cursor.start_row, cursor.stop_row
        share_filter = () if self.visibility is None else self.visibility.share_filter
        rows = select_shared_rows(self.rows, self.view, share_filter)
        if not (rows := _slice_rows(rows, start_row, stop_row)).live_count:
            return
        view = TermView(
            tuple(each for each in self.view.parts if each.stop > start_row and each.start < stop_row)
        )
        for page in pages:
            if (last_number := page.queries[-1].number) < cursor.number:
                continue
            for query in page.select_queries(view, rows, self.reader):
                if query.number > cursor.number:
                    yield from self._scan_query(query, view, rows)
                elif query.number == cursor.number:
                    yield from self._scan_query(query, view, _slice_rows(rows, cursor.next_row, stop_row))
            yield last_number + 1, 0, None

    def _scan_query(
        self, query: WatchQuery, view: TermView, rows: RowSnapshot
    ) -> Iterator[tuple[int, int, Match | None]]:
        if self.numbers is not None and query.number not in self.numbers:
            return
        selection, fields = query.selection, None
        if self.visibility is not None:
            fields = self.visibility.released_fields
            selection = restrict_selection(selection, fields)
        matcher = RowMatcher(selection, {_SHARD: rows}, {_SHARD: view}, {_SHARD: self.reader}, fields)
        candidates = _run_steps(matcher.select_candidates())
        if query.identifiers:
            candidates = _run_steps(matcher.select_holders(candidates, query.identifiers))
        if candidates and candidates[_SHARD].live_count >= MIN_REJECTIONS_BEFORE_NARROWING:
            candidates = _run_steps(matcher.narrow_phrases(candidates))
        if candidates:
            first_new_row, needs_verification = self.find_new_row(query.number), selection.needs_verification
            for row in map(int, candidates[_SHARD].find_live_rows(view.parts[0].start)):
                is_match = not needs_verification or self._verify_row(matcher, row)
                match = Match(query.number, rows.get_id(row).decode(), row >= first_new_row)
                yield query.number, row + 1, match if is_match else None
        yield query.number + 1, 0, None

    def _verify_row(self, matcher: RowMatcher, row: int) -> bool:
        """A candidate that cannot be decided counts as a match, because an error would stop its lane."""
        try:
            return matcher.verify_terms((_SHARD, row), self.reader.read_documents([row])[0])
        except LimitExceededError:
            return True


def _slice_rows(rows: RowSnapshot, start_row: int, stop_row: int) -> RowSnapshot:
    """Return a snapshot that ends at `stop_row`, in which no row below `start_row` is live."""
    if start_row >= stop_row:
        return replace(rows, live_count=0, row_count=0)
    liveness = np.zeros(len(rows.liveness), np.uint8)
    start, stop = start_row >> 3, (stop_row + 7) >> 3
    liveness[start:stop] = rows.liveness[start:stop]
    liveness[start] &= 0xFF << (start_row & 7) & 0xFF
    live_count = count_set_bits(liveness, start_row, stop_row)
    return replace(rows, row_count=stop_row, live_count=live_count, liveness=liveness)


def _run_steps(steps: Steps[T]) -> T:
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            result: T = stop.value
            return result
