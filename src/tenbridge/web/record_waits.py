"""Lets the responses of one turn of the event loop share one block of the audit log.

The searches of a batch end together. If the first started a write, the others would wait for a second one.
"""

import asyncio
import math
from collections.abc import Callable

from tenbridge.audit.log import RECORD_TIMEOUT_S, RESPONSE_MARGIN_S, AuditRecorder
from tenbridge.clock import read_clock


class RecordWaits:
    def __init__(self, audit: AuditRecorder) -> None:
        self.audit = audit
        self._callbacks: list[Callable[[], object]] = []
        self._tasks: set[asyncio.Task[None]] = set()

    async def wait_for_records(self, deadline: float = math.inf) -> None:
        """As the method of `AuditRecorder`. A request that is close to its deadline waits by itself."""
        if self.audit.is_slow or deadline - read_clock() < 2 * RECORD_TIMEOUT_S + RESPONSE_MARGIN_S:
            await self.audit.wait_for_records(deadline)
        else:
            future = asyncio.get_running_loop().create_future()
            self.call_after_records(lambda: None if future.done() else future.set_result(None))
            await future

    def call_after_records(self, callback: Callable[[], object]) -> None:
        if not self._callbacks:
            task = asyncio.create_task(self._run_callbacks(), name="wait for audit records")
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        self._callbacks.append(callback)

    async def _run_callbacks(self) -> None:
        callbacks, self._callbacks = self._callbacks, []
        try:
            await self.audit.wait_for_records()
        finally:
            for callback in callbacks:
                callback()
