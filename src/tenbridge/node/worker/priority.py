"""The CPU priority of the worker: it yields to searches at once, but does not starve.

Measurements are in journal/background-work.md.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable

from tenbridge.clock import read_clock
from tenbridge.cpu_time import read_cpu_seconds, read_runnable_seconds

NICENESS = 10
SAMPLE_INTERVAL_S = 2.0
# A thread of the idle class gets about 0.3% of a core that has other work.
STARVATION_SHARE = 0.012
BOOST_SAMPLE_COUNT = 10
# An event loop that runs or waits for a core for this share of the time has requests in its queue.
OVERLOADED_LOOP_SHARE = 0.7
MAX_NICENESS = 19


class WorkerPriority:
    """The worker runs in the idle scheduling class, which any search preempts.

    It moves to the normal class for a while whenever it has an urgent job, or has jobs but hardly runs.
    In the latter case, it has that class's lowest weight while the node's event loop is overloaded.
    Only a privileged process may leave the idle class, so without that privilege the worker is merely niced.
    """

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._niceness = min(os.getpriority(os.PRIO_PROCESS, 0) + NICENESS, MAX_NICENESS)
        self._is_loop_overloaded = False
        self._set_priority(os.SCHED_BATCH, self._niceness)

    async def manage_priority(self, has_jobs: Callable[[], bool], is_urgent: Callable[[], bool]) -> None:
        """Run on the node's event loop until cancelled, or return at once without the privilege."""
        try:
            # Raising a priority needs the same privilege as leaving the idle class.
            os.setpriority(os.PRIO_PROCESS, self._pid, self._niceness - 1)
        except PermissionError:
            return
        self._niceness -= 1
        try:
            while True:
                self._set_priority(os.SCHED_IDLE, self._niceness)
                await self._wait_for_boost(has_jobs, is_urgent)
                for _ in range(BOOST_SAMPLE_COUNT):
                    is_yielding = self._is_loop_overloaded and not is_urgent()
                    self._set_priority(os.SCHED_BATCH, MAX_NICENESS if is_yielding else self._niceness)
                    await self._sample_loop()
        finally:
            # A killed worker needs CPU time to free its memory and exit.
            self._set_priority(os.SCHED_BATCH, self._niceness)

    async def _wait_for_boost(self, has_jobs: Callable[[], bool], is_urgent: Callable[[], bool]) -> None:
        while not is_urgent():
            start_cpu_s = read_cpu_seconds(self._pid) if has_jobs() else None
            await self._sample_loop()
            if start_cpu_s is None or not has_jobs():
                continue
            if read_cpu_seconds(self._pid) - start_cpu_s < STARVATION_SHARE * SAMPLE_INTERVAL_S:
                return

    async def _sample_loop(self) -> None:
        start_time, start_runnable_s = read_clock(), read_runnable_seconds()
        await asyncio.sleep(SAMPLE_INTERVAL_S)
        runnable_s = read_runnable_seconds() - start_runnable_s
        self._is_loop_overloaded = runnable_s > OVERLOADED_LOOP_SHARE * (read_clock() - start_time)

    def _set_priority(self, policy: int, niceness: int) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The worker has exited.
            for thread_id in map(int, os.listdir(f"/proc/{self._pid}/task")):
                with contextlib.suppress(ProcessLookupError):
                    os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
                    os.sched_setscheduler(thread_id, policy, os.sched_param(0))
