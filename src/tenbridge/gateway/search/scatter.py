"""The gateway's level of the scatter-gather: one batch, to one node of every member site."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError
from tenbridge.fanout.flat import FlatFanout
from tenbridge.fanout.routing import Route, Target
from tenbridge.fanout.state import Attempt, Subrequest, combine_failures
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.outcome import Outcome, SiteResults
from tenbridge.gateway.search.sites import SiteRoutes
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.search import (
    SEARCH_SITE,
    SEARCH_SITE_BULK,
    QueryBatch,
    SearchOptions,
    SiteReply,
    SiteRequest,
    Tie,
)
from tenbridge.protocol.versions import RolloutRecord, Signed

logger = logging.getLogger(__name__)

# A site that answers nothing for this multiple of `receive_timeout_s` is unresponsive until it succeeds.
OVERDUE_FACTOR = 2
# The share of its timeout that a batch spends on unresponsive sites, if they cannot change its success.
UNRESPONSIVE_TIMEOUT_FRACTION = 0.1
# That applies only once some search has waited for the site for this share of the batch's timeout.
# It is below the share after which a site's router reports a silent shard.
OVERDUE_TIMEOUT_FRACTION = 0.75
# The turns of the event loop from a batch's deadline until its responses have their audit record.
RESPONSE_TURN_COUNT = 8


@dataclass(frozen=True, slots=True)
class ScatterContext:
    routes: SiteRoutes
    versions: VersionTracker
    metrics: SearchMetrics
    short_routes: SiteRoutes


def _get_search_rules(record: RolloutRecord) -> tuple[object, ...]:
    return record.active, record.members, record.required, record.confirmation_count, record.closure_revisions


def create_probe(record: RolloutRecord, checks_readiness: bool = False) -> QueryBatch:
    options = SearchOptions(checks_readiness=checks_readiness)
    return QueryBatch(record.active.version, record.active.sha256, b"", (), options)


class Scatter(FlatFanout[SiteReply]):
    """Members outside `searched_sites` get a version probe, because P5 needs their confirmations.

    `required_count` of the searched sites must answer.
    """

    def __init__(
        self,
        context: ScatterContext,
        record: RolloutRecord,
        request: SiteRequest,
        searched_sites: frozenset[str] | None,
        required_count: int,
        deadline: float,
    ) -> None:
        routes = context.routes
        relative_cost = routes.cost_meter.compute_relative_cost(sum(request.batch.limits))
        method = SEARCH_SITE_BULK if request.batch.options.is_bulk else SEARCH_SITE
        super().__init__(routes.network, method, relative_cost, deadline)
        self._context = context
        self._record = record
        self._request = request
        self._searched_sites = searched_sites
        self._required_count = required_count
        self._result: asyncio.Future[Outcome | None] = asyncio.get_running_loop().create_future()
        self.replies: dict[str, SiteReply] = {}
        self._reply_event: asyncio.Event | None = None
        self._closure_revisions = dict(record.closure_revisions)
        self._bodies: dict[tuple[bool, bool, int, bool], bytes] = {}
        self._urgent_round_trip_s = math.inf
        self._is_superseded = False
        # They replace the request's batch at some sites.
        self.site_batches: dict[str, QueryBatch] = {}
        timeout_s = deadline - self.start_time
        self.unresponsive_deadline = self.start_time + UNRESPONSIVE_TIMEOUT_FRACTION * timeout_s
        self._overdue_wait_s = OVERDUE_TIMEOUT_FRACTION * timeout_s

    def send_requests(self, sends_backups: bool = True) -> "asyncio.Future[Outcome | None]":
        """The result is what has arrived when every site is settled, or at the deadline.

        It is None if the version, the members or their quorums are superseded.
        """
        routes, metrics = self._context.routes, self._context.metrics
        routes.update_distances(self.start_time)
        if sends_backups:
            self._urgent_round_trip_s = routes.urgent_round_trip_s
        with routes.network.flusher:
            backup_count = self.start_calls(
                self._iterate_routes(), routes.backup_round_trip_s if sends_backups else math.inf
            )
        metrics.batches.inc()
        metrics.site_requests.inc(len(self.first_calls))
        metrics.site_backups.inc(backup_count)
        return self._result

    def _iterate_routes(self) -> Iterator[tuple[str, Route]]:
        """The farthest sites set the latency, so their requests leave before the others are encoded.

        A write after each site would cost more: writes that follow each other share the receiver's wake-up.
        """
        routes = self._context.routes
        urgent_routes, other_routes = routes.list_farthest_first(self._record.members)
        yield from urgent_routes
        routes.network.flusher.run_writers()
        yield from other_routes

    async def wait_for_reply(self, site: str) -> SiteReply:
        """Never returns if `site` fails."""
        while site not in self.replies:
            self._reply_event = self._reply_event or asyncio.Event()
            await self._reply_event.wait()
        return self.replies[site]

    def set_reply(self, site: str, reply: SiteReply) -> None:
        self.replies[site] = reply
        if self._reply_event is not None:
            self._reply_event.set()
            self._reply_event = None

    async def repeat_with_documents(self, site: str) -> None:
        """Replace the reply of `site` by that of a new scan, which reads the documents itself."""
        batch = self._request.batch
        request = replace(
            self._request, batch=replace(batch, options=replace(batch.options, defers_documents=False))
        )
        scatter = Scatter(
            self._context, replace(self._record, members=(site,)), request, None, 1, self.deadline
        )
        try:
            outcome = await scatter.send_requests()
        finally:
            scatter.stop_fanout()
        if outcome is not None and outcome.covered_sites:
            self.set_reply(site, outcome.replies[site])

    def encode_request(self, site: str, tie: Tie | None) -> bytes:
        """Requests without a tie are mostly equal, and share their bytes."""
        request, versions = self._request, self._context.versions
        # A second attempt has used up the slack of a near site.
        routes, is_repeated = self._context.routes, site in self.subrequests
        round_trip_s = routes.max_round_trip_s if is_repeated else routes.round_trips_s[site]
        variant = is_probed, lacks_record, policy_revision, is_urgent = (
            self._searched_sites is not None and site not in self._searched_sites,
            versions.site_versions.get(site, 0) < request.batch.version,
            self._closure_revisions.get(site, 0),
            # A site that needs longer than the round trip queues, and each further audit block adds to that.
            round_trip_s > self._urgent_round_trip_s and round_trip_s > routes.get_route(site).service_time_s,
        )
        is_shared = tie is None and site not in self.site_batches
        if is_shared and (body := self._bodies.get(variant)):
            return body
        batch = self.site_batches.get(site, request.batch)
        batch, origins = (create_probe(self._record), b"") if is_probed else (batch, request.origins)
        signed = versions.signed_record if lacks_record else None
        body = encode_message(
            SiteRequest(batch, signed, origins, tie, self._record.sequence, policy_revision, is_urgent)
        )
        if is_shared:
            self._bodies[variant] = body
        return body

    def send_attempt(self, attempt: Attempt[str]) -> Callable[[], object]:
        self._context.metrics.count_attempt(attempt.kind)
        return super().send_attempt(attempt)

    def accept_reply(self, site: str, target: Target, reply: SiteReply, now: float) -> bool:
        return reply.failure is None and reply.record is None and self._store_reply(site, target, reply, now)

    def record_reply(self, attempt: Attempt[str], reply: SiteReply, now: float) -> None:
        if self._store_reply(attempt.subrequest.unit, attempt.target, reply, now):
            self.record_success(attempt, now)
        elif reply.failure is not None and not self._is_superseded:
            self.record_failure(attempt, reply.failure, now)

    def _store_reply(self, site: str, target: Target, reply: SiteReply, now: float) -> bool:
        """Return whether the reply is a success."""
        target.is_catching_up = reply.is_catching_up
        self._context.versions.report_site_version(site, reply.active_version)
        if reply.record is not None and self._adopt_superseding_record(reply.record):
            self._is_superseded = True
            return False
        if reply.failure is not None:
            return False
        self.set_reply(site, reply)
        if self._is_searched(site):
            self._context.routes.responsive_times[site] = now
        return True

    def is_complete(self, now: float) -> bool:
        if self._is_superseded:
            return True
        if self._searched_sites is not None and self._has_all_needed_replies(self._searched_sites):
            return True
        return now >= self.unresponsive_deadline and self._skip_unresponsive_sites(now)

    def is_out_of_time(self, now: float) -> bool:
        """A lagging event loop gives up earlier on the other sites that the batch can do without."""
        if now >= self.deadline or now < self._compute_early_deadline() or self._result.done():
            return now >= self.deadline
        self.track_all_sites()
        own_site = self._network.identity.site
        return all(each.unit != own_site for each in self.pending) and not self._depends_on_pending()

    def list_due_times(self) -> list[float]:
        due_times = super().list_due_times()
        if self.timer_lag_s and (early_deadline := self._compute_early_deadline()) > read_clock():
            due_times.append(early_deadline)
        return due_times

    def _compute_early_deadline(self) -> float:
        """At least half of the batch's time remains for the sites."""
        return self.deadline - min(
            RESPONSE_TURN_COUNT * self.timer_lag_s, (self.deadline - self.start_time) / 2
        )

    def report_result(self) -> None:
        if not self._result.done():
            self._result.set_result(None if self._is_superseded else self._merge_replies())

    def _merge_replies(self) -> Outcome:
        routes, tracked = self._context.routes, self.subrequests.values()
        results = SiteResults(
            self.replies,
            {each.unit: each.failure for each in tracked if each.failure},
            self.end_times | {each.unit: each.end_time for each in tracked},
            {each.unit: each.attempt_count for each in tracked},
            routes.round_trips_s,
        )
        return Outcome(
            self._record, self._request.batch, self._searched_sites, results, routes.max_shard_count
        )

    def _has_all_needed_replies(self, searched_sites: frozenset[str]) -> bool:
        return len(self.replies) >= self._record.confirmation_count and searched_sites.isdisjoint(
            [*self.first_calls, *[subrequest.unit for subrequest in self.pending]]
        )

    def _skip_unresponsive_sites(self, now: float) -> bool:
        """Report the result if only such sites are pending and cannot change it.

        Their attempts outlive the report, because a late success ends that state. Returns whether to stop.
        """
        self.track_all_sites()
        routes, elapsed_s = self._context.routes, now - self.start_time
        overdue_s = OVERDUE_FACTOR * routes.policy.receive_timeout_s
        if elapsed_s >= overdue_s:
            for subrequest in self.pending:
                self._record_responsiveness(subrequest, now)
        if not all(self._is_unresponsive(each.unit) for each in self.pending) or self._depends_on_pending():
            return self._result.done()
        for subrequest in self.pending:
            subrequest.failure, subrequest.end_time = combine_failures("timeout", subrequest.failure), now
        self.report_result()
        return elapsed_s >= max(2 * overdue_s, self._overdue_wait_s if self._request.batch.limits else 0.0)

    def _is_searched(self, site: str) -> bool:
        return bool(self._request.batch.limits) and (
            self._searched_sites is None or site in self._searched_sites
        )

    def _is_unresponsive(self, site: str) -> bool:
        routes = self._context.routes
        if not self._is_searched(site):
            return routes.is_ignoring_probes(site)
        return routes.is_unresponsive(site) and routes.overdue_waits_s[site] >= self._overdue_wait_s

    def _record_responsiveness(self, subrequest: Subrequest[str], now: float) -> None:
        """A long search may be slow by itself. Only silent nodes and overdue short searches then count."""
        routes, short_routes = self._context.routes, self._context.short_routes
        site, route = subrequest.unit, subrequest.route
        if not self._is_searched(site):
            if route.last_success_time < self.start_time:
                routes.probe_overdue_times[site] = now
        elif routes is short_routes:
            if routes.responsive_times.get(site, 0.0) < self.start_time:
                routes.record_overdue_search(site, now - self.start_time, now)
        else:
            silence_s = now - max([target.link.last_receive_time for target in route.targets])
            is_overdue = silence_s > route.policy.receive_timeout_s or (
                short_routes.is_unresponsive(site) and short_routes.overdue_times[site] > self.start_time
            )
            if is_overdue:
                routes.record_overdue_search(site, now - self.start_time, now)
            else:
                routes.responsive_times[site] = now

    def _depends_on_pending(self) -> bool:
        pending_sites, answered_sites = {subrequest.unit for subrequest in self.pending}, set(self.replies)
        if 0 < self._record.confirmation_count - len(answered_sites) <= len(pending_sites):
            return True
        if self._searched_sites is not None:
            pending_sites &= self._searched_sites
            answered_sites &= self._searched_sites
        # A site that has refused a part of the batch does not count for the last query.
        partial_count = sum(self.replies[site].refused_count > 0 for site in answered_sites)
        missing_count = self._required_count - len(answered_sites)
        return missing_count + partial_count > 0 and max(missing_count, 1) <= len(pending_sites)

    def _adopt_superseding_record(self, signed: Signed) -> bool:
        try:
            record = self._context.versions.adopt_record(signed)
        except CorruptionError as error:
            logger.warning("a site sent an invalid rollout record: %s", error)
            return False
        return record.supersedes(self._record) and _get_search_rules(record) != _get_search_rules(
            self._record
        )
