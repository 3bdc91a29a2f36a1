"""Keeps a process's routes to the sites' nodes current, without a change of the consortium file.

An outdated placement costs only a retry, because a node refuses what concerns a shard that it does not serve.
"""

import asyncio
from contextlib import suppress
from functools import partial
from pathlib import Path

from tenbridge.errors import TenbridgeError
from tenbridge.protocol.placement import READ_PLACEMENT, PlacementReply, SitePlacement
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.storage.placement import open_placement_file
from tenbridge.transport.network import Network, Peer, SiteClient

OWN_SITE_INTERVAL_S = 1.0
CALL_TIMEOUT_S = 1.0


class PlacementFollower:
    """Asks one node of each site in turn. The placements stay on disk, as the listed nodes may all be gone.

    A node follows only its own site, and never returns to a lower revision, because it acts on the placement.
    """

    def __init__(
        self, network: Network, directory: Path, tasks: TaskSet, *, writes_file: bool = True
    ) -> None:
        self._network = network
        self._is_node = network.identity.role == "node"
        self._file = open_placement_file(directory)
        self._poll_counts: dict[str, int] = {}
        self._change_event = asyncio.Event()
        for site, placement in (self._file.value or {}).items():
            with suppress(TenbridgeError):
                network.adopt_placement(site, placement)
        if network.identity.role != "coordinator":
            poll_own_site = partial(self._poll_site, network.identity.site)
            # The leader of shard 0 announces each change to the nodes that it lists.
            interval_s = FALLBACK_INTERVAL_S if self._is_node else OWN_SITE_INTERVAL_S
            tasks.run_periodically(poll_own_site, interval_s, "follow the site's placement")
        if not self._is_node:
            tasks.run_periodically(self._poll_other_sites, FALLBACK_INTERVAL_S, "follow the placements")
        if writes_file:
            tasks.run_periodically(
                self.save_placements, FALLBACK_INTERVAL_S, "save placements", self._change_event
            )

    async def save_placements(self) -> None:
        placements = {name: each for name, each in self._network.learned_placements.items() if each.revision}
        if placements or self._file.value:
            await self._file.save_value(placements)

    def learn_placement(self, placement: SitePlacement) -> None:
        """Take note of a placement that this node's site has committed."""
        site = self._network.get_site(self._network.identity.site)
        if placement.revision > site.placement.revision and placement.shard_count == site.entry.shard_count:
            self._adopt_placement(site, placement)

    async def poll_all_nodes(self, name: str) -> None:
        """Adopt the newest placement of the site's present nodes and of those in the consortium file.

        It is older than the known one if the site has lost all its disks.
        """
        site = self._network.get_site(name)
        names = {node.name for node in (*site.entry.nodes, *self._network.consortium.get_site(name).nodes)}
        names.discard(self._network.identity.name)
        revision = site.placement.revision
        replies = await asyncio.gather(
            *(_read_placement(self._network.get_peer(each), revision) for each in names)
        )
        newest = max(filter(None, replies), key=lambda reply: reply.revision, default=None)
        if newest is None or newest.placement is None:
            return
        if self._is_node:
            self.learn_placement(newest.placement)
        elif site.placement.revision == revision:
            self._adopt_placement(site, newest.placement)

    async def _poll_other_sites(self) -> None:
        await asyncio.gather(*map(self._poll_site, self._network.list_foreign_sites()))

    async def _poll_site(self, name: str) -> None:
        site = self._network.get_site(name)
        self._poll_counts[name] = poll_count = self._poll_counts.get(name, 0) + 1
        peers = [peer for peer in site.serving_peers if peer.is_connected] or site.serving_peers
        reply = (
            await _read_placement(peers[poll_count % len(peers)], site.placement.revision) if peers else None
        )
        if reply is None or reply.revision < site.placement.revision:
            await self.poll_all_nodes(name)
        elif reply.placement is not None and reply.revision > site.placement.revision:
            self._adopt_placement(site, reply.placement)

    def _adopt_placement(self, site: SiteClient, placement: SitePlacement) -> None:
        self._network.adopt_placement(site.entry.name, placement)
        self._change_event.set()


async def _read_placement(peer: Peer, revision: int) -> PlacementReply | None:
    with suppress(TenbridgeError):
        return await peer.call(READ_PLACEMENT, revision, CALL_TIMEOUT_S)
    return None
