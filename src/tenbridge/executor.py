"""The threads that run one cost class of scans, fairly among the calling sites and their users.

A gateway encodes queries with them too. There, a job's `site` is its user.
"""

import asyncio
import heapq
import itertools
import logging
import math
import threading
import time
from collections.abc import Callable, Generator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from tenbridge.clock import read_clock
from tenbridge.errors import DeadlineExceededError, OverloadedError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

MAX_QUEUED_JOBS_PER_SITE = 1_024
# A job may always wait for this share of its timeout. A refusal then leaves a replica the time to answer.
MAX_WAIT_FRACTION = 0.25
TIME_SLICE_S = 0.002
# A job's time is uncertain by this factor. Its turn may last that long, and a late start needs that reserve.
COST_MARGIN = 4
# Bounds what a job with a long timeout takes from the others at once.
MAX_TURN_S = 0.25
# Estimates refuse a job only once jobs have been waiting without a break for this share of its allowed wait.
BACKLOG_FRACTION = 0.25
# A job of unknown cost that joins its user's others first runs for this long, so a cheap one overtakes them.
PROBE_TURN_S = 2 * TIME_SLICE_S
# A user with queued or long-running jobs lets other users go first, for at most this much service,
# and only as far as the timeout of those jobs allows. With the default timeout, it allows nothing.
MAX_BACKLOG_OFFSET_S = 2.0
MAX_REMEMBERED_USERS = 1_024
THREAD_RETRY_DELAY_S = 0.5
_SMOOTHING = 0.2


class Job(Generic[ResultT]):
    """`steps` yields wherever the work may be suspended or stopped, and returns the result.

    Unless the job is cancelled, `callback` gets the result or the exception in the event loop, with the time
    that the job waited for a thread, before and between its time slices. Without `expected_s`, the job is
    expected to take as long as the recent ones of its user.
    """

    __slots__ = (
        "_cpu_time",
        "callback",
        "deadline",
        "expected_s",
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
        self.service_s = self.queue_delay_s = 0.0
        # The job's CPU time. While it runs, that is an offset to its thread's clock, whose id follows.
        self._cpu_time: tuple[float, int | None] = (0.0, None)

    def measure_wait(self, now: float) -> float:
        return max(now - self.submit_time - self.service_s, 0.0)

    def measure_cpu_time(self) -> float:
        """Any thread may call this. Unlike `service_s`, it excludes page faults and waits for a core."""
        seconds, clock_id = self._cpu_time
        return seconds if clock_id is None else seconds + time.clock_gettime(clock_id)

    def cancel(self) -> None:
        self.callback = None

    def run_time_slice(self, max_delay_s: float) -> None:
        """Raises StopIteration with the result."""
        start_time = now = read_clock()
        self.queue_delay_s = self.measure_wait(now)
        if self.queue_delay_s > max_delay_s:
            raise OverloadedError(f"the scan waited for queue_delay_s={self.queue_delay_s:.3g}")
        clock_id = time.pthread_getcpuclockid(threading.get_ident())
        self._cpu_time = (self._cpu_time[0] - time.clock_gettime(clock_id), clock_id)
        try:
            while self.callback is not None and now - start_time < TIME_SLICE_S:
                if now > self.deadline:
                    raise DeadlineExceededError("the scan did not finish before its deadline")
                next(self.steps)
                now = read_clock()
        finally:
            self.service_s += read_clock() - start_time
            self._cpu_time = (self.measure_cpu_time(), None)

    def deliver_result(self, result: ResultT | Exception) -> None:
        callback, self.callback = self.callback, None
        if callback is not None:
            callback(result, self.queue_delay_s)


@dataclass(slots=True, eq=False)
class _Flow:
    """The jobs of one user. `queue` is a heap of those without a turn: (turn count, sequence number, job).

    Turn 0 is a probe. `virtual_time` advances with the flow's service. `job_s` is its recent time per job.
    `unfinished_s` is the service so far of the job whose turn ended last, unless that job has finished.
    """

    site: "_Site"
    job_s: float
    virtual_time: float = 0.0
    job_count: int = 0
    unfinished_s: float = 0.0
    max_offset_s: float = 0.0
    queue: list[tuple[int, int, Job[Any]]] = field(default_factory=list)

    def estimate_turn(self, job: Job[Any]) -> float:
        """A job that has exceeded its estimate is expected to run as long again."""
        return min(max(job.expected_s or self.job_s, job.service_s), MAX_TURN_S)

    def compute_offset(self) -> float:
        """Return the virtual time by which the flow's turns are postponed. Its share stays the same."""
        backlog_s = (self.job_count - 1) * self.job_s + 2 * self.unfinished_s
        return self.site.flow_count * min(max(backlog_s, 0.0), self.max_offset_s)


@dataclass(slots=True, eq=False)
class _Site:
    flow_count: int = 0
    queued_count: int = 0


@dataclass(slots=True, eq=False)
class _Turn:
    """A job's right to run until it ends or has had `COST_MARGIN` times `expected_s`.

    Its flow's virtual time advances by `weight` per second of service, from `virtual_start_time`.
    """

    flow: _Flow
    job: Job[Any]
    count: int
    sequence_number: int
    expected_s: float
    weight: int
    virtual_start_time: float
    earlier_service_s: float

    def compute_priority(self) -> tuple[float, int]:
        finish_time = self.virtual_start_time + self.weight * self.expected_s
        return finish_time + self.flow.compute_offset(), self.sequence_number


class ScanExecutor:
    """Weighted fair queueing: sites get equal shares, and so do a site's users. Threads start on demand.

    The turn with the earliest virtual finish time gets the next time slice. So a cheaper job overtakes a
    running one, but equal jobs run in sequence: if they shared the threads, all would miss their deadlines.

    With `allows_late_start`, a job may wait beyond its `max_wait_s` while it has ample time to finish.
    """

    def __init__(self, thread_count: int, allows_late_start: bool = True) -> None:
        self.thread_count = self._unstarted_count = thread_count
        self._allows_late_start = allows_late_start
        self._loop = asyncio.get_running_loop()
        self._lock = threading.Lock()
        self._sites: dict[str, _Site] = {}
        # By site and user, the least recently used first.
        self._flows: dict[tuple[str, bytes], _Flow] = {}
        self._queued_flows: dict[_Flow, None] = {}
        # The turns between two slices.
        self._turns: list[_Turn] = []
        self._virtual_time = self._typical_job_s = self._backlog_start_time = 0.0
        self._job_count = 0
        self._sequence_numbers = itertools.count()
        # Each idle thread waits for its own lock. The last one to become idle has the warmest caches.
        self._idle_locks: list[threading.Lock] = []

    @property
    def idle_thread_count(self) -> int:
        return max(self.thread_count - self._job_count, 0)

    def measure_longest_wait(self, site: str, now: float) -> float:
        with self._lock:
            queues = [flow.queue for flow in self._queued_flows if flow.site is self._sites.get(site)]
            return max([job.measure_wait(now) for queue in queues for _, _, job in queue], default=0.0)

    def submit_job(self, job: Job[Any]) -> None:
        with self._lock:
            flow = self._get_flow(job)
            flow.max_offset_s = min(max(job.max_wait_s - MAX_TURN_S, 0.0), MAX_BACKLOG_OFFSET_S)
            if self._queued_flows and (refusal := self._find_refusal(flow, job)):
                self._loop.call_soon(job.deliver_result, OverloadedError(refusal))
                return
            if not self._queued_flows:
                self._backlog_start_time = job.submit_time
            first_turn = 0 if flow.job_count and not job.expected_s else 1
            if not flow.job_count:
                flow.site.flow_count += 1
            flow.job_count += 1
            self._job_count += 1
            self._queue_job(flow, (first_turn, next(self._sequence_numbers), job))
            idle_lock = self._idle_locks.pop() if self._idle_locks else None
        if idle_lock is not None:
            idle_lock.release()
        elif self._unstarted_count:
            self._start_thread()

    def _start_thread(self) -> None:
        """A failed start is repeated, because the queued jobs may have no other thread."""
        self._unstarted_count -= 1
        try:
            threading.Thread(target=self._run_jobs, name="scan", daemon=True).start()
        except (RuntimeError, MemoryError) as error:
            logger.warning("could not start a scan thread: %r", error)
            self._loop.call_later(THREAD_RETRY_DELAY_S, self._repeat_thread_start)

    def _repeat_thread_start(self) -> None:
        self._unstarted_count += 1
        if self._job_count:
            self._start_thread()

    def _get_flow(self, job: Job[Any]) -> _Flow:
        flows, key = self._flows, (job.site, job.user)
        if (flow := flows.pop(key, None)) is None:
            flow = _Flow(self._sites.setdefault(job.site, _Site()), self._typical_job_s)
            if len(flows) >= MAX_REMEMBERED_USERS:
                self._forget_idle_flows()
        flows[key] = flow
        return flow

    def _forget_idle_flows(self) -> None:
        for key in list(itertools.islice(self._flows, len(self._flows) // 2)):
            if not self._flows[key].job_count:
                del self._flows[key]

    def _compute_max_delay(self, flow: _Flow, job: Job[Any], has_started: bool = False) -> float:
        """Return the wait beyond which `job` is refused. A started job continues while it can finish."""
        expected_s, timeout_s = job.expected_s or flow.job_s, job.deadline - job.submit_time
        if has_started:
            return max(job.max_wait_s, timeout_s - max(expected_s, job.service_s))
        return max(job.max_wait_s, timeout_s - COST_MARGIN * expected_s if self._allows_late_start else 0.0)

    def _find_refusal(self, flow: _Flow, job: Job[Any]) -> str | None:
        """Refuse at once what would be refused at its start. Only flows with less work delay a job fully."""
        if flow.site.queued_count >= MAX_QUEUED_JOBS_PER_SITE:
            return f"site={job.site} has {flow.site.queued_count} queued scans"
        if job.submit_time - self._backlog_start_time < BACKLOG_FRACTION * job.max_wait_s:
            return None
        work_s, weight = len(flow.queue) * flow.job_s, flow.site.flow_count + (not flow.job_count)
        finish_time = max(flow.virtual_time, self._virtual_time) + flow.compute_offset()
        finish_time += weight * (work_s + flow.estimate_turn(job))
        for other in self._queued_flows:
            if other is not flow and other.job_s:
                start_time = other.virtual_time + other.compute_offset()
                earlier_count = (finish_time - start_time) // (other.site.flow_count * other.job_s)
                work_s += other.job_s * max(min(len(other.queue), earlier_count), 0)
        wait_s = work_s / max(self.thread_count, 1)
        if wait_s > self._compute_max_delay(flow, job):
            return f"the scan would wait for queue_delay_s={wait_s:.3g}"
        return None

    def _queue_job(self, flow: _Flow, entry: tuple[int, int, Job[Any]]) -> None:
        if not flow.queue:
            flow.virtual_time = max(flow.virtual_time, self._virtual_time)
            self._queued_flows[flow] = None
        heapq.heappush(flow.queue, entry)
        flow.site.queued_count += 1

    def _run_jobs(self) -> None:
        idle_lock = threading.Lock()
        # The event loop raises RuntimeError once it is closed.
        with suppress(RuntimeError):
            while idle_lock.acquire():
                while self._run_next_job(idle_lock):
                    pass

    def _run_next_job(self, idle_lock: threading.Lock) -> bool:
        """Return False, with `idle_lock` registered, if no job is waiting."""
        with self._lock:
            if (turn := self._select_turn()) is None:
                self._idle_locks.append(idle_lock)
                return False
        job, is_complete = turn.job, False
        result: object = None
        try:
            has_started = turn.count > 1 or job.service_s > turn.earlier_service_s
            job.run_time_slice(self._compute_max_delay(turn.flow, job, has_started))
            if job.callback is not None:
                self._suspend_job(turn)
                return True
        except StopIteration as stop:
            result, is_complete = stop.value, True
        except Exception as error:
            self._finish_job(turn, error, is_complete)
            return True
        except BaseException as error:  # A Rust panic is no `Exception`, and would end this thread.
            failure = RuntimeError(f"the job raised {error!r}")
            failure.__cause__ = error
            self._finish_job(turn, failure, is_complete)
            return True
        self._finish_job(turn, result, is_complete)
        return True

    def _select_turn(self) -> _Turn | None:
        turn = min(self._turns, key=_Turn.compute_priority, default=None)
        next_flow, next_finish_time = None, math.inf if turn is None else turn.compute_priority()[0]
        for flow in self._queued_flows:
            turn_length = flow.site.flow_count * flow.estimate_turn(flow.queue[0][2])
            if (finish_time := flow.virtual_time + turn_length + flow.compute_offset()) < next_finish_time:
                next_flow, next_finish_time = flow, finish_time
        if next_flow is None:
            if turn is not None:
                self._turns.remove(turn)
            return turn
        flow, start_time = next_flow, next_flow.virtual_time
        count, sequence_number, job = heapq.heappop(flow.queue)
        expected_s = flow.estimate_turn(job)
        flow.virtual_time += flow.site.flow_count * expected_s
        flow.site.queued_count -= 1
        del self._queued_flows[flow]
        if flow.queue:
            self._queued_flows[flow] = None
        return _Turn(
            flow, job, count, sequence_number, expected_s, flow.site.flow_count, start_time, job.service_s
        )

    def _suspend_job(self, turn: _Turn) -> None:
        with self._lock:
            used_s = self._advance_virtual_time(turn)
            if used_s < (min(COST_MARGIN * turn.expected_s, MAX_TURN_S) if turn.count else PROBE_TURN_S):
                self._turns.append(turn)
            else:
                self._end_turn(turn, is_complete=False)
                turn.flow.unfinished_s = turn.job.service_s
                self._queue_job(turn.flow, (turn.count + 1, turn.sequence_number, turn.job))

    def _finish_job(self, turn: _Turn, result: object, is_complete: bool) -> None:
        with self._lock:
            self._advance_virtual_time(turn)
            self._end_turn(turn, is_complete)
            self._job_count -= 1
            turn.flow.job_count -= 1
            turn.flow.unfinished_s = 0.0
            if not turn.flow.job_count:
                turn.flow.site.flow_count -= 1
        if turn.job.callback is not None:
            self._loop.call_soon_threadsafe(turn.job.deliver_result, result)

    def _advance_virtual_time(self, turn: _Turn) -> float:
        """Return the service that the turn has had."""
        used_s = turn.job.service_s - turn.earlier_service_s
        reached_time = turn.virtual_start_time + turn.weight * min(used_s, turn.expected_s)
        self._virtual_time = max(self._virtual_time, reached_time)
        return used_s

    def _end_turn(self, turn: _Turn, is_complete: bool) -> None:
        """The time of an unfinished job is only a lower bound."""
        flow, service_s = turn.flow, turn.job.service_s
        flow.virtual_time += turn.weight * (service_s - turn.earlier_service_s - turn.expected_s)
        sample_s = turn.job.expected_s or service_s
        # A job that has overtaken costlier ones does not predict them.
        has_overtaken = not turn.count and bool(flow.queue) and flow.queue[0][0] > 0
        if (is_complete and not has_overtaken) or sample_s > flow.job_s:
            flow.job_s = _update_mean(flow.job_s, sample_s)
        if is_complete or sample_s > self._typical_job_s:
            self._typical_job_s = _update_mean(self._typical_job_s, sample_s)


def _update_mean(mean_s: float, sample_s: float) -> float:
    """A much longer job raises the mean at once, so that the next such job fits in one turn."""
    return max(mean_s + _SMOOTHING * (sample_s - mean_s), sample_s / 2)
