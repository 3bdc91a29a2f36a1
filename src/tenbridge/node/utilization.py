"""The recent demand of this process for CPU, by which gateways decide whether to spread their searches."""

import contextlib
import time
from pathlib import Path

SAMPLE_INTERVAL_S = 0.5


def _read_demand_seconds() -> float:
    """On a saturated machine a backlogged node gets little CPU time, so its wait for a core counts too."""
    runqueue_wait_ns = 0
    # Only kernels with CONFIG_SCHED_INFO have this file.
    with contextlib.suppress(FileNotFoundError):
        runqueue_wait_ns = int(Path("/proc/self/schedstat").read_bytes().split()[1])
    return time.process_time() + runqueue_wait_ns / 1e9


class UtilizationMeter:
    def __init__(self) -> None:
        self._utilization = 0.0
        self._sample_time = time.monotonic()
        self._sample_demand_s = _read_demand_seconds()

    def read_utilization(self) -> float:
        """Return the cores that this process used or waited for."""
        if (elapsed_s := time.monotonic() - self._sample_time) >= SAMPLE_INTERVAL_S:
            demand_s = _read_demand_seconds()
            self._utilization = (demand_s - self._sample_demand_s) / elapsed_s
            self._sample_time += elapsed_s
            self._sample_demand_s = demand_s
        return self._utilization
