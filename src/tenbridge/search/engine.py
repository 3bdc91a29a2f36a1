"""A query's path through the gateway: admission, batching, encoding, fan-out and the version rules."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from tenbridge.clock import read_clock
from tenbridge.config import Consortium
from tenbridge.errors import (
    DeadlineExceededError,
    InsufficientCoverageError,
    InvalidRequestError,
    OverloadedError,
    VersionNotReadyError,
)
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.search import QueryBatch, SearchOptions
from tenbridge.protocol.versions import RolloutRecord
from tenbridge.rollout.quorums import compute_required
from tenbridge.search.admission import AdmissionController
from tenbridge.search.batching import Batcher, compute_window_limit
from tenbridge.search.depths import DepthPolicy, exhausts_depth
from tenbridge.search.metrics import SearchMetrics
from tenbridge.search.scatter import Outcome, RankedId, Scatter, ScatterContext, Waiter, create_probe
from tenbridge.search.sites import SiteRoutes
from tenbridge.search.versions import VersionTracker
from tenbridge.service import TaskSet
from tenbridge.terms.filters import create_selection, read_site_filter
from tenbridge.terms.text import hash_identifiers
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


class _Scope(NamedTuple):
    """Only queries with equal scopes share a batch. `sites` is None for all members."""

    options: SearchOptions
    sites: frozenset[str] | None = None


# Indexed by `exact`.
_PLAIN_SCOPES = (_Scope(SearchOptions(exact=False)), _Scope(SearchOptions(exact=True)))


@dataclass(slots=True)
class _Query:
    """`depth` is the number of hits asked of each site.

    `identifier_index` is the position in the batch of the query's search for its `identifiers`.
    """

    request: SearchRequest
    depth: int
    origin: QueryOrigin | None
    deadline: float
    identifiers: tuple[int, ...]
    future: "asyncio.Future[tuple[Outcome, int] | None]"
    needs_documents: bool
    identifier_index: int | None = None


@dataclass(frozen=True, slots=True)
class SearchResult:
    """With `group_by`, the lists still repeat cases and may be longer than k."""

    outcome: Outcome
    hits: list[RankedId]
    identifier_hits: list[RankedId] | None
    deadline: float


def count_required_sites(record: RolloutRecord, min_coverage: float | None) -> int:
    """`min_coverage` only raises the record's minimum, on which P5 depends."""
    if min_coverage is None:
        return record.required
    return max(record.required, compute_required(len(record.members), min_coverage))


def is_batched(request: SearchRequest) -> bool:
    """Return whether `request` waits for the window of `SearchEngine.get_batch_window`."""
    return _is_plain(request) and not request.exact


def _is_plain(request: SearchRequest) -> bool:
    return not request.terms and not request.filter and request.group_by is None


def _create_scope(request: SearchRequest) -> _Scope:
    if _is_plain(request):
        return _PLAIN_SCOPES[request.exact]
    return _Scope(SearchOptions(request.exact, create_selection(request)), read_site_filter(request))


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
        self._paced_reader = network.paced_reader
        self._min_coverage = consortium.settings.min_coverage
        self._contexts: dict[bool, ScatterContext] = {}
        # Other scopes than the plain ones have a batcher only until it dispatches.
        self._batchers: dict[_Scope, Batcher[_Query]] = {
            scope: Batcher(partial(self._dispatch_batch, scope)) for scope in _PLAIN_SCOPES
        }
        self._ordinary_batcher = self._batchers[_PLAIN_SCOPES[False]]
        self.create_routes(network, consortium)
        tasks.repeat(lambda: self.routes.ping_entry_nodes(), 0.1, "ping entry nodes")
        self._admission = AdmissionController()
        self._depths = DepthPolicy()
        self._exact_slots = asyncio.Semaphore(MAX_RUNNING_EXACT_QUERIES)
        self._exact_query_count = 0
        self._version_waiter_count = 0
        self._probe_task: asyncio.Task[None] | None = None

    def create_routes(self, network: Network, consortium: Consortium) -> None:
        """Route to the sites of `consortium`. Batches in flight keep their earlier routes."""
        site, max_shard_count = network.identity.site, max(each.shard_count for each in consortium.sites)
        for scope in _PLAIN_SCOPES:
            routes = SiteRoutes(network, consortium, scope.options, self._metrics.count_attempt)
            context = ScatterContext(
                site, routes, self._versions, self._metrics, max_shard_count, network.flusher
            )
            self._contexts[scope.options.exact] = context
        self.routes = self._contexts[False].routes

    def get_batch_window(self) -> float:
        return self._ordinary_batcher.get_window(read_clock())

    async def search(
        self,
        request: SearchRequest,
        arrival_time: float,
        origin: QueryOrigin | None = None,
        has_waited: bool = False,
        needs_documents: bool = False,
    ) -> SearchResult:
        """Return hits under one released version from enough sites, or raise an UnavailableError.

        With `has_waited`, the request spent its batch window in its socket, so its batch leaves now.
        With `needs_documents`, the own site reads documents with its scan, so that no write comes between.
        """
        default_timeout_ms = DEFAULT_EXACT_TIMEOUT_MS if request.exact else DEFAULT_TIMEOUT_MS
        timeout_s = (request.timeout_ms or default_timeout_ms) / 1000
        deadline = arrival_time + timeout_s - min(DEADLINE_MARGIN_FRACTION * timeout_s, MAX_DEADLINE_MARGIN_S)
        if request.exact:
            return await self._run_exact_query(request, origin, deadline, needs_documents)
        self._admission.admit_query(arrival_time)
        try:
            return await self._run_query(request, origin, deadline, needs_documents, has_waited)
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
        self, request: SearchRequest, origin: QueryOrigin | None, deadline: float, needs_documents: bool
    ) -> SearchResult:
        if self._exact_query_count >= MAX_ADMITTED_EXACT_QUERIES:
            raise OverloadedError(f"the limit of {MAX_ADMITTED_EXACT_QUERIES} exact searches is reached")
        self._exact_query_count += 1
        try:
            async with asyncio.timeout(deadline - read_clock()) as queue_timeout, self._exact_slots:
                queue_timeout.reschedule(None)
                return await self._run_query(request, origin, deadline, needs_documents)
        except TimeoutError as error:
            raise OverloadedError(
                f"{MAX_RUNNING_EXACT_QUERIES} other exact searches were running until the deadline"
            ) from error
        finally:
            self._exact_query_count -= 1

    async def _run_query(
        self,
        request: SearchRequest,
        origin: QueryOrigin | None,
        deadline: float,
        needs_documents: bool,
        has_waited: bool = False,
    ) -> SearchResult:
        scope, identifiers = _create_scope(request), hash_identifiers(request.query)
        depth, uses_policy = request.k, scope is _PLAIN_SCOPES[False] and request.timeout_ms is None
        if uses_policy and (record := self._versions.record) is not None:
            depth = self._depths.choose_depth(request.k, len(record.members))
        while True:
            await self._wait_for_model(request.min_version or 0, deadline)
            future = asyncio.get_running_loop().create_future()
            query = _Query(request, depth, origin, deadline, identifiers, future, needs_documents)
            if (batcher := self._batchers.get(scope)) is None:
                batcher = self._batchers[scope] = Batcher(partial(self._dispatch_transient_batch, scope))
            batcher.add_item(
                query, depth + request.k if identifiers else depth, self._admission.in_flight_count > 1
            )
            if has_waited:
                batcher.end_window()
            if (answer := await query.future) is not None:
                outcome, index = answer
                # Below the minimum coverage, the query fails whatever its depth.
                if not uses_policy or outcome.coverage.covered_site_count < outcome.record.required:
                    break
                if self._depths.check_hits(outcome.hits[index], request.k, depth):
                    break
            self._metrics.reruns.inc()
            depth, uses_policy, has_waited = request.k, False, True
        self._check_coverage(outcome, scope.sites, request.min_coverage)
        version = outcome.record.active.version
        if not await self._wait_for_release(version, deadline):
            raise VersionNotReadyError(
                f"too few sites had retired the versions below model_version={version} at the deadline"
            )
        identifier_hits = None if query.identifier_index is None else outcome.hits[query.identifier_index]
        return SearchResult(outcome, outcome.hits[index], identifier_hits, deadline)

    def _count_required_sites(
        self, record: RolloutRecord, sites: frozenset[str] | None, min_coverage: float | None
    ) -> int:
        """Return how many of the searched sites must answer."""
        if sites is None:
            return count_required_sites(record, min_coverage)
        return compute_required(len(sites), max(self._min_coverage, min_coverage or 0))

    def _check_coverage(
        self, outcome: Outcome, sites: frozenset[str] | None, min_coverage: float | None
    ) -> None:
        if not outcome.missing_sites and not outcome.missing_probes:
            return
        for missing in outcome.missing_sites:
            self._metrics.missing_sites.labels(missing.site, missing.reason).inc()
        record, coverage = outcome.record, outcome.coverage
        required_count = self._count_required_sites(record, sites, min_coverage)
        if coverage.covered_site_count < required_count:
            raise InsufficientCoverageError(
                f"covered_site_count={coverage.covered_site_count} of site_count={coverage.site_count} "
                f"is below the required {required_count}",
                coverage=msgspec.to_builtins(coverage),
                missing_sites=msgspec.to_builtins(outcome.missing_sites),
            )
        silent_sites = outcome.missing_sites + outcome.missing_probes
        if (confirmed_count := len(record.members) - len(silent_sites)) < record.required:
            raise InsufficientCoverageError(
                f"{confirmed_count} sites confirmed model_version={record.active.version}; "
                f"{record.required} must, also for a search with a site filter",
                coverage=msgspec.to_builtins(coverage),
                missing_sites=msgspec.to_builtins(silent_sites),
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
        waiter = Waiter(0, 0, record.required, deadline, asyncio.get_running_loop().create_future())
        Scatter(self._contexts[False], record, create_probe(record), [waiter]).start()
        return waiter.future

    def _dispatch_transient_batch(self, scope: _Scope, queries: list[_Query]) -> None:
        del self._batchers[scope]
        self._dispatch_batch(scope, queries)

    def _dispatch_batch(self, scope: _Scope, queries: list[_Query]) -> None:
        self._tasks.spawn(self._send_batch(scope, queries), "send a search batch")

    async def _send_batch(self, scope: _Scope, queries: list[_Query]) -> None:
        dispatch_time = read_clock()
        for query in queries:
            if query.deadline <= dispatch_time and not query.future.done():
                query.future.set_exception(DeadlineExceededError("timeout_ms elapsed before the fan-out"))
        queries = [query for query in queries if not query.future.done()]
        self._paced_reader.interval_s = self._ordinary_batcher.get_read_interval(dispatch_time)
        try:
            if queries:
                await self._encode_and_scatter(scope, queries, dispatch_time)
        except Exception as error:
            for query in queries:
                if not query.future.done():
                    query.future.set_exception(error)

    async def _encode_and_scatter(self, scope: _Scope, queries: list[_Query], dispatch_time: float) -> None:
        # The version is picked once, here, for the encoder and for every request (P4).
        record, encoder = self._versions.record, self._versions.get_active_encoder()
        if record is None or encoder is None:
            for query in queries:
                query.future.set_result(None)
            return
        options, sites = scope
        if sites is not None and (unknown_sites := sites.difference(record.members)):
            raise InvalidRequestError(f"filter.site={min(unknown_sites)!r} is not a member site")
        texts = [query.request.query for query in queries]
        if encoder.is_fast and sum(map(len, texts)) <= MAX_INLINE_ENCODE_CHARACTERS:
            vectors = encoder.encode_queries(texts)
        else:
            vectors = await asyncio.to_thread(encoder.encode_queries, texts)
        batch = _create_batch(record, options, queries, vectors)
        probe_count = 0 if sites is None else len(record.members) - len(sites)
        waiters = [
            Waiter(
                index,
                each.request.k,
                probe_count + self._count_required_sites(record, sites, each.request.min_coverage),
                each.deadline,
                each.future,
                each.needs_documents,
                # Its repetition with the whole k could not start as late as the deadline.
                partial(exhausts_depth, depth=each.depth) if each.depth < each.request.k else None,
            )
            for index, each in enumerate(queries)
        ]

        def report_covered(covered_time: float) -> None:
            latency_s = covered_time - dispatch_time
            if scope is _PLAIN_SCOPES[options.exact]:
                round_trip_s = self.routes.get_longest_round_trip_s()
                window_limit_s = compute_window_limit(len(record.members), round_trip_s, latency_s)
                self._batchers[scope].record_latency(latency_s, window_limit_s)
            if not options.exact:
                self._admission.record_delay(latency_s)

        origins = msgspec.msgpack.encode([query.origin for query in queries])
        Scatter(self._contexts[options.exact], record, batch, waiters, report_covered, origins, sites).start()


def _create_batch(
    record: RolloutRecord, options: SearchOptions, queries: list[_Query], vectors: NDArray[np.float32]
) -> QueryBatch:
    """A query with identifiers is in the batch twice, so that one fan-out yields both of its lists."""
    content, limits, identifiers = vectors.tobytes(), [query.depth for query in queries], []
    for index, query in enumerate(queries):
        if query.identifiers:
            query.identifier_index = len(limits)
            content += vectors[index].tobytes()
            limits.append(query.request.k)
            identifiers.append(query.identifiers)
    model = record.active
    return QueryBatch(model.version, model.sha256, content, tuple(limits), options, tuple(identifiers))
