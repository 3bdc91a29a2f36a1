"""A site's comparison of a candidate model with a reference. Only sums over queries leave the site."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import chain, islice

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tenbridge.encoder.base import Encoder
from tenbridge.encoder.lexical import LexicalModel
from tenbridge.protocol.training import EvaluationReport, RankingTotals, ScoreTotals
from tenbridge.training.samples import Pair, SiteSample, split_pairs

MAX_HELD_OUT_QUERIES = 512
MAX_DISTRACTORS = 1024
MAX_PROBES = 128
_MAX_RELEVANT_PER_QUERY = 2
_PROBE_TEXT_CHARACTERS = 400


class _RetrievalTask(Struct, frozen=True):
    """Query i should rank one document j with `targets[i, j]` above all those with `competitors[i, j]`."""

    queries: list[str]
    documents: list[str]
    targets: NDArray[np.bool_]
    competitors: NDArray[np.bool_]


def evaluate_candidate(
    base: Encoder,
    reference: Encoder,
    candidate: Encoder,
    sample: SiteSample,
    lexical_weights: Sequence[float],
    *,
    splits_by_query: bool = False,
    origin: Encoder | None = None,
) -> EvaluationReport:
    """Loading a model checks its parameters; finite parameters can still yield non-finite vectors.

    The probes compare with `base` and `origin`, not with `reference`: they rise in the first round, and
    useful training then loses most of that gain. It lowers their dense score in every round, so `origin` is
    compared under the default ranking (journal/release-gate.md).
    """
    weight_pairs = [(0.0, 0.0), *((lexical_weights[0], weight) for weight in lexical_weights)]
    held_out_task = _create_held_out_task(sample, *split_pairs(sample.pairs, by_query=splits_by_query))
    dense, *hybrid = _compare_models(reference, candidate, held_out_task, weight_pairs)
    probe_task, origin_probes = _create_probe_task(sample), RankingTotals()
    (probes,) = _compare_models(base, candidate, probe_task, weight_pairs[:1])
    if origin is not None:
        (origin_probes,) = _compare_models(origin, candidate, probe_task, weight_pairs[1:2])
    is_finite = bool(np.isfinite(dense.arithmetic.candidate_sum + probes.arithmetic.candidate_sum))
    return EvaluationReport(
        is_finite, tuple(hybrid), dense.arithmetic, probes.arithmetic, origin_probes.arithmetic
    )


def _create_held_out_task(
    sample: SiteSample, training_pairs: Sequence[Pair], held_out_pairs: Sequence[Pair]
) -> _RetrievalTask:
    """A relevant document that was trained on is neither a target nor a competitor of its query."""
    targets = dict(islice(_group_documents(held_out_pairs).items(), MAX_HELD_OUT_QUERIES))
    answers = chain.from_iterable(documents[:_MAX_RELEVANT_PER_QUERY] for documents in targets.values())
    distractors = dict.fromkeys(chain(sample.texts, (document for _, document in training_pairs)))
    documents = list(dict.fromkeys(chain(answers, islice(distractors, MAX_DISTRACTORS))))
    columns = {document: column for column, document in enumerate(documents)}

    def create_matrix(documents_by_query: dict[str, list[str]]) -> NDArray[np.bool_]:
        matrix = np.zeros((len(targets), len(documents)), np.bool_)
        for row, query in zip(matrix, targets, strict=True):
            row[[columns[document] for document in documents_by_query[query] if document in columns]] = True
        return matrix

    competitors = ~create_matrix(_group_documents(sample.pairs))
    return _RetrievalTask(list(targets), documents, create_matrix(targets), competitors)


def _group_documents(pairs: Sequence[Pair]) -> dict[str, list[str]]:
    documents_by_query = defaultdict(list)
    for query, document in pairs:
        documents_by_query[query].append(document)
    return documents_by_query


def _create_probe_task(sample: SiteSample) -> _RetrievalTask:
    """Give each document an invented ten-digit account number, and search for the numbers."""
    texts = sample.texts[:MAX_PROBES]
    numbers = [str(number) for number in np.random.default_rng(0).integers(10**9, 10**10, len(texts))]
    documents = [
        f"{number} {text[:_PROBE_TEXT_CHARACTERS]}" for number, text in zip(numbers, texts, strict=True)
    ]
    targets = np.eye(len(texts), dtype=np.bool_)
    return _RetrievalTask(numbers, documents, targets, ~targets)


def _compare_models(
    reference: Encoder, candidate: Encoder, task: _RetrievalTask, weight_pairs: Sequence[tuple[float, float]]
) -> list[RankingTotals]:
    """Return one comparison per (lexical weight of the reference, lexical weight of the candidate)."""
    if not task.queries:
        return [RankingTotals()] * len(weight_pairs)
    reference_weights, candidate_weights = zip(*weight_pairs, strict=True)
    return [
        RankingTotals(
            _sum_scores(reference_ranks, candidate_ranks),
            _sum_scores(np.log(reference_ranks), np.log(candidate_ranks)),
        )
        for reference_ranks, candidate_ranks in zip(
            _compute_reciprocal_ranks(reference, task, reference_weights),
            _compute_reciprocal_ranks(candidate, task, candidate_weights),
            strict=True,
        )
    ]


def _sum_scores(reference: NDArray[np.float64], candidate: NDArray[np.float64]) -> ScoreTotals:
    squared_differences = np.square(candidate - reference)
    return ScoreTotals(
        len(reference), float(reference.sum()), float(candidate.sum()), float(squared_differences.sum())
    )


def _compute_reciprocal_ranks(
    encoder: Encoder, task: _RetrievalTask, lexical_weights: Sequence[float]
) -> Iterator[NDArray[np.float64]]:
    """Ties count against the model, so one that maps all texts to the same vector scores worst."""
    dense_scores = encoder.encode_queries(task.queries) @ encoder.encode_documents(task.documents).T
    lexical = replace(encoder.lexical, weight=1) if encoder.lexical else LexicalModel(1)
    lexical_scores = lexical.score_texts(task.queries, task.documents)
    for weight in lexical_weights:
        scores = dense_scores + weight * lexical_scores
        best_target = np.where(task.targets, scores, -np.inf).max(axis=1, keepdims=True)
        ranks = 1 + ((scores >= best_target) & task.competitors).sum(axis=1)
        yield np.where(np.isfinite(scores).all(axis=1), 1 / ranks, np.nan)
