"""Opens the term indexes of a node's shards, and keeps them built."""

import asyncio
import math
import os
import shutil
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path

from tenbridge.background_budget import TaskPacer
from tenbridge.clock import read_clock
from tenbridge.encoder.folding import get_folding_table
from tenbridge.node.state.backlog import MAX_BUSY_BACKLOG_BYTES, count_backlog_bytes
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.service import TaskSet
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.segment import Segment
from tenbridge.terms.shard_terms import ShardTerms, TermJob

# The jobs run in C without the GIL, so threads spare the copy to the worker (journal/term-index.md).
THREAD_COUNT = 3
# After a snapshot, peers serve the shard. Even niced builds would delay a gateway on this machine.
CORES_PER_REFILL_THREAD = 4
# Each job has a fixed cost, so fewer pending rows than this wait for more.
MIN_URGENT_ROWS = 4_096
# So does a node's backlog below this, which delays no put.
MIN_URGENT_BYTES = MAX_BUSY_BACKLOG_BYTES
BUILD_DELAY_S = 0.2
MERGE_INTERVAL_S = 5.0
COMPACTION_INTERVAL_S = 30.0
# Segments are merged fully once a bulk load has paused for this long.
RATE_WINDOW_S = 10.0
# A merge writes its output before it deletes its inputs.
MAX_MERGED_SHARE_OF_FREE_SPACE = 0.25


class WriteRate:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, int]] = deque()

    def measure_rows_per_s(self, row_count: int) -> float:
        now, samples = read_clock(), self._samples
        samples.append((now, row_count))
        while len(samples) > 1 and samples[1][0] <= now - RATE_WINDOW_S:
            samples.popleft()
        return (row_count - samples[0][1]) / max(now - samples[0][0], RATE_WINDOW_S)


class _ShardJobs:
    def __init__(self, replica: ShardReplica) -> None:
        self.replica = replica
        self.build_lock = asyncio.Lock()
        self.wake_event = asyncio.Event()
        self.running_jobs: list[TermJob] = []
        self.is_build_forced = False
        self._snapshot_row_count = 0
        self._write_rate = WriteRate()

    def plan_build(self, purged_rows: RowSnapshot | None = None) -> TermJob | None:
        terms, is_forced, self.is_build_forced = self.replica.terms, self.is_build_forced, False
        return terms.plan_build(self._measure_rows_per_s(), self._get_running_job(), purged_rows, is_forced)

    def plan_merge(self, max_bytes: float, may_compact: bool) -> TermJob | None:
        terms, running_job = self.replica.terms, self._get_running_job()
        job = terms.plan_merge(self._measure_rows_per_s(), running_job, max_bytes)
        return job or (terms.plan_compaction(running_job, None, max_bytes) if may_compact else None)

    def start_refill(self) -> None:
        self._snapshot_row_count = self.replica.rows.row_count
        self.wake_event.set()

    def is_refilling(self) -> bool:
        """Return whether the next build indexes rows that a snapshot has brought."""
        pending_parts = self.replica.terms.get_view().pending_parts
        return bool(pending_parts) and pending_parts[0].start < self._snapshot_row_count

    def _get_running_job(self) -> TermJob | None:
        return next(iter(self.running_jobs), None)

    def _measure_rows_per_s(self) -> float:
        return self._write_rate.measure_rows_per_s(self.replica.rows.row_count)


class TermMaintenance:
    """Shards build concurrently. The node runs one merge at a time, beside the builds."""

    def __init__(self, shards: LocalShards, directory: Path, pacer: TaskPacer) -> None:
        self._pacer = pacer
        self._jobs = [_ShardJobs(replica) for replica in shards.replicas.values()]
        self._shards = shards
        self._directory = directory
        self._has_opened_shards = False
        self._build_executor = ThreadPoolExecutor(THREAD_COUNT, "terms")
        self._merge_executor = ThreadPoolExecutor(1, "term-merges")
        self._merge_lock = asyncio.Lock()
        self._refill_semaphore = asyncio.Semaphore(
            max(len(os.sched_getaffinity(0)) // CORES_PER_REFILL_THREAD, 1)
        )
        self._next_compaction_time = 0.0

    async def start(self, tasks: TaskSet) -> None:
        """Sets each replica's `terms`. Call it before the log is replayed."""
        get_folding_table()  # Fills the cache, so that no search has to.
        await asyncio.gather(*(self._open_shard(jobs, tasks) for jobs in self._jobs))
        self._has_opened_shards = True
        if self._jobs:
            tasks.run_periodically(self._merge_segments, MERGE_INTERVAL_S, "merge term segments")

    async def purge_dead_rows(self) -> None:
        """Return once memory and files hold no posting of a row that was dead at the call."""
        for jobs in self._jobs:
            rows = jobs.replica.rows
            while await asyncio.shield(self._run_build(jobs, rows)) or await asyncio.shield(
                self._run_purge(jobs, rows)
            ):
                pass

    async def _open_shard(self, jobs: _ShardJobs, tasks: TaskSet) -> None:
        replica, wake_event, loop = jobs.replica, jobs.wake_event, asyncio.get_running_loop()
        directory = self._directory / f"shard-{replica.shard}"
        on_damage = partial(loop.call_soon_threadsafe, wake_event.set)
        terms = await loop.run_in_executor(
            self._build_executor, ShardTerms, directory, replica, not replica.may_reassign_rows, on_damage
        )

        def add_records(first_row: int, records: list[bytes]) -> None:
            terms.add_records(first_row, records)
            if not wake_event.is_set() and terms.is_build_due():
                wake_event.set()

        self._shards.attach_terms(replica.shard, terms)
        replica.state.on_records = add_records
        replica.state.on_snapshot = jobs.start_refill
        build_rows = partial(self._build_rows, jobs)
        tasks.run_periodically(build_rows, COMPACTION_INTERVAL_S, "maintain a term index", wake_event)

    async def _build_rows(self, jobs: _ShardJobs) -> None:
        if not self._has_opened_shards or count_backlog_bytes(self._shards) < MIN_URGENT_BYTES:
            await asyncio.sleep(BUILD_DELAY_S)
        terms = jobs.replica.terms
        # A job ends even if its caller is cancelled, so that no file is orphaned.
        while await asyncio.shield(self._run_build(jobs)) and terms.is_build_due():
            if (view := terms.get_view()).pending_row_count < MIN_URGENT_ROWS and not view.has_stored_rows:
                jobs.wake_event.set()
                return

    async def _merge_segments(self) -> None:
        may_compact = read_clock() >= self._next_compaction_time
        if may_compact:
            self._next_compaction_time = read_clock() + COMPACTION_INTERVAL_S
        for jobs in self._jobs:
            # A shard with few writes would otherwise keep several pending parts, for which every search pays.
            if jobs.replica.terms.get_view().pending_parts:
                jobs.is_build_forced = True
                jobs.wake_event.set()
            while await asyncio.shield(self._run_merge(jobs, may_compact)):
                pass

    async def _run_build(self, jobs: _ShardJobs, purged_rows: RowSnapshot | None = None) -> bool:
        """Return whether there was a job, as the other `_run` methods do."""
        is_limited = purged_rows is None and jobs.is_refilling()
        async with self._refill_semaphore if is_limited else nullcontext():
            earlier_view = jobs.replica.terms.get_view()
            async with jobs.build_lock:
                has_job = await _run_job(jobs, partial(jobs.plan_build, purged_rows), self._build_executor)
            if is_limited and jobs.replica not in self._shards.serving_replicas:
                # The build reads documents under the GIL, which the searches of the node's other shards need.
                terms = jobs.replica.terms
                row_count = max(earlier_view.pending_row_count - terms.get_view().pending_row_count, 0)
                total_count = sum(each.replica.terms.get_view().pending_row_count for each in self._jobs)
                task_share = row_count / max(total_count + row_count, 1)
                await self._pacer.pace_step(row_count * terms.stored_bytes_per_row, task_share)
        return has_job

    async def _run_merge(self, jobs: _ShardJobs, may_compact: bool) -> bool:
        async with self._merge_lock:
            if jobs.plan_merge(math.inf, may_compact) is None:
                return False
            loop = asyncio.get_running_loop()
            usage = await loop.run_in_executor(self._merge_executor, shutil.disk_usage, self._directory)
            plan_job = partial(jobs.plan_merge, MAX_MERGED_SHARE_OF_FREE_SPACE * usage.free, may_compact)
            try:
                return await _run_job(jobs, plan_job, self._merge_executor)
            finally:
                # An input of the merge may have to be built again.
                jobs.wake_event.set()

    async def _run_purge(self, jobs: _ShardJobs, purged_rows: RowSnapshot) -> bool:
        async with self._merge_lock:
            # A running build would hide its inputs from the plan.
            async with jobs.build_lock:
                pass
            plan_job = partial(jobs.replica.terms.plan_compaction, None, purged_rows)
            return await _run_job(jobs, plan_job, self._merge_executor)


async def _run_job(
    jobs: _ShardJobs, plan_job: Callable[[], TermJob | None], executor: ThreadPoolExecutor
) -> bool:
    loop, terms = asyncio.get_running_loop(), jobs.replica.terms
    if (job := plan_job()) is None:
        return False
    jobs.running_jobs.append(job)
    try:
        segment = await loop.run_in_executor(executor, job)
        replaced = terms.install_segment(segment)
        if any(isinstance(part, Segment) and part.path for part in replaced):
            await loop.run_in_executor(executor, terms.remove_files, replaced, segment)
    finally:
        jobs.running_jobs.remove(job)
    return True
