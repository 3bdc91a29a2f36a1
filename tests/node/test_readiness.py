import asyncio
import math
from unittest.mock import Mock

from tenbridge.node.builds import term_indexing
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


def test_only_builds_of_a_snapshots_rows_share_one_thread(monkeypatch, tmp_path):
    monkeypatch.setattr(term_indexing.os, "sched_getaffinity", lambda pid: range(4))
    replicas = {shard: Mock() for shard in range(3)}
    maintenance = term_indexing.TermMaintenance(Mock(replicas=replicas), tmp_path)
    running_jobs, concurrent_counts = set(), []

    async def run_job(jobs, plan_job, executor):
        running_jobs.add(jobs)
        await asyncio.sleep(0)
        concurrent_counts.append(len(running_jobs))
        running_jobs.remove(jobs)

    async def count_concurrent_builds(first_pending_row):
        concurrent_counts.clear()
        for jobs in maintenance._jobs:
            jobs.replica.rows.row_count = 100
            jobs.replica.terms.get_view().pending_parts = [Mock(start=first_pending_row)]
            jobs.start_refill()
        await asyncio.gather(*map(maintenance._run_build, maintenance._jobs))
        return max(concurrent_counts)

    async def run_builds():
        assert [await count_concurrent_builds(row) for row in (99, 100)] == [1, 3]

    monkeypatch.setattr(term_indexing, "_run_job", run_job)
    asyncio.run(run_builds())
