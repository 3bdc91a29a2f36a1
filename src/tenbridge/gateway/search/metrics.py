"""A gateway's search metrics."""

from collections.abc import Sequence
from itertools import pairwise

from prometheus_client import CollectorRegistry, Counter, Histogram

from tenbridge.fanout.state import AttemptKind
from tenbridge.gateway.search.outcome import Outcome

_LATENCY_BUCKETS_S = (0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 5, 30)


class SearchMetrics:
    def __init__(self, registry: CollectorRegistry) -> None:
        def create_counter(name: str, documentation: str, *label_names: str) -> Counter:
            return Counter(f"tenbridge_{name}", documentation, label_names, registry=registry)

        def create_histogram(name: str, documentation: str, *label_names: str) -> Histogram:
            return Histogram(
                f"tenbridge_{name}", documentation, label_names, buckets=_LATENCY_BUCKETS_S, registry=registry
            )

        self.batches = create_counter("search_batches", "Batches sent to the sites, version probes included")
        self.site_requests = create_counter("site_requests", "Requests to sites: one per batch and attempt")
        self.site_backups = create_counter("site_backups", "Backup copies of requests to distant sites")
        self.site_hedges = create_counter("site_hedges", "Site requests that were hedges")
        self.site_failovers = create_counter("site_failovers", "Site requests that replaced a failed one")
        self.reruns = create_counter(
            "search_reruns", "Searches repeated for a newer version or large documents"
        )
        self.errors = create_counter("search_errors", "Refused searches", "code")
        # A series that first appears with the value 1 would show no increase.
        self.errors.labels("insufficient_coverage")
        self.overload_errors = self.errors.labels("overloaded")
        self.missing_sites = create_counter(
            "search_missing_sites", "Sites that a search did not cover", "site", "reason"
        )
        self.latency = create_histogram("search_latency_seconds", "Latency of answered searches")
        self._queue_delay = create_histogram("search_queue_delay_seconds", "Queueing delay of batches")
        self._slowest_sites = create_histogram(
            "search_slowest_site_seconds", "Latency of the site that answered a batch last", "site"
        )
        stages = create_histogram("search_stage_seconds", "Time that batches spent in each stage", "stage")
        self._stages = [stages.labels(stage) for stage in ("batch", "encode", "scatter", "merge")]
        self.coverage = Histogram(
            "tenbridge_search_coverage",
            "Share of the sites that an answered search covered",
            buckets=(0.5, 0.75, 0.9, 0.95, 0.999, 1),
            registry=registry,
        )

    def count_attempt(self, kind: AttemptKind) -> None:
        """Count a hedge or a failover."""
        self.site_requests.inc()
        (self.site_hedges if kind is AttemptKind.HEDGE else self.site_failovers).inc()

    def record_batch(self, times: Sequence[float], queue_delay_s: float, outcome: Outcome) -> None:
        """`times` are the bounds of the stages."""
        for histogram, (start_time, end_time) in zip(self._stages, pairwise(times), strict=True):
            histogram.observe(end_time - start_time)
        self._queue_delay.observe(queue_delay_s)
        end_times = outcome.results.end_times
        slowest_site = max(end_times, key=end_times.__getitem__)
        self._slowest_sites.labels(slowest_site).observe(end_times[slowest_site] - outcome.stage_times[1])
