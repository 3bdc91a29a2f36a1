"""Spherical k-means with 7-bit centroids. `_native/scan_source/kernels.h` defines the layout."""

import math
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan

LANE_COUNT = 16
TRAINING_ROWS_PER_LIST = 32
_DIMENSION_MULTIPLE = 64
_CENTROID_BIAS = 64
# Reached at 9M rows. Beyond it, scoring the centroids would rival the scan and dominate the build.
_MAX_LIST_COUNT = 24_576
_LISTS_PER_SQUARE_ROOT = 8
_MIN_ROWS_PER_LIST = 32
_ITERATION_COUNT = 4
# Assignment is most of a large build. Its threads inherit the worker's low priority.
_SCORES_PER_PART = 1 << 25
_MAX_THREAD_COUNT = 4


def pad_dimension(dimension: int) -> int:
    return -(-dimension // _DIMENSION_MULTIPLE) * _DIMENSION_MULTIPLE


def choose_list_count(row_count: int) -> int:
    list_count = min(_LISTS_PER_SQUARE_ROOT * math.sqrt(row_count), row_count / _MIN_ROWS_PER_LIST)
    return min(max(round(list_count / LANE_COUNT), 1) * LANE_COUNT, _MAX_LIST_COUNT)


class Codebook:
    """Unit centroids in the directions given, whose number must be a multiple of LANE_COUNT."""

    def __init__(self, directions: NDArray[np.float32]) -> None:
        self.list_count, self.dimension = directions.shape
        centroids = directions / np.maximum(np.linalg.norm(directions, axis=1, keepdims=True), 1e-20)
        self.step = max(float(np.abs(centroids).max()), 1e-3) / (_CENTROID_BIAS - 1)
        integers = np.rint(centroids / self.step)
        self.centroids: NDArray[np.float16] = (integers * self.step).astype(np.float16)
        padding = pad_dimension(self.dimension) - self.dimension
        biased = (np.pad(integers, ((0, 0), (0, padding))) + _CENTROID_BIAS).astype(np.uint8)
        self.groups = biased.reshape(self.list_count // LANE_COUNT, LANE_COUNT, -1, 4).swapaxes(1, 2).ravel()

    def assign_lists(self, vectors: NDArray[np.float16], lists_per_vector: int) -> NDArray[np.uint32]:
        """Return one row of list numbers per vector, beginning with the nearest centroid's."""
        lists = np.empty((len(vectors), lists_per_vector), np.uint32)

        def assign_part(part: NDArray[np.float16], part_lists: NDArray[np.uint32]) -> None:
            scan.assign_lists(self.dimension, self.groups, self.centroids, part, lists_per_vector, part_lists)

        part_count = len(vectors) * self.list_count // _SCORES_PER_PART
        if part_count < 2:
            assign_part(vectors, lists)
            return lists
        with ThreadPoolExecutor(min(os.cpu_count() or 1, _MAX_THREAD_COUNT)) as pool:
            list(
                pool.map(assign_part, np.array_split(vectors, part_count), np.array_split(lists, part_count))
            )
        return lists

    def compute_best_scores(self, vectors: NDArray[np.float16]) -> NDArray[np.float32]:
        """Return each vector's inner product with its nearest centroid."""
        nearest = self.centroids[self.assign_lists(vectors, 1)[:, 0]]
        scores: NDArray[np.float32] = np.einsum("vd,vd->v", vectors, nearest, dtype=np.float32)
        return scores


def train_codebook(vectors: NDArray[np.float16], list_count: int, random: np.random.Generator) -> Codebook:
    """Cluster at least one vector. An empty cluster restarts at a random vector."""
    # Imported here so that only worker processes load SciPy.
    from scipy import sparse

    values = vectors.astype(np.float32)
    codebook = Codebook(values[np.resize(random.permutation(len(values)), list_count)])
    for _ in range(_ITERATION_COUNT):
        lists = codebook.assign_lists(vectors, 1)[:, 0]
        membership = sparse.csc_array(
            (np.ones(len(lists), np.float32), lists, np.arange(len(lists) + 1)),
            shape=(list_count, len(lists)),
        )
        sums = membership @ values
        is_empty = ~sums.any(axis=1)
        sums[is_empty] = values[random.integers(len(values), size=is_empty.sum())]
        codebook = Codebook(sums)
    return codebook
