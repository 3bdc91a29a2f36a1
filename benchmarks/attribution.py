"""Attributes the slowest 1% of the traced searches to their causes."""

import statistics
from collections import Counter
from collections.abc import Iterable
from operator import itemgetter
from typing import Any

import msgspec

from benchmarks.records import SearchRecord

SLOWEST_SHARE = 0.01


class _TracedResponse(msgspec.Struct):
    took_ms: float
    trace: dict[str, Any]


def attribute_slowest_searches(records: Iterable[SearchRecord]) -> dict[str, float]:
    """Return each cause's share. A search's cause is in the stage that exceeds its median the most."""
    searches = [
        _divide_latency(record)
        for record in records
        if record.status == 200 and record.scheduled_time is not None and b'"trace":' in record.body
    ]
    if not (slow_count := int(SLOWEST_SHARE * len(searches))):
        return {}
    medians = {stage: statistics.median(stages[stage] for stages, _ in searches) for stage in searches[0][0]}
    causes: Counter[str] = Counter()
    for stages, details in sorted(searches, key=lambda search: -sum(search[0].values()))[:slow_count]:
        _, stage = max((stages[each] - medians[each], each) for each in stages)
        causes[details.get(stage, stage)] += 1
    return {cause: count / slow_count for cause, count in causes.most_common()}


def _divide_latency(record: SearchRecord) -> tuple[dict[str, float], dict[str, str]]:
    """Return the milliseconds of each stage, and a more specific cause for some stages."""
    response = msgspec.json.decode(record.body, type=_TracedResponse)
    trace = response.trace
    stages = {
        "driver": 1000 * (record.send_time - record.scheduled_time),
        "HTTP": 1000 * (record.receive_time - record.send_time) - response.took_ms,
        "batching": trace["batch_ms"],
        "gateway": trace["encode_ms"] + trace["merge_ms"] + trace["respond_ms"],
        "sites": trace["scatter_ms"],
    }
    site = max(trace["sites"], key=itemgetter("took_ms"))
    if site["attempt_count"] > 1:
        site_cause = "further attempt at a site"
    elif 2 * (site["queue_delay_ms"] or 0) > site["took_ms"] - site["round_trip_ms"]:
        site_cause = "queue at a site"
    else:
        site_cause = "scan or network"
    return stages, {"sites": site_cause, "batching": "rerun" if trace["rerun_count"] else "batching"}
