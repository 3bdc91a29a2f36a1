"""One batch's hedged fan-out. No I/O: the caller passes the time, sends attempts and reports results."""

import enum
from collections.abc import Callable, Iterable
from typing import Generic, TypeVar

from tenbridge.errors import TenbridgeError
from tenbridge.fanout.routing import HEDGE_FACTOR, Route, Target
from tenbridge.protocol.search import Failure

UnitT = TypeVar("UnitT")

MAX_TARGETS_PER_SUBREQUEST = 5
# How often a subrequest is examined while no hedge is scheduled for it.
POLL_INTERVAL_S = 0.02
# While a hedge would be useless, a target is pinged only after this share of `receive_timeout_s`.
_PING_DELAY_FRACTION = 1 / 3

# When attempts fail differently, the failure latest in this order is reported.
_FAILURE_ORDER: tuple[Failure, ...] = (
    "unreachable",
    "timeout",
    "incomplete",
    "incompatible",
    "overloaded",
    "version_not_ready",
    "refused",
    "limit_exceeded",
)
_FAILURES_BY_ERROR_CODE: dict[str, Failure] = {
    "unreachable": "unreachable",
    "incompatible": "incompatible",
    "unsupported_method": "incompatible",
    "feature_level": "incompatible",
    "timeout": "timeout",
    "overloaded": "overloaded",
    "permission_denied": "refused",
    "invalid_request": "refused",
    "limit_exceeded": "limit_exceeded",
}


def classify_error(error: TenbridgeError) -> Failure:
    return _FAILURES_BY_ERROR_CODE.get(error.code, "incomplete")


def combine_failures(failure: Failure, other: Failure | None) -> Failure:
    return max(failure, other or failure, key=_FAILURE_ORDER.index)


class AttemptKind(enum.IntEnum):
    FIRST = enum.auto()
    # Sent with the first attempt, whose target cancels it. It may succeed, but no reply is expected.
    BACKUP = enum.auto()
    HEDGE = enum.auto()
    FAILOVER = enum.auto()
    # A second request to a target that deferred the subrequest, made when no other target is left.
    RETRY = enum.auto()


class Subrequest(Generic[UnitT]):
    """What one of `route`'s targets must answer: `unit` is a site, or some shards.

    `failure` describes the attempts that have failed. It is None after a success.
    """

    __slots__ = (
        "attempt_count",
        "backup",
        "deferred_targets",
        "due_time",
        "end_time",
        "failure",
        "hedge_count",
        "open_attempts",
        "route",
        "tried_targets",
        "unit",
        "was_late",
    )

    def __init__(self, unit: UnitT, route: Route) -> None:
        self.unit = unit
        self.route = route
        self.open_attempts: list[Attempt[UnitT]] = []
        self.backup: Attempt[UnitT] | None = None
        self.tried_targets: list[Target] = []
        self.deferred_targets: tuple[Target, ...] = ()
        self.failure: Failure | None = None
        self.attempt_count = self.hedge_count = 0
        self.due_time = self.end_time = 0.0
        self.was_late = False

    def open_attempt(self, target: Target, kind: AttemptKind, send_time: float) -> "Attempt[UnitT]":
        attempt = Attempt(self, target, kind, send_time)
        self.open_attempts.append(attempt)
        self.attempt_count += 1
        if target not in self.tried_targets:
            self.tried_targets.append(target)
        return attempt


class Attempt(Generic[UnitT]):
    """One request to one target."""

    __slots__ = ("call_id", "cancel", "kind", "send_time", "subrequest", "target")

    cancel: Callable[[], object]
    call_id: int  # Only a remote attempt has one.

    def __init__(self, subrequest: Subrequest[UnitT], target: Target, kind: AttemptKind, now: float) -> None:
        self.subrequest = subrequest
        self.target = target
        self.kind = kind
        self.send_time = now


class Fanout(Generic[UnitT]):
    """A subrequest leaves `pending` when it has succeeded, or when no target is left for it.

    Subclasses implement `send_attempt`, and report the result of every attempt that was not cancelled.
    """

    def __init__(self, subrequests: Iterable[Subrequest[UnitT]], relative_cost: float = 1.0) -> None:
        self.pending = dict.fromkeys(subrequests)
        self._relative_cost = relative_cost

    def send_attempt(self, attempt: Attempt[UnitT]) -> Callable[[], object]:
        """Return a function that cancels the attempt. Neither may report a result synchronously."""
        raise NotImplementedError

    def compute_hedge_delay(self, subrequest: Subrequest[UnitT]) -> float:
        """Return how much longer than the round trip an attempt may take before a hedge is due."""
        return subrequest.route.compute_hedge_delay(self._relative_cost)

    def has_pending(self) -> bool:
        return bool(self.pending)

    def list_due_times(self) -> list[float]:
        return [subrequest.due_time for subrequest in self.pending]

    def send_first_attempts(self, now: float) -> None:
        for subrequest in list(self.pending):
            route = subrequest.route
            route.request_count += 1
            if (target := route.select_target(now)) is None:
                subrequest.failure = "unreachable"
                self._end_subrequest(subrequest, now)
            else:
                self._add_attempt(subrequest, target, AttemptKind.FIRST, now)

    def record_success(self, attempt: Attempt[UnitT], now: float) -> None:
        subrequest, target = attempt.subrequest, attempt.target
        if self._close_attempt(attempt):
            subrequest.route.record_reply(target, attempt.send_time, now, self._relative_cost)
        else:
            subrequest.route.last_success_time = now
        for loser in subrequest.open_attempts:
            if (lower_bound_s := self._measure_service_time(loser, now)) > loser.target.service_time_s:
                subrequest.route.record_target_time(loser.target, lower_bound_s)
                loser.target.record_slow_attempt()
        subrequest.failure = None
        self._end_subrequest(subrequest, now)

    def narrow_subrequest(self, attempt: Attempt[UnitT], remaining_unit: UnitT) -> None:
        """Call this before `record_failure` if `attempt` has answered all but `remaining_unit`.

        The other attempts' results would overlap with that answer, so their targets are asked again.
        """
        subrequest = attempt.subrequest
        subrequest.unit = remaining_unit
        for other in subrequest.open_attempts:
            if other is not attempt:
                other.cancel()
                subrequest.tried_targets.remove(other.target)
        subrequest.open_attempts = [attempt]

    def record_failure(
        self, attempt: Attempt[UnitT], failure: Failure, now: float, defer: bool = False
    ) -> None:
        """Fail over at once. With `defer`, the target is asked again as a last resort.

        Every replica would exceed the same limit, and more requests would worsen a common overload.
        """
        subrequest = attempt.subrequest
        if not self._close_attempt(attempt):
            return
        subrequest.failure = combine_failures(failure, subrequest.failure)
        if failure in ("overloaded", "incomplete", "timeout"):
            attempt.target.record_slow_attempt()
        if defer:
            subrequest.deferred_targets += (attempt.target,)
        is_final, route = failure == "limit_exceeded", subrequest.route
        if not is_final and (
            failure != "overloaded" or route.failover_budget.spend_token(route.request_count)
        ):
            self._add_next_attempts(subrequest, AttemptKind.FAILOVER, now)
        if is_final or not subrequest.open_attempts:
            self._end_subrequest(subrequest, now)

    def send_hedges(self, now: float) -> None:
        """Handle the subrequests whose `due_time` has passed."""
        for subrequest in [each for each in self.pending if each.due_time <= now]:
            route, policy = subrequest.route, subrequest.route.policy
            subrequest.due_time = now + max(POLL_INTERVAL_S, policy.min_delay_s)
            has_target = self._has_untried_target(subrequest) or subrequest.deferred_targets
            may_hedge = has_target and subrequest.hedge_count < policy.max_hedges
            if may_hedge and (useful_time := self.compute_useful_hedge_time(subrequest)) > now:
                subrequest.due_time, may_hedge = min(subrequest.due_time, useful_time), False
                if (
                    now - subrequest.open_attempts[0].send_time
                    < _PING_DELAY_FRACTION * policy.receive_timeout_s
                ):
                    continue
            targets = [attempt.target for attempt in subrequest.open_attempts]
            if len(targets) > 1:
                first, hedge, *_ = subrequest.open_attempts
                route.record_stall(self._measure_service_time(first, now), hedge.send_time, now)
            is_stalled, subrequest.was_late = subrequest.was_late, True
            if may_hedge and route.hedge_budget.spend_token(route.request_count, is_stalled):
                subrequest.hedge_count += 1
                self._add_next_attempts(subrequest, AttemptKind.HEDGE, now)
            elif has_target and all(
                target.measure_overdue_time(now) >= policy.receive_timeout_s for target in targets
            ):
                self._add_next_attempts(subrequest, AttemptKind.FAILOVER, now)
            else:
                # The answer tells a long scan from a stopped node.
                for target in targets:
                    target.record_request(now)
                    target.send_ping()

    def cancel_pending(self, now: float) -> None:
        for subrequest in list(self.pending):
            subrequest.failure = combine_failures("timeout", subrequest.failure)
            self._end_subrequest(subrequest, now)

    def compute_useful_hedge_time(self, subrequest: Subrequest[UnitT]) -> float:
        """If all other targets have recently been as slow, they are overloaded, and a hedge adds to that.

        Their averages need dozens of replies to show a backlog, and each of many callers gets only a few
        while it lasts. So the route's latest replies count in full.
        """
        route, first = subrequest.route, subrequest.open_attempts[0]
        other_times_s = [
            target.service_time_s
            for target in route.targets
            if target not in subrequest.tried_targets and target.link.is_connected
        ]
        service_time_s = max(min(other_times_s, default=0.0), route.estimate_backlog(first.send_time))
        return (
            first.send_time
            + first.target.link.round_trip_s
            + HEDGE_FACTOR * service_time_s * self._relative_cost
        )

    def _measure_service_time(self, attempt: Attempt[UnitT], now: float) -> float:
        return max(now - attempt.send_time - attempt.target.link.round_trip_s, 0.0) / self._relative_cost

    @staticmethod
    def _close_attempt(attempt: Attempt[UnitT]) -> bool:
        """Return whether a reply was expected."""
        subrequest = attempt.subrequest
        if attempt is subrequest.backup:
            subrequest.backup = None
            subrequest.attempt_count += 1
            return False
        subrequest.open_attempts.remove(attempt)
        return True

    def _end_subrequest(self, subrequest: Subrequest[UnitT], now: float) -> None:
        del self.pending[subrequest]
        subrequest.end_time = now
        while subrequest.open_attempts:
            subrequest.open_attempts.pop().cancel()
        if subrequest.backup is not None:
            subrequest.backup.cancel()
            subrequest.backup = None

    @staticmethod
    def _has_untried_target(subrequest: Subrequest[UnitT]) -> bool:
        return len(subrequest.tried_targets) < min(len(subrequest.route.targets), MAX_TARGETS_PER_SUBREQUEST)

    def _add_next_attempts(self, subrequest: Subrequest[UnitT], kind: AttemptKind, now: float) -> None:
        if not self._has_untried_target(subrequest):
            targets, subrequest.deferred_targets = subrequest.deferred_targets, ()
            for deferred_target in targets:
                self._add_attempt(subrequest, deferred_target, AttemptKind.RETRY, now)
            return
        route, tried_targets, backup = subrequest.route, subrequest.tried_targets, subrequest.backup
        # The backup's target has not answered either, so it is asked last.
        target = backup and route.select_target(now, [*tried_targets, backup.target])
        if target := target or route.select_target(now, tried_targets):
            self._add_attempt(subrequest, target, kind, now)

    def _add_attempt(
        self, subrequest: Subrequest[UnitT], target: Target, kind: AttemptKind, now: float
    ) -> None:
        attempt = subrequest.open_attempt(target, kind, now)
        delay_s, round_trip_s = self.compute_hedge_delay(subrequest), target.link.round_trip_s
        # A second hedge does not wait for another wide-area round trip.
        subrequest.due_time = (
            now + delay_s + (min(round_trip_s, delay_s) if subrequest.hedge_count else round_trip_s)
        )
        target.record_request(now)
        attempt.cancel = self.send_attempt(attempt)
