"""How many of a gateway's processes receive connections. No I/O.

Each process batches its own searches, so more processes mean more messages and longer waits. A gateway
uses as few as keep their event loops responsive.
"""

import math
from collections import deque
from statistics import fmean

from tenbridge.config import Consortium, GatewayConfig, split_address

SAMPLE_INTERVAL_S = 0.25
# Processes are added when the mean utilization of the last `GROWTH_SAMPLE_COUNT` samples exceeds this.
MAX_UTILIZATION = 0.6
GROWTH_SAMPLE_COUNT = 2
# One is removed when the others would have averaged less than this over `SHRINK_SAMPLE_COUNT` samples.
SHRINK_UTILIZATION = 0.4
SHRINK_SAMPLE_COUNT = 40


def compute_max_processes(config: GatewayConfig, consortium: Consortium, core_count: int) -> int:
    if config.max_processes is not None:
        return config.max_processes
    hosts = {split_address(node.address)[0] for site in consortium.sites for node in site.nodes}
    # The other processes of a consortium on one machine already occupy its cores.
    return max(config.min_processes, 1 if len(hosts) == 1 else math.ceil(core_count * config.cpu_share))


class ProcessScaler:
    def __init__(self, min_count: int) -> None:
        self._min_count = min_count
        self.active_count = 1
        self._samples: deque[float] = deque(maxlen=SHRINK_SAMPLE_COUNT)

    def record_utilization(self, total_utilization: float, available_count: int) -> None:
        """Update `active_count`. `total_utilization` is the sum over all event loops, in cores."""
        samples, count = self._samples, self.active_count
        samples.append(total_utilization)
        if len(samples) == SHRINK_SAMPLE_COUNT:
            count = min(count, math.ceil(fmean(samples) / SHRINK_UTILIZATION))
        if len(samples) >= GROWTH_SAMPLE_COUNT:
            count = max(count, math.ceil(fmean(list(samples)[-GROWTH_SAMPLE_COUNT:]) / MAX_UTILIZATION))
        count = min(max(count, self._min_count), available_count)
        if count != self.active_count:
            self.active_count = count
            samples.clear()
