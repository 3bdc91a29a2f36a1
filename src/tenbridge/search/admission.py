"""Load shedding: a concurrency limit that follows the standing queueing delay. No I/O."""

import math

from tenbridge.errors import OverloadedError

TARGET_DELAY_S = 0.15
INTERVAL_S = 0.25
# The limit falls only after this many consecutive intervals above the target, so that a stall sheds nothing.
OVERLOADED_INTERVAL_COUNT = 2
IDLE_RESET_S = 2.0
MIN_LIMIT = 8
MAX_LIMIT = 4_096


class AdmissionController:
    """As in CoDel, the minimum delay of an interval tells a standing queue from a burst."""

    def __init__(self) -> None:
        self.limit = float(MAX_LIMIT)
        self.in_flight_count = 0
        self._interval_start = 0.0
        self._min_delay_s = math.inf
        self._peak_count = 0
        self._slow_interval_count = 0

    def admit_query(self, now: float) -> None:
        """Raise OverloadedError, or count a query that `release_query` must end."""
        if now - self._interval_start >= INTERVAL_S:
            self._finish_interval(now)
        if self.in_flight_count >= self.limit:
            raise OverloadedError(
                f"in_flight_count={self.in_flight_count} searches reached the limit of {self.limit:.0f}"
            )
        self.in_flight_count += 1
        self._peak_count = max(self._peak_count, self.in_flight_count)

    def release_query(self) -> None:
        self.in_flight_count -= 1

    def record_delay(self, delay_s: float) -> None:
        self._min_delay_s = min(self._min_delay_s, delay_s)

    def _finish_interval(self, now: float) -> None:
        delay_s = self._min_delay_s
        if now - self._interval_start >= IDLE_RESET_S:
            self._slow_interval_count = 0
            self.limit = MAX_LIMIT
        elif delay_s == math.inf:
            return
        elif delay_s <= TARGET_DELAY_S:
            self._slow_interval_count = 0
            self.limit = min(self.limit * (2 if delay_s < TARGET_DELAY_S / 2 else 1.1), MAX_LIMIT)
        else:
            self._slow_interval_count += 1
            if self._slow_interval_count >= OVERLOADED_INTERVAL_COUNT:
                reduction = min(max(TARGET_DELAY_S / delay_s, 0.5), 0.9)
                self.limit = max(min(self.limit, self._peak_count) * reduction, MIN_LIMIT)
        self._interval_start = now
        self._min_delay_s = math.inf
        self._peak_count = self.in_flight_count
