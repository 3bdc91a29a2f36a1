"""A build that an urgent erasure waits for runs at normal CPU priority, and no other job does."""

import asyncio
import os
from pathlib import Path

import pytest

from tenbridge.node.worker.jobs import BuildJob
from tenbridge.training.jobs import TrainJob, TrainResult
from tests.node.test_cancelled_jobs import start_worker

NORMAL_PRIORITY = (os.sched_getscheduler(0), os.getpriority(os.PRIO_PROCESS, 0))


@pytest.fixture
def worker_pids(monkeypatch):
    """Workers are replaced with processes that never answer, like starved ones."""
    pids, create_process = [], asyncio.create_subprocess_exec

    async def create_silent_process(*_, **options):
        process = await create_process("sleep", "600", **options)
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
