"""Finds the least search effort at which a new segment reaches the recall target against exact search."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.index.codebook import Codebook
from tenbridge.index.hits import select_hits
from tenbridge.index.segment import Effort

_QUERY_COUNT = 256
_RANK = 10
_TIE_TOLERANCE = 1e-6
# The shares of the misses that the recall target allows, which calibration accepts on real and on
# synthetic queries. The rest covers sampling error and queries of another style.
_SAMPLE_MISS_SHARE = 0.6
_SYNTHETIC_MISS_SHARE = 0.25
# A short query mixes its source document with other topics and with noise.
_SYNTHETIC_DOCUMENT_WEIGHTS = (1.0, 0.7, 0.5)
_SYNTHETIC_NOISE_NORM = 1.0
# The code's error has a standard deviation of about 0.6 in these units.
_ERROR_MARGINS = (0.8, 1.1, 1.5, 2.2, 4.0)
_MIN_PROBE_RATIO, _MAX_PROBE_RATIO = -1.0, 0.8
_BISECTION_STEP_COUNT = 6
_EXHAUSTIVE = Effort(probe_ratio=-1e6, score_ratio=0, mean_projection=0, error_margin=1e6)

# Approximate costs with cold caches, in seconds per vector component.
SECONDS_PER_EXACT_COMPONENT = 6e-11
_SECONDS_PER_RERANKED_COMPONENT = 2e-10
_SECONDS_PER_SCANNED_COMPONENT = 6e-12
_SECONDS_PER_CENTROID_COMPONENT = 2e-11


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
        samples = random.permutation(samples[samples.any(axis=1)])[:_QUERY_COUNT]
        synthetic = _synthesize_queries(documents, _QUERY_COUNT - len(samples), random)
        self._queries = np.concatenate([samples, synthetic], dtype=np.float32)
        self._miss_share = np.average(
            [_SAMPLE_MISS_SHARE, _SYNTHETIC_MISS_SHARE], weights=[len(samples), len(synthetic)]
        )
        self._exact_scores = self._search(())[0]
        best_centroid_scores = np.maximum(
            codebook.compute_best_scores(self._queries.astype(np.float16)), 1e-3
        )
        self._score_ratio = float(np.median(self._exact_scores[:, -1] / best_centroid_scores))
        self._mean_projection = float(
            codebook.compute_best_scores(random.permutation(documents)[:1024]).mean()
        )

    def choose_effort(self, recall_target: float) -> Calibration:
        """Trade rerank depth against probed lists. Without a solution, the segment reranks every row."""
        required_recall = 1 - self._miss_share * (1 - recall_target)
        best: Calibration | None = None
        for error_margin in _ERROR_MARGINS:
            calibration = self._bisect_probe_ratio(error_margin, required_recall)
            if best and (not calibration or calibration.search_seconds >= best.search_seconds):
                break
            best = calibration
        return best or Calibration(_EXHAUSTIVE, self._measure_effort(_EXHAUSTIVE)[1])

    def _bisect_probe_ratio(self, error_margin: float, required_recall: float) -> Calibration | None:
        low, high = _MIN_PROBE_RATIO, _MAX_PROBE_RATIO
        calibration = None
        for _ in range(_BISECTION_STEP_COUNT):
            # Useful ratios are mostly positive, so the steps are finer near `high`.
            ratio = high - (high - low) * (0.5 if calibration else 1 / 3)
            effort = Effort(ratio, self._score_ratio, self._mean_projection, error_margin)
            recall, seconds = self._measure_effort(effort)
            if recall >= required_recall:
                low, calibration = ratio, Calibration(effort, seconds)
            else:
                high = ratio
        return calibration

    def _measure_effort(self, effort: Effort) -> tuple[float, float]:
        """Return the recall and the estimated seconds per query."""
        scores, seconds = self._search((self._create_view(effort),))
        return float(np.mean(scores >= self._exact_scores[:, -1:] - _TIE_TOLERANCE)), seconds

    def _search(self, segments: tuple[scan.SegmentView, ...]) -> tuple[NDArray[np.float64], float]:
        limits, dimension = (_RANK,) * len(self._queries), self._codebook.dimension
        block, scanned_count, reranked_count = scan.search(
            self._shards, segments, self._queries, dimension, limits, ()
        )
        scores = np.array([[score for _, _, score in hits] for hits in select_hits([block], limits)])
        seconds_per_component = (
            scanned_count * _SECONDS_PER_SCANNED_COMPONENT + reranked_count * _SECONDS_PER_RERANKED_COMPONENT
        ) / len(limits) + self._codebook.list_count * _SECONDS_PER_CENTROID_COMPONENT
        return scores, seconds_per_component * dimension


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
