"""nDCG@10, and the exact rankings of an encoder and of BM25."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from benchmarks.quality.dataset import Dataset
from tenbridge.encoder.base import Encoder

CUTOFF = 10
BM25_K1 = 1.2
BM25_B = 0.75


def compute_ndcg(dataset: Dataset, rankings: Iterable[Sequence[str]]) -> float:
    """Return the mean nDCG@10 of one list of document ids per test query, with linear gains."""
    scores = [
        _sum_discounted_gains([grades.get(document_id, 0) for document_id in ranking])
        / _sum_discounted_gains(sorted(grades.values(), reverse=True))
        for grades, ranking in zip(dataset.test_judgements.values(), rankings, strict=True)
    ]
    return sum(scores) / len(scores)


def evaluate_encoder(dataset: Dataset, encoder: Encoder) -> float:
    documents = encoder.encode_documents(list(dataset.documents.values()))
    queries = encoder.encode_queries(dataset.list_test_queries())
    return _evaluate_scores(dataset, (documents @ query for query in queries))


def evaluate_bm25(dataset: Dataset) -> float:
    """Lucene's BM25 formula over the pooled corpus, without stemming or stop words."""
    vocabulary: dict[str, int] = {}
    entries = [
        (count, row, vocabulary.setdefault(term, len(vocabulary)))
        for row, text in enumerate(dataset.documents.values())
        for term, count in Counter(_split_terms(text)).items()
    ]
    counts, rows, columns = np.array(entries).T
    document_count = len(dataset.documents)
    lengths = np.bincount(rows, counts, document_count)
    frequencies = np.bincount(columns)
    idf = np.log1p((document_count - frequencies + 0.5) / (frequencies + 0.5))
    saturation = BM25_K1 * (1 - BM25_B + BM25_B * lengths / lengths.mean())
    weights = sparse.csr_array(
        (idf[columns] * counts / (counts + saturation[rows]), (columns, rows)),
        shape=(len(vocabulary), document_count),
    )
    query_terms = (
        [vocabulary[term] for term in _split_terms(query) if term in vocabulary]
        for query in dataset.list_test_queries()
    )
    return _evaluate_scores(dataset, (weights[terms].sum(axis=0) for terms in query_terms))


def _evaluate_scores(dataset: Dataset, score_rows: Iterable[NDArray[np.floating]]) -> float:
    document_ids = list(dataset.documents)
    rankings = []
    for scores in score_rows:
        top_rows = np.argpartition(-scores, min(CUTOFF, len(scores) - 1))[:CUTOFF]
        rankings.append([document_ids[row] for row in top_rows[np.argsort(-scores[top_rows])]])
    return compute_ndcg(dataset, rankings)


def _sum_discounted_gains(gains: Sequence[int]) -> float:
    return sum(gain / math.log2(rank + 2) for rank, gain in enumerate(gains[:CUTOFF]))


def _split_terms(text: str) -> list[str]:
    return re.findall(r"\w+", text.casefold())
