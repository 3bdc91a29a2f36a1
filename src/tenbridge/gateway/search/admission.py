"""Load shedding: a concurrency limit that applies while searches wait in a standing queue. No I/O."""

import math
from collections import Counter

from tenbridge.errors import OverloadedError

MIN_LIMIT = 8
# A few long searches can occupy a site for a whole timeout.
MIN_LONG_LIMIT = 3
# A queue is standing if no batch has met the target for this many target delays. A stall is shorter.
INTERVAL_FACTOR = 5
# The limit is lifted after this many intervals without a batch above the target. If it has refused a query
# meanwhile, the excess load is still there, and the limit only doubles.
RESET_INTERVAL_COUNT = 4
# The limit grows by this share per round trip while batches meet the target.
GROWTH_PER_QUERY = 0.1
# A queue takes an interval to show. So of the queries admitted in one, this many may be in flight, or
# `BURST_FACTOR` times the concurrency that last met the target.
MIN_BURST_LIMIT = 256
BURST_FACTOR = 6


class AdmissionController:
    """Judges by queueing delay alone. A distant, slow or silent site adds latency, but no queue.

    Beyond the limits, a user who has less than an equal share of the queries in flight is still admitted.
    So is a user who has none, while the limit is held by queries of earlier intervals: nodes run a cheap scan
    before those.
    """

    def __init__(self, target_delay_s: float, max_limit: int, min_limit: int = MIN_LIMIT) -> None:
        self._target_delay_s = target_delay_s
        self._interval_s = INTERVAL_FACTOR * target_delay_s
        self._min_limit = min_limit
        self._max_limit = max_limit
        self._user_counts: Counter[bytes] = Counter()
        self._busy_start_time = self._arrival_time = self._refusal_time = self._release_time = -math.inf
        self._limit = float(max_limit)
        self._in_flight_count = self._burst_count = self._proven_count = 0
        self._burst_limit = MIN_BURST_LIMIT
        self._burst_start_time = self._halving_time = -math.inf
        self._reduction_time = self._reset_time = math.inf

    @property
    def is_limited(self) -> bool:
        """Whether a standing queue has lowered the limit."""
        return self._limit < self._max_limit

    def admit_query(self, now: float, user: bytes = b"") -> None:
        """Raise OverloadedError, or count a query that `release_query` must end."""
        self.check_capacity(now, user)
        self._in_flight_count += 1
        self._burst_count += 1
        self._user_counts[user] += 1

    def check_capacity(self, now: float, user: bytes) -> None:
        """Raise OverloadedError if a query that arrives now is refused."""
        self._arrival_time = now
        if not self._in_flight_count:
            self._busy_start_time = now
            if now - self._release_time >= self._interval_s:
                self._limit, self._reduction_time, self._reset_time = self._max_limit, math.inf, math.inf
        if now >= self._reset_time:
            self._relax_limit(now)
        if now - self._burst_start_time >= self._interval_s:
            self._burst_start_time, self._burst_count = now, 0
            self._burst_limit = max(
                BURST_FACTOR * min(self._proven_count, self._in_flight_count), MIN_BURST_LIMIT
            )
        is_at_limit = self._in_flight_count >= self._limit
        if (is_at_limit or self._burst_count >= self._burst_limit) and not self._is_below_share(user):
            if is_at_limit:
                self._refusal_time = now
            raise OverloadedError(f"in_flight_count={self._in_flight_count} searches is the present limit")

    def release_query(self, admission_time: float, now: float, user: bytes = b"") -> None:
        self._user_counts[user] -= 1
        if not self._user_counts[user]:
            del self._user_counts[user]
        self._in_flight_count -= 1
        self._release_time = now
        self._burst_count -= admission_time >= self._burst_start_time

    def record_batch(self, query_count: int, queue_delay_s: float, latency_s: float, now: float) -> None:
        if (excess_s := min(queue_delay_s, latency_s) - self._target_delay_s) <= 0:
            self._reduction_time, self._proven_count = math.inf, self._in_flight_count
            self._limit = min(self._limit + GROWTH_PER_QUERY * query_count, self._max_limit)
            return
        if self._is_single_burst():
            return
        self._reset_time = now + RESET_INTERVAL_COUNT * self._interval_s
        if now >= self._reduction_time:
            # By Little's law, this concurrency removes the excess delay at the present throughput.
            concurrency = min(self._in_flight_count, self._limit)
            self._limit = max(concurrency * (1 - excess_s / latency_s), self._min_limit)
            # The queries that were admitted under the previous limit take this long to leave.
            self._reduction_time = now + max(latency_s, self._interval_s)
        elif self._reduction_time == math.inf:
            self._reduction_time = now + self._interval_s

    def record_overload(self, now: float) -> None:
        """A site has refused a batch, which proves a standing queue however soon the refusal came."""
        if self._is_single_burst():
            return
        self._reset_time = now + RESET_INTERVAL_COUNT * self._interval_s
        if now - self._halving_time >= self._interval_s:
            self._halving_time = now
            self._limit = max(min(self._in_flight_count, self._limit) / 2, self._min_limit)

    def _is_single_burst(self) -> bool:
        """Whether all queries in flight arrived together, so that their queue drains by itself."""
        return self._arrival_time - self._busy_start_time < self._target_delay_s

    def _relax_limit(self, now: float) -> None:
        reset_interval_s = RESET_INTERVAL_COUNT * self._interval_s
        self._reduction_time = math.inf
        if now - self._refusal_time < reset_interval_s:
            self._limit, self._reset_time = min(2 * self._limit, self._max_limit), now + reset_interval_s
        else:
            self._limit, self._reset_time = self._max_limit, math.inf

    def _is_below_share(self, user: bytes) -> bool:
        if user not in self._user_counts and self._burst_count < MIN_LIMIT:
            return True
        user_count = len(self._user_counts) + (user not in self._user_counts)
        return (self._user_counts[user] + 1) * user_count <= min(self._limit, self._in_flight_count)
