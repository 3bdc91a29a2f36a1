"""Keeps searches from saturating the event loop, which also renews the read leases.

Measurements are in journal/consortium-runs.md.
"""

import asyncio
import time

from tenbridge.clock import read_clock
from tenbridge.errors import OverloadedError

# Handing a scan to a thread costs CPU, so an idle loop runs scans of up to the larger estimate itself.
MIN_INLINE_S, MAX_INLINE_S = 0.0001, 0.008
TARGET_UTILIZATION = 0.6
SAMPLE_INTERVAL_S = 0.1
DECREASE_FACTOR, INCREASE_FACTOR = 0.5, 1.05
# Far below the lease duration. Without this limit, a backlog delays the renewals, and every search then
# fails over to peers in the same state, which sustains the backlog.
MAX_TURN_S = 0.1


class LoopLoad:
    """A scan whose estimate exceeds `inline_limit_s` belongs in a thread."""

    def __init__(self) -> None:
        self.inline_limit_s = MAX_INLINE_S
        self._sample_time = read_clock()
        self._sample_cpu_s = time.thread_time()
        self._turn_deadline: float | None = None

    def admit_search(self) -> None:
        """Raise OverloadedError if searches have held this turn of the loop for `MAX_TURN_S`."""
        now = read_clock()
        if self._turn_deadline is None:
            self._turn_deadline = now + MAX_TURN_S
            asyncio.get_running_loop().call_soon(self._end_turn)
            if now - self._sample_time >= SAMPLE_INTERVAL_S:
                self._adjust_inline_limit(now)
        elif now > self._turn_deadline:
            raise OverloadedError(f"searches have held the event loop for max_turn_s={MAX_TURN_S}")

    def _end_turn(self) -> None:
        self._turn_deadline = None

    def _adjust_inline_limit(self, now: float) -> None:
        cpu_s = time.thread_time()
        is_busy = cpu_s - self._sample_cpu_s > TARGET_UTILIZATION * (now - self._sample_time)
        limit_s = self.inline_limit_s * (DECREASE_FACTOR if is_busy else INCREASE_FACTOR)
        self.inline_limit_s = min(max(limit_s, MIN_INLINE_S), MAX_INLINE_S)
        self._sample_time, self._sample_cpu_s = now, cpu_s
