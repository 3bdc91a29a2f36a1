"""The hashed encoder's training recipe: a site's sparse SGD, and the coordinator's step.

journal/hashed-encoder-training.md has the measurements behind each constant.
"""

import math

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import features as native
from tenbridge.encoder.contrastive import BATCH_SIZE, Pairs, TrainingBatch, clip_update, iterate_batches
from tenbridge.encoder.features import extract_features

TEMPERATURE = 0.2
LEARNING_RATE = 20.0
# Every query also competes with an imaginary negative of this score. It keeps pulling a pair together after
# the batch's easy negatives are ranked below it, which tightens clusters and reduces overfitting.
BASELINE_SCORE = 0.8
MAX_UPDATE_NORM = 100.0
# An untrained row has norm 1. A row that many sites move in the same direction diverges if it is amplified.
MAX_AMPLIFIED_ROW_NORM = 0.2
# These bound the change in one round, so that identifier search stays within the release gate. The first
# takes effect with a small vocabulary, the second with a large one.
MAX_ROW_STEP_NORM = 0.35
MAX_STEP_NORM = 32.0
# Keeps trained rows from outweighing those of names and numbers that no site trained on.
MAX_ROW_NORM = 1.2

_CACHE_LINE_BYTES = 64


def train_table(
    table: NDArray[np.float16], idf: NDArray[np.float32], pairs: Pairs, seed: int, negative_pairs: Pairs = ()
) -> NDArray[np.float32]:
    """Return the flat, clipped update of `table` after one epoch."""
    trained_table = _copy_aligned(table)
    for batch in iterate_batches(pairs, seed, negative_pairs):
        apply_batch(trained_table, idf, batch)
    trained_table -= table
    return clip_update(trained_table.ravel(), MAX_UPDATE_NORM)


def compute_table_step(
    table: NDArray[np.float16], mean_update: NDArray[np.float32], contributor_count: int
) -> NDArray[np.float32]:
    """Turn the flat `mean_update` into the step of `table`, in place.

    Sites mostly change different rows, so the mean of n updates is about sqrt(n) times shorter than each.
    """
    step = mean_update.reshape(table.shape)
    norms = _compute_row_norms(step)
    factors = np.clip(MAX_AMPLIFIED_ROW_NORM / norms, 1, math.sqrt(contributor_count))
    step *= np.minimum(factors, MAX_ROW_STEP_NORM / norms)
    clip_update(mean_update, MAX_STEP_NORM)
    rows = table.astype(np.float32)
    # A row that already exceeds the limit, as in an uploaded model, keeps its norm.
    limits = np.maximum(_compute_row_norms(rows), MAX_ROW_NORM)
    step += rows
    step *= np.minimum(limits / _compute_row_norms(step), 1)
    step -= rows
    return mean_update


def apply_batch(table: NDArray[np.float32], idf: NDArray[np.float32], batch: TrainingBatch) -> None:
    """Apply one gradient step of the in-batch softmax loss to the rows of `table` that `batch` uses."""
    offsets, buckets, term_weights = extract_features(batch.queries + batch.documents, len(table))
    weights = term_weights * idf.take(buckets)
    dimension = table.shape[1]
    sums = np.zeros((len(offsets) - 1, dimension), np.float32)
    native.add_sparse_product(offsets, buckets, weights, table, sums, dimension, False)
    norms = np.linalg.norm(sums, axis=1, keepdims=True)
    # A text without features gets a zero vector and no gradient.
    norms[norms == 0] = np.inf
    vectors = sums / norms
    gradients = _compute_vector_gradients(vectors, batch)
    gradients -= np.sum(gradients * vectors, axis=1, keepdims=True) * vectors
    gradients *= -LEARNING_RATE / norms
    native.add_sparse_product(offsets, buckets, weights, table, gradients, dimension, True)


def _compute_vector_gradients(vectors: NDArray[np.float32], batch: TrainingBatch) -> NDArray[np.float32]:
    """For a query without a positive, the baseline is the imaginary positive."""
    queries, documents = np.split(vectors, [len(batch.queries)])
    # Scores are at most 1, so the exponentials cannot overflow. That of the baseline score is 1.
    odds = np.exp((queries @ documents.T - BASELINE_SCORE) / TEMPERATURE)
    odds[batch.mask] = 0
    probabilities = odds / (odds.sum(axis=1, keepdims=True) + 1)
    probabilities[np.diag_indices(batch.positive_count)] -= 1
    # The divisor is constant: the mean over a batch of a few pairs would make each pair's step overshoot.
    score_gradients = probabilities / (TEMPERATURE * BATCH_SIZE)
    return np.concatenate([score_gradients @ documents, score_gradients.T @ queries], dtype=np.float32)


def _compute_row_norms(rows: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return a column of positive norms, which may be used as divisors."""
    norms: NDArray[np.float32] = np.sqrt(np.einsum("ij,ij->i", rows, rows))
    return np.maximum(norms, 1e-12)[:, None]


def _copy_aligned(table: NDArray[np.float16]) -> NDArray[np.float32]:
    """Return a float32 copy whose rows start at cache lines."""
    buffer = np.empty(4 * table.size + _CACHE_LINE_BYTES, np.uint8)
    start = -buffer.ctypes.data % _CACHE_LINE_BYTES
    copy = buffer[start : start + 4 * table.size].view(np.float32).reshape(table.shape)
    copy[:] = table
    return copy
