"""All vectors and search structures that one node holds for one model."""

import logging
import math
import secrets
from collections.abc import Callable, Mapping, Sequence
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError, InvalidRequestError
from tenbridge.files import list_matching_paths, remove_temporary_files
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.index.calibration import CALIBRATED_RANK, SECONDS_PER_EXACT_COMPONENT
from tenbridge.index.column import VectorColumn
from tenbridge.index.hybrid import LexicalArguments
from tenbridge.index.jobs import IndexJob, ShardRange
from tenbridge.index.planning import SegmentUsage, choose_rebuild, choose_rebuild_level, compute_tail_limit
from tenbridge.index.segment import Segment, SegmentHeader, get_segment_path, open_segment
from tenbridge.index.segment_shards import open_segment_for_shards
from tenbridge.storage.rows import RowSnapshot

logger = logging.getLogger(__name__)

# After the first build and two that catch up, further builds do not shorten the tail while writes continue.
_CATCH_UP_JOB_COUNT = 3
_WRITE_IDLE_S = 2.0
# A search of segments costs as much again for this many hits beyond CALIBRATED_RANK.
_HITS_PER_QUERY_COST = 25
# Fewer rows lower the k-th score, so more lists are probed. The measured cost follows this power of the share
# of live rows, and is about the same for one shard as for all.
_LIVE_SHARE_EXPONENT = -0.4
# An exact scan of scattered rows costs this many times more per row than one of consecutive rows.
_SCATTERED_ROW_FACTOR = 3
# The share of the misses that the recall target allows, which the estimates of a hybrid search may spend.
_HYBRID_MISS_SHARE = 0.5


class InvalidVectorError(Exception):
    """A row of the searched snapshot has a damaged vector, or has since died and been erased."""

    def __init__(self, shard: int, row: int) -> None:
        super().__init__(f"the vector of shard={shard} and row={row} does not match its checksum")
        self.shard, self.row = shard, row


class _SegmentChain:
    """Segments that cover consecutive row ranges of every shard. Immutable, so any thread may read it."""

    def __init__(self, shards: Sequence[int], segments: Sequence[Segment]) -> None:
        headers = [segment.header for segment in segments]
        self.segments = tuple(segments)
        self.views = tuple(segment.view for segment in segments)
        self.stops = headers[-1].stops if headers else dict.fromkeys(shards, 0)
        self.stored_counts = {
            shard: sum(header.stored_counts[shard] for header in headers) for shard in shards
        }
        self.search_seconds = sum(header.search_seconds for header in headers)


class PreparedScan(NamedTuple):
    """Everything that searches of the same snapshots share. Any thread may use it."""

    shards: tuple[scan.ShardView, ...]
    segments: tuple[scan.SegmentView, ...]
    seconds_per_query: float
    # The part of that for the rows that are scanned exactly.
    exact_seconds_per_query: float
    dimension: int
    # Later segments lack the rows that have died since the snapshots.
    chain: _SegmentChain
    # The share of the hits that a hybrid search may miss, in addition to those that the segments miss.
    miss_share: float

    def search(
        self,
        queries: bytes | memoryview,
        limits: tuple[int, ...],
        lexical: LexicalArguments | None = None,
        time_limit_s: float = math.inf,
    ) -> bytes:
        """Like `VersionIndex.search`, for the bytes of float32 `queries`.

        Raises TimeoutError instead of exceeding `time_limit_s`. A vector search cannot be interrupted, so it
        starts only if its expected time fits.
        """
        arguments = self.list_arguments(queries, limits, lexical, time_limit_s)
        try:
            return scan.search(*arguments)[0]
        except ValueError as error:
            raise InvalidRequestError(str(error)) from error
        except LookupError as error:
            raise InvalidVectorError(*error.args) from None

    def list_arguments(
        self,
        queries: bytes | memoryview,
        limits: tuple[int, ...],
        lexical: LexicalArguments | None,
        time_limit_s: float,
    ) -> tuple[Any, ...]:
        """Return the arguments of the native search. Raises TimeoutError, as `search` describes."""
        if lexical is None and self.estimate_seconds(limits) > time_limit_s:
            raise TimeoutError(f"the search needs more than time_limit_s={time_limit_s}")
        shards, segments, seconds, exact_seconds, dimension, _, miss_share = self
        options = seconds - exact_seconds, exact_seconds, miss_share, time_limit_s
        return (shards, segments, queries, dimension, limits, lexical, *options)

    def estimate_seconds(self, limits: Sequence[int], segment_factor: float = 1.0) -> float:
        """`seconds_per_query` applies to limits up to CALIBRATED_RANK, and to any limit of an exact scan."""
        extra_hit_count = max(sum(limits) - CALIBRATED_RANK * len(limits), 0) if self.segments else 0
        segment_seconds = segment_factor * (self.seconds_per_query - self.exact_seconds_per_query)
        return (segment_seconds + self.exact_seconds_per_query) * (
            len(limits) + extra_hit_count / _HITS_PER_QUERY_COST
        )


class VersionIndex:
    """`__init__` blocks. Methods are quick and for one thread, unless they say otherwise."""

    def __init__(self, directory: Path, dimension: int, shards: Sequence[int], recall_target: float) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        remove_temporary_files(directory)
        # Called when segments change or vectors are erased, which outdates every `PreparedScan`.
        self.on_change: Callable[[], None] = lambda: None
        # Cleared by whoever syncs the files. An earlier process may have left unsynced writes too.
        self.has_unsynced_writes = True
        self._directory = directory
        self._dimension = dimension
        self._recall_target = recall_target
        self._seconds_per_row = dimension * SECONDS_PER_EXACT_COMPONENT
        self._shards = sorted(shards)
        self._columns = {shard: VectorColumn(directory, shard, dimension) for shard in self._shards}
        self._chain = _SegmentChain(self._shards, ())
        self._installed_job_count = 0
        self._last_write_time = -math.inf
        while self._load_segment(len(self._chain.segments)):
            pass
        self._remove_unused_segments()

    @property
    def indexed_row_count(self) -> int:
        """The number of rows in segments, including those that have died since."""
        return sum(self._chain.stored_counts.values())

    @property
    def has_outdated_segment(self) -> bool:
        """Its codebook may reflect dead rows of a shard that is on another node."""
        return any(segment.header.is_outdated for segment in self._chain.segments)

    @property
    def segment_headers(self) -> list[SegmentHeader]:
        return [segment.header for segment in self._chain.segments]

    def discard_newer_segments(self, snapshots: Mapping[int, RowSnapshot]) -> None:
        """Remove the first segment that reflects a write unknown to `snapshots`, and all later ones."""
        segments = takewhile(lambda segment: not _is_newer(segment, snapshots), self._chain.segments)
        self._set_segments(list(segments))
        self._remove_unused_segments()

    def discard_segments(self) -> None:
        self._set_segments(())
        self._remove_unused_segments()

    def write_vectors(self, shard: int, rows: NDArray[np.int64], vectors: NDArray[np.float16]) -> None:
        """Store the vectors of ascending `rows`. A row that has a vector keeps it."""
        self._columns[shard].write_vectors(rows, vectors)
        self._last_write_time, self.has_unsynced_writes = read_clock(), True

    def commit_vectors(
        self, shard: int, snapshot: RowSnapshot, start: int, checksums: NDArray[np.uint32]
    ) -> int:
        """Add the rows of `write_uncommitted_vectors` that are still missing, and return their number."""
        self._last_write_time, self.has_unsynced_writes = read_clock(), True
        return self._columns[shard].commit_vectors(snapshot, start, checksums)

    def reserve_rows(self, shard: int, row_count: int) -> None:
        self._columns[shard].reserve_rows(row_count)

    def append_vectors(self, shard: int, first_row: int, vectors: NDArray[np.float16]) -> None:
        """Like `write_vectors`, for consecutive rows."""
        self._columns[shard].append_vectors(first_row, vectors)
        self._last_write_time, self.has_unsynced_writes = read_clock(), True

    def read_vectors(
        self, shard: int, rows: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], NDArray[np.float16]]:
        """Return those of `rows` that have an intact vector, and their vectors."""
        return self._columns[shard].read_vectors(rows)

    def erase_vectors(self, shard: int, rows: NDArray[np.int64]) -> None:
        """Overwrite the vectors of dead `rows` with zeros."""
        self._columns[shard].erase_vectors(rows)
        self.on_change()

    def free_dead_rows(self, shard: int, snapshot: RowSnapshot) -> None:
        """Free the disk blocks of erased rows. Blocks, and is thread-safe."""
        self._columns[shard].free_dead_rows(snapshot)

    def discard_vectors(self, shard: int, rows: NDArray[np.int64]) -> None:
        """Make corrupt `rows` missing, so that they can be written again."""
        self._columns[shard].remap_vectors()
        self.erase_vectors(shard, rows)

    def find_missing_rows(
        self, shard: int, snapshot: RowSnapshot, start: int, stop: int
    ) -> NDArray[np.int64]:
        """Return the live rows in [start, stop) that have no vector."""
        return self._columns[shard].find_missing_rows(snapshot, start, stop)

    def find_first_missing_row(self, shard: int, snapshot: RowSnapshot, start: int) -> int | None:
        return self._columns[shard].find_first_missing_row(snapshot, start)

    def find_corrupt_rows(self, shard: int, start: int, stop: int) -> NDArray[np.int64]:
        """Thread-safe, but from another thread a row that is being written may be reported too."""
        return self._columns[shard].find_corrupt_rows(start, stop)

    def count_missing_rows(self, shard: int, snapshot: RowSnapshot) -> int:
        return self._columns[shard].count_missing_rows(snapshot)

    def is_complete(self, shard: int, snapshot: RowSnapshot) -> bool:
        """Return whether every live row has a vector. Constant time while `snapshot` is unchanged."""
        return self._columns[shard].is_complete(snapshot)

    def plan_job(
        self, snapshots: Mapping[int, RowSnapshot], purge: bool = False, merges: Sequence[IndexJob] = ()
    ) -> IndexJob | None:
        """Return the next build, or None. `purge` drops every dead row from the segments.

        No job but `merges` may be running, and none at all during a purge. The new segment leaves out any
        shard that is absent from `snapshots` or incomplete; the rows that it replaces return to that shard's
        tail. The caller must install the job, or remove its `output_path`.
        """
        complete = {shard: rows for shard, rows in snapshots.items() if self.is_complete(shard, rows)}
        snapshots = snapshots if purge else complete
        if any(snapshot.row_count < self._chain.stops[shard] for shard, snapshot in snapshots.items()):
            return None  # After a restart, the shard is still replaying entries that the segments cover.
        usage = [_measure_usage(segment, snapshots) for segment in self._chain.segments]
        tail_count = self._count_tail_rows(complete)
        if purge:
            level, is_merge = choose_rebuild_level(usage, tail_count, purge), False
        else:
            first_level = max((self._find_level(job) + job.merged_count for job in merges), default=0)
            rebuild = choose_rebuild(usage, tail_count, min(first_level, len(usage)), len(merges))
            level, is_merge = rebuild or (None, False)
        if level is None:
            return None
        return self._create_job(level, complete, is_merge)

    def plan_new_shards(self, snapshots: Mapping[int, RowSnapshot]) -> IndexJob:
        """Like `plan_job`, for a further segment of `snapshots`, which are complete and in no segment."""
        return self._create_job(len(self._chain.segments), snapshots, is_merge=False)

    def has_segment(self, shard: int) -> bool:
        return self._chain.stops[shard] > 0

    def _create_job(self, level: int, snapshots: Mapping[int, RowSnapshot], is_merge: bool) -> IndexJob:
        ranges = []
        for shard, start in self._get_starts(level).items():
            if (snapshot := snapshots.get(shard)) is None:
                ranges.append(ShardRange(shard, start, start, b""))
            else:
                stop = self._chain.stops[shard] if is_merge else snapshot.row_count
                liveness = snapshot.liveness[start >> 3 : (stop + 7) >> 3].tobytes()
                ranges.append(
                    ShardRange(shard, start, stop, liveness, snapshot.row_count - snapshot.live_count)
                )
        output_name = f"build-{secrets.token_hex(8)}.tmp"
        (self._directory / output_name).touch(0o600)
        return IndexJob(
            str(self._directory),
            self._dimension,
            self._recall_target,
            level,
            tuple(ranges),
            output_name,
            len(self._chain.segments) - level if is_merge else 0,
        )

    def holds_dead_rows(self, snapshots: Mapping[int, RowSnapshot]) -> bool:
        """Return whether a segment may hold the code of a row that is dead in `snapshots`."""
        if any(snapshot.row_count < self._chain.stops[shard] for shard, snapshot in snapshots.items()):
            return True
        usages = (_measure_usage(segment, snapshots) for segment in self._chain.segments)
        return self.has_outdated_segment or any(usage.live_count < usage.stored_count for usage in usages)

    def measure_tail(self, snapshots: Mapping[int, RowSnapshot]) -> tuple[int, float]:
        """Return the number of rows in no segment, and the seconds that their scan adds to a query."""
        row_count = sum(
            [max(rows.row_count - self._chain.stops[shard], 0) for shard, rows in snapshots.items()]
        )
        return row_count, row_count * self._seconds_per_row

    def is_indexed(self, snapshots: Mapping[int, RowSnapshot]) -> bool:
        """Return whether the tail is small, or as small as builds can keep it under ongoing writes."""
        tail_limit = compute_tail_limit(sum(snapshot.live_count for snapshot in snapshots.values()))
        is_writing = read_clock() - self._last_write_time < _WRITE_IDLE_S
        return self._count_tail_rows(snapshots) < 4 * tail_limit or (
            is_writing and self._installed_job_count >= _CATCH_UP_JOB_COUNT
        )

    def load_job_output(self, job: IndexJob) -> Segment:
        """Read the segment that `run_index_job` wrote, and take the page faults of its vectors.

        Blocks, and is thread-safe. Raises CorruptionError.
        """
        segment = open_segment(job.output_path)
        for item in job.ranges:
            self._columns[item.shard].touch_rows(item.start, item.stop)
        return segment

    def touch_vectors(self, snapshots: Mapping[int, RowSnapshot]) -> None:
        """Mark the vectors' pages as used, and read those that were evicted. Blocks, and is thread-safe."""
        for shard, snapshot in snapshots.items():
            self._columns[shard].touch_rows(0, snapshot.row_count)

    def install_job(self, job: IndexJob, segment: Segment | None = None) -> None:
        """Start searching `segment`, the result of `load_job_output`. Without it, this call blocks."""
        segment = segment or self.load_job_output(job)
        # While the replaced files are open, unlinking them does not free their pages in this thread.
        replaced_chain = self._chain
        level = self._find_level(job)
        job.output_path.replace(get_segment_path(self._directory, level))
        self.has_unsynced_writes = True
        try:
            if self._replace_segments(level, segment):
                self._installed_job_count += 1
                if job.merged_count:
                    self._move_segments(replaced_chain.segments, level + job.merged_count)
        finally:
            self._remove_unused_segments()
        del replaced_chain

    def search(
        self,
        snapshots: Mapping[int, RowSnapshot],
        queries: NDArray[np.float32],
        limits: Sequence[int],
        exact: bool,
    ) -> bytes:
        """Return one hit block with the best `limits[i]` live rows of `snapshots` for `queries[i]`.

        Thread-safe. Raises InvalidVectorError.
        """
        queries = np.ascontiguousarray(queries, np.float32)
        return self.prepare_scan(snapshots, exact).search(queries.data, tuple(limits))

    def prepare_scan(
        self, snapshots: Mapping[int, RowSnapshot], exact: bool, parent: PreparedScan | None = None
    ) -> PreparedScan:
        """`snapshots` are current, or are selections from those of `parent`."""
        chain = self._chain if parent is None else parent.chain
        views = tuple([self._columns[shard].get_view(snapshot) for shard, snapshot in snapshots.items()])
        segments, seconds, exact_seconds = self._choose_segments(chain, snapshots, exact)
        miss_share = _HYBRID_MISS_SHARE * (1 - self._recall_target) if segments else 0
        return PreparedScan(views, segments, seconds, exact_seconds, self._dimension, chain, miss_share)

    def close(self) -> None:
        for column in self._columns.values():
            column.close()

    def _choose_segments(
        self, chain: _SegmentChain, snapshots: Mapping[int, RowSnapshot], exact: bool
    ) -> tuple[tuple[scan.SegmentView, ...], float, float]:
        """Return the segments to search, or none if an exact scan is cheaper, and `PreparedScan`'s costs."""
        row_count = live_count = stored_count = tail_count = 0
        for shard, snapshot in snapshots.items():
            row_count += snapshot.row_count
            live_count += snapshot.live_count
            stored_count += chain.stored_counts[shard]
            tail_count += snapshot.row_count - chain.stops[shard]
        dead_share = 1 - live_count / max(row_count, 1)
        exact_seconds = live_count * self._seconds_per_row * (1 + (_SCATTERED_ROW_FACTOR - 1) * dead_share)
        if exact or self._recall_target == 1 or not stored_count or not live_count:
            return (), exact_seconds, exact_seconds
        live_share = live_count / (stored_count + max(tail_count, 0))
        seconds: float = chain.search_seconds * live_share**_LIVE_SHARE_EXPONENT
        tail_seconds = tail_count * live_share * self._seconds_per_row
        if seconds + tail_seconds < exact_seconds:
            return chain.views, seconds + tail_seconds, tail_seconds
        return (), exact_seconds, exact_seconds

    def _count_tail_rows(self, snapshots: Mapping[int, RowSnapshot]) -> int:
        return sum(
            count_set_bits(snapshot.liveness, self._chain.stops[shard], snapshot.row_count)
            for shard, snapshot in snapshots.items()
        )

    def _get_starts(self, level: int) -> dict[int, int]:
        return _SegmentChain(self._shards, self._chain.segments[:level]).stops

    def _find_level(self, job: IndexJob) -> int:
        """Return the present level of the job's first row, which merges below it may have lowered."""
        starts = {item.shard: item.start for item in job.ranges}
        levels = range(min(job.level, len(self._chain.segments)), -1, -1)
        return next((level for level in levels if self._get_starts(level) == starts), job.level)

    def _move_segments(self, earlier_segments: Sequence[Segment], first_level: int) -> None:
        """Continue the chain with `earlier_segments[first_level:]`. A crash leaves their rows in the tail."""
        for old_level, segment in enumerate(earlier_segments[first_level:], first_level):
            level = len(self._chain.segments)
            get_segment_path(self._directory, old_level).replace(get_segment_path(self._directory, level))
            if not self._replace_segments(level, segment):
                return

    def _load_segment(self, level: int) -> bool:
        try:
            segment = open_segment_for_shards(get_segment_path(self._directory, level), self._shards)
        except FileNotFoundError:
            return False
        except (CorruptionError, OSError) as error:
            logger.warning("discarding a segment: %s", error)
            return False
        return self._replace_segments(level, segment)

    def _replace_segments(self, level: int, segment: Segment) -> bool:
        """Replace the segments from `level` on by `segment`, if it continues the lower levels."""
        if segment.header.starts != self._get_starts(level) or segment.header.dimension != self._dimension:
            return False
        self._set_segments((*self._chain.segments[:level], segment))
        return True

    def _set_segments(self, segments: Sequence[Segment]) -> None:
        self._chain = _SegmentChain(self._shards, segments)
        self.on_change()

    def _remove_unused_segments(self) -> None:
        used = {get_segment_path(self._directory, level) for level in range(len(self._chain.segments))}
        for path in set(list_matching_paths(self._directory, r"level-\d+\.segment")) - used:
            path.unlink()


def _is_newer(segment: Segment, snapshots: Mapping[int, RowSnapshot]) -> bool:
    if any(snapshot.row_count < segment.header.stops[shard] for shard, snapshot in snapshots.items()):
        return True
    usage = _measure_usage(segment, snapshots)
    return usage.live_count > usage.stored_count


def _measure_usage(segment: Segment, snapshots: Mapping[int, RowSnapshot]) -> SegmentUsage:
    """The stored rows of a shard without a snapshot count as live."""
    header = segment.header
    live_counts = header.stored_counts | {
        shard: count_set_bits(snapshot.liveness, header.starts[shard], header.stops[shard])
        for shard, snapshot in snapshots.items()
    }
    return SegmentUsage(sum(header.stored_counts.values()), sum(live_counts.values()), header.is_outdated)
