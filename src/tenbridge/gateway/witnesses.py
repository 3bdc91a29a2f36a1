"""What a gateway remembers for its site's nodes, in case they lose it: log positions and the policy."""

import asyncio
import logging
import random
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.files import write_atomically
from tenbridge.protocol.data_loss import (
    AWAIT_POSITIONS,
    POSITION_WAIT_S,
    UPDATE_POLICY_COPY,
    PolicyCopy,
    PositionReport,
)
from tenbridge.protocol.forwarding import FORWARD_CALL, ForwardRequest
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import READ_POLICY
from tenbridge.service import TaskSet
from tenbridge.transport.network import Peer, SiteClient

logger = logging.getLogger(__name__)

T = TypeVar("T")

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
_CHECKSUM_BYTES = 4


class _ChecksummedFile(Generic[T]):
    """`value` is None while the file is absent or damaged."""

    def __init__(self, path: Path, value_type: type[T]) -> None:
        self.value: T | None = None
        self._path = path
        # One thread keeps the writes in order, also after a caller's timeout.
        self._executor = ThreadPoolExecutor(1, path.name)
        if path.exists():
            content = path.read_bytes()
            if _add_checksum(payload := content[_CHECKSUM_BYTES:]) == content and payload:
                with suppress(msgspec.ValidationError):
                    self.value = msgspec.msgpack.decode(payload, type=value_type)
            if self.value is None:
                logger.warning("ignoring the corrupt file %s", path)

    async def save_value(self, value: T) -> None:
        if value != self.value:
            await asyncio.get_running_loop().run_in_executor(
                self._executor, write_atomically, self._path, _add_checksum(msgspec.msgpack.encode(value))
            )
            self.value = value


def _add_checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(_CHECKSUM_BYTES) + payload


class PositionWitness:
    """Follows the highest committed position of each shard. See `node/state/positions.py`."""

    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        file = _ChecksummedFile(directory / "positions", PositionReport)
        report = file.value or PositionReport()
        self._positions, self._restore_time_ms = dict(report.positions), report.restore_time_ms
        for peer in site.peers:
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
        tasks.run_periodically(
            lambda: file.save_value(self._create_report()), SAVE_INTERVAL_S, "save the log positions"
        )

    def _create_report(self) -> PositionReport:
        return PositionReport(dict(self._positions), self._restore_time_ms)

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
    """Keeps a copy of the policy, and offers it to shard 0 before replacing it."""

    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._file = _ChecksummedFile(directory / "policy", PolicyCopy)
        self._copies = [self._file.value] if self._file.value else []
        self._lock = asyncio.Lock()
        tasks.run_periodically(
            self._update_copy, POLICY_INTERVAL_S, "copy the policy", retry_s=RETRY_INTERVAL_S
        )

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
        if [copy.policy for copy in self._copies] != [policy]:
            await self._exchange_copies(CALL_TIMEOUT_S)
        await self._write_copy()

    async def _exchange_copies(self, timeout_s: float) -> None:
        deadline = read_clock() + timeout_s
        async with self._lock:
            remaining_s = max(deadline - read_clock(), RETRY_INTERVAL_S)
            self._copies = await self._site.call_leader(0, UPDATE_POLICY_COPY, self._copies, remaining_s)

    async def _write_copy(self) -> None:
        if self._copies:
            await self._file.save_value(self._copies[0])
