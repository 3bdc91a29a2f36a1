"""Which node to ask, and when a hedge is due and affordable. No I/O: the caller passes the time."""

import math
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass
from typing import Protocol

_LATENCY_SMOOTHING = 0.1
READINESS_POLL_INTERVAL_S = 0.25


@dataclass(frozen=True, slots=True, kw_only=True)
class HedgePolicy:
    """The first hedge follows after the round trip plus the larger of `min_delay_s` and `latency_factor`
    times the typical service time; the second after `second_delay_factor` of that service allowance.

    The budget counts queries, not batches: each earns `budget_ratio` tokens, a hedge costs one per query, and
    at most `budget_depth` are saved up. A node silent for `failover_silence_s` is replaced free of charge.

    If more than `max_late_count` units are late together, the cause is common to them, such as a busy host,
    and moving their requests would add load where there is too much. None is then hedged or rerouted.
    """

    max_hedges: int
    min_delay_s: float
    failover_silence_s: float
    latency_factor: float = 2.0
    second_delay_factor: float = 0.75
    budget_ratio: float = 0.1
    budget_depth: float = 256.0
    max_late_count: float = math.inf


def create_hedge_policy(
    max_hedges: int, min_delay_s: float, exact: bool, max_late_count: float = math.inf
) -> HedgePolicy:
    """An exact scan is too expensive to duplicate unless the first attempt is very late."""
    if exact:
        return HedgePolicy(max_hedges=max_hedges, min_delay_s=2.0, failover_silence_s=5.0, budget_depth=32)
    return HedgePolicy(
        max_hedges=max_hedges, min_delay_s=min_delay_s, failover_silence_s=0.3, max_late_count=max_late_count
    )


class Link(Protocol):
    """What routing observes of the connection to a node."""

    @property
    def is_connected(self) -> bool: ...

    @property
    def last_receive_time(self) -> float: ...

    @property
    def round_trip_s(self) -> float: ...


class Target:
    """A node. `wait_start_time` is the send time of the first request after its last message.

    `send_ping` is called while the node is avoided as silent; its answer returns the node to the rotation.
    A node that was disconnected may have restarted, so it `is_catching_up` until it reports otherwise.
    """

    __slots__ = ("_next_poll_time", "is_catching_up", "link", "name", "send_ping", "wait_start_time")

    def __init__(self, name: str, link: Link, send_ping: Callable[[], None]) -> None:
        self.name = name
        self.link = link
        self.send_ping = send_ping
        self.wait_start_time = 0.0
        self.is_catching_up = False
        self._next_poll_time = 0.0

    def poll_readiness(self, now: float) -> None:
        if now >= self._next_poll_time:
            self._next_poll_time = now + READINESS_POLL_INTERVAL_S
            self.send_ping()

    def record_request(self, send_time: float) -> None:
        if self.wait_start_time <= self.link.last_receive_time:
            self.wait_start_time = send_time

    def is_silent(self, now: float, threshold_s: float) -> bool:
        link = self.link
        return link.last_receive_time < self.wait_start_time <= now - link.round_trip_s - threshold_s


class Route:
    """The interchangeable nodes of one site or one shard, with their hedge budget and typical latency.

    Requests rotate over the first `spread` targets. The others are used when those are unavailable.
    """

    def __init__(self, targets: Sequence[Target], policy: HedgePolicy, spread: int = 1) -> None:
        self.targets = list(targets)
        self.spread = spread
        self.query_count = 0
        self.last_success_time = 0.0
        self._policy = policy
        self._service_time_s = 0.0
        self._hedge_tokens = policy.budget_depth
        self._credited_query_count = 0

    @property
    def allowance_s(self) -> float:
        """How much longer than the round trip a healthy node may take."""
        return max(self._policy.min_delay_s, self._policy.latency_factor * self._service_time_s)

    def is_late(self, now: float, rotation: int) -> bool:
        """Return whether the preferred target has been silent for the allowance, but not for long."""
        if not self.targets:
            return False
        target = self.targets[rotation % self.spread]
        return target.is_silent(now, self.allowance_s) and not target.is_silent(
            now, self._policy.failover_silence_s
        )

    def select_target(
        self, now: float, rotation: int, excluded: Container[Target] = (), min_silence_s: float = 0.0
    ) -> Target | None:
        """Return the first responsive target. The fallbacks, best first, are briefly silent, catching up,
        silent for long, and disconnected.
        """
        targets = self.targets
        start = rotation % self.spread
        if start:
            targets = targets[start:] + targets[:start]
        if targets and targets[0].is_catching_up and rotation // self.spread % 2:
            # The other nodes share its requests, because they also supply its data.
            targets = targets[:1] + targets[:0:-1]
        silent = catching_up = disconnected = None
        for target in targets:
            link = target.link
            if target in excluded:
                continue
            if not link.is_connected:
                target.is_catching_up = True
                disconnected = disconnected or target
            elif target.wait_start_time > link.last_receive_time and target.is_silent(
                now, max(self.allowance_s, min_silence_s)
            ):
                target.send_ping()
                silent = silent or target
            elif target.is_catching_up:
                target.poll_readiness(now)
                catching_up = catching_up or target
            else:
                return target
        if catching_up and (not silent or silent.is_silent(now, self._policy.failover_silence_s)):
            return catching_up
        return silent or disconnected

    def record_service_time(self, service_time_s: float) -> None:
        # Clipping keeps a stall from raising the delay of the hedges that are meant to hide it.
        sample_s = min(service_time_s, 2 * self._service_time_s + self._policy.min_delay_s)
        self._service_time_s += _LATENCY_SMOOTHING * (sample_s - self._service_time_s)

    def spend_hedge_tokens(self, token_count: int) -> bool:
        earned = self._policy.budget_ratio * (self.query_count - self._credited_query_count)
        self._credited_query_count = self.query_count
        self._hedge_tokens = min(self._hedge_tokens + earned, self._policy.budget_depth)
        if self._hedge_tokens < token_count:
            return False
        self._hedge_tokens -= token_count
        return True
