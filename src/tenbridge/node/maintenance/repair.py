"""Replaces a replica whose database turns out to be corrupt while the node runs.

The read or write that finds the damage marks the database. The node then restarts its process, which
quarantines the marked database and copies the shard from its peers, as after a disk loss.
"""

import asyncio
import logging
from collections.abc import Callable

from tenbridge.node.state.shards import LocalShards
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 1.0


class DatabaseRepair:
    def __init__(
        self, network: Network, shards: LocalShards, tasks: TaskSet, request_stop: Callable[[], None]
    ) -> None:
        self.is_restart_requested = False
        self._shards = shards
        self._request_stop = request_stop
        self._network = network
        tasks.run_periodically(self._check_databases, CHECK_INTERVAL_S, "check databases")

    def is_repair_needed(self) -> bool:
        """A shard's only replica is never replaced: it keeps serving what it can still read."""
        return any(
            len(replica.members) > 1 and replica.state.directory.is_marked_corrupt()
            for replica in self._shards.replicas.values()
        )

    async def _check_databases(self) -> None:
        for replica in self._shards.replicas.values():
            directory = replica.state.directory
            if directory.has_quarantined_database and replica.log.is_caught_up:
                await asyncio.to_thread(directory.remove_quarantined_databases)
        if self.is_repair_needed() and self._can_recover():
            self.is_restart_requested = True
            self._request_stop()

    def _can_recover(self) -> bool:
        """A restarted node waits for all voters, which would take its intact shards out of service."""
        replicas = self._shards.replicas.values()
        names = {name for replica in replicas for name in replica.log.configuration.participants}
        peers = map(self._network.find_peer, names - {self._network.identity.name})
        return all(peer and peer.is_connected for peer in peers)
