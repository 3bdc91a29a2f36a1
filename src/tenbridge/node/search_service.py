"""A node's search methods."""

import time
from collections import Counter
from functools import partial
from typing import cast

import numpy as np
from msgspec.structs import replace

from tenbridge.audit.log import AuditLog
from tenbridge.config import Consortium
from tenbridge.errors import InvalidRequestError, OverloadedError
from tenbridge.node.control import SiteControl
from tenbridge.node.hit_documents import answer_row_read
from tenbridge.node.lease_queue import LeaseWaitQueue
from tenbridge.node.policy import PolicyService
from tenbridge.node.search_local import LocalSearcher
from tenbridge.node.search_merging import MergedSearch, SearchMerger
from tenbridge.node.search_pacing import SearchPacer
from tenbridge.node.search_readiness import ReadinessMonitor
from tenbridge.node.search_router import (
    MIN_LOCAL_HEDGE_DELAY_S,
    MIN_SHARD_HEDGE_DELAY_S,
    RouterContext,
    ShardRoutes,
    SiteSearch,
)
from tenbridge.node.shards import LocalShards
from tenbridge.node.utilization import UtilizationMeter
from tenbridge.protocol.audit import ServedBatch
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import (
    GET_SEARCH_COUNTERS,
    PING_SEARCH,
    READ_ROWS,
    SEARCH_GROUP,
    SEARCH_SHARDS,
    SEARCH_SITE,
    PingReply,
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
from tenbridge.transport.server import translate_error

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
        self._flusher = network.flusher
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
        self._readiness = ReadinessMonitor(shards)
        self._lease_queue = LeaseWaitQueue(shards, tasks)
        self._routed_counts: Counter[str] = Counter()
        self._merger = SearchMerger(self._start_search)
        self._pacer = SearchPacer(network.paced_reader)
        self._has_private_rows = False
        self._contexts: dict[bool, RouterContext] = {}
        is_mirror = len(self._local_shards) == site.shard_count
        min_delay_s = MIN_LOCAL_HEDGE_DELAY_S if is_mirror else MIN_SHARD_HEDGE_DELAY_S
        for exact in (False, True):
            policy = create_hedge_policy(consortium.settings.max_hedges, min_delay_s, exact)
            routes = ShardRoutes(network, site, policy)
            self._contexts[exact] = RouterContext(network, routes, self._searcher, self._counters, tasks)
        routes = ShardRoutes(network, site, create_hedge_policy(0, min_delay_s, False))
        self._group_context = RouterContext(network, routes, self._searcher, self._counters, tasks)
        network.register_callback(SEARCH_SITE, self._search_site)
        network.register_callback(SEARCH_GROUP, partial(self._search_site, is_group=True))
        network.register_callback(SEARCH_SHARDS, self._search_shards)
        network.register_callback(READ_ROWS, partial(answer_row_read, shards))
        network.register_callback(
            PING_SEARCH, lambda call, _: call.reply(PingReply(self._readiness.is_catching_up()))
        )
        network.register_callback(GET_SEARCH_COUNTERS, lambda call, _: call.reply(self._counters))

    def _search_site(self, call: IncomingCall, site_request: SiteRequest, is_group: bool = False) -> None:
        batch = site_request.batch
        if batch.floors:
            raise InvalidRequestError("floors must be empty in a gateway's batch")
        if site_request.record is not None:
            self._control.offer_record(site_request.record)
        # Shard 0 alone decides whether the site has retired a version, so a version probe asks only it.
        shards = (self._local_shards if is_group else self._all_shards) if batch.limits else [0]
        # Text never leaves the site (P9). The certificate decides this, not the request.
        is_own_site = bool(batch.limits) and call.caller.site == self._site_name
        # A refused member's version probes are still answered, because its P5 depends on them.
        is_foreign = bool(batch.limits) and not is_own_site
        if is_foreign and not self._admit_foreign_batch(call.caller, site_request):
            call.reply(SiteReply(self._get_active_version(), failure="refused"))
            return
        if (routed_count := self._routed_counts[call.caller.site]) >= MAX_ROUTED_BATCHES_PER_SITE:
            raise OverloadedError(f"site={call.caller.site} has {routed_count} batches in progress")
        policy = self._shards.policy
        omits_documents = is_own_site and site_request.omits_documents
        if (
            omits_documents
            and self._pacer.interval_s
            and not (self._has_private_rows or policy.released_fields)
        ):
            # The other sites' next scan gives the same hits, unless its result says otherwise.
            request = ShardRequest(batch, shards, False, policy_revision=policy.revision)
            self._merger.add_request(call, request, self._pacer.interval_s)
            return
        revision = policy.revision if is_foreign else None
        request = ShardRequest(batch, shards, is_own_site, False, False, revision, omits_documents)
        self._merger.add_request(call, request)

    def _start_search(self, search: MergedSearch) -> None:
        if search.request.policy_revision is not None:
            callers = [call.caller.name for call, _ in search.members]
            self._pacer.record_batches(callers, self._searcher.seconds_per_query)
        self._try_search(search)

    def _try_search(self, search: MergedSearch) -> None:
        try:
            self._searcher.loop_load.admit_search()
            self._route_search(search)
        except Exception as error:
            if isinstance(error, InvalidRequestError) and len(search.members) > 1:
                self._search_separately(search)
            else:
                search.fail(translate_error(SEARCH_SITE.name, error))

    def _search_separately(self, search: MergedSearch) -> None:
        """One member's batch must not fail the others."""
        for member in search.members:
            self._try_search(MergedSearch([member]))

    def _route_search(self, search: MergedSearch) -> None:
        """Scan the local shards if they can serve now, and fan out over the rest."""
        request = search.request
        batch, shards = request.batch, request.shards
        context = self._contexts[batch.options.exact]
        if batch.limits and len(shards) < len(self._all_shards) and not batch.options.exact:
            context = self._group_context
        local_shards = self._local_shards
        stalled_shards = self._searcher.draw_stalls(local_shards) if batch.limits else ()
        if stalled_shards:
            local_shards = [shard for shard in local_shards if shard not in stalled_shards]
        plan = self._searcher.find_ready_plan(request, local_shards)
        if plan is not None:
            context.routes.inline_query_count += len(batch.limits)
        elif self._lease_queue.hold_call(search, partial(self._try_search, search)):
            return
        if plan is not None and len(local_shards) == len(shards):
            if cancel_scan := self._searcher.start_scan(request, plan, partial(self._send_replies, search)):
                search.watch_cancellation(cancel_scan)
            return
        self._check_vectors(batch)
        if plan is not None:
            request = replace(request, shards=[shard for shard in shards if shard not in local_shards])
        calling_sites = [call.caller.site for call, _ in search.members]

        def release_counts() -> None:
            # A member that is searched again after the result can still be cancelled.
            self._routed_counts.subtract(calling_sites)
            calling_sites.clear()

        def finish_search(result: ShardResult) -> None:
            release_counts()
            self._send_replies(search, result)

        def cancel_search() -> None:
            release_counts()
            site_search.cancel()

        site_search = SiteSearch(context, request, stalled_shards, plan, search.deadline, finish_search)
        self._routed_counts.update(calling_sites)
        search.watch_cancellation(cancel_search)
        site_search.start()

    def _admit_foreign_batch(self, caller: Identity, request: SiteRequest) -> bool:
        # A well-formed batch has at most one identifier row per query. Further rows must not be free.
        row_count = len(request.batch.limits)
        query_count = max(row_count - len(request.batch.identifiers), (row_count + 1) // 2)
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

    def _get_active_version(self) -> int:
        record = self._shards.record
        return 0 if record is None else record.active.version

    def _send_replies(self, search: MergedSearch, result: ShardResult) -> None:
        failure, request = result.failure, search.request
        # Identifiers need the term index, which the other members may not.
        is_partly_valid = failure == "refused" or (failure == "incomplete" and request.batch.identifiers)
        if is_partly_valid and len(search.members) > 1:
            self._search_separately(search)
            return
        if request.policy_revision is not None and failure is None:
            self._has_private_rows = result.skips_private_rows
        version = self._get_active_version()
        utilization = self._meter.read_utilization(self._pacer.is_merging)
        is_catching_up = self._readiness.is_catching_up()
        repeated_members = []
        with self._flusher:
            for member, block, documents in search.split_result(
                result.block, result.documents, self._site_name
            ):
                if request.policy_revision is not None and member.call.caller.site == self._site_name:
                    if result.skips_private_rows:
                        repeated_members.append(member)
                        continue
                    documents = []
                member.call.reply(
                    SiteReply(
                        version,
                        block,
                        cast("list[Document]", documents),
                        failure,
                        result.record,
                        result.is_withheld,
                        utilization,
                        is_catching_up,
                    )
                )
        for call, shared_request in repeated_members:
            own_request = ShardRequest(shared_request.batch, request.shards, True, omits_documents=True)
            self._merger.add_request(call, own_request)
