"""The node's level of the scatter-gather: one batch, hedged over the replicas of every shard."""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from tenbridge.audit.timer import SharedTimer
from tenbridge.clock import read_clock
from tenbridge.config import SiteEntry
from tenbridge.fanout.driver import FanoutDriver, create_shard_routes
from tenbridge.fanout.routing import (
    HEDGE_FACTOR,
    MIN_SHARD_HEDGE_DELAY_S,
    MIN_SLOW_DELAY_S,
    BatchCostMeter,
    HedgePolicy,
    Route,
    Target,
)
from tenbridge.fanout.state import POLL_INTERVAL_S, Attempt, AttemptKind, Subrequest, combine_failures
from tenbridge.node.search.local import LocalAttempt, LocalSearcher
from tenbridge.node.search.merging import merge_shards
from tenbridge.protocol.search import (
    SEARCH_SHARDS,
    SEARCH_SHARDS_BULK,
    Failure,
    QueryBatch,
    ShardReply,
    ShardRequest,
)
from tenbridge.protocol.versions import Signed
from tenbridge.transport.network import Network

# The router gives up before the gateway does, so that the site is listed as incomplete, not as timed out.
DEADLINE_FRACTION = 0.9
# Beyond this share of its timeout, a search gets its documents: a changed hit might leave no time to repeat.
DEFERRAL_FRACTION = 0.25

Shards = tuple[int, ...]


class _LocalLink:
    is_connected = True
    last_receive_time = math.inf
    round_trip_s = 0.0


def _has_predictable_cost(batch: QueryBatch) -> bool:
    return not batch.options.exact and batch.options.selection is None


class ShardRoutes:
    """The routes of one cost class. Shards that have the same replica nodes share a route."""

    def __init__(
        self, network: Network, site: SiteEntry, searcher: LocalSearcher, policy: HedgePolicy
    ) -> None:
        self.network = network
        self.searcher = searcher
        self._cost_meter, self._hit_meter = BatchCostMeter(), BatchCostMeter()
        self.local_target = Target(network.identity.name, _LocalLink(), lambda: None)
        self._policy = policy
        # When each search without a fan-out is examined next.
        self._due_times: dict[_DirectSearch, float] = {}
        self._timer = SharedTimer(self._examine_searches)
        self._site = network.get_site(site.name)
        self._create_routes()
        self._site.watch_placement(lambda: None if self._entry == self._site.entry else self._create_routes())

    def _create_routes(self) -> None:
        """A process that has missed a move lacks some of its node's shards, until it restarts."""
        self._entry, policy, opened_shards = self._site.entry, self._policy, self.searcher.shards.replicas
        nodes = tuple(
            replace(node, shards=tuple(filter(opened_shards.__contains__, node.shards)))
            if node.name == self.local_target.name
            else node
            for node in self._entry.nodes
        )
        self.routes = create_shard_routes(
            self.network, replace(self._entry, nodes=nodes), policy, self.local_target
        )
        # Shard 0 alone decides whether the site has retired a version, so a version probe asks only it.
        self.probe_routes: list[tuple[Shards, Route]] = [
            ((0,), Route(self.routes[0][1].targets, policy, self.local_target))
        ]
        # The requests to other nodes must leave before a scan occupies the event loop.
        self.routes.sort(key=lambda each: self.local_target in each[1].targets)

    def compute_relative_cost(self, batch: QueryBatch) -> float:
        """Every node of a site holds about as many rows, so the own scans predict those of the peers."""
        if not batch.limits:
            return 1.0
        if not _has_predictable_cost(batch):
            return self._hit_meter.compute_relative_cost(sum(batch.limits))
        return self._cost_meter.compute_relative_cost(int(1e6 * self.searcher.costs.estimate_seconds(batch)))

    def estimate_hedge_time(self, batch: QueryBatch) -> float:
        """Return the time from the start of a search until its last shards are due for a hedge."""
        relative_cost, hedge_time_s = self.compute_relative_cost(batch), 0.0
        for _, route in self.routes:
            round_trip_s = min([target.link.round_trip_s for target in route.targets])
            hedge_time_s = max(hedge_time_s, route.compute_hedge_delay(relative_cost) + round_trip_s)
        return hedge_time_s

    def start_search(
        self,
        request: ShardRequest,
        deadline: float,
        report: Callable[[ShardReply], None],
        now: float,
        on_progress: Callable[[], None] | None = None,
    ) -> Callable[[], None] | None:
        """Search all shards, as `SiteSearch` does. Return the function that cancels it, unless it has ended.

        A node that scans all shards promptly needs no fan-out.
        """
        (shards, route), batch = self.routes[0], request.batch
        relative_cost = self.compute_relative_cost(batch)
        if len(self.routes) > 1 or not batch.limits or route.select_target(now) is not self.local_target:
            shard_routes = self.probe_routes if batch.is_version_probe else self.routes
            fanout = SiteSearch(
                self, shard_routes, request, deadline, report, None, on_progress, relative_cost
            )
            fanout.start_fanout(now)
            return fanout.stop_fanout
        search = _DirectSearch(self, request, deadline, report, on_progress, relative_cost, now)
        search.stop = self.searcher.start_search(replace(request, shards=shards), deadline, search)
        if search.task is not None or search.jobs:
            self._due_times[search] = due_time = min(now + route.compute_hedge_delay(relative_cost), deadline)
            self._timer.schedule_call(due_time)
        elif search.reply is None or search.reply.failure is not None:
            search.create_fanout().start_fanout(now)
        else:
            search.report_success(search.reply)
            return None
        return search.cancel

    def remove_search(self, search: "_DirectSearch") -> bool:
        """Return whether `search` was waiting for its scan."""
        if self._due_times.pop(search, None) is None:
            return False
        if not self._due_times:
            self._timer.cancel_call()
        return True

    def _examine_searches(self, now: float) -> None:
        """Start the fan-outs of the late scans. Under load, most have finished or are only queued."""
        due_times = self._due_times
        try:
            self.searcher.pool.collect_scans()
            for search in [each for each, due_time in due_times.items() if due_time <= now]:
                if search not in due_times:
                    continue
                if (due_time := search.compute_due_time(now)) > now:
                    due_times[search] = due_time
                else:
                    search.create_fanout().resume_fanout(search.start_time, due_times.pop(search))
        finally:
            if due_times:
                self._timer.schedule_call(min(due_times.values()))


def _estimate_healthy_time(own_scan: LocalAttempt, scan_s: float, now: float) -> float:
    """Return how long a replica may take for a scan that has had `scan_s` of CPU time here."""
    return HEDGE_FACTOR * (scan_s + own_scan.measure_queue_delay(now))


class _DirectSearch(LocalAttempt):
    """The own scan of all shards. It gets a `SiteSearch` only if it is late or fails."""

    __slots__ = ("_arguments", "_routes", "_shard_routes", "start_time", "stop")

    stop: Callable[[], None]

    def __init__(
        self,
        routes: ShardRoutes,
        request: ShardRequest,
        deadline: float,
        report: Callable[[ShardReply], None],
        on_progress: Callable[[], None] | None,
        relative_cost: float,
        now: float,
    ) -> None:
        self.task = self.executor = self.reply = self.report = None
        self.jobs = []
        self._routes, self._shard_routes, self.start_time = routes, routes.routes, now
        self._arguments = request, deadline, report, on_progress, relative_cost

    def __call__(self, reply: ShardReply) -> None:
        if not self._routes.remove_search(self):
            super().__call__(reply)
        elif reply.failure is None:
            self.report_success(reply)
        else:
            self.reply = reply
            self.create_fanout().start_fanout(read_clock())

    def report_success(self, reply: ShardReply) -> None:
        route, (_, _, report, _, relative_cost) = self._shard_routes[0][1], self._arguments
        route.request_count += 1
        route.record_reply(self._routes.local_target, self.start_time, read_clock(), relative_cost)
        report(reply)

    def cancel(self) -> None:
        self._routes.remove_search(self)
        self.report = None
        self.stop()

    def compute_due_time(self, now: float) -> float:
        """Return until when a fan-out would neither hedge the scan nor report its progress."""
        if (scan_s := self.measure_scan_time()) > MIN_SHARD_HEDGE_DELAY_S:
            return now
        hedge_time = self.start_time + MIN_SLOW_DELAY_S + _estimate_healthy_time(self, scan_s, now)
        return min(hedge_time, now + POLL_INTERVAL_S, self._arguments[1])

    def create_fanout(self) -> "SiteSearch":
        request, deadline, report, on_progress, relative_cost = self._arguments
        started_scan = self, self.stop
        fanout = SiteSearch(
            self._routes,
            self._shard_routes,
            request,
            deadline,
            report,
            started_scan,
            on_progress,
            relative_cost,
        )
        self.stop = fanout.stop_fanout
        return fanout


class SiteSearch(FanoutDriver[Shards, ShardReply]):
    """Gives `report` the merged hits of the shards of `shard_routes`, or a failure.

    The `shards` of `request` are ignored. A `started_scan` is the first attempt of the only route.
    `on_progress` is called repeatedly while the own scan is long but running.
    """

    def __init__(
        self,
        routes: ShardRoutes,
        shard_routes: list[tuple[Shards, Route]],
        request: ShardRequest,
        deadline: float,
        report: Callable[[ShardReply], None],
        started_scan: tuple[LocalAttempt, Callable[[], None]] | None = None,
        on_progress: Callable[[], None] | None = None,
        relative_cost: float | None = None,
    ) -> None:
        self._subrequests = [Subrequest(shards, route) for shards, route in shard_routes]
        relative_cost = relative_cost or routes.compute_relative_cost(request.batch)
        super().__init__(routes.network, self._subrequests, relative_cost, deadline)
        self._routes = routes
        self._request = request
        self._report = report
        self._started_scan = started_scan
        self._on_progress = on_progress
        self._local_attempt: LocalAttempt | None = None
        self._replies: list[ShardReply] = []
        self._queue_delay_s = 0.0
        self._superseding_record: Signed | None = None
        # The replies that lack their documents, by index in `_replies`, and the scans that replace them.
        self._deferring_routes: dict[int, Route] = {}
        self._document_searches: list[SiteSearch] = []
        self._deferral_timer: asyncio.TimerHandle | None = None
        self._deferral_end_time = deadline - (1 - DEFERRAL_FRACTION) * (deadline - read_clock())

    def stop_fanout(self) -> None:
        super().stop_fanout()
        self._local_attempt = None
        if self._deferral_timer is not None:
            self._deferral_timer.cancel()
        while self._document_searches:
            self._document_searches.pop().stop_fanout()

    def send_first_attempts(self, now: float) -> None:
        if self._started_scan is None:
            super().send_first_attempts(now)
        else:
            self._subrequests[0].route.request_count += 1
            self._add_attempt(self._subrequests[0], self._routes.local_target, AttemptKind.FIRST, now)

    def send_attempt(self, attempt: Attempt[Shards]) -> Callable[[], object]:
        routes, kind, shards = self._routes, attempt.kind, attempt.subrequest.unit
        request = replace(self._request, shards=shards)
        if kind is AttemptKind.HEDGE:
            routes.searcher.counters.shard_hedges += len(shards)
            request = replace(request, is_hedge=True)
        elif kind is not AttemptKind.FIRST:
            routes.searcher.counters.shard_failovers += len(shards)
            request = replace(request, wait_for_lease=kind is AttemptKind.RETRY)
        if attempt.target is routes.local_target:
            cancel = self._send_local_attempt(request, partial(self.handle_result, attempt))
            own_scan = self._local_attempt
            if own_scan is not None and (own_scan.is_submitted or own_scan.reply is not None):
                attempt.subrequest.due_time = attempt.send_time + super().compute_hedge_delay(
                    attempt.subrequest
                )
            return cancel
        return self.call_target(
            attempt, SEARCH_SHARDS_BULK if request.batch.options.is_bulk else SEARCH_SHARDS, request
        )

    def _send_local_attempt(
        self, request: ShardRequest, report: Callable[[ShardReply], None]
    ) -> Callable[[], object]:
        if self._started_scan is None:
            self._routes.network.flusher.run_writers()
            attempt = LocalAttempt()
            cancel = self._routes.searcher.start_search(request, self.deadline, attempt)
        else:
            (attempt, cancel), self._started_scan = self._started_scan, None
        self._local_attempt = attempt
        if attempt.reply is not None:
            # The handle's own `cancel` would form a reference cycle through `report`.
            asyncio.get_running_loop().call_soon(attempt, attempt.reply)
            cancel = attempt.discard_report
        attempt.report = report
        return cancel

    def compute_hedge_delay(self, subrequest: Subrequest[Shards]) -> float:
        """The own scan is examined as soon as it should have reached a queue. `send_attempt` revises that."""
        is_local = subrequest.open_attempts[-1].target is self._routes.local_target
        if is_local and _has_predictable_cost(self._request.batch):
            return MIN_SLOW_DELAY_S
        return super().compute_hedge_delay(subrequest)

    def compute_useful_hedge_time(self, subrequest: Subrequest[Shards]) -> float:
        """A replica would have a similar queue and need the same CPU time. A hedge saves only other delays.

        A query costs about the same on all shards, so the own scan also predicts those of the peers.
        """
        routes, own_scan, attempt = self._routes, self._local_attempt, subrequest.open_attempts[-1]
        is_local = attempt.target is routes.local_target
        if own_scan is None or not own_scan.is_submitted:
            if is_local and _has_predictable_cost(self._request.batch):
                return attempt.send_time + MIN_SLOW_DELAY_S
            return super().compute_useful_hedge_time(subrequest)
        scan_s = own_scan.measure_scan_time()
        delay_s = MIN_SLOW_DELAY_S + attempt.target.link.round_trip_s
        if is_local or _has_predictable_cost(self._request.batch):
            delay_s += _estimate_healthy_time(own_scan, scan_s, read_clock())
        is_running = scan_s > MIN_SHARD_HEDGE_DELAY_S and attempt.send_time + delay_s > read_clock()
        if is_running and self._on_progress is not None:
            self._on_progress()
        return max(attempt.send_time + delay_s, super().compute_useful_hedge_time(subrequest))

    def record_reply(self, attempt: Attempt[Shards], reply: ShardReply, now: float) -> None:
        self._queue_delay_s = max(self._queue_delay_s, reply.queue_delay_s)
        if reply.shards:
            self._replies.append(reply)
            is_deferred = self._request.batch.options.defers_documents and reply.hits.documents is None
            is_last_reply = len(self.pending) == 1 and reply.failure is None
            if is_deferred and self._request.policy_revision is None and not is_last_reply:
                self._deferring_routes[len(self._replies) - 1] = attempt.subrequest.route
                self._deferral_timer = self._deferral_timer or asyncio.get_running_loop().call_later(
                    self._deferral_end_time - now, self._start_document_searches
                )
        if reply.failure is None:
            self.record_success(attempt, now)
            return
        if reply.shards:
            self.narrow_subrequest(
                attempt, tuple([each for each in attempt.subrequest.unit if each not in reply.shards])
            )
        if reply.record is None:
            self.record_failure(attempt, reply.failure, now, reply.needs_lease)
        else:
            self._superseding_record, attempt.subrequest.failure = reply.record, reply.failure

    def is_complete(self, now: float) -> bool:
        return self._superseding_record is not None or any(
            each.failure and each not in self.pending for each in self._subrequests
        )

    def report_result(self) -> None:
        failure: Failure | None = None
        for subrequest in self._subrequests:
            if subrequest.failure is not None:
                failure = combine_failures(failure or "incomplete", subrequest.failure)
        if failure is None:
            parts = [reply.hits for reply in self._replies]
            hits = merge_shards(self._request.batch, parts, self._routes.searcher.shards.shard_count)
            self._report(ShardReply(hits=hits, queue_delay_s=self._queue_delay_s))
        else:
            self._report(
                ShardReply(
                    queue_delay_s=self._queue_delay_s, failure=failure, record=self._superseding_record
                )
            )

    def _start_document_searches(self) -> None:
        """Repeat the fast scans with their documents. The result does not wait for these repetitions."""
        self._deferral_timer, batch = None, self._request.batch
        batch = replace(batch, options=replace(batch.options, defers_documents=False))
        request = replace(self._request, batch=batch)
        while self._deferring_routes:
            index, route = self._deferring_routes.popitem()
            report, shard_routes = partial(self._replace_reply, index), [(self._replies[index].shards, route)]
            search = SiteSearch(self._routes, shard_routes, request, self.deadline, report)
            self._document_searches.append(search)
            search.start_fanout(read_clock())

    def _replace_reply(self, index: int, reply: ShardReply) -> None:
        if reply.failure is None:
            self._replies[index] = reply
