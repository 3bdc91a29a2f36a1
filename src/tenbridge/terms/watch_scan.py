"""Finds the rows of a range that match watches."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from tenbridge.clock import read_clock
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.protocol.chunk_ids import get_chunk_index, get_record_chunk_id, get_record_id
from tenbridge.protocol.watches import (
    Match,
    PastVisibility,
    ShardCursor,
    ShardMatches,
    Visibility,
    WatchQuery,
)
from tenbridge.storage.document_store import DocumentReader, DocumentStore
from tenbridge.storage.put_history import find_first_row
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.segment import PendingRows
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.sharing import select_shared_rows
from tenbridge.terms.watch_history import MatchHistory, WalkCache
from tenbridge.terms.watch_matching import WatchMatcher
from tenbridge.terms.watch_pages import QueryPage

# Indexing more again costs as much as it saves.
MAX_REINDEXED_ROWS = 16


@dataclass(frozen=True, slots=True)
class WatchScan:
    """One shard at one moment. `rows` omit the private ones for a foreign member. Any thread may scan.

    The fields from `visibility` to `history_start_ms` are those of `ShardScanRequest`.
    """

    store: DocumentStore
    rows: RowSnapshot
    view: TermView
    reader: DocumentReader
    visibility: Visibility | None
    start_times_ms: Mapping[int, int] | None = None
    history: tuple[PastVisibility, ...] = ()
    known_visibilities: tuple[Visibility, ...] = ()
    known_row_count: int = 0
    history_start_ms: int = 0
    walks: WalkCache = field(default_factory=WalkCache)

    def find_matches(
        self, pages: Sequence[QueryPage], cursor: ShardCursor, max_count: int, time_limit_s: float
    ) -> ShardMatches:
        """Continue `cursor`, or start on the rows that follow it. Each call makes progress.

        A baseline ends only with the last row, which may have replaced one that was still to be scanned.
        """
        deadline = read_clock() + time_limit_s
        matches: list[Match] = []
        while cursor.start_row < self.rows.row_count:
            if cursor.is_complete:
                cursor = ShardCursor(cursor.generation, cursor.start_row, self.rows.row_count)
            for number, next_row, match in self._scan_range(pages, cursor, deadline):
                matches += [match] if match else []
                if len(matches) >= max_count or read_clock() >= deadline:
                    return ShardMatches(
                        matches, msgspec.structs.replace(cursor, number=number, next_row=next_row)
                    )
            cursor = ShardCursor(cursor.generation, cursor.stop_row, cursor.stop_row)
            if self.start_times_ms is None:
                break
        return ShardMatches(matches, cursor)

    def _scan_range(
        self, pages: Sequence[QueryPage], cursor: ShardCursor, deadline: float
    ) -> Iterator[tuple[int, int, Match | None]]:
        """After each step, yield the number and the row at which to continue, and the step's match."""
        start_row, stop_row = cursor.start_row, cursor.stop_row
        share_filter = () if self.visibility is None else self.visibility.share_filter
        rows = select_shared_rows(self.rows, self.view, share_filter)
        if not (rows := _slice_rows(rows, start_row, stop_row)).live_count:
            return
        view = self._select_view(rows, start_row, stop_row)
        for page in pages:
            if (last_number := page.queries[-1].number) < cursor.number:
                continue
            for query in page.select_queries(view, rows, self.reader):
                if query.number > cursor.number:
                    yield from self._scan_query(query, view, rows, deadline)
                elif query.number == cursor.number:
                    remainder = _slice_rows(rows, cursor.next_row, stop_row)
                    yield from self._scan_query(query, view, remainder, deadline)
            yield last_number + 1, 0, None

    def _select_view(self, rows: RowSnapshot, start_row: int, stop_row: int) -> TermView:
        """Every page probes each segment, so few rows get one that holds no others."""
        if stop_row - start_row > MAX_REINDEXED_ROWS:
            parts = self.view.parts
            return TermView(tuple(each for each in parts if each.stop > start_row and each.start < stop_row))
        live_rows = rows.find_live_rows(start_row).tolist()
        return TermView(
            (PendingRows(start_row, stop_row, 0, lambda: (live_rows, self.reader.read_records(live_rows))),)
        )

    def _scan_query(
        self, query: WatchQuery, view: TermView, rows: RowSnapshot, deadline: float
    ) -> Iterator[tuple[int, int, Match | None]]:
        """A record is decided once, at its first matching chunk."""
        if self.start_times_ms is not None and query.number not in self.start_times_ms:
            return
        matcher = WatchMatcher(query, self.visibility, view, rows, self.reader)
        if self.known_visibilities and self.known_row_count:
            known_rows = _slice_rows(rows, 0, min(self.known_row_count, rows.row_count))
            matcher.omit_known_rows(replace(known_rows, row_count=rows.row_count), self.known_visibilities)
        history, next_row = None, 0
        for row in matcher.list_candidates():
            if row < next_row:
                continue
            match, next_row = None, row + 1
            if matcher.verify_row(row):
                history = history or self._open_history(query)
                document_id = self.rows.get_id(row).decode()
                record_rows = self._list_record_rows(row, document_id)
                while (match := history.create_match(document_id, record_rows, deadline)) is None:
                    yield query.number, row, None
                next_row = record_rows.stop
            yield query.number, next_row, match
        yield query.number + 1, 0, None

    def _open_history(self, query: WatchQuery) -> MatchHistory:
        arguments = self.store, query, self.visibility, self.history, self.walks, self.history_start_ms
        if self.start_times_ms is None:
            return MatchHistory(*arguments)
        row = find_first_row(self.store, time_ms := self.start_times_ms[query.number])
        return MatchHistory(*arguments, math.inf if row is None else row, time_ms)

    def _list_record_rows(self, row: int, document_id: str) -> range:
        """A put gives a record consecutive rows."""
        record_id, first_row, stop_row = (
            get_record_id(document_id),
            row - get_chunk_index(document_id),
            row + 1,
        )
        if first_row < 0 or get_record_id(self.rows.get_id(first_row).decode()) != record_id:
            # An earlier release's restore has scattered the chunks.
            return range(row, stop_row)
        while stop_row < self.rows.row_count and (
            self.rows.get_id(stop_row) == get_record_chunk_id(record_id, stop_row - first_row).encode()
        ):
            stop_row += 1
        return range(first_row, stop_row)


def _slice_rows(rows: RowSnapshot, start_row: int, stop_row: int) -> RowSnapshot:
    """Return a snapshot that ends at `stop_row`, in which only the rows of the range are live."""
    if start_row >= stop_row:
        return replace(rows, live_count=0, row_count=0)
    liveness = np.zeros(len(rows.liveness), np.uint8)
    start, stop = start_row >> 3, (stop_row + 7) >> 3
    liveness[start:stop] = rows.liveness[start:stop]
    liveness[start] &= 0xFF << (start_row & 7) & 0xFF
    liveness[stop - 1] &= 0xFF >> (-stop_row & 7)
    live_count = count_set_bits(liveness, start_row, stop_row)
    return replace(rows, row_count=stop_row, live_count=live_count, liveness=liveness)
