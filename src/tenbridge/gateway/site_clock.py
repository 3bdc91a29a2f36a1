"""The time of day for tokens and backups: the median of the gateway's clock and those of shard 0's nodes."""

import asyncio
import statistics
import time
from contextlib import suppress

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import READ_WALL_TIME
from tenbridge.transport.network import SiteClient
from tenbridge.transport.peer import Peer

# Also the largest error of a measurement.
MEASUREMENT_TIMEOUT_S = 2.0


class SiteClock:
    """Of two middle clocks, the earlier starts a lifetime and the later ends it, so neither extends it."""

    def __init__(self, site: SiteClient) -> None:
        self._site = site
        # Each node's time of day minus `read_clock()`, at its last reply.
        self._offsets: dict[str, float] = {}

    async def measure_offsets(self) -> None:
        async def measure_offset(peer: Peer) -> None:
            with suppress(TenbridgeError):
                wall_time = await peer.call(READ_WALL_TIME, Empty(), MEASUREMENT_TIMEOUT_S)
                self._offsets[peer.name] = wall_time - read_clock()

        peers = self._site.list_replica_peers(0)
        self._offsets = {peer.name: self._offsets[peer.name] for peer in peers if peer.name in self._offsets}
        await asyncio.gather(*map(measure_offset, peers))

    def read_earliest_time(self) -> float:
        return statistics.median_low(self._read_clocks())

    def read_latest_time(self) -> float:
        return statistics.median_high(self._read_clocks())

    def _read_clocks(self) -> list[float]:
        now = read_clock()
        return [time.time(), *(now + offset for offset in self._offsets.values())]
