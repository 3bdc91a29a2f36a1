"""Ends a node's process so that no search fails, and its next one need not wait for a dead peer."""

import asyncio
import logging
import os
import signal
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from tenbridge.clock import read_clock
from tenbridge.files import sync_path
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.method import Identity
from tenbridge.protocol.placement import MOVABLE_REPLICA_COUNT
from tenbridge.protocol.restart_tokens import EXCHANGE_TOKENS, TOKEN_EXCHANGE_WAIT_S
from tenbridge.protocol.search import (
    PING_SEARCH,
    SEARCH_SHARDS,
    SEARCH_SHARDS_BULK,
    SEARCH_SITE,
    SEARCH_SITE_BULK,
)
from tenbridge.replication.messages import TokenReply, decode_messages, encode_messages
from tenbridge.replication.stop_records import StopRecord
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.storage.state_file import StateFile
from tenbridge.transport.network import Network, Peer

logger = logging.getLogger(__name__)

RECORD_FILE = "stop-records"
RECORD_VARIABLE = "_TENBRIDGE_STOP_RECORDS"
DRAIN_TIMEOUT_S = 5.0
POLL_TIMEOUT_S = 2.0
POLL_INTERVAL_S = 0.005

_SEARCH_METHODS = (SEARCH_SITE, SEARCH_SITE_BULK, SEARCH_SHARDS, SEARCH_SHARDS_BULK, PING_SEARCH)

StopRecords = dict[int, StopRecord]


class NodeRestart:
    """A process leaves one proof: stop notices at level 1, or else either the file or the variable.

    Create it before the shards are opened. A file that outlived a crash would hold outdated tokens.
    """

    def __init__(
        self, network: Network, directory: Path, level_file: FeatureLevelFile, stop_requested: asyncio.Event
    ) -> None:
        self._stop_requested = stop_requested
        self._end_requested = asyncio.Event()
        self._network = network
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        self._level_file = level_file
        self._file = StateFile(directory / RECORD_FILE, StopRecords)
        self._previous_records = self._file.value or {}
        if self._file.path.exists():
            self._file.path.unlink()
            sync_path(directory)
        if content := os.environ.pop(RECORD_VARIABLE, None):
            pid, records = msgspec.json.decode(content, type=tuple[int, StopRecords])
            self._previous_records = records if pid == os.getpid() else {}
        self._stored_records: StopRecords = {}
        self._inherited_records: StopRecords = {}
        self._waiting_gateways: dict[str, asyncio.Event] = {}

    def is_enabled(self) -> bool:
        """After a downgrade, an earlier release would leave the file and the variable outdated."""
        return self._level_file.level >= StopRecord.since_level

    def restore_records(self, shards: LocalShards) -> None:
        shards.host.is_token_exchange_enabled = self.is_enabled
        self._network.register(EXCHANGE_TOKENS, partial(self._exchange_tokens, shards))
        for shard in self._previous_records.keys() & shards.replicas.keys():
            shards.replicas[shard].log.core.restore_stop_record(self._previous_records[shard])

    async def _exchange_tokens(self, shards: LocalShards, caller: Identity, payload: bytes) -> bytes:
        replies = [message for message in decode_messages(payload) if isinstance(message, TokenReply)]
        shards.host.receive(caller.name, encode_messages(replies))
        if replies or not shards.replicas:
            self._waiting_gateways[caller.name] = event = asyncio.Event()
            try:
                with suppress(TimeoutError):
                    await asyncio.wait_for(event.wait(), TOKEN_EXCHANGE_WAIT_S)
            finally:
                if self._waiting_gateways.get(caller.name) is event:
                    del self._waiting_gateways[caller.name]
        return encode_messages([each.log.core.tokens.create_request() for each in shards.replicas.values()])

    def request_end(self) -> None:
        """End the services for a restart or after a failure, without a signal."""
        self._end_requested.set()

    async def wait_for_end(self) -> None:
        waits = [asyncio.create_task(event.wait()) for event in (self._stop_requested, self._end_requested)]
        try:
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for wait in waits:
                wait.cancel()

    async def drain_searches(self) -> None:
        """Another replica would repeat a running search from its start, and may have no time left."""
        await self._network.drain_calls(_SEARCH_METHODS, DRAIN_TIMEOUT_S)

    async def poll_nodes(self, shards: LocalShards) -> None:
        """Return once enough nodes have shown that they could confirm the records, or after a timeout."""
        if not self.is_enabled():
            return
        tokens = [replica.log.core.tokens for replica in shards.replicas.values()]
        for each in tokens:
            each.start_poll()
        gateway_names, polled_names = [], set[str]()
        # A further node is the better witness, because a gateway may share a voter's host.
        if len(self._list_running_peers()) < MOVABLE_REPLICA_COUNT:
            gateway_names = list(self._waiting_gateways)
            for event in self._waiting_gateways.values():
                event.set()
        deadline = read_clock() + POLL_TIMEOUT_S
        while read_clock() < deadline:
            peers = self._list_running_peers()
            for name in {peer.name for peer in peers if peer.is_connected} - polled_names:
                polled_names.add(name)
                for each in tokens:
                    shards.host.send(name, each.create_request())
            if all(each.is_poll_complete([peer.name for peer in peers] + gateway_names) for each in tokens):
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    def _list_running_peers(self) -> list[Peer]:
        """A node that has just started connects to this one before this one has reconnected to it."""
        callers = self._network.list_callers()
        peers = [peer for peer in self._site.peers if peer.name != self._name]
        return [peer for peer in peers if peer.is_connected or peer.identity in callers]

    async def stop_replication(self, shards: LocalShards) -> None:
        if not self.is_enabled():
            await shards.announce_stop()
            return
        shards.host.suspend()
        for shard, replica in shards.replicas.items():
            for records, is_stored in ((self._stored_records, True), (self._inherited_records, False)):
                if (record := replica.log.core.create_stop_record(is_stored)) is not None:
                    records[shard] = record
        if self._stop_requested.is_set():
            self._save_records()

    def _save_records(self) -> None:
        if self._stored_records and self._stored_records != self._file.value:
            try:
                self._file.write_value(self._stored_records)
            except OSError as error:
                logger.warning("could not write %s; the next start awaits all voters: %s", RECORD_FILE, error)

    async def restart_process(self) -> None:
        """Unless a stop is due, start the same command under the same pid, which needs no supervisor."""
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, signal.SIG_DFL)
        # The event loop may not have read an earlier signal yet.
        await asyncio.sleep(POLL_INTERVAL_S)
        if self._stop_requested.is_set():
            self._save_records()
            return
        logger.warning(
            "restarting to replace a corrupt database or outdated indexes, or to change the shards"
        )
        if self._inherited_records:
            os.environ[RECORD_VARIABLE] = msgspec.json.encode((os.getpid(), self._inherited_records)).decode()
        # A handler does not outlast `execv`, and a reload would then end the starting process.
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
