"""Scans of the rows that terms, filters and identifiers select. The vector index does all scoring.

A scan is a generator, which yields wherever it may be suspended or stopped.
"""

import math
import operator
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import reduce

from tenbridge._native import id_hashes
from tenbridge.errors import LimitExceededError
from tenbridge.index.hits import NO_HITS, join_hit_blocks, list_hit_rows, merge_hit_blocks
from tenbridge.index.version_index import PreparedScan, VersionIndex
from tenbridge.protocol.chunk_ids import get_chunk_index, get_record_chunk_id, get_record_id
from tenbridge.protocol.documents import Document
from tenbridge.protocol.policy import ShareFilter
from tenbridge.protocol.search import BatchHits, ListedHits, QueryBatch, Selection, SubjectMatches
from tenbridge.storage.cases import Group, get_group
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_proven_case_ranges, exclude_cases, find_field_kinds
from tenbridge.terms.hybrid import plan_lexical_search
from tenbridge.terms.listed_hits import remove_hashed_ids, remove_listed_rows
from tenbridge.terms.matching import RowMatcher, is_narrowing_due
from tenbridge.terms.release import NO_ROWS
from tenbridge.terms.row_sets import (
    ShardRow,
    Snapshots,
    Steps,
    clear_rows,
    count_live_rows,
    list_live_rows,
    toggle_rows,
)
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.sharing import count_unmatched_bytes, select_shared_rows

# Up to this many selected rows are scanned exactly. Beyond it, the vector index chooses.
MAX_EXACT_ROWS = 50_000
# Phrases and groups need the stored documents, best first. One list reads at most this many.
MAX_READ_COUNT = 20_000
MAX_EXACT_READ_COUNT = 2_000_000
# After this many reads of one case, the term index excludes its other rows. So MAX_K cases fit in the limit.
MAX_READS_PER_CASE = 16
_MIN_DEPTH, _MAX_DEPTH = 32, 8_192
_ALL_ROWS = Selection()


@dataclass(frozen=True, slots=True)
class ShardScan:
    """Some shards at one moment: `unfiltered_scan`, `views` and `readers` belong to `snapshots`.

    `selection` replaces that of the batch, because the site's policy may restrict it. Any thread may scan.
    `released_fields` is None for the own site, which finds identifiers in every metadata field.
    A search of the index raises TimeoutError beyond `time_limit_s`. `postings` caches those of `views`.
    The caller may see only the rows of `snapshots` that pass `share_filter`: see `apply_share_filter`.
    """

    index: VersionIndex
    unfiltered_scan: PreparedScan
    exact: bool
    selection: Selection | None
    snapshots: Snapshots
    views: Mapping[int, TermView]
    readers: Mapping[int, DocumentReader]
    released_fields: frozenset[str] | None
    share_filter: ShareFilter = ()
    time_limit_s: float = math.inf
    postings: tuple[tuple[memoryview, ...], ...] | None = None

    def limit_time(self, time_limit_s: float, max_unindexed_bytes: int) -> "ShardScan | None":
        """Return a scan that has nothing left to prepare, or None if that would index too many new rows."""
        views = self.views.values()
        if (
            sum([part.byte_count for view in views for part in view.list_unbuilt_parts()])
            > max_unindexed_bytes
        ):
            return None
        if (share_filter := self.share_filter) and (
            sum([count_unmatched_bytes(view, share_filter) for view in views]) > max_unindexed_bytes
        ):
            return None
        postings = tuple([view.get_scored_postings() for view in views])
        return replace(self.apply_share_filter(), time_limit_s=time_limit_s, postings=postings)

    def apply_share_filter(self) -> "ShardScan":
        """Return a scan in which the rows that fail `share_filter` are dead, as private ones are."""
        if not self.share_filter:
            return self
        snapshots = {
            shard: select_shared_rows(rows, self.views[shard], self.share_filter)
            for shard, rows in self.snapshots.items()
        }
        scan = self.index.prepare_scan(snapshots, self.exact, self.unfiltered_scan)
        return replace(self, unfiltered_scan=scan, snapshots=snapshots, share_filter=())

    def divide_shards(self, part_count: int) -> "list[ShardScan]":
        """Return scans of disjoint shards, whose hits merge to those of this scan."""
        shards, scan, parts = list(self.snapshots), self.unfiltered_scan, []
        for index in range(min(part_count, len(shards))):
            part_scan = scan._replace(shards=scan.shards[index::part_count])
            snapshots = {shard: self.snapshots[shard] for shard in shards[index::part_count]}
            parts.append(replace(self, unfiltered_scan=part_scan, snapshots=snapshots, postings=None))
        return parts

    def find_hits(self, batch: QueryBatch) -> Steps[BatchHits]:
        """Raises LimitExceededError beyond the read limit."""
        if self.share_filter:
            return (yield from self.apply_share_filter().find_hits(batch))
        selection, requested = self.selection, batch.options.selection
        if selection is None and not batch.identifiers:
            block = yield from self._search_index(self.snapshots, batch, batch.limits)
            return BatchHits(block)
        matcher = RowMatcher(
            selection or _ALL_ROWS,
            self.snapshots,
            self.views,
            self.readers,
            self.released_fields,
            finds_possible_names=True,
        )
        candidates = yield from matcher.select_candidates()
        block = yield from self._rank_rows(matcher, candidates, batch, matcher.selection.listed_hits)
        identifier_blocks, identifier_counts, has_possible_holders = [], [], []
        for index, hashes in enumerate(batch.identifiers):
            holders = yield from matcher.select_holders(candidates, hashes)
            query = batch.slice_queries(index, index + 1)
            listed = matcher.selection.listed_identifier_hits
            identifier_blocks.append((yield from self._rank_rows(matcher, holders, query, listed)))
            identifier_counts.append((yield from self._count_rows(matcher, holders)))
            for possible_hashes in query.possible_identifiers:
                has_possible_holders.append(
                    (yield from matcher.has_possible_holder(candidates, holders, possible_hashes))
                )
        subject_matches = yield from self._describe_subjects(matcher, [block, *identifier_blocks])
        yield from matcher.probe_conditions()
        is_withheld = selection is NO_ROWS
        return BatchHits(
            block,
            identifier_block=join_hit_blocks(identifier_blocks) if identifier_blocks else b"",
            identifier_counts=tuple(identifier_counts),
            field_kinds=self._find_field_kinds(selection) if selection and not is_withheld else (),
            is_withheld=is_withheld,
            is_ungrouped=bool(selection and requested and selection.group_by_case != requested.group_by_case),
            has_possible_holders=tuple(has_possible_holders),
            possible_conditions=tuple(sorted(matcher.possible_conditions)),
            subject_matches=subject_matches,
        )

    def _is_exact(self, selected: Snapshots) -> bool:
        return self.exact or count_live_rows(selected) <= MAX_EXACT_ROWS

    def _describe_subjects(
        self, matcher: RowMatcher, blocks: list[bytes]
    ) -> Steps[dict[str, SubjectMatches] | None]:
        if matcher.subjects is None:
            return None
        rows = list_hit_rows(join_hit_blocks(blocks))
        ids = [self.snapshots[shard].get_id(row).decode() for shard, row in rows]
        return dict(zip(ids, (yield from matcher.subjects.describe_hits(rows)), strict=True))

    def _find_field_kinds(self, selection: Selection) -> tuple[int, ...]:
        shards = self.snapshots.items()
        return tuple(
            reduce(
                operator.or_, [find_field_kinds(self.views[shard], rows, clause) for shard, rows in shards]
            )
            for clause in selection.clauses
        )

    def _count_rows(self, matcher: RowMatcher, snapshots: Snapshots) -> Steps[int]:
        if not matcher.selection.needs_verification:
            return count_live_rows(snapshots)
        match_count = 0
        for shard_row, document in self._read_documents(
            list_live_rows((yield from matcher.narrow_phrases(snapshots)))
        ):
            match_count += matcher.verify_terms(shard_row, document)
            yield
        return match_count

    def _rank_rows(
        self, matcher: RowMatcher, snapshots: Snapshots, batch: QueryBatch, listed: ListedHits | None
    ) -> Steps[bytes]:
        selection = matcher.selection
        if listed is not None:
            snapshots = yield from remove_listed_rows(snapshots, self.views, listed, selection.group_by_case)
        if not snapshots:
            return join_hit_blocks([NO_HITS] * len(batch.limits))
        if not (selection.group_by_case or selection.needs_verification):
            return (yield from self._search_index(snapshots, batch, batch.limits))
        blocks, listed_cases = [], frozenset(listed.cases if listed else ())
        for index in range(len(batch.limits)):
            query = batch.slice_queries(index, index + 1)
            blocks.append((yield from self._rank_verified_rows(matcher, snapshots, query, listed_cases)))
        return join_hit_blocks(blocks)

    def _search_index(self, snapshots: Snapshots, batch: QueryBatch, limits: tuple[int, ...]) -> Steps[bytes]:
        scan, postings, lexical = self.unfiltered_scan, self.postings, None
        if snapshots is not self.snapshots:
            scan, postings = self.index.prepare_scan(snapshots, self._is_exact(snapshots), scan), None
        if batch.scored_terms:
            if postings is None:
                views = [self.views[shard] for shard in snapshots]
                for part in [part for view in views for part in view.list_unbuilt_parts()]:
                    part.get_scored_postings()
                    yield
                postings = tuple([view.get_scored_postings() for view in views])
            lexical = plan_lexical_search(snapshots.values(), postings, batch.scored_terms, limits)
        if not self.exact:
            return scan.search(batch.vectors, limits, lexical, self.time_limit_s)
        blocks = []
        for index, shard in enumerate(scan.shards):
            shard_lexical = lexical and lexical._replace(postings=(lexical.postings[index],))
            blocks.append(scan._replace(shards=(shard,)).search(batch.vectors, limits, lexical=shard_lexical))
            yield
        return merge_hit_blocks(blocks, limits)

    def _rank_verified_rows(
        self, matcher: RowMatcher, snapshots: Snapshots, query: QueryBatch, listed_cases: frozenset[object]
    ) -> Steps[bytes]:
        """Keep the best rows that pass `verify_terms` and, when grouping, are the first of their group."""
        selection, (limit,) = matcher.selection, query.limits
        accepted: dict[object, ShardRow] = {}
        group_read_counts: Counter[object] = Counter()
        unread, depth, read_count = dict(snapshots), max(2 * limit, _MIN_DEPTH), 0
        rejection_count, is_narrowed = 0, False
        while len(accepted) < limit and (
            ranking := list_hit_rows((yield from self._search_index(unread, query, (depth,))))
        ):
            for shard_row, document in self._read_documents(_filter_live_rows(unread, ranking), read_count):
                read_count += 1
                if matcher.verify_terms(shard_row, document):
                    group = _find_group(document) if selection.group_by_case else shard_row
                    if not (selection.group_by_case and group in listed_cases):
                        accepted.setdefault(group, shard_row)
                    if len(accepted) == limit:
                        break
                    group_read_counts[group] += 1
                    if group_read_counts[group] == MAX_READS_PER_CASE:
                        if isinstance(group, Group) and not group.is_own_case:
                            case_ranges = encode_proven_case_ranges([group.case_id])
                            for shard, rows in unread.items():
                                unread[shard] = exclude_cases(self.views[shard], rows, case_ranges)
                                yield
                        else:
                            unread |= _exclude_record(unread, shard_row, document)
                elif not is_narrowed:
                    rejection_count += 1
                    if is_narrowed := is_narrowing_due(unread, rejection_count, len(accepted), limit):
                        unread |= clear_rows(unread) | dict((yield from matcher.narrow_phrases(unread)))
                yield
            else:
                unread = toggle_rows(unread, _filter_live_rows(unread, ranking), -1)
                depth = min(4 * depth, _MAX_DEPTH)
        accepted_rows = toggle_rows(clear_rows(snapshots), accepted.values(), +1)
        return (yield from self._search_index(accepted_rows, query, (limit,)))

    def _read_documents(
        self, rows: Iterable[ShardRow], earlier_count: int = 0
    ) -> Iterator[tuple[ShardRow, Document]]:
        max_read_count = MAX_EXACT_READ_COUNT if self.exact else MAX_READ_COUNT
        for read_count, (shard, row) in enumerate(rows, earlier_count):
            if read_count >= max_read_count:
                raise LimitExceededError(f"a phrase or grouping needs more than {max_read_count} documents")
            yield (shard, row), self.readers[shard].read_documents([row])[0]


def _find_group(document: Document) -> Group | str:
    return get_group(document) or get_record_id(document.id)


def _exclude_record(snapshots: Snapshots, shard_row: ShardRow, chunk: Document) -> dict[int, RowSnapshot]:
    """Return the snapshot of the chunk's shard without its record. A put gives a record consecutive rows."""
    (shard, row), record_id = shard_row, get_record_id(chunk.id)
    rows, first_row = snapshots[shard], row - get_chunk_index(chunk.id)
    last_index = (chunk.chunk_count or 1) - 1
    ends = [(first_row + index, get_record_chunk_id(record_id, index)) for index in (0, last_index)]
    if not all(0 <= end < rows.row_count and rows.get_id(end).decode() == each for end, each in ends):
        # A running restore of release 0.2.0 has scattered the chunks.
        return {shard: remove_hashed_ids(rows, id_hashes.hash_id(record_id), matches_records=True)}
    candidates = rows.find_live_rows(first_row, first_row + last_index + 1).tolist()
    record_rows = [
        (shard, each) for each in candidates if get_record_id(rows.get_id(each).decode()) == record_id
    ]
    return toggle_rows({shard: rows}, record_rows, -1)


def _filter_live_rows(snapshots: Snapshots, rows: Iterable[ShardRow]) -> Iterator[ShardRow]:
    """Each row is checked when it is reached, so later changes of `snapshots` apply."""
    return ((shard, row) for shard, row in rows if snapshots[shard].is_live(row))
