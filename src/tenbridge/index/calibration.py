"""Finds the least search effort at which a new segment reaches the recall target against exact search.

A mean over all queries would let those on common topics compensate for those on rare ones. So groups of
queries must also reach the target separately, each with a probe limit for its range of k-th scores.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.index.codebook import Codebook
from tenbridge.index.hits import select_hits
from tenbridge.index.segment import Effort, GroupLimit

_MIN_QUERY_COUNT, _MAX_QUERY_COUNT = 256, 512
CALIBRATED_RANK = 10
_TIE_TOLERANCE = 1e-6
# The shares of the misses that the recall target allows, which calibration accepts on real and on
# synthetic queries, after adding the sampling error. The rest covers queries of another style.
_SAMPLE_MISS_SHARE = 0.9
_SYNTHETIC_MISS_SHARE = 0.35
_STANDARD_ERROR_COUNT = 2
# A short query mixes its source document with other topics and with noise.
_SYNTHETIC_DOCUMENT_WEIGHTS = (1.0, 0.7, 0.5)
_SYNTHETIC_NOISE_NORM = 1.0
_SAMPLE_GROUP_COUNT = 4
# The samples hold few or no queries on rare and absent topics, so each of the two gets a synthetic group.
_SYNTHETIC_GROUP_SIZE = 128
_SYNTHETIC_GROUP_MISS_SHARE = 0.8
# A query on a rare topic is one of the documents that fit the codebook worst, plus noise.
_DOCUMENTS_PER_OUTLIER, _MIN_OUTLIER_COUNT = 100, 32
_OUTLIER_NOISE_NORM = 0.5
# The code's error has a standard deviation of about 0.6 in these units.
_ERROR_MARGINS = (0.7, 0.85, 1.05, 1.5, 2.2, 4.0)
# Well separated clusters need no margin at CALIBRATED_RANK, but they do under filters and for large k.
_MIN_PROBE_MARGIN, _FIRST_PROBE_MARGIN, _MAX_PROBE_MARGIN = 0.06, 0.18, 1.0
_PROBE_MARGIN_STEP, _PROBE_MARGIN_TOLERANCE = 0.04, 0.006
_EXHAUSTIVE = Effort(probe_margin=1e6, error_margin=1e6, score_ratio=0, spread=1)

# Approximate costs with cold caches and in small batches, in seconds per vector component.
SECONDS_PER_EXACT_COMPONENT = 1e-10
_SECONDS_PER_RERANKED_COMPONENT = 5e-10
_SECONDS_PER_SCANNED_COMPONENT = 1.2e-11
_SECONDS_PER_CENTROID_COMPONENT = 1e-11


class Calibration(NamedTuple):
    effort: Effort
    search_seconds: float


class _QueryGroup(NamedTuple):
    queries: NDArray[np.float32]
    # Each query's exact score at CALIBRATED_RANK.
    last_scores: NDArray[np.float64]
    miss_share: float

    def select_queries(self, indexes: NDArray[np.intp]) -> "_QueryGroup":
        return _QueryGroup(self.queries[indexes], self.last_scores[indexes], self.miss_share)


class Calibrator:
    """`shards` must expose exactly the segment's rows; `documents` is a sample of their vectors."""

    def __init__(
        self,
        shards: tuple[scan.ShardView, ...],
        create_view: Callable[[Effort], scan.SegmentView],
        codebook: Codebook,
        documents: NDArray[np.float16],
        sample_queries: NDArray[np.float32],
        random: np.random.Generator,
    ) -> None:
        self._shards = shards
        self._create_view = create_view
        self._codebook = codebook
        samples = sample_queries.reshape(-1, codebook.dimension)
        samples = random.permutation(samples[samples.any(axis=1)])[:_MAX_QUERY_COUNT]
        synthetic = _synthesize_queries(documents, max(_MIN_QUERY_COUNT - len(samples), 0), random)
        miss_share = np.average(
            [_SAMPLE_MISS_SHARE, _SYNTHETIC_MISS_SHARE], weights=[len(samples), len(synthetic)]
        )
        self._samples = self._create_group(np.concatenate([samples, synthetic]), float(miss_share))
        documents = random.permutation(documents)
        squared_distances = np.sum((documents[:1024] - codebook.mean) ** 2, axis=1)
        self._spread = max(float(np.sqrt(squared_distances.mean())), 1e-3)
        # Queries are not centered, but the assignment subtracts the mean.
        shifted_queries = (self._samples.queries + codebook.mean).astype(np.float16)
        best_scores = codebook.assign_lists(shifted_queries, 1).weights[:, 0]
        last_scores = self._scale_last_scores(self._samples)
        self._score_ratio = float(np.median(last_scores / np.maximum(best_scores, 1e-3)))

        order = np.argsort(last_scores)
        self._groups = list(map(self._samples.select_queries, np.array_split(order, _SAMPLE_GROUP_COUNT)))
        noise = _normalize_rows(random.standard_normal((_SYNTHETIC_GROUP_SIZE, codebook.dimension)))
        outliers = np.resize(_find_outliers(codebook, documents), noise.shape)
        for queries in (noise, _normalize_rows(outliers + _OUTLIER_NOISE_NORM * self._spread * noise)):
            self._groups.append(self._create_group(queries, _SYNTHETIC_GROUP_MISS_SHARE))

    def choose_effort(self, recall_target: float) -> Calibration:
        """Without a solution, the segment reranks every row."""
        for effort in self._iterate_base_efforts(recall_target):
            if complete_effort := self._add_group_limits(effort, recall_target):
                break
        else:
            complete_effort = _EXHAUSTIVE
        return Calibration(complete_effort, self._measure_effort(self._samples, complete_effort)[1])

    def _iterate_base_efforts(self, recall_target: float) -> Iterator[Effort]:
        """Yield the samples' cheapest trade of rerank depth against probed lists, and then deeper reranks."""
        best: Calibration | None = None
        for error_margin in _ERROR_MARGINS:
            create_effort = partial(
                Effort, error_margin=error_margin, score_ratio=self._score_ratio, spread=self._spread
            )
            first_margin = best.effort.probe_margin if best else _FIRST_PROBE_MARGIN
            calibration = self._find_probe_margin(
                self._samples, create_effort, recall_target, _MIN_PROBE_MARGIN, first_margin
            )
            if best and (not calibration or calibration.search_seconds >= best.search_seconds):
                break
            best = calibration
        if best:
            for error_margin in _ERROR_MARGINS[_ERROR_MARGINS.index(best.effort.error_margin) :]:
                yield best.effort._replace(error_margin=error_margin)

    def _add_group_limits(self, effort: Effort, recall_target: float) -> Effort | None:
        """Begin with the lowest scores, whose margins also help the hardest queries of later groups."""
        scores = [float(np.median(self._scale_last_scores(group))) for group in self._groups]
        for index in np.argsort(scores):
            create_effort = partial(_add_group_limit, effort, scores[index])
            calibration = self._find_probe_margin(
                self._groups[index], create_effort, recall_target, effort.probe_margin, effort.probe_margin
            )
            if not calibration:
                return None
            effort = calibration.effort
        return effort

    def _find_probe_margin(
        self,
        group: _QueryGroup,
        create_effort: Callable[[float], Effort],
        recall_target: float,
        min_margin: float,
        first_margin: float,
    ) -> Calibration | None:
        """Move away from `first_margin` in doubling steps until the solution is bracketed, then bisect."""
        required_recall = 1 - group.miss_share * (1 - recall_target)
        low, high = min_margin, _MAX_PROBE_MARGIN
        margin, step, calibration = first_margin, _PROBE_MARGIN_STEP, None
        while True:
            effort = create_effort(margin)
            recall, seconds = self._measure_effort(group, effort)
            if recall >= required_recall:
                high, calibration = margin, Calibration(effort, seconds)
                margin = max(margin - step, (low + high) / 2)
            else:
                low = margin
                margin = min(margin + step, (low + high) / 2)
            if high - low <= (_PROBE_MARGIN_TOLERANCE if calibration else _MAX_PROBE_MARGIN / 2):
                return calibration
            step *= 2

    def _measure_effort(self, group: _QueryGroup, effort: Effort) -> tuple[float, float]:
        """Return a lower confidence bound of the recall, and the estimated seconds per query."""
        scores, seconds = self._run_queries(group.queries, (self._create_view(effort),))
        recalls = np.mean(scores >= group.last_scores[:, None] - _TIE_TOLERANCE, axis=1)
        return float(recalls.mean() - _STANDARD_ERROR_COUNT * recalls.std() / np.sqrt(len(recalls))), seconds

    def _create_group(self, queries: NDArray[np.floating], miss_share: float) -> _QueryGroup:
        vectors = queries.astype(np.float32)
        return _QueryGroup(vectors, self._run_queries(vectors, ())[0][:, -1], miss_share)

    def _scale_last_scores(self, group: _QueryGroup) -> NDArray[np.float64]:
        """Return the last scores in the units of centroid scores."""
        return (group.last_scores - group.queries @ self._codebook.mean) / self._spread

    def _run_queries(
        self, queries: NDArray[np.float32], segments: tuple[scan.SegmentView, ...]
    ) -> tuple[NDArray[np.float64], float]:
        limits, dimension = (CALIBRATED_RANK,) * len(queries), self._codebook.dimension
        block, scanned_count, reranked_count = scan.search(self._shards, segments, queries, dimension, limits)
        scores = np.array([[score for _, _, score in hits] for hits in select_hits([block], limits)])
        seconds_per_component = (
            scanned_count * _SECONDS_PER_SCANNED_COMPONENT + reranked_count * _SECONDS_PER_RERANKED_COMPONENT
        ) / len(limits) + self._codebook.list_count * _SECONDS_PER_CENTROID_COMPONENT
        return scores, seconds_per_component * dimension


def _add_group_limit(effort: Effort, last_score: float, margin: float) -> Effort:
    return effort._replace(group_limits=(*effort.group_limits, GroupLimit(last_score, last_score - margin)))


def _find_outliers(codebook: Codebook, documents: NDArray[np.float16]) -> NDArray[np.float16]:
    """Return the documents with the lowest scores for their nearest centroids."""
    candidates = documents[: _SYNTHETIC_GROUP_SIZE * _DOCUMENTS_PER_OUTLIER]
    outlier_count = max(len(candidates) // _DOCUMENTS_PER_OUTLIER, _MIN_OUTLIER_COUNT)
    return candidates[np.argsort(codebook.assign_lists(candidates, 1).weights[:, 0])[:outlier_count]]


def _normalize_rows(vectors: NDArray[np.float64]) -> NDArray[np.float64]:
    norms: NDArray[np.float64] = np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors / norms


def _synthesize_queries(
    documents: NDArray[np.float16], count: int, random: np.random.Generator
) -> NDArray[np.float64]:
    """Documents are much easier queries than short texts, and would calibrate too low an effort."""
    dimension = documents.shape[1]
    queries = random.normal(0, _SYNTHETIC_NOISE_NORM / np.sqrt(dimension), (count, dimension))
    sources = documents[random.integers(len(documents), size=(len(_SYNTHETIC_DOCUMENT_WEIGHTS), count))]
    mean = documents[:4096].mean(axis=0, dtype=np.float32)
    queries += np.tensordot(_SYNTHETIC_DOCUMENT_WEIGHTS, sources - mean, axes=1) + mean / 2
    return _normalize_rows(queries)
