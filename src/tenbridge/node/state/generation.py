"""Keeps a node out of service if a restore from nothing has omitted its disk.

A shard's log excludes the disks that missed its own generation (`protocol/generations.py`). A restore
starts a generation of every shard at once, and may have reached no replica of some. So each node stores the
time of the last restore, and announces it to the whole site. A site that was never restored has 0.
"""

import logging
from collections.abc import Collection
from pathlib import Path

from tenbridge.protocol.data_loss import ANNOUNCE_RESTORE
from tenbridge.protocol.generations import GENERATION_DURATION_MS
from tenbridge.replication.host import Replica, ReplicationHost
from tenbridge.storage.generation import add_generation_checksum, read_generation, write_generation
from tenbridge.transport.network import IncomingCall, Network

logger = logging.getLogger(__name__)


class SiteGeneration:
    """`number` is the time of the restore in milliseconds since the epoch."""

    def __init__(self, data_directory: Path, network: Network, host: ReplicationHost) -> None:
        add_generation_checksum(data_directory)
        self.number = read_generation(data_directory)
        # By peer, while it has another generation.
        self.problems: dict[str, str] = {}
        # Whether a peer has named a later restore, which this node's entries precede.
        self.is_outdated = False
        self._directory = data_directory
        self._network = network
        self._host = host
        self._replicas: Collection[Replica] = host.replicas.values()
        network.register_callback(ANNOUNCE_RESTORE, self._handle_announcement)

    def get_legacy_restore_time(self) -> int:
        """Return `number` if that restore started no generation, as in earlier releases, or else 0."""
        is_legacy = self.number and any(
            each.last_position.log_index and not each.generation for each in self._replicas
        )
        return self.number if is_legacy else 0

    def admit_peer(self, name: str, number: int) -> bool:
        """A node joins a later restore unless it holds older entries. It never discards those by itself."""
        if number > self.number:
            self.is_outdated = any(
                replica.last_position.log_index and not _follows_restore(replica, number)
                for replica in self._replicas
            )
            if not self.is_outdated:
                write_generation(self._directory, number)
                self.number = number
        if number == self.number:
            self.problems.pop(name, None)
            self.is_outdated &= bool(self.problems)
            return True
        if name not in self.problems:
            self.problems[name] = (
                f"ignores {name}, whose generation={number} differs from its own generation={self.number}; "
                "replace the node whose disk predates the site's restore, or install the backup on it"
            )
            logger.warning("this node %s", self.problems[name])
        return False

    def answer_peer(self, name: str, number: int) -> None:
        """Tell a peer without any generation, such as a replacement that shares no shard with this node."""
        peer = self._network.get_site(self._network.identity.site).find_peer(name)
        if peer and not number and any(replica.is_caught_up for replica in self._replicas):
            peer.notify(ANNOUNCE_RESTORE, self.number)

    async def announce_restore(self) -> None:
        """A serving replica must confirm `number`, so that a damaged file stops no other node.

        A restore by an earlier release started no generation, and is therefore never announced.
        """
        if self.number and any(
            replica.is_caught_up and replica.generation == self.number // GENERATION_DURATION_MS
            for replica in self._replicas
        ):
            for peer in self._network.get_site(self._network.identity.site).peers:
                peer.notify(ANNOUNCE_RESTORE, self.number)

    def _handle_announcement(self, call: IncomingCall, number: int) -> None:
        if number > self.number and not self.admit_peer(call.caller.name, number):
            self._host.suspend()


def _follows_restore(replica: Replica, restore_time_ms: int) -> bool:
    return replica.generation >= restore_time_ms // GENERATION_DURATION_MS
