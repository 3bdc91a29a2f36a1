"""One shard's term index: a chain of immutable parts that covers every applied row."""

import errno
import logging
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import accumulate, chain, groupby, pairwise, takewhile
from pathlib import Path
from typing import Protocol

from tenbridge.errors import CorruptionError, UnavailableError
from tenbridge.files import list_matching_paths, remove_temporary_files
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.protocol.indexing_cost import estimate_indexing_cost
from tenbridge.protocol.policy import ShareFilter
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.merge_policy import MIN_SIZE_RATIO, compute_size_ratio, select_merged_segments
from tenbridge.terms.segment import (
    PendingRows,
    Segment,
    StoredRows,
    build_segment,
    load_segment,
    merge_segments,
    save_segments,
)

logger = logging.getLogger(__name__)

Part = Segment | PendingRows

# Searches index less than this themselves, which costs less than a job.
MIN_JOB_BYTES = 12 * 1024
# Consecutive puts share a pending part of up to this size, because every search pays for each part.
MAX_SHARED_PART_BYTES = 4 * 1024
# A replica with more pending rows leaves term searches to its peers.
MAX_PENDING_ROWS = 65_536
# So does one whose pending rows in the store are estimated to be larger.
MAX_STORED_BYTES = 64 * 1024 * 1024
# Writes wait while the pending rows would give more index than this, which takes about 0.15 s to build.
# A table of numbers gives 20 times the index of prose, so a row count alone does not bound that time.
MAX_BACKLOG_BYTES = 8 * 1024 * 1024
# Beyond this, pending rows are read from the store again instead of being held in memory.
MAX_HELD_BYTES = 64 * 1024 * 1024
# A segment below both stays in memory, and is built again after a restart.
MIN_FILE_ROWS = 1_024
MIN_FILE_BYTES = 1024 * 1024
# A build merges at most this much itself, so that no long merge delays the next build.
MAX_BUILD_MERGE_BYTES = 16 * 1024 * 1024
MAX_MERGE_BYTES = 2 * 1024**3
MAX_DEAD_SHARE = 0.3
# For a caller that does not measure its rate of writes. It gives a size ratio of 4.
ASSUMED_ROWS_PER_S = 250.0
ROWS_PER_STORED_PART = 1_024
# Until a build has read stored rows.
ASSUMED_BYTES_PER_ROW = 512


class RowSource(Protocol):
    @property
    def rows(self) -> RowSnapshot: ...

    def open_reader(self) -> DocumentReader: ...


@dataclass(frozen=True, slots=True)
class TermJob:
    """A call blocks, and returns the segment that replaces some parts in the rows [start, stop)."""

    start: int
    stop: int
    function: Callable[[], Segment]

    def __call__(self) -> Segment:
        return self.function()


class TermView:
    """Finds every row that was live when the view was taken. Safe to use from any thread."""

    def __init__(self, parts: tuple[Part, ...]) -> None:
        self.parts = parts
        self.pending_parts = [part for part in parts if isinstance(part, PendingRows)]
        self.pending_row_count = self.pending_bytes = self.stored_bytes = 0
        self.has_stored_rows = False
        for part in self.pending_parts:
            self.pending_row_count += part.stop - part.start
            self.pending_bytes += part.byte_count
            if isinstance(part, StoredRows):
                self.stored_bytes += part.byte_count
                self.has_stored_rows = True
        # The last argument and result of `select_shared_rows`.
        self.shared_rows: dict[ShareFilter, tuple[RowSnapshot, RowSnapshot]] = {}
        self._segments: tuple[memoryview, ...] | None = None
        self._scored_postings: tuple[memoryview, ...] | None = None

    @property
    def is_searchable(self) -> bool:
        return self.pending_row_count <= MAX_PENDING_ROWS and self.stored_bytes <= MAX_STORED_BYTES

    def get_segments(self) -> tuple[memoryview, ...]:
        if self._segments is None:
            self._segments = tuple([part.get_segment().content for part in self.parts])
        return self._segments

    def list_unbuilt_parts(self) -> Sequence[PendingRows]:
        """Return the rows that `get_scored_postings` would have to index first."""
        if self._scored_postings is not None:
            return ()
        return [part for part in self.pending_parts if not part.has_scored_postings]

    def get_scored_postings(self) -> tuple[memoryview, ...]:
        if self._scored_postings is None:
            self._scored_postings = tuple([part.get_scored_postings() for part in self.parts])
        return self._scored_postings


class ShardTerms:
    """`__init__` and jobs block. One thread calls all other methods.

    One build and one merge may run at a time. Each is then planned with the other as `running_job`.
    Rows are immutable, so a segment stays valid across restarts and snapshots. Any row range without a valid
    file is pending, and is indexed from the store.
    """

    def __init__(
        self,
        directory: Path,
        source: RowSource,
        is_replicated: bool = True,
        on_damage: Callable[[], object] = lambda: None,
    ) -> None:
        """Any thread may call `on_damage`, after which `plan_job` replaces a segment."""
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self._source = source
        self._on_damage = on_damage
        # Called when the view of unchanged rows is replaced.
        self.on_change: Callable[[], None] = lambda: None
        self._view = TermView(())
        self._stop = 0
        # The indexing cost of each part whose records are in memory.
        self._held_parts: dict[PendingRows, int] = {}
        self._held_bytes = self._held_cost = 0
        # Those of the last part, while further puts may join it.
        self._shared_records: Sequence[bytes] = ()
        self._index_bytes_per_row = 0.0
        # The size of the stored records that the last build has read.
        self.stored_bytes_per_row = ASSUMED_BYTES_PER_ROW
        for segment in sorted(
            _load_segments(directory, on_damage), key=lambda each: (each.start, -each.stop)
        ):
            # After a crash, the store can be behind the segments until it has replayed the log. A shard's
            # only replica may have lost that part of its log, and then assigns the same rows again.
            is_trusted = is_replicated or not _is_newer(segment, source.rows)
            if is_trusted and self._stop <= segment.start <= max(self._stop, source.rows.row_count):
                self._cover_stored_rows(segment.start)
                self._append_parts([segment])
            elif segment.path is not None:
                segment.path.unlink()

    def get_view(self) -> TermView:
        """Return the view that belongs to the source's present `rows`."""
        self._cover_stored_rows(self._source.rows.row_count)
        return self._view

    def add_records(self, first_row: int, records: Sequence[bytes]) -> None:
        """Take note of the rows that the source is about to publish."""
        start, stop = max(self._stop, first_row), first_row + len(records)
        if start >= stop or self._held_bytes >= MAX_HELD_BYTES:
            return
        self._cover_stored_rows(start)
        part_records, parts = records[start - first_row :], self._view.parts
        byte_count, cost = sum(map(len, part_records)), estimate_indexing_cost(part_records)
        self._held_bytes += byte_count
        self._held_cost += cost
        if (
            self._shared_records
            and byte_count + (last := self._view.pending_parts[-1]).byte_count <= MAX_SHARED_PART_BYTES
        ):
            cost += self._held_parts.pop(last)
            part_records, parts = [*self._shared_records, *part_records], parts[:-1]
            start, byte_count = last.start, byte_count + last.byte_count
        part = PendingRows(start, stop, byte_count, lambda: (range(start, stop), part_records))
        self._held_parts[part] = cost
        self._view, self._stop, self._shared_records = TermView((*parts, part)), stop, part_records

    def is_falling_behind(self) -> bool:
        """Return whether writes should wait for the builds. A replica that rebuilds its index delays none."""
        row_count = self._view.pending_row_count
        if row_count > MAX_PENDING_ROWS // 2:
            return self._view.is_searchable
        return row_count * self._index_bytes_per_row > MAX_BACKLOG_BYTES and self.is_build_due()

    def count_backlog_bytes(self) -> int:
        """Return the cost of the new rows that await a job, unless this replica rebuilds its index."""
        return self._held_cost if self._view.is_searchable and self.is_build_due() else 0

    def is_build_due(self) -> bool:
        return self._view.has_stored_rows or self._view.pending_bytes >= MIN_JOB_BYTES

    def plan_job(
        self, purged_rows: RowSnapshot | None = None, rows_per_s: float = ASSUMED_ROWS_PER_S
    ) -> TermJob | None:
        """Return the next job of a caller that runs one at a time, or None.

        With `purged_rows`, the jobs drop the rows that are dead in it. `rows_per_s` is the rate of writes.
        """
        return (
            (self.plan_merge(rows_per_s) if purged_rows is None else None)
            or self.plan_build(rows_per_s, purged_rows=purged_rows)
            or self.plan_compaction(purged_rows=purged_rows)
        )

    def plan_build(
        self,
        rows_per_s: float,
        running_job: TermJob | None = None,
        purged_rows: RowSnapshot | None = None,
        is_forced: bool = False,
    ) -> TermJob | None:
        """Return a job that indexes pending rows. With `is_forced`, they need not be many."""
        if not self._prepare_planning(running_job, purged_rows):
            return None
        view = self._view
        pending = view.pending_parts
        if not pending or not (
            (is_forced or self.is_build_due())
            if purged_rows is None
            else pending[0].start < purged_rows.row_count
        ):
            return None
        index = view.parts.index(pending[0])
        run = pending[: len(list(takewhile(lambda part: isinstance(part, PendingRows), view.parts[index:])))]
        runs = _list_segment_runs(view.parts[:index], running_job)
        earlier = runs[-1] if runs and runs[-1][-1].stop == run[0].start else []
        earlier = earlier[len(earlier) - _count_fitting_segments(earlier) :]
        self._shared_records = ()
        function = partial(
            self._build_rows, earlier, run, self._source.rows, self._get_size_ratio(rows_per_s)
        )
        return TermJob((earlier or run)[0].start, run[-1].stop, function)

    def plan_merge(
        self, rows_per_s: float, running_job: TermJob | None = None, max_bytes: float = math.inf
    ) -> TermJob | None:
        """Return a job that joins segments of at most `max_bytes` in all."""
        if not self._prepare_planning(running_job, None):
            return None
        size_ratio, max_bytes = self._get_size_ratio(rows_per_s), min(max_bytes, MAX_MERGE_BYTES)
        for run in _list_segment_runs(self._view.parts, running_job):
            if len(segments := select_merged_segments(run, size_ratio, max_bytes)) > 1:
                return self._create_merge(segments)
        return None

    def plan_compaction(
        self,
        running_job: TermJob | None = None,
        purged_rows: RowSnapshot | None = None,
        max_bytes: float = math.inf,
    ) -> TermJob | None:
        """Return a merge that renews one stale or outdated segment. This counts the bits of the shard."""
        if not self._prepare_planning(running_job, purged_rows):
            return None
        for run in _list_segment_runs(self._view.parts, running_job):
            for segment in run:
                if len(segment.content) <= max_bytes and _is_stale(segment, self._source.rows, purged_rows):
                    return self._create_merge([segment])
        return None

    def install_segment(self, segment: Segment) -> list[Part]:
        """Return the replaced parts for `remove_files`. Earlier views keep their mappings."""
        parts = self._view.parts
        before = [part for part in parts if part.stop <= segment.start]
        after = [part for part in parts if part.start >= segment.stop]
        replaced = list(parts[len(before) : len(parts) - len(after)])
        if isinstance(last := replaced[-1], StoredRows):
            if segment.stop < last.stop:
                after.insert(0, last.create_remainder(segment.stop))
            self.stored_bytes_per_row = last.measured_bytes_per_row or self.stored_bytes_per_row
            for part in after:
                if isinstance(part, StoredRows):
                    part.estimate_size(self.stored_bytes_per_row)
        self._view = TermView((*before, segment, *after))
        for part in self._held_parts.keys() & replaced:
            del self._held_parts[part]
        self._held_cost = sum(self._held_parts.values())
        self._held_bytes = sum(part.byte_count for part in self._held_parts)
        self.on_change()
        return replaced

    def remove_files(self, replaced: list[Part], segment: Segment) -> None:
        """Blocks."""
        for part in replaced:
            if isinstance(part, Segment) and part.path is not None and part.path != segment.path:
                part.path.unlink(missing_ok=True)

    def _append_parts(self, parts: Sequence[Part]) -> None:
        self._view = TermView((*self._view.parts, *parts))
        self._stop, self._shared_records = parts[-1].stop, ()

    def _cover_stored_rows(self, stop: int) -> None:
        if self._stop < stop:
            self._append_parts(self._list_stored_parts(self._stop, stop))

    def _list_stored_parts(self, first_row: int, stop: int) -> list[StoredRows]:
        snapshot, reader, parts = self._source.rows, self._source.open_reader(), []
        for start, part_stop in pairwise([*range(first_row, stop, ROWS_PER_STORED_PART), stop]):
            live_rows = snapshot.find_live_rows(start, part_stop)
            parts.append(StoredRows(start, part_stop, reader, live_rows, self.stored_bytes_per_row))
        return parts

    def _prepare_planning(self, running_job: TermJob | None, purged_rows: RowSnapshot | None) -> bool:
        """Return whether the view covers exactly the source's rows."""
        row_count = self._source.rows.row_count
        if self._stop > row_count:
            if purged_rows is not None:
                raise UnavailableError(f"row_count={row_count} is behind the term index; replay is running")
            return False
        self._discard_damaged_segments(running_job)
        self._cover_stored_rows(row_count)
        return True

    def _get_size_ratio(self, rows_per_s: float) -> float:
        view = self._view
        is_loading = view.pending_row_count >= ROWS_PER_STORED_PART or view.stored_bytes > MAX_BACKLOG_BYTES
        return compute_size_ratio(math.inf if is_loading else rows_per_s)

    def _create_merge(self, segments: Sequence[Segment]) -> TermJob:
        """The rows of an outdated segment are read from the store."""
        rows, parts = self._source.rows, list[Part]()
        for each in segments:
            parts += self._list_stored_parts(each.start, each.stop) if each.is_outdated else [each]
        return TermJob(
            segments[0].start,
            segments[-1].stop,
            lambda: self._merge_segments(_build_parts(parts, rows), rows),
        )

    def _discard_damaged_segments(self, running_job: TermJob | None) -> None:
        for part in chain(*_list_segment_runs(self._view.parts, running_job)):
            if part.path is not None and part.is_damaged:
                logger.warning("discarding the corrupt term segment path=%s", part.path)
                parts, index = self._view.parts, self._view.parts.index(part)
                stored_parts = self._list_stored_parts(part.start, part.stop)
                part.path.unlink(missing_ok=True)
                self._view = TermView((*parts[:index], *stored_parts, *parts[index + 1 :]))
                self.on_change()

    def _build_rows(
        self, earlier: list[Segment], run: list[PendingRows], rows: RowSnapshot, size_ratio: float
    ) -> Segment:
        segment = build_segment(run, in_background=True)
        self._index_bytes_per_row = len(segment.content) / (segment.stop - segment.start)
        segments = select_merged_segments([*earlier, segment], size_ratio, MAX_BUILD_MERGE_BYTES)
        return self._merge_segments(segments, rows)

    def _merge_segments(self, segments: Sequence[Segment], rows: RowSnapshot) -> Segment:
        size = sum(len(segment.content) for segment in segments)
        if segments[-1].stop - segments[0].start < MIN_FILE_ROWS and size < MIN_FILE_BYTES:
            return merge_segments(segments, rows)
        return save_segments(self._directory, segments, rows, self._on_damage)


def _list_segment_runs(parts: Sequence[Part], running_job: TermJob | None) -> list[list[Segment]]:
    """Return the runs of consecutive segments outside the rows of `running_job`."""

    def is_available(part: Part) -> bool:
        is_reserved = running_job is not None and running_job.start <= part.start < running_job.stop
        return isinstance(part, Segment) and not is_reserved

    return [[part.get_segment() for part in run] for is_run, run in groupby(parts, is_available) if is_run]


def _build_parts(parts: Sequence[Part], rows: RowSnapshot) -> list[Segment]:
    """Return segments for consecutive `parts`. Pending rows are indexed and merged in memory."""
    segments: list[Segment] = []
    for is_pending, run in groupby(parts, lambda part: isinstance(part, PendingRows)):
        built: list[Segment] = []
        for segment in chain.from_iterable(map(_build_part, run)):
            built.append(segment)
            if (
                is_pending
                and len(due := select_merged_segments(built, MIN_SIZE_RATIO, MAX_BUILD_MERGE_BYTES)) > 1
            ):
                built[-len(due) :] = [merge_segments(due, rows)]
        segments += built
    return segments


def _build_part(part: Part) -> Iterator[Segment]:
    while isinstance(part, StoredRows):
        yield (segment := build_segment([part], in_background=True))
        if segment.stop == part.stop:
            return
        part = part.create_remainder(segment.stop)
    yield part.get_segment()


def _count_fitting_segments(segments: Sequence[Segment]) -> int:
    """Return how many of the last `segments` a build could merge."""
    current_segments = takewhile(lambda segment: not segment.is_outdated, reversed(segments))
    sizes = accumulate(len(segment.content) for segment in current_segments)
    return sum(size <= MAX_BUILD_MERGE_BYTES for size in sizes)


def _is_newer(segment: Segment, rows: RowSnapshot) -> bool:
    """Return whether `segment` reflects a put or a delete that `rows` does not."""
    return (
        segment.stop > rows.row_count
        or count_set_bits(rows.liveness, segment.start, segment.stop) > segment.stored_count
    )


def _is_stale(segment: Segment, rows: RowSnapshot, purged_rows: RowSnapshot | None) -> bool:
    """A segment that reaches beyond `purged_rows` was written later, and so lacks the rows dead in it."""
    if purged_rows is None:
        live_count = count_set_bits(rows.liveness, segment.start, segment.stop)
        return segment.is_outdated or live_count < (1 - MAX_DEAD_SHARE) * segment.stored_count
    return (
        segment.stop <= purged_rows.row_count
        and count_set_bits(purged_rows.liveness, segment.start, segment.stop) < segment.stored_count
    )


def _load_segments(directory: Path, on_damage: Callable[[], object]) -> list[Segment]:
    remove_temporary_files(directory)
    segments = []
    for path in filter(Path.is_file, list_matching_paths(directory, r"\d+-\d+\.terms\d+")):
        try:
            segments.append(load_segment(path, on_damage))
        except (CorruptionError, OSError) as error:
            if isinstance(error, OSError) and error.errno != errno.EIO:
                raise
            logger.warning("discarding the file %s: %s", path, error)
            path.unlink()
    return segments
