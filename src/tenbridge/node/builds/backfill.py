"""Fills in the vectors that an index lacks, embedding each row once per site.

A shard's rows form blocks, and its replicas own the blocks in rotation. A replica asks a block's owner for
the vectors; the owner copies them from any peer that has them, and embeds the rest. When the owner does not
answer or has stalled, the next replica in the rotation takes over, until the owner begins that block itself.
A replica that has finished its own blocks embeds those of a slower owner from the last one backwards, and
that owner later copies them. The same steps serve a new version, a late site, a rollback, a move, an empty
disk and a corrupt file. While searches arrive, `LocalBackfill` first embeds most rows of a new version.

No coroutine keeps an index in a variable. A traceback's reference cycle would keep its files mapped, and
so on disk, long after the version has been retired.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from copy import copy
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError, VersionNotReadyError
from tenbridge.node.builds.build_selection import BuildSelector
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
RETRY_INTERVAL_S = 0.05
FAILED_PEER_SKIP_S = 10.0
# A call that fails at once costs little to repeat, and the peer may be restarting or lack only that shard.
REFUSING_PEER_SKIP_S = 0.5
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


def _get_block_key(request: VectorRequest) -> tuple[int, str, int]:
    return request.shard, request.sha256, request.block


def _list_rotation(replica: ShardReplica, block: int) -> list[str]:
    """Return the shard's voters, beginning with the owner of `block`."""
    owner_index = (block + replica.shard) % len(replica.members)
    return replica.members[owner_index:] + replica.members[:owner_index]


@dataclass(slots=True)
class _Build:
    """`members` has the voters of each shard that `task` fills. It is None until `task` has chosen them."""

    task: asyncio.Task[None]
    members: dict[int, list[str]] | None = None


class _OwnerBlocks:
    """A shard's blocks with the owner of `first_block`. `rotation` begins with that owner."""

    def __init__(self, replica: ShardReplica, first_block: int) -> None:
        self.replica = replica
        self.rotation = _list_rotation(replica, first_block)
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
        self._name = network.identity.name
        self._network = network
        self._selector = BuildSelector(network.consortium.settings.rollout_timeout_s)
        self._shards = shards
        self._embedder = embedder
        self._local = local
        self._tasks = tasks
        self._builds: dict[str, _Build] = {}
        self._problems: dict[str, str] = {}
        # The active version of which this node has embedded rows, because no peer had them.
        self._late_digest: str | None = None
        self._owned_blocks: dict[tuple[int, str, int], asyncio.Task[None]] = {}
        # For an owned block, the peer that precedes this node in the rotation and has begun it too.
        self._claimants: dict[tuple[int, str, int], str] = {}
        # By peer and shard, or by peer and None for all of its shards.
        self._skip_until: dict[tuple[str, int | None], float] = {}
        # By peer, shard and digest.
        self._next_copy_times: dict[tuple[str, int, str], float] = {}
        self._progress_time = read_clock()
        self._seen_row_count = 0
        network.register(GET_VECTORS, self._serve_vectors)
        tasks.run_periodically(
            self._supervise_build, self._get_interval, "supervise backfill", shards.create_change_event()
        )

    @property
    def problem(self) -> str | None:
        return next(iter(self._problems.values()), None)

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
        self._record_progress()
        models = self._select_models()
        for sha256, build in list(self._builds.items()):
            if sha256 not in models or self._is_outdated(models[sha256], build):
                self._builds.pop(sha256).task.cancel()
        self._problems = {sha256: each for sha256, each in self._problems.items() if sha256 in models}
        for sha256, model in models.items():
            if sha256 not in self._builds:
                self._builds[sha256] = _Build(self._tasks.spawn(self._fill_index(model), "backfill"))
        if not models:
            self._late_digest = None
            self._next_copy_times.clear()

    def _select_models(self) -> dict[str, ModelReference]:
        record = self._shards.record
        # An active version without weights must not block the rollback that replaces it.
        models = sorted(record.models if record else (), key=lambda each: not self._has_weights(each))
        missing_counts = {
            model.sha256: self._count_missing_rows(model, replicas)
            for model in models
            if (replicas := self._find_incomplete_replicas(model))
        }
        is_site_late = (
            self._late_digest is not None
            and self._shards.is_active(self._late_digest)
            and all(map(self._has_weights, models))
        )
        digests = self._selector.select_digests(missing_counts, is_site_late, read_clock())
        if missing_counts and self._problems.keys() >= set(digests):
            # A deferred version must not wait for one that cannot be built.
            digests.append(next(iter(missing_counts)))
        return {model.sha256: model for model in models if model.sha256 in digests}

    def _has_weights(self, model: ModelReference) -> bool:
        return self._embedder.has_weights(model.sha256)

    def _is_outdated(self, model: ModelReference, build: _Build) -> bool:
        """A move changes the owners of blocks, and a replica that has caught up joins the running build."""
        if build.task.done():
            return True
        if model.sha256 in self._problems:
            return False
        if self._local.is_due(model.sha256):
            return True
        return build.members is not None and any(
            build.members.get(replica.shard) != replica.members
            for replica in self._find_incomplete_replicas(model)
        )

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
            required_bytes = missing_count * (2 * model.dimension + OVERHEAD_BYTES_PER_ROW)
            await self._embedder.free_disk_space(model.sha256, required_bytes)
            self._problems.pop(model.sha256, None)
            if self._local.is_due(model.sha256):
                await self._local.fill_index(model.sha256)
                replicas = self._find_incomplete_replicas(model)
            if build := self._builds.get(model.sha256):
                build.members = {replica.shard: replica.members for replica in replicas}
            async with asyncio.TaskGroup() as group:
                owner_semaphores = defaultdict[str, asyncio.Semaphore](
                    partial(asyncio.Semaphore, BLOCKS_PER_OWNER)
                )
                sequences = []
                for replica in replicas:
                    row_count = replica.rows.row_count
                    self._embedder.require_index(model.sha256).reserve_rows(replica.shard, row_count)
                    sequences += [_OwnerBlocks(replica, block) for block in range(len(replica.members))]
                is_active = self._shards.is_active(model.sha256)
                for blocks in sequences:
                    is_voter = self._name in blocks.rotation
                    fill = self._fill_blocks if is_active or is_voter else self._follow_blocks
                    group.create_task(fill(blocks, model.sha256, owner_semaphores[blocks.rotation[0]]))
                # These tasks queue behind the node's own blocks. An owner reaches the last shards last.
                name = self._name
                for blocks in reversed(sequences):
                    if blocks.get_helper() == name:
                        group.create_task(self._steal_blocks(blocks, model.sha256, owner_semaphores[name]))
        except* (TenbridgeError, OSError) as errors:
            problem = f"the backfill of version {model.version} is waiting: {errors.exceptions[0]}"
            self._problems[model.sha256] = problem
            await asyncio.sleep(1)
        self._shards.report_change()

    async def _fill_blocks(self, blocks: _OwnerBlocks, sha256: str, semaphore: asyncio.Semaphore) -> None:
        async with semaphore:
            for request in self._list_requests(blocks, sha256):
                await self._obtain_block(request)

    async def _follow_blocks(self, blocks: _OwnerBlocks, sha256: str, semaphore: asyncio.Semaphore) -> None:
        """A learner replaces a voter only with that voter's vectors, so it follows all its shards at once."""
        async with semaphore:
            for request in self._list_requests(copy(blocks), sha256):
                await self._obtain_block(replace(request, embed=False))
        for request in self._list_requests(blocks, sha256):
            while not await self._obtain_block(request):
                pass

    def _list_requests(self, blocks: _OwnerBlocks, sha256: str) -> Iterator[VectorRequest]:
        """Yield the owner's blocks that may lack rows, and advance `blocks.next_block` after each."""
        replica, stride = blocks.replica, len(blocks.rotation)
        row_count = replica.rows.row_count
        while (row := self._find_first_missing_row(replica, sha256, blocks.next_block)) is not None:
            # The first block of this owner from that row's block on.
            blocks.next_block += -((blocks.next_block - row // BLOCK_ROWS) // stride) * stride
            if compute_block_range(blocks.next_block)[0] >= row_count:
                break
            yield self._create_request(replica, sha256, blocks.next_block)
            blocks.next_block += stride

    async def _obtain_block(self, request: VectorRequest) -> bool:
        """Return whether the block is complete."""
        rotation = _list_rotation(self._shards.get_replica(request.shard), request.block)
        for name in rotation:
            if not len(self._find_missing_rows(request)):
                break
            if name == self._name:
                await asyncio.shield(self._start_owned_block(request))
            else:
                await self._copy_block(name, request)
        is_complete = not len(self._find_missing_rows(request))
        # A learner embeds nothing, and would otherwise spin while it skips all voters.
        is_waiting = request.embed and not is_complete and self._name not in rotation
        await asyncio.sleep(RETRY_INTERVAL_S if is_waiting else 0)
        return is_complete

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

    async def _copy_block(
        self, peer_name: str, request: VectorRequest, is_needed: Callable[[], bool] = lambda: True
    ) -> None:
        """Store what the peer delivers. A peer that fails or stalls is skipped for a while."""
        lag_deadline = read_clock() + OWNER_LAG_TIMEOUT_S
        while not self._is_skipped(peer_name, request.shard) and is_needed():
            call_time = read_clock()
            try:
                reply = await self._network.get_peer(peer_name).call(GET_VECTORS, request, PEER_TIMEOUT_S)
            except TenbridgeError as error:
                is_lagging = isinstance(error, VersionNotReadyError)
                if is_lagging and not request.embed:
                    return
                if is_lagging and read_clock() < lag_deadline:
                    await asyncio.sleep(RETRY_INTERVAL_S)
                    continue
                if is_lagging or read_clock() - call_time > REFUSING_PEER_SKIP_S:
                    self._skip_until[peer_name, None] = read_clock() + FAILED_PEER_SKIP_S
                else:
                    self._skip_until[peer_name, request.shard] = read_clock() + REFUSING_PEER_SKIP_S
                return
            if not reply.is_pending:
                await self._store_reply(request, reply)
                return
            # While all replicas wait for the weights, a takeover would only duplicate work.
            if reply.is_stalled and not self.is_stalled:
                self._skip_until[peer_name, None] = read_clock() + FAILED_PEER_SKIP_S

    def _is_skipped(self, peer_name: str, shard: int) -> bool:
        return any(read_clock() < self._skip_until.get((peer_name, each), 0) for each in (shard, None))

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
            self._embedder.check_disk_space(request.sha256)
            self._embedder.require_index(request.sha256).write_vectors(request.shard, rows, vectors)
            await self._embedder.pace_rows(len(rows), len(reply.vectors))

    def _start_owned_block(self, request: VectorRequest) -> asyncio.Task[None]:
        def remove_block(_: object) -> None:
            del self._owned_blocks[key]
            self._claimants.pop(key, None)

        if (key := _get_block_key(request)) not in self._owned_blocks:
            self._owned_blocks[key] = self._tasks.spawn(self._produce_block(request), "embed block")
            self._owned_blocks[key].add_done_callback(remove_block)
        return self._owned_blocks[key]

    def _is_preceded_by(self, peer_name: str, request: VectorRequest) -> bool:
        """Every voter precedes a former one."""
        order = [*_list_rotation(self._shards.get_replica(request.shard), request.block), self._name]
        return peer_name in order[: order.index(self._name)]

    async def _produce_block(self, request: VectorRequest) -> None:
        replica = self._shards.get_replica(request.shard)
        copy_request = replace(request, embed=False)
        for name in replica.members:
            source = (name, request.shard, request.sha256)
            if name == self._name or read_clock() < self._next_copy_times.get(source, 0):
                continue
            if missing_count := len(self._find_missing_rows(request)):
                await self._copy_block(name, copy_request)
                is_empty = len(self._find_missing_rows(request)) == missing_count
                if is_empty and not self._shards.is_active(request.sha256):
                    self._next_copy_times[source] = read_clock() + EMPTY_PEER_SKIP_S
        key = _get_block_key(request)
        while len(rows := self._find_missing_rows(request)):
            if claimant := self._claimants.pop(key, None):
                await self._copy_block(claimant, request, partial(self._await_claimant, claimant, request))
                continue
            self._embedder.check_disk_space(request.sha256)
            if self._shards.is_active(request.sha256):
                self._late_digest = request.sha256
            await self._embedder.embed_rows(replica, request.sha256, rows, lambda: key in self._claimants)
            if key not in self._claimants:
                break
        self._progress_time = read_clock()

    def _await_claimant(self, claimant: str, request: VectorRequest) -> bool:
        """Return whether to wait further, which is no stall of this node. A move can reverse the order."""
        self._progress_time = read_clock()
        return self._is_preceded_by(claimant, request)

    async def _serve_vectors(self, caller: Identity, request: VectorRequest) -> VectorReply:
        replica = self._shards.get_replica(request.shard)
        if request.generation != self._shards.get_generation(request.shard):
            raise VersionNotReadyError(f"this node's rows are not those of generation={request.generation}")
        start, stop = compute_block_range(request.block)
        if request.embed and not replica.log.is_caught_up:
            raise VersionNotReadyError(f"this replica of shard={request.shard} is catching up")
        key = _get_block_key(request)
        # A voter asks for a copy just before it embeds the block.
        if not request.embed and key in self._owned_blocks and self._is_preceded_by(caller.name, request):
            self._claimants[key] = caller.name
            self._skip_until.pop((caller.name, None), None)
            self._skip_until.pop((caller.name, request.shard), None)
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
