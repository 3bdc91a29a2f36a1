"""A fan-out to many sites, which creates a `Subrequest` only for a site that is late or has failed."""

import itertools
import secrets
import statistics
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Generic

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.fanout.driver import FanoutDriver
from tenbridge.fanout.routing import HEDGE_FACTOR, Route, Target
from tenbridge.fanout.state import POLL_INTERVAL_S, Attempt, AttemptKind, Subrequest
from tenbridge.loop_lag import TIMER_RESOLUTION_S
from tenbridge.protocol.method import Method, ReplyT
from tenbridge.protocol.search import HEDGE_TIE, Tie
from tenbridge.transport.network import Network

# Fewer sites can all be stalled by chance.
MIN_COMPARED_SITES = 3

# The time at which a hedge is due, the route, and the target and call id of the request and of its backup.
_FirstCall = tuple[float, Route, Target, int, Target | None, int]

# A random start keeps the ids of a restarted gateway apart from its earlier ones.
_tie_ids = itertools.count(secrets.randbits(62))


class FlatFanout(FanoutDriver[str, ReplyT], Generic[ReplyT]):
    """A site without an answer is in `first_calls` or, once it is tracked, in `pending`.

    `subrequests` has the tracked sites, and `end_times` the sites that answered without being tracked.
    """

    def __init__(
        self, network: Network, method: Method[Any, ReplyT], relative_cost: float, deadline: float
    ) -> None:
        super().__init__(network, (), relative_cost, deadline)
        self.start_time = read_clock()
        self.first_calls: dict[str, _FirstCall] = {}
        self.subrequests: dict[str, Subrequest[str]] = {}
        self.end_times: dict[str, float] = {}
        self._method = method
        self._calls: dict[str, _FirstCall] = {}
        self._median_lateness = 0.0
        self._first_attempts: dict[tuple[str, bool], Attempt[str]] = {}

    def encode_request(self, site: str, tie: Tie | None) -> bytes:
        raise NotImplementedError

    def accept_reply(self, site: str, target: Target, reply: ReplyT, now: float) -> bool:
        """Store a plain success. Otherwise return False, and `record_reply` gets the reply."""
        raise NotImplementedError

    def start_calls(self, routes: Iterable[tuple[str, Route]], backup_round_trip_s: float) -> int:
        """A target that is farther than `backup_round_trip_s` gets a backup. Returns their number.

        A backup saves at most that round trip. A node that needs longer is overloaded, and gets none.
        """
        now, method, handle_result = self.start_time, self._method, self._handle_first_result
        timeout_s, tie_id, backup_count = self.deadline - now, next(_tie_ids), 0
        get_peer, encode_request = self._network.get_peer, self.encode_request
        for site, route in routes:
            route.request_count += 1
            if (target := route.select_target(now)) is None:
                subrequest = self.subrequests[site] = Subrequest(site, route)
                subrequest.failure, subrequest.end_time = "unreachable", now
                continue
            round_trip_s, backup, backup_id, tie = target.link.round_trip_s, None, 0, None
            if round_trip_s > backup_round_trip_s and route.policy.max_hedges:
                candidate = route.select_target(now, (target,))
                if candidate is not None and candidate.service_time_s < round_trip_s:
                    backup, tie = candidate, Tie(tie_id, candidate.name, False)
            target.record_request(now)
            call_id = get_peer(target.name).start_call(
                method, encode_request(site, tie), timeout_s, partial(handle_result, site, False)
            )
            if backup is not None:
                body = encode_request(site, Tie(tie_id, target.name, True))
                callback, backup_count = partial(handle_result, site, True), backup_count + 1
                backup_id = get_peer(backup.name).start_call(method, body, timeout_s, callback)
            due_time = now + round_trip_s + route.compute_hedge_delay(self._relative_cost)
            self.first_calls[site] = (due_time, route, target, call_id, backup, backup_id)
        self._calls = self.first_calls.copy()
        self.start_fanout(now)
        return backup_count

    def send_attempt(self, attempt: Attempt[str]) -> Callable[[], object]:
        tie = HEDGE_TIE if attempt.kind is AttemptKind.HEDGE else None
        return self.send_body(attempt, self._method, self.encode_request(attempt.subrequest.unit, tie))

    def track_all_sites(self) -> None:
        for site in list(self.first_calls):
            self._track_site(site)

    def has_pending(self) -> bool:
        return bool(self.first_calls or self.pending)

    def list_due_times(self) -> list[float]:
        return [call[0] for call in self.first_calls.values()] + super().list_due_times()

    def send_hedges(self, now: float) -> None:
        for site in [site for site, call in self.first_calls.items() if call[0] <= now]:
            self._track_site(site)
        self._median_lateness = self._measure_median_lateness(now) if len(self.subrequests) > 1 else 0.0
        super().send_hedges(now)

    def compute_useful_hedge_time(self, subrequest: Subrequest[str]) -> float:
        """If most sites are late, the cause is the batch or this process, and a hedge only adds load."""
        due_time, _, target, *_ = self._calls[subrequest.unit]
        earliest_time = self.start_time + target.link.round_trip_s
        return max(
            earliest_time + HEDGE_FACTOR * self._median_lateness * (due_time - earliest_time),
            super().compute_useful_hedge_time(subrequest),
            *map(self._compute_progress_deadline, subrequest.open_attempts),
        )

    def _compute_progress_deadline(self, attempt: Attempt[str]) -> float:
        """A replica would need as long for a scan that is running. Return when its next report is overdue.

        A node reports whenever its scan's time has doubled, and at least every `POLL_INTERVAL_S`.
        """
        peer = self._network.get_peer(attempt.target.name)
        if (report_time := peer.progress_times.get(attempt.call_id)) is None:
            return 0.0
        interval_s = min(report_time - attempt.send_time - peer.round_trip_s, POLL_INTERVAL_S)
        return report_time + interval_s + HEDGE_FACTOR * attempt.subrequest.route.policy.min_delay_s

    def cancel_pending(self, now: float) -> None:
        self.track_all_sites()
        super().cancel_pending(now)

    def _measure_median_lateness(self, now: float) -> float:
        """A site's lateness is its service time over its hedge delay. It counts once it is due."""
        values = []
        for site, (due_time, _, target, *_) in self._calls.items():
            if site not in self.first_calls:
                end_time = self.end_times.get(site) or self.subrequests[site].end_time or now
                earliest_time = self.start_time + target.link.round_trip_s
                values.append((end_time - earliest_time) / max(due_time - earliest_time, TIMER_RESOLUTION_S))
        return statistics.median_low(values) if len(values) >= MIN_COMPARED_SITES else 0.0

    def _handle_first_result(self, site: str, is_backup: bool, result: ReplyT | TenbridgeError) -> None:
        if (call := self.first_calls.get(site)) is not None:
            now, (_, route, target, _, backup, backup_id) = read_clock(), call
            if (
                is_backup
                or isinstance(result, TenbridgeError)
                or not self.accept_reply(site, target, result, now)
            ):
                self._track_site(site)
            else:
                del self.first_calls[site]
                self.end_times[site] = now
                route.record_reply(target, self.start_time, now, self._relative_cost)
                if backup is not None:
                    self._network.get_peer(backup.name).forget_call(backup_id)
                if not (self.first_calls or self.pending) or self.is_complete(now):
                    self.finish_fanout()
                return
        self.handle_result(self._first_attempts.pop((site, is_backup)), result)

    def _track_site(self, site: str) -> None:
        due_time, route, target, call_id, backup, backup_id = self.first_calls.pop(site)
        subrequest = self.subrequests[site] = Subrequest(site, route)
        self.pending[subrequest] = None
        first = self._first_attempts[site, False] = subrequest.open_attempt(
            target, AttemptKind.FIRST, self.start_time
        )
        first.cancel = partial(self._network.get_peer(target.name).cancel_call, call_id)
        first.call_id, subrequest.due_time = call_id, due_time
        if backup is not None:
            subrequest.backup = Attempt(subrequest, backup, AttemptKind.BACKUP, self.start_time)
            subrequest.backup.cancel = partial(self._network.get_peer(backup.name).forget_call, backup_id)
            self._first_attempts[site, True] = subrequest.backup
