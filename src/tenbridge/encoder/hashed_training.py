"""Sparse SGD for the hashed encoder: a step reads and writes only the table rows of its batch."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy import sparse, special

from tenbridge.encoder.contrastive import BATCH_SIZE, TrainingBatch, clip_update, iterate_batches
from tenbridge.encoder.features import extract_features

TEMPERATURE = 0.1
LEARNING_RATE = 10.0
MAX_UPDATE_NORM = 20.0
# Every query also competes with an imaginary negative of this score. It keeps a gradient where a batch has
# only easy negatives or none, and reduces overfitting (journal/hashed-encoder-training.md).
BASELINE_SCORE = 0.5


def train_table(
    table: NDArray[np.float16], idf: NDArray[np.float32], pairs: Sequence[tuple[str, str]], seed: int
) -> NDArray[np.float32]:
    """Return the flat, clipped update of `table` after one epoch."""
    trained_table = table.astype(np.float32)
    for batch in iterate_batches(pairs, seed):
        apply_step(trained_table, idf, batch)
    trained_table -= table
    return clip_update(trained_table.ravel(), MAX_UPDATE_NORM)


def apply_step(table: NDArray[np.float32], idf: NDArray[np.float32], batch: TrainingBatch) -> None:
    """Apply one gradient step of the in-batch softmax loss to `table`."""
    features = extract_features(batch.queries + batch.documents, len(table))
    rows, columns = np.unique(features.buckets, return_inverse=True)
    inputs = sparse.csr_array(
        (features.weights * idf[features.buckets], columns, features.offsets),
        shape=(len(features.offsets) - 1, len(rows)),
    )
    row_values = table[rows]
    sums = inputs @ row_values
    norms = np.linalg.norm(sums, axis=1, keepdims=True)
    # A text without features gets a zero vector and no gradient.
    norms[norms == 0] = np.inf
    vectors = sums / norms
    vector_gradients = _compute_vector_gradients(vectors, batch.mask)
    radial_parts = np.sum(vector_gradients * vectors, axis=1, keepdims=True) * vectors
    row_values -= inputs.T @ (LEARNING_RATE * (vector_gradients - radial_parts) / norms)
    table[rows] = row_values


def _compute_vector_gradients(vectors: NDArray[np.float32], mask: NDArray[np.bool_]) -> NDArray[np.float32]:
    queries, documents = np.split(vectors, 2)
    scores = np.where(mask, -np.inf, queries @ documents.T)
    scores = np.pad(scores, ((0, 0), (0, 1)), constant_values=BASELINE_SCORE)
    probabilities = special.softmax(scores / TEMPERATURE, axis=1)[:, :-1]
    # The divisor is constant: the mean over a batch of a few pairs would make each pair's step overshoot.
    score_gradients = (probabilities - np.eye(len(queries), dtype=np.float32)) / (TEMPERATURE * BATCH_SIZE)
    return np.concatenate([score_gradients @ documents, score_gradients.T @ queries])
