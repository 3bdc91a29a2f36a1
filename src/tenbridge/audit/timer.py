"""Timeouts that seldom expire. Setting and cancelling a timer of the event loop for each would cost more."""

import asyncio
import math
from collections.abc import Callable

from tenbridge.clock import read_clock
from tenbridge.loop_lag import TIMER_RESOLUTION_S


class SharedTimer:
    """Calls `callback(now)` at about the earliest scheduled time. It must schedule the later times again."""

    def __init__(self, callback: Callable[[float], None]) -> None:
        self._callback = callback
        self._due_time = math.inf
        self._handle: asyncio.TimerHandle | None = None

    def schedule_call(self, due_time: float) -> None:
        if due_time < self._due_time:
            if self._handle is not None:
                self._handle.cancel()
            delay_s = max(due_time - read_clock(), TIMER_RESOLUTION_S)
            self._due_time, self._handle = (
                due_time,
                asyncio.get_running_loop().call_later(delay_s, self._expire),
            )

    def cancel_call(self) -> None:
        if self._handle is not None:
            self._handle.cancel()
            self._due_time, self._handle = math.inf, None

    def _expire(self) -> None:
        self._due_time, self._handle = math.inf, None
        self._callback(read_clock())
