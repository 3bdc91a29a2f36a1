"""Segment builds, which run in the node's worker process."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.index.assignment import Helper, ShardRows, assign_rows
from tenbridge.index.bitmaps import find_set_bits, set_bits
from tenbridge.index.calibration import Calibration, Calibrator
from tenbridge.index.codebook import (
    LANE_COUNT,
    TRAINING_ITERATION_COUNT,
    TRAINING_ROWS_PER_LIST,
    Codebook,
    choose_list_count,
    count_build_threads,
    pad_dimension,
    train_codebook,
)
from tenbridge.index.column import VectorReader
from tenbridge.index.segment import (
    Effort,
    SegmentArrays,
    SegmentHeader,
    create_segment,
    write_segment,
)
from tenbridge.index.sketches import build_sketches

_CHUNK_ROWS = 1 << 16
_LISTS_PER_VECTOR = 2
_FACTOR_BYTES = 2
# Writing the postings and calibration follow (journal/migration-time.md).
_ASSIGNMENT_TIME_SHARE = 0.7
_UNCALIBRATED = Calibration(Effort(0), 0)


class ShardRange(msgspec.Struct, frozen=True):
    """The rows of [start, stop) that are set in `liveness`, whose first byte holds row `start`.

    At that time, the whole shard had `dead_count` dead rows.
    """

    shard: int
    start: int
    stop: int
    liveness: bytes
    dead_count: int = 0


class IndexJob(msgspec.Struct, frozen=True, tag=True):
    """Build the segment at `level`, which replaces those at that level and above.

    A merge replaces only `merged_count` segments. Jobs may run above it, and its end lowers their levels.

    Only the index that planned the job creates and installs `output_name`. A job that outlives that index may
    read another one's incomplete vectors in the same directory, but its output is never searched.
    """

    directory: str
    dimension: int
    recall_target: float
    level: int
    ranges: tuple[ShardRange, ...]
    output_name: str
    merged_count: int = 0

    @property
    def row_count(self) -> int:
        """Dead rows count too."""
        return sum(item.stop - item.start for item in self.ranges)

    @property
    def output_path(self) -> Path:
        return Path(self.directory, self.output_name)


class _Progress:
    """Reports every percent of `total_count` rows. An update that two threads race for may be lost."""

    def __init__(self, total_count: float, report: Callable[[float], None]) -> None:
        self._total_count, self._report = total_count, report
        self._row_count = self._reported_count = 0

    def count_rows(self, row_count: int) -> None:
        self._row_count += row_count
        if self._row_count - self._reported_count >= self._total_count / 100:
            self._reported_count = self._row_count
            self._report(self._row_count / self._total_count)


def _open_rows(job: IndexJob, shard_range: ShardRange) -> ShardRows:
    shard, start, stop = shard_range.shard, shard_range.start, shard_range.stop
    base = start & ~7
    rows = find_set_bits(np.frombuffer(shard_range.liveness, np.uint8), start - base, stop - base) + base
    return ShardRows(shard, VectorReader(Path(job.directory), shard, job.dimension, start, stop), rows)


def _create_shard_view(shard: ShardRows) -> scan.ShardView:
    """Return a view of exactly these rows. Calibration compares scores only, so the ids are empty."""
    vectors, row_count = shard.reader.vectors, int(shard.rows.max(initial=-1)) + 1
    bitmap = np.zeros((row_count + 7) >> 3, np.uint8)
    set_bits(bitmap, shard.rows)
    ids = np.zeros(row_count + 1, np.uint64), np.zeros(0, np.uint8)
    return scan.ShardView(shard.shard, vectors.shape[1], row_count, vectors, None, bitmap, *ids)


def run_index_job(
    job: IndexJob,
    sample_queries: NDArray[np.float32],
    helpers: Sequence[Helper] = (),
    report_progress: Callable[[float], None] = lambda share: None,
    query_groups: Sequence[NDArray[np.float32]] = (),
) -> dict[int, list[int]]:
    """Write the job's segment file. The queries, which may be empty, calibrate its search effort.

    Return each shard's rows that failed their checksums. The segment is valid only if all of them are dead.
    """
    with job.output_path.open("r+b") as file:
        file.truncate()  # An interrupted attempt of this job may have written rows that have died since.
        shards = [_open_rows(job, shard_range) for shard_range in job.ranges]
        write_segment(
            file, *_build_segment(job, shards, sample_queries, query_groups, helpers, report_progress)
        )
    return {shard.shard: list(shard.reader.invalid_rows) for shard in shards}


def _build_segment(
    job: IndexJob,
    shards: Sequence[ShardRows],
    sample_queries: NDArray[np.float32],
    query_groups: Sequence[NDArray[np.float32]],
    helpers: Sequence[Helper],
    report_progress: Callable[[float], None],
) -> tuple[SegmentHeader, SegmentArrays]:
    row_count = sum(len(shard.rows) for shard in shards)
    random = np.random.default_rng(row_count)
    list_count = choose_list_count(row_count)
    sample_share = list_count * TRAINING_ROWS_PER_LIST / max(row_count, 1)
    sample = [each._replace(rows=each.rows[random.random(len(each.rows)) < sample_share]) for each in shards]
    assigned_count = row_count + TRAINING_ITERATION_COUNT * sum(len(each.rows) for each in sample)
    progress = _Progress(assigned_count / _ASSIGNMENT_TIME_SHARE, report_progress)
    assign = partial(assign_rows, helpers=helpers, count_rows=progress.count_rows)
    if row_count:
        documents = np.concatenate([each.reader.read_vectors(each.rows) for each in sample])
        codebook = train_codebook(documents, list_count, random, partial(assign, selection=sample))
    else:
        documents = np.zeros((1, job.dimension), np.float16)
        codebook = train_codebook(documents, list_count, random)
    all_lists = assign(codebook, _LISTS_PER_VECTOR, shards).lists
    assignments = np.split(all_lists, np.cumsum([len(shard.rows) for shard in shards[:-1]], dtype=np.intp))
    stops = {item.shard: item.stop for item in job.ranges}
    sketches, sketch_counts = build_sketches(shards, stops, job.dimension, count_build_threads(list_count))
    arrays = _build_lists(shards, assignments, codebook)._replace(sketches=sketches)

    def create_header(calibration: Calibration) -> SegmentHeader:
        return SegmentHeader(
            dimension=job.dimension,
            starts={item.shard: item.start for item in job.ranges},
            stops=stops,
            stored_counts={shard.shard: len(shard.rows) for shard in shards},
            effort=calibration.effort,
            search_seconds=calibration.search_seconds,
            dead_counts={item.shard: item.dead_count for item in job.ranges},
            sketch_counts=sketch_counts,
        )

    def create_view(effort: Effort) -> scan.SegmentView:
        return create_segment(create_header(Calibration(effort, 0)), arrays).view

    def get_lists(shard_rows: NDArray[np.int64]) -> NDArray[np.uint32]:
        lists = np.empty((len(shard_rows), _LISTS_PER_VECTOR), np.uint32)
        for shard_lists, shard in zip(assignments, shards, strict=True):
            is_selected = shard_rows[:, 0] == shard.shard
            lists[is_selected] = shard_lists[shard.rows.searchsorted(shard_rows[is_selected, 1])]
        return lists

    calibration = _UNCALIBRATED
    if row_count:
        views = tuple(map(_create_shard_view, shards))
        calibrator = Calibrator(
            views, create_view, get_lists, codebook, documents, sample_queries, query_groups, random
        )
        calibration = calibrator.choose_effort(job.recall_target)
    return create_header(calibration), arrays


def _build_lists(
    shards: Sequence[ShardRows], assignments: Sequence[NDArray[np.uint32]], codebook: Codebook
) -> SegmentArrays:
    """Sort the postings by list, then shard, then row: count them first, then write each in its position."""
    counts = np.stack(
        [np.bincount(lists.ravel(), minlength=codebook.list_count) for lists in assignments], axis=1
    )
    offsets = np.concatenate([[0], np.cumsum(counts)]).astype(np.uint32)

    posting_count = int(offsets[-1])
    block_size = (pad_dimension(codebook.dimension) // 8 + _FACTOR_BYTES) * LANE_COUNT
    blocks = np.zeros(-(-posting_count // LANE_COUNT) * block_size, np.uint8)
    posting_rows = np.zeros(posting_count, np.uint32)

    def write_shard(index: int) -> None:
        """Shards share blocks, but no byte of them."""
        shard, lists, cursors = shards[index], assignments[index], offsets[index : -1 : len(shards)].copy()
        for start in range(0, len(lists), _CHUNK_ROWS):
            rows = shard.rows[start : start + _CHUNK_ROWS]
            scan.write_postings(
                codebook.dimension,
                codebook.mean,
                codebook.centroids,
                shard.reader.read_vectors(rows),
                rows.astype(np.uint32),
                lists[start : start + _CHUNK_ROWS],
                cursors,
                blocks,
                posting_rows,
            )

    with ThreadPoolExecutor(count_build_threads(codebook.list_count)) as pool:
        list(pool.map(write_shard, range(len(shards))))
    return SegmentArrays(codebook.mean, codebook.groups, offsets, blocks, posting_rows)
