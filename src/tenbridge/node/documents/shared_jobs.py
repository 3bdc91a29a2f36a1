"""Jobs that a retry joins, so that work which outlasts one call's timeout is still used."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from concurrent.futures import Executor
from typing import Any, Generic, TypeVar

from tenbridge.service import TaskSet

ResultT = TypeVar("ResultT")

# How long the result of a job waits for a retry after its last caller was cancelled.
RESULT_RETENTION_S = 300.0


class _Job(Generic[ResultT]):
    def __init__(self, executor: Executor, function: Callable[[], ResultT]) -> None:
        self.thread_future = executor.submit(function)
        self.future = asyncio.wrap_future(self.thread_future)
        self.caller_count = 0


class SharedJobs(Generic[ResultT]):
    def __init__(self, executor: Executor) -> None:
        self._executor = executor
        self._jobs: dict[Hashable, _Job[ResultT]] = {}

    async def run_job(self, key: Hashable, function: Callable[[], ResultT]) -> ResultT:
        """Equal keys must mean equal results. A queued job is dropped when its last caller is cancelled."""
        if (job := self._jobs.get(key)) is None:
            job = self._jobs[key] = _Job(self._executor, function)
        job.caller_count += 1
        try:
            return await asyncio.shield(job.future)
        finally:
            job.caller_count -= 1
            if job.future.done() or (not job.caller_count and job.thread_future.cancel()):
                self._remove_finished_job(key)
            elif not job.caller_count:
                job.future.add_done_callback(
                    lambda future: future.get_loop().call_later(
                        RESULT_RETENTION_S, self._remove_finished_job, key
                    )
                )

    def _remove_finished_job(self, key: Hashable) -> None:
        if key in self._jobs and self._jobs[key].thread_future.done():
            del self._jobs[key]


class ShardTasks:
    """Runs a coroutine once for each state of a shard, or again after it has failed."""

    def __init__(self, tasks: TaskSet, name: str) -> None:
        self._tasks = tasks
        self._name = name
        self._last_tasks: dict[int, tuple[Hashable, asyncio.Task[None]]] = {}

    async def run_task(
        self, shard: int, state: Hashable, function: Callable[[], Coroutine[Any, Any, None]]
    ) -> None:
        last_state, task = self._last_tasks.get(shard, (None, None))
        if task is None or last_state != state or (task.done() and task.exception()):
            task = self._tasks.spawn(function(), self._name)
            self._last_tasks[shard] = state, task
        await asyncio.shield(task)
