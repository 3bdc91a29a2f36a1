"""The node's side of its worker process."""

import asyncio
import contextlib
import itertools
import logging
import os
import sys
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import NamedTuple, TypeVar

import msgspec

from tenbridge.cpu_time import read_cpu_seconds
from tenbridge.errors import UnavailableError
from tenbridge.node.worker.jobs import (
    JOB_HEADER,
    AssignmentJob,
    BuildJob,
    EmbedJob,
    FeatureJob,
    HelperCall,
    HelperResult,
    JobReply,
    ProjectionJob,
    StoredRowsJob,
)
from tenbridge.node.worker.priority import WorkerPriority
from tenbridge.service import TaskSet
from tenbridge.transport.frames import decode_error

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
# Serves a job's `HelperCall`.
JobHelper = Callable[[bytes], Awaitable[bytes]]

CHECK_INTERVAL_S = 1.0
# Consecutive checks in which a worker with jobs has used no CPU time. The second allows for a large fsync.
STALL_CHECK_COUNT = 10
KILL_CHECK_COUNT = 120
URGENCY_CHECK_INTERVAL_S = 0.25

# Their callers repeat them after the worker's death. A training job's failure can end its round.
_REPEATED_JOB_TYPES = (AssignmentJob, BuildJob, EmbedJob, FeatureJob, ProjectionJob, StoredRowsJob)


class JobCallbacks(NamedTuple):
    helpers: Sequence[JobHelper] = ()
    record_progress: Callable[[float], None] = lambda share: None


_NO_CALLBACKS = JobCallbacks()


class WorkerClient:
    """Starts the worker for the first job, and again for the first job after it has died or hung."""

    def __init__(self, node_name: str, tasks: TaskSet, *, has_low_priority: bool = True) -> None:
        self._node_name = node_name
        self._tasks = tasks
        self._has_low_priority = has_low_priority
        self._training_job_count = self._urgent_count = 0
        self._job_input: asyncio.StreamWriter | None = None
        self._reader: asyncio.Task[None] | None = None
        self._priority_task: asyncio.Task[None] | None = None
        self._start_lock = asyncio.Lock()
        self._job_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[JobReply | None]] = {}
        self._callbacks: dict[int, JobCallbacks] = {}
        self._idle_check_count = 0

    @property
    def is_computing(self) -> bool:
        return bool(self._replies) and not self._idle_check_count

    @property
    def is_stalled(self) -> bool:
        return self._idle_check_count >= STALL_CHECK_COUNT

    @contextlib.contextmanager
    def mark_urgent(self) -> Iterator[None]:
        """Searches wait for the jobs in this block, so the worker leaves the idle scheduling class."""
        self._urgent_count += 1
        try:
            yield
        finally:
            self._urgent_count -= 1

    async def run(
        self, job: msgspec.Struct, result_type: type[ResultT], callbacks: JobCallbacks = _NO_CALLBACKS
    ) -> ResultT:
        """A cancelled job still runs to its end in the worker."""
        job_input = self._job_input or await asyncio.shield(self._start_process())
        job_id = next(self._job_ids)
        body = msgspec.msgpack.encode(job)
        self._replies[job_id] = asyncio.get_running_loop().create_future()
        self._callbacks[job_id] = callbacks
        is_training = not isinstance(job, _REPEATED_JOB_TYPES)
        self._training_job_count += is_training
        try:
            reply = None
            if job_input is self._job_input and not job_input.is_closing():
                job_input.write(JOB_HEADER.pack(len(body), job_id) + body)
                reply = await self._replies[job_id]
        finally:
            del self._replies[job_id], self._callbacks[job_id]
            self._training_job_count -= is_training
        if reply is None:
            raise UnavailableError(f"the worker ended during job={type(job).__name__}")
        if reply.error:
            raise decode_error(reply.error)
        return msgspec.msgpack.decode(reply.result, type=result_type)

    async def run_isolated(
        self, job: msgspec.Struct, result_type: type[ResultT], *, has_low_priority: bool = True
    ) -> ResultT:
        """Run `job` in a worker of its own, so that a cancellation ends it."""
        worker = WorkerClient(self._node_name, self._tasks, has_low_priority=has_low_priority)
        try:
            return await worker.run(job, result_type)
        finally:
            self._tasks.spawn(worker._stop_process(), "stop worker")

    async def run_promotable(
        self,
        job: BuildJob,
        result_type: type[ResultT],
        is_urgent: Callable[[], bool],
        callbacks: JobCallbacks = _NO_CALLBACKS,
    ) -> ResultT:
        """Run `job`, and restart it in its own worker of normal priority once `is_urgent()`.

        Raising this worker's priority would need a privilege, and would raise that of its other jobs too.
        """
        if not is_urgent():
            attempt = asyncio.create_task(self.run(job, result_type, callbacks))
            try:
                while not (await asyncio.wait([attempt], timeout=URGENCY_CHECK_INTERVAL_S))[0]:
                    if is_urgent() and not self._training_job_count:
                        # A job cannot be interrupted, and both attempts would write the same file.
                        await self._stop_process()
                        break
                else:
                    return attempt.result()
            finally:
                attempt.cancel()
                await asyncio.gather(attempt, return_exceptions=True)
        return await self.run_isolated(job, result_type, has_low_priority=False)

    async def _stop_process(self) -> None:
        """Return once the process has exited."""
        async with self._start_lock:
            if self._reader is not None:
                self._reader.cancel()
                await asyncio.wait([self._reader])

    async def _start_process(self) -> asyncio.StreamWriter:
        async with self._start_lock:
            if self._job_input is None:
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-P", "-m", "tenbridge.node.worker.main", f"{self._node_name}-worker"),
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                    env={"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", **os.environ},
                    limit=4 * 1024 * 1024,
                )
                if process.stdin is None or process.stdout is None:
                    raise UnavailableError("the worker started without pipes")
                self._job_input = process.stdin
                self._reader = self._tasks.spawn(
                    self._read_replies(process, process.stdin, process.stdout), "read worker replies"
                )
                if self._has_low_priority:
                    priority = WorkerPriority(process.pid).manage_priority(
                        lambda: bool(self._replies), lambda: self._urgent_count > 0
                    )
                    self._priority_task = self._tasks.spawn(priority, "manage worker priority")
                watchdog = self._tasks.spawn(self._kill_when_hung(process), "watch worker")
                self._reader.add_done_callback(lambda _: watchdog.cancel())
            return self._job_input

    async def _kill_when_hung(self, process: asyncio.subprocess.Process) -> None:
        while self._idle_check_count < KILL_CHECK_COUNT:
            start_cpu_s = read_cpu_seconds(process.pid) if self._replies else None
            await asyncio.sleep(CHECK_INTERVAL_S)
            is_idle = bool(self._replies) and read_cpu_seconds(process.pid) == start_cpu_s
            self._idle_check_count = self._idle_check_count + 1 if is_idle else 0
        logger.warning("killing the worker with pid=%d, which has jobs but uses no CPU time", process.pid)
        process.kill()

    async def _answer_call(self, job_input: asyncio.StreamWriter, job_id: int, call: HelperCall) -> None:
        """The call fails if its job was cancelled, or runs without helpers."""
        helpers, content = self._callbacks.get(job_id, _NO_CALLBACKS).helpers, b""
        try:
            if helpers:
                content = await helpers[call.helper_index](call.content)
        finally:
            if not job_input.is_closing():
                body = msgspec.msgpack.encode(HelperResult(call.id, content))
                job_input.write(JOB_HEADER.pack(len(body), job_id) + body)

    async def _read_replies(
        self,
        process: asyncio.subprocess.Process,
        job_input: asyncio.StreamWriter,
        output: asyncio.StreamReader,
    ) -> None:
        try:
            while True:
                length, job_id = JOB_HEADER.unpack(await output.readexactly(JOB_HEADER.size))
                reply = msgspec.msgpack.decode(await output.readexactly(length), type=JobReply)
                self._idle_check_count = 0
                if reply.call is not None:
                    self._tasks.spawn(self._answer_call(job_input, job_id, reply.call), "call a job's helper")
                elif reply.progress:
                    self._callbacks.get(job_id, _NO_CALLBACKS).record_progress(reply.progress)
                elif (future := self._replies.get(job_id)) is not None and not future.done():
                    future.set_result(reply)
        except asyncio.IncompleteReadError as error:
            raise UnavailableError(f"the worker with pid={process.pid} ended") from error
        finally:
            self._job_input = None
            self._idle_check_count = 0
            for future in self._replies.values():
                if not future.done():
                    future.set_result(None)
            if self._priority_task is not None:
                self._priority_task.cancel()
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
