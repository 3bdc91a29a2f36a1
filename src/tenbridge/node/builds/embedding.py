"""Throttled embedding of a shard's stored rows, mostly by the worker."""

import asyncio
import math
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from tenbridge.background_budget import COPY_WEIGHT, BackgroundBudget
from tenbridge.clock import read_clock
from tenbridge.config import Settings
from tenbridge.encoder import hashed
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.model_file import map_model_file
from tenbridge.errors import UnavailableError, VersionNotReadyError
from tenbridge.index.bitmaps import get_bits
from tenbridge.index.version_index import VersionIndex
from tenbridge.limits import RESERVED_DISK_BYTES
from tenbridge.node.builds.features import RowFeatures
from tenbridge.node.state.models import NodeModels
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.node.worker.client import WorkerClient
from tenbridge.node.worker.jobs import EMBED_JOB_THREAD_COUNT, EmbedJob, ProjectionJob
from tenbridge.protocol.documents import decode_document
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.models import SERVED_VERIFICATION_INTERVAL_S
from tenbridge.transport.network import Network

MAX_JOB_ROWS = 2_048
# A job cannot be cancelled, and a transformer needs seconds for this many.
MAX_TRANSFORMER_JOB_ROWS = 256
# The event loop encodes a job in one turn. Its records are read in steps, until they have this size.
MAX_JOB_BYTES = 1024 * 1024
ROWS_PER_READ = 128
# Under a configured rate limit, a job has the rows of at most this time.
MAX_THROTTLED_JOB_S = 0.15
# Further jobs are read and transferred while the worker's threads are busy.
JOBS_IN_FLIGHT = EMBED_JOB_THREAD_COUNT + 2
# A replica that lacks one vector of the active version serves nothing, so those may use half of the reserve.
ACTIVE_RESERVED_DISK_BYTES = RESERVED_DISK_BYTES // 2


def _read_configuration(model_path: Path) -> dict[str, str]:
    return map_model_file(model_path).configuration


def _read_job_records(reader: DocumentReader, rows: list[int]) -> list[bytes]:
    """Return the records of the first `rows`."""
    records: list[bytes] = []
    byte_count = 0
    while len(records) < len(rows) and byte_count < MAX_JOB_BYTES:
        step_records = reader.read_records(rows[len(records) : len(records) + ROWS_PER_READ])
        byte_count += sum(map(len, step_records))
        records += step_records
    return records


def _embed_records(encoder: Encoder, records: list[bytes]) -> bytes:
    texts = [decode_document(record).text for record in records]
    return encoder.encode_documents(texts).astype(np.float16).tobytes()


class RowEmbedder:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        models: NodeModels,
        worker: WorkerClient,
        slots: VersionSlots,
        settings: Settings,
        budget: BackgroundBudget,
    ) -> None:
        self.embedded_row_count = 0
        self.features = RowFeatures(network, shards, worker)
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._models = models
        self._worker = worker
        self._slots = slots
        self._site_rate_limit = settings.reembed_rate_limit or math.inf
        self._node_rate_limit = settings.encoder_max_documents_per_s or math.inf
        self._job_semaphore = asyncio.Semaphore(JOBS_IN_FLIGHT)
        self._executor = ThreadPoolExecutor(EMBED_JOB_THREAD_COUNT, "backfill")
        self._next_start_time = 0.0
        self._running_call_count = 0
        self._configurations: dict[Path, dict[str, str]] = {}
        self._configuration_lock = asyncio.Lock()
        self._pacer = budget.create_pacer(settings.rollout_timeout_s)

    @property
    def is_computing(self) -> bool:
        """Whether the worker uses CPU time while a call of `embed_rows` has its weights."""
        return self._running_call_count > 0 and self._worker.is_computing

    @property
    def has_rate_limit(self) -> bool:
        return min(self._site_rate_limit, self._node_rate_limit) < math.inf

    async def free_disk_space(self, sha256: str, required_bytes: int) -> None:
        """Like `check_disk_space`, but first remove the retired index if that gives enough."""
        missing_bytes = required_bytes + self._get_reserved_bytes(sha256) - self._measure_free_bytes()
        if missing_bytes > 0 and missing_bytes <= await asyncio.to_thread(self._slots.measure_retired_bytes):
            await self._slots.remove_retired_index()
        self.check_disk_space(sha256, required_bytes)

    def _get_reserved_bytes(self, sha256: str) -> int:
        return ACTIVE_RESERVED_DISK_BYTES if self._shards.is_active(sha256) else RESERVED_DISK_BYTES

    def _measure_free_bytes(self) -> int:
        return shutil.disk_usage(self._slots.directory.parent).free

    def check_disk_space(self, sha256: str, required_bytes: int = 0) -> None:
        free_bytes, reserved_bytes = self._measure_free_bytes(), self._get_reserved_bytes(sha256)
        if free_bytes < required_bytes + reserved_bytes:
            # The coordinator reads this, and the exact size would give it the document count.
            rounded_bytes = int(float(f"{required_bytes:.1g}")) + reserved_bytes
            raise UnavailableError(
                f"the build needs about {rounded_bytes} bytes of disk; {free_bytes} are free"
            )

    def has_weights(self, sha256: str) -> bool:
        return self._models.store.contains(sha256)

    async def fetch_weights(self, sha256: str) -> Path:
        return await self._models.fetch(sha256, SERVED_VERIFICATION_INTERVAL_S)

    def require_index(self, sha256: str) -> VersionIndex:
        index = self._shards.get_index(sha256)
        if index is None:
            raise VersionNotReadyError(f"this node has no index for sha256={sha256}")
        return index

    async def embed_rows(
        self, replica: ShardReplica, sha256: str, rows: NDArray[np.int64], is_cancelled: Callable[[], bool]
    ) -> None:
        """Embed and store those of `rows` that are still live at their turn, until `is_cancelled()`."""
        model_path = await self.fetch_weights(sha256)
        self._running_call_count += 1
        try:
            # No peer has delivered these rows, so no replica may be able to serve the active version.
            with self._worker.mark_urgent() if self._shards.is_active(sha256) else nullcontext():
                await self._run_jobs(replica, sha256, model_path, rows, is_cancelled)
        finally:
            self._running_call_count -= 1

    async def _obtain_configuration(self, sha256: str, model_path: Path) -> dict[str, str]:
        """Reading it copies and hashes the whole model, at the node's own priority."""
        async with self._configuration_lock:
            if (encoder := self._slots.encoders.get(sha256)) is not None:
                return encoder.configuration
            if model_path not in self._configurations:
                self._configurations[model_path] = await asyncio.to_thread(_read_configuration, model_path)
            return self._configurations[model_path]

    async def _run_jobs(
        self,
        replica: ShardReplica,
        sha256: str,
        model_path: Path,
        rows: NDArray[np.int64],
        is_cancelled: Callable[[], bool],
    ) -> None:
        configuration = await self._obtain_configuration(sha256, model_path)
        backbone_id = configuration.get("backbone_id")
        is_hashed = configuration.get("type") == hashed.ENCODER_TYPE
        max_row_count = MAX_JOB_ROWS if is_hashed else MAX_TRANSFORMER_JOB_ROWS
        while len(rows) and not is_cancelled():
            async with self._job_semaphore:
                row_count = await self._wait_for_rate_limit(min(len(rows), max_row_count))
                job_rows, rows = rows[:row_count], rows[row_count:]
                job_rows = job_rows[get_bits(replica.rows.liveness, job_rows)]
                self.require_index(sha256)
                job: EmbedJob | ProjectionJob
                if backbone_id is None:
                    # In a thread, because the documents of a large site are mostly not in memory.
                    inputs = await asyncio.to_thread(
                        _read_job_records, replica.open_reader(), job_rows.tolist()
                    )
                    job_rows, rows = job_rows[: len(inputs)], np.concatenate([job_rows[len(inputs) :], rows])
                    job = EmbedJob(str(model_path), inputs)
                else:
                    job_rows, inputs = await self.features.obtain_features(
                        replica, backbone_id, str(model_path), job_rows.tolist()
                    )
                    job = ProjectionJob(str(model_path), b"".join(inputs))
                if not inputs:
                    continue
                vectors = np.frombuffer(await self._run_job(sha256, job), np.float16)
            # A row that was deleted during the job may already have been erased.
            is_live = get_bits(replica.rows.liveness, job_rows)
            live_vectors = vectors.reshape(len(job_rows), -1)[slice(None) if is_live.all() else is_live]
            self.require_index(sha256).write_vectors(replica.shard, job_rows[is_live], live_vectors)
            self.embedded_row_count += len(job_rows)
            await self.pace_rows(len(job_rows), sum(map(len, inputs)) + vectors.nbytes)

    async def _run_job(self, sha256: str, job: EmbedJob | ProjectionJob) -> bytes:
        """Searches wait for the active version, and on saturated cores a worker needs seconds to start."""
        encoder = self._slots.encoders.get(sha256) if self._shards.is_active(sha256) else None
        if isinstance(job, EmbedJob) and encoder is not None and encoder.is_fast:
            return await asyncio.get_running_loop().run_in_executor(
                self._executor, _embed_records, encoder, job.records
            )
        return await self._worker.run(job, bytes)

    async def pace_rows(self, row_count: int, byte_count: int) -> None:
        """Charge the background budget for `row_count` rows that were embedded or copied."""
        live_count = sum(replica.rows.live_count for replica in self._shards.replicas.values())
        await self._pacer.pace_step(round(COPY_WEIGHT * byte_count), row_count / max(live_count, 1))

    async def _wait_for_rate_limit(self, row_count: int) -> int:
        """Return how many of `row_count` rows may be embedded now. Live nodes share the site's limit."""
        live_node_count = 1 + sum(
            each.is_connected and each.name != self._name for each in self._site.serving_peers
        )
        rate = min(self._site_rate_limit / live_node_count, self._node_rate_limit)
        row_count = max(int(min(row_count, rate * MAX_THROTTLED_JOB_S)), 1)
        self._next_start_time = max(self._next_start_time, read_clock()) + row_count / rate
        if rate < math.inf:
            await asyncio.sleep(self._next_start_time - read_clock())
        return row_count
