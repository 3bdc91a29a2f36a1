"""All vectors and search structures that one node holds for one model."""

import logging
import math
from collections.abc import Mapping, Sequence
from itertools import count
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError, InvalidRequestError
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.index.column import VectorColumn
from tenbridge.index.jobs import IndexJob
from tenbridge.index.planning import SegmentUsage, choose_rebuild_level
from tenbridge.index.segment import Segment, get_segment_path
from tenbridge.storage.rows import RowSnapshot

logger = logging.getLogger(__name__)

_TAIL_LIMIT = 2048  # Rows per shard; an exact scan of fewer costs about as much as one faiss call.
_CATCH_UP_JOB_COUNT = 3
_WRITE_IDLE_S = 2.0
_SECONDS_PER_EXACT_COMPONENT = 8e-11
_SECONDS_PER_POSTING = 3e-9
_SECONDS_PER_SEGMENT = 3e-5
_NO_CANDIDATES = np.zeros(0, np.int64)


class VersionIndex:
    """`__init__` blocks and `search` is thread-safe; one thread calls all other methods, which are quick."""

    def __init__(self, directory: Path, dimension: int, shards: Sequence[int], recall_target: float) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        for path in directory.glob("*.tmp"):
            path.unlink()
        self._directory = directory
        self._dimension = dimension
        self._recall_target = recall_target
        self._columns = {shard: VectorColumn(directory, shard, dimension) for shard in shards}
        self._segments: dict[int, tuple[Segment, ...]] = dict.fromkeys(shards, ())
        self._installed_job_counts = dict.fromkeys(shards, 0)
        self._last_write_time = -math.inf
        for shard in shards:
            for level in count():
                if not self._load_segment(shard, level):
                    break
            self._remove_unused_segments(shard)

    def write_vectors(self, shard: int, rows: NDArray[np.int64], vectors: NDArray[np.float16]) -> None:
        """Store the vectors of ascending `rows`. A row that has a vector keeps it."""
        self._columns[shard].write_vectors(rows, vectors)
        self._last_write_time = read_clock()

    def read_vectors(
        self, shard: int, rows: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], NDArray[np.float16]]:
        """Return those of `rows` that have a vector, and their vectors."""
        return self._columns[shard].read_vectors(rows)

    def erase_vectors(self, shard: int, rows: NDArray[np.int64]) -> None:
        """Overwrite the vectors of dead `rows` with zeros."""
        self._columns[shard].erase_vectors(rows)

    def find_missing_rows(
        self, shard: int, snapshot: RowSnapshot, start: int, stop: int
    ) -> NDArray[np.int64]:
        """Return the live rows in [start, stop) that have no vector."""
        return self._columns[shard].find_missing_rows(snapshot, start, stop)

    def count_missing_rows(self, shard: int, snapshot: RowSnapshot) -> int:
        return self._columns[shard].count_missing_rows(snapshot)

    def is_complete(self, shard: int, snapshot: RowSnapshot) -> bool:
        """Return whether every live row has a vector. Constant time while `snapshot` is unchanged."""
        return self._columns[shard].is_complete(snapshot)

    def plan_job(self, snapshots: Mapping[int, RowSnapshot], purge: bool = False) -> IndexJob | None:
        """Return the next build over the complete shards in `snapshots`. `purge` drops all dead rows."""
        tail_counts = {shard: self._count_tail_rows(shard, snapshot) for shard, snapshot in snapshots.items()}
        for shard in sorted(snapshots, key=tail_counts.__getitem__, reverse=True):
            snapshot, segments = snapshots[shard], self._segments[shard]
            if snapshot.row_count < _get_tail_start(segments) or not self.is_complete(shard, snapshot):
                continue
            usage = [
                SegmentUsage(
                    segment.stored_count, count_set_bits(snapshot.liveness, segment.start, segment.stop)
                )
                for segment in segments
            ]
            level = choose_rebuild_level(usage, tail_counts[shard], _TAIL_LIMIT, purge)
            if level is not None:
                return IndexJob(
                    directory=str(self._directory),
                    dimension=self._dimension,
                    recall_target=self._recall_target,
                    # Ids are hashed to shards, so a shard holds few of the node's top 10.
                    calibration_rank=max(3, math.ceil(10 / len(self._columns))),
                    shard=shard,
                    level=level,
                    start=_get_tail_start(segments[:level]),
                    stop=snapshot.row_count,
                    liveness=snapshot.liveness[: (snapshot.row_count + 7) >> 3].tobytes(),
                )
        return None

    def is_indexed(self, snapshots: Mapping[int, RowSnapshot]) -> bool:
        """Return whether the tails are small, or as small as builds can keep them under ongoing writes."""
        is_writing = read_clock() - self._last_write_time < _WRITE_IDLE_S
        return all(
            self._count_tail_rows(shard, snapshot) < 2 * _TAIL_LIMIT
            or (is_writing and self._installed_job_counts[shard] >= _CATCH_UP_JOB_COUNT)
            for shard, snapshot in snapshots.items()
        )

    def install_job(self, job: IndexJob) -> None:
        """Start searching the segment that `run_index_job` wrote."""
        self._installed_job_counts[job.shard] += self._load_segment(job.shard, job.level)
        self._remove_unused_segments(job.shard)

    def estimate_search_seconds(
        self, snapshots: Mapping[int, RowSnapshot], query_count: int, exact: bool
    ) -> float:
        seconds = 0.0
        for shard, snapshot in snapshots.items():
            segments = () if exact else self._segments[shard]
            tail_count = min(max(snapshot.row_count - _get_tail_start(segments), 0), snapshot.live_count)
            seconds += tail_count * self._dimension * _SECONDS_PER_EXACT_COMPONENT
            for segment in segments:
                seconds += _SECONDS_PER_SEGMENT + segment.scanned_count * _SECONDS_PER_POSTING
        return seconds * query_count

    def search(
        self,
        snapshots: Mapping[int, RowSnapshot],
        queries: NDArray[np.float32],
        limits: Sequence[int],
        exact: bool,
    ) -> bytes:
        """Return one hit block with the best `limits[i]` live rows of `snapshots` for `queries[i]`."""
        queries = np.ascontiguousarray(queries, np.float32)
        if queries.shape != (len(limits), self._dimension):
            raise InvalidRequestError(
                f"queries has shape={queries.shape}; expected shape={(len(limits), self._dimension)}"
            )
        if not np.isfinite(queries).all():
            raise InvalidRequestError("queries has a component that is not finite")
        shards = tuple(
            (
                self._columns[shard].get_view(snapshot),
                *_find_candidates(() if exact else self._segments[shard], snapshot, queries, limits),
            )
            for shard, snapshot in snapshots.items()
        )
        try:
            return scan.search(shards, queries, self._dimension, tuple(limits))
        except ValueError as error:
            raise InvalidRequestError(str(error)) from error

    def close(self) -> None:
        for column in self._columns.values():
            column.close()

    def _count_tail_rows(self, shard: int, snapshot: RowSnapshot) -> int:
        return count_set_bits(snapshot.liveness, _get_tail_start(self._segments[shard]), snapshot.row_count)

    def _load_segment(self, shard: int, level: int) -> bool:
        """Replace the segments from `level` on by that level's file, if it continues the lower levels."""
        lower_segments = self._segments[shard][:level]
        try:
            segment = Segment(get_segment_path(self._directory, shard, level))
        except FileNotFoundError:
            return False
        except CorruptionError as error:
            logger.warning("discarding a segment: %s", error)
            return False
        if len(lower_segments) != level or segment.start != _get_tail_start(lower_segments):
            return False
        self._segments[shard] = (*lower_segments, segment)
        return True

    def _remove_unused_segments(self, shard: int) -> None:
        used = {
            get_segment_path(self._directory, shard, level) for level in range(len(self._segments[shard]))
        }
        for path in set(self._directory.glob(f"shard-{shard}.*.segment")) - used:
            path.unlink()


def _get_tail_start(segments: Sequence[Segment]) -> int:
    return segments[-1].stop if segments else 0


def _find_candidates(
    segments: Sequence[Segment], snapshot: RowSnapshot, queries: NDArray[np.float32], limits: Sequence[int]
) -> tuple[int, NDArray[np.int64]]:
    """Return the first row to scan exactly and each query's candidates below it."""
    if not segments or not limits or snapshot.live_count < _TAIL_LIMIT:
        return 0, _NO_CANDIDATES
    groups = []
    for limit in set(limits):
        indexes = [index for index, query_limit in enumerate(limits) if query_limit == limit]
        rows = np.hstack([segment.find_candidates(snapshot, queries[indexes], limit) for segment in segments])
        if np.count_nonzero(rows >= 0, axis=1).min() < limit:
            return 0, _NO_CANDIDATES
        groups.append((indexes, rows))
    if len(groups) == 1:
        return _get_tail_start(segments), groups[0][1]
    candidates = np.full((len(limits), max(rows.shape[1] for _, rows in groups)), -1, np.int64)
    for indexes, rows in groups:
        candidates[indexes, : rows.shape[1]] = rows
    return _get_tail_start(segments), candidates
