"""One batch's hedged fan-out, used for gateway to sites and for node to shards.

A unit is what must be answered once: a site or a shard. No I/O: the caller passes the time, reports results,
and carries out sends and cancellations.
"""

import enum
import math
from collections.abc import Collection, Iterable, Sequence
from typing import Protocol

from tenbridge.errors import TenbridgeError
from tenbridge.protocol.api import MissingReason
from tenbridge.search.routing import HedgePolicy, Route, Target

MAX_TARGETS_PER_UNIT = 5
# How often a unit is examined while no hedge is scheduled for it.
POLL_INTERVAL_S = 0.02
LATE_POLL_INTERVAL_S = 0.008

# When attempts fail differently, the reason latest in this order is reported.
_REASON_ORDER: tuple[MissingReason, ...] = (
    "unreachable",
    "timeout",
    "incomplete",
    "overloaded",
    "version_not_ready",
    "refused",
)
_REASONS_BY_ERROR_CODE: dict[str, MissingReason] = {
    "unreachable": "unreachable",
    "timeout": "timeout",
    "overloaded": "overloaded",
    "permission_denied": "refused",
    "invalid_request": "refused",
}


def classify_error(error: TenbridgeError) -> MissingReason:
    return _REASONS_BY_ERROR_CODE.get(error.code, "incomplete")


def combine_reasons(*reasons: MissingReason) -> MissingReason:
    return max(reasons, key=_REASON_ORDER.index)


class AttemptKind(enum.IntEnum):
    FIRST = enum.auto()
    HEDGE = enum.auto()
    FAILOVER = enum.auto()
    # A second request to a target that deferred the unit, made when no other target is left.
    RETRY = enum.auto()


class Attempt:
    """One request to one target. `units` shrinks as they are settled; `call_id` is the dispatcher's."""

    __slots__ = ("call_id", "kind", "send_time", "target", "units")

    def __init__(self, target: Target, kind: AttemptKind, send_time: float, unit: int) -> None:
        self.target = target
        self.kind = kind
        self.send_time = send_time
        self.units = [unit]
        self.call_id = 0


class Dispatcher(Protocol):
    """Neither method may call back into the `Fanout`."""

    def send_attempt(self, attempt: Attempt) -> None: ...

    def cancel_attempt(self, attempt: Attempt) -> None: ...


_Outbox = dict[tuple[Target, AttemptKind], Attempt]


class Fanout:
    """`pending` maps each unsettled unit to all its attempts. A unit that left it has succeeded, unless it is
    in `failures`; for a pending unit, `failures` holds the reason of the attempts that failed so far.

    Only a fan-out that `is_timed` contributes to the routes' typical service times.
    """

    def __init__(
        self,
        routes: Sequence[Route],
        policy: HedgePolicy,
        dispatcher: Dispatcher,
        query_count: int,
        rotation: int = 0,
        is_timed: bool = True,
    ) -> None:
        self._is_timed = is_timed
        self.pending: dict[int, list[Attempt]] = {}
        self.failures: dict[int, MissingReason] = {}
        self._routes = routes
        self._policy = policy
        self._dispatcher = dispatcher
        self._query_count = max(query_count, 1)
        self._rotation = rotation
        self._deferred: dict[int, list[Target]] = {}

    def start(self, now: float) -> None:
        """Send one attempt per chosen target, each with all the units that chose it."""
        outbox: _Outbox = {}
        for unit, target in self.select_targets(now).items():
            self.pending[unit] = [_add_attempt(outbox, target, AttemptKind.FIRST, now, unit)]
        self._send_attempts(outbox, now)

    def select_targets(self, now: float) -> dict[int, Target]:
        """Return each unit's first target. In place of `start`, a caller may ask them itself."""
        routes, rotation, policy = self._routes, self._rotation, self._policy
        targets, rerouted_units = {}, []
        for unit, route in enumerate(routes):
            route.query_count += self._query_count
            if (target := route.select_target(now, rotation)) is None:
                self.failures[unit] = "unreachable"
                continue
            targets[unit] = target
            if target is not route.targets[rotation % route.spread]:
                rerouted_units.append(unit)
        if len(rerouted_units) > policy.max_late_count and (
            sum(routes[unit].is_late(now, rotation) for unit in rerouted_units) > policy.max_late_count
        ):
            for unit in rerouted_units:
                if target := routes[unit].select_target(now, rotation, (), policy.failover_silence_s):
                    targets[unit] = target
        return targets

    def adopt_attempt(self, unit: int, target: Target, send_time: float, call_id: int) -> Attempt:
        """Take over an unanswered first attempt that the caller has sent itself."""
        attempt = Attempt(target, AttemptKind.FIRST, send_time, unit)
        attempt.call_id = call_id
        self.pending[unit] = [attempt]
        target.record_request(send_time)
        return attempt

    def record_success(self, attempt: Attempt, units: Collection[int], now: float) -> bool:
        """Settle `units` with one indivisible result and cancel their other attempts.

        Returns False when the result must be discarded because some of `units` are settled already.
        """
        for unit in units:
            if unit not in attempt.units:
                self.record_failure(attempt, units, "incomplete", now, defer=True)
                return False
        service_time_s = now - attempt.send_time - attempt.target.link.round_trip_s
        for unit in units:
            attempt.units.remove(unit)
            route = self._routes[unit]
            route.last_success_time = now
            if self._is_timed:
                route.record_service_time(service_time_s)
            if len(self.pending[unit]) == 1:
                del self.pending[unit]
            else:
                self.failures.pop(unit, None)
                self._withdraw_unit(unit)
        return True

    def record_failure(
        self, attempt: Attempt, units: Iterable[int], reason: MissingReason, now: float, defer: bool = False
    ) -> None:
        """Fail over at once, outside the budget. With `defer`, the target is asked again as a last resort."""
        outbox: _Outbox = {}
        for unit in [unit for unit in units if unit in attempt.units]:
            attempt.units.remove(unit)
            self.failures[unit] = combine_reasons(reason, self.failures.get(unit, reason))
            if defer:
                self._deferred.setdefault(unit, []).append(attempt.target)
            self._add_next_attempts(outbox, unit, AttemptKind.FAILOVER, now)
            if not self._list_open_attempts(unit):
                del self.pending[unit]
        self._send_attempts(outbox, now)

    def send_hedges(self, now: float) -> float:
        """Send the hedges that are due, and return the time at which to call again."""
        policy = self._policy
        outbox: _Outbox = {}
        hedge_times = {
            unit: self._compute_hedge_time(unit) for unit in self.pending if self._has_next_target(unit)
        }
        may_hedge = sum(time <= now for time in hedge_times.values()) <= policy.max_late_count
        for unit, time in hedge_times.items():
            if time <= now and may_hedge and self._routes[unit].spend_hedge_tokens(self._query_count):
                self._add_next_attempts(outbox, unit, AttemptKind.HEDGE, now)
                hedge_times[unit] = self._compute_hedge_time(unit)
            elif all(
                attempt.target.is_silent(now, policy.failover_silence_s)
                for attempt in self._list_open_attempts(unit)
            ):
                self._add_next_attempts(outbox, unit, AttemptKind.FAILOVER, now)
        self._send_attempts(outbox, now)
        poll_time = now + (POLL_INTERVAL_S if may_hedge else LATE_POLL_INTERVAL_S)
        return min([poll_time, *(time for time in hedge_times.values() if time > now)])

    def cancel(self) -> None:
        """Cancel every open attempt, and break the reference cycle with the dispatcher."""
        for unit in list(self.pending):
            self._withdraw_unit(unit)
        vars(self).pop("_dispatcher", None)

    def _withdraw_unit(self, unit: int) -> None:
        for attempt in self.pending.pop(unit):
            if unit in attempt.units:
                attempt.units.remove(unit)
                if not attempt.units:
                    self._dispatcher.cancel_attempt(attempt)

    def _list_open_attempts(self, unit: int) -> list[Attempt]:
        return [attempt for attempt in self.pending[unit] if unit in attempt.units]

    def _compute_hedge_time(self, unit: int) -> float:
        attempts = self.pending[unit]
        hedge_count = sum(attempt.kind is AttemptKind.HEDGE for attempt in attempts)
        if hedge_count >= self._policy.max_hedges:
            return math.inf
        allowance_s = self._routes[unit].allowance_s
        latest = attempts[-1]
        if hedge_count:
            # The first hedge is not given a full round trip: a third attempt that late would miss the p99.
            return latest.send_time + self._policy.second_delay_factor * allowance_s
        return latest.send_time + latest.target.link.round_trip_s + allowance_s

    def _has_untried_target(self, unit: int) -> bool:
        return len(self.pending[unit]) < min(len(self._routes[unit].targets), MAX_TARGETS_PER_UNIT)

    def _has_next_target(self, unit: int) -> bool:
        return self._has_untried_target(unit) or unit in self._deferred

    def _add_next_attempts(self, outbox: _Outbox, unit: int, kind: AttemptKind, now: float) -> None:
        attempts = self.pending[unit]
        if self._has_untried_target(unit):
            tried_targets = [attempt.target for attempt in attempts]
            if target := self._routes[unit].select_target(now, self._rotation, tried_targets):
                attempts.append(_add_attempt(outbox, target, kind, now, unit))
        else:
            for target in self._deferred.pop(unit, ()):
                attempts.append(_add_attempt(outbox, target, AttemptKind.RETRY, now, unit))

    def _send_attempts(self, outbox: _Outbox, now: float) -> None:
        for attempt in outbox.values():
            attempt.target.record_request(now)
            self._dispatcher.send_attempt(attempt)


def _add_attempt(outbox: _Outbox, target: Target, kind: AttemptKind, now: float, unit: int) -> Attempt:
    attempt = outbox.get((target, kind))
    if attempt is None:
        attempt = outbox[target, kind] = Attempt(target, kind, now, unit)
    else:
        attempt.units.append(unit)
    return attempt
