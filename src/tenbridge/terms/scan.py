"""Scans of the rows that terms, filters and identifiers select. The vector index does all scoring."""

import time
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, replace
from itertools import chain

import numpy as np

from tenbridge._native import terms as native
from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.index.hits import NO_HITS, join_hit_blocks, list_hit_rows
from tenbridge.index.version_index import PreparedScan, VersionIndex
from tenbridge.protocol.search import QueryBatch, Selection
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_word_ranges, get_case_id, select_rows
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.text import contains_phrases

Snapshots = Mapping[int, RowSnapshot]

# Up to this many selected rows are scanned exactly. Beyond it, the vector index chooses.
MAX_EXACT_ROWS = 50_000
# Phrases and groups need the stored documents, best first. One query reads at most this many.
MAX_READ_COUNT = 20_000
MAX_EXACT_READ_COUNT = 2_000_000
_MIN_DEPTH, _MAX_DEPTH = 32, 8_192
_READS_PER_YIELD = 32

_SECONDS_PER_UNBUILT_BYTE = 20e-9
_SECONDS_PER_POSTING_BYTE = 100e-9
_SECONDS_PER_BITMAP_ROW = 5e-11
_SECONDS_PER_SELECTION_ROW = 1e-9
_SECONDS_PER_LOOKUP = 20e-6
# A selection's cost is unknown until it is evaluated, so this keeps it out of the event loop.
_MIN_SELECTION_S = 0.003
# The documents and terms of more rows are partly on disk, so the event loop must not look them up
# (journal/large-node-reads.md).
MAX_RESIDENT_ROWS = 2_000_000


@dataclass(slots=True)
class TermScan:
    """Some shards at one moment: `ordinary_scan`, `views` and `readers` belong to `snapshots`.

    `selection` replaces that of the batch, because the site's policy may restrict it.
    """

    index: VersionIndex
    ordinary_scan: PreparedScan
    exact: bool
    selection: Selection | None
    snapshots: Snapshots
    views: Mapping[int, TermView]
    readers: Mapping[int, DocumentReader]
    _segments: tuple[memoryview, ...] | None = None
    # The identifier rows of the latest estimate that no shard holds, as at most sites.
    _absent_identifiers: Collection[tuple[int, ...]] = ()

    def estimate_seconds(self, batch: QueryBatch) -> float:
        """Return the cost on top of an ordinary scan of the batch."""
        selection = self.selection
        hashes = [value for identifiers in batch.identifiers for value in identifiers]
        seconds = _SECONDS_PER_LOOKUP * len(hashes)
        if self._segments is None:
            unbuilt_bytes = sum([view.count_unbuilt_bytes() for view in self.views.values()])
            seconds += _SECONDS_PER_UNBUILT_BYTE * unbuilt_bytes
        row_count = sum([rows.row_count for rows in self.snapshots.values()])
        if selection is None and row_count > MAX_RESIDENT_ROWS:
            return seconds + _MIN_SELECTION_S
        if selection is not None:
            step_count = len(selection.clauses) + sum(map(len, selection.phrases))
            return seconds + _MIN_SELECTION_S + step_count * row_count * _SECONDS_PER_SELECTION_ROW
        if seconds < _MIN_SELECTION_S:
            if self._segments is None:
                self._segments = tuple(chain(*[view.get_segments() for view in self.views.values()]))
            absent_identifiers = set()
            for identifiers in batch.identifiers:
                if posting_bytes := native.count_posting_bytes(
                    self._segments, encode_word_ranges(identifiers)
                ):
                    row_counts = [rows.row_count for rows in self.snapshots.values()]
                    seconds += posting_bytes * _SECONDS_PER_POSTING_BYTE
                    seconds += sum(row_counts[:posting_bytes]) * _SECONDS_PER_BITMAP_ROW
                else:
                    absent_identifiers.add(identifiers)
            self._absent_identifiers = absent_identifiers
        return seconds

    def search(self, batch: QueryBatch) -> bytes:
        """Return the batch's hit block. Thread-safe. Raises LimitExceededError beyond the read limit."""
        limits, count = batch.limits, batch.query_count
        size, excess_bytes = divmod(len(batch.vectors), len(limits))
        if not size or excess_bytes or len(batch.identifiers) > count:
            raise InvalidRequestError(f"vectors or identifiers does not fit limit_count={len(limits)}")
        vectors = batch.vectors
        if self.selection is None:
            snapshots = self.snapshots
            blocks = [
                self.ordinary_scan.search(
                    vectors[: count * size], limits[:count], batch.slice_floors(0, count)
                )
            ]
        else:
            snapshots = self._apply_selection(self.selection)
            rows = [vectors[start : start + size] for start in range(0, count * size, size)]
            blocks = self._rank_rows(snapshots, rows, limits[:count])
        for position, identifiers in enumerate(batch.identifiers, count):
            if identifiers in self._absent_identifiers:
                blocks.append(NO_HITS)
                continue
            matches = self._narrow_rows(snapshots, encode_word_ranges(identifiers))
            vector = vectors[position * size : (position + 1) * size]
            blocks += self._rank_rows(matches, [vector], (limits[position],))
        return join_hit_blocks(blocks)

    def _apply_selection(self, selection: Selection) -> Snapshots:
        snapshots = self.snapshots
        words = dict.fromkeys(word for phrase in selection.phrases for word in phrase)
        for ranges in (*(encode_word_ranges([word]) for word in words), *selection.clauses):
            snapshots = self._narrow_rows(snapshots, ranges)
        return snapshots

    def _narrow_rows(self, snapshots: Snapshots, ranges: bytes) -> Snapshots:
        narrowed = {shard: select_rows(self.views[shard], rows, ranges) for shard, rows in snapshots.items()}
        return {shard: rows for shard, rows in narrowed.items() if rows is not None}

    def _rank_rows(self, snapshots: Snapshots, vectors: list[bytes], limits: tuple[int, ...]) -> list[bytes]:
        selection = self.selection
        if not snapshots:
            return [NO_HITS] * len(limits)
        if selection is None or not selection.needs_documents:
            return [self._search_index(snapshots, b"".join(vectors), limits)]
        return [
            self._rank_verified_rows(selection, snapshots, vector, limit)
            for vector, limit in zip(vectors, limits, strict=True)
        ]

    def _search_index(self, snapshots: Snapshots, vectors: bytes, limits: tuple[int, ...]) -> bytes:
        is_small = sum(rows.live_count for rows in snapshots.values()) <= MAX_EXACT_ROWS
        return self.index.prepare_scan(snapshots, self.exact or is_small).search(vectors, limits)

    def _rank_verified_rows(
        self, selection: Selection, snapshots: Snapshots, vector: bytes, limit: int
    ) -> bytes:
        """Keep the best rows that contain the phrases and, when grouping, are the first of their case."""
        phrases = [phrase for phrase in selection.phrases if len(phrase) > 1]
        accepted: dict[object, tuple[int, int]] = {}
        for shard, row in self._iterate_ranking(snapshots, vector, limit):
            document = self.readers[shard].read_documents([row])[0]
            if not phrases or contains_phrases(document.text, phrases):
                case_id = get_case_id(document.metadata) if selection.group_by_case else None
                accepted.setdefault((shard, row) if case_id is None else case_id, (shard, row))
                if len(accepted) == limit:
                    break
        empty = {
            shard: replace(rows, live_count=0, liveness=np.zeros_like(rows.liveness))
            for shard, rows in snapshots.items()
        }
        return self._search_index(_toggle_rows(empty, accepted.values(), +1), vector, (limit,))

    def _iterate_ranking(self, snapshots: Snapshots, vector: bytes, limit: int) -> Iterable[tuple[int, int]]:
        max_read_count = MAX_EXACT_READ_COUNT if self.exact else MAX_READ_COUNT
        depth, read_count = max(2 * limit, _MIN_DEPTH), 0
        while ranking := list_hit_rows(self._search_index(snapshots, vector, (depth,))):
            for shard_and_row in ranking:
                read_count += 1
                if read_count > max_read_count:
                    raise LimitExceededError(
                        f"a phrase or grouping needs more than {max_read_count} documents"
                    )
                if read_count % _READS_PER_YIELD == 0:
                    time.sleep(0)  # Lets the event loop take the GIL.
                yield shard_and_row
            snapshots, depth = _toggle_rows(snapshots, ranking, -1), min(4 * depth, _MAX_DEPTH)


def _toggle_rows(snapshots: Snapshots, rows: Iterable[tuple[int, int]], count_change: int) -> Snapshots:
    """Return copies in which distinct dead `rows` are live (+1), or distinct live `rows` are dead (-1)."""
    bitmaps = {shard: snapshot.liveness.copy() for shard, snapshot in snapshots.items()}
    counts = {shard: snapshot.live_count for shard, snapshot in snapshots.items()}
    for shard, row in rows:
        bitmaps[shard].data[row >> 3] ^= 1 << (row & 7)
        counts[shard] += count_change
    return {
        shard: replace(snapshot, live_count=counts[shard], liveness=bitmaps[shard])
        for shard, snapshot in snapshots.items()
    }
