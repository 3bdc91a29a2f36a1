"""Stops a gateway whose nodes have another shard count, as after a restore into more shards.

It would send ids to the wrong shards, and omit shards from searches, listings and backups.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

from tenbridge.errors import ConfigurationError
from tenbridge.protocol.placement import READ_PLACEMENT
from tenbridge.service import TaskSet
from tenbridge.transport.network import Peer, SiteClient

CHECK_INTERVAL_S = 1.0
CALL_TIMEOUT_S = 1.0
# No placement has this revision, so every node returns its own.
_UNKNOWN_REVISION = -1


class ShardCountGuard:
    """`on_mismatch` must stop the process, which then calls `check_shard_count`."""

    def __init__(self, site: SiteClient, tasks: TaskSet, on_mismatch: Callable[[], None]) -> None:
        self._site = site
        self._on_mismatch = on_mismatch
        self._shard_counts: dict[Peer, int] = {}
        self._error: ConfigurationError | None = None
        site.run_for_each_peer(tasks, self._follow_node)

    def check_shard_count(self) -> None:
        if self._error is not None:
            raise self._error

    def _follow_node(self, peer: Peer, tasks: TaskSet) -> None:
        read_count = partial(self._read_shard_count, peer, [])
        tasks.run_periodically(read_count, CHECK_INTERVAL_S, f"read the shard count of {peer.name}")

    async def _read_shard_count(self, peer: Peer, checked_connections: list[object]) -> None:
        """A node's count changes only with a restart, so one call per connection suffices."""
        if (connections := list(peer.list_connections())) and connections == checked_connections:
            return
        self._shard_counts.pop(peer, None)
        reply = await peer.call(READ_PLACEMENT, _UNKNOWN_REVISION, CALL_TIMEOUT_S)
        checked_connections[:] = connections
        if reply.placement is not None:
            self._shard_counts[peer] = reply.placement.shard_count
            self._compare_shard_counts()

    def _compare_shard_counts(self) -> None:
        """It takes a majority of the nodes, so that one node's wrong entry stops no gateway."""
        own_count, peers = self._site.entry.shard_count, self._site.serving_peers
        node_counts = Counter(self._shard_counts.get(peer, own_count) for peer in peers)
        for shard_count, node_count in node_counts.items():
            if shard_count != own_count and 2 * node_count > len(peers):
                self._error = ConfigurationError(
                    f"this gateway has shard_count={own_count}, but its site's nodes have {shard_count}; "
                    "start it with their entry"
                )
                self._on_mismatch()
