"""A site's comparison of a candidate model with its base. Only sums over queries leave the site."""

from collections import defaultdict
from itertools import chain, islice

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder
from tenbridge.protocol.training import EvaluationReport, ScoreTotals
from tenbridge.training.samples import SiteSample, split_pairs

MAX_HELD_OUT_QUERIES = 256
MAX_DISTRACTORS = 512
MAX_PROBES = 128
_MAX_RELEVANT_PER_QUERY = 8
_PROBE_TEXT_CHARACTERS = 400


class _RetrievalTask(Struct, frozen=True):
    """`relevance[i, j]` states whether document j answers query i."""

    queries: list[str]
    documents: list[str]
    relevance: NDArray[np.bool_]


def evaluate_candidate(base: Encoder, candidate: Encoder, sample: SiteSample) -> EvaluationReport:
    """Loading a model checks its parameters; finite parameters can still yield non-finite vectors."""
    held_out = _compare_models(base, candidate, _create_held_out_task(sample))
    probes = _compare_models(base, candidate, _create_probe_task(sample))
    if not np.isfinite(held_out.candidate_sum + probes.candidate_sum):
        return EvaluationReport(is_finite=False)
    return EvaluationReport(True, held_out, probes)


def _create_held_out_task(sample: SiteSample) -> _RetrievalTask:
    training_pairs, held_out_pairs = split_pairs(sample.pairs)
    documents_by_query = defaultdict(list)
    for query, document in held_out_pairs:
        documents_by_query[query].append(document)
    relevant = dict(islice(documents_by_query.items(), MAX_HELD_OUT_QUERIES))
    answers = chain.from_iterable(documents[:_MAX_RELEVANT_PER_QUERY] for documents in relevant.values())
    distractors = dict.fromkeys(chain(sample.texts, (document for _, document in training_pairs)))
    documents = list(dict.fromkeys(chain(answers, islice(distractors, MAX_DISTRACTORS))))
    relevance = [[document in expected for document in documents] for expected in map(set, relevant.values())]
    return _RetrievalTask(list(relevant), documents, np.array(relevance, np.bool_))


def _create_probe_task(sample: SiteSample) -> _RetrievalTask:
    """Give each document an invented ten-digit account number, and search for the numbers."""
    texts = sample.texts[:MAX_PROBES]
    numbers = [str(number) for number in np.random.default_rng(0).integers(10**9, 10**10, len(texts))]
    documents = [
        f"{number} {text[:_PROBE_TEXT_CHARACTERS]}" for number, text in zip(numbers, texts, strict=True)
    ]
    return _RetrievalTask(numbers, documents, np.eye(len(texts), dtype=np.bool_))


def _compare_models(base: Encoder, candidate: Encoder, task: _RetrievalTask) -> ScoreTotals:
    if not task.queries:
        return ScoreTotals()
    base_scores = _compute_reciprocal_ranks(base, task)
    candidate_scores = _compute_reciprocal_ranks(candidate, task)
    return ScoreTotals(
        len(task.queries),
        float(base_scores.sum()),
        float(candidate_scores.sum()),
        float(np.square(candidate_scores - base_scores).sum()),
    )


def _compute_reciprocal_ranks(encoder: Encoder, task: _RetrievalTask) -> NDArray[np.float64]:
    """Ties count against the model, so one that maps all texts to the same vector scores worst."""
    scores = encoder.encode_queries(task.queries) @ encoder.encode_documents(task.documents).T
    best_relevant = np.where(task.relevance, scores, -np.inf).max(axis=1, keepdims=True)
    ranks = 1 + ((scores >= best_relevant) & ~task.relevance).sum(axis=1)
    return np.where(np.isfinite(scores).all(axis=1), 1 / ranks, np.nan)
