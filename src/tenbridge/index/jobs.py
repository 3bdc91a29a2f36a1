"""Segment builds, which run in the node's worker process."""

import math
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.index.bitmaps import find_set_bits
from tenbridge.index.calibration import complete_queries, compute_threshold_scores
from tenbridge.index.column import get_vector_path, map_vectors
from tenbridge.index.segment import SegmentContent, get_segment_path, pad_vectors, write_segment

_TRAINING_ROWS_PER_LIST = 40
_ADD_CHUNK_ROWS = 1 << 16
_RERANK_DEPTHS = (20, 40, 80, 160, 320)
_RERANK_COST_IN_POSTINGS = 100
_MISS_MARGIN = 0.7  # Calibration accepts this share of the misses that `recall_target` allows.
_TIE_TOLERANCE = 1e-5


class IndexJob(msgspec.Struct, frozen=True, tag=True):
    """Build the segment at `level` from the rows of [start, stop) that are set in `liveness`."""

    directory: str
    dimension: int
    recall_target: float
    calibration_rank: int
    shard: int
    level: int
    start: int
    stop: int
    liveness: bytes


def run_index_job(job: IndexJob, sample_queries: NDArray[np.float32]) -> None:
    """Write the job's segment file. `sample_queries`, which may be empty, calibrate its search effort."""
    import faiss

    faiss.omp_set_num_threads(1)
    directory = Path(job.directory)
    vectors = map_vectors(get_vector_path(directory, job.shard), job.dimension)
    rows = find_set_bits(np.frombuffer(job.liveness, np.uint8), job.start, job.stop)
    random = np.random.default_rng(job.stop)
    list_count = max(1, min(int(2 * math.sqrt(len(rows))), len(rows) // _TRAINING_ROWS_PER_LIST))
    training_rows = np.sort(random.permutation(rows)[: list_count * _TRAINING_ROWS_PER_LIST])
    # The product quantiser needs 16 points even when fewer rows are live.
    training_vectors = np.pad(vectors[training_rows], ((0, max(0, 16 - len(training_rows))), (0, 0)))

    index = _train_index(pad_vectors(training_vectors), list_count)
    for start in range(0, len(rows), _ADD_CHUNK_ROWS):
        chunk = rows[start : start + _ADD_CHUNK_ROWS]
        index.add_with_ids(pad_vectors(vectors[chunk]), chunk)

    queries = complete_queries(sample_queries, training_vectors.astype(np.float32), random)
    index.nprobe, depth = _calibrate_index(job, index, vectors, rows, queries)
    content = SegmentContent(job.start, job.stop, len(rows), depth, faiss.serialize_index(index).tobytes())
    write_segment(get_segment_path(directory, job.shard, job.level), content)


def _train_index(vectors: NDArray[np.float32], list_count: int) -> Any:
    import faiss

    dimension = vectors.shape[1]
    description = f"IVF{list_count},PQ{dimension // 2}x4fsr"
    index: Any = faiss.index_factory(dimension, description, faiss.METRIC_INNER_PRODUCT)
    index.cp.spherical = True
    index.cp.min_points_per_centroid = index.pq.cp.min_points_per_centroid = 1
    index.pq.cp.max_points_per_centroid = 64
    index.train(vectors)
    return index


def _calibrate_index(
    job: IndexJob,
    index: Any,
    vectors: NDArray[np.float16],
    rows: NDArray[np.int64],
    queries: NDArray[np.float32],
) -> tuple[int, int]:
    """Return the cheapest (probe count, rerank depth) that reaches the recall target."""
    thresholds = compute_threshold_scores(vectors, rows, queries, job.calibration_rank) - _TIE_TOLERANCE
    target = 1 - _MISS_MARGIN * (1 - job.recall_target)
    costs = {(index.nlist, max(len(rows), 1)): math.inf}
    for probe_count in np.unique(np.geomspace(1, index.nlist, 16).round().astype(int)).tolist():
        scan_cost = len(rows) * probe_count / index.nlist
        if scan_cost > min(costs.values()):
            break
        index.nprobe = probe_count
        candidates = index.search(pad_vectors(queries), _RERANK_DEPTHS[-1])[1]
        scores = np.einsum("qcd,qd->qc", vectors[candidates].astype(np.float32), queries)
        hit_counts = np.cumsum((scores >= thresholds[:, None]) & (candidates >= 0), axis=1)
        for depth in _RERANK_DEPTHS:
            if np.minimum(hit_counts[:, depth - 1] / job.calibration_rank, 1).mean() >= target:
                costs[probe_count, depth] = scan_cost + depth * _RERANK_COST_IN_POSTINGS
    return min(costs, key=costs.__getitem__)
