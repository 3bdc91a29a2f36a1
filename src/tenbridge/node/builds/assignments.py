"""Lends this node's worker to a peer's large build, and borrows theirs (`index/assignment.py`)."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tenbridge.errors import TenbridgeError
from tenbridge.index.jobs import IndexJob
from tenbridge.node.builds.segment_sharing import MIN_SHARED_ROWS
from tenbridge.node.state.shards import LocalShards
from tenbridge.node.worker.client import JobHelper, WorkerClient
from tenbridge.node.worker.jobs import AssignmentJob
from tenbridge.protocol.method import Identity
from tenbridge.protocol.segments import ASSIGN_LISTS, AssignmentRequest
from tenbridge.transport.network import Network, Peer

logger = logging.getLogger(__name__)

# A task needs a few seconds of CPU time, at idle priority. The build does not wait for it.
TASK_TIMEOUT_S = 60.0


class AssignmentSharing:
    def __init__(self, network: Network, shards: LocalShards, directory: Path, worker: WorkerClient) -> None:
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._directory = directory
        self._worker = worker
        self._large_build_count = 0
        network.register(ASSIGN_LISTS, self._run_task)

    @contextmanager
    def borrow_workers(self, sha256: str, job: IndexJob) -> Iterator[list[JobHelper]]:
        """Yield a helper for each peer with the job's shards. Meanwhile this node helps nobody."""
        is_large = job.row_count >= MIN_SHARED_ROWS
        stops = {item.shard: item.stop for item in job.ranges if item.stop > item.start}
        request = AssignmentRequest(
            sha256, {each: self._shards.get_generation(each) for each in stops}, stops, b""
        )
        peers = [
            peer
            for peer in self._site.peers
            if peer.name != self._name
            and stops.keys() <= set(self._site.placement.get_hosted_shards(peer.name))
        ]
        self._large_build_count += is_large
        try:
            yield [partial(self._send_task, peer, request) for peer in peers] if is_large else []
        finally:
            self._large_build_count -= is_large

    async def _send_task(self, peer: Peer, request: AssignmentRequest, task: bytes) -> bytes:
        try:
            return await peer.call(ASSIGN_LISTS, replace(request, task=task), TASK_TIMEOUT_S)
        except TenbridgeError as error:
            logger.debug("%s did not help with sha256=%s: %s", peer.name, request.sha256, error)
            return b""

    async def _run_task(self, caller: Identity, request: AssignmentRequest) -> bytes:
        if self._large_build_count or not self._has_rows(request):
            return b""
        return await self._worker.run(
            AssignmentJob(str(self._directory / request.sha256), request.task), bytes
        )

    def _has_rows(self, request: AssignmentRequest) -> bool:
        index, replicas = self._shards.get_index(request.sha256), self._shards.replicas
        return index is not None and all(
            shard in replicas
            and self._shards.get_generation(shard) == request.generations.get(shard)
            and replicas[shard].rows.row_count >= stop
            and index.is_complete(shard, replicas[shard].rows)
            for shard, stop in request.stops.items()
        )
