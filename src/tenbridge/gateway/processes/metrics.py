"""The sum of the metrics of a gateway's processes."""

from collections.abc import Iterable, Iterator

from prometheus_client import CollectorRegistry
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from tenbridge.gateway.processes.messages import MetricFamily


def export_metrics(registry: CollectorRegistry) -> list[MetricFamily]:
    return [
        MetricFamily(each.name, each.documentation, each.type, [sample[:3] for sample in each.samples])
        for each in registry.collect()
    ]


def sum_metrics(families: Iterable[MetricFamily]) -> list[MetricFamily]:
    """Add the samples with equal names and labels. Of creation times, the earliest is kept."""
    totals: dict[str, MetricFamily] = {}
    indexes: dict[object, int] = {}
    for family in families:
        total = totals.setdefault(
            family.name, MetricFamily(family.name, family.documentation, family.type, [])
        )
        for name, labels, value in family.samples:
            index = indexes.setdefault((name, *labels.items()), len(total.samples))
            if index == len(total.samples):
                total.samples.append((name, labels, value))
            else:
                values = (total.samples[index][2], value)
                total.samples[index] = (
                    name,
                    labels,
                    min(values) if name.endswith("_created") else sum(values),
                )
    return list(totals.values())


class MetricSum(Collector):
    def __init__(self, families: Iterable[MetricFamily]) -> None:
        self._families = families

    def collect(self) -> Iterator[Metric]:
        for family in sum_metrics(self._families):
            metric = Metric(family.name, family.documentation, family.type)
            for sample in family.samples:
                metric.add_sample(*sample)
            yield metric
