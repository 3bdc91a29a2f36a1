"""Embeds all rows of a new version in this node's worker, instead of copying two thirds from its peers.

That triples the CPU time of a fast encoder, but at idle priority: no text or vector passes through the event
loop or the network, which searches wait for. The worker reads the database and writes the vectors, and the
node only stores their checksums. `Backfill` obtains whatever is left out. See journal/local-backfill.md.
"""

import asyncio
import logging
import os
import weakref
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from tenbridge.background_budget import BackgroundBudget
from tenbridge.clock import read_clock
from tenbridge.cpu_time import read_waiting_seconds
from tenbridge.errors import TenbridgeError, UnavailableError, VersionNotReadyError
from tenbridge.index.column import get_vector_path
from tenbridge.node.builds.embedding import RowEmbedder
from tenbridge.node.builds.segment_sharing import SegmentSharing
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.node.worker.client import WorkerClient
from tenbridge.node.worker.jobs import EMBED_JOB_THREAD_COUNT, StoredRowsJob, StoredRowsResult
from tenbridge.service import TaskSet

logger = logging.getLogger(__name__)

# Per second. Gateways send few searches to a slow node, whose requests for vectors would load its peers.
MIN_SEARCH_RATE = 0.5
# Each job opens the database, and the event loop stores its checksums in one turn.
JOB_ROWS = 16_384
CHECK_INTERVAL_S = 1.0
# Twice the time to which the background budget stretches a model download.
ENCODER_TIMEOUT_S = 30.0
ENCODER_POLL_INTERVAL_S = 0.1
# With a larger share done when a peer has finished, the rest takes no longer than that peer's segment build.
MIN_DONE_SHARE = 0.5
# An event loop that waits for a core for more of the time shows that the machine has no idle time to spend.
MAX_WAITING_SHARE = 0.4


async def _require_idle_cores() -> None:
    start_time, start_waiting_s = read_clock(), read_waiting_seconds()
    await asyncio.sleep(CHECK_INTERVAL_S)
    if read_waiting_seconds() - start_waiting_s > MAX_WAITING_SHARE * (read_clock() - start_time):
        raise UnavailableError("the machine's cores are saturated")


class LocalBackfill:
    def __init__(
        self,
        shards: LocalShards,
        slots: VersionSlots,
        embedder: RowEmbedder,
        worker: WorkerClient,
        sharing: SegmentSharing,
        budget: BackgroundBudget,
        tasks: TaskSet,
    ) -> None:
        self._shards = shards
        self._slots = slots
        self._embedder = embedder
        self._worker = worker
        self._sharing = sharing
        self._budget = budget
        self._tasks = tasks
        self._running_jobs: set[asyncio.Task[StoredRowsResult | TenbridgeError]] = set()
        self._attempted_indexes: weakref.WeakSet[object] = weakref.WeakSet()

    def is_due(self, sha256: str) -> bool:
        """Each open index gets one attempt. Without searches, copying from peers is faster."""
        encoder, index = self._slots.encoders.get(sha256), self._shards.get_index(sha256)
        return (
            self._budget.estimate_search_rate() >= MIN_SEARCH_RATE
            and (encoder is None or encoder.is_fast)
            and index is not None
            and index not in self._attempted_indexes
            and not self._shards.is_active(sha256)
            and not self._embedder.has_rate_limit
            and self._count_missing_rows(sha256) >= JOB_ROWS
        )

    async def fill_index(self, sha256: str) -> None:
        """Return early after a failure, or once copying the remaining rows is much faster."""
        self._attempted_indexes.add(self._embedder.require_index(sha256))
        replicas = self._shards.serving_replicas
        row_counts = {replica.shard: replica.rows.row_count for replica in replicas}
        ranges = (
            (replica, start, min(start + JOB_ROWS, row_counts[replica.shard]))
            for replica in replicas
            for start in range(0, row_counts[replica.shard], JOB_ROWS)
        )
        # Idle priority does not cover shared caches, sibling threads, or the host of a virtual machine.
        job_count = min(max(len(os.sched_getaffinity(0)) // 2, 1), EMBED_JOB_THREAD_COUNT)
        try:
            await _require_idle_cores()
            # Until then this node asks no peer, which would embed the requested rows through its event loop.
            async with asyncio.timeout(ENCODER_TIMEOUT_S):
                while (encoder := self._slots.encoders.get(sha256)) is None:
                    await asyncio.sleep(ENCODER_POLL_INTERVAL_S)
            if not encoder.is_fast:
                return
            del encoder
            model_path = await self._embedder.fetch_weights(sha256)
            async with asyncio.TaskGroup() as group:
                monitor = group.create_task(self._monitor_progress(sha256))
                for replica in replicas:
                    self._embedder.require_index(sha256).reserve_rows(
                        replica.shard, row_counts[replica.shard]
                    )
                    replica.log.storage.request_flush()
                    await replica.log.storage.wait_for_requested_flush()
                await asyncio.wait(
                    [
                        group.create_task(self._embed_ranges(sha256, model_path, ranges))
                        for _ in range(job_count)
                    ]
                )
                monitor.cancel()
            logger.info("the worker has embedded the stored rows for sha256=%s", sha256)
        except* (TenbridgeError, OSError) as errors:
            logger.info("the backfill of sha256=%s continues with peers: %r", sha256, errors.exceptions[0])

    async def wait_for_running_jobs(self) -> None:
        """A job keeps database files open, and writes the vectors of rows that were live at its start."""
        if self._running_jobs:
            with self._worker.mark_urgent():
                await asyncio.wait(list(self._running_jobs))

    def _count_missing_rows(self, sha256: str) -> int:
        index = self._embedder.require_index(sha256)
        return sum(index.count_missing_rows(each.shard, each.rows) for each in self._shards.serving_replicas)

    async def _monitor_progress(self, sha256: str) -> None:
        """Raise once this node should copy the remaining rows."""
        initial_count, has_finished_peer = self._count_missing_rows(sha256), False
        while not self._worker.is_stalled:
            if self._shards.is_active(sha256):
                raise UnavailableError("the version has become active")
            if not has_finished_peer and await self._sharing.yield_to_builder(sha256):
                has_finished_peer = True
                if self._count_missing_rows(sha256) > (1 - MIN_DONE_SHARE) * initial_count:
                    raise UnavailableError("a peer has finished much earlier")
            await asyncio.sleep(CHECK_INTERVAL_S)
        raise UnavailableError("the worker has stalled")

    async def _embed_ranges(
        self, sha256: str, model_path: Path, ranges: Iterator[tuple[ShardReplica, int, int]]
    ) -> None:
        for replica, start, stop in ranges:
            while start < stop:
                start = await self._embed_range(sha256, model_path, replica, start, stop)

    async def _embed_range(
        self, sha256: str, model_path: Path, replica: ShardReplica, start: int, stop: int
    ) -> int:
        """Return the row at which to continue."""
        shard, require_index = replica.shard, self._embedder.require_index
        rows = require_index(sha256).find_missing_rows(shard, replica.rows, start, stop)
        if not len(rows):
            await asyncio.sleep(0)
            return stop
        self._embedder.check_disk_space(sha256)
        job = StoredRowsJob(
            str(model_path),
            str(replica.state.directory.current_path),
            str(get_vector_path(self._slots.directory / sha256, shard)),
            start,
            stop,
            (rows - start).astype(np.uint16).tobytes(),
        )
        planner = weakref.ref(require_index(sha256))
        task = self._tasks.spawn(self._run_job(job), "embed stored rows")
        self._running_jobs.add(task)
        task.add_done_callback(self._running_jobs.discard)
        column = Counter([(sha256, shard)])
        self._shards.worker_column_counts += column
        try:
            result = await asyncio.shield(task)
        finally:
            self._shards.worker_column_counts -= column
        if isinstance(result, TenbridgeError):
            raise result
        if require_index(sha256) is not planner():
            raise VersionNotReadyError(f"the index of sha256={sha256} was replaced during a job")
        checksums = np.frombuffer(result.checksums, np.uint32)
        self._embedder.embedded_row_count += require_index(sha256).commit_vectors(
            shard, replica.rows, start, checksums
        )
        return start + len(checksums)

    async def _run_job(self, job: StoredRowsJob) -> StoredRowsResult | TenbridgeError:
        """An error is returned, because it is irrelevant once the caller has been cancelled."""
        try:
            return await self._worker.run(job, StoredRowsResult)
        except TenbridgeError as error:
            return error
