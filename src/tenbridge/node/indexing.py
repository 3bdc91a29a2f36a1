"""Has the worker seal, merge and retrain the search structures of a node's indexes."""

from types import NoneType

import msgspec

from tenbridge.node.jobs import BuildJob
from tenbridge.node.models import NodeModels
from tenbridge.node.samples import SiteSampler
from tenbridge.node.shards import LocalShards
from tenbridge.node.worker_client import WorkerClient
from tenbridge.service import TaskSet


class IndexMaintenance:
    def __init__(
        self,
        shards: LocalShards,
        models: NodeModels,
        sampler: SiteSampler,
        worker: WorkerClient,
        tasks: TaskSet,
    ) -> None:
        self._shards = shards
        self._models = models
        self._sampler = sampler
        self._worker = worker
        self._wake_event = shards.create_change_event()
        tasks.repeat(self._maintain_indexes, 1.0, "maintain indexes", self._wake_event)

    async def _maintain_indexes(self) -> None:
        for sha256 in list(self._shards.indexes):
            if await self.run_next_job(sha256):
                self._wake_event.set()

    async def run_next_job(self, sha256: str, *, purge: bool = False) -> bool:
        """Return whether a job ran. An index waits for its backfill, so that it is built only once."""
        index = self._shards.get_index(sha256)
        snapshots = {shard: replica.rows for shard, replica in self._shards.replicas.items()}
        if index is None or not all(index.is_complete(shard, rows) for shard, rows in snapshots.items()):
            return False
        job = index.plan_job(snapshots, purge)
        if job is None:
            return False
        model_path = await self._models.fetch(sha256)
        sample_queries = await self._sampler.collect_calibration_queries()
        await self._worker.run(
            BuildJob(str(model_path), msgspec.msgpack.encode(job), sample_queries), NoneType
        )
        if self._shards.get_index(sha256) is index:
            index.install_job(job)
            self._shards.search_cache.clear()
        return True
