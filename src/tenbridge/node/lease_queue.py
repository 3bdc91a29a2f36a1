"""Holds searches back while leases that were dropped as a precaution are being confirmed.

A backlog looks like a frozen clock once it clears. Failing every search over to peers in the same state would
multiply the work and sustain the backlog (journal/overload-collapse.md); waiting costs one round trip.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.node.search_merging import MergedSearch
from tenbridge.node.shards import LocalShards
from tenbridge.service import TaskSet
from tenbridge.transport.network import IncomingCall

MAX_WAIT_S = 0.25
MAX_WAITING_CALLS = 4_096


class LeaseWaitQueue:
    def __init__(self, shards: LocalShards, tasks: TaskSet) -> None:
        self._logs = [replica.log for replica in shards.replicas.values()]
        self._tasks = tasks
        self._calls: list[tuple[IncomingCall | MergedSearch, Callable[[], None]]] = []
        self._is_resuming = False

    def hold_call(self, call: IncomingCall | MergedSearch, resume: Callable[[], None]) -> bool:
        """Return whether `resume` will be called later. A call is held at most once."""
        now = read_clock()
        if self._is_resuming or len(self._calls) >= MAX_WAITING_CALLS:
            return False
        if not any(log.lease.expiry <= now < log.lease.granted_expiry for log in self._logs):
            return False
        if not self._calls:
            self._tasks.spawn(self._resume_calls(), "confirm dropped leases")
        self._calls.append((call, resume))
        return True

    async def _resume_calls(self) -> None:
        with suppress(TimeoutError, TenbridgeError):
            async with asyncio.timeout(MAX_WAIT_S):
                for log in self._logs:
                    while log.lease.expiry <= read_clock() < log.lease.granted_expiry:
                        await log.confirm_read()
        calls, self._calls = self._calls, []
        self._is_resuming = True
        for call, resume in calls:
            try:
                if not call.is_abandoned:
                    resume()
            except TenbridgeError as error:
                call.fail(error)
        self._is_resuming = False
