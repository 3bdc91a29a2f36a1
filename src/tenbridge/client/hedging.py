"""Which server a call asks first, and when a search is also sent to the next one. No I/O."""

import random
import threading
from collections import deque

INITIAL_HEDGE_DELAY_S = 0.5
# Shorter delays are within the jitter of the client's own threads and event loop.
MIN_HEDGE_DELAY_S = 0.025
# A hedge counts against quotas. The factor spares a narrow distribution, and the quantile a wide one.
MEDIAN_FACTOR = 1.5
LATENCY_QUANTILE = 0.95
LATENCY_SAMPLE_COUNT = 100
SEARCHES_PER_HEDGE = 10
INITIAL_SAVED_HEDGES = 10
# A paused gateway holds all searches that a client has in flight.
MAX_SAVED_HEDGES = 100


def shuffle_indexes(count: int) -> list[int]:
    return random.sample(range(count), count)


class ServerOrder:
    """Calls stay with one server, which can then batch them, until it fails or a search is late there.

    So a slow gateway loses its searches soon, and a fast one keeps them for long. Threads may share it:
    a lost update only changes which server is asked first.

    Each client's searches cycle through the servers in its own random order. With a common order, clients
    that meet at a server would leave it together, and overload one server after another.
    """

    def __init__(self, server_count: int, preferred_index: int = 0) -> None:
        self._server_count = server_count
        self._search_cycle = shuffle_indexes(server_count)
        self._preferred_index = self._proven_index = preferred_index
        # The servers that have not answered since they failed or were late.
        self._silent_indexes: set[int] = set()

    def list_indexes(self, is_hedged: bool = True) -> list[int]:
        """Without a hedge, a silent server costs a timeout. So such a call moves only after an answer."""
        if is_hedged:
            return self._list_search_indexes(self._preferred_index)
        return [*range(self._proven_index, self._server_count), *range(self._proven_index)]

    def _list_search_indexes(self, first_index: int) -> list[int]:
        position = self._search_cycle.index(first_index)
        return self._search_cycle[position:] + self._search_cycle[:position]

    def prefer_next_server(self) -> None:
        self._preferred_index = self._proven_index = (self._proven_index + 1) % self._server_count

    def record_late_search(self, index: int) -> None:
        self._silent_indexes.add(index)
        next_index = self._list_search_indexes(index)[1 % self._server_count]
        if index == self._preferred_index and next_index not in self._silent_indexes:
            self._preferred_index = next_index

    def record_answer(self, index: int, first_index: int) -> None:
        """Server `index` has decided a call that asked `first_index` first."""
        self._silent_indexes.discard(index)
        if index != first_index:
            self._silent_indexes.add(first_index)
            self._preferred_index = index
        if index == self._preferred_index:
            self._proven_index = index


class SearchHedger:
    """Threads may share it."""

    def __init__(self, order: ServerOrder) -> None:
        self._order = order
        self._lock = threading.Lock()
        self._latencies_s: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._token_count = INITIAL_SAVED_HEDGES * SEARCHES_PER_HEDGE

    def record_search(self, latency_s: float) -> None:
        with self._lock:
            self._latencies_s.append(latency_s)
            self._token_count = min(self._token_count + 1, MAX_SAVED_HEDGES * SEARCHES_PER_HEDGE)

    def compute_delay(self) -> float:
        with self._lock:
            latencies_s = sorted(self._latencies_s)
        if not (count := len(latencies_s)):
            return INITIAL_HEDGE_DELAY_S
        quantile_s = latencies_s[int(LATENCY_QUANTILE * (count - 1))]
        return max(MEDIAN_FACTOR * latencies_s[count // 2], quantile_s, MIN_HEDGE_DELAY_S)

    def request_hedge(self, late_index: int) -> bool:
        """A search has outlasted its delay at server `late_index`. Return whether it may be hedged."""
        self._order.record_late_search(late_index)
        with self._lock:
            if self._token_count < SEARCHES_PER_HEDGE:
                return False
            self._token_count -= SEARCHES_PER_HEDGE
            return True
