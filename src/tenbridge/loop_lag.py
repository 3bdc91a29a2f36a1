"""The time for which ready work waits for this process's event loop."""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.cpu_time import read_runnable_seconds

SAMPLE_INTERVAL_S = 0.02
TIMER_RESOLUTION_S = 0.001
# A node that is busy for this share of the time could not also carry the load of its two peers.
FULL_BACKLOG_BUSY_SHARE = 1 / 3


class LoopLagMeter:
    """Measures the lateness of a timer, which runs only while the meter is being read.

    `backlog_s` is the part of the lag that less work would shorten. An idle loop also lags, when its process
    is paused or its host withholds the CPU (journal/batch-interval.md).
    """

    def __init__(self) -> None:
        self.backlog_s = 0.0
        self._runnable_s, self._runnable_time = read_runnable_seconds(), read_clock()
        self._lag_s = 0.0
        self._sample_time = 0.0
        self._is_sampling = False

    def read_lag(self, now: float) -> float:
        if not self._is_sampling:
            self._is_sampling = True
            if now - self._sample_time > SAMPLE_INTERVAL_S + self._lag_s:
                self._lag_s = self.backlog_s = 0.0
            asyncio.get_running_loop().call_later(SAMPLE_INTERVAL_S, self._record_lag, now)
        return self._lag_s

    def _record_lag(self, start_time: float) -> None:
        self._is_sampling, self._sample_time = False, read_clock()
        self._lag_s = max(self._sample_time - start_time - SAMPLE_INTERVAL_S - TIMER_RESOLUTION_S, 0.0)
        self.backlog_s = self._lag_s
        if self._lag_s:
            self.backlog_s *= min(self._measure_busy_share(self._sample_time) / FULL_BACKLOG_BUSY_SHARE, 1.0)

    def _measure_busy_share(self, now: float) -> float:
        """Return the share since the previous lag. A reading opens a file, so a prompt loop makes none."""
        start_runnable_s, start_time = self._runnable_s, self._runnable_time
        self._runnable_s, self._runnable_time = read_runnable_seconds(), now
        return max(self._runnable_s - start_runnable_s, 0.0) / (now - start_time)
