"""The recent CPU use of this process, by which gateways decide whether to spread their searches."""

import time

SAMPLE_INTERVAL_S = 0.5


class UtilizationMeter:
    def __init__(self) -> None:
        self._utilization = 0.0
        self._sample_time = time.monotonic()
        self._sample_cpu_s = time.process_time()

    def read_utilization(self) -> float:
        """Return CPU seconds per second, over all threads."""
        if (elapsed_s := time.monotonic() - self._sample_time) >= SAMPLE_INTERVAL_S:
            cpu_s = time.process_time()
            self._utilization = (cpu_s - self._sample_cpu_s) / elapsed_s
            self._sample_time += elapsed_s
            self._sample_cpu_s = cpu_s
        return self._utilization
