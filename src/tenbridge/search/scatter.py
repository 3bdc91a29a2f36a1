"""The gateway's level of the scatter-gather: one batch, the same bytes to one node of every member site."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain

import msgspec
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError, TenbridgeError
from tenbridge.index.hits import check_hit_block, find_hit_rows, select_hits
from tenbridge.protocol.api import Coverage, MissingReason, MissingSite
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import SEARCH_SITE, QueryBatch, SearchOptions, SiteReply, SiteRequest
from tenbridge.protocol.versions import RolloutRecord, Signed
from tenbridge.search.document_fetch import FETCH_GRACE_S, DocumentFetch
from tenbridge.search.driver import FanoutTimer
from tenbridge.search.hedging import Attempt, AttemptKind, Fanout, classify_error, combine_reasons
from tenbridge.search.metrics import SearchMetrics
from tenbridge.search.routing import Target
from tenbridge.search.sites import SiteRoutes
from tenbridge.search.versions import VersionTracker
from tenbridge.transport.flushing import Flusher

logger = logging.getLogger(__name__)

# A site that answers nothing for this multiple of `failover_silence_s` is unresponsive until it succeeds.
OVERDUE_FACTOR = 2
# The share of its timeout that a query spends on unresponsive sites, if they cannot change its success.
GRACE_FRACTION = 0.1
# Among fewer sites, so many own hits survive the merge that a second request would save little reading.
MIN_SITES_FOR_LATE_DOCUMENTS = 3
# With less time, the margin between a partial answer and the client's deadline is too short for that request.
MIN_LATE_DOCUMENTS_TIMEOUT_S = 0.8
# From then on, a waiter that `ends_early` does not wait for the sites beyond the minimum coverage.
EARLY_END_DELAY_S = 0.1

_encode = msgspec.msgpack.Encoder().encode

# (index into `Outcome.covered_sites`, id, score)
RankedId = tuple[int, str, float]


@dataclass(slots=True)
class Outcome:
    """`hits` holds a list for each query of the batch. `documents` is keyed by site and id.

    `missing_probes` are the sites outside a site filter that have not confirmed the version. All other
    fields describe the searched sites. `deadline` is the batch's latest.
    """

    record: RolloutRecord
    hits: list[list[RankedId]]
    covered_sites: list[str]
    documents: dict[str, dict[str, Document]]
    own_block: bytes
    coverage: Coverage
    missing_sites: list[MissingSite]
    missing_probes: list[MissingSite]
    withheld_sites: list[str]
    deadline: float
    # Shared by the batch's queries that lack a document of the own site.
    document_fetch: DocumentFetch | None = None

    def find_omitted_ids(self, own_site: str, hits: Iterable[RankedId]) -> set[str]:
        """Return the ids of those `hits` of the own site whose documents are absent."""
        if not self.own_block:
            return set()
        own_index, documents = self.covered_sites.index(own_site), self.documents.get(own_site, ())
        return {hit[1] for hit in hits if hit[0] == own_index and hit[1] not in documents}

    def start_document_fetch(self, routes: SiteRoutes, own_site: str) -> DocumentFetch | None:
        """Start reading the documents that the own site's hits lack, unless none does."""
        if self.document_fetch is None and (ids := self.find_omitted_ids(own_site, chain(*self.hits))):
            rows, documents = find_hit_rows(self.own_block, ids), self.documents.setdefault(own_site, {})
            self.document_fetch = DocumentFetch(routes, rows, documents, self.deadline + FETCH_GRACE_S)
        return self.document_fetch


@dataclass(frozen=True, slots=True)
class Waiter:
    """One query of a batch. `future` gets the outcome and `index`, or None if the version is superseded.

    `limit` is the length of its merged list, which may exceed the batch's limit for each site.
    `ends_early` tells from a preliminary list that the caller has no use for the remaining sites' hits.
    """

    index: int
    limit: int
    required_site_count: int
    deadline: float
    future: "asyncio.Future[tuple[Outcome, int] | None]"
    needs_documents: bool = False
    ends_early: Callable[[list[RankedId]], bool] | None = None


@dataclass(frozen=True, slots=True)
class ScatterContext:
    own_site: str
    routes: SiteRoutes
    versions: VersionTracker
    metrics: SearchMetrics
    max_shard_count: int
    flusher: Flusher


def create_probe(record: RolloutRecord) -> QueryBatch:
    return QueryBatch(record.active.version, record.active.sha256, b"", (), SearchOptions())


class Scatter:
    """Answers each waiter when every site is settled, or at the waiter's deadline with what has arrived.

    `report_covered` gets the time at which the minimum coverage was reached, so that a few slow sites do
    not count as overload. At a deadline that passes for lack of capacity, it gets that time as a lower bound.

    Members outside `searched_sites` get a version probe, because P5 needs `record.required` sites to confirm
    the version of every response.

    Most first attempts of an untimed batch simply succeed, so `Fanout` gets only those that fail or are late.
    """

    def __init__(
        self,
        context: ScatterContext,
        record: RolloutRecord,
        batch: QueryBatch,
        waiters: Sequence[Waiter],
        report_covered: Callable[[float], None] | None = None,
        origins: bytes = b"",
        searched_sites: frozenset[str] | None = None,
    ) -> None:
        self._context = context
        self._start_time = read_clock()
        self._record = record
        self._batch = batch
        self._waiters = waiters
        self._limits = list(batch.limits)
        for waiter in waiters if batch.limits else ():
            self._limits[waiter.index] = waiter.limit
        self._checked_reply_count = record.required - 1
        self._document_fetch: DocumentFetch | None = None
        self._report_covered = report_covered
        self._sites = sorted(record.members)
        self._probed_units: frozenset[int] = frozenset(
            ()
            if searched_sites is None
            else (unit for unit, site in enumerate(self._sites) if site not in searched_sites)
        )
        omits_documents = (
            batch.options.selection is None
            and len(self._sites) - len(self._probed_units) >= MIN_SITES_FOR_LATE_DOCUMENTS
            and min(waiter.deadline for waiter in waiters) - self._start_time >= MIN_LATE_DOCUMENTS_TIMEOUT_S
            and not any(waiter.needs_documents for waiter in waiters)
        )
        self._request = SiteRequest(batch, None, origins, omits_documents)
        self._body = _encode(self._request)
        self._body_with_record: bytes | None = None
        self._replies: dict[int, SiteReply] = {}
        self._timeout_s = max(waiter.deadline for waiter in waiters) - self._start_time
        routes = context.routes
        self._timer = FanoutTimer(self._handle_timer, routes.pacer.reader.read_sockets)
        self._is_ordinary = bool(batch.limits) and batch.options == SearchOptions() and searched_sites is None
        self._is_timed = routes.pacer.open_batch(self._is_ordinary)
        self._is_stopped = False
        self._routes = list(map(routes.get_route, self._sites))
        self._fanout = Fanout(
            self._routes,
            routes.policy,
            self,
            len(batch.limits),
            routes.advance_rotation(len(batch.limits)),
            self._is_timed,
        )
        # The target and call id of each open first attempt, until it moves to `_first_attempts`.
        self._untracked_calls: dict[int, tuple[Target, int]] = {}
        self._first_attempts: dict[int, Attempt] = {}

    def start(self) -> None:
        context, now = self._context, self._start_time
        routes, targets = context.routes, self._fanout.select_targets(now)
        site_versions = map(context.versions.site_versions.get, self._sites)
        is_uniform = not self._probed_units and set(site_versions) == {self._batch.version}
        peers, handle_reply = routes.peers, self._handle_first_reply
        with context.flusher:
            for unit, target in targets.items():
                body = self._body if is_uniform else self._create_body(unit)
                call_id = peers[target.name].start_call(
                    SEARCH_SITE, body, self._timeout_s, partial(handle_reply, unit), self._is_timed
                )
                self._untracked_calls[unit] = (target, call_id)
        context.metrics.batches.inc()
        context.metrics.site_requests.inc(len(targets))
        delay_s = routes.policy.min_delay_s
        if self._is_timed or not is_uniform:
            self._track_first_attempts()
        else:
            delay_s = max(delay_s, routes.pacer.typical_latency_s + routes.pacer.reader.interval_s)
        self._schedule_timer(now + delay_s, now)

    def _create_body(self, unit: int) -> bytes:
        versions = self._context.versions
        needs_record = versions.site_versions.get(self._sites[unit], 0) < self._batch.version
        if unit in self._probed_units:
            record = versions.signed_record if needs_record else None
            return _encode(SiteRequest(create_probe(self._record), record))
        if not needs_record:
            return self._body
        if self._body_with_record is None:
            self._body_with_record = _encode(replace(self._request, record=versions.signed_record))
        return self._body_with_record

    def _track_first_attempts(self) -> None:
        for unit, (target, call_id) in self._untracked_calls.items():
            self._first_attempts[unit] = self._fanout.adopt_attempt(unit, target, self._start_time, call_id)
        self._untracked_calls.clear()

    def _handle_first_reply(self, unit: int, reply: SiteReply | TenbridgeError) -> None:
        if (
            not self._untracked_calls
            or type(reply) is not SiteReply
            or reply.failure is not None
            or reply.record is not None
            or reply.active_version != self._batch.version
        ):
            self._track_first_attempts()
            self._handle_reply(self._first_attempts[unit], unit, reply)
            return
        del self._untracked_calls[unit]
        self._replies[unit] = reply
        self._routes[unit].last_success_time = now = read_clock()
        if len(self._replies) == self._record.required:
            self._report_coverage(now)
        if not self._untracked_calls:
            self._finish()

    def send_attempt(self, attempt: Attempt) -> None:
        """Send a hedge or a failover."""
        context, unit = self._context, attempt.units[0]
        context.metrics.count_attempt(attempt.kind)
        attempt.call_id = context.routes.peers[attempt.target.name].start_call(
            SEARCH_SITE,
            self._create_body(unit),
            self._start_time + self._timeout_s - attempt.send_time,
            partial(self._handle_reply, attempt, unit),
            self._is_timed,
        )

    def cancel_attempt(self, attempt: Attempt) -> None:
        self._context.routes.peers[attempt.target.name].cancel_call(attempt.call_id)

    def _handle_reply(self, attempt: Attempt, unit: int, reply: SiteReply | TenbridgeError) -> None:
        now = read_clock()
        failure: MissingReason | None
        if isinstance(reply, TenbridgeError):
            failure = classify_error(reply)
        else:
            failure, attempt.target.is_catching_up = reply.failure, reply.is_catching_up
            context, site = self._context, self._sites[unit]
            if reply.active_version != context.versions.site_versions.get(site):
                context.versions.report_site_version(site, reply.active_version)
            if self._is_timed and attempt.kind is AttemptKind.FIRST:
                context.routes.record_utilization(site, reply.utilization)
            if reply.record is not None and self._adopt_superseding_record(reply.record):
                self._resolve_waiters(self._waiters, None)
                self._stop()
                return
            if failure is None and self._fanout.record_success(attempt, (unit,), now):
                self._replies[unit] = reply
                if len(self._replies) == self._record.required:
                    self._report_coverage(now)
        if failure is not None:
            self._fanout.record_failure(attempt, (unit,), failure, now)
        if not self._fanout.pending or (self._probed_units and self._needs_no_pending_site()):
            self._finish()

    def _finish(self) -> None:
        self._answer_waiters(self._waiters)
        self._stop()

    def _report_coverage(self, now: float) -> None:
        if self._report_covered is not None:
            self._report_covered(now)
        if self._is_timed and self._is_ordinary:
            self._context.routes.pacer.record_latency(now - self._start_time)
        if self._request.omits_documents and self._context.routes.pacer.reader.interval_s:
            asyncio.get_running_loop().call_soon(self._fetch_documents_early)

    def _fetch_documents_early(self) -> None:
        """Read them while the last sites answer, whose hits can only displace those of the own site."""
        if not self._is_stopped:
            with contextlib.suppress(CorruptionError):
                self._document_fetch = self._merge_replies().start_document_fetch(
                    self._context.routes, self._context.own_site
                )

    def _needs_no_pending_site(self) -> bool:
        return len(self._replies) >= self._record.required and self._probed_units.issuperset(
            self._fanout.pending
        )

    def _adopt_superseding_record(self, signed: Signed) -> bool:
        try:
            return self._context.versions.adopt_record(signed).active.version > self._batch.version
        except CorruptionError as error:
            logger.warning("a site sent an invalid rollout record: %s", error)
            return False

    def _handle_timer(self, now: float) -> None:
        self._track_first_attempts()
        routes, fanout = self._context.routes, self._fanout
        elapsed_s = now - self._start_time
        overdue_s = OVERDUE_FACTOR * routes.policy.failover_silence_s
        pending_sites = [self._sites[unit] for unit in fanout.pending]
        if elapsed_s >= overdue_s:
            for site in pending_sites:
                if routes.get_route(site).last_success_time < self._start_time:
                    routes.overdue_times[site] = now
        if elapsed_s >= EARLY_END_DELAY_S and len(self._replies) > self._checked_reply_count:
            self._end_waiters_early()
        is_stalled = all(map(routes.is_unresponsive, pending_sites))
        self._answer_waiters([waiter for waiter in self._waiters if self._is_due(waiter, now, is_stalled)])
        self._waiters = [waiter for waiter in self._waiters if not waiter.future.done()]
        # Attempts at unresponsive sites outlive the waiters, because a late success ends that state.
        awaits_recovery = pending_sites and is_stalled and elapsed_s < min(self._timeout_s, 2 * overdue_s)
        if self._waiters or awaits_recovery:
            self._schedule_timer(fanout.send_hedges(now), now)
        else:
            self._stop()

    def _end_waiters_early(self) -> None:
        self._checked_reply_count = len(self._replies)
        if checks := [(each, each.ends_early) for each in self._waiters if each.ends_early]:
            with contextlib.suppress(CorruptionError):
                outcome = self._merge_replies()
                ended = [each for each, ends_early in checks if ends_early(outcome.hits[each.index])]
                self._resolve_waiters(ended, outcome)

    def _is_due(self, waiter: Waiter, now: float, is_stalled: bool) -> bool:
        if now >= waiter.deadline or not self._fanout.pending:
            return True
        depends_on_pending = 0 < waiter.required_site_count - len(self._replies) <= len(self._fanout.pending)
        grace_s = GRACE_FRACTION * (waiter.deadline - self._start_time)
        return is_stalled and not depends_on_pending and now >= self._start_time + grace_s

    def _schedule_timer(self, due_time: float, now: float) -> None:
        self._timer.schedule(min([due_time, *(waiter.deadline for waiter in self._waiters)]), now)

    def _stop(self) -> None:
        if not self._is_stopped:
            self._is_stopped = True
            self._context.routes.pacer.close_batch()
        self._timer.cancel()
        self._fanout.cancel()

    def _answer_waiters(self, waiters: Sequence[Waiter]) -> None:
        if not waiters:
            return
        if self._report_covered is not None and self._is_congested():
            self._report_covered(read_clock())
        try:
            outcome = self._merge_replies()
        except CorruptionError:
            self._drop_corrupt_replies()
            outcome = self._merge_replies()
        self._resolve_waiters(waiters, outcome)

    def _is_congested(self) -> bool:
        """Whether the minimum coverage is missed because of slow nodes, as opposed to silent ones."""
        return len(self._replies) < self._record.required and any(
            not self._replies or attempt.target.link.last_receive_time > self._start_time
            for attempts in self._fanout.pending.values()
            for attempt in attempts
        )

    @staticmethod
    def _resolve_waiters(waiters: Sequence[Waiter], outcome: Outcome | None) -> None:
        for waiter in waiters:
            if not waiter.future.done():
                waiter.future.set_result(None if outcome is None else (outcome, waiter.index))

    def _merge_replies(self) -> Outcome:
        sites, replies, probed_units = self._sites, self._replies, self._probed_units
        limits, selection = self._limits, self._batch.options.selection
        if selection is not None and selection.group_by_case:
            # A site lists a case at most once per shard, so this many hits hold the best k cases.
            limits = [limit * self._context.max_shard_count for limit in limits]
        units = sorted(replies.keys() - probed_units if probed_units else replies)
        covered_sites = [sites[unit] for unit in units]
        hits = select_hits([replies[unit].block for unit in units], limits) if units and limits else []
        documents, withheld_sites, own_block = {}, [], b""
        for unit in units:
            reply = replies[unit]
            if reply.documents:
                documents[sites[unit]] = {each.id: each for each in reply.documents}
            elif reply.is_withheld:
                withheld_sites.append(sites[unit])
        if self._context.own_site in covered_sites:
            own_block = replies[sites.index(self._context.own_site)].block
        if self._document_fetch is not None:
            documents[self._context.own_site] = self._document_fetch.documents
        reasons = dict(self._fanout.failures)
        for unit in self._fanout.pending:
            reasons[unit] = combine_reasons("timeout", reasons.get(unit, "timeout"))
        missing_sites: list[MissingSite] = []
        missing_probes: list[MissingSite] = []
        for unit in sorted(reasons):
            (missing_probes if unit in probed_units else missing_sites).append(
                MissingSite(sites[unit], reasons[unit])
            )
        searched_count = len(sites) - len(probed_units)
        return Outcome(
            self._record,
            hits,
            covered_sites,
            documents,
            own_block,
            Coverage(len(units) / searched_count, len(units), searched_count),
            missing_sites,
            missing_probes,
            withheld_sites,
            self._start_time + self._timeout_s,
            self._document_fetch,
        )

    def _drop_corrupt_replies(self) -> None:
        for unit in self._replies.keys() - self._probed_units:
            try:
                check_hit_block(self._replies[unit].block, len(self._batch.limits))
            except CorruptionError as error:
                logger.warning("site=%s sent a malformed hit block: %s", self._sites[unit], error)
                del self._replies[unit]
                self._fanout.failures[unit] = "incomplete"
