"""Scans of the rows that terms, filters and identifiers select. The vector index does all scoring.

A scan is a generator, which yields wherever it may be suspended or stopped.
"""

import operator
from collections import Counter
from collections.abc import Generator, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import reduce
from typing import TypeVar

import numpy as np

from tenbridge.errors import LimitExceededError
from tenbridge.index.hits import NO_HITS, join_hit_blocks, list_hit_rows, merge_hit_blocks
from tenbridge.index.version_index import PreparedScan, VersionIndex
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import BatchHits, QueryBatch, Selection, is_single_key
from tenbridge.storage.cases import get_case_id
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_word_ranges, exclude_case, find_field_kinds, select_rows
from tenbridge.terms.hybrid import plan_lexical_search
from tenbridge.terms.release import NO_ROWS
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.text import contains_phrases, list_required_keys

T = TypeVar("T")
Steps = Generator[None, None, T]
Snapshots = Mapping[int, RowSnapshot]
ShardRow = tuple[int, int]

# Up to this many selected rows are scanned exactly. Beyond it, the vector index chooses.
MAX_EXACT_ROWS = 50_000
# Phrases and groups need the stored documents, best first. One list reads at most this many.
MAX_READ_COUNT = 20_000
MAX_EXACT_READ_COUNT = 2_000_000
# After this many reads of one case, the term index excludes its other rows. So MAX_K cases fit in the limit.
MAX_READS_PER_CASE = 16
_MIN_DEPTH, _MAX_DEPTH = 32, 8_192


@dataclass(frozen=True, slots=True)
class ShardScan:
    """Some shards at one moment: `unfiltered_scan`, `views` and `readers` belong to `snapshots`.

    `selection` replaces that of the batch, because the site's policy may restrict it. Any thread may scan.
    """

    index: VersionIndex
    unfiltered_scan: PreparedScan
    exact: bool
    selection: Selection | None
    snapshots: Snapshots
    views: Mapping[int, TermView]
    readers: Mapping[int, DocumentReader]

    def find_hits(self, batch: QueryBatch) -> Steps[BatchHits]:
        """Raises LimitExceededError beyond the read limit."""
        selection, requested = self.selection, batch.options.selection
        snapshots = self.snapshots if selection is None else (yield from self._apply_selection(selection))
        block = yield from self._rank_rows(snapshots, batch)
        if selection is None and not batch.identifiers:
            return BatchHits(block)
        identifier_blocks, identifier_counts = [], []
        for index, hashes in enumerate(batch.identifiers):
            matches = (yield from self._narrow_rows(snapshots, encode_word_ranges(hashes))) if hashes else {}
            identifier_blocks.append(
                (yield from self._rank_rows(matches, batch.slice_queries(index, index + 1)))
            )
            identifier_counts.append((yield from self._count_rows(matches)))
        is_withheld = selection is NO_ROWS
        return BatchHits(
            block,
            identifier_block=join_hit_blocks(identifier_blocks) if identifier_blocks else b"",
            identifier_counts=tuple(identifier_counts),
            field_kinds=self._find_field_kinds(selection) if selection and not is_withheld else (),
            is_withheld=is_withheld,
            is_ungrouped=bool(selection and requested and selection.group_by_case != requested.group_by_case),
        )

    def _apply_selection(self, selection: Selection) -> Steps[Snapshots]:
        snapshots = self.snapshots
        for ranges in (*map(encode_word_ranges, list_required_keys(selection.phrases)), *selection.clauses):
            snapshots = yield from self._narrow_rows(snapshots, ranges)
        return snapshots

    def _narrow_rows(self, snapshots: Snapshots, ranges: bytes) -> Steps[Snapshots]:
        narrowed = {}
        for shard, rows in snapshots.items():
            if (selected_rows := select_rows(self.views[shard], rows, ranges)) is not None:
                narrowed[shard] = selected_rows
            yield
        return narrowed

    def _find_field_kinds(self, selection: Selection) -> tuple[int, ...]:
        shards = self.snapshots.items()
        return tuple(
            reduce(
                operator.or_, [find_field_kinds(self.views[shard], rows, clause) for shard, rows in shards]
            )
            for clause in selection.clauses
        )

    def _count_rows(self, snapshots: Snapshots) -> Steps[int]:
        if not (phrases := self._list_phrases()):
            return sum([rows.live_count for rows in snapshots.values()])
        candidates = ((shard, int(row)) for shard, rows in snapshots.items() for row in rows.find_live_rows())
        match_count = 0
        for _, document in self._read_documents(candidates):
            match_count += contains_phrases(document.text, phrases)
            yield
        return match_count

    def _rank_rows(self, snapshots: Snapshots, batch: QueryBatch) -> Steps[bytes]:
        if not snapshots:
            return join_hit_blocks([NO_HITS] * len(batch.limits))
        if self.selection is None or not self.selection.needs_documents:
            return (yield from self._search_index(snapshots, batch, batch.limits))
        blocks = []
        for index in range(len(batch.limits)):
            query = batch.slice_queries(index, index + 1)
            blocks.append((yield from self._rank_verified_rows(self.selection, snapshots, query)))
        return join_hit_blocks(blocks)

    def _search_index(self, snapshots: Snapshots, batch: QueryBatch, limits: tuple[int, ...]) -> Steps[bytes]:
        scan, lexical = self.unfiltered_scan, None
        if snapshots is not self.snapshots:
            is_exact = self.exact or sum([rows.live_count for rows in snapshots.values()]) <= MAX_EXACT_ROWS
            scan = self.index.prepare_scan(snapshots, is_exact, scan)
        if batch.scored_terms:
            views = [self.views[shard] for shard in snapshots]
            for part in [part for view in views for part in view.list_unbuilt_parts()]:
                part.get_scored_postings()
                yield
            postings = tuple([view.get_scored_postings() for view in views])
            lexical = plan_lexical_search(snapshots.values(), postings, batch.scored_terms, limits)
        if not self.exact:
            return scan.search(batch.vectors, limits, lexical=lexical)
        blocks = []
        for index, shard in enumerate(scan.shards):
            shard_lexical = lexical and lexical._replace(postings=(lexical.postings[index],))
            blocks.append(scan._replace(shards=(shard,)).search(batch.vectors, limits, lexical=shard_lexical))
            yield
        return merge_hit_blocks(blocks, limits)

    def _rank_verified_rows(
        self, selection: Selection, snapshots: Snapshots, query: QueryBatch
    ) -> Steps[bytes]:
        """Keep the best rows that contain the phrases and, when grouping, are the first of their case."""
        phrases, (limit,) = self._list_phrases(), query.limits
        accepted: dict[object, ShardRow] = {}
        case_read_counts: Counter[str] = Counter()
        unread, depth, read_count = dict(snapshots), max(2 * limit, _MIN_DEPTH), 0
        while len(accepted) < limit and (
            ranking := list_hit_rows((yield from self._search_index(unread, query, (depth,))))
        ):
            for shard_row, document in self._read_documents(_filter_live_rows(unread, ranking), read_count):
                read_count += 1
                if not phrases or contains_phrases(document.text, phrases):
                    case_id = get_case_id(document.metadata) if selection.group_by_case else None
                    accepted.setdefault(shard_row if case_id is None else case_id, shard_row)
                    if len(accepted) == limit:
                        break
                    if case_id is not None:
                        case_read_counts[case_id] += 1
                        if case_read_counts[case_id] == MAX_READS_PER_CASE:
                            for shard, rows in unread.items():
                                unread[shard] = exclude_case(self.views[shard], rows, case_id)
                                yield
                yield
            else:
                unread = _toggle_rows(unread, _filter_live_rows(unread, ranking), -1)
                depth = min(4 * depth, _MAX_DEPTH)
        empty = {
            shard: replace(rows, live_count=0, liveness=np.zeros_like(rows.liveness))
            for shard, rows in snapshots.items()
        }
        return (yield from self._search_index(_toggle_rows(empty, accepted.values(), +1), query, (limit,)))

    def _list_phrases(self) -> list[tuple[int, ...]]:
        """Return the phrases that the term index cannot decide."""
        return (
            [phrase for phrase in self.selection.phrases if not is_single_key(phrase)]
            if self.selection
            else []
        )

    def _read_documents(
        self, rows: Iterable[ShardRow], earlier_count: int = 0
    ) -> Iterator[tuple[ShardRow, Document]]:
        max_read_count = MAX_EXACT_READ_COUNT if self.exact else MAX_READ_COUNT
        for read_count, (shard, row) in enumerate(rows, earlier_count):
            if read_count >= max_read_count:
                raise LimitExceededError(f"a phrase or grouping needs more than {max_read_count} documents")
            yield (shard, row), self.readers[shard].read_documents([row])[0]


def _filter_live_rows(snapshots: Snapshots, rows: Iterable[ShardRow]) -> Iterator[ShardRow]:
    """Each row is checked when it is reached, so later changes of `snapshots` apply."""
    return ((shard, row) for shard, row in rows if snapshots[shard].is_live(row))


def _toggle_rows(snapshots: Snapshots, rows: Iterable[ShardRow], count_change: int) -> dict[int, RowSnapshot]:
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
