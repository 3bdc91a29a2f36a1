"""The trainable part of a model with a frozen backbone: one matrix from int8 features to vectors."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tenbridge.encoder.contrastive import IMAGINARY_POSITIVE_SCORE, Pairs, clip_update, iterate_batches

MAX_DIMENSION = 256
LEARNING_RATE = 0.3
TEMPERATURE = 0.1
RANDOM_NEGATIVE_COUNT = 64
MAX_UPDATE_NORM = 10.0
# Each step undoes this share of all earlier ones. Otherwise, many rounds overfit the sites' pairs.
DECAY_TO_INITIAL = 0.05

Features = NDArray[np.int8]
Matrix = NDArray[np.float32]


@dataclass(frozen=True, eq=False)
class Head:
    """Models with equal `backbone_id` give a text the same features."""

    backbone_id: str
    weights: Matrix
    initial_weights: Matrix

    def project_features(self, features: Features) -> Matrix:
        return normalize_rows(features.astype(np.float32) @ self.weights)

    def compute_update(
        self,
        pairs: Pairs,
        query_features: Mapping[str, Features],
        document_features: Mapping[str, Features],
        seed: int,
        negative_pairs: Pairs = (),
    ) -> Matrix:
        """Return the flat, clipped change of the weights in one epoch of SGD."""
        weights, generator = self.weights.copy(), np.random.default_rng(seed)
        known_pairs, texts = set(pairs), list(document_features)
        for batch in iterate_batches(pairs, seed, negative_pairs):
            negatives = generator.choice(len(texts), min(RANDOM_NEGATIVE_COUNT, len(texts)), replace=False)
            documents = batch.documents + [texts[index] for index in negatives]
            mask = np.array([[(query, text) in known_pairs for text in documents] for query in batch.queries])
            mask[batch.positive_count :] = True
            mask[:, : len(batch.documents)] = batch.mask
            features = [query_features[query] for query in batch.queries]
            features += [document_features[text] for text in documents]
            matrix = normalize_rows(np.array(features))
            weights -= LEARNING_RATE * compute_gradient(weights, matrix, mask, batch.positive_count)
        return clip_update((weights - self.weights).ravel(), MAX_UPDATE_NORM)

    def compute_step(self, mean_update: Matrix) -> Matrix:
        distance = (self.initial_weights - self.weights).ravel() - mean_update
        return np.asarray(mean_update + DECAY_TO_INITIAL * distance, np.float32)


def compute_gradient(
    weights: Matrix, features: Matrix, mask: NDArray[np.bool_], positive_count: int
) -> Matrix:
    """Return the gradient of the mean softmax loss. `features` has the queries, and then the documents.

    `mask` and `positive_count` are as in `TrainingBatch`.
    """
    query_count = len(mask)
    outputs = features @ weights
    norms = np.maximum(np.linalg.norm(outputs, axis=1, keepdims=True), 1e-6)
    vectors = outputs / norms
    queries, documents = vectors[:query_count], vectors[query_count:]
    odds = np.where(mask, 0, np.exp(queries @ documents.T / TEMPERATURE))
    totals = odds.sum(axis=1, keepdims=True)
    totals[positive_count:] += np.exp(IMAGINARY_POSITIVE_SCORE / TEMPERATURE)
    errors = odds / totals
    errors[np.diag_indices(positive_count)] -= 1
    gradients = np.vstack([errors @ documents, errors.T @ queries]) / (TEMPERATURE * positive_count)
    gradients -= vectors * (gradients * vectors).sum(axis=1, keepdims=True)
    return np.asarray(features.T @ (gradients / norms), np.float32)


def create_initial_weights(sample: Features) -> Matrix:
    """Return the projection on the principal directions of the uncentred `sample`."""
    vectors = normalize_rows(sample).astype(np.float64)
    _, magnitudes, directions = np.linalg.svd(vectors, full_matrices=False)
    # All texts share the first direction. Where it dominates, as in E5, cosines vary too little beside BM25.
    directions[0] *= magnitudes[1] / magnitudes[0]
    return np.ascontiguousarray(directions[:MAX_DIMENSION].T, np.float32)


def quantize_features(states: Matrix) -> Features:
    """No scale is kept, because the head is linear and its output is normalised."""
    vectors = normalize_rows(states)
    return np.asarray(np.rint(127 * vectors / np.abs(vectors).max(axis=1, keepdims=True)), np.int8)


def normalize_rows(values: NDArray[Any]) -> Matrix:
    """A row that is zero or overflows, which finite weights can give, becomes a fixed unit vector."""
    with np.errstate(all="ignore"):
        vectors = np.array(values, np.float32)
        vectors /= np.sqrt(np.einsum("ij,ij->i", vectors, vectors))[:, None]
        vectors[~(np.abs(np.einsum("ij,ij->i", vectors, vectors) - 1) < 0.01)] = vectors.shape[1] ** -0.5
    return vectors
