"""Lets background work slow down while its machine is busy with foreground work.

Low CPU priority is not enough: background work also competes for memory bandwidth and caches, and part of it
runs in the event loops of the servers (journal/background-work.md).
"""

import asyncio
import contextlib
import math
import os
import random
import socket
import time
from collections.abc import AsyncIterator
from pathlib import Path

BUSY_SHARE = 0.3
# Any work fills that share of a small machine, where pacing would only stretch every round and build.
MIN_BUSY_CORES = 3
SAMPLE_INTERVAL_S = 1.0
CORES_PER_JOB_SLOT = 8
MIN_JOB_SLOTS = 2
SLOT_NAME = "tenbridge-job-slot"
# A paused process keeps its slot, so the wait for one is bounded.
MAX_SLOT_WAIT_S = 60.0
SLOT_POLL_INTERVAL_S = 0.2
# Above this, Linux no longer searches for an idle core when it wakes a thread.
SATURATED_SHARE = 0.85
BURST_POLL_INTERVAL_S = 0.2
CLEANUP_DELAY_S = 1.0

_LOAD_AVERAGE = os.open("/proc/loadavg", os.O_RDONLY)


def _add_jitter(duration_s: float) -> float:
    """Keep the processes of one machine from resuming together."""
    return duration_s * random.uniform(0.5, 1.5)


def draw_cleanup_delay() -> float:
    """A cutover repeats the searches in progress, which its cleanup would slow on a busy machine.

    Only a process that can serve the new version may wait (journal/cutover-latency.md).
    """
    return _add_jitter(CLEANUP_DELAY_S)


def _read_cpu_ticks() -> tuple[int, int]:
    """Return the machine's ticks at normal priority, and all its ticks."""
    with Path("/proc/stat").open("rb") as file:
        user, nice, system, idle, io_wait, irq, soft_irq = map(int, file.readline().split()[1:8])
    foreground = user + system + irq + soft_irq
    return foreground, foreground + nice + idle + io_wait


def _count_runnable_threads() -> int:
    return int(os.pread(_LOAD_AVERAGE, 128, 0).split()[3].partition(b"/")[0])


class MachineLoad:
    def __init__(self) -> None:
        self._is_busy = False
        self._sample_time = time.monotonic()
        self._ticks = _read_cpu_ticks()

    def is_busy(self) -> bool:
        """Judges the time since the previous sample, which `run_service` keeps short."""
        if time.monotonic() - self._sample_time >= SAMPLE_INTERVAL_S:
            previous, self._ticks = self._ticks, _read_cpu_ticks()
            busy_share = max(BUSY_SHARE, MIN_BUSY_CORES / (os.cpu_count() or 1))
            self._is_busy = self._ticks[0] - previous[0] > busy_share * (self._ticks[1] - previous[1])
            self._sample_time = time.monotonic()
        return self._is_busy

    async def pause_if_busy(self, duration_s: float) -> None:
        if self.is_busy():
            await asyncio.sleep(_add_jitter(duration_s))

    async def wait_for_free_core(self, max_wait_s: float) -> None:
        """Let a burst of foreground work pass."""
        deadline = time.monotonic() + max_wait_s
        while time.monotonic() < deadline and _count_runnable_threads() > SATURATED_SHARE * (
            os.cpu_count() or 1
        ):
            await asyncio.sleep(_add_jitter(BURST_POLL_INTERVAL_S))

    @contextlib.asynccontextmanager
    async def hold_job_slot(self, timeout_s: float = math.inf) -> AsyncIterator[None]:
        """Limit the heavy jobs of all nodes on a busy machine. After `timeout_s` a job runs without a slot.

        A slot is the name of an abstract socket, which the kernel releases when its process ends.
        """
        deadline = time.monotonic() + min(timeout_s, MAX_SLOT_WAIT_S)
        with socket.socket(socket.AF_UNIX) as slot:
            while self.is_busy() and not _bind_free_slot(slot) and time.monotonic() < deadline:
                await self.pause_if_busy(SLOT_POLL_INTERVAL_S)
            yield


def _bind_free_slot(slot: socket.socket) -> bool:
    for number in range(max((os.cpu_count() or 1) // CORES_PER_JOB_SLOT, MIN_JOB_SLOTS)):
        with contextlib.suppress(OSError):
            slot.bind(f"\0{SLOT_NAME}-{number}")
            return True
    return False


machine_load = MachineLoad()
