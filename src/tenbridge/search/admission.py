"""Load shedding: a concurrency limit that follows the queueing delay. No I/O."""

import statistics

from tenbridge.errors import OverloadedError

TARGET_DELAY_S = 0.15
INTERVAL_S = 0.2
# The limit falls only after this many consecutive intervals above the target, so that a stall sheds nothing.
OVERLOADED_INTERVAL_COUNT = 2
IDLE_RESET_S = 2.0
MIN_LIMIT = 8
MAX_LIMIT = 4_096
# An unused limit stays near the actual concurrency, so that a sudden overload cannot build a long queue.
IDLE_LIMIT = 256
HEADROOM_FACTOR = 6


class AdmissionController:
    """Judges each interval by its median delay. The minimum would follow the least loaded node."""

    def __init__(self) -> None:
        self.limit = float(IDLE_LIMIT)
        self.in_flight_count = 0
        self._interval_start = 0.0
        self._delays_s: list[float] = []
        self._peak_count = 0
        self._slow_interval_count = 0

    def admit_query(self, now: float) -> None:
        """Raise OverloadedError, or count a query that `release_query` must end."""
        if now - self._interval_start >= IDLE_RESET_S:
            self.limit = max(self.limit, IDLE_LIMIT)
            self._slow_interval_count = 0
            self._start_interval(now)
        elif now - self._interval_start >= INTERVAL_S and self._delays_s:
            self._adjust_limit(statistics.median(self._delays_s))
            self._start_interval(now)
        if self.in_flight_count >= self.limit:
            raise OverloadedError(
                f"in_flight_count={self.in_flight_count} searches reached the limit of {self.limit:.0f}"
            )
        self.in_flight_count += 1
        self._peak_count = max(self._peak_count, self.in_flight_count)

    def release_query(self) -> None:
        self.in_flight_count -= 1

    def record_delay(self, delay_s: float) -> None:
        self._delays_s.append(delay_s)

    def _adjust_limit(self, delay_s: float) -> None:
        if delay_s <= TARGET_DELAY_S:
            self._slow_interval_count = 0
            ceiling = min(max(HEADROOM_FACTOR * self._peak_count, IDLE_LIMIT), MAX_LIMIT)
            self.limit = min(self.limit * (2 if delay_s < TARGET_DELAY_S / 2 else 1.1), ceiling)
            return
        self._slow_interval_count += 1
        if self._slow_interval_count >= OVERLOADED_INTERVAL_COUNT:
            # By Little's law, this concurrency gives the target delay at the present throughput.
            self.limit = max(min(self._peak_count * TARGET_DELAY_S / delay_s, self.limit), MIN_LIMIT)

    def _start_interval(self, now: float) -> None:
        self._interval_start = now
        self._delays_s.clear()
        self._peak_count = self.in_flight_count
