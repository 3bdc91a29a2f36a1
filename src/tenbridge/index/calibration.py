"""Finds the least search effort at which a new segment reaches the recall target against exact search.

The number of lists to probe is a product of powers of a query's k-th score and of one of its best centroid
scores. The exponents are fitted to the positions of the exact hits' lists; real searches then set the factor.
A mean over all queries would let those on common topics compensate for those on rare ones, so each group of
queries must reach the target by itself. Documents and excerpts have their own groups, because
a hit that shares only one passage with the query can be in a distant list.
"""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge.index.codebook import Codebook, count_build_threads
from tenbridge.index.hits import join_hit_blocks, list_hit_rows, select_hits, split_hit_block
from tenbridge.index.segment import Effort

_MIN_QUERY_COUNT, _MAX_QUERY_COUNT = 256, 512
CALIBRATED_RANK = 10
# Stands for large k, filters and deletes, which all lower the k-th score.
_DEEP_RANK = 100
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
# Excerpts and documents only resemble what users paste.
_TEXT_GROUP_MISS_SHARE = 0.6
# A query on a rare topic is one of the documents that fit the codebook worst, plus noise.
_DOCUMENTS_PER_OUTLIER, _MIN_OUTLIER_COUNT = 100, 32
_OUTLIER_NOISE_NORM = 0.5
# The code's error has a standard deviation of about 0.6 in these units.
_ERROR_MARGINS = (0.7, 0.85, 1.05, 1.5, 2.2, 4.0)
# Calibration sees no k-th score as low as a filter can cause, so the lists must grow steeply as it falls.
_THRESHOLD_EXPONENTS = (-4, -5, -6.5, -9)
# The sum of the two exponents says how the lists grow if both scores fall together.
_EXPONENT_SUMS = (0, -1, -2, -3, -4, -5)
# A k-th score above this quantile of the samples', relative to the reference score, saves no further lists.
_MAX_RATIO_QUANTILE = 0.6
# Equals that of `segment_search.c`.
_MIN_SCORE = 1e-3
# In the logarithm of the number of lists. Beyond the maximum, the codes' errors cause the misses.
_FIRST_LIST_STEP, _MAX_LIST_INCREASE = 0.1, 1.6
_EXHAUSTIVE = Effort(log_list_count=1e6, error_margin=1e6)

# Approximate costs with cold caches and in small batches, in seconds per vector component.
SECONDS_PER_EXACT_COMPONENT = 1e-10
# Includes the sketches that exclude the other candidates.
_SECONDS_PER_RERANKED_COMPONENT = 1.6e-9
_SECONDS_PER_SCANNED_COMPONENT = 1.2e-11
_SECONDS_PER_CENTROID_COMPONENT = 1e-11


class Calibration(NamedTuple):
    effort: Effort
    search_seconds: float


class _QueryGroup(NamedTuple):
    """These queries, searched with `limit`, may miss `miss_share` of the hits that the target allows."""

    indexes: NDArray[np.intp]
    limit: int
    miss_share: float

    def compute_required_recall(self, recall_target: float) -> float:
        return 1 - self.miss_share * (1 - recall_target)


class Calibrator:
    """`shards` must expose exactly the segment's rows; `documents` is a sample of their vectors.

    `get_lists` returns the two lists of each (shard, row). Each of `query_groups` has one kind of query.
    """

    def __init__(
        self,
        shards: tuple[scan.ShardView, ...],
        create_view: Callable[[Effort], scan.SegmentView],
        get_lists: Callable[[NDArray[np.int64]], NDArray[np.uint32]],
        codebook: Codebook,
        documents: NDArray[np.float16],
        sample_queries: NDArray[np.float32],
        query_groups: Sequence[NDArray[np.float32]],
        random: np.random.Generator,
    ) -> None:
        self._shards = shards
        self._create_view = create_view
        self._codebook = codebook
        samples = sample_queries.reshape(-1, codebook.dimension)
        samples = random.permutation(samples[samples.any(axis=1)])[:_MAX_QUERY_COUNT]
        synthetic = _synthesize_queries(documents, max(_MIN_QUERY_COUNT - len(samples), 0), random)
        miss_share = float(
            np.average([_SAMPLE_MISS_SHARE, _SYNTHETIC_MISS_SHARE], weights=[len(samples), len(synthetic)])
        )
        documents = random.permutation(documents)
        spread = max(float(np.sqrt(np.sum((documents[:1024] - codebook.mean) ** 2, axis=1).mean())), 1e-3)
        noise = _normalize_rows(random.standard_normal((_SYNTHETIC_GROUP_SIZE, codebook.dimension)))
        outliers = np.resize(_find_outliers(codebook, documents), noise.shape)
        rare_queries = outliers + _OUTLIER_NOISE_NORM * spread * noise
        text_groups = [*query_groups, documents[:_SYNTHETIC_GROUP_SIZE].astype(np.float32)]
        text_groups = [each[each.any(axis=1)] for each in text_groups if each.any()]
        queries = np.concatenate([samples, synthetic, *text_groups, noise, rare_queries])
        self._queries = _normalize_rows(queries).astype(np.float32)
        self._sample_count = len(samples) + len(synthetic)
        group_bounds = np.cumsum([self._sample_count, *map(len, text_groups)])
        self._text_count = int(group_bounds[-1])

        limits = (_DEEP_RANK,) * len(queries)
        block = self._search_segments(self._queries, limits, ())[0]
        self._exact_scores = _read_scores(block, limits)
        hit_rows = np.array(list(map(list_hit_rows, split_hit_block(block))))
        self._reference_rank = math.ceil(math.sqrt(codebook.list_count) / 8)
        self._reference_scores, self._hit_ranks = self._rank_lists(
            get_lists(hit_rows.reshape(-1, 2)).reshape(len(queries), -1, 2)
        )
        ratios = (self._get_thresholds(CALIBRATED_RANK) / self._reference_scores)[: self._sample_count]
        self._max_score_ratio = float(np.quantile(ratios, _MAX_RATIO_QUANTILE))

        indexes = np.arange(len(queries))
        order = np.argsort(self._get_thresholds(CALIBRATED_RANK)[: self._sample_count])
        self._groups = [
            *(
                _QueryGroup(each, CALIBRATED_RANK, miss_share)
                for each in np.array_split(order, _SAMPLE_GROUP_COUNT)
            ),
            *(
                _QueryGroup(each, CALIBRATED_RANK, _SYNTHETIC_GROUP_MISS_SHARE)
                for each in np.split(indexes[self._text_count :], 2)
            ),
            *(
                _QueryGroup(indexes[start:stop], CALIBRATED_RANK, _TEXT_GROUP_MISS_SHARE)
                for start, stop in pairwise(group_bounds)
            ),
            _QueryGroup(indexes[:: len(indexes) // _SYNTHETIC_GROUP_SIZE], _DEEP_RANK, miss_share),
        ]

    def choose_effort(self, recall_target: float) -> Calibration:
        """Take the cheapest trade of reranks against lists. Without one, the segment reranks every row."""
        effort = self._fit_exponents(recall_target)
        best: Calibration | None = None
        for error_margin in _ERROR_MARGINS:
            calibration = self._add_lists(effort._replace(error_margin=error_margin), recall_target)
            if best and (not calibration or calibration.search_seconds >= best.search_seconds):
                break
            best = calibration
        return best or Calibration(_EXHAUSTIVE, self._estimate_seconds(_EXHAUSTIVE))

    def _rank_lists(self, hit_lists: NDArray[np.uint32]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return each query's reference score, and for each hit how many lists a search needs to reach it."""
        centroids = self._codebook.centroids.astype(np.float32)
        reference_scores, hit_ranks = np.empty(len(hit_lists)), np.empty(hit_lists.shape[:2])
        for start in range(0, len(hit_lists), _SYNTHETIC_GROUP_SIZE):
            chunk = -self._queries[start : start + _SYNTHETIC_GROUP_SIZE] @ centroids.T
            for index, (losses, ordered) in enumerate(zip(chunk, np.sort(chunk), strict=True), start):
                reference_scores[index] = max(-ordered[self._reference_rank - 1], _MIN_SCORE)
                hit_ranks[index] = 1 + ordered.searchsorted(losses[hit_lists[index]].min(axis=1))
        return reference_scores, hit_ranks

    def _get_thresholds(self, limit: int) -> NDArray[np.float64]:
        return np.maximum(
            self._exact_scores[:, :limit][:, -1] - self._queries @ self._codebook.mean, _MIN_SCORE
        )

    def _fit_exponents(self, recall_target: float) -> Effort:
        """Return the effort with the samples' fewest lists that would suffice if the codes had no error."""
        log_references, log_ranks = np.log(self._reference_scores), np.log(self._hit_ranks)
        max_thresholds = np.maximum(self._max_score_ratio * self._reference_scores, _MIN_SCORE)
        log_thresholds = {
            limit: np.log(np.minimum(self._get_thresholds(limit), max_thresholds))
            for limit in (CALIBRATED_RANK, _DEEP_RANK)
        }
        options = []
        for exponent, exponent_sum in product(_THRESHOLD_EXPONENTS, _EXPONENT_SUMS):
            log_counts = {
                limit: exponent * values + (exponent_sum - exponent) * log_references
                for limit, values in log_thresholds.items()
            }
            log_factor = max(
                _find_quantile(
                    log_ranks[group.indexes, : group.limit] - log_counts[group.limit][group.indexes, None],
                    group.compute_required_recall(recall_target),
                )
                for group in self._groups
            )
            sample_counts = log_factor + log_counts[CALIBRATED_RANK][: self._text_count]
            mean_count = np.exp(np.minimum(sample_counts, math.log(self._codebook.list_count))).mean()
            options.append((mean_count, log_factor, exponent, exponent_sum - exponent))
        return Effort(*min(options)[1:], self._max_score_ratio, self._reference_rank)

    def _add_lists(self, effort: Effort, recall_target: float) -> Calibration | None:
        """Raise the number of lists until every group reaches the target. More lists never lower a recall."""
        first_value = effort.log_list_count
        for group in self._groups:
            step = _FIRST_LIST_STEP
            while self._measure_recall(group, effort) < group.compute_required_recall(recall_target):
                effort = effort._replace(log_list_count=effort.log_list_count + step)
                step *= 1.5
                if effort.log_list_count > first_value + _MAX_LIST_INCREASE:
                    return None
        return Calibration(effort, self._estimate_seconds(effort))

    def _measure_recall(self, group: _QueryGroup, effort: Effort) -> float:
        """Return a lower confidence bound."""
        limits = (group.limit,) * len(group.indexes)
        scores = _read_scores(self._run_queries(self._queries[group.indexes], limits, effort)[0], limits)
        last_scores = self._exact_scores[group.indexes, : group.limit][:, -1:]
        recalls = np.mean(scores >= last_scores - _TIE_TOLERANCE, axis=1)
        return float(recalls.mean() - _STANDARD_ERROR_COUNT * recalls.std() / np.sqrt(len(recalls)))

    def _estimate_seconds(self, effort: Effort) -> float:
        queries = self._queries[: self._sample_count : self._sample_count // _SYNTHETIC_GROUP_SIZE].copy()
        _, scanned_count, reranked_count = self._run_queries(
            queries, (CALIBRATED_RANK,) * len(queries), effort
        )
        seconds_per_component = (
            scanned_count * _SECONDS_PER_SCANNED_COMPONENT + reranked_count * _SECONDS_PER_RERANKED_COMPONENT
        ) / len(queries) + self._codebook.list_count * _SECONDS_PER_CENTROID_COMPONENT
        return float(seconds_per_component * self._codebook.dimension)

    def _run_queries(
        self, queries: NDArray[np.float32], limits: tuple[int, ...], effort: Effort
    ) -> tuple[bytes, int, int]:
        return self._search_segments(queries, limits, (self._create_view(effort),))

    def _search_segments(
        self, queries: NDArray[np.float32], limits: tuple[int, ...], segments: tuple[scan.SegmentView, ...]
    ) -> tuple[bytes, int, int]:
        """Like `scan.search` for equal `limits`, in the build's threads."""

        def search_part(part: NDArray[np.float32]) -> tuple[bytes, int, int]:
            return scan.search(self._shards, segments, part, self._codebook.dimension, limits[: len(part)])

        thread_count = count_build_threads(self._codebook.list_count)
        with ThreadPoolExecutor(thread_count) as pool:
            results = pool.map(search_part, np.array_split(queries, thread_count))
            blocks, scanned_counts, reranked_counts = zip(*results, strict=True)
        return join_hit_blocks(list(blocks)), sum(scanned_counts), sum(reranked_counts)


def _read_scores(block: bytes, limits: Sequence[int]) -> NDArray[np.float64]:
    return np.array([[score for _, _, score in hits] for hits in select_hits([block], limits)])


def _find_quantile(values: NDArray[np.float64], share: float) -> float:
    rank = max(math.ceil(share * values.size), 1) - 1
    return float(np.partition(values.ravel(), rank)[rank])


def _find_outliers(codebook: Codebook, documents: NDArray[np.float16]) -> NDArray[np.float16]:
    """Return the documents with the lowest scores for their nearest centroids."""
    candidates = documents[: _SYNTHETIC_GROUP_SIZE * _DOCUMENTS_PER_OUTLIER]
    outlier_count = max(len(candidates) // _DOCUMENTS_PER_OUTLIER, _MIN_OUTLIER_COUNT)
    return candidates[np.argsort(codebook.assign_lists(candidates, 1).weights[:, 0])[:outlier_count]]


def _normalize_rows(vectors: NDArray[np.float64]) -> NDArray[np.float64]:
    norms: NDArray[np.float64] = np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors / np.maximum(norms, 1e-30)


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
