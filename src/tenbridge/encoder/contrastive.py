"""The parts of in-batch contrastive training that do not depend on the model."""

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


def iterate_batches(pairs: Sequence[tuple[str, str]], epoch_count: int, seed: int) -> Iterator[TrainingBatch]:
    """Yield shuffled batches of nearly equal size; a short last batch would have few negatives."""
    if not pairs:
        return
    known_pairs = {(query, document) for query, document in pairs}
    generator = np.random.default_rng(seed)
    for _ in range(epoch_count):
        for indices in np.array_split(generator.permutation(len(pairs)), count_batches(len(pairs))):
            queries = [pairs[index][0] for index in indices]
            documents = [pairs[index][1] for index in indices]
            mask = np.array(
                [[(query, document) in known_pairs for document in documents] for query in queries]
            )
            np.fill_diagonal(mask, False)
            yield TrainingBatch(queries, documents, mask)


def count_batches(pair_count: int) -> int:
    return -(-pair_count // BATCH_SIZE)


def clip_update(update: NDArray[np.float32], max_norm: float) -> NDArray[np.float32]:
    """Scale the flat `update` in place to an L2 norm of at most `max_norm`, and return it."""
    norm = float(np.sqrt(np.einsum("i,i->", update, update, dtype=np.float64)))
    if norm > max_norm:
        update *= max_norm / norm
    return update
