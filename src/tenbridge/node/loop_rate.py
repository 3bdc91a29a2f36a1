"""Limits a backfill to the share of the event loop that searches leave.

The loop transfers every text and vector, so the worker's low priority does not protect searches from that.
"""

import time

from tenbridge.clock import read_clock

# Above this, the loop's queueing delay shows in the latency of searches (journal/site-profile.md).
TARGET_UTILIZATION = 0.2
SAMPLE_INTERVAL_S = 0.5
# Rows per second that one node embeds. The minimum takes about a tenth of the loop, copies included.
MIN_RATE, MAX_RATE = 8_000.0, 200_000.0
MAX_STEP_FACTOR = 1.5


class LoopRateLimit:
    def __init__(self) -> None:
        self._rate = MIN_RATE
        self._sample_time = read_clock()
        self._sample_cpu_s = time.thread_time()

    def update_rate(self) -> float:
        """Return the present limit. Call it in the event loop."""
        now, cpu_s = read_clock(), time.thread_time()
        if (elapsed_s := now - self._sample_time) >= SAMPLE_INTERVAL_S:
            utilization = max((cpu_s - self._sample_cpu_s) / elapsed_s, TARGET_UTILIZATION / MAX_STEP_FACTOR)
            self._rate = min(max(self._rate * TARGET_UTILIZATION / utilization, MIN_RATE), MAX_RATE)
            self._sample_time, self._sample_cpu_s = now, cpu_s
        return self._rate
