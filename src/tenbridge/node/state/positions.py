"""Compares this node's logs with the positions that the site's gateways have seen committed.

A rolled-back disk looks intact. If the other copies of an entry are lost or rolled back too, only a process
outside the shard can know of that entry. A replica that has reached a serving peer's position needs no
report, because it returns nothing that this peer would not.
"""

import asyncio
import logging
import math
from collections import deque
from functools import partial

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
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
from tenbridge.transport.network import IncomingCall, Network, Peer

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 1.0
RECHECK_INTERVAL_S = 0.05
CONFIRMATION_TIMEOUT_S = 2.0
PEER_POLL_INTERVAL_S = 0.1
PEER_TIMEOUT_S = 2.0
_NO_ENTRY = EntryId(0, 0)


class PositionService:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._shards = shards
        self._check_event = asyncio.Event()
        # In the order of their due times, which come first.
        self._waiting_calls: deque[tuple[float, IncomingCall, PositionReport]] = deque()
        shards.on_applied_entry = self._handle_applied_entry
        network.register_callback(AWAIT_POSITIONS, self._receive_report)
        tasks.run_periodically(self._expire_calls, CHECK_INTERVAL_S, "answer position reports")
        tasks.run_periodically(self._check_logs, self._get_interval, "check log positions", self._check_event)
        network.register(READ_VERIFIED_POSITIONS, self._read_verified_positions)
        self._name = network.identity.name
        network.get_site(network.identity.site).run_for_each_peer(tasks, self._follow_peer)

    def _follow_peer(self, peer: Peer, tasks: TaskSet) -> None:
        if (name := peer.name) != self._name:
            tasks.run_periodically(
                partial(self._compare_peer_positions, peer),
                lambda: PEER_POLL_INTERVAL_S if self._needs_peer_positions() else FALLBACK_INTERVAL_S,
                f"read the verified log positions of {name}",
            )

    async def _read_verified_positions(self, caller: Identity, request: Empty) -> ShardPositions:
        return {
            shard: replica.state.term_history.last_entry
            for shard, replica in self._shards.replicas.items()
            if replica.get_state().is_current and not replica.may_have_unrecorded_loss
        }

    def _needs_peer_positions(self) -> bool:
        return any(replica.needs_position_report for replica in self._shards.replicas.values())

    async def _compare_peer_positions(self, peer: Peer) -> None:
        if self._needs_peer_positions():
            positions = await peer.call(READ_VERIFIED_POSITIONS, Empty(), PEER_TIMEOUT_S)
            for shard, replica in self._shards.replicas.items():
                if shard in positions and not replica.lacks_entry(positions[shard]):
                    replica.has_peer_history = True

    def _receive_report(self, call: IncomingCall, report: PositionReport) -> None:
        """Only an entry of a shard that this node leads ends the wait early, so each write costs one call."""
        if report.shard_count not in (0, self._shards.shard_count):
            # Without a report, the gateway can start no backup or restore before it stops.
            raise UnavailableError(
                f"shard_count={report.shard_count} differs from {self._shards.shard_count}"
            )
        self._shards.gateway_reports[call.caller.name] = read_clock(), report
        restore_time_ms = self._shards.generation.get_legacy_restore_time()
        if report.restore_time_ms < restore_time_ms:
            call.reply(PositionReport({}, restore_time_ms))
            return
        gateway, has_newer_entry = call.caller.name, False
        for shard, replica in self._shards.replicas.items():
            entry = report.positions.get(shard)
            if entry is not None and replica.witnessed_entries.get(gateway) != entry:
                is_first_report = gateway not in replica.witnessed_entries
                replica.witnessed_entries[gateway] = entry
                if (is_first_report or replica.log.is_leader) and replica.lacks_entry(entry):
                    self._check_event.set()
            has_newer_entry |= replica.log.is_leader and _has_newer_entry(replica, report)
        if has_newer_entry:
            self._answer_report(call, report)
        else:
            self._waiting_calls.append((read_clock() + POSITION_WAIT_S - CHECK_INTERVAL_S, call, report))

    def _handle_applied_entry(self, shard: int) -> None:
        if self._waiting_calls and self._shards.replicas[shard].log.is_leader:
            self._answer_waiting_calls(math.inf)

    def _answer_waiting_calls(self, max_due_time: float) -> None:
        while self._waiting_calls and self._waiting_calls[0][0] <= max_due_time:
            _, call, report = self._waiting_calls.popleft()
            call.run_handler(self._answer_report, call, report)

    def _answer_report(self, call: IncomingCall, report: PositionReport) -> None:
        positions = {
            shard: replica.state.term_history.last_entry
            for shard, replica in self._shards.replicas.items()
            if _has_newer_entry(replica, report)
        }
        call.reply(PositionReport(positions, report.restore_time_ms))

    def _list_lacking_replicas(self) -> list[ShardReplica]:
        return [replica for replica in self._shards.replicas.values() if replica.lacks_witnessed_entry]

    def _get_interval(self) -> float:
        return RECHECK_INTERVAL_S if self._list_lacking_replicas() else CHECK_INTERVAL_S

    async def _expire_calls(self) -> None:
        self._answer_waiting_calls(read_clock())

    async def _check_logs(self) -> None:
        leaders = [replica for replica in self._list_lacking_replicas() if replica.log.is_leader]
        async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
            await asyncio.gather(*map(_detect_lost_entry, leaders))


def _has_newer_entry(replica: ShardReplica, report: PositionReport) -> bool:
    """A position that continues a loss must not replace the one that reveals it."""
    known_entry = report.positions.get(replica.shard, _NO_ENTRY)
    return replica.state.term_history.last_entry > known_entry and not replica.lacks_witnessed_entry


async def _detect_lost_entry(replica: ShardReplica) -> None:
    entries = list(replica.witnessed_entries.values())
    # A deposed leader lacks its successor's entries.
    await replica.log.confirm_read()
    if (position := max(filter(replica.lacks_entry, entries), default=None)) is not None:
        logger.error("shard=%d has lost the committed entry at index=%d", replica.shard, position.log_index)
        replica.log.start_generation(get_generation(position.term) + 1)
