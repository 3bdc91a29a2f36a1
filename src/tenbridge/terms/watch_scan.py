"""Finds the rows of a range that match watches. `RowMatcher` decides each match, as it does for a search."""

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from tenbridge.clock import read_clock
from tenbridge.errors import LimitExceededError
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.protocol.chunk_ids import get_chunk_index
from tenbridge.protocol.documents import Document, decode_document
from tenbridge.protocol.watches import Match, ShardCursor, ShardMatches, Visibility, WatchQuery
from tenbridge.storage.document_store import DocumentReader, DocumentStore, RowReader
from tenbridge.storage.put_history import find_first_row, find_record_put
from tenbridge.storage.row_table import RowTable
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.matching import MIN_REJECTIONS_BEFORE_NARROWING, RowMatcher
from tenbridge.terms.release import restrict_selection
from tenbridge.terms.row_sets import Steps
from tenbridge.terms.segment import PendingRows
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.sharing import select_shared_rows
from tenbridge.terms.watch_pages import QueryPage

T = TypeVar("T")

# Each costs about 0.1 ms. Beyond them, the record's history counts as unknown.
MAX_REPLACED_VERSIONS = 64
# Indexing more again costs as much as it saves.
MAX_REINDEXED_ROWS = 16

_SHARD = 0


@dataclass(frozen=True, slots=True)
class WatchScan:
    """One shard at one moment. `rows` omit the private ones for a foreign member. Any thread may scan.

    `start_times_ms` is set for a baseline, as in `SiteScanRequest`.
    """

    store: DocumentStore
    rows: RowSnapshot
    view: TermView
    reader: DocumentReader
    visibility: Visibility | None
    start_times_ms: Mapping[int, int] | None = None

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
            for number, next_row, match in self._scan_range(pages, cursor):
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
        self, pages: Sequence[QueryPage], cursor: ShardCursor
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
                    yield from self._scan_query(query, view, rows)
                elif query.number == cursor.number:
                    yield from self._scan_query(query, view, _slice_rows(rows, cursor.next_row, stop_row))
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
        self, query: WatchQuery, view: TermView, rows: RowSnapshot
    ) -> Iterator[tuple[int, int, Match | None]]:
        if self.start_times_ms is not None and query.number not in self.start_times_ms:
            return
        first_new_row: float | None = None
        for row, is_match in _match_rows(query, self.visibility, view, rows, self.reader):
            match = None
            if is_match:
                if first_new_row is None:
                    first_new_row = self._find_new_row(query.number)
                match = self._create_match(query, row, first_new_row)
            yield query.number, row + 1, match
        yield query.number + 1, 0, None

    def _find_new_row(self, number: int) -> float:
        """Return the first row that is new to the watch `number`."""
        row = 0 if self.start_times_ms is None else find_first_row(self.store, self.start_times_ms[number])
        return math.inf if row is None else row

    def _create_match(self, query: WatchQuery, row: int, first_new_row: float) -> Match:
        """Follow the record's replaced versions for as long as they match too."""
        document_id = self.rows.get_id(row).decode()
        first_row = row - get_chunk_index(document_id)
        for _ in range(MAX_REPLACED_VERSIONS):
            if first_row < first_new_row or (put := find_record_put(self.store, first_row)) is None:
                break
            records = self.store.read_stored_records(put.replaced_rows)
            if not all(records):
                break
            if not _match_version(query, self.visibility, list(filter(None, records))):
                return Match(query.number, document_id, True, put.time_ms)
            first_row = put.replaced_rows[0]
        return Match(query.number, document_id, first_row >= first_new_row)


class _VersionReader(NamedTuple):
    documents: list[Document]

    def read_documents(self, rows: Sequence[int]) -> list[Document]:
        return [self.documents[row] for row in rows]


def _match_version(query: WatchQuery, visibility: Visibility | None, records: list[bytes]) -> bool:
    """Return whether one of a replaced version's chunks matches. They get a term index of their own."""
    documents = list(map(decode_document, records))
    if not documents or (visibility is not None and documents[0].private):
        return False
    table = RowTable()
    table.append_rows([each.id.encode() for each in documents])
    view = TermView((PendingRows(0, len(records), 0, lambda: (range(len(records)), records)),))
    rows = select_shared_rows(table.create_snapshot(), view, visibility.share_filter if visibility else ())
    return any(
        is_match for _, is_match in _match_rows(query, visibility, view, rows, _VersionReader(documents))
    )


def _match_rows(
    query: WatchQuery, visibility: Visibility | None, view: TermView, rows: RowSnapshot, reader: RowReader
) -> Iterator[tuple[int, bool]]:
    """Yield each candidate among `rows`, and whether it matches."""
    selection, fields = query.selection, None
    if visibility is not None:
        fields = visibility.released_fields
        selection = restrict_selection(selection, fields)
    matcher = RowMatcher(selection, {_SHARD: rows}, {_SHARD: view}, {_SHARD: reader}, fields)
    candidates = _run_steps(matcher.select_candidates())
    if query.identifiers:
        candidates = _run_steps(matcher.select_holders(candidates, query.identifiers))
    if candidates and candidates[_SHARD].live_count >= MIN_REJECTIONS_BEFORE_NARROWING:
        candidates = _run_steps(matcher.narrow_phrases(candidates))
    needs_verification = selection.needs_verification
    for row in map(int, candidates[_SHARD].find_live_rows(view.parts[0].start)) if candidates else ():
        yield row, not needs_verification or _verify_row(matcher, reader, row)


def _verify_row(matcher: RowMatcher, reader: RowReader, row: int) -> bool:
    """A candidate that cannot be decided counts as a match, because an error would stop its lane."""
    try:
        return matcher.verify_terms((_SHARD, row), reader.read_documents([row])[0])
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
