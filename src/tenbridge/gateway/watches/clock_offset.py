"""Bounds of another process's clock, from the times in its replies."""

import math

from tenbridge.replication.settings import MAX_CLOCK_DRIFT


class ClockOffset:
    """The other clock minus `read_clock` lies between `min_s` and `max_s`, however late a message was."""

    def __init__(self) -> None:
        self.min_s, self.max_s = -math.inf, math.inf
        self._receive_time = 0.0

    @property
    def uncertainty_s(self) -> float:
        return self.max_s - self.min_s

    def add_reading(self, other_time: float, send_time: float, receive_time: float) -> None:
        """A reading that contradicts the earlier ones replaces them, because the clock was stepped."""
        drift_s = MAX_CLOCK_DRIFT * (receive_time - self._receive_time)
        bounds = other_time - receive_time, other_time - send_time
        min_s, max_s = max(bounds[0], self.min_s - drift_s), min(bounds[1], self.max_s + drift_s)
        self.min_s, self.max_s = (min_s, max_s) if min_s <= max_s else bounds
        self._receive_time = receive_time
