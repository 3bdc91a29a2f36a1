"""When a stub site answers: a model of its nodes' scans, hedges and backups under both stall models."""

import math
import random
from typing import NamedTuple

REPLICA_COUNT = 3
SHARD_COUNT = 8
STALL_S = 0.2
MEAN_SCAN_S = 0.0015
# When a node asks each replica, as in docs/internals/search.md.
SHARD_ATTEMPT_DELAYS_S = (0.0, 0.0015, 0.0075)
BACKUP_DELAY_S = 0.003 + 2 * MEAN_SCAN_S


class SiteModel(NamedTuple):
    """A reply waits for its audit record for half to all of `max_audit_s`."""

    stall_fraction: float = 0.0
    max_audit_s: float = 0.0
    document_read_s: float = 0.0


class SiteDelays:
    """All times are those at the site."""

    def __init__(self, model: SiteModel) -> None:
        self.model = model
        self._pause_end_times = [-math.inf] * REPLICA_COUNT

    def compute_resume_time(self, node: int, now: float) -> float:
        """Return `now`, or the end of the node's pause."""
        if not (fraction := self.model.stall_fraction):
            return now
        if self._pause_end_times[node] < now - STALL_S:
            self._pause_end_times[node] = now + STALL_S + random.expovariate(fraction / STALL_S)
        end_time = self._pause_end_times[node]
        return end_time if end_time - STALL_S <= now < end_time else now

    def compute_reply_time(self, node: int, now: float) -> float:
        start_time, end_time = self.compute_resume_time(node, now), math.inf
        for offset, delay_s in enumerate(SHARD_ATTEMPT_DELAYS_S):
            if not offset or (self.model.stall_fraction and start_time + delay_s < end_time):
                scan_time = self.compute_resume_time((node + offset) % REPLICA_COUNT, start_time + delay_s)
                is_delayed = random.random() >= (1 - self.model.stall_fraction) ** SHARD_COUNT
                scan_s = is_delayed * STALL_S + random.expovariate(1 / MEAN_SCAN_S)
                end_time = min(end_time, scan_time + scan_s)
        return self.compute_resume_time(node, end_time + random.uniform(0.5, 1) * self.model.max_audit_s)

    def compute_backup_reply_time(self, node: int, now: float, partner_reply_time: float) -> float | None:
        """Return None if the partner's reply cancels the backup."""
        start_time = self.compute_resume_time(node, now) + BACKUP_DELAY_S + self.model.max_audit_s
        return self.compute_reply_time(node, start_time) if start_time < partner_reply_time else None
