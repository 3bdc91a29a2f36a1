"""The peers of the native index: one faiss index per shard. They need the `benchmark` extra.

`FastScanShard` is the design that the product used first (journal/native-index.md).
"""

import math
from abc import ABC, abstractmethod

import faiss
import numpy as np

ADD_BATCH_ROWS = 1 << 16


class FaissShard(ABC):
    """`efforts` lists the search settings worth trying, as series of increasing cost."""

    efforts: list[list[tuple[int, ...]]]

    @abstractmethod
    def search(self, queries: np.ndarray, limit: int, effort: tuple[int, ...]) -> np.ndarray:
        """Return each query's best exact scores."""


def add_vectors(index: faiss.Index, vectors: np.ndarray) -> None:
    for start in range(0, len(vectors), ADD_BATCH_ROWS):
        index.add(vectors[start : start + ADD_BATCH_ROWS].astype(np.float32))


class FastScanShard(FaissShard):
    """IVF with 4-bit product quantisation of the residuals, and a float16 rerank inside faiss."""

    def __init__(self, vectors: np.ndarray, lists_per_square_root: float) -> None:
        count, dimension = vectors.shape
        list_count = max(1, min(int(lists_per_square_root * math.sqrt(count)), count // 40))
        description = f"IVF{list_count},PQ{dimension // 2}x4fsr,Refine(SQfp16)"
        self._index = faiss.index_factory(dimension, description, faiss.METRIC_INNER_PRODUCT)
        self._lists = faiss.downcast_index(self._index.base_index)
        self._lists.cp.spherical = True
        self._lists.cp.min_points_per_centroid = 1
        self._index.train(vectors[: 40 * list_count].astype(np.float32))
        add_vectors(self._index, vectors)
        probe_counts = np.unique(np.geomspace(1, list_count, 48).round().astype(int)).tolist()
        self.efforts = [
            [(probe_count, depth) for probe_count in probe_counts] for depth in (10, 20, 40, 80, 160, 320)
        ]

    def search(self, queries: np.ndarray, limit: int, effort: tuple[int, ...]) -> np.ndarray:
        return self._run_search(queries, limit, effort)[0]

    def find_rows(self, queries: np.ndarray, limit: int, effort: tuple[int, ...]) -> np.ndarray:
        return self._run_search(queries, limit, effort)[1]

    def _run_search(self, queries: np.ndarray, limit: int, effort: tuple[int, ...]) -> tuple[np.ndarray, ...]:
        self._lists.nprobe, depth = effort
        self._index.k_factor = max(1.0, depth / limit)
        return self._index.search(queries, limit)


class HnswShard(FaissShard):
    """M=16 and efConstruction=100, the defaults of Elasticsearch and Qdrant, over float16 vectors."""

    def __init__(self, vectors: np.ndarray) -> None:
        self._index = faiss.index_factory(vectors.shape[1], "HNSW16,SQfp16", faiss.METRIC_INNER_PRODUCT)
        self._index.hnsw.efConstruction = 100
        add_vectors(self._index, vectors)
        self.efforts = [[(width,) for width in np.geomspace(10, 10_000, 48).round().astype(int).tolist()]]

    def search(self, queries: np.ndarray, limit: int, effort: tuple[int, ...]) -> np.ndarray:
        (self._index.hnsw.efSearch,) = effort
        return self._index.search(queries, limit)[0]
