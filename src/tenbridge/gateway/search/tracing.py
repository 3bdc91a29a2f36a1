"""Where a search spent its time."""

import logging
import math
from itertools import pairwise

import msgspec
from msgspec.structs import replace

from tenbridge.gateway.search.outcome import Outcome
from tenbridge.gateway.search.queries import Query
from tenbridge.protocol.api import SearchTrace, SiteTrace

logger = logging.getLogger(__name__)

# A search is slow if it has used this share of its timeout.
SLOW_TIMEOUT_FRACTION = 0.25
MIN_LOG_INTERVAL_S = 1.0
LOGGED_SITE_COUNT = 3


def create_trace(query: Query, outcome: Outcome, now: float) -> SearchTrace:
    send_time, results = outcome.stage_times[1], outcome.results
    sites = [
        SiteTrace(
            site,
            _convert_to_ms(end_time - send_time),
            results.attempt_counts.get(site, 1),
            _convert_to_ms(results.round_trips_s[site]),
            _convert_to_ms(reply.queue_delay_s) if (reply := results.replies.get(site)) else None,
        )
        for site, end_time in sorted(results.end_times.items())
    ]
    times = pairwise([query.arrival_time, *outcome.stage_times, now])
    batch_ms, encode_ms, scatter_ms, merge_ms, respond_ms = [
        _convert_to_ms(end - start) for start, end in times
    ]
    return SearchTrace(batch_ms, encode_ms, scatter_ms, merge_ms, respond_ms, query.rerun_count, sites)


def _convert_to_ms(seconds: float) -> float:
    return round(1000 * seconds, 2)


class SlowSearchLog:
    """Logs the trace of a slow search with its slowest sites, and nothing of the query."""

    def __init__(self) -> None:
        self._log_time = -math.inf

    def record_search(self, query: Query, outcome: Outcome, now: float) -> None:
        latency_s = now - query.arrival_time
        is_slow = latency_s > SLOW_TIMEOUT_FRACTION * (query.deadline - query.arrival_time)
        if not is_slow or now - self._log_time < MIN_LOG_INTERVAL_S:
            return
        self._log_time, trace = now, create_trace(query, outcome, now)
        slowest_sites = sorted(trace.sites, key=lambda site: -site.took_ms)[:LOGGED_SITE_COUNT]
        logger.info(
            "slow search: took_ms=%.0f trace=%s",
            1000 * latency_s,
            msgspec.json.encode(replace(trace, sites=slowest_sites)).decode(),
            extra={"request_id": query.origin.request_id.hex()},
        )
