"""Throttled embedding of a shard's stored rows by the worker."""

import asyncio
import math
import shutil
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from tenbridge.clock import read_clock
from tenbridge.config import Settings
from tenbridge.errors import UnavailableError, VersionNotReadyError
from tenbridge.index.bitmaps import get_bits
from tenbridge.index.version_index import VersionIndex
from tenbridge.machine_load import machine_load
from tenbridge.node.build_deadlines import compute_busy_rate
from tenbridge.node.jobs import EMBED_JOB_THREAD_COUNT, EmbedJob
from tenbridge.node.loop_rate import LoopRateLimit
from tenbridge.node.models import NodeModels
from tenbridge.node.shards import LocalShards, ShardReplica
from tenbridge.node.worker_client import WorkerClient
from tenbridge.transport.network import Network

# A job has a quarter of its block, and at least this many rows.
JOBS_PER_BLOCK, MIN_JOB_ROWS = 4, 512
MAX_THROTTLED_JOB_S = 0.15
BUSY_RATE_INTERVAL_S = 2.0
MAX_BUSY_DELAY_S = 3.0
# A backfill that cannot make up for a delay waits only this long for a burst to pass.
MAX_BURST_S = 0.1
# Further jobs are read and transferred while the worker's threads are busy.
JOBS_IN_FLIGHT = EMBED_JOB_THREAD_COUNT + 2
# A build never takes the last of the disk from the log and the document store.
RESERVED_DISK_BYTES = 256 * 1024 * 1024


class RowEmbedder:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        models: NodeModels,
        worker: WorkerClient,
        directory: Path,
        settings: Settings,
    ) -> None:
        self.embedded_row_count = 0
        self._other_peers = [
            peer
            for peer in network.get_site(network.identity.site).peers
            if peer.identity != network.identity
        ]
        self._shards = shards
        self._models = models
        self._worker = worker
        self._directory = directory
        self._site_rate_limit = settings.reembed_rate_limit
        self._encoder_rate_limit = settings.encoder_max_documents_per_s
        self._job_slots = asyncio.Semaphore(JOBS_IN_FLIGHT)
        self._next_start_time = 0.0
        self._burst_lock = asyncio.Lock()
        self._busy_rate = 0.0
        self._busy_rate_time = -math.inf
        self._loop_rate_limit = LoopRateLimit()

    def check_disk_space(self, required_bytes: int = 0) -> None:
        free_bytes = shutil.disk_usage(self._directory).free
        if free_bytes < required_bytes + RESERVED_DISK_BYTES:
            raise UnavailableError(
                f"the build needs {required_bytes + RESERVED_DISK_BYTES} bytes of disk; {free_bytes} are free"
            )

    def require_index(self, sha256: str) -> VersionIndex:
        index = self._shards.get_index(sha256)
        if index is None:
            raise VersionNotReadyError(f"this node has no index for sha256={sha256}")
        return index

    async def embed_rows(self, replica: ShardReplica, sha256: str, rows: NDArray[np.int64]) -> None:
        """Embed and store those of `rows` that are still live when their turn comes."""
        model_path = str(await self._models.fetch(sha256))
        job_row_count = max(len(rows) // JOBS_PER_BLOCK, MIN_JOB_ROWS)
        while len(rows):
            async with self._job_slots:
                row_count = await self._wait_for_quota(sha256, min(len(rows), job_row_count))
                job_rows, rows = rows[:row_count], rows[row_count:]
                job_rows = job_rows[get_bits(replica.rows.liveness, job_rows)]
                self.require_index(sha256)
                if not len(job_rows):
                    continue
                # In a thread, because the documents of a large site are mostly not in memory.
                records = await asyncio.to_thread(replica.open_reader().read_records, job_rows.tolist())
                job = EmbedJob(model_path, self._encoder_rate_limit, records)
                vectors = np.frombuffer(await self._worker.run(job, bytes), np.float16)
            # A row that was deleted during the job may already have been erased.
            is_live = get_bits(replica.rows.liveness, job_rows)
            self.require_index(sha256).write_vectors(
                replica.shard, job_rows[is_live], vectors.reshape(len(job_rows), -1)[is_live]
            )
            self.embedded_row_count += len(job_rows)

    async def _wait_for_quota(self, sha256: str, row_count: int) -> int:
        """Return how many of `row_count` rows may be embedded now. Live nodes share the site's limit."""
        rate = (self._site_rate_limit or math.inf) / (
            1 + sum(peer.is_connected for peer in self._other_peers)
        )
        row_count = max(int(min(row_count, rate * MAX_THROTTLED_JOB_S)), 1)
        # Jobs keep their size here: most of the cost of a small one is its wake-ups.
        rate = min(rate, self._loop_rate_limit.update_rate())
        busy_rate = self._update_busy_rate(sha256) if machine_load.is_busy() else math.inf
        # Only this pace is made up for after a delay. The other limits hold at every moment.
        is_paced = 2 * busy_rate < rate
        earliest_time = read_clock() - (MAX_BUSY_DELAY_S if is_paced else 0)
        self._next_start_time = max(self._next_start_time, earliest_time) + row_count / min(rate, busy_rate)
        start_time = self._next_start_time
        await asyncio.sleep(start_time - read_clock())
        if busy_rate < math.inf:
            max_wait_s = start_time + MAX_BUSY_DELAY_S / 2 - read_clock() if is_paced else MAX_BURST_S
            async with self._burst_lock:
                await machine_load.wait_for_free_core(max_wait_s)
        return row_count

    def _update_busy_rate(self, sha256: str) -> float:
        now = read_clock()
        if now - self._busy_rate_time >= BUSY_RATE_INTERVAL_S:
            index = self.require_index(sha256)
            owned_count = missing_count = 0.0
            for shard, replica in self._shards.replicas.items():
                owned_count += replica.rows.live_count / len(replica.members)
                missing_count += index.count_missing_rows(shard, replica.rows) / len(replica.members)
            self._busy_rate = compute_busy_rate(owned_count, missing_count, now - index.open_time)
            self._busy_rate_time = now
        return self._busy_rate
