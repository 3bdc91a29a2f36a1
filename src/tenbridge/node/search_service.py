"""A node's search methods."""

import time
from functools import partial

import numpy as np
from msgspec.structs import replace

from tenbridge.audit.log import AuditLog
from tenbridge.config import Consortium
from tenbridge.errors import InvalidRequestError, OverloadedError
from tenbridge.index.hits import clear_hit_rows
from tenbridge.node.control import SiteControl
from tenbridge.node.lease_queue import LeaseWaitQueue
from tenbridge.node.policy import PolicyService
from tenbridge.node.search_local import LocalSearcher
from tenbridge.node.search_router import MIN_SHARD_HEDGE_DELAY_S, RouterContext, ShardRoutes, SiteSearch
from tenbridge.node.shards import LocalShards
from tenbridge.node.utilization import UtilizationMeter
from tenbridge.protocol.audit import ServedBatch
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.search import (
    GET_SEARCH_COUNTERS,
    PING_SEARCH,
    SEARCH_SHARDS,
    SEARCH_SITE,
    QueryBatch,
    SearchCounters,
    ShardRequest,
    ShardResult,
    SiteReply,
    SiteRequest,
)
from tenbridge.search.routing import create_hedge_policy
from tenbridge.service import TaskSet
from tenbridge.transport.network import IncomingCall, Network

# The limit is per calling site, so that one busy site cannot starve the others.
MAX_ROUTED_BATCHES_PER_SITE = 512


class SearchService:
    def __init__(
        self,
        network: Network,
        consortium: Consortium,
        shards: LocalShards,
        control: SiteControl,
        site_policy: PolicyService,
        audit: AuditLog,
    ) -> None:
        site = consortium.get_site(network.identity.site)
        self._site_name = site.name
        self._shards = shards
        self._control = control
        self._site_policy = site_policy
        self._audit = audit
        self._all_shards = list(range(site.shard_count))
        self._local_shards = sorted(shards.replicas)
        self._counters = SearchCounters()
        self._searcher = LocalSearcher(shards, self._counters)
        # Every task belongs to an incoming call, and is cancelled when that call's connection closes.
        tasks = TaskSet()
        self._meter = UtilizationMeter()
        self._lease_queue = LeaseWaitQueue(shards, tasks)
        self._routed_calls: dict[str, set[IncomingCall]] = {}
        self._contexts: dict[bool, RouterContext] = {}
        for exact in (False, True):
            policy = create_hedge_policy(consortium.settings.max_hedges, MIN_SHARD_HEDGE_DELAY_S, exact)
            routes = ShardRoutes(network, site, policy)
            self._contexts[exact] = RouterContext(network, routes, self._searcher, self._counters, tasks)
        network.register_callback(SEARCH_SITE, self._search_site)
        network.register_callback(SEARCH_SHARDS, self._search_shards)
        network.register_callback(PING_SEARCH, lambda call, _: call.reply(Empty()))
        network.register_callback(GET_SEARCH_COUNTERS, lambda call, _: call.reply(self._counters))

    def _search_site(self, call: IncomingCall, site_request: SiteRequest) -> None:
        self._searcher.loop_load.admit_search()
        batch = site_request.batch
        if site_request.record is not None:
            self._control.offer_record(site_request.record)
        # Shard 0 alone decides whether the site has retired a version, so a version probe asks only it.
        shards = self._all_shards if batch.limits else [0]
        # Text never leaves the site (P9). The certificate decides this, not the request.
        with_documents = bool(batch.limits) and call.caller.site == self._site_name
        # A refused member's version probes are still answered, because its P5 depends on them.
        is_foreign = bool(batch.limits) and not with_documents
        if is_foreign and not self._admit_foreign_batch(call.caller, site_request):
            self._send_reply(call, ShardResult(shards, failure="refused"))
            return
        revision = self._shards.policy.revision if is_foreign else None
        self._route_search(call, ShardRequest(batch, shards, with_documents, policy_revision=revision))

    def _route_search(self, call: IncomingCall, request: ShardRequest) -> None:
        """Scan the local shards if they can serve now, and fan out over the rest."""
        batch, shards = request.batch, request.shards
        context = self._contexts[batch.options.exact]
        local_shards = self._local_shards
        stalled_shards = self._searcher.draw_stalls(local_shards) if batch.limits else ()
        if stalled_shards:
            local_shards = [shard for shard in local_shards if shard not in stalled_shards]
        plan = self._searcher.find_ready_plan(request, local_shards)
        if plan is not None:
            context.routes.inline_query_count += len(batch.limits)
        elif self._lease_queue.hold_call(call, partial(self._route_search, call, request)):
            return
        if plan is not None and len(local_shards) == len(shards):
            call.on_cancel = self._searcher.start_scan(request, plan, partial(self._send_reply, call))
            return
        self._check_vectors(batch)
        if plan is not None:
            request = replace(request, shards=[shard for shard in shards if shard not in local_shards])

        routed_calls = self._routed_calls.setdefault(call.caller.site, set())
        if len(routed_calls) >= MAX_ROUTED_BATCHES_PER_SITE:
            raise OverloadedError(f"site={call.caller.site} has {len(routed_calls)} batches in progress")

        def finish_search(result: ShardResult) -> None:
            routed_calls.discard(call)
            self._send_reply(call, result)

        def cancel_search() -> None:
            routed_calls.discard(call)
            search.cancel()

        search = SiteSearch(context, request, stalled_shards, plan, call.deadline, finish_search)
        routed_calls.add(call)
        call.on_cancel = cancel_search
        search.start()

    def _admit_foreign_batch(self, caller: Identity, request: SiteRequest) -> bool:
        # A well-formed batch has at most one identifier row per query. Further rows must not be free.
        query_count = max(request.batch.query_count, (len(request.batch.limits) + 1) // 2)
        is_admitted = self._site_policy.admit_queries(caller.site, query_count)
        self._audit.add_record(
            ServedBatch(time.time(), caller.site, caller.name, is_admitted, query_count, request.origins)
        )
        return is_admitted

    def _search_shards(self, call: IncomingCall, request: ShardRequest) -> None:
        if not self._shards.replicas.keys() >= set(request.shards):
            raise InvalidRequestError(f"this node does not host all of shards={request.shards}")
        self._searcher.loop_load.admit_search()
        stalled_shards = self._searcher.draw_stalls(request.shards)
        if not stalled_shards and (plan := self._searcher.find_ready_plan(request, request.shards)):
            call.on_cancel = self._searcher.start_scan(request, plan, lambda result: call.reply([result]))
            return
        if self._lease_queue.hold_call(call, partial(self._search_shards, call, request)):
            return

        async def collect_results() -> list[ShardResult]:
            results: list[ShardResult] = []
            await self._searcher.search(request, stalled_shards, results.append)
            return results

        call.answer_in_task(collect_results)

    def _check_vectors(self, batch: QueryBatch) -> None:
        record = self._shards.record
        for model in record.models if record is not None else ():
            if model.sha256 == batch.sha256 and len(batch.vectors) != 4 * model.dimension * len(batch.limits):
                raise InvalidRequestError(
                    f"vectors has {len(batch.vectors)} bytes for query_count={len(batch.limits)} "
                    f"and dimension={model.dimension}"
                )
        if not np.isfinite(np.frombuffer(batch.vectors, np.float32, len(batch.vectors) // 4)).all():
            raise InvalidRequestError("vectors holds a value that is not finite")

    def _send_reply(self, call: IncomingCall, result: ShardResult) -> None:
        record = self._shards.record
        active_version = 0 if record is None else record.active.version
        is_foreign = call.caller.site != self._site_name
        call.reply(
            SiteReply(
                active_version,
                clear_hit_rows(result.block) if is_foreign and result.block else result.block,
                result.documents,
                result.failure,
                result.record,
                result.is_withheld,
                self._meter.read_utilization(),
            )
        )
