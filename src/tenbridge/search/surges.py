"""Load shedding: a rate limit that applies while a rise of the query rate makes searches late. No I/O.

The concurrency limit of `admission` cannot do this. When many gateways overload shared sites, each has only
a few searches in progress (journal/load-shedding.md).
"""

import math
from collections import deque

from tenbridge.errors import OverloadedError
from tenbridge.search.admission import IDLE_RESET_S, INTERVAL_S

LATE_LATENCY_S = 0.09
# An interval is slow when more than this share of its searches were late.
MAX_LATE_SHARE = 0.2
SLOW_INTERVAL_COUNT = 4
# The normal rate is an average over the intervals that were not slow.
NORMAL_RATE_MEMORY_S = 15.0
MIN_HISTORY_S = 4.0
MIN_NORMAL_RATE = 5.0
# Ratios of the offered rate to the normal rate. A start also needs a rise that Poisson noise cannot explain.
START_RATIO = 1.4
END_RATIO = 1.2
MIN_STANDARD_DEVIATIONS = 3
# Shedding may not shorten the latency at all, so the limit stays above these shares of the two rates.
MIN_NORMAL_SHARE = 0.85
MIN_OFFERED_SHARE = 0.4
DECREASE_FACTOR = 0.9
INCREASE_FACTOR = 1.03
# Searches that are read together get one decision, because most of their cost is per batch.
DECISION_PERIOD_S = 0.01


class SurgeLimiter:
    """`rate_limit` is in searches per second, and None outside a surge."""

    def __init__(self) -> None:
        self._tokens = self._decision_time = 0.0
        self._clear_history(-math.inf)

    def admit_query(self, now: float) -> None:
        """Raise OverloadedError, or admit a search whose latency `record_latency` should get."""
        if now - self._interval_start >= INTERVAL_S:
            self._end_interval(now)
        self._offered_count += 1
        if (rate_limit := self.rate_limit) is None:
            return
        if (elapsed_s := now - self._decision_time) >= DECISION_PERIOD_S:
            self._tokens = min(self._tokens + rate_limit * elapsed_s, rate_limit * INTERVAL_S)
            self._decision_time, self._is_admitting = now, self._tokens > 0
        if not self._is_admitting:
            raise OverloadedError(f"searches are late, and exceed the limit of {rate_limit:.0f} per second")
        self._tokens -= 1

    def record_latency(self, latency_s: float) -> None:
        self._answered_count += 1
        self._late_count += latency_s > LATE_LATENCY_S

    def _clear_history(self, now: float) -> None:
        self.rate_limit: float | None = None
        self._normal_count = self._normal_duration_s = 0.0
        # The offered count and the duration of the latest intervals.
        self._intervals: deque[tuple[int, float]] = deque(maxlen=SLOW_INTERVAL_COUNT + 1)
        self._slow_interval_count = 0
        self._tokens = 0.0
        self._decision_time = now
        self._is_admitting = True
        self._start_interval(now)

    def _start_interval(self, now: float) -> None:
        self._interval_start = now
        self._offered_count = self._answered_count = self._late_count = 0

    def _end_interval(self, now: float) -> None:
        duration_s = now - self._interval_start
        if duration_s >= IDLE_RESET_S:
            self._clear_history(now)
        elif self._answered_count:
            is_slow = self._late_count > MAX_LATE_SHARE * self._answered_count
            self._slow_interval_count = self._slow_interval_count + 1 if is_slow else 0
            self._intervals.append((self._offered_count, duration_s))
            if self.rate_limit is not None or self._slow_interval_count >= SLOW_INTERVAL_COUNT:
                self._adjust_limit(is_slow)
            elif not is_slow:
                decay = 1 - duration_s / NORMAL_RATE_MEMORY_S
                self._normal_count = decay * self._normal_count + self._offered_count
                self._normal_duration_s = decay * self._normal_duration_s + duration_s
            self._start_interval(now)

    def _adjust_limit(self, is_slow: bool) -> None:
        if self._normal_duration_s < MIN_HISTORY_S:
            return
        normal_rate = self._normal_count / self._normal_duration_s
        duration_s = sum(duration_s for _, duration_s in self._intervals)
        offered_rate = sum(count for count, _ in self._intervals) / duration_s
        floor = max(MIN_NORMAL_SHARE * normal_rate, MIN_OFFERED_SHARE * offered_rate)
        if self.rate_limit is None:
            noise = MIN_STANDARD_DEVIATIONS * math.sqrt(normal_rate / duration_s)
            start_rate = max(START_RATIO * normal_rate, normal_rate + noise)
            if normal_rate >= MIN_NORMAL_RATE and offered_rate > start_rate:
                self.rate_limit, self._tokens = max(normal_rate, floor), 0.0
        elif offered_rate < END_RATIO * normal_rate or self.rate_limit > 2 * offered_rate:
            self.rate_limit = None
        else:
            self.rate_limit = max(self.rate_limit * (DECREASE_FACTOR if is_slow else INCREASE_FACTOR), floor)
