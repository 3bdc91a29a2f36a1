"""Scores and recall of sampled answers against exact search, and nDCG against the corpus labels."""

from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
from msgspec import Struct

from benchmarks.corpus import BaseCorpus, Query, QueryKind, parse_document_id
from benchmarks.ground_truth import QueryScorer, Scores, get_encoder, select_top_scores
from benchmarks.history import WriteHistory
from benchmarks.promises import SCORE_TOLERANCE
from benchmarks.records import Answer, Hit
from tenbridge.protocol.api import DEFAULT_RANKING, Ranking

# Scores closer than this are tied: it is the rounding error of a float32 dot product.
_TIE_TOLERANCE = 1e-6
_QUERIES_PER_BATCH = 128
_SOURCE_GAIN, _TOPIC_GAIN = 3, 1
_DISCOUNTS = 1 / np.log2(np.arange(2, 12))


class Accuracy(Struct, kw_only=True):
    sample_count: int
    recall_at_10: float | None
    recall_at_100: float | None
    max_score_error: float
    violations: list[str]


class AccuracyChecker:
    """`weights_directory` holds the weights of every version that the answers name."""

    def __init__(
        self,
        corpus: BaseCorpus,
        site_numbers: Mapping[str, int],
        history: WriteHistory,
        weights_directory: Path,
        ranking: Ranking = DEFAULT_RANKING,
    ) -> None:
        self._corpus = corpus
        self._site_numbers = site_numbers
        self._history = history
        self._ranking = ranking
        self._weights_directory = weights_directory
        # (site, id, content) of every text that a written id has ever held.
        self._revisions = [
            (site, document_id, content)
            for (site, document_id), writes in history.writes.items()
            for content in {history.get_loaded_content(site, document_id), *(each.content for each in writes)}
            if content is not None
        ]

    def check_answers(self, answers: Sequence[Answer], loaded_scores: Scores) -> Accuracy:
        """`loaded_scores` holds each answer's top scores over the documents that no run wrote to."""
        recalls: dict[int, list[float]] = {10: [], 100: []}
        max_error, violations = 0.0, []
        for index, written_scores in self._score_revisions(answers):
            answer, top_loaded = answers[index], loaded_scores[index]
            version = answer.response.model_version
            top_written = self._select_visible_scores(answer, written_scores, top_loaded[-1])
            top_scores = select_top_scores([top_loaded[None], top_written[None]])[0]
            exact_scores, products = self._rescore_hits(answer)
            for hit, score, product in zip(
                answer.response.hits, exact_scores.tolist(), products.tolist(), strict=True
            ):
                error = max(abs(hit.score - score), abs(hit.inner_product - product))
                max_error = max(max_error, error)
                if error > SCORE_TOLERANCE:
                    violations.append(
                        f"P4: {hit} scores {score:.4f}, densely {product:.4f}, under version={version}"
                    )
            for depth, values in recalls.items():
                if answer.record.query.k >= depth:
                    threshold = top_scores[depth - 1] - _TIE_TOLERANCE
                    values.append(np.count_nonzero(exact_scores[:depth] >= threshold) / depth)
        return Accuracy(
            sample_count=len(answers),
            recall_at_10=compute_mean(recalls[10]),
            recall_at_100=compute_mean(recalls[100]),
            max_score_error=max_error,
            violations=violations,
        )

    def _score_revisions(self, answers: Sequence[Answer]) -> Iterator[tuple[int, Scores]]:
        """Yield each answer's index, and its query's score of every revision."""
        texts = self._generate_texts([(site, content) for site, _, content in self._revisions])
        versions = np.array([answer.response.model_version for answer in answers])
        for version in set(versions.tolist()):
            encoder = get_encoder(self._weights_directory, version)
            indexes = np.flatnonzero(versions == version)
            for start in range(0, len(indexes), _QUERIES_PER_BATCH):
                batch = indexes[start : start + _QUERIES_PER_BATCH]
                scorer = QueryScorer(
                    encoder, [answers[index].record.query.text for index in batch], self._ranking
                )
                yield from zip(batch, scorer.score_texts(texts), strict=True)

    def _select_visible_scores(self, answer: Answer, scores: Scores, min_score: float) -> Scores:
        """Of the revisions that score above `min_score`, keep those that `answer` was obliged to see."""
        times = answer.record.send_time, answer.record.receive_time
        visible = []
        for row in np.flatnonzero(scores > min_score):
            site, document_id, content = self._revisions[row]
            if self._history.find_possible_contents(site, document_id, *times) == {content}:
                visible.append(row)
        return scores[visible]

    def _rescore_hits(self, answer: Answer) -> tuple[Scores, Scores]:
        """Each hit's exact score and inner product, of the possible revision that is closest to its score."""
        hits, times = answer.response.hits, (answer.record.send_time, answer.record.receive_time)
        candidates = [
            (rank, (site, content))
            for rank, hit in enumerate(hits)
            if (site := self._site_numbers.get(hit.site)) is not None
            for content in self._history.find_possible_contents(site, hit.id, *times) - {None}
        ]
        texts = self._generate_texts([key for _, key in candidates])
        encoder = get_encoder(self._weights_directory, answer.response.model_version)
        references = [
            QueryScorer(encoder, [answer.record.query.text], ranking).score_texts(texts)[0]
            for ranking in (self._ranking, "dense")
        ]
        # A hit that names no possible document keeps the lowest score.
        scores, products = np.full((2, len(hits)), -np.inf, np.float32)
        for (rank, _), score, product in zip(candidates, *references, strict=True):
            if abs(score - hits[rank].score) < abs(scores[rank] - hits[rank].score):
                scores[rank], products[rank] = score, product
        return np.maximum(scores, -1), np.maximum(products, -1)

    def _generate_texts(self, documents: Sequence[tuple[int, int]]) -> list[str]:
        """Texts of (site, corpus index) pairs."""
        sites, indices = np.array(documents, np.int64).reshape(-1, 2).T
        return self._corpus.generate_texts(sites, indices)


def compute_mean(values: Sequence[float]) -> float | None:
    return float(np.mean(values)) if values else None


def compute_ndcg(
    corpus: BaseCorpus, site_numbers: Mapping[str, int], query: Query, hits: Sequence[Hit]
) -> float:
    """nDCG@10. The source document has gain 3 and, except for an identifier query, its topic has gain 1.

    The ideal ranking assumes nine more documents on that topic, which understates a very small corpus.
    """
    topic_gain = 0 if query.kind == QueryKind.IDENTIFIER else _TOPIC_GAIN
    labelled = [
        (rank, site_numbers[hit.site], index)
        for rank, hit in enumerate(hits[:10])
        if hit.site in site_numbers and (index := parse_document_id(hit.id)) is not None
    ]
    ranks, sites, indices = np.array(labelled, np.int64).reshape(-1, 3).T
    gains = topic_gain * (corpus.compute_topics(sites, indices) == query.topic)
    gains[(sites == query.site) & (indices == query.index)] = _SOURCE_GAIN
    return float(gains @ _DISCOUNTS[ranks] / (_SOURCE_GAIN + topic_gain * _DISCOUNTS[1:].sum()))
