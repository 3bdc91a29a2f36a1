"""Finds the least search effort at which a new segment reaches the recall target against exact search."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.index.codebook import Codebook
from tenbridge.index.hits import select_hits
from tenbridge.index.segment import Effort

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
        self._queries = np.concatenate([samples, synthetic], dtype=np.float32)
        self._miss_share = np.average(
            [_SAMPLE_MISS_SHARE, _SYNTHETIC_MISS_SHARE], weights=[len(samples), len(synthetic)]
        )
        self._exact_scores = self._search(())[0]
        self._base_effort = _describe_scores(
            codebook, random.permutation(documents)[:1024], self._queries, self._exact_scores[:, -1]
        )

    def choose_effort(self, recall_target: float) -> Calibration:
        """Trade rerank depth against probed lists. Without a solution, the segment reranks every row."""
        required_recall = 1 - self._miss_share * (1 - recall_target)
        best: Calibration | None = None
        for error_margin in _ERROR_MARGINS:
            probe_margin = best.effort.probe_margin if best else _FIRST_PROBE_MARGIN
            effort = self._base_effort._replace(probe_margin=probe_margin, error_margin=error_margin)
            calibration = self._find_probe_margin(effort, required_recall)
            if best and (not calibration or calibration.search_seconds >= best.search_seconds):
                break
            best = calibration
        return best or Calibration(_EXHAUSTIVE, self._measure_effort(_EXHAUSTIVE)[1])

    def _find_probe_margin(self, effort: Effort, required_recall: float) -> Calibration | None:
        """Move away from `effort` in doubling steps until the solution is bracketed, and then bisect."""
        low, high = _MIN_PROBE_MARGIN, _MAX_PROBE_MARGIN
        margin, step, calibration = effort.probe_margin, _PROBE_MARGIN_STEP, None
        while high - low > (_PROBE_MARGIN_TOLERANCE if calibration else _MAX_PROBE_MARGIN / 2):
            effort = effort._replace(probe_margin=margin)
            recall, seconds = self._measure_effort(effort)
            if recall >= required_recall:
                high, calibration = margin, Calibration(effort, seconds)
                margin = max(margin - step, (low + high) / 2)
            else:
                low = margin
                margin = min(margin + step, (low + high) / 2)
            step *= 2
        return calibration

    def _measure_effort(self, effort: Effort) -> tuple[float, float]:
        """Return a lower confidence bound of the recall, and the estimated seconds per query."""
        scores, seconds = self._search((self._create_view(effort),))
        recalls = np.mean(scores >= self._exact_scores[:, -1:] - _TIE_TOLERANCE, axis=1)
        return float(recalls.mean() - _STANDARD_ERROR_COUNT * recalls.std() / np.sqrt(len(recalls))), seconds

    def _search(self, segments: tuple[scan.SegmentView, ...]) -> tuple[NDArray[np.float64], float]:
        limits, dimension = (CALIBRATED_RANK,) * len(self._queries), self._codebook.dimension
        block, scanned_count, reranked_count = scan.search(
            self._shards, segments, self._queries, dimension, limits
        )
        scores = np.array([[score for _, _, score in hits] for hits in select_hits([block], limits)])
        seconds_per_component = (
            scanned_count * _SECONDS_PER_SCANNED_COMPONENT + reranked_count * _SECONDS_PER_RERANKED_COMPONENT
        ) / len(limits) + self._codebook.list_count * _SECONDS_PER_CENTROID_COMPONENT
        return scores, seconds_per_component * dimension


def _describe_scores(
    codebook: Codebook,
    documents: NDArray[np.float16],
    queries: NDArray[np.float32],
    last_scores: NDArray[np.float64],
) -> Effort:
    """Return an effort without margins. `last_scores` holds each query's exact score at CALIBRATED_RANK."""
    spread = max(float(np.sqrt(np.sum((documents - codebook.mean) ** 2, axis=1).mean())), 1e-3)
    # Queries are not centered, but the assignment subtracts the mean.
    best_scores = codebook.assign_lists((queries + codebook.mean).astype(np.float16), 1).weights[:, 0]
    score_ratios = (last_scores - queries @ codebook.mean) / spread / np.maximum(best_scores, 1e-3)
    return Effort(0, 0, float(np.median(score_ratios)), spread)


def _synthesize_queries(
    documents: NDArray[np.float16], count: int, random: np.random.Generator
) -> NDArray[np.float64]:
    """Documents are much easier queries than short texts, and would calibrate too low an effort."""
    dimension = documents.shape[1]
    queries = random.normal(0, _SYNTHETIC_NOISE_NORM / np.sqrt(dimension), (count, dimension))
    sources = documents[random.integers(len(documents), size=(len(_SYNTHETIC_DOCUMENT_WEIGHTS), count))]
    mean = documents[:4096].mean(axis=0, dtype=np.float32)
    queries += np.tensordot(_SYNTHETIC_DOCUMENT_WEIGHTS, sources - mean, axes=1) + mean / 2
    queries /= np.linalg.norm(queries, axis=1, keepdims=True)
    return queries
