"""Divides the latency of the traced searches into stages, and attributes the slowest 1% to causes."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from operator import itemgetter
from typing import Any, NamedTuple

import msgspec

from benchmarks.records import SearchRecord

SLOWEST_SHARE = 0.01
# The typical searches are those between these two quantiles of the latency.
TYPICAL_QUANTILES = (0.45, 0.55)
_LISTED_SITE_COUNT = 5


class _TracedResponse(msgspec.Struct):
    took_ms: float
    trace: dict[str, Any]


class TracedSearch(NamedTuple):
    """`stages` add up to the latency in ms. `causes` has a more specific cause for some stages."""

    stages: dict[str, float]
    causes: dict[str, str]
    site_figures: dict[str, float]
    last_site: str


def list_traced_searches(records: Iterable[SearchRecord]) -> list[TracedSearch]:
    """Return the slowest first."""
    searches = [
        _divide_latency(record)
        for record in records
        if record.status == 200 and record.scheduled_time is not None and b'"trace":' in record.body
    ]
    return sorted(searches, key=lambda search: -sum(search.stages.values()))


def attribute_slowest_searches(searches: Sequence[TracedSearch]) -> dict[str, float]:
    """Return each cause's share. A search's cause is in the stage that exceeds its median the most."""
    if not (slow_count := int(SLOWEST_SHARE * len(searches))):
        return {}
    medians = {
        stage: statistics.median(each.stages[stage] for each in searches) for stage in searches[0].stages
    }
    causes: Counter[str] = Counter()
    for search in searches[:slow_count]:
        _, stage = max((milliseconds - medians[each], each) for each, milliseconds in search.stages.items())
        causes[search.causes.get(stage, stage)] += 1
    return {cause: count / slow_count for cause, count in causes.most_common()}


def compute_time_budgets(searches: Sequence[TracedSearch]) -> dict[str, dict[str, float]]:
    """Return the mean figures of the typical and of the slowest searches, and the sites most often last."""
    start, stop = (int((1 - quantile) * len(searches)) for quantile in reversed(TYPICAL_QUANTILES))
    groups = {"typical": searches[start:stop], "slowest 1%": searches[: int(SLOWEST_SHARE * len(searches))]}
    budgets = {}
    for name, group in groups.items():
        totals: Counter[str] = Counter()
        for search in group:
            totals.update({"latency": sum(search.stages.values())} | search.stages | search.site_figures)
        for site, count in Counter(search.last_site for search in group).most_common(_LISTED_SITE_COUNT):
            totals[f"share with {site} last"] = count
        budgets[name] = {figure: round(total / len(group), 2) for figure, total in totals.items()}
    return budgets


def _divide_latency(record: SearchRecord) -> TracedSearch:
    response = msgspec.json.decode(record.body, type=_TracedResponse)
    trace = response.trace
    send_lag_ms = 1000 * (record.send_time - record.scheduled_time)
    stages = {
        "driver": 0.0 if record.is_hedge else send_lag_ms,
        "first gateway": send_lag_ms if record.is_hedge else 0.0,
        "HTTP": 1000 * (record.receive_time - record.send_time) - response.took_ms,
        "batching": trace["batch_ms"],
        "gateway": trace["encode_ms"] + trace["merge_ms"] + trace["respond_ms"],
        "sites": trace["scatter_ms"],
    }
    sites = sorted(trace["sites"], key=itemgetter("took_ms"))
    site = sites[-1]
    if site["attempt_count"] > 1:
        site_cause = "further attempt at a site"
    elif 2 * (site["queue_delay_ms"] or 0) > site["took_ms"] - site["round_trip_ms"]:
        site_cause = "queue at a site"
    else:
        site_cause = "scan or network"
    site_figures = {
        **{
            f"{percent}% of sites answered": sites[-(-percent * len(sites) // 100) - 1]["took_ms"]
            for percent in (50, 90, 100)
        },
        "last site's round trip": site["round_trip_ms"],
        "last site's queue": site["queue_delay_ms"] or 0,
        "last site's attempts": site["attempt_count"],
    }
    causes = {"sites": site_cause, "batching": "rerun" if trace["rerun_count"] else "batching"}
    return TracedSearch(stages, causes, site_figures, site["site"])
