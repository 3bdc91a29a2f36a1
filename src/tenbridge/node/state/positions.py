"""Compares this node's logs with the positions that the site's gateways have seen committed.

A rolled-back disk looks intact. If the other copies of an entry are lost or rolled back too, only a process
outside the shard can know of that entry. A replica that has reached a serving peer's position needs no
report, because it returns nothing that this peer would not.
"""

import asyncio
import contextlib
import logging
from functools import partial

from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.data_loss import (
    AWAIT_POSITIONS,
    POSITION_WAIT_S,
    READ_VERIFIED_POSITIONS,
    EntryId,
    PositionReport,
    ShardPositions,
)
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.method import Empty, Identity
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.transport.network import Network, Peer

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 1.0
RECHECK_INTERVAL_S = 0.05
CONFIRMATION_TIMEOUT_S = 2.0
PEER_POLL_INTERVAL_S = 0.1
PEER_TIMEOUT_S = 2.0


class PositionService:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._shards = shards
        self._check_event = asyncio.Event()
        network.register(AWAIT_POSITIONS, self._await_positions)
        tasks.run_periodically(self._check_logs, self._get_interval, "check log positions", self._check_event)
        network.register(READ_VERIFIED_POSITIONS, self._read_verified_positions)
        peer_names = {name for replica in shards.replicas.values() for name in replica.members}
        for name in peer_names - {network.identity.name}:
            tasks.run_periodically(
                partial(self._compare_peer_positions, network.get_peer(name)),
                lambda: PEER_POLL_INTERVAL_S if self._needs_peer_positions() else FALLBACK_INTERVAL_S,
                f"read the verified log positions of {name}",
            )

    async def _read_verified_positions(self, caller: Identity, request: Empty) -> ShardPositions:
        return {
            shard: replica.state.term_history.last_entry
            for shard, replica in self._shards.replicas.items()
            if replica.log.is_caught_up and replica.verify_history() and not replica.may_have_unrecorded_loss
        }

    def _needs_peer_positions(self) -> bool:
        return any(replica.needs_position_report for replica in self._shards.replicas.values())

    async def _compare_peer_positions(self, peer: Peer) -> None:
        if self._needs_peer_positions():
            positions = await peer.call(READ_VERIFIED_POSITIONS, Empty(), PEER_TIMEOUT_S)
            for shard, replica in self._shards.replicas.items():
                if shard in positions and not replica.lacks_entry(positions[shard]):
                    replica.has_peer_history = True

    async def _await_positions(self, caller: Identity, report: PositionReport) -> PositionReport:
        restore_time_ms = self._shards.generation.get_legacy_restore_time()
        if report.restore_time_ms < restore_time_ms:
            return PositionReport({}, restore_time_ms)
        known_positions = report.positions
        for shard, replica in self._shards.replicas.items():
            if shard in known_positions:
                replica.witnessed_entries[caller.name] = known_positions[shard]
        if self._list_lacking_replicas():
            self._check_event.set()
        if not self._find_newer_positions(known_positions):
            self._shards.apply_event.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POSITION_WAIT_S):
                    await self._shards.apply_event.wait()
        return PositionReport(self._find_newer_positions(known_positions), report.restore_time_ms)

    def _find_newer_positions(self, known_positions: ShardPositions) -> ShardPositions:
        """A position that continues a loss must not replace the one that reveals it."""
        return {
            shard: position
            for shard, replica in self._shards.replicas.items()
            if (position := replica.state.term_history.last_entry) > known_positions.get(shard, EntryId(0, 0))
            and not replica.lacks_witnessed_entry
        }

    def _list_lacking_replicas(self) -> list[ShardReplica]:
        return [replica for replica in self._shards.replicas.values() if replica.lacks_witnessed_entry]

    def _get_interval(self) -> float:
        return RECHECK_INTERVAL_S if self._list_lacking_replicas() else CHECK_INTERVAL_S

    async def _check_logs(self) -> None:
        leaders = [replica for replica in self._list_lacking_replicas() if replica.log.is_leader]
        async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
            await asyncio.gather(*map(_detect_lost_entry, leaders))


async def _detect_lost_entry(replica: ShardReplica) -> None:
    entries = list(replica.witnessed_entries.values())
    # A deposed leader lacks its successor's entries.
    await replica.log.confirm_read()
    if (position := max(filter(replica.lacks_entry, entries), default=None)) is not None:
        logger.error("shard=%d has lost the committed entry at index=%d", replica.shard, position.log_index)
        replica.log.start_generation(get_generation(position.term) + 1)
