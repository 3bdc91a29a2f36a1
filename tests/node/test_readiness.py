import math
from unittest.mock import Mock

from tenbridge.node.search import readiness


def test_returning_node_needs_a_smaller_backlog_than_a_serving_one(monkeypatch):
    monkeypatch.setattr(readiness, "SAMPLE_INTERVAL_S", 0)
    replica, shards = Mock(), Mock()
    replica.log.lease.granted_expiry, replica.rows.live_count = math.inf, 10_000_000
    shards.serving_replicas = [replica]
    monitor = readiness.ReadinessMonitor(shards)

    def is_catching_up(unindexed_count, pending_count):
        shards.get_index().indexed_row_count = replica.rows.live_count - unindexed_count
        replica.terms.get_view().pending_row_count = pending_count
        return monitor.is_catching_up()

    assert is_catching_up(2_000_000, 0)
    assert is_catching_up(0, 60_000)
    assert not is_catching_up(40_000, 6_000)
    assert not is_catching_up(2_000_000, 60_000)
    assert is_catching_up(6_000_000, 0)
    assert is_catching_up(2_000_000, 0)
