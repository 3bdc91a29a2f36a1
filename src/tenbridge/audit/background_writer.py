"""Writes one block at a time for the event loop, which never waits for the disk.

The loop frames the usual block, and a native thread appends it without the GIL. A Python thread handles the
rare cases: a large block, a new file, and a file that has changed or ends in a failed write.
"""

import asyncio
import errno
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from tenbridge._native import appending
from tenbridge.audit.chain import ChainWriter, WrittenBlock
from tenbridge.clock import read_clock

# SHA-256 of this size holds the event loop for 0.2 to 0.7 ms.
MAX_LOOP_PAYLOAD_BYTES = 256 * 1024


class BackgroundWriter:
    """Calls `on_finish` in the event loop with each write's result and its duration in seconds."""

    _payload: bytes
    _block: WrittenBlock

    def __init__(
        self, chain: ChainWriter, on_finish: Callable[[WrittenBlock | OSError, float], None]
    ) -> None:
        self._chain, self._on_finish = chain, on_finish
        self._thread = appending.AppendThread()
        # Searches wait for the writes, which therefore must not queue behind other threads' work.
        self._executor = ThreadPoolExecutor(1, "audit")
        self._executor_result: tuple[WrittenBlock | OSError, float] | None = None
        self._loop: asyncio.AbstractEventLoop | None = None

    def start_write(self, payload: bytes) -> None:
        """The previous write must have been reported."""
        if (loop := asyncio.get_running_loop()) is not self._loop:
            self._loop = loop
            loop.add_reader(self._thread.fileno(), self._report_result)
        self._payload = payload
        if len(payload) <= MAX_LOOP_PAYLOAD_BYTES and (
            block := self._chain.start_block(payload, time.time(), self._thread)
        ):
            self._block = block
        else:
            self._executor.submit(self._write_in_executor)

    def has_succeeded(self) -> bool:
        """Return whether a block is durable that has not been reported yet."""
        if (result := self._executor_result) is not None:
            return isinstance(result[0], WrittenBlock)
        return self._thread.has_succeeded()

    def _write_in_executor(self) -> None:
        result: WrittenBlock | OSError
        start_time = read_clock()
        try:
            result = self._chain.append_block(self._payload, time.time())
        except Exception as error:
            result = error if isinstance(error, OSError) else OSError(errno.EIO, repr(error))
        self._payload, self._executor_result = b"", (result, read_clock() - start_time)
        os.eventfd_write(self._thread.fileno(), 1)

    def _report_result(self) -> None:
        if (thread_result := self._thread.finish_append()) is not None:
            status, duration_s = thread_result
            if status == appending.STATUS_FILE_CHANGED:
                self._executor.submit(self._write_in_executor)
            elif status:
                self._on_finish(OSError(status, os.strerror(status)), duration_s)
            else:
                self._chain.commit_block(self._block)
                self._on_finish(self._block, duration_s)
        elif (result := self._executor_result) is not None:
            self._executor_result = None
            self._on_finish(*result)
