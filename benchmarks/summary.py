"""The text form of a report."""

import math
from collections.abc import Mapping, Sequence

from benchmarks.latency import Percentiles
from benchmarks.migration import Migration
from benchmarks.profiles import P50_EXCESS_LIMIT_MS, P99_EXCESS_LIMIT_MS
from benchmarks.report import Interval, Report


def format_main_number(rate: float, deviations: Sequence[str]) -> str:
    label = f" (not valid: {', '.join(deviations)})" if deviations else ""
    return f"main number{label}: {rate:g} queries/s"


def format_report(report: Report) -> str:
    window, resources = report.window, report.window.resources
    gigabytes = {"disk": window.disk_bytes, "index": window.index_bytes}
    if resources is not None:
        gigabytes |= {"resident": resources.peak_resident_bytes, "anonymous": resources.peak_anonymous_bytes}
    windows = [each for each in report.latency_per_10_s if each.count]
    worst_window = max(windows, key=lambda each: each.p99_ms or math.inf, default=None)
    objections = report.failures + report.deviations
    rows = {
        "dataset": f"{window.dataset.document_count:,} documents at {window.dataset.site_count} sites",
        "settings": window.options.settings,
        "rate": f"{window.options.rate:g} queries/s for {window.duration_s:.0f} s",
        "stalls": window.options.stalls,
        "latency": _format_latency(report.latency),
        "beyond round trip": format_excess_latency(report.latency, window.options.round_trips_ms),
        "worst 10 s": _format_latency(worst_window),
        "around cutover": _format_latency(report.cutover_latency),
        "while sites embed": report.embedding and _format_interval(report.embedding),
        "after kills": report.after_kills and _format_interval(report.after_kills),
        "misses": _format_values(report.miss_reasons),
        "slowest 1%": _format_values(report.slowest_causes),
        **{f"{name}, ms": _format_values(budget) for name, budget in report.time_budgets.items()},
        "driver send lag": _format_latency(report.send_lag),
        "puts": _format_latency(report.put_latency),
        "deletes": _format_latency(report.delete_latency),
        "until searchable": _format_latency(report.searchable_latency),
        "migration": window.migration and _format_migration(window.migration, report.reembed_documents_per_s),
        "killed nodes": ", ".join(window.killed_nodes),
        "overload": report.overload,
        "accuracy": _format_values(
            {
                "recall@10": report.recall_at_10,
                "recall@100": report.recall_at_100,
                "max score error": report.max_score_error,
            }
        ),
        "nDCG@10": _format_values(report.ndcg_at_10),
        "hedge extra load": _format_values(report.hedge_extra_load),
        "CPU ms per query": _format_values(report.cpu_ms_per_query),
        "stolen cores": window.resources and f"{window.resources.stolen_s / window.duration_s:.2f}",
        "GB": _format_values({name: count / 1e9 for name, count in gigabytes.items() if count}),
        "index bytes/document": round(report.index_bytes_per_document_replica or 0),
        "violations": "\n".join(report.violations[:5]),
        "valid": f"NO: {'; '.join(objections)}" if objections else "yes",
    }
    return "\n".join(f"{name:<21}{value}" for name, value in rows.items() if value)


def format_excess_latency(latency: Percentiles, round_trips_ms: Sequence[float]) -> str | None:
    """Compare the latency beyond the longest round trip with its limits."""
    if not round_trips_ms:
        return None
    p50_ms, p99_ms = ((ms or math.inf) - max(round_trips_ms) for ms in (latency.p50_ms, latency.p99_ms))
    verdict = "met" if p50_ms <= P50_EXCESS_LIMIT_MS and p99_ms <= P99_EXCESS_LIMIT_MS else "MISSED"
    limits = f"limits of {P50_EXCESS_LIMIT_MS} and {P99_EXCESS_LIMIT_MS} ms"
    return f"p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms ({limits}: {verdict})"


def _format_latency(latency: Percentiles | None) -> str:
    if latency is None or latency.count == 0:
        return "-"
    values = ["inf" if ms is None else ms for ms in (latency.p50_ms, latency.p99_ms, latency.p999_ms)]
    return "p50 {} ms, p99 {} ms, p99.9 {} ms".format(*values) + f" (n={latency.count:,})"


def _format_interval(interval: Interval) -> str:
    offsets = f"from {interval.start_s:.1f} to {interval.end_s:.1f} s"
    return f"{_format_latency(interval.latency)}, {interval.miss_count:,} misses, {offsets}"


def _format_migration(migration: Migration, reembed_rate: float | None) -> str:
    if reembed_rate is None:
        return "unfinished"
    return (
        f"version {migration.version} committed at {migration.commit_s:.1f} s, active at "
        f"{migration.activation_s:.1f} s (largest site: {reembed_rate:,.0f} documents/s or more)"
    )


def _format_values(values: Mapping[str, float | None]) -> str:
    return ", ".join(f"{name} {value:.5g}" for name, value in values.items() if value is not None) or "-"
