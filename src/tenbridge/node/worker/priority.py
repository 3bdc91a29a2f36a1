"""The CPU priority of the worker: it yields to searches at once, but does not starve.

Measurements are in journal/background-work.md.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable

from tenbridge.cpu_time import read_cpu_seconds

NICENESS = 10
SAMPLE_INTERVAL_S = 2.0
# A thread of the idle class gets about 0.3% of a core that has other work.
STARVATION_SHARE = 0.012
BOOST_DURATION_S = 20.0


class WorkerPriority:
    """The worker runs in the idle scheduling class, which any search preempts.

    It moves to the normal class for a while whenever it has an urgent job, or has jobs but hardly runs.
    Only a privileged process may leave the idle class, so without that privilege the worker is merely niced.
    """

    def __init__(self, pid: int) -> None:
        self._pid = pid
        niceness = min(os.getpriority(os.PRIO_PROCESS, 0) + NICENESS, 19)
        os.setpriority(os.PRIO_PROCESS, pid, niceness)
        self._set_policy(os.SCHED_BATCH)

    async def manage_priority(self, has_jobs: Callable[[], bool], is_urgent: Callable[[], bool]) -> None:
        """Run until cancelled, or return at once without the privilege."""
        try:
            # Raising a priority needs the same privilege as leaving the idle class.
            os.setpriority(os.PRIO_PROCESS, self._pid, os.getpriority(os.PRIO_PROCESS, self._pid) - 1)
        except PermissionError:
            return
        while True:
            self._set_policy(os.SCHED_IDLE)
            try:
                await self._wait_for_boost(has_jobs, is_urgent)
            finally:
                # Also at a cancellation: a killed worker needs CPU time to free its memory and exit.
                self._set_policy(os.SCHED_BATCH)
            await asyncio.sleep(BOOST_DURATION_S)

    async def _wait_for_boost(self, has_jobs: Callable[[], bool], is_urgent: Callable[[], bool]) -> None:
        while not is_urgent():
            start_cpu_s = read_cpu_seconds(self._pid) if has_jobs() else None
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            if start_cpu_s is None or not has_jobs():
                continue
            if read_cpu_seconds(self._pid) - start_cpu_s < STARVATION_SHARE * SAMPLE_INTERVAL_S:
                return

    def _set_policy(self, policy: int) -> None:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The worker has exited.
            for thread_id in os.listdir(f"/proc/{self._pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setscheduler(int(thread_id), policy, os.sched_param(0))
