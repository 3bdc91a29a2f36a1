"""The metrics of a site and its nodes. Nodes serve no HTTP, so each gateway exports their figures."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

import msgspec
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from tenbridge.config import SiteEntry
from tenbridge.operations.metrics import collect_process_metrics
from tenbridge.protocol.search import SearchCounters
from tenbridge.protocol.status import NodeStatus, ProcessFigures, SiteStatus

Sample = tuple[Sequence[object], float]

_REPLICA_GAUGES = {
    "is_leader": "1 while the replica leads its shard",
    "is_voter": "1 while the replica keeps up with its shard, and votes in it",
    "caught_up": "1 while the replica keeps up with its shard's log",
    "applied_index": "Index of the last log entry that the replica has applied",
}


@dataclass(frozen=True)
class SiteScrape:
    """The answers to one scrape. `status` is None if no node answered."""

    site: SiteEntry
    status: SiteStatus | None
    counters_by_node: Mapping[str, SearchCounters]
    gateway_figures: Mapping[str, ProcessFigures]
    released_version: int

    def collect(self) -> Iterator[Metric]:
        nodes = self.status.nodes if self.status else []
        node_figures = {node.name: node.figures for node in nodes if node.figures is not None}
        yield from collect_process_metrics({**self.gateway_figures, **node_figures})
        yield from self._collect_site_metrics()
        yield from self._collect_node_metrics(nodes)
        yield from self._collect_replica_metrics(nodes)

    def _collect_site_metrics(self) -> Iterator[Metric]:
        status = self.status
        version_samples = [((), self.released_version)]
        yield _create_gauge("released_version", "Newest version that this gateway serves", version_samples)
        is_healthy = status is not None and status.healthy
        yield _create_gauge("site_healthy", "1 while every replica is up and caught up", [((), is_healthy)])
        if status is None:
            return
        yield _create_gauge("site_documents", "Documents of this site", [((), status.document_count)])
        builds = [((build.version,), build) for build in status.progress.builds]
        yield _create_gauge(
            "build_fraction",
            "Share of the vectors that an index slot holds",
            [(labels, build.fraction) for labels, build in builds],
            "version",
        )
        yield _create_gauge(
            "build_remaining_seconds",
            "Estimated time until an index slot holds all vectors; absent without an estimate",
            [(labels, eta) for labels, build in builds if (eta := build.estimated_remaining_s) is not None],
            "version",
        )

    def _collect_node_metrics(self, nodes: Sequence[NodeStatus]) -> Iterator[Metric]:
        answered_names = {node.name for node in nodes}
        up_samples = [((node.name,), node.name in answered_names) for node in self.site.nodes]
        yield _create_gauge("node_up", "1 if the node answered this scrape", up_samples, "node")
        problem_samples = [((node.name,), len(node.problems)) for node in nodes]
        yield _create_gauge("node_problems", "Problems that the node reports", problem_samples, "node")
        yield _create_gauge(
            "erasure_overdue_seconds",
            "Time by which the node's erasure exceeds erasure_deadline_s",
            [((node.name,), node.erasure_overdue_s) for node in nodes],
            "node",
        )
        lapse_counts = {node.name: node.lease_lapse_count for node in nodes}
        yield _create_node_counter("lease_lapses", lapse_counts)
        yield _create_node_counter("embedded_rows", {node.name: node.embedded_row_count for node in nodes})
        yield _create_node_counter("backbone_rows", {node.name: node.backbone_row_count for node in nodes})
        for field in msgspec.structs.fields(SearchCounters):
            totals = {node: getattr(counters, field.name) for node, counters in self.counters_by_node.items()}
            yield _create_node_counter(field.name, totals)

    def _collect_replica_metrics(self, nodes: Sequence[NodeStatus]) -> Iterator[Metric]:
        replicas = [((node.name, replica.shard), replica) for node in nodes for replica in node.replicas]
        for field, documentation in _REPLICA_GAUGES.items():
            samples = [(labels, getattr(replica, field)) for labels, replica in replicas]
            yield _create_gauge(f"replica_{field}", documentation, samples, "node", "shard")
        # Every shard has a sample, also when none of its replicas answered.
        leader_shards = {replica.shard for _, replica in replicas if replica.is_leader}
        shard_samples = [((shard,), shard in leader_shards) for shard in range(self.site.shard_count)]
        yield _create_gauge("shard_has_leader", "1 while the shard accepts writes", shard_samples, "shard")


def _create_gauge(name: str, documentation: str, samples: Iterable[Sample], *label_names: str) -> Metric:
    family = GaugeMetricFamily(f"tenbridge_{name}", documentation, labels=label_names)
    for labels, value in samples:
        family.add_metric(list(map(str, labels)), value)
    return family


def _create_node_counter(name: str, totals: Mapping[str, int]) -> Metric:
    documentation = f"Total of {name.replace('_', ' ')} at a node of this site"
    family = CounterMetricFamily(f"tenbridge_{name}", documentation, labels=["node"])
    for node, total in totals.items():
        family.add_metric([node], total)
    return family
