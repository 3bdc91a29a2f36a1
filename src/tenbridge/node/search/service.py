"""A node's search methods: what each caller may ask, and what it gets."""

import asyncio
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from tenbridge.audit.log import AuditLog
from tenbridge.background_budget import BackgroundBudget
from tenbridge.clock import read_clock
from tenbridge.config import Consortium
from tenbridge.errors import InvalidRequestError, OverloadedError
from tenbridge.fanout.routing import MIN_SHARD_HEDGE_DELAY_S, create_hedge_policy
from tenbridge.index.hits import clear_hit_rows
from tenbridge.loop_lag import LoopLagMeter
from tenbridge.node.search.auditing import AuditedSearch, record_foreign_batch
from tenbridge.node.search.backups import BackupRequests
from tenbridge.node.search.clock_check import SendReply, StartSearch, start_with_clock_check
from tenbridge.node.search.local import LocalSearcher
from tenbridge.node.search.merging import append_empty_queries
from tenbridge.node.search.readiness import ReadinessMonitor
from tenbridge.node.search.router import DEADLINE_FRACTION, ShardRoutes
from tenbridge.node.search.row_reads import RowReader
from tenbridge.node.state.policy import PolicyService
from tenbridge.node.state.rollout import SiteControl
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.search import (
    GET_SEARCH_COUNTERS,
    HEDGE_TIE,
    PING_SEARCH,
    READ_ROWS,
    SEARCH_SHARDS,
    SEARCH_SHARDS_BULK,
    SEARCH_SITE,
    SEARCH_SITE_BULK,
    CostClass,
    PingReply,
    QueryBatch,
    SearchCounters,
    ShardReply,
    ShardRequest,
    SiteReply,
    SiteRequest,
    Tie,
)
from tenbridge.protocol.versions import Signed
from tenbridge.transport.network import IncomingCall, Network

# Bounds the queue in the sockets, where a request's deadline does not run. Without it, an overloaded node
# answers only requests that their callers have given up (journal/search-path.md).
MAX_REQUESTS_PER_TURN = 128
# Shorter turns save the rest, up to this limit of one turn. So a standing queue is refused, but not the
# backlog of a pause, which drains by itself (journal/bounded-amplification.md).
MAX_BACKLOG_REQUESTS = 4 * MAX_REQUESTS_PER_TURN
# The end of a turn is observed only from this count on, because that costs a further turn.
_WATCHED_REQUEST_COUNT = 16


class SearchService:
    def __init__(
        self,
        network: Network,
        consortium: Consortium,
        shards: LocalShards,
        control: SiteControl,
        site_policy: PolicyService,
        audit: AuditLog,
        budget: BackgroundBudget,
    ) -> None:
        site, max_hedges = consortium.get_site(network.identity.site), consortium.settings.max_hedges
        self._site_name = site.name
        audit.release_context = network.flusher
        self._shards = shards
        self._control = control
        self._site_policy = site_policy
        self._audit = audit
        self._budget = budget
        self._searcher = searcher = LocalSearcher(shards, SearchCounters(), network.flusher)
        self._readiness = ReadinessMonitor(shards)
        self._turn_request_count, self._turn_request_limit = 0, MAX_BACKLOG_REQUESTS
        self._lag_meter = LoopLagMeter()
        self._backups = BackupRequests(network, lambda: searcher.pool.idle_thread_count > 0)
        self._routes = [
            ShardRoutes(
                network, site, searcher, create_hedge_policy(each, max_hedges, MIN_SHARD_HEDGE_DELAY_S)
            )
            for each in CostClass
        ]
        for method in (SEARCH_SITE, SEARCH_SITE_BULK):
            network.register_callback(method, self._receive_site_request)
            network.watch_dropped_calls(method, self._record_dropped_request)
        network.register_callback(SEARCH_SHARDS, self._search_shards)
        network.register_callback(SEARCH_SHARDS_BULK, self._search_shards)
        network.register_callback(
            PING_SEARCH, lambda call, _: call.reply(PingReply(self._readiness.is_catching_up()))
        )
        network.register_callback(READ_ROWS, RowReader(shards, searcher.row_executor, site.name).start_read)
        network.register_callback(GET_SEARCH_COUNTERS, lambda call, _: call.reply(searcher.counters))

    def _count_request(self) -> None:
        self._turn_request_count += 1
        if self._turn_request_count == _WATCHED_REQUEST_COUNT:
            asyncio.get_running_loop().call_soon(self._reset_request_count)
        elif self._turn_request_count > self._turn_request_limit:
            raise OverloadedError(f"more than {self._turn_request_limit} searches waited for the event loop")

    def _reset_request_count(self) -> None:
        saved_count = max(self._turn_request_limit - self._turn_request_count, 0)
        self._turn_request_limit = min(saved_count + MAX_REQUESTS_PER_TURN, MAX_BACKLOG_REQUESTS)
        self._turn_request_count = 0

    def _receive_site_request(self, call: IncomingCall, request: SiteRequest) -> None:
        try:
            self._count_request()
        except OverloadedError:
            self._record_dropped_request(call, request)
            raise
        batch = request.batch
        query_count = len(batch.limits)
        lengths = {len(batch.identifiers), len(batch.possible_identifiers), len(batch.scored_terms)}
        if lengths - {0, query_count} or len(batch.vectors) % (query_count or 1):
            self._record_dropped_request(call, request)
            raise InvalidRequestError(
                f"vectors, identifiers or scored_terms does not fit query_count={query_count}"
            )
        if request.record is not None:
            self._control.offer_record(request.record)
        routes = self._routes[batch.classify_cost()]
        if request.tie is not None and request.tie.is_backup:
            start = partial(self._search_site, call, request, routes)
            on_drop = partial(self._record_dropped_request, call, request)
            # The partner cancels the backup with its reply, which waits for an audit record.
            delay_s = routes.estimate_hedge_time(batch) + self._audit.estimate_flush_time(request.is_urgent)
            self._backups.hold_backup(call, request.tie, delay_s, start, on_drop)
        else:
            self._search_site(call, request, routes)

    def _search_site(self, call: IncomingCall, request: SiteRequest, routes: ShardRoutes) -> None:
        # Text never leaves the site (P9). The certificate decides this, not the request.
        # A refused member's version probes are still answered, because its P5 depends on them.
        batch = request.batch
        if batch.limits and call.caller.site != self._site_name:
            self._search_for_member(call, request, routes)
            return
        send_reply = partial(self._send_reply, call, request, 0)
        if batch.options.checks_readiness and self._is_refusing(call.caller.site):
            call.on_cancel = self._send_refusal(call, request, send_reply)
        else:
            start = partial(self._start_search, call, request, routes, batch, None)
            self._start_own_search(call, batch, start, send_reply)

    def _start_own_search(
        self, call: IncomingCall, batch: QueryBatch, start: StartSearch, send_reply: SendReply
    ) -> None:
        if batch.limits:
            start_with_clock_check(self._shards, call, start, send_reply)
        else:
            call.on_cancel = start(send_reply)

    def _search_for_member(self, call: IncomingCall, request: SiteRequest, routes: ShardRoutes) -> None:
        # A batch that cannot be recorded uses none of the quota.
        self._audit.admit_request()
        batch, admitted_count = request.batch, self._site_policy.admit_queries(call.caller.site, request)
        refused_count = len(batch.limits) - admitted_count
        send_reply = partial(self._send_reply, call, request, refused_count)
        search = AuditedSearch(self._audit, call, request, admitted_count, send_reply)
        try:
            if admitted_count:
                batch = batch.slice_queries(0, admitted_count) if refused_count else batch
                revision = self._shards.policy.revision
                stop = self._start_search(call, request, routes, batch, revision, search.send_reply)
            else:
                stop = self._send_refusal(call, request, search.send_reply)
        except Exception:
            search.cancel()
            raise
        call.on_cancel = stop and partial(search.cancel, stop)

    def _start_search(
        self,
        call: IncomingCall,
        request: SiteRequest,
        routes: ShardRoutes,
        batch: QueryBatch,
        policy_revision: int | None,
        send_reply: Callable[[ShardReply], None],
    ) -> Callable[[], object] | None:
        is_hedge = request.tie is not None and (request.tie.is_backup or request.tie == HEDGE_TIE)
        shard_request = ShardRequest(batch, (), call.caller.site, policy_revision, is_hedge)
        now = read_clock()
        deadline = now + DEADLINE_FRACTION * (call.deadline - now)
        on_progress = partial(self._report_progress, call, request.tie)
        return routes.start_search(shard_request, deadline, send_reply, now, on_progress)

    def _report_progress(self, call: IncomingCall, tie: Tie | None) -> None:
        """A hedge or backup would only repeat a scan that is slow because of its queries."""
        call.report_progress()
        if tie is not None and not tie.is_backup:
            self._backups.cancel_backup(call, tie)

    def _send_refusal(
        self, call: IncomingCall, request: SiteRequest, send_reply: Callable[[ShardReply], None]
    ) -> Callable[[], object] | None:
        now = read_clock()
        return self._site_policy.confirm_refusal(
            call.caller.site,
            request,
            now + DEADLINE_FRACTION * (call.deadline - now),
            lambda failure: send_reply(ShardReply(failure=failure)),
        )

    def _record_dropped_request(self, call: IncomingCall, request: SiteRequest) -> None:
        if request.batch.limits and call.caller.site != self._site_name:
            record_foreign_batch(self._audit, call, request, admitted_count=0)

    def _search_shards(self, call: IncomingCall, request: ShardRequest) -> None:
        self._count_request()
        if not request.shards or not self._shards.replicas.keys() >= set(request.shards):
            raise InvalidRequestError(f"this node does not host shards={request.shards}")
        start = partial(self._searcher.start_search, request, call.deadline)
        if request.policy_revision is None:
            self._start_own_search(call, request.batch, start, call.reply)
        else:
            call.on_cancel = start(call.reply)

    def _find_newer_record(self, request: SiteRequest) -> Signed | None:
        """The gateway's site may have missed a change of the members, which keeps the active version."""
        record, sequence = self._shards.record, request.record_sequence
        if record is None or sequence is None or record.active.version != request.batch.version:
            return None
        return self._shards.signed_record if record.sequence > sequence else None

    def _is_refusing(self, site: str) -> bool:
        policy = self._shards.policy
        return policy.closed_reason is not None if site == self._site_name else not policy.is_serving(site)

    def _send_reply(
        self, call: IncomingCall, request: SiteRequest, refused_count: int, result: ShardReply
    ) -> None:
        if not call.is_open:
            return
        checks_readiness = request.batch.options.checks_readiness
        is_foreign = call.caller.site != self._site_name
        if result.hits.has_lost_data or (checks_readiness and self._shards.policy.closed_reason):
            result = ShardReply(queue_delay_s=result.queue_delay_s, failure="refused")
        elif (checks_readiness or result.hits.block) and is_foreign and not self._audit.is_writable:
            result = ShardReply(queue_delay_s=result.queue_delay_s, failure="incomplete")
        hits, record = result.hits, self._shards.record
        if hits.block and refused_count:
            hits = append_empty_queries(hits, refused_count)
        if hits.block and is_foreign:
            withholds_terms = not self._shards.policy.release_matched_terms
            hits = replace(
                hits,
                block=clear_hit_rows(hits.block, withholds_terms),
                identifier_block=hits.identifier_block
                and clear_hit_rows(hits.identifier_block, withholds_terms),
                withholds_matched_terms=withholds_terms,
            )
        lag_s = self._lag_meter.read_lag(read_clock())
        queue_delay_s = result.queue_delay_s + lag_s
        if request.batch.limits:
            self._budget.record_search()
        reply = SiteReply(
            0 if record is None else record.active.version,
            hits,
            result.failure,
            result.record or self._find_newer_record(request),
            queue_delay_s,
            self._readiness.is_catching_up(),
            refused_count,
            self._lag_meter.backlog_s,
        )
        call.reply(reply)
        is_final = result.failure in (None, "limit_exceeded")
        if request.tie is not None and not request.tie.is_backup and is_final:
            self._backups.cancel_backup(call, request.tie)
