"""Prometheus metrics, read from the leader's state at each scrape."""

from collections.abc import Iterable, Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tenbridge.coordinator.leader import Leader
from tenbridge.coordinator.service import CoordinatorService
from tenbridge.protocol.coordinator_api import RoundInfo


class CoordinatorCollector(Collector):
    def __init__(self, service: CoordinatorService) -> None:
        self._service = service

    def collect(self) -> Iterator[Metric]:
        leader = self._service.leader
        yield _create_gauge("is_leader", "1 while this coordinator leads", leader is not None)
        if leader is not None:
            yield from _collect_rollout_metrics(leader, self._service.context.read_time())
            yield from _collect_round_metrics(leader)


def _create_gauge(name: str, documentation: str, value: float | None = None) -> GaugeMetricFamily:
    labels = ["site"] if value is None else None
    return GaugeMetricFamily(f"tenbridge_coordinator_{name}", documentation, value, labels)


def _collect_rollout_metrics(leader: Leader, now: float) -> Iterator[Metric]:
    state = leader.rollout.state
    building = state.record.building
    build_age_s = now - state.checkpoint.build_start_time if building else 0
    yield _create_gauge("epoch", "The number of this term of leadership", state.epoch)
    yield _create_gauge("active_version", "The record's active version", state.record.active.version)
    yield _create_gauge(
        "building_version", "The version being built, or 0", building.version if building else 0
    )
    yield _create_gauge("build_age_seconds", "Time since the running build started, or 0", build_age_s)
    yield _create_gauge("retirement_complete", "0 during a cutover", state.record.retirement_complete)
    reachable = _create_gauge("site_reachable", "1 while the site's last report is fresh")
    fraction = _create_gauge("site_build_fraction", "The site's progress on the building version")
    for site in state.sites:
        report = state.reports.get(site)
        reachable.add_metric([site], report is not None and report.is_fresh(now))
        if building and report and (build := report.get_build(building)):
            fraction.add_metric([site], build.fraction)
    yield reachable
    yield fraction


def _collect_round_metrics(leader: Leader) -> Iterator[Metric]:
    yield _create_gauge(
        "round_running", "1 while a round runs", leader.rounds.get_running_round() is not None
    )
    rounds = CounterMetricFamily("tenbridge_coordinator_rounds", "Ended rounds", labels=["state"])
    for state in ("committed", "failed"):
        rounds.add_metric([state], sum(info.state == state for info in leader.history.rounds.values()))
    yield rounds
    yield _create_gauge(
        "training_stopped",
        "1 if the last committed round trained no weights, although an earlier one did",
        has_training_stopped(leader.history.rounds.values()),
    )


def has_training_stopped(rounds: Iterable[RoundInfo]) -> bool:
    has_trained = {
        info.round: info.training_skip_reason is None for info in rounds if info.state == "committed"
    }
    return any(has_trained.values()) and not has_trained[max(has_trained)]
