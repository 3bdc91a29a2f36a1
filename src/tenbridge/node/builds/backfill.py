"""Fills in the vectors that an index lacks, embedding each row once per site.

A shard's rows form blocks, and its replicas own the blocks in rotation. A replica asks a block's owner for
the vectors; the owner copies them from any peer that has them, and embeds the rest. When the owner does not
answer or has stalled, the next replica in the rotation takes over. A replica that has finished its own blocks
embeds those of a slower owner from the last one backwards, and that owner later copies them. The same steps
serve a new version, a late site, a rollback, an empty disk and a corrupt file. While searches arrive,
`LocalBackfill` first embeds most rows of a new version.

No coroutine keeps an index in a variable. A traceback's reference cycle would keep its files mapped, and
so on disk, long after the version has been retired.
"""

import asyncio
from collections import defaultdict
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError, VersionNotReadyError
from tenbridge.node.builds.embedding import JOBS_IN_FLIGHT, RowEmbedder
from tenbridge.node.builds.local_backfill import LocalBackfill
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.method import Identity
from tenbridge.protocol.site import GET_VECTORS, VectorReply, VectorRequest
from tenbridge.protocol.versions import ModelReference
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

# A block has a fixed cost, but the event loop sends or stores it in one turn (journal/migration-time.md).
BLOCK_ROWS = 2_048
# The blocks awaited from one owner at a time. Each has one job in flight.
BLOCKS_PER_OWNER = JOBS_IN_FLIGHT
# The owner answers within this time, if only to say that it is still embedding.
PENDING_REPLY_S = 2.0
PEER_TIMEOUT_S = 4.0
# How long an owner may lag behind this node in opening the index or applying the rows.
OWNER_LAG_TIMEOUT_S = 3.0
FAILED_PEER_SKIP_S = 10.0
# Peers rarely have an owner's block of a new version. Asking for each would double the backfill's calls.
EMPTY_PEER_SKIP_S = 0.5
# An owner has stalled if for this long it has finished no row or block, and its worker has not computed.
STALL_TIMEOUT_S = 10.0
# A slower owner keeps this many of its next blocks, which it may be embedding or have embedded already.
RESERVED_OWNER_BLOCKS = 4
# Search structures and row checksums, besides the float16 vector.
OVERHEAD_BYTES_PER_ROW = 128


def compute_block_range(block: int) -> tuple[int, int]:
    """Return the block's first row, and the row after its last."""
    return block * BLOCK_ROWS, (block + 1) * BLOCK_ROWS


class _OwnerBlocks:
    """A shard's blocks with the owner of `first_block`. `rotation` begins with that owner."""

    def __init__(self, replica: ShardReplica, first_block: int) -> None:
        owner_index = (first_block + replica.shard) % len(replica.members)
        self.replica = replica
        self.rotation = replica.members[owner_index:] + replica.members[:owner_index]
        self.next_block = first_block

    def get_helper(self) -> str | None:
        """One replica per shard helps, so that the owner finds consecutive blocks at the same peer."""
        others = self.rotation[1:]
        return others[self.replica.shard % len(others)] if others else None


class Backfill:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        embedder: RowEmbedder,
        local: LocalBackfill,
        tasks: TaskSet,
    ) -> None:
        self.problem: str | None = None
        self._network = network
        self._shards = shards
        self._embedder = embedder
        self._local = local
        self._tasks = tasks
        self._build: tuple[str, asyncio.Task[None]] | None = None
        self._owned_blocks: dict[tuple[int, str, int], asyncio.Task[None]] = {}
        self._skip_until: dict[str, float] = {}
        # By peer, shard and digest.
        self._next_copy_times: dict[tuple[str, int, str], float] = {}
        self._progress_time = read_clock()
        self._seen_row_count = 0
        network.register(GET_VECTORS, self._serve_vectors)
        tasks.run_periodically(
            self._supervise_build, self._get_interval, "supervise backfill", shards.create_change_event()
        )

    @property
    def is_stalled(self) -> bool:
        return bool(self._owned_blocks) and read_clock() - self._progress_time > STALL_TIMEOUT_S

    def _record_progress(self) -> None:
        row_count = self._embedder.embedded_row_count
        if not self._owned_blocks or row_count != self._seen_row_count or self._embedder.is_computing:
            self._progress_time, self._seen_row_count = read_clock(), row_count

    def _get_interval(self) -> float:
        """No event reports that a replica has caught up, which may let its backfill start."""
        is_catching_up = any(not each.log.is_caught_up for each in self._shards.replicas.values())
        return 0.25 if is_catching_up else 1.0

    async def _supervise_build(self) -> None:
        """Work on the active version if it is incomplete, and otherwise on the building one."""
        self._record_progress()
        models = self._shards.record.models if self._shards.record else ()
        # An active version without weights must not block the rollback that replaces it.
        candidates = sorted(models, key=lambda model: not self._embedder.has_weights(model.sha256))
        model = next((model for model in candidates if self._find_incomplete_replicas(model)), None)
        if self._build is not None:
            sha256, task = self._build
            is_running = not task.done() and model is not None and model.sha256 == sha256
            if is_running and (self.problem is not None or not self._local.is_due(sha256)):
                return
            task.cancel()
        if model is None:
            self._build = self.problem = None
            self._next_copy_times.clear()
        else:
            self._build = (model.sha256, self._tasks.spawn(self._fill_index(model), "backfill"))

    def _find_incomplete_replicas(self, model: ModelReference) -> list[ShardReplica]:
        index = self._shards.get_index(model.sha256)
        return [
            replica
            for shard, replica in self._shards.replicas.items()
            if index is not None
            and not index.is_complete(shard, replica.rows)
            and replica.log.get_status().caught_up
        ]

    def _count_missing_rows(self, model: ModelReference, replicas: list[ShardReplica]) -> int:
        index = self._embedder.require_index(model.sha256)
        return sum(index.count_missing_rows(replica.shard, replica.rows) for replica in replicas)

    async def _fill_index(self, model: ModelReference) -> None:
        replicas = self._find_incomplete_replicas(model)
        try:
            missing_count = self._count_missing_rows(model, replicas)
            self._embedder.check_disk_space(missing_count * (2 * model.dimension + OVERHEAD_BYTES_PER_ROW))
            self.problem = None
            if self._local.is_due(model.sha256):
                await self._local.fill_index(model.sha256)
                replicas = self._find_incomplete_replicas(model)
            async with asyncio.TaskGroup() as group:
                owner_semaphores = defaultdict[str, asyncio.Semaphore](
                    partial(asyncio.Semaphore, BLOCKS_PER_OWNER)
                )
                sequences = []
                for replica in replicas:
                    row_count = replica.rows.row_count
                    self._embedder.require_index(model.sha256).reserve_rows(replica.shard, row_count)
                    sequences += [_OwnerBlocks(replica, block) for block in range(len(replica.members))]
                for blocks in sequences:
                    group.create_task(
                        self._fill_blocks(blocks, model.sha256, owner_semaphores[blocks.rotation[0]])
                    )
                # These tasks queue behind the node's own blocks. An owner reaches the last shards last.
                name = self._network.identity.name
                for blocks in reversed(sequences):
                    if blocks.get_helper() == name:
                        group.create_task(self._steal_blocks(blocks, model.sha256, owner_semaphores[name]))
        except* (TenbridgeError, OSError) as errors:
            self.problem = f"the backfill of version {model.version} is waiting: {errors.exceptions[0]}"
            await asyncio.sleep(1)
        self._shards.report_change()

    async def _fill_blocks(self, blocks: _OwnerBlocks, sha256: str, semaphore: asyncio.Semaphore) -> None:
        replica, stride = blocks.replica, len(blocks.rotation)
        async with semaphore:
            row_count = replica.rows.row_count
            while (row := self._find_first_missing_row(replica, sha256, blocks.next_block)) is not None:
                # The first block of this owner from that row's block on.
                blocks.next_block += -((blocks.next_block - row // BLOCK_ROWS) // stride) * stride
                if compute_block_range(blocks.next_block)[0] >= row_count:
                    break
                request = self._create_request(replica, sha256, blocks.next_block)
                for name in blocks.rotation:
                    if not len(self._find_missing_rows(request)):
                        break
                    if name == self._network.identity.name:
                        await asyncio.shield(self._start_owned_block(request))
                    else:
                        await self._copy_block(name, request)
                blocks.next_block += stride
                await asyncio.sleep(0)

    async def _steal_blocks(self, blocks: _OwnerBlocks, sha256: str, semaphore: asyncio.Semaphore) -> None:
        """Produce another owner's blocks, from the last to those that this node is about to ask it for."""
        replica, stride = blocks.replica, len(blocks.rotation)
        async with semaphore:
            for block in reversed(range(blocks.next_block, -(-replica.rows.row_count // BLOCK_ROWS), stride)):
                if block < blocks.next_block + RESERVED_OWNER_BLOCKS * stride:
                    break
                request = self._create_request(replica, sha256, block)
                if len(self._find_missing_rows(request)):
                    await asyncio.shield(self._start_owned_block(request))
                await asyncio.sleep(0)

    def _create_request(self, replica: ShardReplica, sha256: str, block: int) -> VectorRequest:
        generation = self._shards.get_generation(replica.shard)
        return VectorRequest(replica.shard, sha256, block, embed=True, generation=generation)

    def _find_first_missing_row(self, replica: ShardReplica, sha256: str, first_block: int) -> int | None:
        index = self._embedder.require_index(sha256)
        return index.find_first_missing_row(replica.shard, replica.rows, compute_block_range(first_block)[0])

    def _find_missing_rows(self, request: VectorRequest) -> NDArray[np.int64]:
        rows = self._shards.get_replica(request.shard).rows
        index = self._embedder.require_index(request.sha256)
        return index.find_missing_rows(request.shard, rows, *compute_block_range(request.block))

    async def _copy_block(self, peer_name: str, request: VectorRequest) -> None:
        """Store what the peer delivers. A peer that fails or stalls is skipped for a while."""
        lag_deadline = read_clock() + OWNER_LAG_TIMEOUT_S
        while read_clock() >= self._skip_until.get(peer_name, 0):
            try:
                reply = await self._network.get_peer(peer_name).call(GET_VECTORS, request, PEER_TIMEOUT_S)
            except TenbridgeError as error:
                if isinstance(error, VersionNotReadyError):
                    if not request.embed:
                        return
                    if read_clock() < lag_deadline:
                        await asyncio.sleep(0.05)
                        continue
                self._skip_until[peer_name] = read_clock() + FAILED_PEER_SKIP_S
                return
            if not reply.is_pending:
                await self._store_reply(request, reply)
                return
            # While all replicas wait for the weights, a takeover would only duplicate work.
            if reply.is_stalled and not self.is_stalled:
                self._skip_until[peer_name] = read_clock() + FAILED_PEER_SKIP_S

    async def _store_reply(self, request: VectorRequest, reply: VectorReply) -> None:
        rows = np.frombuffer(reply.rows, np.int64)
        if not len(rows):
            return
        vectors = np.frombuffer(reply.vectors, np.float16).reshape(len(rows), -1)
        # Only missing rows: the peer may still hold vectors of rows that were deleted here.
        if (missing_rows := self._find_missing_rows(request)).tobytes() != reply.rows:
            is_missing = np.isin(rows, missing_rows, kind="table")
            rows, vectors = rows[is_missing], vectors[is_missing]
        if len(rows):
            self._embedder.check_disk_space()
            self._embedder.require_index(request.sha256).write_vectors(request.shard, rows, vectors)
            await self._embedder.pace_rows(len(rows), len(reply.vectors))

    def _start_owned_block(self, request: VectorRequest) -> asyncio.Task[None]:
        key = (request.shard, request.sha256, request.block)
        if key not in self._owned_blocks:
            self._owned_blocks[key] = self._tasks.spawn(self._produce_block(request), "embed block")
            self._owned_blocks[key].add_done_callback(lambda _: self._owned_blocks.pop(key))
        return self._owned_blocks[key]

    async def _produce_block(self, request: VectorRequest) -> None:
        replica = self._shards.get_replica(request.shard)
        copy_request = replace(request, embed=False)
        for name in replica.members:
            key = (name, request.shard, request.sha256)
            if name == self._network.identity.name or read_clock() < self._next_copy_times.get(key, 0):
                continue
            if missing_count := len(self._find_missing_rows(request)):
                await self._copy_block(name, copy_request)
                is_empty = len(self._find_missing_rows(request)) == missing_count
                if is_empty and not self._shards.is_active(request.sha256):
                    self._next_copy_times[key] = read_clock() + EMPTY_PEER_SKIP_S
        if len(rows := self._find_missing_rows(request)):
            self._embedder.check_disk_space()
            await self._embedder.embed_rows(replica, request.sha256, rows)
        self._progress_time = read_clock()

    async def _serve_vectors(self, caller: Identity, request: VectorRequest) -> VectorReply:
        replica = self._shards.get_replica(request.shard)
        if request.generation != self._shards.get_generation(request.shard):
            raise VersionNotReadyError(f"this node's rows are not those of generation={request.generation}")
        start, stop = compute_block_range(request.block)
        if request.embed and not replica.log.is_caught_up:
            raise VersionNotReadyError(f"this replica of shard={request.shard} is catching up")
        if request.embed and len(self._find_missing_rows(request)):
            task = self._start_owned_block(request)
            with suppress(TimeoutError):
                await asyncio.wait_for(asyncio.shield(task), PENDING_REPLY_S)
            if not task.done():
                return VectorReply(is_pending=True, is_stalled=self.is_stalled)
        live_rows = replica.rows.find_live_rows(start, stop)
        # The receiver computes new checksums, so this omits a damaged vector.
        rows, vectors = self._embedder.require_index(request.sha256).read_vectors(request.shard, live_rows)
        if len(rows) < len(live_rows):
            self._shards.discard_corrupt_vectors(request.sha256, request.shard, start, stop)
        reply = VectorReply(rows.tobytes(), vectors.tobytes())
        await self._embedder.pace_rows(len(rows), vectors.nbytes)
        return reply
