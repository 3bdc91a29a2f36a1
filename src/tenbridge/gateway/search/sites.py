"""A gateway's routes to the sites."""

import asyncio
import random
from collections import defaultdict

from tenbridge.clock import read_clock
from tenbridge.config import Consortium
from tenbridge.fanout.driver import create_peer_target
from tenbridge.fanout.routing import (
    MIN_SHARD_HEDGE_DELAY_S,
    BatchCostMeter,
    Route,
    Target,
    create_hedge_policy,
)
from tenbridge.protocol.search import CostClass
from tenbridge.transport.network import Network

# Leaves a site the time for a hedge of its own.
MIN_SITE_HEDGE_DELAY_S = 2 * MIN_SHARD_HEDGE_DELAY_S
# A backup costs two more messages per batch, so it must save a stalled search at least this much.
MIN_BACKUP_GAIN_S = 0.01
DISTANCE_INTERVAL_S = 1.0
PING_CYCLE_S = 15.0
PING_STEP_COUNT = 15


class SiteRoutes:
    """The routes of one cost class."""

    def __init__(self, network: Network, consortium: Consortium, cost_class: CostClass) -> None:
        self.network = network
        self.policy = create_hedge_policy(cost_class, consortium.settings.max_hedges, MIN_SITE_HEDGE_DELAY_S)
        self.max_shard_count = max(site.shard_count for site in consortium.sites)
        self.cost_meter = BatchCostMeter()
        # The latest times at which each site left a search unanswered for long, and was seen serving one.
        self.overdue_times: dict[str, float] = {}
        self.responsive_times: dict[str, float] = {}
        # The longest time that one search has waited for each site since it became unresponsive.
        self.overdue_waits_s: dict[str, float] = {}
        # A version probe needs only shard 0, so its success says nothing about searches.
        self.probe_overdue_times: dict[str, float] = {}
        self._routes: dict[str, Route] = {}
        for site in consortium.sites:
            targets = [create_peer_target(peer) for peer in network.get_site(site.name).peers]
            self._routes[site.name] = Route(random.sample(targets, len(targets)), self.policy)
        self._targets = [target for route in self._routes.values() for target in route.targets]
        self._pinged_targets: set[Target] = set()
        self._distance_time = 0.0
        self.round_trips_s: defaultdict[str, float] = defaultdict(float)

    def get_route(self, site: str) -> Route:
        """A member that the consortium file does not list yet gets a route without targets."""
        return self._routes.get(site) or Route((), self.policy)

    def compute_backup_round_trip(self, now: float) -> float:
        """Return the round trip above which a request needs a backup.

        A hedge from here costs a second round trip. At nearer sites, both fit in about the time that the
        search takes anyway.
        """
        if now - self._distance_time >= DISTANCE_INTERVAL_S:
            self._distance_time = now
            self.round_trips_s |= {site: measure_round_trip(route) for site, route in self._routes.items()}
        return (max(self.round_trips_s.values()) + max(self.policy.min_delay_s, MIN_BACKUP_GAIN_S)) / 2

    def is_unresponsive(self, site: str) -> bool:
        return self.overdue_times.get(site, 0.0) > self.responsive_times.get(site, 0.0)

    def record_overdue_search(self, site: str, wait_s: float, now: float) -> None:
        earlier_wait_s = self.overdue_waits_s[site] if self.is_unresponsive(site) else 0.0
        self.overdue_times[site], self.overdue_waits_s[site] = now, max(wait_s, earlier_wait_s)

    def is_ignoring_probes(self, site: str) -> bool:
        """Whether the site has answered no request of any kind since one was overdue."""
        overdue_time = max(self.overdue_times.get(site, 0.0), self.probe_overdue_times.get(site, 0.0))
        return overdue_time > self.get_route(site).last_success_time

    def is_every_site_connected(self) -> bool:
        return all(
            any(target.link.is_connected for target in route.targets) for route in self._routes.values()
        )

    def connect_nodes(self) -> None:
        for target in self._targets:
            self.network.get_peer(target.name).connect()

    async def ping_nodes(self) -> None:
        """Ping each new node, and then once per `PING_CYCLE_S`, so that it has a reference for this clock.

        Without one, a hedge makes it drop its leases, just when its peers may be too slow to renew them.
        """
        for step in range(PING_STEP_COUNT):
            await asyncio.sleep(PING_CYCLE_S / PING_STEP_COUNT)
            stale_time = read_clock() - PING_CYCLE_S / 2
            for index, target in enumerate(self._targets):
                if not target.link.is_connected:
                    self._pinged_targets.discard(target)
                elif target not in self._pinged_targets or (
                    index % PING_STEP_COUNT == step and target.link.last_receive_time < stale_time
                ):
                    self._pinged_targets.add(target)
                    target.send_ping()


def measure_round_trip(route: Route) -> float:
    """Return the shortest known round trip to a site's nodes, which includes the least queueing."""
    return min(
        [target.link.round_trip_s for target in route.targets if target.link.round_trip_s], default=0.0
    )
