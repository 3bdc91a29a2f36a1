"""The product's search service, on simulated scan threads and a simulated audit log."""

import math
import random
import struct
from collections import deque
from collections.abc import Callable
from types import SimpleNamespace
from unittest import mock

from benchmarks.alternatives.routing_simulation.machines import Process
from benchmarks.faults import PAUSE_S
from tenbridge.audit.log import GROUP_COMMIT_INTERVAL_S
from tenbridge.config import Settings
from tenbridge.executor import MAX_WAIT_FRACTION
from tenbridge.node.search import service
from tenbridge.node.search.local import LocalAttempt
from tenbridge.protocol.search import QueryBatch, SearchCounters, ShardReply, ShardRequest

# A query's vector is its cost in typical scans, of which its limit reveals only the expected value.
QUERY_COST = struct.Struct("<f")
LONG_QUERY_COST = 2.5
SUBMISSION_S = 0.0002
AUDIT_WRITE_S = 0.0008


class _ScanTask:
    def __init__(
        self, pool: "SimulatedSearcher", request: ShardRequest, max_wait_s: float, report: Callable
    ) -> None:
        self.request, self.max_wait_s, self.report, self._pool = request, max_wait_s, report, pool
        self.steps_s = [cost * pool.scan_s for (cost,) in QUERY_COST.iter_unpack(request.batch.vectors)]
        self.submit_time, self.queue_delay_s = pool.process.scheduler.now, None
        # The start time, end time and CPU time of each query that has started.
        self.runs: list[tuple[float, float, float]] = []
        self.remaining_count = len(self.steps_s)

    def cancel(self) -> None:
        self.report = None

    def measure_cpu_time(self) -> float:
        now = self._pool.process.scheduler.now
        return sum(cpu_s * min(max(now - start, 0) / (end - start), 1) for start, end, cpu_s in self.runs)

    def measure_queue_delay(self) -> float:
        now = self._pool.process.scheduler.now
        return now - self.submit_time if self.queue_delay_s is None else self.queue_delay_s


class SimulatedSearcher:
    """Every scan runs in one of the threads, first in, first out. The event loop's processor has the last."""

    def __init__(
        self, process: Process, shards: tuple[int, ...], scan_s: float, delay_fraction: float, seed: str
    ) -> None:
        self.process, self.scan_s, self._delay_fraction = process, scan_s, delay_fraction
        self.shards = SimpleNamespace(replicas=dict.fromkeys(shards), shard_count=8)
        self.counters, self.pool, self.costs = SearchCounters(), self, self
        self.row_executor, self.total_scan_s = None, 0.0
        self._random = random.Random(seed)
        self._idle_threads = list(range(len(process.processors)))
        self._queue: deque[_ScanTask] = deque()

    @property
    def idle_thread_count(self) -> int:
        return len(self._idle_threads)

    def collect_scans(self) -> None:
        pass

    def estimate_seconds(self, batch: QueryBatch) -> float:
        cost = sum(LONG_QUERY_COST if limit > 10 else 1 for limit in batch.limits)
        return self.scan_s * cost / (1 - self.process.processors[0].fraction)

    def start_search(self, request: ShardRequest, deadline: float, report: Callable) -> Callable[[], None]:
        """As benchmarks/stalls does, delay the scan if any of its shards is delayed."""
        if self._random.random() < (1 - self._delay_fraction) ** len(request.shards):
            return self._submit_task(request, deadline, report).cancel

        def start_late() -> None:
            nonlocal cancel
            cancel = self._submit_task(request, deadline, report).cancel

        cancel = self.process.call_later(PAUSE_S, start_late).cancel
        return lambda: cancel()

    def _submit_task(self, request: ShardRequest, deadline: float, report: Callable) -> _ScanTask:
        max_wait_s = MAX_WAIT_FRACTION * (deadline - self.process.scheduler.now)
        self._queue.append(task := _ScanTask(self, request, max_wait_s, report))
        if isinstance(report, LocalAttempt):
            report.task = task
        self.process.work_s += SUBMISSION_S
        self._start_steps()
        return task

    def _start_steps(self) -> None:
        process = self.process
        while self._queue and self._idle_threads:
            task, now = self._queue[0], process.scheduler.now
            if task.report is None or not task.steps_s:
                self._queue.popleft()
                continue
            start_time = process.compute_end_time(self._idle_threads[-1], now)
            if task.queue_delay_s is None:
                task.queue_delay_s = start_time - task.submit_time
                if task.queue_delay_s > task.max_wait_s:
                    task.steps_s.clear()
                    process.call_soon(self._report_task, task, "overloaded")
                    continue
            thread, cpu_s = self._idle_threads.pop(), task.steps_s.pop()
            # The event loop and the tunnel occupy most of one processor.
            end_time = process.compute_end_time(thread, start_time, cpu_s if thread else 3 * cpu_s)
            self.total_scan_s += cpu_s
            task.runs.append((start_time, end_time, cpu_s))
            process.scheduler.schedule_call(end_time, self._finish_step, task, thread)

    def _finish_step(self, task: _ScanTask, thread: int) -> None:
        self._idle_threads = sorted([*self._idle_threads, thread])
        task.remaining_count -= 1
        if not task.remaining_count:
            self.process.call_soon(self._report_task, task, None)
        self._start_steps()

    def _report_task(self, task: _ScanTask, failure: str | None) -> None:
        if task.report is not None:
            shards = () if failure else task.request.shards
            task.report(ShardReply(shards, queue_delay_s=task.queue_delay_s, failure=failure))


class SimulatedAudit:
    is_writable = True

    def __init__(self, process: Process) -> None:
        self._process = process
        self._callbacks: list[Callable[[], object]] = []
        self._due_time, self._interval_end_time, self._write_end_time = math.inf, 0.0, 0.0

    def admit_request(self) -> None:
        pass

    def add_record(self, _: object) -> None:
        pass

    def estimate_flush_time(self, is_urgent: bool = False) -> float:
        return AUDIT_WRITE_S + (AUDIT_WRITE_S if is_urgent else GROUP_COMMIT_INTERVAL_S)

    def request_flush(self, is_urgent: bool = False) -> None:
        process = self._process
        time = max(process.scheduler.now, self._write_end_time, 0.0 if is_urgent else self._interval_end_time)
        if (time := process.compute_end_time(1, time)) < self._due_time:
            self._due_time = time
            process.scheduler.schedule_call(time, self._write_block)

    def is_durable(self, mark: None) -> bool:
        return True

    def call_after_flush(self, mark: None, timeout_s: float, callback: Callable[[], object]) -> None:
        self._callbacks.append(callback)

    def _write_block(self) -> None:
        process, callbacks = self._process, self._callbacks
        if (now := process.scheduler.now) == self._due_time:
            self._callbacks, self._due_time, self._interval_end_time = (
                [],
                math.inf,
                now + GROUP_COMMIT_INTERVAL_S,
            )
            self._write_end_time = end_time = process.compute_end_time(1, now + AUDIT_WRITE_S)
            process.scheduler.schedule_call(
                end_time, process.call_soon, lambda: [each() for each in callbacks]
            )


def start_node(process: Process, searcher: SimulatedSearcher) -> None:
    policy = SimpleNamespace(revision=0, closed_reason=None)
    shards = SimpleNamespace(policy=policy, record=None, replicas=searcher.shards.replicas)
    with (
        mock.patch.object(service, "LocalSearcher", lambda *_: searcher),
        mock.patch.object(service, "ReadinessMonitor", lambda _: SimpleNamespace(is_catching_up=bool)),
    ):
        service.SearchService(
            process,
            SimpleNamespace(get_site=lambda _: process.site.entry, settings=Settings()),
            shards,
            None,
            SimpleNamespace(admit_queries=lambda _, request: len(request.batch.limits)),
            SimulatedAudit(process),
            SimpleNamespace(record_search=lambda: None),
        )
