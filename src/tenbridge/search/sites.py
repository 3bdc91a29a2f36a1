"""A gateway's routes to the sites."""

import asyncio
import zlib
from collections.abc import Callable
from dataclasses import replace

from tenbridge.clock import read_clock
from tenbridge.config import Consortium, SiteEntry
from tenbridge.protocol.search import SearchOptions
from tenbridge.search.driver import create_peer_target
from tenbridge.search.hedging import AttemptKind
from tenbridge.search.reply_pacing import ReplyPacer
from tenbridge.search.routing import Route, Target, create_hedge_policy
from tenbridge.search.shard_groups import GroupedSite, find_shard_groups
from tenbridge.transport.network import Network, Peer

MIN_SITE_HEDGE_DELAY_S = 0.02
MIN_ROW_HEDGE_DELAY_S = 0.01
# With less, a burst on a large site uses up the budget that stalls need (journal/site-profile.md).
MIN_GROUP_HEDGE_DELAY_S = 0.025
# With 1% of the nodes paused, one batch in 20,000 finds more of 40 sites late than this.
MIN_LATE_SITE_COUNT, LATE_SITE_SHARE = 4, 0.1
# A first attempt and two hedges. More connections to every foreign site would gain nothing.
FOREIGN_ENTRY_NODE_COUNT = 3
# A busy gateway moves to the next node with every batch. A quiet one stays, and so meets fewer pauses.
QUERIES_PER_ROTATION = 16
# Where every node hosts every shard, all gateways use the first node, whose caches then stay warm, until it
# is this busy. They return to it when the load, divided among the nodes, would leave it well below that.
SPREAD_UTILIZATION = 0.7
CONCENTRATE_UTILIZATION = 0.55
PING_CYCLE_S = 15.0
PING_STEP_COUNT = 15


class SiteRoutes:
    """The routes of one kind of search. Exact searches have their own, because they are much slower."""

    def __init__(
        self,
        network: Network,
        consortium: Consortium,
        options: SearchOptions,
        count_attempt: Callable[[AttemptKind], None] = lambda kind: None,
    ) -> None:
        self.policy = create_hedge_policy(
            consortium.settings.max_hedges,
            MIN_SITE_HEDGE_DELAY_S,
            options.exact,
            max(MIN_LATE_SITE_COUNT, LATE_SITE_SHARE * len(consortium.sites)),
        )
        self.pacer = ReplyPacer(network.paced_reader)
        self.peers: dict[str, Peer | GroupedSite] = {}
        # The latest time at which each site left a batch unanswered for long.
        self.overdue_times: dict[str, float] = {}
        self._routes: dict[str, Route] = {}
        self._mirrored_sites: set[str] = set()
        self._pinged_targets: set[Target] = set()
        gateway = network.identity
        self._query_count = zlib.crc32(gateway.name.encode())
        for site in consortium.sites:
            peers = network.get_site(site.name).peers
            if all(len(node.shards) == site.shard_count for node in site.nodes):
                self._mirrored_sites.add(site.name)
                spread = 1
            else:
                offset = zlib.crc32(f"{gateway.name}/{site.name}".encode()) % len(peers)
                peers = peers[offset:] + peers[:offset]
                spread = (
                    len(peers) if site.name == gateway.site else min(len(peers), FOREIGN_ENTRY_NODE_COUNT)
                )
            self._routes[site.name] = Route([create_peer_target(peer) for peer in peers], self.policy, spread)
            self.peers.update((peer.name, peer) for peer in peers)
        self.row_policy = create_hedge_policy(consortium.settings.max_hedges, MIN_ROW_HEDGE_DELAY_S, False)
        own_site = consortium.get_site(gateway.site)
        # For reads of the own site's documents, by shard. They share what searches know of silent nodes.
        self.row_routes: list[Route] = []
        for shard in range(own_site.shard_count):
            names = {node.name for node in own_site.get_replica_nodes(shard)}
            targets = [target for target in self._routes[gateway.site].targets if target.name in names]
            self.row_routes.append(Route(targets, self.row_policy))
        self._entry_routes = list(self._routes.values())
        if not options.exact:
            self._add_group_route(network, own_site, count_attempt)

    def _add_group_route(
        self, network: Network, site: SiteEntry, count_attempt: Callable[[AttemptKind], None]
    ) -> None:
        """The groups have their own hedges, so an entry node is asked only after a failure or a long wait."""
        if not (names := find_shard_groups(site)):
            return
        targets = {target.name: target for target in self._routes[site.name].targets}
        groups = [[targets[name] for name in group] for group in names]
        peers = {name: network.get_peer(name) for name in targets}
        policy = replace(self.policy, min_delay_s=MIN_GROUP_HEDGE_DELAY_S)
        grouped = GroupedSite(site, groups, peers, policy, count_attempt)
        self.peers[grouped.name] = grouped
        # The lists are shared, so that reads follow the searches' ranking of the nodes.
        for row_route in self.row_routes:
            row_route.targets = next(
                each.targets for each in grouped.routes if row_route.targets[0] in each.targets
            )
        self._routes[site.name] = Route(
            [grouped.target, *targets.values()],
            replace(policy, min_delay_s=policy.failover_silence_s),
        )

    def get_route(self, site: str) -> Route:
        """A member that the consortium file does not list yet gets a route without targets."""
        return self._routes.get(site) or Route((), self.policy)

    def advance_rotation(self, query_count: int) -> int:
        self._query_count += min(query_count, QUERIES_PER_ROTATION)
        return self._query_count // QUERIES_PER_ROTATION

    def record_utilization(self, site: str, utilization: float) -> None:
        if site in self._mirrored_sites:
            route = self._routes[site]
            if utilization > SPREAD_UTILIZATION:
                route.spread = len(route.targets)
            elif utilization * route.spread < CONCENTRATE_UTILIZATION:
                route.spread = 1

    def get_longest_round_trip_s(self) -> float:
        return max([route.targets[0].link.round_trip_s for route in self._routes.values()])

    def is_unresponsive(self, site: str) -> bool:
        return self.overdue_times.get(site, 0.0) > self.get_route(site).last_success_time

    def connect_entry_nodes(self) -> None:
        for target in self._list_entry_targets():
            self.peers[target.name].connect()

    async def ping_entry_nodes(self) -> None:
        """Ping each new entry node, and then once per `PING_CYCLE_S`, so it has a reference for this clock.

        Without one, a hedge makes it drop its leases, just when its peers may be too slow to renew them.
        """
        targets = self._list_entry_targets()
        for step in range(PING_STEP_COUNT):
            await asyncio.sleep(PING_CYCLE_S / PING_STEP_COUNT)
            stale_time = read_clock() - PING_CYCLE_S / 2
            for index, target in enumerate(targets):
                if not target.link.is_connected:
                    self._pinged_targets.discard(target)
                elif target not in self._pinged_targets or (
                    index % PING_STEP_COUNT == step and target.link.last_receive_time < stale_time
                ):
                    self._pinged_targets.add(target)
                    target.send_ping()

    def _list_entry_targets(self) -> list[Target]:
        return [
            target
            for route in self._entry_routes
            for target in route.targets[: max(route.spread, FOREIGN_ENTRY_NODE_COUNT)]
        ]

    def is_every_site_connected(self) -> bool:
        return all(
            any(target.link.is_connected for target in route.targets) for route in self._routes.values()
        )
