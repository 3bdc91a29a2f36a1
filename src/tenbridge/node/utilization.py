"""The recent demand of this process for CPU, by which gateways decide whether to spread their searches."""

import contextlib
import time
from pathlib import Path

SAMPLE_INTERVAL_S = 0.5


def _read_wait_seconds() -> float:
    # Only kernels with CONFIG_SCHED_INFO have this file.
    with contextlib.suppress(FileNotFoundError):
        return int(Path("/proc/self/schedstat").read_bytes().split()[1]) / 1e9
    return 0.0


class UtilizationMeter:
    def __init__(self) -> None:
        self._used_cores = self._awaited_cores = 0.0
        self._sample = (time.monotonic(), time.process_time(), _read_wait_seconds())

    def read_utilization(self, is_merging: bool) -> float:
        """Return the cores that this process used, and those that it waited for unless `is_merging`.

        On a saturated machine a backlogged node gets little CPU time, so the wait shows its demand. But
        spreading searches that merge well would multiply their cost, and so the wait.
        """
        sample_time, cpu_s, wait_s = self._sample
        if (elapsed_s := time.monotonic() - sample_time) >= SAMPLE_INTERVAL_S:
            self._sample = (sample_time + elapsed_s, time.process_time(), _read_wait_seconds())
            self._used_cores = (self._sample[1] - cpu_s) / elapsed_s
            self._awaited_cores = (self._sample[2] - wait_s) / elapsed_s
        return self._used_cores if is_merging else self._used_cores + self._awaited_cores
