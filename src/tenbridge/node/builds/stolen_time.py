"""Tells whether the hypervisor withholds much of this machine's CPU time. Such episodes last minutes."""

from collections import deque
from pathlib import Path

from tenbridge.service import TaskSet

SAMPLE_INTERVAL_S = 5.0
SAMPLE_COUNT = 5
# A build then takes a third longer, and at least twice as long beside searches that need half of the CPU.
MIN_SLOW_STOLEN_SHARE = 0.25
STAT_FILE = Path("/proc/stat")


class StolenTimeMeter:
    def __init__(self, tasks: TaskSet) -> None:
        # The stolen and the total clock ticks of all CPUs.
        self._samples: deque[tuple[int, int]] = deque([(0, 0)], SAMPLE_COUNT)
        tasks.run_periodically(self.take_sample, SAMPLE_INTERVAL_S, "sample stolen time")

    def is_machine_slow(self) -> bool:
        (first_stolen, first_total), (last_stolen, last_total) = self._samples[0], self._samples[-1]
        return last_stolen - first_stolen > MIN_SLOW_STOLEN_SHARE * (last_total - first_total)

    async def take_sample(self) -> None:
        with STAT_FILE.open("rb") as file:
            # Steal is the eighth column. The later ones are included in the first two.
            ticks = list(map(int, file.readline().split()[1:9]))
        self._samples.append((ticks[-1], sum(ticks)))
