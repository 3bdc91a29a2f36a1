"""Segment builds, which run in the node's worker process."""

from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.index.bitmaps import find_set_bits, set_bits
from tenbridge.index.calibration import Calibration, Calibrator
from tenbridge.index.codebook import (
    LANE_COUNT,
    TRAINING_ROWS_PER_LIST,
    Codebook,
    choose_list_count,
    pad_dimension,
    train_codebook,
)
from tenbridge.index.column import compute_checksums, get_vector_path, map_vectors, read_checksums
from tenbridge.index.segment import (
    Effort,
    SegmentArrays,
    SegmentHeader,
    create_segment,
    write_segment,
)

_CHUNK_ROWS = 1 << 16
_LISTS_PER_VECTOR = 2
_FACTOR_BYTES = 2
_UNCALIBRATED = Calibration(Effort(0), 0)


class ShardRange(msgspec.Struct, frozen=True):
    """The rows of [start, stop) that are set in `liveness`, whose first byte holds row `start`."""

    shard: int
    start: int
    stop: int
    liveness: bytes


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
    def output_path(self) -> Path:
        return Path(self.directory, self.output_name)


class _ShardRows:
    def __init__(self, job: IndexJob, shard_range: ShardRange) -> None:
        self._range = shard_range
        self.vectors = map_vectors(get_vector_path(Path(job.directory), shard_range.shard), job.dimension)
        base = shard_range.start & ~7
        liveness = np.frombuffer(shard_range.liveness, np.uint8)
        self.rows = find_set_bits(liveness, shard_range.start - base, shard_range.stop - base) + base
        self._checksums = read_checksums(
            Path(job.directory), shard_range.shard, shard_range.start, shard_range.stop
        )
        self.invalid_rows: set[int] = set()

    def read_vectors(self, rows: NDArray[np.int64]) -> NDArray[np.float16]:
        """A vector that is damaged, or was erased after the job was planned, reads as zero."""
        vectors = self.vectors[rows]
        is_invalid = compute_checksums(vectors, rows) != self._checksums[rows - self._range.start]
        vectors[is_invalid] = 0
        self.invalid_rows.update(rows[is_invalid].tolist())
        return vectors

    def iterate_chunks(self) -> Iterator[tuple[NDArray[np.int64], NDArray[np.float16]]]:
        for start in range(0, len(self.rows), _CHUNK_ROWS):
            rows = self.rows[start : start + _CHUNK_ROWS]
            yield rows, self.read_vectors(rows)

    def assign_lists(self, codebook: Codebook) -> NDArray[np.uint32]:
        chunks = [
            codebook.assign_lists(vectors, _LISTS_PER_VECTOR).lists for _, vectors in self.iterate_chunks()
        ]
        return np.concatenate([np.empty((0, _LISTS_PER_VECTOR), np.uint32), *chunks])

    def create_view(self) -> scan.ShardView:
        """Return a view of exactly these rows. Calibration compares scores only, so the ids are empty."""
        row_count = min(self._range.stop, len(self.vectors))
        bitmap = np.zeros((row_count + 7) >> 3, np.uint8)
        set_bits(bitmap, self.rows)
        ids = np.zeros(row_count + 1, np.uint64), np.zeros(0, np.uint8)
        return scan.ShardView(
            self._range.shard, self.vectors.shape[1], row_count, self.vectors, None, bitmap, *ids
        )


def run_index_job(job: IndexJob, sample_queries: NDArray[np.float32]) -> dict[int, list[int]]:
    """Write the job's segment file. `sample_queries`, which may be empty, calibrate its search effort.

    Return each shard's rows that failed their checksums. The segment is valid only if all of them are dead.
    """
    with job.output_path.open("r+b") as file:
        file.truncate()  # An interrupted attempt of this job may have written rows that have died since.
        shards = {shard_range.shard: _ShardRows(job, shard_range) for shard_range in job.ranges}
        write_segment(file, *_build_segment(job, list(shards.values()), sample_queries))
    return {shard: list(rows.invalid_rows) for shard, rows in shards.items()}


def _build_segment(
    job: IndexJob, shards: Sequence[_ShardRows], sample_queries: NDArray[np.float32]
) -> tuple[SegmentHeader, SegmentArrays]:
    row_count = sum(len(shard.rows) for shard in shards)
    random = np.random.default_rng(row_count)
    list_count = choose_list_count(row_count)
    documents = _sample_vectors(shards, list_count * TRAINING_ROWS_PER_LIST, random)
    codebook = train_codebook(documents, list_count, random)
    assignments = {
        item.shard: shard.assign_lists(codebook) for item, shard in zip(job.ranges, shards, strict=True)
    }
    arrays = _build_lists(shards, list(assignments.values()), codebook)

    def create_header(calibration: Calibration) -> SegmentHeader:
        return SegmentHeader(
            dimension=job.dimension,
            starts={item.shard: item.start for item in job.ranges},
            stops={item.shard: item.stop for item in job.ranges},
            stored_counts={
                item.shard: len(shard.rows) for item, shard in zip(job.ranges, shards, strict=True)
            },
            effort=calibration.effort,
            search_seconds=calibration.search_seconds,
        )

    def create_view(effort: Effort) -> scan.SegmentView:
        return create_segment(create_header(Calibration(effort, 0)), arrays).view

    def get_lists(shard_rows: NDArray[np.int64]) -> NDArray[np.uint32]:
        lists = np.empty((len(shard_rows), _LISTS_PER_VECTOR), np.uint32)
        for (number, shard_lists), shard in zip(assignments.items(), shards, strict=True):
            is_selected = shard_rows[:, 0] == number
            lists[is_selected] = shard_lists[shard.rows.searchsorted(shard_rows[is_selected, 1])]
        return lists

    calibration = _UNCALIBRATED
    if row_count:
        views = tuple(shard.create_view() for shard in shards)
        calibrator = Calibrator(views, create_view, get_lists, codebook, documents, sample_queries, random)
        calibration = calibrator.choose_effort(job.recall_target)
    return create_header(calibration), arrays


def _sample_vectors(
    shards: Sequence[_ShardRows], count: int, random: np.random.Generator
) -> NDArray[np.float16]:
    """Return about `count` vectors, or one zero vector if the shards have none."""
    row_count = sum(len(shard.rows) for shard in shards)
    if row_count == 0:
        return np.zeros((1, shards[0].vectors.shape[1]), np.float16)
    samples = [
        shard.read_vectors(shard.rows[random.random(len(shard.rows)) < count / row_count]) for shard in shards
    ]
    return np.concatenate(samples)


def _build_lists(
    shards: Sequence[_ShardRows], assignments: Sequence[NDArray[np.uint32]], codebook: Codebook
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
    cursors = offsets[: -1 : len(shards)].copy()
    chunks = (chunk for shard in shards for chunk in shard.iterate_chunks())
    list_chunks = (
        lists[start : start + _CHUNK_ROWS]
        for lists in assignments
        for start in range(0, len(lists), _CHUNK_ROWS)
    )
    for (rows, vectors), lists in zip(chunks, list_chunks, strict=True):
        scan.write_postings(
            codebook.dimension,
            codebook.mean,
            codebook.centroids,
            vectors,
            rows.astype(np.uint32),
            lists,
            cursors,
            blocks,
            posting_rows,
        )
    return SegmentArrays(codebook.mean, codebook.groups, offsets, blocks, posting_rows)
