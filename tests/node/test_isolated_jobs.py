import asyncio
import os

import pytest

from tenbridge.node.worker.client import WorkerClient
from tenbridge.service import TaskSet
from tenbridge.training.jobs import TrainJob, TrainResult


def test_cancellation_ends_the_process_of_an_isolated_job(tmp_path):
    """The job blocks while it reads its sample from a pipe, which breaks once the process has ended."""
    os.mkfifo(path := tmp_path / "sample.jsonl")

    async def cancel_job():
        job = TrainJob(str(tmp_path), str(tmp_path / "model"), 1, (), seed=0)
        task = asyncio.create_task(WorkerClient("node", TaskSet()).run_isolated(job, TrainResult))
        with await asyncio.to_thread(path.open, "wb", buffering=0) as pipe:
            task.cancel()
            with pytest.raises(BrokenPipeError):
                for _ in range(600):
                    await asyncio.sleep(0.1)
                    pipe.write(b" ")

    asyncio.run(cancel_job())
