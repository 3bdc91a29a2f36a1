"""Repeats the searches of a batch that failed or lack a site. No I/O.

The searches of one request compete for their timeout, so a repetition succeeds only in a smaller request.
"""

import time
from collections import deque
from collections.abc import Callable, Sequence

from tenbridge.client.responses import is_refused_search
from tenbridge.client.session import Operation, Session, Sleep, generate_backoff_delays
from tenbridge.limits import MAX_BATCH_SEARCHES
from tenbridge.protocol.api import BatchSearchResult, SearchRequest

DEFAULT_SEARCH_TIMEOUT_MS = 1_000
# This many consecutive requests without a completed search indicate an outage, not an oversized request.
MAX_FAILED_REQUESTS = 3
# Twice the searches of a request that took this share of its timeout still leave half of it unused.
GROWTH_TIMEOUT_FRACTION = 0.25

SendSearches = Callable[[list[SearchRequest]], Operation[list[BatchSearchResult]]]


class SearchRepeater:
    """Runs consecutive batches. The request size and the sites that are down carry over to the next batch."""

    def __init__(self, session: Session, send_searches: SendSearches) -> None:
        self._session = session
        self._send_searches = send_searches
        self._request_size = MAX_BATCH_SEARCHES
        # Even single searches lacked these sites for the whole retry timeout, so they cause no repetition.
        self._down_sites: set[str] = set()

    def run_batch(self, batch: list[SearchRequest]) -> Operation[list[BatchSearchResult]]:
        """Return the result with the fewest missing sites for each search.

        It terminates: each retry timeout without a completed search ends the batch or adds a down site.
        """
        results: dict[int, BatchSearchResult] = {}
        pending = deque(range(len(batch)))
        if self._down_sites:
            # A site that has returned may still time out in a large request, so a single search probes it.
            pending += yield from self._run_request(batch, [pending.popleft()], results)
            if results[0].response is not None:
                self._down_sites &= _list_missing_sites(results[0])
        failure_count, progress_time, backoff_delays_s = 0, time.monotonic(), generate_backoff_delays()
        while pending:
            indexes = [pending.popleft() for _ in range(min(self._request_size, len(pending)))]
            failed_indexes = yield from self._run_request(batch, indexes, results)
            pending += failed_indexes
            if len(failed_indexes) == len(indexes):
                failure_count, delay_s = failure_count + 1, next(backoff_delays_s)
                if time.monotonic() + delay_s - progress_time <= self._session.read_retry_timeout_s:
                    yield Sleep(delay_s)
                    continue
                if failure_count < MAX_FAILED_REQUESTS:
                    continue
                if not (missing_sites := _list_missing_sites(results[indexes[-1]])):
                    break
                self._down_sites |= missing_sites
                self._request_size = MAX_BATCH_SEARCHES
                pending = deque(each for each in pending if not self._has_final_response(results.get(each)))
            failure_count, progress_time, backoff_delays_s = 0, time.monotonic(), generate_backoff_delays()
        if unsent_indexes := [index for index in pending if index not in results]:
            yield from self._run_request(batch, unsent_indexes, results)
        return [results[index] for index in range(len(batch))]

    def _run_request(
        self, batch: list[SearchRequest], indexes: list[int], results: dict[int, BatchSearchResult]
    ) -> Operation[list[int]]:
        """Update `results` and the request size. Return those `indexes` whose searches must be repeated."""
        searches = [batch[index] for index in indexes]
        # A gateway that reaches no node still answers a batch with 200.
        for _ in range(self._session.server_count):
            replies = yield from self._send_searches(searches)
            has_response = any(reply.response for reply in replies)
            failed_indexes = []
            for index, reply in zip(indexes, replies, strict=True):
                result = results[index] = min(reply, results.get(index, reply), key=_rank_result)
                if not (self._has_final_response(result) or _is_final_error(result, has_response)):
                    failed_indexes.append(index)
            if not (completed_count := len(indexes) - len(failed_indexes)):
                self._session.prefer_next_server()
            if completed_count or has_response:
                break
        if failed_indexes:
            self._request_size = max(completed_count // 2, 1)
        elif _has_spare_time(searches, replies):
            self._request_size = max(self._request_size, 2 * len(indexes))
        return failed_indexes

    def _has_final_response(self, result: BatchSearchResult | None) -> bool:
        return bool(result and result.response and _list_missing_sites(result) <= self._down_sites)


def _list_missing_sites(result: BatchSearchResult) -> set[str]:
    """A refusal is left out: it does not depend on the request's size, and a repetition consumes quotas."""
    missing_sites = result.response.missing_sites if result.response else []
    return {missing.site for missing in missing_sites if missing.reason != "refused"}


def _rank_result(result: BatchSearchResult) -> tuple[bool, int]:
    return result.response is None, len(result.response.missing_sites) if result.response else 0


def _has_spare_time(searches: Sequence[SearchRequest], replies: Sequence[BatchSearchResult]) -> bool:
    """The duration of a response that waited for a down site does not measure the load."""
    return all(
        reply.response.took_ms < GROWTH_TIMEOUT_FRACTION * (search.timeout_ms or DEFAULT_SEARCH_TIMEOUT_MS)
        for search, reply in zip(searches, replies, strict=True)
        if reply.response
        and not any(missing.reason in ("timeout", "incomplete") for missing in reply.response.missing_sites)
    )


def _is_final_error(result: BatchSearchResult, has_other_response: bool) -> bool:
    """The responses of one request share a size limit, so a search that exceeded it may fit in another."""
    if (error := result.error) is None:
        return False
    is_temporary = error.retryable or (has_other_response and "max_response_bytes" in error.fields)
    return not is_temporary or is_refused_search(error.fields)
