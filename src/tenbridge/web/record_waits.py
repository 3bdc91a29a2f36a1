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
# A response that is ready only at its deadline is not withheld for the sake of one ordinary write. A lagging
# event loop starts that write and reads its result late, so the wait has steps that long turns extend.
MIN_RECORD_TIMEOUT_S = 0.03
RECORD_TIMEOUT_STEP_COUNT = 3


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
        return await self._wait_for_mark(self._schedule_flush(), deadline)

    async def require_records(self, deadline: float) -> None:
        """Raise UnavailableError unless all earlier records are durable by `deadline`, or soon after it."""
        if self.audit.write_failure is None:
            mark, step_deadline = self._schedule_flush(), deadline - MIN_RECORD_TIMEOUT_S
            for _ in range(RECORD_TIMEOUT_STEP_COUNT + 1):
                if await self._wait_for_mark(mark, step_deadline):
                    return
                if self.audit.write_failure is not None:
                    break
                step_deadline = read_clock() + MIN_RECORD_TIMEOUT_S / RECORD_TIMEOUT_STEP_COUNT
        raise self.audit.create_refusal(self.audit.write_failure or "the disk or the gateway is too slow")

    def call_after_records(self, callback: Callable[[], object]) -> None:
        """Call `callback` once all earlier records are durable, or after `REFUSAL_TIMEOUT_S`."""
        self._waiters.add_waiter(self._schedule_flush(), read_clock() + REFUSAL_TIMEOUT_S, callback)

    async def _wait_for_mark(self, mark: int, deadline: float) -> bool:
        if mark > self._durable_mark and deadline > read_clock():
            future = asyncio.get_running_loop().create_future()
            self._waiters.add_waiter(
                mark, deadline, lambda: None if future.done() else future.set_result(None)
            )
            await future
        return mark <= self._durable_mark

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
