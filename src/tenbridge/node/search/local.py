"""Searches of the replicas that this node hosts. Short scans run in the event loop, and others in threads."""

import asyncio
import dataclasses
import logging
import math
import os
from collections.abc import Callable, Sequence
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from tenbridge._native import scan as native
from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.executor import MAX_WAIT_FRACTION, TIME_SLICE_S, Job, ScanExecutor
from tenbridge.fanout.state import classify_error
from tenbridge.index.version_index import InvalidVectorError
from tenbridge.node.search.costs import LoopBudget, ScanCosts
from tenbridge.node.search.documents import read_hit_documents, select_documents
from tenbridge.node.search.merging import join_queries, merge_shards
from tenbridge.node.search.planning import SearchPlan, plan_search
from tenbridge.node.search.short_scans import ShortScan, ShortScanPool
from tenbridge.node.state.shards import LocalShards
from tenbridge.node.state.verification import verify_vectors
from tenbridge.protocol.search import (
    BatchHits,
    CostClass,
    QueryBatch,
    SearchCounters,
    ShardReply,
    ShardRequest,
)
from tenbridge.service import TaskSet
from tenbridge.terms.matching import Steps
from tenbridge.terms.scan import ShardScan
from tenbridge.transport.flushing import Flusher

logger = logging.getLogger(__name__)

MAX_SCAN_THREADS = 16
# The event loop queues for the GIL behind every Python thread, after each system call. With one per core, a
# node stalled while most cores were idle (journal/scan-acceptance.md).
MAX_PYTHON_SCAN_THREADS = 4
# Reading a document holds the GIL, so more threads would starve the event loop (journal/reading-threads.md).
MAX_READING_THREADS = 2
# A part's native scan cannot be interrupted, so this bounds the work that outlives a cancellation.
MAX_PART_QUERIES = 8
# A short search that needs longer, and `SLOW_SCAN_FACTOR` times its estimate, restarts in the long threads.
MAX_SHORT_SCAN_S = 0.05
# The same for a single query while several threads are idle. Four need 0.4 times as long, and more CPU, so
# a restart saves time only for a scan of about twice this limit (journal/native-scan-threads.md).
MAX_UNDIVIDED_SCAN_S = 0.012
SLOW_SCAN_FACTOR = 3
# Each part repeats the vector search.
MAX_SHARD_PARTS = 4
# A slower scan sends its snapshot's documents, since a changed hit may leave no time for a repetition.
MAX_DEFERRING_SCAN_S = 0.25
# A scan that holds the event loop for this long is abandoned, and repeated in a thread.
MAX_LOOP_HOLD_S = 0.002
# The new rows that the event loop indexes for a search: those of a few single puts.
MAX_LOOP_INDEXED_BYTES = 8 * 1024


class LocalAttempt:
    """A router's callback for `start_search`. It holds an immediate reply, and passes a later one on."""

    __slots__ = ("executor", "jobs", "reply", "report", "task")

    def __init__(self) -> None:
        self.task: native.ScanTask | None = None
        self.executor: ScanExecutor | None = None
        self.jobs: list[Job[BatchHits]] = []
        self.reply: ShardReply | None = None
        self.report: Callable[[ShardReply], None] | None = None

    def __call__(self, reply: ShardReply) -> None:
        report, self.report = self.report, None
        if report is None:
            self.reply = reply
        else:
            report(reply)

    def discard_report(self) -> None:
        self.report = None

    @property
    def is_submitted(self) -> bool:
        """Whether the scan has reached the queue of some threads."""
        return self.task is not None or bool(self.jobs)

    def measure_scan_time(self) -> float:
        """Return the CPU time that the scan has had in threads."""
        task_s = 0.0 if self.task is None else self.task.measure_cpu_time()
        return task_s + sum([job.measure_cpu_time() for job in self.jobs])

    def measure_queue_delay(self, now: float) -> float:
        """Return the wait behind other scans. A job that does not start beside an idle thread is stalled."""
        is_busy = self.executor is not None and not self.executor.idle_thread_count
        delays_s = [
            job.measure_wait(now) if is_busy and not job.measure_cpu_time() else job.queue_delay_s
            for job in self.jobs
        ]
        return max(delays_s, default=0.0) + (0.0 if self.task is None else self.task.measure_queue_delay())


class LocalSearcher:
    def __init__(self, shards: LocalShards, counters: SearchCounters, flusher: Flusher) -> None:
        self.shards = shards
        self.counters = counters
        self.tasks = TaskSet()
        self.costs = ScanCosts()
        self.loop_budget = LoopBudget()
        self._verification: asyncio.Task[None] | None = None
        core_count = min(len(os.sched_getaffinity(0)), MAX_SCAN_THREADS)
        self.pool = ShortScanPool(core_count, flusher)
        self._core_count, half_count = core_count, max(core_count // 2, 1)
        thread_counts = {
            CostClass.SHORT: min(core_count, MAX_PYTHON_SCAN_THREADS),
            CostClass.LONG: min(half_count, MAX_PYTHON_SCAN_THREADS),
            CostClass.EXACT: half_count,
        }
        # A short search that waits delays every bank's answer, and a replica may be idle.
        self.executors = [
            ScanExecutor(thread_counts[each], allows_late_start=each is not CostClass.SHORT)
            for each in CostClass
        ]
        # Reads by row may wait for the disk, and must then hold no scan thread.
        self.row_executor = ScanExecutor(min(core_count, MAX_READING_THREADS), allows_late_start=False)
        self._reading_executors = [
            ScanExecutor(min(each.thread_count, MAX_READING_THREADS)) for each in self.executors
        ]

    def count_free_parts(self) -> int:
        """Return into how many parts a scan may be divided. Each running native scan takes one away."""
        if (idle_count := self.executors[CostClass.LONG].idle_thread_count) <= 1:
            return 1
        running_count = self._core_count - self.pool.idle_thread_count
        return max(min(idle_count, min(self._core_count, MAX_SHARD_PARTS) - running_count), 1)

    def select_executor(self, batch: QueryBatch) -> ScanExecutor:
        selection = batch.options.selection
        executors = self._reading_executors if selection and selection.needs_documents else self.executors
        return executors[batch.classify_cost()]

    def start_verification(self, sha256: str) -> None:
        if self._verification is None or self._verification.done():
            self._verification = self.tasks.spawn(verify_vectors(self.shards, sha256), "verify vectors")

    def start_search(
        self, request: ShardRequest, deadline: float, report: Callable[[ShardReply], None]
    ) -> Callable[[], None]:
        """Return a function that cancels the search. Otherwise `report` is called once, possibly at once.

        Every scan of this node starts here.
        """
        search = _LocalSearch(self, request, deadline, report)
        search.plan_scan(())
        return search.cancel

    def create_reply(self, plan: SearchPlan, hits: BatchHits, queue_delay_s: float) -> ShardReply:
        if self.shards.policy.closed_reason:
            hits = replace(hits, has_lost_data=True)
        return ShardReply(plan.shards, hits, queue_delay_s, plan.failure, plan.needs_lease)

    def scan_in_loop(self, batch: QueryBatch, scan: ShortScan, start_time: float) -> bytes | None:
        """Return None if a thread must run the scan. That also handles the errors, which recur there."""
        try:
            lexical = scan.create_lexical_search(batch)
            block = scan.index_scan.search(batch.vectors, batch.limits, lexical, MAX_LOOP_HOLD_S)
        except (TimeoutError, TenbridgeError, InvalidVectorError):
            block = None
        duration_s = read_clock() - start_time
        self.loop_budget.charge_scan(duration_s)
        if block is not None:
            self.costs.record_scan(batch, duration_s)
        return block


class _LocalSearch:
    # Set by `plan_scan`.
    _plan: SearchPlan
    _snapshot_time: float
    # Set by `_submit_parts`.
    _results: dict[int, BatchHits]
    _jobs: Sequence[Job[BatchHits]] = ()
    _confirmation: asyncio.Task[None] | None = None
    _queue_delay_s = math.inf
    _is_last_stage = False

    def __init__(
        self,
        searcher: LocalSearcher,
        request: ShardRequest,
        deadline: float,
        report: Callable[[ShardReply], None],
    ) -> None:
        self._searcher = searcher
        self._request = request
        self._deadline = deadline
        self._report: Callable[[ShardReply], None] | None = report
        self._task: native.ScanTask | None = None

    def plan_scan(self, confirmed_shards: tuple[int, ...]) -> None:
        searcher, request = self._searcher, self._request
        try:
            self._plan = plan = plan_search(searcher.shards.get_snapshot(), request, confirmed_shards)
        except TenbridgeError as error:
            self._send_reply(ShardReply(failure=classify_error(error)))
            return
        if plan.unconfirmed_shards:
            confirmation = self._confirm_shards(plan.unconfirmed_shards, confirmed_shards)
            self._confirmation = searcher.tasks.spawn(confirmation, "confirm shards for a search")
            return
        if plan.scan is None:
            self._send_reply(
                ShardReply(
                    plan.shards, BatchHits(), 0.0, plan.failure, plan.needs_lease, plan.superseding_record
                )
            )
            return
        batch, counters = request.batch, searcher.counters
        counters.shard_scans += (scan_count := len(plan.shards) * len(batch.limits))
        if request.is_hedge:
            counters.hedged_shard_scans += scan_count
        if (short_scan := _get_short_scan(batch, plan)) is None:
            self._snapshot_time = read_clock()
            self._submit_jobs()
            return
        self._snapshot_time = now = read_clock()
        expected_s = searcher.costs.estimate_seconds(batch)
        if (
            searcher.loop_budget.admit_scan(expected_s, len(batch.limits), now)
            and now < self._deadline
            and (block := searcher.scan_in_loop(batch, short_scan, now)) is not None
        ):
            self._send_reply(searcher.create_reply(plan, BatchHits(block), 0.0))
        elif batch.options.classify_cost(max(batch.limits), 0) is CostClass.SHORT:
            self._submit_task(short_scan, expected_s)
        else:
            self._submit_jobs()

    def cancel(self) -> None:
        # The caller refers to this search, so `_report` would keep both for the garbage collector.
        self._report = None
        self._cancel_operations()

    def _cancel_operations(self) -> None:
        if self._confirmation is not None:
            self._confirmation.cancel()
            self._confirmation = None
        if self._task is not None:
            self._task.cancel()
            self._task = None
        for job in self._jobs:
            job.cancel()

    async def _confirm_shards(self, shards: tuple[int, ...], confirmed_shards: tuple[int, ...]) -> None:
        replicas = self._searcher.shards.replicas
        try:
            confirmations = [replicas[shard].log.confirm_read() for shard in shards]
            await (confirmations[0] if len(shards) == 1 else asyncio.gather(*confirmations))
        except TenbridgeError as error:
            self._send_reply(ShardReply(failure=classify_error(error)))
        else:
            self._confirmation = None
            self.plan_scan(confirmed_shards + shards)

    def _choose_time_limit(self, expected_s: float) -> float | None:
        """Return the limit of a short scan, or None if it should be divided among the long threads now."""
        # Several queries share the threads anyway, and would all restart for the slowest one.
        if len(self._request.batch.limits) > 1 or self._count_shard_parts() == 1:
            return max(MAX_SHORT_SCAN_S, SLOW_SCAN_FACTOR * expected_s)
        if expected_s > MAX_UNDIVIDED_SCAN_S:
            return None
        return max(MAX_UNDIVIDED_SCAN_S, SLOW_SCAN_FACTOR * expected_s)

    def _submit_task(self, scan: ShortScan, expected_s: float) -> None:
        if (time_limit_s := self._choose_time_limit(expected_s)) is None:
            self._submit_long_scan()
            return
        request, max_wait_s = self._request, MAX_WAIT_FRACTION * (self._deadline - self._snapshot_time)
        try:
            self._task = task = self._searcher.pool.submit_scan(
                scan, request, expected_s, max_wait_s, time_limit_s, self._collect_task
            )
        except Exception as error:
            self._repeat_task(error)
            return
        if task is None:
            self._send_reply(ShardReply(failure="overloaded"))
        elif isinstance(self._report, LocalAttempt):
            self._report.task = task

    def _collect_task(self) -> None:
        task, report, searcher = self._task, self._report, self._searcher
        assert task is not None and report is not None
        self._task, delay_s = None, task.measure_queue_delay()
        try:
            block = task.get_block()
        except Exception as error:
            self._queue_delay_s = delay_s
            self._repeat_task(error)
            return
        # No other operation is running.
        self._report = None
        if block is None:
            report(ShardReply(queue_delay_s=delay_s, failure="overloaded"))
        else:
            searcher.costs.record_scan(self._request.batch, task.service_s)
            report(searcher.create_reply(self._plan, BatchHits(block), delay_s))

    def _repeat_task(self, error: Exception) -> None:
        """Any other error than a timeout recurs in a job, which handles it."""
        if isinstance(error, TimeoutError):
            self._submit_long_scan()
        else:
            self._submit_jobs()

    def _submit_jobs(self) -> None:
        searcher, batch, scan = self._searcher, self._request.batch, self._plan.scan
        assert scan is not None
        executor = searcher.select_executor(batch)
        expected_s = searcher.costs.estimate_seconds(batch) if _is_single_step(batch) else 0.0
        self._is_last_stage = executor is not searcher.executors[CostClass.SHORT]
        if self._is_last_stage:
            scan = self._limit_to_timeout(scan)
        elif (time_limit_s := self._choose_time_limit(expected_s)) is None:
            self._submit_long_scan()
            return
        else:
            scan = dataclasses.replace(scan, time_limit_s=time_limit_s)
        batches = _divide_batch(batch, scan, expected_s, executor.thread_count)
        parts = [(part, scan, expected_s and searcher.costs.estimate_seconds(part)) for part in batches]
        self._submit_parts(executor, parts, join_queries)

    def _limit_to_timeout(self, scan: ShardScan) -> ShardScan:
        """Nothing else stops a search of the index. Its own estimates may be too high, hence the factor."""
        return dataclasses.replace(scan, time_limit_s=2 * (self._deadline - self._snapshot_time))

    def _count_shard_parts(self) -> int:
        """Only the postings are divided, so a dense search gains nothing."""
        return self._searcher.count_free_parts() if self._request.batch.scored_terms else 1

    def _submit_long_scan(self) -> None:
        batch, executor = self._request.batch, self._searcher.executors[CostClass.LONG]
        assert self._plan.scan is not None
        self._is_last_stage, scan = True, self._limit_to_timeout(self._plan.scan)
        if len(batch.limits) > MAX_PART_QUERIES:
            batches = _divide_batch(batch, scan, MAX_SHORT_SCAN_S, executor.thread_count)
            self._submit_parts(executor, [(part, scan, 0.0) for part in batches], join_queries)
        else:
            parts = [(batch, part, 0.0) for part in scan.divide_shards(self._count_shard_parts())]
            merge_parts = partial(merge_shards, batch, shard_count=self._searcher.shards.shard_count)
            self._submit_parts(executor, parts, merge_parts)

    def _submit_parts(
        self,
        executor: ScanExecutor,
        parts: list[tuple[QueryBatch, ShardScan, float]],
        combine_hits: Callable[[list[BatchHits]], BatchHits],
    ) -> None:
        """Replace the search's jobs. A part is some queries, some shards, and their expected time or 0."""
        self._cancel_operations()
        jobs: list[Job[BatchHits]] = []
        self._jobs, self._results, site = jobs, {}, self._request.calling_site
        for index, (batch, scan, expected_s) in enumerate(parts):
            steps = _scan_shards(batch, scan, self._snapshot_time)
            callback = partial(self._collect_part, combine_hits, index)
            jobs.append(Job(steps, site, self._deadline, callback, user=batch.user, expected_s=expected_s))
            executor.submit_job(jobs[-1])
        if isinstance(self._report, LocalAttempt):
            self._report.executor = executor
            self._report.jobs += self._jobs

    def _collect_part(
        self,
        combine_hits: Callable[[list[BatchHits]], BatchHits],
        index: int,
        result: BatchHits | Exception,
        delay_s: float,
    ) -> None:
        """A local failure becomes a failed reply, so that another replica answers."""
        # The later parts also wait for the earlier ones, which is not queueing.
        self._queue_delay_s = delay_s = min(self._queue_delay_s, delay_s)
        if isinstance(result, BatchHits):
            self._results[index] = result
            if len(self._results) == len(self._jobs):
                if _is_single_step(batch := self._request.batch):
                    self._searcher.costs.record_scan(batch, sum([job.service_s for job in self._jobs]))
                hits = combine_hits([self._results[index] for index in range(len(self._results))])
                self._send_reply(self._searcher.create_reply(self._plan, hits, delay_s))
        elif isinstance(result, TimeoutError):
            if self._is_last_stage:
                self._send_reply(ShardReply(queue_delay_s=delay_s, failure="timeout"))
            else:
                self._submit_long_scan()
        elif isinstance(result, InvalidVectorError):
            self._handle_invalid_vector(result)
        elif isinstance(result, TenbridgeError):
            self._send_reply(ShardReply(queue_delay_s=delay_s, failure=classify_error(result)))
        else:
            logger.error("search failed: shards=%s", self._plan.shards, exc_info=result)
            self._send_reply(ShardReply(failure="incomplete"))

    def _handle_invalid_vector(self, error: InvalidVectorError) -> None:
        if self._searcher.shards.replicas[error.shard].rows.is_live(error.row):
            self._searcher.start_verification(self._request.batch.sha256)
            self._send_reply(ShardReply(failure="incomplete"))
        else:
            # The row was erased during the scan, whose snapshot lacks any row that has replaced it.
            self._cancel_operations()
            self.plan_scan(())

    def _send_reply(self, reply: ShardReply) -> None:
        report = self._report
        self.cancel()
        if report is not None:
            report(reply)


def _is_single_step(batch: QueryBatch) -> bool:
    """Return whether the scan is one search of the index, which obeys a time limit."""
    options = batch.options
    return not (batch.identifiers or options.exact or options.selection is not None)


def _get_short_scan(batch: QueryBatch, plan: SearchPlan) -> ShortScan | None:
    """Return None unless the whole search is one native call."""
    if plan.scan is None or not _is_single_step(batch) or _needs_documents(batch, plan.released_fields, 0.0):
        return None
    if plan.short_scan is None:
        try:
            scan = plan.scan.limit_time(MAX_LOOP_HOLD_S, MAX_LOOP_INDEXED_BYTES)
            plan.short_scan = None if scan is None else ShortScan(scan)
        except (TenbridgeError, ValueError):
            return None
    return plan.short_scan


def _needs_documents(batch: QueryBatch, released_fields: frozenset[str] | None, scan_s: float) -> bool:
    if released_fields is not None:
        return bool(released_fields)
    return not batch.options.defers_documents or scan_s >= MAX_DEFERRING_SCAN_S


def _divide_batch(
    batch: QueryBatch, scan: ShardScan, expected_s: float, thread_count: int
) -> list[QueryBatch]:
    """Return parts for several threads, so that a large batch takes no longer than a small one."""
    query_count = len(batch.limits)
    if query_count == 1:
        return [batch]
    expected_s = max(scan.unfiltered_scan.estimate_seconds(batch.limits), expected_s)
    part_count = min(
        math.ceil(expected_s / TIME_SLICE_S),
        # Each part would evaluate the selection again.
        max(1 if scan.selection else thread_count, math.ceil(query_count / MAX_PART_QUERIES)),
        query_count,
    )
    if part_count <= 1:
        return [batch]
    bounds = [query_count * index // part_count for index in range(part_count + 1)]
    return [batch.slice_queries(start, stop) for start, stop in pairwise(bounds)]


def _scan_shards(batch: QueryBatch, scan: ShardScan, snapshot_time: float) -> Steps[BatchHits]:
    hits = yield from scan.find_hits(batch)
    if not _needs_documents(batch, scan.released_fields, read_clock() - snapshot_time):
        return hits
    read_documents = partial(read_hit_documents, scan, scan.released_fields)
    return replace(hits, documents=select_documents(batch, hits, read_documents))
