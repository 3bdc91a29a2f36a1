"""A site's *steady time*: equal at all its nodes, and unaffected by steps of their wall clocks.

It starts at the Unix time, and then follows the fastest of the nodes' monotonic clocks. A wall clock only
measures the downtime when all nodes reboot together. Watches order writes and policy changes by it.
"""

import statistics
import time
from collections.abc import Mapping
from typing import NamedTuple

from tenbridge.clock import read_clock
from tenbridge.protocol.clocks import NodeClocks


class SavedClock(NamedTuple):
    """The steady time minus `read_clock` during the boot `boot_id`, and minus the wall time."""

    boot_id: str
    offset_s: float
    wall_offset_s: float


class SteadyClock:
    """Until it is synchronized, it follows the wall clock, as do the nodes of feature level 1."""

    def __init__(self) -> None:
        self._offset_s: float | None = None
        self._wall_offset_s = 0.0
        # Each peer's wall time minus `read_clock`.
        self._peer_offsets_s: dict[str, float] = {}

    @property
    def is_synchronized(self) -> bool:
        return self._offset_s is not None

    def read_time(self) -> float:
        return time.time() + self._wall_offset_s if self._offset_s is None else read_clock() + self._offset_s

    def read_time_ms(self) -> int:
        return int(self.read_time() * 1000)

    def read_wall_time(self) -> float:
        """Return the median of the nodes' Unix times, or the earlier of two middle ones."""
        now = read_clock()
        return statistics.median_low([time.time(), *(now + each for each in self._peer_offsets_s.values())])

    def read_clocks(self) -> NodeClocks:
        return NodeClocks(self.read_time(), self.is_synchronized, time.time())

    def advance_time(self, min_time: float) -> None:
        """`min_time` has passed. The first call synchronizes the clock, and may also set it back."""
        offset_s = min_time - read_clock()
        self._offset_s = offset_s if self._offset_s is None else max(self._offset_s, offset_s)

    def learn_clocks(self, peer: str, clocks: NodeClocks) -> None:
        self._peer_offsets_s[peer] = clocks.wall_time - read_clock()
        if clocks.is_synchronized:
            self.advance_time(clocks.steady_time)

    def finish_exchange(self, replies: Mapping[str, NodeClocks], peer_names: set[str]) -> None:
        """If no node that answers is synchronized, the median of their estimates starts the clock."""
        self._peer_offsets_s = {
            name: each for name, each in self._peer_offsets_s.items() if name in peer_names
        }
        if not self.is_synchronized and (replies or not peer_names):
            now = read_clock()
            estimates = [
                now + self._peer_offsets_s[name] + each.steady_time - each.wall_time
                for name, each in replies.items()
            ]
            self.advance_time(statistics.median_low([self.read_time(), *estimates]))

    def create_saved_clock(self, boot_id: str) -> SavedClock | None:
        """The offsets are rounded, so that they seldom change."""
        if self._offset_s is None:
            return None
        return SavedClock(boot_id, self._offset_s // 0.01 * 0.01, round(self.read_time() - time.time(), 1))

    def restore_clock(self, saved: SavedClock, boot_id: str) -> None:
        self._wall_offset_s = saved.wall_offset_s
        if saved.boot_id == boot_id:
            self._offset_s = saved.offset_s
