"""Searches of the replicas that this node hosts. Short scans run in the event loop, and others in threads."""

import asyncio
import logging
import math
import os
from collections.abc import Callable
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.executor import TIME_SLICE_S, Job, ScanExecutor
from tenbridge.fanout.state import classify_error
from tenbridge.index.version_index import InvalidVectorError
from tenbridge.node.search.costs import LoopBudget, ScanCosts
from tenbridge.node.search.documents import read_hit_documents, select_documents
from tenbridge.node.search.merging import join_queries
from tenbridge.node.search.planning import SearchPlan, plan_search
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

logger = logging.getLogger(__name__)

# Each further thread also competes with the event loop for the GIL (journal/site-profile.md).
MAX_SCAN_THREADS = 16
# Reading a document holds the GIL, so more threads would starve the event loop (journal/reading-threads.md).
MAX_READING_THREADS = 2
# A part's native scan cannot be interrupted, so this bounds the work that outlives a cancellation.
MAX_PART_QUERIES = 8
# A slower scan sends its snapshot's documents, since a changed hit may leave no time for a repetition.
MAX_DEFERRING_SCAN_S = 0.25
# A scan that holds the event loop for this long is abandoned, and repeated in a thread.
MAX_LOOP_HOLD_S = 0.002
# The new rows that the event loop indexes for a search: those of a few single puts.
MAX_LOOP_INDEXED_BYTES = 8 * 1024


class LocalSearcher:
    def __init__(self, shards: LocalShards, counters: SearchCounters) -> None:
        self.shards = shards
        self.counters = counters
        self.tasks = TaskSet()
        self.costs = ScanCosts()
        self._loop_budget = LoopBudget()
        self._verification: asyncio.Task[None] | None = None
        core_count = min(len(os.sched_getaffinity(0)), MAX_SCAN_THREADS)
        self.executors = [
            # A short search that waits delays every bank's answer, and a replica may be idle.
            ScanExecutor(core_count, allows_late_start=False)
            if cost_class is CostClass.SHORT
            else ScanExecutor(max(core_count // 2, 1))
            for cost_class in CostClass
        ]
        self._reading_executors = [
            ScanExecutor(min(each.thread_count, MAX_READING_THREADS)) for each in self.executors
        ]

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
        plan = self.create_plan(request, ())
        if plan.scan is not None and (hits := self._scan_in_loop(request.batch, plan, plan.scan)) is not None:
            self.count_scans(request, plan)
            report(self.create_reply(plan, hits, 0.0))
            return _do_nothing
        search = _LocalSearch(self, request, deadline, report)
        search.run_plan(plan, ())
        return search.cancel

    def create_plan(self, request: ShardRequest, confirmed_shards: tuple[int, ...]) -> SearchPlan:
        try:
            return plan_search(self.shards.get_snapshot(), request, confirmed_shards)
        except TenbridgeError as error:
            return SearchPlan(failure=classify_error(error))

    def count_scans(self, request: ShardRequest, plan: SearchPlan) -> None:
        scan_count = len(plan.shards) * len(request.batch.limits)
        self.counters.shard_scans += scan_count
        if request.is_hedge:
            self.counters.hedged_shard_scans += scan_count

    def create_reply(self, plan: SearchPlan, hits: BatchHits, queue_delay_s: float) -> ShardReply:
        if self.shards.policy.closed_reason:
            hits = replace(hits, has_lost_data=True)
        return ShardReply(plan.shards, hits, queue_delay_s, plan.failure, plan.needs_lease)

    def _scan_in_loop(self, batch: QueryBatch, plan: SearchPlan, scan: ShardScan) -> BatchHits | None:
        """Return None if a thread must run the scan. That also handles the errors, which recur there."""
        start_time = read_clock()
        if (
            not _is_single_step(batch)
            or _needs_documents(batch, plan.released_fields, MAX_LOOP_HOLD_S)
            or not self._loop_budget.admit_scan(self.costs.estimate_seconds(batch), start_time)
        ):
            return None
        hits = None
        try:
            plan.loop_scan = plan.loop_scan or scan.limit_time(MAX_LOOP_HOLD_S, MAX_LOOP_INDEXED_BYTES)
            if plan.loop_scan is not None:
                next(plan.loop_scan.find_hits(batch))
        except StopIteration as stop:
            hits = stop.value
        except (TimeoutError, TenbridgeError, InvalidVectorError):
            pass
        duration_s = read_clock() - start_time
        self._loop_budget.charge_scan(duration_s)
        if hits is not None:
            self.costs.record_scan(batch, duration_s)
        return hits


class _LocalSearch:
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
        self._operations: list[Job[BatchHits] | asyncio.Task[None]] = []
        self._results: dict[int, BatchHits] = {}
        self._queue_delay_s = math.inf

    def run_plan(self, plan: SearchPlan, confirmed_shards: tuple[int, ...]) -> None:
        if plan.unconfirmed_shards:
            confirmation = self._confirm_shards(plan.unconfirmed_shards, confirmed_shards)
            self._operations = [self._searcher.tasks.spawn(confirmation, "confirm shards for a search")]
        elif plan.scan is None:
            self._send_reply(
                ShardReply(
                    plan.shards, BatchHits(), 0.0, plan.failure, plan.needs_lease, plan.superseding_record
                )
            )
        else:
            self._submit_scan(plan, plan.scan)

    def cancel(self) -> None:
        # The caller refers to this search, so `_report` would keep both for the garbage collector.
        self._report = None
        self._cancel_operations()

    def _plan_again(self, confirmed_shards: tuple[int, ...]) -> None:
        self.run_plan(self._searcher.create_plan(self._request, confirmed_shards), confirmed_shards)

    def _cancel_operations(self) -> None:
        while self._operations:
            self._operations.pop().cancel()

    async def _confirm_shards(self, shards: tuple[int, ...], confirmed_shards: tuple[int, ...]) -> None:
        replicas = self._searcher.shards.replicas
        try:
            await asyncio.gather(*[replicas[shard].log.confirm_read() for shard in shards])
        except TenbridgeError as error:
            self._send_reply(ShardReply(failure=classify_error(error)))
        else:
            self._plan_again(confirmed_shards + shards)

    def _submit_scan(self, plan: SearchPlan, scan: ShardScan) -> None:
        request, batch, costs = self._request, self._request.batch, self._searcher.costs
        self._searcher.count_scans(request, plan)
        executor = self._searcher.select_executor(batch)
        self._operations = []
        for index, part in enumerate(_divide_batch(batch, scan, costs, executor.thread_count)):
            steps = _scan_shards(part, scan, costs, read_clock())
            callback = partial(self._collect_part, plan, index)
            expected_s = costs.estimate_seconds(part) if _is_single_step(part) else 0.0
            job = Job(
                steps, request.calling_site, self._deadline, callback, user=batch.user, expected_s=expected_s
            )
            self._operations.append(job)
            executor.submit_job(job)

    def _collect_part(
        self, plan: SearchPlan, index: int, result: BatchHits | Exception, delay_s: float
    ) -> None:
        """A local failure becomes a failed reply, so that another replica answers."""
        # The later parts also wait for the earlier ones, which is not queueing.
        self._queue_delay_s = delay_s = min(self._queue_delay_s, delay_s)
        if isinstance(result, BatchHits):
            self._results[index] = result
            if len(self._results) == len(self._operations):
                hits = join_queries([self._results[index] for index in range(len(self._results))])
                self._send_reply(self._searcher.create_reply(plan, hits, delay_s))
        elif isinstance(result, InvalidVectorError):
            self._handle_invalid_vector(result)
        elif isinstance(result, TenbridgeError):
            self._send_reply(ShardReply(queue_delay_s=delay_s, failure=classify_error(result)))
        else:
            logger.error("search failed: shards=%s", plan.shards, exc_info=result)
            self._send_reply(ShardReply(failure="incomplete"))

    def _handle_invalid_vector(self, error: InvalidVectorError) -> None:
        if self._searcher.shards.replicas[error.shard].rows.is_live(error.row):
            self._searcher.start_verification(self._request.batch.sha256)
            self._send_reply(ShardReply(failure="incomplete"))
        else:
            # The row was erased during the scan, whose snapshot lacks any row that has replaced it.
            self._cancel_operations()
            self._results.clear()
            self._plan_again(())

    def _send_reply(self, reply: ShardReply) -> None:
        report = self._report
        self.cancel()
        if report is not None:
            report(reply)


def _do_nothing() -> None:
    pass


def _is_single_step(batch: QueryBatch) -> bool:
    """Return whether the scan is one search of the index, which obeys a time limit."""
    options = batch.options
    return not (batch.identifiers or options.exact or options.selection is not None)


def _needs_documents(batch: QueryBatch, released_fields: frozenset[str] | None, scan_s: float) -> bool:
    if released_fields is not None:
        return bool(released_fields)
    return not batch.options.defers_documents or scan_s >= MAX_DEFERRING_SCAN_S


def _divide_batch(
    batch: QueryBatch, scan: ShardScan, costs: ScanCosts, thread_count: int
) -> list[QueryBatch]:
    """Return parts for several threads, so that a large batch takes no longer than a small one."""
    query_count = len(batch.limits)
    if query_count == 1:
        return [batch]
    expected_s = max(scan.unfiltered_scan.estimate_seconds(batch.limits), costs.estimate_seconds(batch))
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


def _scan_shards(
    batch: QueryBatch, scan: ShardScan, costs: ScanCosts, snapshot_time: float
) -> Steps[BatchHits]:
    start_time = read_clock()
    hits = yield from scan.find_hits(batch)
    now = read_clock()
    if _is_single_step(batch):
        costs.record_scan(batch, now - start_time)
    if not _needs_documents(batch, scan.released_fields, now - snapshot_time):
        return hits
    read_documents = partial(read_hit_documents, scan, scan.released_fields)
    return replace(hits, documents=select_documents(batch, hits, read_documents))
