"""Adaptive batching: under load, a query waits for others, because each batch costs one exchange per site."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

from tenbridge.clock import read_clock
from tenbridge.protocol.search import MAX_BATCH_QUERIES

ItemT = TypeVar("ItemT")

MIN_WINDOW_LIMIT_S = 0.003
MAX_WINDOW_LIMIT_S = 0.054
WINDOW_LIMIT_PER_SITE_S = 0.00135
# A hedge at the farthest site costs more than one round trip.
ROUND_TRIP_FACTOR = 1.5
# However few the sites are, a window may be as long as their latency, up to the first value less the round
# trip, or to the second (journal/site-profile.md).
NEARBY_SITE_WINDOW_LIMIT_S, DISTANT_SITE_WINDOW_LIMIT_S = 0.026, 0.012
# The window follows the latency of the sites, as far as it exceeds that of an idle consortium.
IDLE_LATENCY_S = 0.002
WINDOW_PER_LATENCY = 2.5
# Queries wait only for this long after two of them overlapped, so a sequential client is never delayed.
CONCURRENCY_MEMORY_S = 1.0
READ_INTERVAL_PER_WINDOW = 0.1
# Bounds the size of a reply and the time that one batch takes from an event loop.
MAX_BATCH_HITS = 2_000
_LATENCY_SMOOTHING = 0.1
_MIN_TIMER_S = 0.001


def compute_window_limit(site_count: int, round_trip_s: float, latency_s: float = 0.0) -> float:
    """Waiting saves more with more sites, and the round trip to the farthest takes from the same latency."""
    limit_s = min(site_count * WINDOW_LIMIT_PER_SITE_S, MAX_WINDOW_LIMIT_S - ROUND_TRIP_FACTOR * round_trip_s)
    latency_limit_s = max(NEARBY_SITE_WINDOW_LIMIT_S - round_trip_s, DISTANT_SITE_WINDOW_LIMIT_S)
    return max(limit_s, min(latency_s, latency_limit_s), MIN_WINDOW_LIMIT_S)


class Batcher(Generic[ItemT]):
    """A batch leaves one window after its first item, or in the same event-loop turn without concurrency."""

    def __init__(self, dispatch: Callable[[list[ItemT]], None]) -> None:
        self.window_s = 0.0
        self._dispatch = dispatch
        self._items: list[ItemT] = []
        self._hit_count = 0
        self._concurrency_expiry = 0.0
        self._handle: asyncio.Handle | None = None

    def add_item(self, item: ItemT, hit_count: int, is_concurrent: bool) -> None:
        """`is_concurrent` says whether another query is in progress."""
        self._items.append(item)
        self._hit_count += hit_count
        now = read_clock()
        if is_concurrent:
            self._concurrency_expiry = now + CONCURRENCY_MEMORY_S
        if len(self._items) >= MAX_BATCH_QUERIES or self._hit_count >= MAX_BATCH_HITS:
            self._flush_items()
        elif self._handle is None:
            loop = asyncio.get_running_loop()
            if self.window_s < _MIN_TIMER_S or now >= self._concurrency_expiry:
                self._handle = loop.call_soon(self._flush_items)
            else:
                self._handle = loop.call_later(self.window_s, self._flush_items)

    def end_window(self) -> None:
        """Send the waiting items at the end of this event-loop turn."""
        if self._handle is not None:
            self._handle.cancel()
            self._handle = asyncio.get_running_loop().call_soon(self._flush_items)

    def get_window(self, now: float) -> float:
        """Return how long a new batch would stay open."""
        return self.window_s if now < self._concurrency_expiry else 0.0

    def get_read_interval(self, now: float) -> float:
        """Return how long replies may wait in their sockets. They wait only while queries do."""
        return READ_INTERVAL_PER_WINDOW * self.get_window(now)

    def record_latency(self, latency_s: float, window_limit_s: float) -> None:
        """`latency_s` runs from a dispatch to its replies, so it includes this process's own load."""
        window_s = min(WINDOW_PER_LATENCY * max(latency_s - IDLE_LATENCY_S, 0), window_limit_s)
        self.window_s += _LATENCY_SMOOTHING * (window_s - self.window_s)

    def _flush_items(self) -> None:
        if self._handle is not None:
            self._handle.cancel()
        items, self._items = self._items, []
        self._handle = None
        self._hit_count = 0
        self._dispatch(items)
