"""What a gateway remembers for its site's nodes, in case they lose it: log positions and the policy."""

import asyncio
import logging
import random
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.data_loss import (
    AWAIT_POSITIONS,
    POSITION_WAIT_S,
    UPDATE_POLICY_COPY,
    PolicyCopy,
    PositionReport,
    ShardPositions,
)
from tenbridge.protocol.forwarding import FORWARD_CALL, ForwardRequest
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import READ_POLICY, READ_TOKENS
from tenbridge.service import TaskSet
from tenbridge.storage.access_state import MAX_TOKENS
from tenbridge.storage.state_file import StateFile
from tenbridge.transport.network import Peer, SiteClient

logger = logging.getLogger(__name__)

# Bounds the calls to each node under continuous writes.
POSITION_INTERVAL_S = 0.05
SAVE_INTERVAL_S = 1.0
POLICY_INTERVAL_S = 1.0
RETRY_INTERVAL_S = 0.25
CALL_TIMEOUT_S = 2.0
POSITION_TIMEOUT_S = POSITION_WAIT_S + CALL_TIMEOUT_S
# Outlasts an election in shard 0.
COPY_TIMEOUT_S = 10.0
DISK_TIMEOUT_S = 2.0


class PositionWitness:
    """Follows the highest committed position of each shard. See `node/state/positions.py`."""

    def __init__(self, directory: Path, site: SiteClient, policy: "PolicyWitness", tasks: TaskSet) -> None:
        self._shard_count, self._policy = site.entry.shard_count, policy
        file = StateFile(directory / "positions", PositionReport)
        report = file.value or PositionReport()
        self._positions, self._restore_time_ms = dict(report.positions), report.restore_time_ms
        site.run_for_each_peer(tasks, partial(self._follow_node, site))
        tasks.run_periodically(
            lambda: file.save_value(self._create_report()), SAVE_INTERVAL_S, "save the log positions"
        )

    def get_positions(self) -> ShardPositions:
        return self._positions

    def _follow_node(self, site: SiteClient, peer: Peer, tasks: TaskSet) -> None:
        failure_event = asyncio.Event()
        tasks.spawn(
            self._forward_reports(peer, site, failure_event), f"forward the log positions to {peer.name}"
        )
        tasks.run_periodically(
            partial(self._await_positions, peer, failure_event),
            POSITION_INTERVAL_S,
            f"read the log positions of {peer.name}",
            retry_s=RETRY_INTERVAL_S,
        )

    def _create_report(self) -> PositionReport:
        return PositionReport(
            dict(self._positions),
            self._restore_time_ms,
            self._shard_count,
            self._policy.get_private_revision(),
        )

    async def _await_positions(self, peer: Peer, failure_event: asyncio.Event) -> None:
        report = self._create_report()
        try:
            self._merge_reply(report, await peer.call(AWAIT_POSITIONS, report, POSITION_TIMEOUT_S))
        except TenbridgeError:
            failure_event.set()
            raise

    async def _forward_reports(self, peer: Peer, site: SiteClient, failure_event: asyncio.Event) -> None:
        """Repeat each failed report through another node, because `peer` needs one for forwarded writes.

        It is a separate task, so that a paused forwarding node delays no direct report.
        """
        while await failure_event.wait():
            failure_event.clear()
            if relays := [each for each in site.peers if each is not peer and each.is_connected]:
                report = self._create_report()
                request = ForwardRequest(peer.name, AWAIT_POSITIONS.code, msgspec.msgpack.encode(report))
                with suppress(TenbridgeError):
                    reply = await random.choice(relays).call(FORWARD_CALL, request, POSITION_TIMEOUT_S)
                    self._merge_reply(report, AWAIT_POSITIONS.decode_reply(bytes(reply)))

    def _merge_reply(self, report: PositionReport, reply: PositionReport) -> None:
        if reply.restore_time_ms < self._restore_time_ms:
            return
        if reply.restore_time_ms > self._restore_time_ms:
            self._positions, self._restore_time_ms = {}, reply.restore_time_ms
        for shard, position in reply.positions.items():
            known = self._positions.get(shard, position)
            # The node has compared its history only with the position that it was sent.
            if known == report.positions.get(shard) or known.leader_id == position.leader_id:
                self._positions[shard] = max(position, known)


class PolicyWitness:
    """Keeps a copy of the policy and the token revocations, and offers it to shard 0 before replacing it."""

    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._file = StateFile(directory / "policy", PolicyCopy)
        self._copies = [self._file.value] if self._file.value else []
        self._token_revision = 0
        self._lock = asyncio.Lock()
        tasks.run_periodically(
            self._update_copy, POLICY_INTERVAL_S, "copy the policy", retry_s=RETRY_INTERVAL_S
        )

    def is_site_closed(self) -> bool:
        return any(copy.policy.closed_reason for copy in self._copies)

    def get_private_revision(self) -> int:
        return next((copy.policy.revision for copy in self._copies if copy.policy.default_private), 0)

    async def save_copy(self) -> None:
        """Return once the copy has every change that was committed before the call."""
        await self._exchange_copies(COPY_TIMEOUT_S)
        try:
            await asyncio.wait_for(self._write_copy(), DISK_TIMEOUT_S)
        except OSError as error:
            # A failed or stalled disk must not prevent a block. `_update_copy` repeats the write.
            logger.error("the copy of the policy is only in memory: %r", error)

    async def _update_copy(self) -> None:
        policy = await self._site.call_any(READ_POLICY, Empty(), CALL_TIMEOUT_S, 0)
        reply = await self._site.call_any(READ_TOKENS, self._token_revision, CALL_TIMEOUT_S, 0)
        if [copy.policy for copy in self._copies] != [policy] or reply.tokens is not None:
            await self._exchange_copies(CALL_TIMEOUT_S)
            self._token_revision = reply.token_revision
        await self._write_copy()

    async def _exchange_copies(self, timeout_s: float) -> None:
        deadline = read_clock() + timeout_s
        async with self._lock:
            remaining_s = max(deadline - read_clock(), RETRY_INTERVAL_S)
            copies = await self._site.call_leader(0, UPDATE_POLICY_COPY, self._copies, remaining_s)
            # An emptied shard 0 has forgotten tokens that a backup still holds as valid. Those that it held
            # last are at the end, so only tokens that had expired before them are dropped.
            held = dict.fromkeys(each for copy in copies for each in copy.revoked_digests)
            absent = [each for copy in self._copies for each in copy.revoked_digests if each not in held]
            revoked_digests = (*absent[-MAX_TOKENS:], *held)
            self._copies = [msgspec.structs.replace(each, revoked_digests=revoked_digests) for each in copies]

    async def _write_copy(self) -> None:
        if self._copies:
            await self._file.save_value(self._copies[0])
