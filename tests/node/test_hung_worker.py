import asyncio
import os

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.node.worker import client
from tenbridge.service import TaskSet
from tenbridge.training.jobs import TrainJob, TrainResult


def test_worker_that_uses_no_cpu_time_for_its_job_is_killed(tmp_path, monkeypatch):
    """The job blocks while it opens a pipe that has no writer."""
    monkeypatch.setattr(client, "CHECK_INTERVAL_S", 0.01)
    os.mkfifo(tmp_path / "sample.jsonl")

    async def run_job():
        tasks, job = TaskSet(), TrainJob(str(tmp_path), str(tmp_path / "model"), 1, (), seed=0)
        try:
            await asyncio.wait_for(client.WorkerClient("node", tasks).run(job, TrainResult), 120)
        finally:
            await tasks.close()

    with pytest.raises(UnavailableError, match="the worker ended"):
        asyncio.run(run_job())
