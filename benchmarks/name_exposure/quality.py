"""Exact search over all sites' documents under one model."""

from collections.abc import Mapping, Sequence

import numpy as np

from benchmarks.quality.dataset import Dataset
from benchmarks.quality.probes import Probe
from benchmarks.quality.scoring import CUTOFF, compute_ndcg
from tenbridge.encoder.base import Encoder


def measure_quality(
    dataset: Dataset, probes: Mapping[str, Sequence[Probe]], encoder: Encoder
) -> dict[str, float]:
    """Return the nDCG@10 of both rankings, and the share of each kind of probe that is in the top 10."""
    assert encoder.lexical is not None
    ids, texts = np.array(list(dataset.documents)), list(dataset.documents.values())
    test_queries = dataset.list_test_queries()
    queries = test_queries + [query for sample in probes.values() for query, _ in sample]
    dense_scores = encoder.encode_queries(queries) @ encoder.encode_documents(texts).T

    def rank_documents(scores: np.ndarray) -> list[list[str]]:
        columns = np.argpartition(-scores, CUTOFF)[:, :CUTOFF]
        order = np.argsort(-np.take_along_axis(scores, columns, 1))
        return ids[np.take_along_axis(columns, order, 1)].tolist()

    rankings = iter(rank_documents(dense_scores + encoder.lexical.score_texts(queries, texts)))
    figures = {
        "default": compute_ndcg(dataset, [next(rankings) for _ in test_queries]),
        "dense": compute_ndcg(dataset, rank_documents(dense_scores[: len(test_queries)])),
    }
    for kind, sample in probes.items():
        figures[kind] = sum(holder in next(rankings) for _, holder in sample) / len(sample)
    return figures
