"""The node's level of the scatter-gather: one batch, hedged over the replicas of every shard."""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.config import SiteEntry
from tenbridge.fanout.driver import FanoutDriver, create_shard_routes
from tenbridge.fanout.routing import BatchCostMeter, HedgePolicy, Route, Target
from tenbridge.fanout.state import Attempt, AttemptKind, Subrequest, combine_failures
from tenbridge.node.search.local import LocalSearcher
from tenbridge.node.search.merging import merge_shards
from tenbridge.protocol.search import SEARCH_SHARDS, SEARCH_SHARDS_BULK, Failure, ShardReply, ShardRequest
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


class ShardRoutes:
    """The routes of one cost class. Shards that have the same replica nodes share a route."""

    def __init__(
        self, network: Network, site: SiteEntry, searcher: LocalSearcher, policy: HedgePolicy
    ) -> None:
        self.network = network
        self.searcher = searcher
        self.cost_meter = BatchCostMeter()
        self.local_target = Target(network.identity.name, _LocalLink(), lambda: None)
        self.routes = create_shard_routes(network, site, policy, self.local_target)
        # Shard 0 alone decides whether the site has retired a version, so a version probe asks only it.
        self.probe_routes: list[tuple[Shards, Route]] = [
            ((0,), Route(self.routes[0][1].targets, policy, self.local_target))
        ]

    def estimate_hedge_time(self) -> float:
        """Return the time from the start of a typical search until its last shards are due for a hedge."""
        return max(
            [
                route.compute_hedge_delay() + min([target.link.round_trip_s for target in route.targets])
                for _, route in self.routes
            ]
        )


class SiteSearch(FanoutDriver[Shards, ShardReply]):
    """Gives `report` the merged hits of all shards, or a failure. The `shards` of `request` are ignored.

    With `shard_routes`, only those shards are searched.
    """

    def __init__(
        self,
        routes: ShardRoutes,
        request: ShardRequest,
        deadline: float,
        report: Callable[[ShardReply], None],
        shard_routes: list[tuple[Shards, Route]] | None = None,
    ) -> None:
        limits = request.batch.limits
        if shard_routes is None:
            shard_routes = routes.probe_routes if request.batch.is_version_probe else routes.routes
        self._subrequests = [Subrequest(shards, route) for shards, route in shard_routes]
        relative_cost = routes.cost_meter.compute_relative_cost(sum(limits)) if limits else 1.0
        super().__init__(routes.network, self._subrequests, relative_cost, deadline)
        self._routes = routes
        self._request = request
        self._report = report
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
        if self._deferral_timer is not None:
            self._deferral_timer.cancel()
        while self._document_searches:
            self._document_searches.pop().stop_fanout()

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
            return routes.searcher.start_search(request, self.deadline, partial(self.handle_result, attempt))
        return self.call_target(
            attempt, SEARCH_SHARDS_BULK if request.batch.options.is_bulk else SEARCH_SHARDS, request
        )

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
            search = SiteSearch(self._routes, request, self.deadline, report, shard_routes)
            self._document_searches.append(search)
            search.start_fanout(read_clock())

    def _replace_reply(self, index: int, reply: ShardReply) -> None:
        if reply.failure is None:
            self._replies[index] = reply
