"""Appends to one replica's log in a native thread.

A Python thread takes the GIL after each of a write's system calls, and so competes with a busy event loop
(journal/small-sites.md).
"""

import asyncio
import os
from collections.abc import Callable
from typing import NamedTuple

from tenbridge._native import appending
from tenbridge.files import select_sync_function

_Completion = Callable[[None, OSError | None], None]


class LogAppend(NamedTuple):
    """Write and sync `content` at `offset`. Then write `position_record` at the start of its file."""

    descriptor: int
    offset: int
    content: bytes
    position_descriptor: int
    position_record: bytes


class LogAppender:
    """Runs one append at a time. Its files must stay open until it is reported, or `close` returns."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._thread = appending.AppendThread()
        self._on_completion: _Completion | None = None
        loop.add_reader(self._thread.fileno(), self._report_result)

    def start_append(self, append: LogAppend, on_completion: _Completion) -> None:
        self._thread.start_append(
            None,
            b"",
            0,
            append.descriptor,
            append.offset,
            append.content,
            append.position_descriptor,
            0,
            append.position_record,
            select_sync_function(),
        )
        self._on_completion = on_completion

    async def close(self) -> None:
        """Wait for a running append, and discard its result."""
        if self._on_completion is not None:
            completion = asyncio.Event()
            self._on_completion = lambda *_: completion.set()
            await completion.wait()
        self._loop.remove_reader(self._thread.fileno())

    def _report_result(self) -> None:
        if (result := self._thread.finish_append()) is None or (on_completion := self._on_completion) is None:
            return
        self._on_completion = None
        error_number = result[0] or self._thread.get_index_error()
        on_completion(None, OSError(error_number, os.strerror(error_number)) if error_number else None)
