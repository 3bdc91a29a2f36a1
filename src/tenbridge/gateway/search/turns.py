"""Bounds the searches that start in one turn of the event loop.

A search needs about eight turns, and no timer fires during one. So long turns make every search late.
"""

import asyncio
import math
from collections import Counter, deque

from tenbridge.clock import read_clock
from tenbridge.errors import OverloadedError

SEARCHES_PER_TURN = 16
LONG_TURN_S = 0.02
_INITIAL_SEARCH_TIME_S = 0.0005
_SMOOTHING = 0.2
# Enough for the searches in progress to reach their next wait for a timer or a reply.
_MAX_CHARGED_TURNS = 8
_CHARGED_TURN_S = 0.002
# The rest of the timeout covers the error of the estimate.
_EXPECTED_WAIT_FRACTION = 0.8


class TurnQueue:
    """Users take turns. A request's `cost` is its number of searches, which start together.

    `congestion_time` is the latest time at which requests waited, or a turn with a search was long.
    """

    def __init__(self) -> None:
        self.congestion_time = -math.inf
        self._queues: dict[bytes, deque[tuple[int, asyncio.Future[None]]]] = {}
        # These include the announced requests.
        self._user_costs: Counter[bytes] = Counter()
        self._total_cost = 0
        # The users of the requests that were announced in the previous turn and in this one.
        self._announcements: tuple[list[bytes], list[bytes]] = ([], [])
        self._started_cost = 0
        self._turn_start_time = 0.0
        self._is_turn_scheduled = False
        # The event loop's time per started search, while others wait.
        self._search_time_s = _INITIAL_SEARCH_TIME_S

    def check_capacity(self, user: bytes, timeout_s: float) -> None:
        """Raise OverloadedError unless a further request of `user` should wait much less than `timeout_s`."""
        preceding_cost = min(self._total_cost, (self._user_costs[user] + 1) * len(self._user_costs))
        if (preceding_cost - SEARCHES_PER_TURN) * self._search_time_s > _EXPECTED_WAIT_FRACTION * timeout_s:
            raise create_wait_error(timeout_s)

    def estimate_wait(self) -> float:
        return max(self._total_cost - SEARCHES_PER_TURN, 0) * self._search_time_s

    def announce_request(self, user: bytes) -> None:
        """Count a search for the two turns that it takes to reach `wait_for_turn`."""
        self._announcements[1].append(user)
        self._add_cost(user, 1)
        self._schedule_turn()

    async def wait_for_turn(self, user: bytes, cost: int, timeout_s: float) -> float:
        """Return the time spent waiting, or raise OverloadedError after `timeout_s`."""
        self._schedule_turn()
        if not self._queues and self._started_cost < SEARCHES_PER_TURN:
            self._started_cost += cost
            return 0.0
        start_time, future = read_clock(), asyncio.get_running_loop().create_future()
        self._queues.setdefault(user, deque()).append((cost, future))
        self._add_cost(user, cost)
        try:
            async with asyncio.timeout(timeout_s):
                await future
        except TimeoutError:
            raise create_wait_error(timeout_s) from None
        finally:
            self._add_cost(user, -cost)
        return read_clock() - start_time

    def charge_time(self, cpu_time_s: float) -> None:
        """Let a started request use up one further turn per `_CHARGED_TURN_S` that it has taken."""
        turn_count = min(int(cpu_time_s / _CHARGED_TURN_S), _MAX_CHARGED_TURNS)
        self._started_cost += turn_count * SEARCHES_PER_TURN
        self._schedule_turn()

    def _add_cost(self, user: bytes, cost: int) -> None:
        self._total_cost += cost
        self._user_costs[user] += cost
        if not self._user_costs[user]:
            del self._user_costs[user]

    def _schedule_turn(self) -> None:
        if not self._is_turn_scheduled:
            self._is_turn_scheduled, self._turn_start_time = True, read_clock()
            asyncio.get_running_loop().call_soon(self._start_turn)

    def _start_turn(self) -> None:
        now = read_clock()
        if self._queues or now - self._turn_start_time > LONG_TURN_S:
            self.congestion_time = now
        if self._queues and self._started_cost >= SEARCHES_PER_TURN:
            # Clipping keeps one pause of the process from refusing the searches that follow it.
            sample_s = min((now - self._turn_start_time) / SEARCHES_PER_TURN, 3 * self._search_time_s)
            self._search_time_s += _SMOOTHING * (sample_s - self._search_time_s)
        for user in self._announcements[0]:
            self._add_cost(user, -1)
        self._announcements = (self._announcements[1], [])
        # A large request also uses up the following turns.
        self._is_turn_scheduled, self._started_cost = False, max(self._started_cost - SEARCHES_PER_TURN, 0)
        while self._queues and self._started_cost < SEARCHES_PER_TURN:
            queue = self._queues.pop(user := next(iter(self._queues)))
            cost, future = queue.popleft()
            if queue:
                self._queues[user] = queue
            if not future.done():
                future.set_result(None)
                self._started_cost += cost
        if self._started_cost or self._announcements[0]:
            self._schedule_turn()


def create_wait_error(timeout_s: float) -> OverloadedError:
    return OverloadedError(f"other searches occupy this gateway's CPU for over {timeout_s:.3g} s")
