"""The node's level of the scatter-gather: one batch, hedged over the replicas of every shard."""

import asyncio
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.config import SiteEntry
from tenbridge.errors import TenbridgeError
from tenbridge.index.hits import compute_score_floors, merge_hit_blocks, select_hits
from tenbridge.node.hit_documents import limit_documents
from tenbridge.node.search_local import STALL_S, LocalSearcher, SearchPlan
from tenbridge.protocol.documents import read_document_id
from tenbridge.protocol.search import SEARCH_SHARDS, QueryBatch, SearchCounters, ShardRequest, ShardResult
from tenbridge.search.driver import FanoutTimer, create_peer_target
from tenbridge.search.hedging import Attempt, AttemptKind, Fanout, classify_error, combine_reasons
from tenbridge.search.latency_ranking import LatencyRanking
from tenbridge.search.routing import HedgePolicy, Route, Target
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

MIN_SHARD_HEDGE_DELAY_S = 0.01
# On a node that hosts every shard, no first attempt waits for a network or for another process.
MIN_LOCAL_HEDGE_DELAY_S = 0.003
RANKING_INTERVAL_S = 0.1
LATENCY_SMOOTHING = 0.05
LATENCY_DECAY = 0.995
# The router gives up before the gateway does, so that the site is listed as incomplete, not as timed out.
DEADLINE_FRACTION = 0.9

_encode = msgspec.msgpack.Encoder().encode


class _LocalLink:
    is_connected = True
    last_receive_time = math.inf
    round_trip_s = 0.0


class ShardRoutes:
    """All shards rank the nodes alike: this node, then the fewest peers that host the remaining shards."""

    def __init__(self, network: Network, site: SiteEntry, policy: HedgePolicy) -> None:
        self.policy = policy
        self.local_target = Target(network.identity.name, _LocalLink(), lambda: None)
        self._shards_by_target: dict[Target, set[int]] = {self.local_target: set()}
        for node in site.nodes:
            is_local = node.name == network.identity.name
            target = self.local_target if is_local else create_peer_target(network.get_peer(node.name))
            self._shards_by_target[target] = set(node.shards)
        self._routes = [
            Route([target for target, shards in self._shards_by_target.items() if shard in shards], policy)
            for shard in range(site.shard_count)
        ]
        self.ranking = LatencyRanking(self._shards_by_target, LATENCY_SMOOTHING, LATENCY_DECAY)
        self._ranking_time = -math.inf
        # Queries that needed no routing. They earn hedge tokens like the others.
        self.inline_query_count = 0

    def get_routes(self, now: float) -> list[Route]:
        """Ties are drawn again regularly, which spreads the requests over equivalent peers by their speed."""
        if now - self._ranking_time >= RANKING_INTERVAL_S:
            self._ranking_time = now
            ranking = self._rank_targets()
            for route in self._routes:
                route.targets.sort(key=ranking.index)
                route.query_count += self.inline_query_count
            self.inline_query_count = 0
        return self._routes

    def _rank_targets(self) -> list[Target]:
        shards_by_target = self._shards_by_target
        ranking = [self.local_target]
        candidates = [target for target in shards_by_target if target is not self.local_target]
        candidates.sort(key=self.ranking.draw_rank)
        uncovered = set(range(len(self._routes))) - shards_by_target[self.local_target]
        while uncovered and candidates:
            best = max(candidates, key=lambda target: len(shards_by_target[target] & uncovered))
            candidates.remove(best)
            ranking.append(best)
            uncovered -= shards_by_target[best]
        return ranking + candidates


@dataclass(frozen=True, slots=True)
class RouterContext:
    network: Network
    routes: ShardRoutes
    searcher: LocalSearcher
    counters: SearchCounters
    tasks: TaskSet


class SiteSearch:
    """Calls `finish` once, unless cancelled, with the merged result of `request.shards` or with a failure.

    `stalled_shards` were drawn already for the first local attempt. `local_plan` covers further shards,
    which can serve now and so are scanned without routing.
    """

    def __init__(
        self,
        context: RouterContext,
        request: ShardRequest,
        stalled_shards: Collection[int],
        local_plan: SearchPlan | None,
        deadline: float,
        finish: Callable[[ShardResult], None],
    ) -> None:
        now = read_clock()
        self._context = context
        self._request = request
        self._stalled_shards = stalled_shards
        self._deadline = now + DEADLINE_FRACTION * (deadline - now)
        self._finish = finish
        # Set until its scan has reported, or the search has ended.
        self._local_plan = local_plan
        self._cancel_local_scan: Callable[[], None] | None = None
        self._results: list[ShardResult] = []
        self._local_tasks: dict[Attempt, asyncio.Task[None] | asyncio.TimerHandle] = {}
        self._timer = FanoutTimer(self._handle_timer)
        routes = context.routes.get_routes(now)
        self._fanout = Fanout(
            [routes[shard] for shard in request.shards],
            context.routes.policy,
            self,
            len(request.batch.limits),
        )

    def start(self) -> None:
        now = read_clock()
        self._fanout.start(now)
        self._timer.schedule(min(now + self._context.routes.policy.min_delay_s, self._deadline), now)
        if self._local_plan is not None:
            self._cancel_local_scan = self._context.searcher.start_scan(
                self._request, self._local_plan, self._handle_local_result
            )

    def _handle_local_result(self, result: ShardResult) -> None:
        if self._local_plan is not None:
            self._local_plan = None
            self._results.append(result)
            self._complete_if_settled()

    def cancel(self) -> None:
        if self._cancel_local_scan is not None:
            self._cancel_local_scan()
        self._local_plan = self._cancel_local_scan = None
        self._timer.cancel()
        self._fanout.cancel()
        self._local_tasks.clear()

    def send_attempt(self, attempt: Attempt) -> None:
        context, kind = self._context, attempt.kind
        if kind is AttemptKind.HEDGE:
            context.counters.shard_hedges += len(attempt.units)
        elif kind is not AttemptKind.FIRST:
            context.counters.shard_failovers += len(attempt.units)
        request = ShardRequest(
            self._create_batch(),
            [self._request.shards[unit] for unit in attempt.units],
            self._request.is_own_site,
            is_hedge=kind is AttemptKind.HEDGE,
            wait_for_lease=kind is AttemptKind.RETRY,
            policy_revision=self._request.policy_revision,
            omits_documents=self._request.omits_documents,
        )
        if attempt.target is context.routes.local_target:
            is_first = kind is AttemptKind.FIRST
            stalled_shards = (
                self._stalled_shards if is_first else context.searcher.draw_stalls(request.shards)
            )
            if len(stalled_shards) == len(request.shards):
                # A timer is much cheaper to cancel than a task, and a hedge nearly always cancels this one.
                self._local_tasks[attempt] = asyncio.get_running_loop().call_later(
                    STALL_S, self._start_local_search, attempt, request, ()
                )
            else:
                self._start_local_search(attempt, request, stalled_shards)
        else:
            attempt.call_id = context.network.get_peer(attempt.target.name).start_call(
                SEARCH_SHARDS,
                _encode(request),
                self._deadline - attempt.send_time,
                partial(self._handle_reply, attempt),
            )

    def _create_batch(self) -> QueryBatch:
        """The hits of the shards that have answered spare the others most of their work."""
        batch = self._request.batch
        if not (self._results and self._results[0].block) or batch.options.selection is not None:
            return batch
        return replace(batch, floors=compute_score_floors(self._results[0].block, batch.limits))

    def _start_local_search(
        self, attempt: Attempt, request: ShardRequest, stalled_shards: Collection[int]
    ) -> None:
        search = self._context.searcher.search(request, stalled_shards, partial(self._handle_result, attempt))
        self._local_tasks[attempt] = self._context.tasks.spawn(search, "search local shards")

    def cancel_attempt(self, attempt: Attempt) -> None:
        if attempt in self._local_tasks:
            self._local_tasks.pop(attempt).cancel()
        else:
            self._context.network.get_peer(attempt.target.name).cancel_call(attempt.call_id)
            if attempt.kind is AttemptKind.FIRST:
                self._context.routes.ranking.record_latency(attempt.target, read_clock() - attempt.send_time)

    def _handle_reply(self, attempt: Attempt, reply: list[ShardResult] | TenbridgeError) -> None:
        if isinstance(reply, TenbridgeError):
            shards = [self._request.shards[unit] for unit in attempt.units]
            reply = [ShardResult(shards, failure=classify_error(reply))]
        elif reply and reply[0].failure is None:
            self._context.routes.ranking.record_latency(attempt.target, read_clock() - attempt.send_time)
        for result in reply:
            self._handle_result(attempt, result)

    def _handle_result(self, attempt: Attempt, result: ShardResult) -> None:
        fanout = self._fanout
        if not fanout.pending:
            return
        if result.record is not None:
            self._complete_search(result)
            return
        units = list(map(self._request.shards.index, result.shards))
        if result.failure is not None:
            fanout.record_failure(attempt, units, result.failure, read_clock(), result.needs_lease)
        elif fanout.record_success(attempt, units, read_clock()):
            self._results.append(result)
        self._complete_if_settled()

    def _complete_if_settled(self) -> None:
        fanout = self._fanout
        if fanout.failures.keys() - fanout.pending.keys():
            self._fail_search()
        elif not fanout.pending and self._local_plan is None:
            self._complete_search(self._merge_results())

    def _handle_timer(self, now: float) -> None:
        if now >= self._deadline or (not self._fanout.pending and self._local_plan is None):
            self._fail_search()
        else:
            self._timer.schedule(min(self._fanout.send_hedges(now), self._deadline), now)

    def _merge_results(self) -> ShardResult:
        results = self._results
        if len(results) == 1:
            return results[0]
        if failed_result := next((result for result in results if result.failure is not None), None):
            return failed_result
        batch = self._request.batch
        limits, selection = batch.limits, batch.options.selection
        if selection is not None and selection.group_by_case:
            # A case can be in every result. The gateway removes the repetitions before it truncates.
            limits = tuple(limit * len(results) for limit in limits)
        block = merge_hit_blocks([result.block for result in results], limits)
        documents = [document for result in results for document in result.documents]
        if documents:
            hit_ids = {hit[1] for hits in select_hits([block], limits) for hit in hits}
            documents = [document for document in documents if read_document_id(document) in hit_ids]
        if self._request.is_own_site:
            documents = limit_documents([documents])
        return ShardResult(
            self._request.shards,
            block,
            documents,
            is_withheld=results[0].is_withheld,
            skips_private_rows=any(result.skips_private_rows for result in results),
        )

    def _fail_search(self) -> None:
        reason = combine_reasons("incomplete", *self._fanout.failures.values())
        self._complete_search(ShardResult(self._request.shards, failure=reason))

    def _complete_search(self, result: ShardResult) -> None:
        self.cancel()
        self._finish(result)
