"""Limits the bytes per second that background work moves through a server process.

The worker's low CPU priority does not cover that part, which shares the event loop and the GIL with searches.
The options are compared in journal/background-budget.md.
"""

import asyncio
import math
from collections import deque
from collections.abc import Collection

from tenbridge.clock import read_clock

# Long enough for tens of samples of the event loop's lag.
CONTROL_INTERVAL_S = 0.5
# A quantile ignores a single pause of the machine, which would dominate the mean.
DELAY_QUANTILE = 0.75
# Background work may add this much to the baseline: the queueing delay at the minimum rate.
MAX_ADDED_DELAY_S = 0.001
# The sampling error of a quantile is proportional to its value.
BASELINE_NOISE_FACTOR = 1.25
BASELINE_INTERVAL_COUNT = 32
INCREASE_FACTOR, DECREASE_FACTOR = 1.25, 0.5
# A rate that was not used is not known to be harmless, so the limit stays within this multiple of the usage.
MAX_USAGE_MULTIPLE = 3.0
# A few percent of an event loop, which cannot move DELAY_QUANTILE: the delay at this rate has other causes.
MIN_BYTES_PER_S = 8.0 * 1024**2
# A byte that is only copied between a file and a peer takes this share of the event loop's time for a put's.
COPY_WEIGHT = 1 / 3
# Pacing stretches a task to at most this share of its timeout, which several consecutive tasks share.
MAX_TIMEOUT_SHARE = 0.125
SEARCH_RATE_HALF_LIFE_S = 3.0


def _compute_quantile(delays: Collection[float]) -> float:
    return sorted(delays)[int(DELAY_QUANTILE * len(delays))]


class BackgroundBudget:
    """A FIFO token bucket. `bytes_per_s` is infinite after a control interval without searches."""

    def __init__(self) -> None:
        self.bytes_per_s = math.inf
        self._search_rate = 0.0
        self._baseline_delays = deque([0.0], BASELINE_INTERVAL_COUNT)
        self._queue_delays: list[float] = []
        self._interval_start_time = self._refill_time = read_clock()
        self._interval_start_bytes = self._requested_bytes = self._granted_bytes = 0.0

    def record_queue_delay(self, queue_delay_s: float) -> None:
        self._queue_delays.append(queue_delay_s)
        if (now := read_clock()) - self._interval_start_time >= CONTROL_INTERVAL_S:
            self._refill_bucket(now)

    def estimate_search_rate(self) -> float:
        """Return the recent peak of search requests per second, which decays once they stop."""
        self._refill_bucket(read_clock())
        return self._search_rate

    def create_pacer(self, timeout_s: float) -> "TaskPacer":
        return TaskPacer(self, timeout_s)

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
            self._update_rate((self._granted_bytes - self._interval_start_bytes) / elapsed_s)
            decayed_rate = self._search_rate * 0.5 ** (elapsed_s / SEARCH_RATE_HALF_LIFE_S)
            self._search_rate = max(decayed_rate, len(self._queue_delays) / elapsed_s)
            self._interval_start_time, self._interval_start_bytes = now, self._granted_bytes
            self._queue_delays.clear()

    def _update_rate(self, used_bytes_per_s: float) -> None:
        if not self._queue_delays:
            self.bytes_per_s = math.inf
            return
        delay_s = _compute_quantile(self._queue_delays)
        if min(self.bytes_per_s, used_bytes_per_s) <= MIN_BYTES_PER_S:
            self._baseline_delays.append(delay_s)
        if delay_s > BASELINE_NOISE_FACTOR * _compute_quantile(self._baseline_delays) + MAX_ADDED_DELAY_S:
            bytes_per_s = DECREASE_FACTOR * min(self.bytes_per_s, used_bytes_per_s)
        else:
            bytes_per_s = min(INCREASE_FACTOR * self.bytes_per_s, MAX_USAGE_MULTIPLE * used_bytes_per_s)
        self.bytes_per_s = max(bytes_per_s, MIN_BYTES_PER_S)


class TaskPacer:
    """Paces one kind of task by the budget, but never below the rate that its `timeout_s` requires."""

    def __init__(self, budget: BackgroundBudget, timeout_s: float) -> None:
        self._budget = budget
        self._max_duration_s = MAX_TIMEOUT_SHARE * timeout_s
        self._lock = asyncio.Lock()
        self._next_deadline = 0.0

    async def pace_step(self, byte_count: int, task_share: float) -> None:
        """Wait for the turn of a step that moves `byte_count` bytes, and is `task_share` of its task."""
        async with self._lock:
            await self._budget.acquire_bytes(byte_count, self._next_deadline)
            self._next_deadline = read_clock() + task_share * self._max_duration_s
