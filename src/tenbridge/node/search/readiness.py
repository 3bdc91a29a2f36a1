"""Tells callers to prefer other nodes while this one catches up (journal/catching-up.md).

This is only advice. Leases and complete vectors decide whether a replica may answer.
"""

import math
from collections.abc import Sequence

from tenbridge.clock import read_clock
from tenbridge.node.state.backlog import MAX_NODE_BACKLOG_BYTES
from tenbridge.node.state.shards import LocalShards
from tenbridge.terms.shard_terms import TermView

SAMPLE_INTERVAL_S = 0.1
# An exact scan of fewer rows takes under a millisecond.
MIN_UNINDEXED_ROWS = 20_000
# A node that has caught up has at most twice the backlog that a paced bulk load leaves on its peers.
MAX_RETURN_UNINDEXED_ROWS = 65_536
MAX_RETURN_PENDING_ROWS = 16_384
MAX_RETURN_PENDING_BYTES = 2 * MAX_NODE_BACKLOG_BYTES


def has_term_backlog(views: Sequence[TermView]) -> bool:
    """Return whether `views` lack more than a serving node's. Stored rows may have any size."""
    return (
        any(view.has_stored_rows for view in views)
        or sum(view.pending_row_count for view in views) > MAX_RETURN_PENDING_ROWS
        or sum(view.pending_bytes for view in views) > MAX_RETURN_PENDING_BYTES
    )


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
            or has_term_backlog([replica.terms.get_view() for replica in replicas])
        ):
            return False
        return unindexed_count <= max(MIN_UNINDEXED_ROWS, index.indexed_row_count)
