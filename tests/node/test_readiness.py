import asyncio
from unittest.mock import AsyncMock, Mock

from tenbridge.node.builds import term_indexing
from tenbridge.node.search import readiness


def test_returning_node_needs_a_smaller_backlog_than_a_serving_one(monkeypatch):
    monkeypatch.setattr(readiness, "SAMPLE_INTERVAL_S", 0)
    replica, shards = Mock(), Mock()
    replica.rows.live_count = 10_000_000
    shards.serving_replicas = [replica]
    monitor = readiness.ReadinessMonitor(shards)

    def is_catching_up(unindexed_count, pending_count):
        shards.get_index().indexed_row_count = replica.rows.live_count - unindexed_count
        replica.terms.get_view.return_value = Mock(
            pending_row_count=pending_count, pending_bytes=0, has_stored_rows=False
        )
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
    maintenance = term_indexing.TermMaintenance(
        Mock(replicas=replicas, serving_replicas=replicas.values()), tmp_path, Mock()
    )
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


def test_only_a_moving_replicas_refill_is_charged_to_the_background_budget(monkeypatch, tmp_path):
    voter, learner, pacer = Mock(), Mock(), AsyncMock()
    shards = Mock(replicas={0: voter, 1: learner}, serving_replicas=[voter])
    maintenance = term_indexing.TermMaintenance(shards, tmp_path, pacer)

    def set_pending_rows(replica, row_count):
        replica.terms.get_view.return_value = Mock(pending_parts=[Mock(start=0)], pending_row_count=row_count)
        replica.terms.stored_bytes_per_row = 10

    async def run_job(jobs, plan_job, executor):
        set_pending_rows(jobs.replica, 30)

    monkeypatch.setattr(term_indexing, "_run_job", run_job)
    for jobs in maintenance._jobs:
        set_pending_rows(jobs.replica, 50)
        jobs.replica.rows.row_count = 100
        jobs.start_refill()
        asyncio.run(maintenance._run_build(jobs))
    pacer.pace_step.assert_awaited_once_with(200, 0.25)
