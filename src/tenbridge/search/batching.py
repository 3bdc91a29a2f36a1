"""Adaptive batching: a minimum interval between dispatches that follows the sites' latency."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

from tenbridge.clock import read_clock
from tenbridge.protocol.search import MAX_BATCH_QUERIES

ItemT = TypeVar("ItemT")

MAX_WINDOW_S = 0.02
# Below 1, so that a client that sends one query at a time is never delayed.
WINDOW_PER_LATENCY = 0.75
# Bounds the size of a reply and the time that one batch takes from an event loop.
MAX_BATCH_HITS = 2_000
_LATENCY_SMOOTHING = 0.2
_MIN_TIMER_S = 0.001


class Batcher(Generic[ItemT]):
    """An item that arrives at least one window after the last dispatch leaves in the same event-loop turn."""

    def __init__(self, dispatch: Callable[[list[ItemT]], None]) -> None:
        self.window_s = 0.0
        self._dispatch = dispatch
        self._items: list[ItemT] = []
        self._hit_count = 0
        self._last_dispatch_time = 0.0
        self._handle: asyncio.Handle | None = None

    def add_item(self, item: ItemT, hit_count: int) -> None:
        self._items.append(item)
        self._hit_count += hit_count
        if len(self._items) >= MAX_BATCH_QUERIES or self._hit_count >= MAX_BATCH_HITS:
            self._flush_items()
        elif self._handle is None:
            loop = asyncio.get_running_loop()
            delay_s = self._last_dispatch_time + self.window_s - read_clock()
            if delay_s < _MIN_TIMER_S:
                self._handle = loop.call_soon(self._flush_items)
            else:
                self._handle = loop.call_later(delay_s, self._flush_items)

    def record_latency(self, latency_s: float) -> None:
        """`latency_s` runs from a dispatch to its replies, so it includes this process's own load."""
        window_s = min(WINDOW_PER_LATENCY * latency_s, MAX_WINDOW_S)
        self.window_s += _LATENCY_SMOOTHING * (window_s - self.window_s)

    def _flush_items(self) -> None:
        if self._handle is not None:
            self._handle.cancel()
        items, self._items = self._items, []
        self._handle = None
        self._hit_count = 0
        self._last_dispatch_time = read_clock()
        self._dispatch(items)
