"""The report of one run, and the rules that make a run valid."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from benchmarks.accuracy import Accuracy, compute_mean
from benchmarks.analysis import Analysis
from benchmarks.latency import LatencySeries, Overload, Percentiles, compute_percentiles
from benchmarks.measurement import Window
from benchmarks.profiles import PROFILES, STALL_FRACTION
from benchmarks.progress import find_embedding_end
from benchmarks.promises import check_searchability
from benchmarks.records import NEVER, WriteRecord

REPORT_FILE_NAME = "report.json"

_MAX_MISS_SHARE = 0.001
_MIN_RECALL = 0.95
_MIN_SAMPLE_COUNT = 500
_MIN_REEMBED_RATE = 1_667
_REPLICA_COUNT = 3
_MAX_LISTED_VIOLATIONS = 20
_AFTER_KILLS_S = 10


class Interval(Struct, kw_only=True):
    """The queries that were scheduled between two offsets in the window."""

    start_s: float
    end_s: float
    latency: Percentiles
    miss_count: int


class Report(Struct, kw_only=True):
    """`failures` are rules that the system broke; `deviations` are rules that the options switched off."""

    failures: list[str] = []
    deviations: list[str] = []
    violation_counts: dict[str, int]
    violations: list[str]
    latency: Percentiles
    miss_reasons: dict[str, int]
    cutover_s: float | None
    cutover_latency: Percentiles | None
    embedding: Interval | None = None
    after_kills: Interval | None = None
    overload: Overload | None
    send_lag: Percentiles
    put_latency: Percentiles
    delete_latency: Percentiles
    failed_write_count: int
    searchable_latency: Percentiles
    reembed_documents_per_s: float | None
    recall_sample_count: int
    recall_at_10: float | None
    recall_at_100: float | None
    max_score_error: float
    ndcg_at_10: dict[str, float | None]
    hedge_extra_load: dict[str, float]
    slowest_causes: dict[str, float] = {}
    time_budgets: dict[str, dict[str, float]] = {}
    cpu_ms_per_query: dict[str, float]
    index_bytes_per_document_replica: float | None
    window: Window
    latency_per_10_s: list[Percentiles]
    latency_per_s: list[Percentiles]

    def meets_target(self) -> bool:
        return not self.failures and self.latency.meets_limit()


def create_report(
    window: Window, analysis: Analysis, accuracy: Accuracy, writes: Sequence[WriteRecord]
) -> Report:
    options, timings = window.options, analysis.timings
    timed = timings[timings["offset"] >= 0]
    first_attempts = timed[~timed["is_hedge"]]
    hedge_count = int((timings["is_hedge"] & (timings["send"] >= window.start_time)).sum())
    series = LatencySeries(timed["offset"], timed["latency"])
    migrated = timings["receive"][timings["version"] > window.initial_version]
    cutover_s = float(migrated.min() - window.start_time) if len(migrated) else None
    violations = [
        *window.violations,
        *analysis.violations,
        *accuracy.violations,
        *check_searchability(writes),
    ]
    puts = [write for write in writes if write.content is not None]
    deletes = [write for write in writes if write.content is None]
    overload = None
    if options.overload_duration_s:
        overload = series.summarize_overload(options.scenario_start_s, options.overload_duration_s)
    report = Report(
        violation_counts=dict(Counter(violation.partition(":")[0] for violation in violations)),
        violations=violations[:_MAX_LISTED_VIOLATIONS],
        latency=compute_percentiles(timed["latency"]),
        miss_reasons=dict(analysis.miss_reasons),
        cutover_s=cutover_s,
        cutover_latency=compute_percentiles(series.select_interval(cutover_s - 5, 10)) if cutover_s else None,
        embedding=_summarize_embedding(window, series),
        after_kills=_summarize_kills(window, series),
        overload=overload,
        send_lag=compute_percentiles(first_attempts["send"] - window.start_time - first_attempts["offset"]),
        put_latency=compute_percentiles([put.acknowledge_time - put.send_time for put in puts]),
        delete_latency=compute_percentiles([each.acknowledge_time - each.send_time for each in deletes]),
        failed_write_count=sum(write.acknowledge_time == NEVER for write in writes),
        searchable_latency=compute_percentiles(
            [put.searchable_time - put.acknowledge_time for put in puts if put.searchable_time is not None]
        ),
        reembed_documents_per_s=_compute_reembed_rate(window),
        recall_sample_count=accuracy.sample_count,
        recall_at_10=accuracy.recall_at_10,
        recall_at_100=accuracy.recall_at_100,
        max_score_error=accuracy.max_score_error,
        ndcg_at_10={name: compute_mean(values) for name, values in analysis.ndcg.items()},
        hedge_extra_load={"searches": hedge_count / max(len(timed), 1)}
        | _compute_hedge_load(window.counters),
        cpu_ms_per_query=_compute_cpu_cost(window, len(timed)),
        index_bytes_per_document_replica=(
            window.index_bytes / window.dataset.document_count / _REPLICA_COUNT
            if window.index_bytes
            else None
        ),
        window=replace(window, progress=[]),
        latency_per_10_s=series.summarize_windows(10, window.duration_s),
        latency_per_s=series.summarize_windows(1, window.duration_s),
    )
    return replace(report, failures=list(find_failures(report)), deviations=list(_find_deviations(window)))


def find_failures(report: Report) -> Iterator[str]:
    window = report.window
    if report.violation_counts:
        yield f"broken promises: {report.violation_counts}"
    if window.abort_reason:
        yield f"aborted: {window.abort_reason}"
    if (miss_count := sum(report.miss_reasons.values())) > _MAX_MISS_SHARE * report.latency.count:
        yield f"{miss_count} of {report.latency.count} queries are misses"
    write_count = report.put_latency.count + report.delete_latency.count
    if report.failed_write_count > _MAX_MISS_SHARE * write_count:
        yield f"{report.failed_write_count} of {write_count} writes were not acknowledged"
    if report.recall_sample_count < _MIN_SAMPLE_COUNT or report.recall_at_10 < _MIN_RECALL:
        yield f"recall@10 is {report.recall_at_10} on {report.recall_sample_count} queries"
    if window.options.migration and report.cutover_s is None:
        yield "no response names a new version"
    if (report.reembed_documents_per_s or NEVER) < _MIN_REEMBED_RATE:
        yield f"the largest site re-embedded {report.reembed_documents_per_s:.0f} documents/s"


def _find_deviations(window: Window) -> Iterator[str]:
    options = window.options
    if not options.migration:
        yield "no migration"
    if options.stalls != "both":
        yield f"stalls={options.stalls}"
    elif _compute_hedge_load(window.counters).get("shard_scans", 0) < STALL_FRACTION / 2:
        yield "the nodes hedged too few scans for the delayed requests"
    if options.killed_site_count or window.kill_s is not None or options.overload_duration_s:
        yield "fault scenario"
    if options.single_origin:
        yield "single origin"
    if all(window.dataset.site_sizes != profile.dataset.site_sizes for profile in PROFILES.values()):
        yield "the size is not that of a profile"


def _summarize_embedding(window: Window, series: LatencySeries) -> Interval | None:
    """The interval in which at least half of the sites embed."""
    migration, start_time = window.migration, window.start_time
    if migration is None or migration.commit_s is None:
        return None
    latest_time = start_time + (migration.activation_s or window.duration_s)
    end_time = find_embedding_end(
        window.progress, migration.version, start_time + migration.commit_s, latest_time
    )
    if end_time is None:
        return None
    return _summarize_interval(series, migration.commit_s, end_time - start_time)


def _summarize_kills(window: Window, series: LatencySeries) -> Interval | None:
    if window.kill_s is None:
        return None
    return _summarize_interval(series, window.kill_s, window.kill_s + _AFTER_KILLS_S)


def _summarize_interval(series: LatencySeries, start_s: float, end_s: float) -> Interval:
    latencies = series.select_interval(start_s, end_s - start_s)
    return Interval(
        start_s=start_s,
        end_s=end_s,
        latency=compute_percentiles(latencies),
        miss_count=int(np.isinf(latencies).sum()),
    )


def _compute_reembed_rate(window: Window) -> float | None:
    """A lower bound for the largest site: the interval includes indexing and waiting for other sites."""
    migration = window.migration
    if migration is None or migration.activation_s is None:
        return None
    return window.dataset.site_sizes[0] / (migration.activation_s - migration.commit_s)


def _compute_cpu_cost(window: Window, query_count: int) -> dict[str, float]:
    if window.resources is None:
        return {}
    cpu_s = window.resources.cpu_s
    cpu_s = {"servers": sum(cpu_s.values()) - cpu_s.get("driver", 0), **cpu_s}
    return {role: round(seconds * 1000 / max(1, query_count), 3) for role, seconds in cpu_s.items()}


def _compute_hedge_load(counters: Mapping[str, float]) -> dict[str, float]:
    """Hedges as a share of the other work of their kind. A hedge that was cancelled in time is no scan."""
    shares = {}
    for total_name, hedge_name in (("site_requests", "site_hedges"), ("shard_scans", "hedged_shard_scans")):
        total, hedges = (counters.get(f"tenbridge_{name}_total", 0) for name in (total_name, hedge_name))
        if total > hedges:
            shares[total_name] = hedges / (total - hedges)
    return shares
