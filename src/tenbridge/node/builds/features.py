"""Supplies a backfill with the backbone features of rows, and computes and commits those that are absent."""

import asyncio
import logging

import numpy as np
from numpy.typing import NDArray

from tenbridge.errors import ConflictError, TenbridgeError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.worker.client import WorkerClient
from tenbridge.node.worker.jobs import FeatureJob
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.site import STORE_FEATURES, StoreFeaturesRequest
from tenbridge.storage.commands import StoreFeaturesCommand
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

# A few seconds of one core. Each job is one log entry, so a crash loses no more.
ROWS_PER_JOB = 128
STORE_TIMEOUT_S = 30.0


class RowFeatures:
    def __init__(self, network: Network, shards: LocalShards, worker: WorkerClient) -> None:
        self.computed_row_count = 0
        self._network = network
        self._shards = shards
        self._worker = worker
        network.register(STORE_FEATURES, self._commit_features)

    async def obtain_features(
        self, replica: ShardReplica, backbone_id: str, model_path: str, rows: list[int]
    ) -> tuple[NDArray[np.int64], list[bytes]]:
        """Return `rows` and their features. Rows that have died may be left out."""
        stored = await asyncio.to_thread(replica.state.store.read_features, backbone_id, rows)
        features = {row: content for row, content in zip(rows, stored, strict=True) if content is not None}
        absent_rows = [row for row in rows if row not in features]
        for start in range(0, len(absent_rows), ROWS_PER_JOB):
            if job_rows := [
                row for row in absent_rows[start : start + ROWS_PER_JOB] if replica.rows.is_live(row)
            ]:
                content = await self._compute_features(replica, backbone_id, model_path, job_rows)
                matrix = np.frombuffer(content, np.int8).reshape(len(job_rows), -1)
                features.update(zip(job_rows, map(bytes, matrix), strict=True))
        rows = sorted(features)
        return np.array(rows, np.int64), [features[row] for row in rows]

    async def _compute_features(
        self, replica: ShardReplica, backbone_id: str, model_path: str, rows: list[int]
    ) -> bytes:
        generation = self._shards.get_generation(replica.shard)
        records = await asyncio.to_thread(replica.open_reader().read_records, rows)
        content = await self._worker.run(FeatureJob(model_path, records), bytes)
        self.computed_row_count += len(rows)
        request = StoreFeaturesRequest(replica.shard, generation, backbone_id, rows, content)
        site = self._network.get_site(self._network.identity.site)
        try:
            await site.call_leader(replica.shard, STORE_FEATURES, request, STORE_TIMEOUT_S)
        except TenbridgeError as error:
            # The next version computes them again.
            logger.warning("could not store features of shard=%d: %s", replica.shard, error)
        return content

    async def _commit_features(self, caller: Identity, request: StoreFeaturesRequest) -> Empty:
        replica = self._shards.get_replica(request.shard)
        replica.require_leadership()
        if request.generation != self._shards.get_generation(request.shard):
            raise ConflictError(f"this node's rows are not those of generation={request.generation}")
        # A row that was deleted during the job may already have been erased, so it must not enter the log.
        # A new leader may not yet have applied the newest rows.
        snapshot, rows = replica.rows, np.array(request.rows)
        is_kept = np.array([row >= snapshot.row_count or snapshot.is_live(row) for row in request.rows], bool)
        features = np.frombuffer(request.features, np.int8).reshape(len(rows), -1)[is_kept]
        await replica.commit_command(
            StoreFeaturesCommand(request.backbone_id, rows[is_kept].tolist(), features.tobytes())
        )
        return Empty()
