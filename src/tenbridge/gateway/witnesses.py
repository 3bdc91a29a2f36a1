"""What a gateway remembers for its site's nodes, in case they lose it: log positions and the policy."""

import asyncio
import logging
import zlib
from functools import partial
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from tenbridge.files import write_atomically
from tenbridge.protocol.data_loss import (
    AWAIT_POSITIONS,
    EXCHANGE_POLICY_COPY,
    POSITION_WAIT_S,
    PolicyCopy,
    ShardPositions,
)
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
_CHECKSUM_BYTES = 4


class _ChecksummedFile(Generic[T]):
    """`value` is None while the file is absent or damaged."""

    def __init__(self, path: Path, value_type: type[T]) -> None:
        self.value: T | None = None
        self._path = path
        if path.exists():
            content = path.read_bytes()
            if _add_checksum(payload := content[_CHECKSUM_BYTES:]) == content and payload:
                self.value = msgspec.msgpack.decode(payload, type=value_type)
            else:
                logger.warning("ignoring the corrupt file %s", path)

    async def save_value(self, value: T) -> None:
        if value != self.value:
            await asyncio.to_thread(
                write_atomically, self._path, _add_checksum(msgspec.msgpack.encode(value))
            )
            self.value = value


def _add_checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(_CHECKSUM_BYTES) + payload


class PositionWitness:
    """Follows the highest committed position of each shard. See `node/state/positions.py`."""

    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        file = _ChecksummedFile(directory / "positions", ShardPositions)
        self._positions = dict(file.value or {})
        for peer in site.peers:
            tasks.run_periodically(
                partial(self._await_positions, peer),
                POSITION_INTERVAL_S,
                f"read the log positions of {peer.name}",
                retry_s=RETRY_INTERVAL_S,
            )
        tasks.run_periodically(
            lambda: file.save_value(dict(self._positions)), SAVE_INTERVAL_S, "save the log positions"
        )

    async def _await_positions(self, peer: Peer) -> None:
        sent_positions = dict(self._positions)
        positions = await peer.call(AWAIT_POSITIONS, sent_positions, POSITION_WAIT_S + CALL_TIMEOUT_S)
        for shard, position in positions.items():
            known = self._positions.get(shard, position)
            # The node has compared its history only with the position that it was sent.
            if known == sent_positions.get(shard) or known.leader_id == position.leader_id:
                self._positions[shard] = max(position, known)


class PolicyWitness:
    """Keeps a copy of the policy, and offers it to shard 0 before replacing it."""

    def __init__(self, directory: Path, site: SiteClient, tasks: TaskSet) -> None:
        self._site = site
        self._file = _ChecksummedFile(directory / "policy", PolicyCopy)
        tasks.run_periodically(
            self._update_copy, POLICY_INTERVAL_S, "copy the policy", retry_s=RETRY_INTERVAL_S
        )

    async def _update_copy(self) -> None:
        policy = await self._site.call_any(READ_POLICY, Empty(), CALL_TIMEOUT_S, 0)
        if (copy := self._file.value) is None or copy.policy != policy:
            await self._file.save_value(
                await self._site.call_leader(0, EXCHANGE_POLICY_COPY, [copy] if copy else [], CALL_TIMEOUT_S)
            )
