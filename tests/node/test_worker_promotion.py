"""A build that an urgent erasure waits for runs at normal CPU priority, and no other job does."""

import asyncio
import os
import signal
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from tenbridge.clock import read_clock
from tenbridge.index.jobs import run_index_job
from tenbridge.node.maintenance.erasure_pass import Eraser
from tenbridge.node.worker.jobs import BuildJob
from tenbridge.training.jobs import TrainJob, TrainResult
from tests.index.support import IndexedShards, create_vectors
from tests.node.test_cancelled_jobs import start_worker

NORMAL_PRIORITY = (os.sched_getscheduler(0), os.getpriority(os.PRIO_PROCESS, 0))


@pytest.fixture
def worker_pids(monkeypatch):
    """Workers are replaced with starved ones, which never answer, and do not exit in the idle class."""
    pids, create_process = [], asyncio.create_subprocess_exec

    def kill_outside_idle_class(pid):
        if os.sched_getscheduler(pid) == os.SCHED_IDLE:
            asyncio.get_running_loop().call_later(0.01, kill_outside_idle_class, pid)
        else:
            os.kill(pid, signal.SIGKILL)

    async def create_silent_process(*_, **options):
        process = await create_process("sleep", "600", **options)
        process.kill = partial(kill_outside_idle_class, process.pid)
        pids.append(process.pid)
        return process

    monkeypatch.setattr(asyncio, "create_subprocess_exec", create_silent_process)
    return pids


def read_priority(pid):
    return os.sched_getscheduler(pid), os.getpriority(os.PRIO_PROCESS, pid)


async def wait_for_process_count(pids, count):
    async with asyncio.timeout(60):
        while len(pids) < count:
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("has_training_job", [False, True])
def test_running_build_restarts_at_normal_priority_once_it_is_urgent(worker_pids, has_training_job):
    async def promote_build():
        async with start_worker() as worker:
            urgency = asyncio.Event()
            tasks = [asyncio.create_task(worker.run_promotable(BuildJob("", b"", []), dict, urgency.is_set))]
            await wait_for_process_count(worker_pids, 1)
            assert read_priority(worker_pids[0]) != NORMAL_PRIORITY
            urgency.set()
            if has_training_job:
                training = asyncio.create_task(worker.run(TrainJob("", "", 1, (), seed=0), TrainResult))
                await asyncio.sleep(1)
                assert len(worker_pids) == 1 and not training.done()
                training.cancel()
            await wait_for_process_count(worker_pids, 2)
            assert not Path(f"/proc/{worker_pids[0]}").exists()
            assert read_priority(worker_pids[1]) == NORMAL_PRIORITY
            tasks.append(
                asyncio.create_task(worker.run_promotable(BuildJob("", b"", []), dict, lambda: False))
            )
            await wait_for_process_count(worker_pids, 3)
            assert read_priority(worker_pids[2]) != NORMAL_PRIORITY
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    asyncio.run(promote_build())


@pytest.mark.parametrize(
    ("is_requested", "remaining_s", "expected"), [(False, 600, False), (True, 600, True), (False, 0, True)]
)
def test_requested_or_late_erasure_is_urgent(is_requested, remaining_s, expected):
    shards, indexes = Mock(indexes={"sha256": "index"}, get_index=lambda _: "index"), AsyncMock()
    eraser = Eraser(shards, AsyncMock(), indexes, Mock(), Mock(), Mock(), Path())
    eraser.is_urgent, eraser.backup_deadline = is_requested, read_clock() + remaining_s
    asyncio.run(eraser._erase_vectors([]))
    _, is_urgent = indexes.purge_segments.await_args.args
    assert is_urgent() == expected


def test_restarted_build_keeps_no_byte_of_its_first_attempt(tmp_path):
    node, queries = IndexedShards(tmp_path, 8), np.zeros((0, 8), np.float32)
    node.add_vectors(create_vectors(3_000, 8, 1))
    job = node.index.plan_job(node.get_snapshots(), False)
    run_index_job(job, queries)
    size = job.output_path.stat().st_size
    job.output_path.write_bytes(b"deleted" * size)
    run_index_job(job, queries)
    assert job.output_path.stat().st_size == size and b"deleted" not in job.output_path.read_bytes()
