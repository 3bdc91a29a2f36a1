"""Limits the bytes per second that background work moves through a server process.

The worker's low CPU priority does not cover that part, which shares the event loop and the GIL with searches.
The options are compared in journal/background-budget.md.
"""

import asyncio
import math

from tenbridge.clock import read_clock
from tenbridge.cpu_time import read_runnable_seconds

CONTROL_INTERVAL_S = 0.5
# Background work fills the event loop up to this share of the time, which includes the searches' own. The
# rest is for their bursts. The time that the loop waits for a core counts too.
MAX_LOOP_SHARE = 0.2
# A rate that was not used is not known to be harmless, so the limit stays within this multiple of the usage.
MAX_USAGE_MULTIPLE = 2.0
# A few percent of an event loop, so that nothing starves when the searches alone exceed MAX_LOOP_SHARE.
MIN_BYTES_PER_S = 8.0 * 1024**2
# A byte that is only copied between a file and a peer takes this share of the event loop's time for a put's.
COPY_WEIGHT = 1 / 3
# Pacing stretches a task to at most this share of its timeout, which several consecutive tasks share.
MAX_TIMEOUT_SHARE = 0.125
SEARCH_RATE_HALF_LIFE_S = 3.0


class BackgroundBudget:
    """A FIFO token bucket. `bytes_per_s` is infinite after a control interval without searches."""

    def __init__(self) -> None:
        self.bytes_per_s = math.inf
        self._search_rate = 0.0
        self._search_count = 0
        self._interval_start_runnable_s = read_runnable_seconds()
        self._interval_start_time = self._refill_time = read_clock()
        self._interval_start_bytes = self._requested_bytes = self._granted_bytes = 0.0

    def record_search(self) -> None:
        self._search_count += 1
        if (now := read_clock()) - self._interval_start_time >= CONTROL_INTERVAL_S:
            self._refill_bucket(now)

    def estimate_search_rate(self) -> float:
        """Return the recent peak of search requests per second, which decays once they stop."""
        self._refill_bucket(read_clock())
        return self._search_rate

    def is_limited(self) -> bool:
        """Return whether the last control interval had searches."""
        self._refill_bucket(read_clock())
        return self.bytes_per_s < math.inf

    def create_pacer(self, timeout_s: float, min_bytes_per_s: float = 0.0) -> "TaskPacer":
        return TaskPacer(self, timeout_s, min_bytes_per_s)

    async def acquire_bytes(self, byte_count: int, deadline: float) -> None:
        """Return once all earlier requests are granted, or at `deadline`."""
        self._refill_bucket(now := read_clock())
        preceding_bytes = self._requested_bytes
        self._requested_bytes += byte_count
        while (missing_bytes := preceding_bytes - self._granted_bytes) >= 1:
            if now >= deadline:
                self._granted_bytes += byte_count
                return
            await asyncio.sleep(min(missing_bytes / self.bytes_per_s, deadline - now, CONTROL_INTERVAL_S))
            self._refill_bucket(now := read_clock())

    def _refill_bucket(self, now: float) -> None:
        new_bytes = math.inf if self.bytes_per_s == math.inf else (now - self._refill_time) * self.bytes_per_s
        self._granted_bytes = min(self._granted_bytes + new_bytes, self._requested_bytes)
        self._refill_time = now
        if (elapsed_s := now - self._interval_start_time) >= CONTROL_INTERVAL_S:
            runnable_s = read_runnable_seconds()
            self._update_rate(
                (self._granted_bytes - self._interval_start_bytes) / elapsed_s,
                (runnable_s - self._interval_start_runnable_s) / elapsed_s,
            )
            decayed_rate = self._search_rate * 0.5 ** (elapsed_s / SEARCH_RATE_HALF_LIFE_S)
            self._search_rate = max(decayed_rate, self._search_count / elapsed_s)
            self._interval_start_time, self._interval_start_bytes = now, self._granted_bytes
            self._interval_start_runnable_s, self._search_count = runnable_s, 0

    def _update_rate(self, used_bytes_per_s: float, loop_share: float) -> None:
        """Scale the rate as if all of `loop_share` were background work, so that it never overshoots."""
        if not self._search_count:
            self.bytes_per_s = math.inf
            return
        factor = MAX_LOOP_SHARE / max(loop_share, MAX_LOOP_SHARE / MAX_USAGE_MULTIPLE)
        self.bytes_per_s = max(factor * used_bytes_per_s, MIN_BYTES_PER_S)


class TaskPacer:
    """Paces one kind of task by the budget, but never below `min_bytes_per_s` or what `timeout_s` needs."""

    def __init__(self, budget: BackgroundBudget, timeout_s: float, min_bytes_per_s: float = 0.0) -> None:
        self._budget = budget
        self._min_bytes_per_s = min_bytes_per_s
        self._max_duration_s = MAX_TIMEOUT_SHARE * timeout_s
        self._lock = asyncio.Lock()
        self._next_deadline = 0.0

    async def pace_step(self, byte_count: int, task_share: float) -> None:
        """Wait for the turn of a step that moves `byte_count` bytes, and is `task_share` of its task."""
        async with self._lock:
            await self._budget.acquire_bytes(byte_count, self._next_deadline)
            max_wait_s = task_share * self._max_duration_s
            if self._min_bytes_per_s:
                max_wait_s = min(max_wait_s, byte_count / self._min_bytes_per_s)
            self._next_deadline = read_clock() + max_wait_s
