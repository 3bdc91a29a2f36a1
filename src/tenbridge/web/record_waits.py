"""Lets the responses of one turn of the event loop share one block of the audit log.

The searches of a batch end together. If the first started a write, the others would wait for a second one.
"""

import asyncio
from collections.abc import Callable
from functools import partial

from tenbridge.audit.log import AuditRecorder, FlushError
from tenbridge.audit.waiters import RecordWaiters
from tenbridge.clock import read_clock

# How long a retryable refusal waits for its record. It is then sent regardless.
REFUSAL_TIMEOUT_S = 0.1
# The turns of the event loop from the end of a write to that of its flush.
RESULT_TURN_COUNT = 2


class RecordWaits:
    """A mark is the number of a turn's flush."""

    def __init__(self, audit: AuditRecorder) -> None:
        self.audit = audit
        self._waiters = RecordWaiters()
        self._started_mark = self._durable_mark = 0
        self._is_flush_scheduled = False

    async def wait_for_records(self, deadline: float) -> bool:
        """Return whether all earlier records are durable, at `deadline` at the latest."""
        if self.audit.write_failure is not None:
            return False
        mark = self._schedule_flush()
        if deadline > read_clock():
            future = asyncio.get_running_loop().create_future()
            self._waiters.add_waiter(
                mark, deadline, lambda: None if future.done() else future.set_result(None)
            )
            await future
            # A lagging event loop runs an expired timer before it reads the result of a finished write.
            for _ in range(RESULT_TURN_COUNT):
                if mark > self._durable_mark:
                    await asyncio.sleep(0)
        return mark <= self._durable_mark

    async def require_records(self, deadline: float) -> None:
        """Raise UnavailableError unless all earlier records are durable by `deadline`."""
        if not await self.wait_for_records(deadline):
            raise self.audit.create_refusal(self.audit.write_failure or "the disk is too slow")

    def call_after_records(self, callback: Callable[[], object]) -> None:
        """Call `callback` once all earlier records are durable, or after `REFUSAL_TIMEOUT_S`."""
        self._waiters.add_waiter(self._schedule_flush(), read_clock() + REFUSAL_TIMEOUT_S, callback)

    def _schedule_flush(self) -> int:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._start_flush)
        return self._started_mark + 1

    def _start_flush(self) -> None:
        self._started_mark += 1
        self._is_flush_scheduled = False
        self.audit.start_flush(partial(self._finish_flush, self._started_mark))

    def _finish_flush(self, mark: int, error: FlushError) -> None:
        if error is None:
            self._durable_mark = max(self._durable_mark, mark)
        self._waiters.release_waiters(mark)
