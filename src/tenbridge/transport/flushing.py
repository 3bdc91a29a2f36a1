"""Writes the frames that a process has queued, in one write per connection."""

import asyncio
from collections.abc import Callable


class Flusher:
    """Queued frames leave at the end of the event-loop turn, or on leaving a `with` block."""

    def __init__(self) -> None:
        self._writers: list[Callable[[], None]] = []
        self._is_flush_due = False

    def add_writer(self, write_queue: Callable[[], None]) -> None:
        self._writers.append(write_queue)
        if not self._is_flush_due:
            self._is_flush_due = True
            asyncio.get_running_loop().call_soon(self.run_writers)

    def __enter__(self) -> None:
        self._is_flush_due = True

    def run_writers(self, *_: object) -> None:
        self._is_flush_due = False
        if writers := self._writers:
            self._writers = []
            for write_queue in writers:
                write_queue()

    __exit__ = run_writers
