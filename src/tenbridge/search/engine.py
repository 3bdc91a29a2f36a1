"""A query's path through the gateway: admission, batching, encoding, fan-out and the version rules."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import msgspec

from tenbridge.clock import read_clock
from tenbridge.config import Consortium
from tenbridge.errors import (
    DeadlineExceededError,
    InsufficientCoverageError,
    OverloadedError,
    VersionNotReadyError,
)
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.search import QueryBatch, SearchOptions
from tenbridge.protocol.versions import RolloutRecord
from tenbridge.rollout.quorums import compute_required
from tenbridge.search.admission import AdmissionController
from tenbridge.search.batching import Batcher
from tenbridge.search.metrics import SearchMetrics
from tenbridge.search.scatter import Outcome, Scatter, ScatterContext, Waiter
from tenbridge.search.sites import SiteRoutes
from tenbridge.search.versions import VersionTracker
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

DEFAULT_TIMEOUT_MS = 1_000
DEFAULT_EXACT_TIMEOUT_MS = 60_000
# A partial answer must reach the client before its deadline, so the fan-out ends this much earlier.
DEADLINE_MARGIN_FRACTION = 0.05
MAX_DEADLINE_MARGIN_S = 0.05
MAX_RUNNING_EXACT_QUERIES = 32
MAX_ADMITTED_EXACT_QUERIES = 256
MAX_INLINE_ENCODE_CHARACTERS = 32 * 1024
PROBE_INTERVAL_S = 0.025
PROBE_TIMEOUT_S = 0.25


@dataclass(frozen=True, slots=True)
class _Query:
    request: SearchRequest
    origin: QueryOrigin | None
    deadline: float
    future: "asyncio.Future[tuple[Outcome, int] | None]"


@dataclass(frozen=True, slots=True)
class SearchResult:
    """`hits` holds (index into `outcome.covered_sites`, id, score)."""

    outcome: Outcome
    hits: list[tuple[int, str, float]]
    deadline: float


def count_required_sites(record: RolloutRecord, min_coverage: float | None) -> int:
    """`min_coverage` only raises the record's minimum, on which P5 depends."""
    if min_coverage is None:
        return record.required
    return max(record.required, compute_required(len(record.members), min_coverage))


class SearchEngine:
    def __init__(
        self,
        network: Network,
        consortium: Consortium,
        versions: VersionTracker,
        metrics: SearchMetrics,
        tasks: TaskSet,
    ) -> None:
        self._versions = versions
        self._metrics = metrics
        self._tasks = tasks
        self._contexts: dict[SearchOptions, ScatterContext] = {}
        self._batchers: dict[SearchOptions, Batcher[_Query]] = {}
        for options in (SearchOptions(exact=False), SearchOptions(exact=True)):
            routes = SiteRoutes(network, consortium, options)
            self._contexts[options] = ScatterContext(network.identity.site, routes, versions, metrics)
            self._batchers[options] = Batcher(partial(self._dispatch_batch, options))
        self.routes = self._contexts[SearchOptions()].routes
        self._admission = AdmissionController()
        self._exact_slots = asyncio.Semaphore(MAX_RUNNING_EXACT_QUERIES)
        self._exact_query_count = 0
        self._version_waiter_count = 0
        self._probe_task: asyncio.Task[None] | None = None

    async def search(
        self, request: SearchRequest, arrival_time: float, origin: QueryOrigin | None = None
    ) -> SearchResult:
        """Return hits under one released version from enough sites, or raise an UnavailableError."""
        default_timeout_ms = DEFAULT_EXACT_TIMEOUT_MS if request.exact else DEFAULT_TIMEOUT_MS
        timeout_s = (request.timeout_ms or default_timeout_ms) / 1000
        deadline = arrival_time + timeout_s - min(DEADLINE_MARGIN_FRACTION * timeout_s, MAX_DEADLINE_MARGIN_S)
        if request.exact:
            return await self._run_exact_query(request, origin, deadline)
        self._admission.admit_query(arrival_time)
        try:
            return await self._run_query(request, origin, deadline)
        finally:
            self._admission.release_query()

    async def confirm_active_version(self, timeout_s: float) -> int | None:
        """Return the version that a search sent now would be answered under, or None if that is unknown."""
        deadline = read_clock() + timeout_s
        while (record := self._versions.record) is not None and read_clock() < deadline:
            result = await self._probe_sites(record, deadline)
            if result is not None:
                version = record.active.version
                is_current = result[0].coverage.covered_site_count >= record.required
                return version if is_current and await self._wait_for_release(version, deadline) else None
        return None

    async def _run_exact_query(
        self, request: SearchRequest, origin: QueryOrigin | None, deadline: float
    ) -> SearchResult:
        if self._exact_query_count >= MAX_ADMITTED_EXACT_QUERIES:
            raise OverloadedError(f"the limit of {MAX_ADMITTED_EXACT_QUERIES} exact searches is reached")
        self._exact_query_count += 1
        try:
            async with asyncio.timeout(deadline - read_clock()) as queue_timeout, self._exact_slots:
                queue_timeout.reschedule(None)
                return await self._run_query(request, origin, deadline)
        except TimeoutError as error:
            raise OverloadedError(
                f"{MAX_RUNNING_EXACT_QUERIES} other exact searches were running until the deadline"
            ) from error
        finally:
            self._exact_query_count -= 1

    async def _run_query(
        self, request: SearchRequest, origin: QueryOrigin | None, deadline: float
    ) -> SearchResult:
        batcher = self._batchers[SearchOptions(request.exact)]
        while True:
            await self._wait_for_model(request.min_version or 0, deadline)
            query = _Query(request, origin, deadline, asyncio.get_running_loop().create_future())
            batcher.add_item(query, request.k)
            if (result := await query.future) is not None:
                break
            self._metrics.reruns.inc()
        outcome, index = result
        self._check_coverage(outcome, request.min_coverage)
        version = outcome.record.active.version
        if not await self._wait_for_release(version, deadline):
            raise VersionNotReadyError(
                f"too few sites had retired the versions below model_version={version} at the deadline"
            )
        return SearchResult(outcome, outcome.hits[index], deadline)

    def _check_coverage(self, outcome: Outcome, min_coverage: float | None) -> None:
        if not outcome.missing_sites:
            return
        for missing in outcome.missing_sites:
            self._metrics.missing_sites.labels(missing.site, missing.reason).inc()
        required_count = count_required_sites(outcome.record, min_coverage)
        coverage = outcome.coverage
        if coverage.covered_site_count < required_count:
            raise InsufficientCoverageError(
                f"covered_site_count={coverage.covered_site_count} of site_count={coverage.site_count} "
                f"is below the required {required_count}",
                coverage=msgspec.to_builtins(coverage),
                missing_sites=msgspec.to_builtins(outcome.missing_sites),
            )

    async def _wait_for_model(self, min_version: int, deadline: float) -> None:
        versions = self._versions

        def is_recent() -> bool:
            return versions.record is None or versions.record.active.version >= min_version

        def is_usable() -> bool:
            return is_recent() and versions.get_active_encoder() is not None

        if is_usable():
            return
        if not await self._probe_until(is_recent, deadline):
            raise VersionNotReadyError(f"min_version={min_version} was not active at the deadline")
        if not await versions.wait_until(is_usable, deadline):
            raise VersionNotReadyError("this gateway had not loaded the active model at the deadline")

    async def _wait_for_release(self, version: int, deadline: float) -> bool:
        return await self._probe_until(lambda: self._versions.released_version >= version, deadline)

    async def _probe_until(self, condition: Callable[[], bool], deadline: float) -> bool:
        """Wait for `condition` while one shared task asks the sites for their versions."""
        if condition():
            return True
        self._version_waiter_count += 1
        try:
            if self._probe_task is None or self._probe_task.done():
                self._probe_task = self._tasks.spawn(self._probe_repeatedly(), "probe site versions")
            return await self._versions.wait_until(condition, deadline)
        finally:
            self._version_waiter_count -= 1

    async def _probe_repeatedly(self) -> None:
        # Each reply updates the tracker as it arrives, so a slow site must not hold up the next probe.
        while self._version_waiter_count and (record := self._versions.record) is not None:
            self._probe_sites(record, read_clock() + PROBE_TIMEOUT_S)
            await asyncio.sleep(PROBE_INTERVAL_S)

    def _probe_sites(
        self, record: RolloutRecord, deadline: float
    ) -> "asyncio.Future[tuple[Outcome, int] | None]":
        options = SearchOptions()
        batch = QueryBatch(record.active.version, record.active.sha256, b"", (), options)
        waiter = Waiter(0, record.required, deadline, asyncio.get_running_loop().create_future())
        Scatter(self._contexts[options], record, batch, [waiter]).start()
        return waiter.future

    def _dispatch_batch(self, options: SearchOptions, queries: list[_Query]) -> None:
        self._tasks.spawn(self._send_batch(options, queries), "send a search batch")

    async def _send_batch(self, options: SearchOptions, queries: list[_Query]) -> None:
        dispatch_time = read_clock()
        for query in queries:
            if query.deadline <= dispatch_time and not query.future.done():
                query.future.set_exception(DeadlineExceededError("timeout_ms elapsed before the fan-out"))
        queries = [query for query in queries if not query.future.done()]
        try:
            if queries:
                await self._encode_and_scatter(options, queries, dispatch_time)
        except Exception as error:
            for query in queries:
                if not query.future.done():
                    query.future.set_exception(error)

    async def _encode_and_scatter(
        self, options: SearchOptions, queries: list[_Query], dispatch_time: float
    ) -> None:
        # The version is picked once, here, for the encoder and for every request (P4).
        record, encoder = self._versions.record, self._versions.get_active_encoder()
        if record is None or encoder is None:
            for query in queries:
                query.future.set_result(None)
            return
        texts = [query.request.query for query in queries]
        if encoder.is_fast and sum(map(len, texts)) <= MAX_INLINE_ENCODE_CHARACTERS:
            vectors = encoder.encode_queries(texts)
        else:
            vectors = await asyncio.to_thread(encoder.encode_queries, texts)
        limits = tuple([query.request.k for query in queries])
        batch = QueryBatch(record.active.version, record.active.sha256, vectors.tobytes(), limits, options)
        waiters = [
            Waiter(index, count_required_sites(record, each.request.min_coverage), each.deadline, each.future)
            for index, each in enumerate(queries)
        ]

        def report_covered(covered_time: float) -> None:
            self._batchers[options].record_latency(covered_time - dispatch_time)
            if not options.exact:
                self._admission.record_delay(covered_time - dispatch_time)

        origins = msgspec.msgpack.encode([query.origin for query in queries])
        Scatter(self._contexts[options], record, batch, waiters, report_covered, origins).start()
