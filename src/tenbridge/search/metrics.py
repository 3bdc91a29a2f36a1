"""A gateway's search metrics."""

from prometheus_client import CollectorRegistry, Counter, Histogram

from tenbridge.search.hedging import AttemptKind

_LATENCY_BUCKETS_S = (0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 5, 30)


class SearchMetrics:
    def __init__(self, registry: CollectorRegistry) -> None:
        def create_counter(name: str, documentation: str, *label_names: str) -> Counter:
            return Counter(f"tenbridge_{name}", documentation, label_names, registry=registry)

        self.batches = create_counter("search_batches", "Batches sent to the sites, version probes included")
        self.site_requests = create_counter("site_requests", "Requests to sites: one per batch and attempt")
        self.site_hedges = create_counter("site_hedges", "Site requests that were hedges")
        self.site_failovers = create_counter("site_failovers", "Site requests that replaced a failed one")
        self.reruns = create_counter("search_reruns", "Searches repeated for a newer version or revision")
        self.errors = create_counter("search_errors", "Refused searches", "code")
        # A series that first appears with the value 1 would show no increase.
        for code in ("insufficient_coverage", "overloaded"):
            self.errors.labels(code)
        self.missing_sites = create_counter(
            "search_missing_sites", "Sites that a search did not cover", "site", "reason"
        )
        self.latency = Histogram(
            "tenbridge_search_latency_seconds",
            "Latency of answered searches",
            buckets=_LATENCY_BUCKETS_S,
            registry=registry,
        )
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
