"""The parts of in-batch contrastive training that do not depend on the model."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

BATCH_SIZE = 32
MAX_NEGATIVES_PER_QUERY = 2
# A query that has only negatives competes for an imaginary positive of this score.
IMAGINARY_POSITIVE_SCORE = 0.8

# (query, document text)
Pairs = Sequence[tuple[str, str]]


class TrainingBatch(NamedTuple):
    """Below `positive_count`, `documents[i]` is the positive of `queries[i]`. Further queries have none.

    Every other document is a negative of a query, unless `mask` is true at (query, document).
    """

    queries: list[str]
    documents: list[str]
    mask: NDArray[np.bool_]
    positive_count: int


def iterate_batches(pairs: Pairs, seed: int, negative_pairs: Pairs = ()) -> Iterator[TrainingBatch]:
    """Yield one shuffled epoch. Sizes are balanced, because a short last batch would have few negatives.

    A negative pair counts only against its own query (journal/feedback.md).
    """
    if not pairs:
        return
    known_pairs = {(query, document) for query, document in pairs}
    generator = np.random.default_rng(seed)
    batches = np.array_split(generator.permutation(len(pairs)), math.ceil(len(pairs) / BATCH_SIZE))
    negatives: dict[str, list[str]] = {query: [] for query, _ in pairs}
    lone_pairs = []
    for index in generator.permutation(len(negative_pairs)):
        query, document = negative_pairs[index]
        if query not in negatives:
            lone_pairs.append((query, document))
        elif (query, document) not in known_pairs:
            negatives[query].append(document)
    for batch_index, indices in enumerate(batches):
        queries = [pairs[index][0] for index in indices]
        documents = [pairs[index][1] for index in indices]
        mask = np.array([[(query, document) in known_pairs for document in documents] for query in queries])
        np.fill_diagonal(mask, False)
        added_pairs = [
            (query, negatives[query][index])
            for query in dict.fromkeys(queries)
            for index in generator.permutation(len(negatives[query]))[:MAX_NEGATIVES_PER_QUERY]
        ]
        added_pairs += lone_pairs[batch_index :: len(batches)][: len(indices)]
        yield _add_negatives(TrainingBatch(queries, documents, mask, len(queries)), added_pairs)


def _add_negatives(batch: TrainingBatch, negative_pairs: Pairs) -> TrainingBatch:
    if not negative_pairs:
        return batch
    count = batch.positive_count
    queries = batch.queries + [query for query, _ in negative_pairs if query not in batch.queries]
    queries[count:] = dict.fromkeys(queries[count:])
    mask = np.ones((len(queries), count + len(negative_pairs)), np.bool_)
    mask[:count, :count] = batch.mask
    mask[:, count:] = [[query != other for other, _ in negative_pairs] for query in queries]
    return TrainingBatch(queries, batch.documents + [text for _, text in negative_pairs], mask, count)


def clip_update(update: NDArray[np.float32], max_norm: float) -> NDArray[np.float32]:
    """Scale the flat `update` in place to an L2 norm of at most `max_norm`, and return it."""
    norm = float(np.sqrt(np.einsum("i,i->", update, update, dtype=np.float64)))
    if norm > max_norm:
        update *= max_norm / norm
    return update
