"""Loads a dataset into the product's index, and scores results against exact search."""

import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from tenbridge.index.hits import select_hits
from tenbridge.index.jobs import run_index_job
from tenbridge.index.version_index import PreparedScan, VersionIndex
from tenbridge.storage.rows import RowSnapshot

SHARD_COUNT = 8
WRITE_BATCH_ROWS = 4096
ID_BYTES = 12


def create_snapshot(shard: int, is_live: np.ndarray) -> RowSnapshot:
    numbers = np.arange(len(is_live)) * SHARD_COUNT + shard
    digits = np.stack([(numbers // 10**power % 10).astype(np.uint8) for power in range(ID_BYTES)], axis=1)
    offsets = np.arange(len(is_live) + 1, dtype=np.uint64) * ID_BYTES
    liveness = np.packbits(is_live, bitorder="little")
    return RowSnapshot(len(is_live), int(is_live.sum()), liveness, offsets, digits.ravel() + ord("0"))


def parse_vector_index(document_id: str) -> int:
    """`create_snapshot` writes the least significant digit first."""
    return int(document_id[::-1])


class Site:
    """One node that holds all shards of a site. Vector i is in shard i % SHARD_COUNT."""

    def __init__(self, directory: Path, dimension: int) -> None:
        self.directory = directory
        self.index = VersionIndex(directory, dimension, range(SHARD_COUNT), recall_target=0.95)
        self.row_count = 0
        self.build_seconds = 0.0
        self.snapshots: dict[int, RowSnapshot] = {}

    def add_vectors(self, vectors: np.ndarray, sample_queries: np.ndarray) -> None:
        """Append `vectors` and run the builds that follow. Segments that `directory` holds are reused."""
        for shard in range(SHARD_COUNT):
            first = (shard - self.row_count) % SHARD_COUNT
            shard_vectors = vectors[first::SHARD_COUNT]
            rows = np.arange(len(shard_vectors)) + (self.row_count + first) // SHARD_COUNT
            for start in range(0, len(rows), WRITE_BATCH_ROWS):
                batch = slice(start, start + WRITE_BATCH_ROWS)
                self.index.write_vectors(shard, rows[batch], shard_vectors[batch])
        self.row_count += len(vectors)
        self.set_liveness(np.ones(self.row_count, bool))
        start_time = time.process_time()
        while job := self.index.plan_job(self.snapshots):
            run_index_job(job, sample_queries)
            self.index.install_job(job)
        self.build_seconds += time.process_time() - start_time

    def set_liveness(self, is_live: np.ndarray) -> None:
        self.snapshots = {
            shard: create_snapshot(shard, is_live[shard::SHARD_COUNT]) for shard in range(SHARD_COUNT)
        }

    def search(self, queries: np.ndarray, limits: Sequence[int], exact: bool = False) -> bytes:
        return self.index.search(self.snapshots, queries, limits, exact)

    def prepare_scan(self) -> PreparedScan:
        return self.index.prepare_scan(self.snapshots, exact=False)

    def measure_bytes_per_document(self) -> float:
        return sum(path.stat().st_blocks * 512 for path in self.directory.iterdir()) / self.row_count


def select_scores(blocks: Sequence[bytes], limits: Sequence[int]) -> list[np.ndarray]:
    return [np.array([score for _, _, score in hits]) for hits in select_hits(blocks, limits)]


def compute_recalls(
    scores: Sequence[np.ndarray], exact_scores: Sequence[np.ndarray], rank: int
) -> np.ndarray:
    """Return each query's recall at `rank`, or at its own limit if that is lower. Ties are allowed."""
    return np.array(
        [
            np.sum(found[:rank] >= exact[:rank][-1] - 1e-5) / len(exact[:rank])
            for found, exact in zip(scores, exact_scores, strict=True)
        ]
    )
