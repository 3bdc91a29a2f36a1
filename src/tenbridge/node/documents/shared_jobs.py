"""Thread jobs that a retry joins, so that work which outlasts one call's timeout is still used."""

import asyncio
from collections.abc import Callable, Hashable
from concurrent.futures import Executor
from typing import Generic, TypeVar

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
