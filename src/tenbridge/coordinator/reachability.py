"""Makes a leader resign if it is cut off from a site that a standby reaches."""

import asyncio

from tenbridge.coordinator.service import CoordinatorService
from tenbridge.protocol.forwarding import PING_NODE
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.overview import LIST_REACHABLE_SITES
from tenbridge.service import TaskSet

CHECK_INTERVAL_S = 2.0
SITE_TIMEOUT_S = 3.0
RESIGNATION_CHECK_COUNT = 3


class ReachabilityMonitor:
    def __init__(self, service: CoordinatorService, tasks: TaskSet) -> None:
        self._service = service
        self._context = service.context
        self._failed_check_count = 0
        self._context.network.register(LIST_REACHABLE_SITES, self._handle_request)
        if self._context.has_standby:
            tasks.run_periodically(self._check_reachability, CHECK_INTERVAL_S, "compare reachable sites")

    async def _handle_request(self, caller: Identity, request: Empty) -> frozenset[str]:
        """A standby that does not see the caller's lease in the registry could not take over."""
        return await self._ping_sites() if self._service.election.leader == caller.name else frozenset()

    async def _ping_sites(self) -> frozenset[str]:
        sites, network = self._context.sites, self._context.network
        pings = [network.get_site(site).call_any(PING_NODE, Empty(), SITE_TIMEOUT_S) for site in sites]
        replies = await asyncio.gather(*pings, return_exceptions=True)
        return frozenset(site for site, reply in zip(sites, replies, strict=True) if isinstance(reply, Empty))

    async def _check_reachability(self) -> None:
        leader = self._service.leader
        reports = leader.rollout.state.reports.values() if leader else ()
        reaches_all_sites = sum(report.is_reachable for report in reports) == len(self._context.sites)
        if leader is None or reaches_all_sites or not await self._has_better_standby():
            self._failed_check_count = 0
            return
        self._failed_check_count += 1
        # A running round drops an unreachable site by itself, and would fail at a takeover.
        if self._failed_check_count >= RESIGNATION_CHECK_COUNT and leader.rounds.get_running_round() is None:
            leader.has_better_standby = True

    async def _has_better_standby(self) -> bool:
        context = self._context
        requests = [
            context.network.get_peer(each.name).call(LIST_REACHABLE_SITES, Empty(), 2 * SITE_TIMEOUT_S)
            for each in context.consortium.coordinators
            if each.name != context.name
        ]
        own_sites, replies = await asyncio.gather(
            self._ping_sites(), asyncio.gather(*requests, return_exceptions=True)
        )
        return any(isinstance(sites, frozenset) and sites > own_sites for sites in replies)
