"""Queries and exact answers for calibrating a segment."""

import numpy as np
from numpy.typing import NDArray

_QUERY_COUNT = 256
_CHUNK_ROWS = 1 << 15
# A short query has about this cosine to the document it was taken from. Unperturbed documents are
# much easier queries and would calibrate the segment to too low an effort.
_SYNTHETIC_QUERY_COSINE = 0.45


def complete_queries(
    sample_queries: NDArray[np.float32], documents: NDArray[np.float32], random: np.random.Generator
) -> NDArray[np.float32]:
    """Return `sample_queries`, supplemented with perturbed `documents` when there are too few."""
    samples = sample_queries.reshape(-1, documents.shape[1])[:_QUERY_COUNT]
    sources = documents[random.integers(len(documents), size=_QUERY_COUNT - len(samples))]
    noise = random.standard_normal(sources.shape)
    noise *= np.sqrt(1 - _SYNTHETIC_QUERY_COSINE**2) / np.linalg.norm(noise, axis=1, keepdims=True)
    return np.concatenate([samples, _SYNTHETIC_QUERY_COSINE * sources + noise], dtype=np.float32)


def compute_threshold_scores(
    vectors: NDArray[np.float16], rows: NDArray[np.int64], queries: NDArray[np.float32], rank: int
) -> NDArray[np.float32]:
    """Return each query's `rank`-th best score among `rows`."""
    best = np.full((len(queries), rank), -np.inf, np.float32)
    for start in range(0, len(rows), _CHUNK_ROWS):
        scores = queries @ vectors[rows[start : start + _CHUNK_ROWS]].astype(np.float32).T
        best = np.partition(np.hstack([best, scores]), -rank, axis=1)[:, -rank:]
    thresholds: NDArray[np.float32] = best.min(axis=1)
    return thresholds
