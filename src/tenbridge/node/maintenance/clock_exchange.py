"""Keeps the node's `SteadyClock` equal to those of its peers, and on disk."""

import asyncio
from contextlib import suppress
from pathlib import Path

from tenbridge.errors import TenbridgeError
from tenbridge.node.state.shards import LocalShards
from tenbridge.node.state.steady_clock import SavedClock
from tenbridge.protocol.clocks import EXCHANGE_CLOCKS, NodeClocks
from tenbridge.service import TaskSet
from tenbridge.storage.feature_level import FeatureLevelFile
from tenbridge.storage.put_history import find_last_time
from tenbridge.storage.state_file import StateFile
from tenbridge.transport.network import IncomingCall, Network, Peer

# Clocks of the largest permitted drift part by 10 ms meanwhile.
EXCHANGE_INTERVAL_S = 5.0
RETRY_INTERVAL_S = 0.5
CALL_TIMEOUT_S = 0.5

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class ClockExchange:
    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        level_file: FeatureLevelFile,
        directory: Path,
        tasks: TaskSet,
    ) -> None:
        self._name = network.identity.name
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._clock = shards.clock
        self._level_file = level_file
        self._file = StateFile(directory / "steady-clock", SavedClock)
        self._boot_id = _BOOT_ID_PATH.read_text().strip()
        if self._file.value is not None:
            self._clock.restore_clock(self._file.value, self._boot_id)
        network.register_callback(EXCHANGE_CLOCKS, self._answer_exchange)
        tasks.run_periodically(
            self._exchange_clocks,
            lambda: (
                EXCHANGE_INTERVAL_S if self._file.value and self._clock.is_synchronized else RETRY_INTERVAL_S
            ),
            "exchange clocks",
        )

    def _answer_exchange(self, call: IncomingCall, clocks: NodeClocks) -> None:
        self._clock.learn_clocks(call.caller.name, clocks)
        call.reply(self._clock.read_clocks())

    async def _exchange_clocks(self) -> None:
        if self._level_file.level < EXCHANGE_CLOCKS.since_level:
            return
        peers, replies = [peer for peer in self._site.peers if peer.name != self._name], {}

        async def call_peer(peer: Peer) -> None:
            with suppress(TenbridgeError):
                replies[peer.name] = await peer.call(
                    EXCHANGE_CLOCKS, self._clock.read_clocks(), CALL_TIMEOUT_S
                )
                self._clock.learn_clocks(peer.name, replies[peer.name])

        await asyncio.gather(*map(call_peer, peers))
        self._clock.finish_exchange(replies, {peer.name for peer in peers})
        if self._clock.is_synchronized:
            # A put under a fast wall clock, before the upgrade or a restore, must not follow later ones.
            for replica in self._shards.replicas.values():
                self._clock.advance_time(
                    find_last_time(replica.state.store, self._clock.read_time_ms()) / 1000
                )
            if saved := self._clock.create_saved_clock(self._boot_id):
                await self._file.save_value(saved)
