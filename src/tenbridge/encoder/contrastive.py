"""The parts of in-batch contrastive training that do not depend on the model."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

BATCH_SIZE = 32


class TrainingBatch(NamedTuple):
    """`documents[i]` is the positive of `queries[i]`, and a negative of the other queries unless masked."""

    queries: list[str]
    documents: list[str]
    mask: NDArray[np.bool_]
    """True at (i, j), i != j, if `documents[j]` is a known positive of `queries[i]`."""


def iterate_batches(pairs: Sequence[tuple[str, str]], seed: int) -> Iterator[TrainingBatch]:
    """Yield one shuffled epoch. Sizes are balanced, because a short last batch would have few negatives."""
    if not pairs:
        return
    known_pairs = {(query, document) for query, document in pairs}
    order = np.random.default_rng(seed).permutation(len(pairs))
    for indices in np.array_split(order, math.ceil(len(pairs) / BATCH_SIZE)):
        queries = [pairs[index][0] for index in indices]
        documents = [pairs[index][1] for index in indices]
        mask = np.array([[(query, document) in known_pairs for document in documents] for query in queries])
        np.fill_diagonal(mask, False)
        yield TrainingBatch(queries, documents, mask)


def clip_update(update: NDArray[np.float32], max_norm: float) -> NDArray[np.float32]:
    """Scale the flat `update` in place to an L2 norm of at most `max_norm`, and return it."""
    norm = float(np.sqrt(np.einsum("i,i->", update, update, dtype=np.float64)))
    if norm > max_norm:
        update *= max_norm / norm
    return update
