"""The threads that run one cost class of scans, fairly among the calling sites and their users.

A gateway encodes queries with them too. There, a job's `site` is its user.
"""

import asyncio
import heapq
import itertools
import math
import threading
from collections.abc import Callable, Generator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from tenbridge.clock import read_clock
from tenbridge.errors import DeadlineExceededError, OverloadedError

ResultT = TypeVar("ResultT")

MAX_QUEUED_JOBS_PER_SITE = 1_024
# A job that has not started after this share of its timeout is refused, so that a replica can still answer.
MAX_WAIT_FRACTION = 0.25
TIME_SLICE_S = 0.002
# A queue's jobs run in order of arrival, except that one yields to those that have run for much less time.
SERVICE_LEVEL_FACTOR = 4
# A job that reaches this level is refused if it would delay earlier jobs that were overdue when it
# was submitted. Otherwise all of them share the threads until all miss their deadlines.
SHEDDING_LEVEL = 2


class Job(Generic[ResultT]):
    """`steps` yields wherever the work may be suspended or stopped, and returns the result.

    Unless the job is cancelled, `callback` gets the result or the exception in the event loop, with the time
    that the job waited for a thread, before and between its time slices.
    """

    __slots__ = (
        "callback",
        "deadline",
        "max_wait_s",
        "queue_delay_s",
        "service_s",
        "site",
        "steps",
        "submit_time",
        "user",
    )

    def __init__(
        self,
        steps: Generator[None, None, ResultT],
        site: str,
        deadline: float,
        callback: Callable[[ResultT | Exception, float], None],
        max_wait_fraction: float = MAX_WAIT_FRACTION,
        user: bytes = b"",
    ) -> None:
        self.steps = steps
        self.site = site
        self.user = user
        self.deadline = deadline
        self.callback: Callable[[ResultT | Exception, float], None] | None = callback
        self.submit_time = read_clock()
        self.max_wait_s = max_wait_fraction * (deadline - self.submit_time)
        self.service_s = self.queue_delay_s = 0.0

    def measure_wait(self, now: float) -> float:
        return max(now - self.submit_time - self.service_s, 0.0)

    def cancel(self) -> None:
        self.callback = None

    def run_time_slice(self) -> None:
        """Raises StopIteration with the result."""
        start_time = now = read_clock()
        self.queue_delay_s = self.measure_wait(now)
        if not self.service_s and self.queue_delay_s > self.max_wait_s:
            raise OverloadedError(f"the scan waited for queue_delay_s={self.queue_delay_s:.3g}")
        while self.callback is not None and now - start_time < TIME_SLICE_S:
            if now > self.deadline:
                raise DeadlineExceededError("the scan did not finish before its deadline")
            next(self.steps)
            now = read_clock()
        self.service_s += now - start_time

    def deliver_result(self, result: ResultT | Exception) -> None:
        callback, self.callback = self.callback, None
        if callback is not None:
            callback(result, self.queue_delay_s)


# A heap of (service level, sequence number, job).
_Queue = list[tuple[int, int, Job[Any]]]
_SHARED_QUEUE_KEY = b""


@dataclass(slots=True)
class _UserLoad:
    """`peak_count` is the highest `job_count` since the user last had no queued or running job."""

    job_count: int = 0
    peak_count: int = 0


class ScanExecutor:
    """Sites take turns, one time slice each, and so do the queues of a site. Threads start on demand.

    A user's first job enters the site's shared queue, and further ones a queue of that user. With a queue
    for every user, an overload by many users would share the threads until all jobs miss their deadlines.
    """

    def __init__(self, thread_count: int) -> None:
        self.thread_count = self._unstarted_count = thread_count
        self._loop = asyncio.get_running_loop()
        self._lock = threading.Lock()
        # The non-empty queues by site and user, both in the order of their turns.
        self._queues: dict[str, dict[bytes, _Queue]] = {}
        self._user_loads: dict[tuple[str, bytes], _UserLoad] = {}
        self._sequence_numbers = itertools.count()
        # Each idle thread waits for its own lock. The last one to become idle has the warmest caches.
        self._idle_locks: list[threading.Lock] = []

    def measure_longest_wait(self, site: str, now: float) -> float:
        with self._lock:
            queues = self._queues.get(site, {}).values()
            return max([job.measure_wait(now) for queue in queues for _, _, job in queue], default=0.0)

    def submit_job(self, job: Job[Any]) -> None:
        with self._lock:
            queues = self._queues.setdefault(job.site, {})
            if (job_count := _count_jobs(queues)) >= MAX_QUEUED_JOBS_PER_SITE:
                error = OverloadedError(f"site={job.site} has {job_count} queued scans")
                self._loop.call_soon(job.deliver_result, error)
                return
            load = self._user_loads.setdefault((job.site, job.user), _UserLoad())
            load.job_count += 1
            load.peak_count = max(load.peak_count, load.job_count)
            queue = queues.setdefault(job.user if load.job_count > 1 else _SHARED_QUEUE_KEY, [])
            heapq.heappush(queue, (0, next(self._sequence_numbers), job))
            idle_lock = self._idle_locks.pop() if self._idle_locks else None
        if idle_lock is not None:
            idle_lock.release()
        elif self._unstarted_count:
            self._unstarted_count -= 1
            threading.Thread(target=self._run_jobs, name="scan", daemon=True).start()

    def _run_jobs(self) -> None:
        idle_lock = threading.Lock()
        # The event loop raises RuntimeError once it is closed.
        with suppress(RuntimeError):
            while idle_lock.acquire():
                while self._run_next_job(idle_lock):
                    pass

    def _run_next_job(self, idle_lock: threading.Lock) -> bool:
        """Return False, with `idle_lock` registered, if no job is queued."""
        with self._lock:
            if not self._queues:
                self._idle_locks.append(idle_lock)
                return False
            queues = self._queues.pop(next(iter(self._queues)))
            queue = queues.pop(queue_key := next(iter(queues)))
            previous_level, sequence_number, job = heapq.heappop(queue)
            if queue:
                queues[queue_key] = queue
            if queues:
                self._queues[job.site] = queues
        result: object = None
        try:
            job.run_time_slice()
            if job.callback is not None:
                self._requeue_job(job, queue_key, previous_level, sequence_number)
                return True
        except StopIteration as stop:
            result = stop.value
        except Exception as error:
            self._finish_job(job, error)
            return True
        except BaseException as error:  # A Rust panic is no `Exception`, and would end this thread.
            failure = RuntimeError(f"the job raised {error!r}")
            failure.__cause__ = error
            self._finish_job(job, failure)
            return True
        self._finish_job(job, result)
        return True

    def _requeue_job(
        self, job: Job[Any], queue_key: bytes, previous_level: int, sequence_number: int
    ) -> None:
        level = 1 + int(math.log(job.service_s / TIME_SLICE_S, SERVICE_LEVEL_FACTOR))
        with self._lock:
            if previous_level < SHEDDING_LEVEL <= level and self._delays_overdue_job(job, queue_key):
                raise OverloadedError("earlier scans have waited for too long")
            queue = self._queues.setdefault(job.site, {}).setdefault(queue_key, [])
            heapq.heappush(queue, (level, sequence_number, job))

    def _finish_job(self, job: Job[Any], result: object) -> None:
        with self._lock:
            load = self._user_loads[job.site, job.user]
            load.job_count -= 1
            if not load.job_count:
                del self._user_loads[job.site, job.user]
        self._loop.call_soon_threadsafe(job.deliver_result, result)

    def _delays_overdue_job(self, job: Job[Any], queue_key: bytes) -> bool:
        """No site or user with more jobs, and no job with a short timeout, causes the refusal of `job`."""
        own_queues = self._queues.get(job.site, {})
        site_job_count, user_job_count = _count_jobs(own_queues) + 1, len(own_queues.get(queue_key, ())) + 1
        peak_count = self._user_loads[job.site, job.user].peak_count
        overdue_users = {
            (other.site, other.user)
            for queues in self._queues.values()
            if _count_jobs(queues) <= site_job_count
            for key, queue in queues.items()
            if key == _SHARED_QUEUE_KEY or len(queue) <= user_job_count
            for level, _, other in queue
            if level >= SHEDDING_LEVEL
            and other.callback is not None
            and other.measure_wait(job.submit_time) > max(other.max_wait_s, job.max_wait_s)
        }
        # The jobs of a single larger batch may have waited only for each other.
        return len(overdue_users) > 1 or any(
            self._user_loads[key].peak_count <= peak_count for key in overdue_users
        )


def _count_jobs(queues: dict[bytes, _Queue]) -> int:
    return sum(map(len, queues.values()))
