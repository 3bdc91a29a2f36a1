"""When a search is also sent to a second gateway. No I/O."""

import threading
from collections import deque

INITIAL_HEDGE_DELAY_S = 0.5
# Shorter delays are within the jitter of the client's own threads and event loop.
MIN_HEDGE_DELAY_S = 0.025
# A hedge counts against quotas, so it is due only well beyond this quantile of the recent latencies.
LATENCY_QUANTILE = 0.9
LATENCY_FACTOR = 1.5
LATENCY_SAMPLE_COUNT = 100
SEARCHES_PER_HEDGE = 10
MAX_SAVED_HEDGES = 10


class SearchHedger:
    """Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._latencies_s: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._token_count = MAX_SAVED_HEDGES * SEARCHES_PER_HEDGE

    def record_search(self, latency_s: float) -> None:
        with self._lock:
            self._latencies_s.append(latency_s)
            self._token_count = min(self._token_count + 1, MAX_SAVED_HEDGES * SEARCHES_PER_HEDGE)

    def compute_delay(self) -> float:
        with self._lock:
            latencies_s = sorted(self._latencies_s)
        if not latencies_s:
            return INITIAL_HEDGE_DELAY_S
        return max(LATENCY_FACTOR * latencies_s[int(LATENCY_QUANTILE * len(latencies_s))], MIN_HEDGE_DELAY_S)

    def spend_budget(self) -> bool:
        """Return whether the budget allows one more hedge."""
        with self._lock:
            if self._token_count < SEARCHES_PER_HEDGE:
                return False
            self._token_count -= SEARCHES_PER_HEDGE
            return True
