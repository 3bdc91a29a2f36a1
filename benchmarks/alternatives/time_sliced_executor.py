"""A scan executor in which sites and users take turns in time slices, and estimates admit the jobs.

Rejected, because most jobs of an overload then miss their deadlines (journal/scan-scheduling.md).
Run `python -m benchmarks.scan_overload --module benchmarks.alternatives.time_sliced_executor`.
"""

import asyncio
import heapq
import itertools
import math
import threading
from collections import deque
from collections.abc import Callable, Generator
from contextlib import suppress
from dataclasses import dataclass, field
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
# A job is admitted if it is expected to end within this share of its timeout.
FINISH_FRACTION = 0.8
MAX_REMEMBERED_USERS = 1_024
_SMOOTHING = 0.5


class Job(Generic[ResultT]):
    """`steps` yields wherever the work may be suspended or stopped, and returns the result.

    Unless the job is cancelled, `callback` gets the result or the exception in the event loop, with the time
    that the job waited for a thread, before and between its time slices. Without `expected_s`, it is
    expected to take as long as its user's recent jobs.
    """

    __slots__ = (
        "callback",
        "deadline",
        "expected_s",
        "max_wait_s",
        "queue_delay_s",
        "remaining_s",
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
        expected_s: float = 0.0,
    ) -> None:
        self.steps = steps
        self.site = site
        self.user = user
        self.deadline = deadline
        self.callback: Callable[[ResultT | Exception, float], None] | None = callback
        self.submit_time = read_clock()
        self.max_wait_s = max_wait_fraction * (deadline - self.submit_time)
        self.expected_s = expected_s
        self.service_s = self.queue_delay_s = self.remaining_s = 0.0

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
            try:
                next(self.steps)
            finally:
                step_start_time, now = now, read_clock()
                self.service_s += now - step_start_time

    def deliver_result(self, result: ResultT | Exception) -> None:
        callback, self.callback = self.callback, None
        if callback is not None:
            callback(result, self.queue_delay_s)


@dataclass(slots=True)
class _User:
    """`queue` is a heap of (service level, sequence number, job). The other fields include running jobs."""

    queue: list[tuple[int, int, Job[Any]]] = field(default_factory=list)
    jobs: dict[Job[Any], None] = field(default_factory=dict)
    work_s: float = 0.0


@dataclass(slots=True)
class _Site:
    """`turns` has the users with a queued job, in the order of their turns."""

    users: dict[bytes, _User] = field(default_factory=dict)
    turns: deque[_User] = field(default_factory=deque)
    queued_count: int = 0
    work_s: float = 0.0


class ScanExecutor:
    """Sites take turns, one time slice each, and so do the users of a site. Threads start on demand.

    A job is refused as soon as these turns are expected to make it late, so that the others finish. No site
    or user counts with more work than the job's own, so an overload falls on those who cause it.

    With `finish_fraction` 0, a job may wait only for its `max_wait_s`.
    """

    def __init__(self, thread_count: int, finish_fraction: float = FINISH_FRACTION) -> None:
        self.thread_count = self._unstarted_count = thread_count
        self._finish_fraction = finish_fraction
        self._loop = asyncio.get_running_loop()
        self._lock = threading.Lock()
        self._sites: dict[str, _Site] = {}
        self._turns: deque[_Site] = deque()
        self._job_count = 0
        self._sequence_numbers = itertools.count()
        # The recent time per job of all users, and of each one, the least recent first.
        self._typical_job_s = 0.0
        self._user_job_seconds: dict[tuple[str, bytes], float] = {}
        # Each idle thread waits for its own lock. The last one to become idle has the warmest caches.
        self._idle_locks: list[threading.Lock] = []

    @property
    def idle_thread_count(self) -> int:
        return max(self.thread_count - self._job_count, 0)

    def measure_longest_wait(self, site: str, now: float) -> float:
        with self._lock:
            users = self._sites[site].turns if site in self._sites else ()
            return max([job.measure_wait(now) for user in users for _, _, job in user.queue], default=0.0)

    def submit_job(self, job: Job[Any]) -> None:
        with self._lock:
            job.expected_s = job.expected_s or self._user_job_seconds.get(
                (job.site, job.user), self._typical_job_s
            )
            if refusal := self._find_refusal(job):
                self._loop.call_soon(job.deliver_result, OverloadedError(refusal))
                return
            site = self._sites.get(job.site) or self._sites.setdefault(job.site, _Site())
            user = site.users.get(job.user) or site.users.setdefault(job.user, _User())
            user.jobs[job] = None
            self._job_count += 1
            _set_remaining_time(site, user, job, job.expected_s)
            self._queue_job(site, user, (0, next(self._sequence_numbers), job))
            idle_lock = self._idle_locks.pop() if self._idle_locks else None
        if idle_lock is not None:
            idle_lock.release()
        elif self._unstarted_count:
            self._unstarted_count -= 1
            threading.Thread(target=self._run_jobs, name="scan", daemon=True).start()

    def _find_refusal(self, job: Job[Any]) -> str | None:
        if self.idle_thread_count:
            return None
        site = self._sites.get(job.site) or _Site()
        if site.queued_count >= MAX_QUEUED_JOBS_PER_SITE:
            return f"site={job.site} has {site.queued_count} queued scans"
        user = site.users.get(job.user) or _User()
        wait_s = self._estimate_wait(site, user, user.work_s, job.expected_s)
        latest_end_s = self._finish_fraction * (job.deadline - job.submit_time)
        if wait_s > max(job.max_wait_s, latest_end_s - job.expected_s):
            return f"the scan would wait for wait_s={wait_s:.3g}"
        return None

    def _estimate_wait(self, site: _Site, user: _User, earlier_s: float, own_s: float) -> float:
        """Return how long a job with `own_s` of work waits, if its user's earlier jobs have `earlier_s`."""
        work_s = user_s = earlier_s + own_s
        for other_user in site.users.values():
            if other_user is not user:
                work_s += min(other_user.work_s, user_s)
        site_s = work_s
        for other_site in self._sites.values():
            if other_site is not site:
                work_s += min(other_site.work_s, site_s)
        return (work_s - own_s) / max(self.thread_count, 1)

    def _queue_job(self, site: _Site, user: _User, entry: tuple[int, int, Job[Any]]) -> None:
        if not site.turns:
            self._turns.append(site)
        if not user.queue:
            site.turns.append(user)
        heapq.heappush(user.queue, entry)
        site.queued_count += 1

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
            if not self._turns:
                self._idle_locks.append(idle_lock)
                return False
            site = self._turns.popleft()
            user = site.turns.popleft()
            previous_level, sequence_number, job = heapq.heappop(user.queue)
            site.queued_count -= 1
            if user.queue:
                site.turns.append(user)
            if site.turns:
                self._turns.append(site)
        result: object = None
        try:
            job.run_time_slice()
            if job.callback is not None:
                self._requeue_job(site, user, job, previous_level, sequence_number)
                return True
        except StopIteration as stop:
            self._finish_job(site, user, job, stop.value, is_complete=True)
            return True
        except Exception as error:
            self._finish_job(site, user, job, error)
            return True
        except BaseException as error:  # A Rust panic is no `Exception`, and would end this thread.
            failure = RuntimeError(f"the job raised {error!r}")
            failure.__cause__ = error
            self._finish_job(site, user, job, failure)
            return True
        self._finish_job(site, user, job, result)
        return True

    def _requeue_job(
        self, site: _Site, user: _User, job: Job[Any], previous_level: int, sequence_number: int
    ) -> None:
        """At each new level, the job is refused if the others' work now leaves it no time."""
        level = 1 + int(math.log(max(job.service_s / TIME_SLICE_S, 1), SERVICE_LEVEL_FACTOR))
        with self._lock:
            # A job that exceeds its estimate is expected to run as long again.
            remaining_s = job.expected_s - job.service_s if job.service_s < job.expected_s else job.service_s
            _set_remaining_time(site, user, job, remaining_s)
            if level > previous_level and self._job_count > self.thread_count:
                earlier_jobs = itertools.takewhile(lambda other: other is not job, user.jobs)
                earlier_s = sum([other.remaining_s for other in earlier_jobs])
                wait_s = self._estimate_wait(site, user, earlier_s, remaining_s)
                if wait_s > max(job.max_wait_s, job.deadline - read_clock() - remaining_s):
                    raise OverloadedError(f"the scan would wait for a further wait_s={wait_s:.3g}")
            self._queue_job(site, user, (level, sequence_number, job))

    def _finish_job(
        self, site: _Site, user: _User, job: Job[Any], result: object, is_complete: bool = False
    ) -> None:
        with self._lock:
            _set_remaining_time(site, user, job, 0.0)
            self._job_count -= 1
            del user.jobs[job]
            if not user.jobs:
                del site.users[job.user]
                if not site.users:
                    del self._sites[job.site]
            if is_complete or job.service_s > job.expected_s:
                self._record_job_time(job)
        if job.callback is not None:
            self._loop.call_soon_threadsafe(job.deliver_result, result)

    def _record_job_time(self, job: Job[Any]) -> None:
        self._typical_job_s += _SMOOTHING * (job.service_s - self._typical_job_s)
        seconds, key = self._user_job_seconds, (job.site, job.user)
        earlier_s = seconds.pop(key, job.service_s)
        seconds[key] = earlier_s + _SMOOTHING * (job.service_s - earlier_s)
        if len(seconds) > MAX_REMEMBERED_USERS:
            del seconds[next(iter(seconds))]


def _set_remaining_time(site: _Site, user: _User, job: Job[Any], remaining_s: float) -> None:
    change_s, job.remaining_s = remaining_s - job.remaining_s, remaining_s
    user.work_s += change_s
    site.work_s += change_s
