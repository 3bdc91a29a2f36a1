"""Has the worker seal, merge and retrain the search structures of a node's indexes."""

import asyncio
import logging
import weakref
from collections import defaultdict
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError, UnavailableError
from tenbridge.index.jobs import IndexJob
from tenbridge.index.version_index import VersionIndex
from tenbridge.node.builds.assignments import AssignmentSharing
from tenbridge.node.builds.samples import SiteSampler
from tenbridge.node.builds.segment_following import SegmentFollower
from tenbridge.node.builds.segment_sharing import MIN_SHARED_ROWS, SegmentSharing
from tenbridge.node.state.models import NodeModels
from tenbridge.node.state.shards import LocalShards
from tenbridge.node.state.verification import verify_vectors
from tenbridge.node.worker.client import JobCallbacks, WorkerClient
from tenbridge.node.worker.jobs import BuildJob
from tenbridge.protocol.configuration import ReplicaState
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.models import SERVED_VERIFICATION_INTERVAL_S
from tenbridge.storage.rows import RowSnapshot

logger = logging.getLogger(__name__)

INTERVAL_S = 1.0
JOB_POLL_INTERVAL_S = 0.05
# Planning counts the live rows of every segment, so fewer new or dead rows wait for FALLBACK_INTERVAL_S.
MIN_URGENT_CHANGES = 64


class IndexMaintenance:
    def __init__(
        self,
        shards: LocalShards,
        models: NodeModels,
        sampler: SiteSampler,
        worker: WorkerClient,
        sharing: SegmentSharing,
        assignments: AssignmentSharing,
        tasks: TaskSet,
    ) -> None:
        self._shards = shards
        self._models = models
        self._sampler = sampler
        self._worker = worker
        self._sharing = sharing
        self._assignments = assignments
        self._follower = SegmentFollower(shards, sharing)
        # The indexes whose running job waits for a peer's segments, which may replace those at any level.
        self._following_digests: set[str] = set()
        self._tasks = tasks
        self._running_jobs: defaultdict[str, list[IndexJob]] = defaultdict(list)
        # The expected end of each running build, by its `output_name`, and the speed of the last large one.
        self._end_times: dict[str, float] = {}
        self._seconds_per_row: float | None = None
        self._failures: dict[str, str] = {}
        # By index, while an erasure waits for its builds.
        self._urgency_checks: dict[str, Callable[[], bool]] = {}
        self._wake_event = shards.create_change_event()
        tasks.run_periodically(
            self._start_due_jobs, FALLBACK_INTERVAL_S, "maintain indexes", self._wake_event
        )
        self._planned_change_count = 0
        self._has_deferred_build = False
        tasks.run_periodically(self._watch_writes, INTERVAL_S, "watch writes")

    async def _watch_writes(self) -> None:
        change_count = sum(2 * rows.row_count - rows.live_count for rows in self._get_snapshots().values())
        is_retry_due, self._has_deferred_build = self._has_deferred_build or self._failures, False
        if is_retry_due or abs(change_count - self._planned_change_count) >= MIN_URGENT_CHANGES:
            self._planned_change_count = change_count
            self._wake_event.set()

    async def _start_due_jobs(self) -> None:
        """A merge takes minutes, and the tail must not grow meanwhile (journal/bulk-load-interference.md)."""
        self._failures = {
            sha256: each for sha256, each in self._failures.items() if sha256 in self._shards.indexes
        }
        for sha256 in self._shards.indexes.keys() - self._urgency_checks.keys():
            jobs = self._running_jobs[sha256]
            while (
                sha256 not in self._following_digests
                and all(job.merged_count for job in jobs)
                and (build := self._plan_build(sha256))
            ):
                self._tasks.spawn(self._run_due_build(sha256, build), "build a segment")

    async def _run_due_build(self, sha256: str, build: Coroutine[Any, Any, None]) -> None:
        try:
            await build
        except (TenbridgeError, OSError) as error:
            if self._failures.get(sha256) != repr(error):
                logger.warning("a segment build of sha256=%s failed: %r", sha256, error)
            self._failures[sha256] = repr(error)
        else:
            self._failures.pop(sha256, None)
            self._wake_event.set()

    async def purge_segments(self, sha256: str, is_urgent: Callable[[], bool]) -> None:
        """Return once the index is closed, or its segments hold no row that was dead at the call.

        While `is_urgent()`, the purge and a running build that it must wait for have normal CPU priority.
        """
        self._urgency_checks[sha256] = is_urgent
        try:
            await self._remove_dead_rows(sha256)
        finally:
            del self._urgency_checks[sha256]
            self._wake_event.set()

    def _is_urgent(self, sha256: str) -> bool:
        return sha256 in self._urgency_checks and self._urgency_checks[sha256]()

    async def _remove_dead_rows(self, sha256: str) -> None:
        while True:
            while self._running_jobs[sha256]:
                await asyncio.sleep(JOB_POLL_INTERVAL_S)
            index = self._shards.get_index(sha256)
            if index is None or not index.holds_dead_rows(self._get_snapshots()):
                return
            if build := self._plan_build(sha256, purge=True):
                return await build
            # A backfill can take hours, and nothing searches a shard until it ends.
            if not self._is_complete(index):
                index.discard_segments()
                return
            await asyncio.sleep(INTERVAL_S)

    def _is_complete(self, index: VersionIndex) -> bool:
        return all(index.is_complete(shard, rows) for shard, rows in self._get_snapshots().items())

    def _has_complete_shard(self, index: VersionIndex) -> bool:
        snapshots = self._get_snapshots().items()
        return any(rows.live_count and index.is_complete(shard, rows) for shard, rows in snapshots)

    def _is_copying_shards(self, new_shards: list[int]) -> bool:
        """A segment of only some of a shard's rows would be built in vain, and prevent a copy."""
        return any(
            replica.log.state == ReplicaState.CATCHING_UP
            or (replica.log.state == ReplicaState.UNLISTED and shard in new_shards)
            for shard, replica in self._shards.replicas.items()
        )

    def _get_snapshots(self) -> dict[int, RowSnapshot]:
        return {shard: replica.rows for shard, replica in self._shards.replicas.items()}

    def _plan_build(self, sha256: str, *, purge: bool = False) -> Coroutine[Any, Any, None] | None:
        """The caller must await the result. An index waits for its backfill, so it is built only once."""
        index = self._shards.get_index(sha256)
        if index is None or not (self._is_complete(index) or (purge and self._has_complete_shard(index))):
            return None
        new_shards = [] if purge else self._sharing.list_new_shards(index)
        if (new_shards or not index.indexed_row_count) and self._is_copying_shards(new_shards):
            self._has_deferred_build = True
            return None
        job = self._sharing.plan_copy(index, new_shards) if new_shards else None
        job = job or index.plan_job(self._get_snapshots(), purge, self._running_jobs[sha256])
        if job is None:
            return None
        is_replaceable = not (purge or new_shards or self._running_jobs[sha256])
        if is_replaceable and job.row_count >= MIN_SHARED_ROWS and index.indexed_row_count:
            self._following_digests.add(sha256)
        self._running_jobs[sha256].append(job)
        # The job may wait for a peer or the worker, which must not keep a retired index's files mapped.
        return self._run_job(sha256, weakref.ref(index), job, purge, sha256 in self._following_digests)

    async def _run_job(
        self, sha256: str, planner: weakref.ref[VersionIndex], job: IndexJob, purge: bool, may_follow: bool
    ) -> None:
        try:
            with self._sharing.announce_build(sha256):
                if may_follow and await self._follow_peer(sha256, planner, job):
                    return
                if purge or not await self._sharing.copy_segment(sha256, job):
                    await self._build_segment(sha256, job)
            await self._install_segment(sha256, planner, job)
        except (UnavailableError, FileNotFoundError):
            # Closing an index cancels its build, whose files may be removed at any time.
            if self._get_open_index(sha256, planner) is not None:
                raise
        finally:
            try:
                await asyncio.to_thread(job.output_path.unlink, missing_ok=True)
            finally:
                self._running_jobs[sha256].remove(job)
                self._end_times.pop(job.output_name, None)

    async def _follow_peer(self, sha256: str, planner: weakref.ref[VersionIndex], job: IndexJob) -> bool:
        """Return whether `job` is obsolete."""

        def is_cancelled() -> bool:
            return sha256 in self._urgency_checks or self._get_open_index(sha256, planner) is None

        try:
            async with self._follower.copy_segments(sha256, job, is_cancelled) as copies:
                if (index := self._get_open_index(sha256, planner)) is not None and copies:
                    for copy_job, segment in copies:
                        index.install_job(copy_job, segment)
                    logger.info("copied segments of sha256=%s from level=%d on", sha256, copies[0][0].level)
                is_obsolete = bool(copies) or is_cancelled()
        finally:
            self._following_digests.discard(sha256)
        self._wake_event.set()
        return is_obsolete

    def _get_open_index(self, sha256: str, planner: weakref.ref[VersionIndex]) -> VersionIndex | None:
        """Return None once the index is closed, even if a rollback has opened another one for `sha256`."""
        index = self._shards.get_index(sha256)
        return index if index is planner() else None

    async def _build_segment(self, sha256: str, job: IndexJob) -> None:
        model_path = await self._models.fetch(sha256, SERVED_VERIFICATION_INTERVAL_S)
        sample_queries, sample_texts = await self._sampler.collect_calibration_samples(job)
        with self._assignments.borrow_workers(sha256, job) as helpers:
            build_job = BuildJob(
                str(model_path), msgspec.msgpack.encode(job), sample_queries, len(helpers), sample_texts
            )
            callbacks = JobCallbacks(helpers, partial(self._record_progress, job, read_clock()))
            invalid_rows = await self._worker.run_promotable(
                build_job, dict[int, list[int]], partial(self._is_urgent, sha256), callbacks
            )
        for shard, snapshot in self._get_snapshots().items():
            if any(map(snapshot.is_live, invalid_rows[shard])):
                await verify_vectors(self._shards, sha256)
                raise UnavailableError(f"the build read corrupt vectors of shard={shard}")

    def _record_progress(self, job: IndexJob, start_time: float, share: float) -> None:
        duration_s = (read_clock() - start_time) / share
        self._end_times[job.output_name] = start_time + duration_s
        if job.row_count >= MIN_SHARED_ROWS:
            self._seconds_per_row = duration_s / job.row_count

    def estimate_remaining_time(self, sha256: str) -> float | None:
        """Return the time to index the tail once it has all vectors, if this node has a basis for that."""
        for job in self._running_jobs.get(sha256, ()):
            if not job.merged_count and job.output_name in self._end_times:
                return max(self._end_times[job.output_name] - read_clock(), 0.0)
        index = self._shards.get_index(sha256)
        if index is None or self._seconds_per_row is None or self._running_jobs.get(sha256):
            return None
        return self._seconds_per_row * index.measure_tail(self._get_snapshots())[0]

    async def _install_segment(self, sha256: str, planner: weakref.ref[VersionIndex], job: IndexJob) -> None:
        """The index counts as ready once the segment is installed, so its pages are loaded before."""
        if (index := self._get_open_index(sha256, planner)) is not None:
            segment = await asyncio.to_thread(index.load_job_output, job)
            if self._get_open_index(sha256, planner) is not None:
                index.install_job(job, segment)
