"""Clustering of centered vectors. `_native/scan_source/kernels.h` defines the layout of the centroids."""

import math
import os
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan

LANE_COUNT = 16
TRAINING_ROWS_PER_LIST = 32
_DIMENSION_MULTIPLE = 64
_CENTROID_BIAS = 8
# Components beyond this many standard deviations are clipped, unless that loses more than coarser steps do.
_CLIPPING_LIMIT = 2.6
# Reached at 4M rows. Beyond it, scoring the centroids would rival the scan and dominate the build.
_MAX_LIST_COUNT = 24_576
_LISTS_PER_SQUARE_ROOT = 12
_MIN_ROWS_PER_LIST = 20
# Lists per vector in each training iteration, and the share of the centroids that restart after it.
_ITERATIONS = ((1, 0.1), (2, 0.1), (2, 0.1), (2, 0.1), (2, 0.0), (2, 0.0))
TRAINING_ITERATION_COUNT = len(_ITERATIONS)
_CANDIDATES_PER_RESTART = 4
_SIMILARITY_CHUNK_ROWS = 256
# All centroids move at once, and a full step would oscillate.
_STEP_SIZES = {1: 1.0, 2: 0.8}
# A build's threads inherit the worker's low priority.
_MAX_THREAD_COUNT = 4
# About a million rows. A smaller build is quick anyway, and even idle-class threads slow the searches.
_MIN_PARALLEL_LIST_COUNT = 12_000


def pad_dimension(dimension: int) -> int:
    return -(-dimension // _DIMENSION_MULTIPLE) * _DIMENSION_MULTIPLE


def choose_list_count(row_count: int) -> int:
    list_count = min(_LISTS_PER_SQUARE_ROOT * math.sqrt(row_count), row_count / _MIN_ROWS_PER_LIST)
    return min(max(round(list_count / LANE_COUNT), 1) * LANE_COUNT, _MAX_LIST_COUNT)


def count_build_threads(list_count: int) -> int:
    return (
        min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT) if list_count >= _MIN_PARALLEL_LIST_COUNT else 1
    )


class Assignment(NamedTuple):
    """One row per vector, beginning with its nearest centroid."""

    lists: NDArray[np.uint32]
    weights: NDArray[np.float32]


class Codebook:
    """Unit centroids for vectors minus `mean`. Their number must be a multiple of LANE_COUNT."""

    def __init__(
        self, mean: NDArray[np.float32], directions: NDArray[np.float32], *, is_quantized: bool = False
    ) -> None:
        self.mean = mean
        self.list_count, self.dimension = directions.shape
        integers = directions if is_quantized else _quantize_directions(directions)
        steps = 1 / np.maximum(np.linalg.norm(integers, axis=1, keepdims=True), 1)
        self.centroids: NDArray[np.float16] = (integers * steps).astype(np.float16)
        padding = pad_dimension(self.dimension) - self.dimension
        biased = (np.pad(integers, ((0, 0), (0, padding))) + _CENTROID_BIAS).astype(np.uint8)
        group_count = self.list_count // LANE_COUNT
        nibbles = biased.reshape(group_count, LANE_COUNT, -1, 2, 4).swapaxes(1, 2)
        components = (nibbles[..., 0, :] | nibbles[..., 1, :] << 4).reshape(group_count, -1)
        step_bytes = steps.astype(np.float32).reshape(group_count, LANE_COUNT).view(np.uint8)
        self.groups: NDArray[np.uint8] = np.hstack([components, step_bytes]).ravel()

    @classmethod
    def decode(cls, mean: bytes, groups: bytes) -> "Codebook":
        """Return the codebook with these bytes of `mean` and `groups`."""
        mean_vector = np.frombuffer(mean, np.float32)
        component_bytes = LANE_COUNT * pad_dimension(len(mean_vector)) // 2
        components = np.frombuffer(groups, np.uint8).reshape(-1, component_bytes + 4 * LANE_COUNT)
        nibbles = components[:, :component_bytes].reshape(len(components), -1, LANE_COUNT, 4).swapaxes(1, 2)
        biased = np.concatenate([nibbles & 15, nibbles >> 4], axis=3).reshape(
            LANE_COUNT * len(components), -1
        )
        integers = biased[:, : len(mean_vector)].astype(np.float32) - np.float32(_CENTROID_BIAS)
        return cls(mean_vector, integers, is_quantized=True)

    def assign_lists(self, vectors: NDArray[np.float16], lists_per_vector: int) -> Assignment:
        shape = len(vectors), lists_per_vector
        assignment = Assignment(np.empty(shape, np.uint32), np.empty(shape, np.float32))
        scan.assign_lists(
            self.dimension, self.mean, self.groups, self.centroids, vectors, lists_per_vector, *assignment
        )
        return assignment


def train_codebook(
    vectors: NDArray[np.float16],
    list_count: int,
    random: np.random.Generator,
    assign_vectors: Callable[[Codebook, int], Assignment] | None = None,
) -> Codebook:
    """Fit centroids so that each of at least one vector is near the mean plus a weighted sum of its two.

    A document on two topics then pulls each centroid toward one topic, where k-means would mix them. Random
    seeds give common topics many centroids and rare ones none, so the most redundant centroids restart at the
    vectors that fit worst. An empty cluster restarts at a random vector.

    `assign_vectors` replaces `Codebook.assign_lists` for `vectors`.
    """
    mean = vectors.mean(axis=0, dtype=np.float64).astype(np.float32)
    codebook = Codebook(mean, vectors[np.resize(random.permutation(len(vectors)), list_count)] - mean)
    for lists_per_vector, restart_share in _ITERATIONS:
        if assign_vectors is None:
            assignment = codebook.assign_lists(vectors, lists_per_vector)
        else:
            assignment = assign_vectors(codebook, lists_per_vector)
        directions, usages, errors = _fit_directions(codebook, vectors, assignment)
        if restart_count := min(int(restart_share * list_count), len(vectors)):
            candidates = np.argsort(errors)[-_CANDIDATES_PER_RESTART * restart_count :]
            redundant_lists = np.argsort(_estimate_removal_losses(directions, usages))[:restart_count]
            directions[redundant_lists] = vectors[random.permutation(candidates)[:restart_count]] - mean
        is_empty = ~directions.any(axis=1)
        directions[is_empty] = vectors[random.integers(len(vectors), size=is_empty.sum())] - mean
        codebook = Codebook(mean, directions)
    return codebook


def _fit_directions(
    codebook: Codebook, vectors: NDArray[np.float16], assignment: Assignment
) -> tuple[NDArray[np.float32], NDArray[np.float32], NDArray[np.float32]]:
    """Return each centroid's next direction and sum of squared weights, and each vector's squared error."""
    # Imported here so that only worker processes load SciPy.
    from scipy import sparse

    lists, weights = assignment
    lists_per_vector = lists.shape[1]
    membership = sparse.csc_array(
        (weights.ravel(), lists.ravel(), np.arange(len(lists) + 1) * lists_per_vector),
        shape=(codebook.list_count, len(lists)),
    )
    centroids = codebook.centroids.astype(np.float32)
    residuals = membership.T @ -centroids
    residuals += vectors
    residuals -= codebook.mean
    usages = membership.power(2).sum(axis=1)
    directions = usages[:, None] * centroids + _STEP_SIZES[lists_per_vector] * (membership @ residuals)
    return directions, usages, np.einsum("ij,ij->i", residuals, residuals)


def _estimate_removal_losses(
    directions: NDArray[np.float32], usages: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return the squared error of replacing each direction by the most similar one with a higher usage."""
    order = np.argsort(-usages)
    units = (directions / np.maximum(np.linalg.norm(directions, axis=1, keepdims=True), 1e-30))[order]
    similarities = np.empty_like(usages)
    for start in range(0, len(units), _SIMILARITY_CHUNK_ROWS):
        stop = start + _SIMILARITY_CHUNK_ROWS
        products = units[start:stop] @ units[:stop].T
        products[:, start:] = np.tril(products[:, start:], -1)
        similarities[order[start:stop]] = products.max(axis=1)
    return usages * (1 - similarities**2)


def _quantize_directions(directions: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return integers below _CENTROID_BIAS in magnitude, at the better of two scales for each direction."""
    largest_integer = _CENTROID_BIAS - 1
    scaled = directions / np.maximum(np.abs(directions).max(axis=1, keepdims=True), 1e-30) * largest_integer
    deviations = np.maximum(np.sqrt(np.mean(scaled**2, axis=1, keepdims=True)), 1e-3)
    clipped = np.clip(
        scaled / deviations * (largest_integer / _CLIPPING_LIMIT), -largest_integer, largest_integer
    )
    options = np.rint([scaled, clipped])
    similarities = np.sum(options * scaled, axis=2) / np.maximum(np.linalg.norm(options, axis=2), 1)
    integers: NDArray[np.float32] = options[similarities.argmax(axis=0), np.arange(len(directions))]
    return integers
