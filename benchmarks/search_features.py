"""Times identifier searches, filters, grouping and batches through the API, one request at a time.

The first site must have been loaded with `benchmarks.remote load --metadata`.
"""

import re
import time
from collections.abc import Sequence
from typing import Any

import numpy as np

from benchmarks.api import ClusterApi
from benchmarks.corpus import SHARE_COUNT, Query, QueryGenerator, QueryKind, format_document_id
from benchmarks.profiles import Dataset
from tenbridge.limits import MAX_BATCH_SEARCHES

SELECTIVITIES = (0.0001, 0.001, 0.01, 0.03, 0.1, 0.5)

_IDENTIFIER_COUNT = 200
_BATCH_COUNT = 10
_TOPIC_SAMPLE_COUNT = 100_000
_TIMEOUT_MS = 60_000
_ACCOUNT = re.compile(r"(\d{4})(\d{3})(\d{3})")
_SPELLINGS = {"plain": r"\1\2\3", "with spaces": r"\1 \2 \3", "with dashes": r"\1-\2-\3"}


class FeatureBenchmark:
    def __init__(self, api: ClusterApi, dataset: Dataset, query_count: int) -> None:
        self._api = api
        self._site = api.cluster.sites[0]
        self._corpus = dataset.get_corpus()
        generator = QueryGenerator(self._corpus, dataset.site_sizes[:1], dataset.seed)
        queries = generator.generate_queries(100 * _IDENTIFIER_COUNT)
        self._identifier_queries = [query for query in queries if query.kind == QueryKind.IDENTIFIER]
        self._texts = (query.text for query in queries if query.kind == QueryKind.SHORT)
        self._query_count = query_count

    def print_report(self) -> None:
        self._report_searches("dense")
        for index, (name, template) in enumerate(_SPELLINGS.items()):
            queries = self._identifier_queries[index :: len(_SPELLINGS)][:_IDENTIFIER_COUNT]
            self._report_identifiers(name, template, queries)
        topics = self._corpus.compute_topics(0, np.arange(_TOPIC_SAMPLE_COUNT))
        for share in SELECTIVITIES:
            self._report_searches(f"filter {share:.2%}", filter={"share": {"lt": SHARE_COUNT * share}})
            bound = float(np.quantile(topics, share))
            name = f"topic filter {np.mean(topics <= bound):.2%}"
            self._report_searches(name, filter={"topic": {"lte": bound}})
        self._report_searches("group by case", group_by="case_id")
        batches = [{"searches": self._create_searches(MAX_BATCH_SEARCHES)} for _ in range(_BATCH_COUNT)]
        durations_s, responses = self._send_requests(batches, "/v1/search/batch")
        error_count = sum(bool(each.get("error")) for response in responses for each in response["results"])
        _print_row(f"batch of {MAX_BATCH_SEARCHES}", durations_s, f"{error_count} errors")

    def _create_searches(self, count: int, **options: Any) -> list[dict[str, Any]]:
        return [{"query": next(self._texts), "timeout_ms": _TIMEOUT_MS, **options} for _ in range(count)]

    def _send_requests(
        self, bodies: Sequence[dict[str, Any]], path: str = "/v1/search"
    ) -> tuple[list[float], list[dict[str, Any]]]:
        durations_s, responses = [], []
        for body in bodies:
            start_time = time.perf_counter()
            responses.append(self._api.post_search(self._site, path, body))
            durations_s.append(time.perf_counter() - start_time)
        return durations_s, responses

    def _report_searches(self, name: str, **options: Any) -> None:
        searches = self._create_searches(self._query_count, **options)
        durations_s, responses = self._send_requests(searches)
        _, exact_responses = self._send_requests([search | {"exact": True} for search in searches])
        found_count = expected_count = 0
        for response, exact_response in zip(responses, exact_responses, strict=True):
            expected_ids = {hit["id"] for hit in exact_response["hits"]}
            found_count += len(expected_ids & {hit["id"] for hit in response["hits"]})
            expected_count += len(expected_ids)
        _print_row(name, durations_s, f"recall@10 {found_count / max(expected_count, 1):.3f}")

    def _report_identifiers(self, name: str, template: str, queries: Sequence[Query]) -> None:
        """A source that an earlier run has deleted is not expected."""
        durations_s, responses = self._send_requests(
            [{"query": _ACCOUNT.sub(template, query.text)} for query in queries]
        )
        found_count = expected_count = 0
        for query, response in zip(queries, responses, strict=True):
            source_id = format_document_id(query.index)
            is_found = any(hit["id"] == source_id for hit in response.get("identifier_hits", ()))
            found_count += is_found
            expected_count += is_found or self._api.get_document_text(self._site, source_id) is not None
        _print_row(f"account {name}", durations_s, f"found {found_count}/{expected_count}")


def _print_row(name: str, durations_s: Sequence[float], remark: str) -> None:
    median_ms, high_ms = 1000 * np.quantile(durations_s, [0.5, 0.9])
    print(f"{name:24} p50 {median_ms:7.1f} ms   p90 {high_ms:7.1f} ms   {remark}")
