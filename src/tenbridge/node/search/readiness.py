"""Tells callers to prefer other nodes while this one catches up (journal/catching-up.md).

This is only advice. Leases and complete vectors decide whether a replica may answer.
"""

import math

from tenbridge.clock import read_clock
from tenbridge.node.state.shards import LocalShards

SAMPLE_INTERVAL_S = 0.1
# An exact scan of fewer rows takes under a millisecond.
MIN_UNINDEXED_ROWS = 20_000
# A node that has caught up has at most twice the backlog that a paced bulk load leaves on its peers.
MAX_RETURN_UNINDEXED_ROWS = 65_536
MAX_RETURN_PENDING_ROWS = 16_384


class ReadinessMonitor:
    def __init__(self, shards: LocalShards) -> None:
        self._shards = shards
        self._sample_time = -math.inf
        self._is_catching_up = True

    def is_catching_up(self) -> bool:
        """Return whether a search would have to be forwarded, or would scan most rows exactly.

        That state lasts until the vector and term indexes lack only few rows.
        """
        if (now := read_clock()) - self._sample_time >= SAMPLE_INTERVAL_S:
            self._sample_time, self._is_catching_up = now, not self._can_serve_quickly()
        return self._is_catching_up

    def _can_serve_quickly(self) -> bool:
        record, replicas = self._shards.record, self._shards.serving_replicas
        if not replicas or record is None or (index := self._shards.get_index(record.active.sha256)) is None:
            return False
        for replica in replicas:
            if not replica.get_state().is_current or not index.is_complete(replica.shard, replica.rows):
                return False
            if not replica.terms.get_view().is_searchable:
                return False
        unindexed_count = sum(replica.rows.live_count for replica in replicas) - index.indexed_row_count
        if self._is_catching_up and (
            unindexed_count > MAX_RETURN_UNINDEXED_ROWS
            or sum(replica.terms.get_view().pending_row_count for replica in replicas)
            > MAX_RETURN_PENDING_ROWS
        ):
            return False
        return unindexed_count <= max(MIN_UNINDEXED_ROWS, index.indexed_row_count)
