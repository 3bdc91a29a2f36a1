import asyncio
import os
import subprocess
import sys

import pytest

from tenbridge.node.worker import priority
from tenbridge.service import TaskSet


@pytest.mark.skipif(os.geteuid() != 0, reason="leaving the idle scheduling class needs a privilege")
@pytest.mark.parametrize("cause", ["starved job", "urgent job"])
def test_worker_leaves_the_idle_class(monkeypatch, cause):
    monkeypatch.setattr(priority, "SAMPLE_INTERVAL_S", 0.05)
    jobs = []

    async def observe_policies(pid):
        conditions = (lambda: "starved job" in jobs), (lambda: "urgent job" in jobs)
        task = asyncio.create_task(priority.WorkerPriority(pid).manage_priority(*conditions))
        await asyncio.sleep(0.3)
        assert os.sched_getscheduler(pid) == os.SCHED_IDLE
        jobs.append(cause)
        async with asyncio.timeout(60):
            while os.sched_getscheduler(pid) == os.SCHED_IDLE:
                await asyncio.sleep(0.01)
        assert os.sched_getscheduler(pid) == os.SCHED_BATCH
        task.cancel()

    with subprocess.Popen(
        [sys.executable, "-c", "import sys; sys.stdin.read()"], stdin=subprocess.PIPE
    ) as worker:
        asyncio.run(observe_policies(worker.pid))


def test_repeated_task_uses_the_retry_interval_only_after_a_failure():
    async def count_calls():
        tasks, calls = TaskSet(), []

        async def fail_twice():
            calls.append("call")
            if len(calls) <= 2:
                raise TimeoutError

        tasks.run_periodically(fail_twice, lambda: 600.0, "test", retry_s=0)
        async with asyncio.timeout(30):
            while len(calls) < 3:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.1)
        await tasks.close()
        return len(calls)

    assert asyncio.run(count_calls()) == 3
