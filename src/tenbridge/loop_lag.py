"""The time for which ready work waits for this process's event loop."""

import asyncio

from tenbridge.clock import read_clock

SAMPLE_INTERVAL_S = 0.02
TIMER_RESOLUTION_S = 0.001


class LoopLagMeter:
    """Measures the lateness of a timer, which runs only while the meter is being read."""

    def __init__(self) -> None:
        self._lag_s = 0.0
        self._sample_time = 0.0
        self._is_sampling = False

    def read_lag(self, now: float) -> float:
        if not self._is_sampling:
            self._is_sampling = True
            if now - self._sample_time > SAMPLE_INTERVAL_S + self._lag_s:
                self._lag_s = 0.0
            asyncio.get_running_loop().call_later(SAMPLE_INTERVAL_S, self._record_lag, now)
        return self._lag_s

    def _record_lag(self, start_time: float) -> None:
        self._is_sampling, self._sample_time = False, read_clock()
        self._lag_s = max(self._sample_time - start_time - SAMPLE_INTERVAL_S - TIMER_RESOLUTION_S, 0.0)
