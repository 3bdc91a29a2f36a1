"""The open-loop schedule: when each query, put and delete is due, and what it contains."""

from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

from benchmarks.corpus import Query, QueryGenerator, compute_zipf_weights, format_document_id
from benchmarks.profiles import Dataset, RunOptions

SLOT_S = 0.1
BURST_PROBABILITY = 0.05
BURST_FACTOR = 2
OVERLOAD_FACTOR = 2
PUTS_PER_QUERY = 0.1
DELETES_PER_QUERY = 0.01
HOT_ID_COUNT = 100
HOT_WRITE_SHARE = 0.5

_TEXT_BATCH_SIZE = 32


class Write(NamedTuple):
    """A put of corpus document `content`, or a delete if that is None.

    `probe_text` is set when no other write affects the outcome: it is the text that was added or deleted.
    """

    id: str
    content: int | None
    text: str | None
    probe_text: str | None


class Arrival(NamedTuple):
    """`offset_s` counts from the start of the window, and is negative during the warm-up."""

    offset_s: float
    site: int
    operation: Query | Write


def compute_origin_weights(dataset: Dataset, options: RunOptions) -> np.ndarray:
    site_count = dataset.site_count
    return np.eye(1, site_count)[0] if options.single_origin else compute_zipf_weights(site_count)


class Workload:
    """The share of one load process. All processes of a run have their bursts in the same slots."""

    def __init__(
        self, dataset: Dataset, options: RunOptions, run_number: int, partition: int, partition_count: int
    ) -> None:
        self._options = options
        self._rate = options.rate / partition_count
        self._corpus = dataset.get_corpus()
        self._site_sizes = dataset.site_sizes
        self._queries = QueryGenerator(self._corpus, self._site_sizes, run_number, partition)
        self._random = np.random.default_rng([dataset.seed, run_number, partition, 1])
        self._burst_random = np.random.default_rng([dataset.seed, run_number])
        self.origin_weights = compute_origin_weights(dataset, options)
        self._hot_id_bounds = np.cumsum(compute_zipf_weights(HOT_ID_COUNT))
        # New texts come from a range of corpus indices that no other run, process or bulk load uses.
        self._next_content = run_number << 40 | partition << 32
        self._new_documents: defaultdict[int, deque[tuple[int, str]]] = defaultdict(deque)

    def generate_slot(self, slot: int) -> list[Arrival]:
        """The arrivals of `SLOT_S` seconds, in order. Call it for consecutive slots."""
        expected_count = self._rate * SLOT_S * self._draw_rate_factor(slot * SLOT_S)
        query_count, put_count, delete_count = self._random.poisson(
            expected_count * np.array([1, PUTS_PER_QUERY, DELETES_PER_QUERY])
        ).tolist()
        count = query_count + put_count + delete_count
        offsets = ((slot + self._random.random(count)) * SLOT_S).tolist()
        sites = self._random.choice(len(self.origin_weights), count, p=self.origin_weights).tolist()
        operations: list[Query | Write] = list(self._queries.generate_queries(query_count))
        operations += map(self._create_put, sites[query_count : query_count + put_count])
        operations += map(self._create_delete, sites[query_count + put_count :])
        return sorted(map(Arrival, offsets, sites, operations), key=lambda arrival: arrival.offset_s)

    def _draw_rate_factor(self, offset_s: float) -> float:
        factor = BURST_FACTOR if self._burst_random.random() < BURST_PROBABILITY else 1
        if 0 <= offset_s - self._options.scenario_start_s < self._options.overload_duration_s:
            factor *= OVERLOAD_FACTOR
        return factor / (1 + BURST_PROBABILITY * (BURST_FACTOR - 1))

    def _draw_hot_id(self) -> str | None:
        if self._random.random() >= HOT_WRITE_SHARE:
            return None
        return f"hot-{self._hot_id_bounds.searchsorted(self._random.random())}"

    def _create_put(self, site: int) -> Write:
        documents = self._new_documents[site]
        if not documents:
            indices = range(self._next_content, self._next_content + _TEXT_BATCH_SIZE)
            documents.extend(zip(indices, self._corpus.generate_texts(site, indices), strict=True))
            self._next_content = indices.stop
        content, text = documents.popleft()
        if hot_id := self._draw_hot_id():
            return Write(hot_id, content, text, None)
        return Write(format_document_id(content), content, text, text)

    def _create_delete(self, site: int) -> Write:
        if hot_id := self._draw_hot_id():
            return Write(hot_id, None, None, None)
        index = int(self._random.integers(self._site_sizes[site]))
        return Write(format_document_id(index), None, None, self._corpus.generate_texts(site, [index])[0])
