"""The leader of shard 0 commits the steps of `placement/planning.py`, and an administrator's resize."""

import asyncio
import logging
import time

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.config import CoordinatorEntry, NodeEntry
from tenbridge.errors import ConflictError, InvalidRequestError, UnavailableError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.placement.following import PlacementFollower
from tenbridge.placement.planning import assign_targets, plan_step, request_resize
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.placement import (
    ANNOUNCE_PLACEMENT,
    CONFIRM_WIPED_NODE,
    READ_PLACEMENT_REPORT,
    RESIZE_SITE,
    RESIZE_SITE_ONCE,
    KeyedResize,
    ResizeRequest,
    SitePlacement,
)
from tenbridge.service import TaskSet
from tenbridge.storage.commands import RestoreKeysCommand, SetPlacementCommand
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

STEP_INTERVAL_S = 0.5
IDLE_INTERVAL_S = 1.0
REPORT_TIMEOUT_S = 1.0
COMMIT_TIMEOUT_S = 5.0


class PlacementController:
    def __init__(
        self, network: Network, follower: PlacementFollower, shards: LocalShards, tasks: TaskSet
    ) -> None:
        self._network = network
        self._site = network.get_site(network.identity.site)
        self._follower = follower
        self._shards = shards
        self._repair_delay_s = network.consortium.settings.repair_delay_s
        # When each silent node first failed to answer. Followers track it too, for the next election.
        self._silence_start_times: dict[str, float] = {}
        network.register(RESIZE_SITE, self._resize_site)
        network.register(RESIZE_SITE_ONCE, self._resize_site_once)
        network.register(CONFIRM_WIPED_NODE, self._confirm_wiped_node)
        if 0 in shards.replicas:
            tasks.run_periodically(self._advance_moves, self._get_interval, "move replicas")

    def _has_work(self) -> bool:
        placement = self._site.placement
        return placement.is_movable and (placement.is_moving or len(placement.nodes) > placement.active_count)

    def _get_interval(self) -> float:
        return STEP_INTERVAL_S if self._site.placement.is_moving else IDLE_INTERVAL_S

    async def _advance_moves(self) -> None:
        replica = self._shards.get_replica(0)
        if not (replica.log.is_leader or replica.log.is_caught_up) or not self._has_work():
            self._silence_start_times = {}
            return
        placement = self._site.placement
        reports = await self._site.call_all(READ_PLACEMENT_REPORT, Empty(), REPORT_TIMEOUT_S)
        now = read_clock()
        self._silence_start_times = {
            node.name: self._silence_start_times.get(node.name, now)
            for node in placement.nodes
            if node.name not in reports
        }
        if not replica.log.is_leader:
            return
        if any(report.revision != placement.revision for report in reports.values()):
            self._announce_placement()
        if any(report.revision > placement.revision for report in reports.values()):
            await self._follower.poll_all_nodes(self._site.entry.name)
        elif replica.record is not None and not self._shards.policy.closed_reason:
            silences_s = {name: now - start_time for name, start_time in self._silence_start_times.items()}
            assigned = assign_targets(placement, silences_s, self._repair_delay_s, time.time())
            planned = plan_step(assigned, reports, silences_s)
            if replica.state.store.feature_level < 2:
                planned = replace(planned, unwiped_nodes=placement.unwiped_nodes)
            if planned != placement:
                await self._commit_placement(replica, planned)

    async def _resize_site(self, caller: Identity, request: ResizeRequest) -> SitePlacement:
        return await self._apply_resize(await self._confirm_leader(), request)

    async def _resize_site_once(self, caller: Identity, request: KeyedResize) -> SitePlacement:
        """The key is stored before any final answer. Until then, a duplicate requests the same placement."""
        replica = await self._confirm_leader()
        if replica.state.is_key_applied(request.key):
            if request_resize(self._site.placement, request.resize) != self._site.placement:
                raise ConflictError(
                    "the resize with this Idempotency-Key was refused, cancelled or followed by another; "
                    "send a new key to apply it now"
                )
            return self._site.placement
        try:
            placement = await self._apply_resize(replica, request.resize)
        except (ConflictError, InvalidRequestError):
            await replica.commit_command(RestoreKeysCommand([request.key]))
            raise
        await replica.commit_command(RestoreKeysCommand([request.key]))
        return placement

    async def _confirm_wiped_node(self, caller: Identity, name: str) -> SitePlacement:
        replica = await self._confirm_leader()
        if name in (placement := self._site.placement).unwiped_nodes:
            unwiped_nodes = tuple(each for each in placement.unwiped_nodes if each != name)
            await self._commit_placement(replica, replace(placement, unwiped_nodes=unwiped_nodes))
        elif placement.get_node(name) is not None:
            raise ConflictError(
                f"name={name!r} is a node of the site; start it, or first remove it by a resize"
            )
        return self._site.placement

    async def _confirm_leader(self) -> ShardReplica:
        replica = self._shards.get_replica(0)
        replica.require_leadership()
        await replica.log.confirm_read()
        if (stored := replica.state.control.placement) is not None:
            self._follower.learn_placement(stored)
        return replica

    async def _apply_resize(self, replica: ShardReplica, request: ResizeRequest) -> SitePlacement:
        if reason := self._shards.policy.closed_reason:
            raise ConflictError(f"no replicas move until `tenbridge policy reopen`, because {reason}")
        self._check_nodes(request)
        if (requested := request_resize(self._site.placement, request)) != self._site.placement:
            await self._commit_placement(replica, requested)
        return self._site.placement

    def _check_nodes(self, request: ResizeRequest) -> None:
        consortium, site = self._network.consortium, self._site.entry
        other_sites = [each for each in consortium.sites if each.name != site.name]
        others: list[CoordinatorEntry | NodeEntry] = [
            *consortium.coordinators,
            *(node for each in other_sites for node in each.nodes),
        ]
        addresses = {node.name: node.address for node in (*consortium.get_site(site.name).nodes, *site.nodes)}
        for node in request.nodes:
            if any(node.name == other.name or node.address == other.address for other in others):
                raise ConflictError(
                    f"another organisation uses name={node.name!r} or address={node.address!r}"
                )
            if addresses.get(node.name, node.address) != node.address:
                raise ConflictError(
                    f"name={node.name!r} has address={addresses[node.name]!r}, not {node.address!r}; "
                    "give the new host a new name, or use `tenbridge provision replace` and reload the nodes"
                )

    async def _commit_placement(self, replica: ShardReplica, placement: SitePlacement) -> None:
        """The time keeps the revision above those that a loss of shard 0 has taken with it."""
        replica.require_recorded_losses()
        base_revision = placement.revision
        placement = replace(placement, revision=max(base_revision + 1, time.time_ns() // 1_000_000))
        async with asyncio.timeout(COMMIT_TIMEOUT_S):
            await replica.commit_command(SetPlacementCommand(placement, base_revision))
        if (stored := replica.state.control.placement) is not None:
            self._follower.learn_placement(stored)
        if stored != placement:
            raise UnavailableError(f"the placement has changed since revision={base_revision}")
        logger.info("placement: %s", placement)
        self._announce_placement()

    def _announce_placement(self) -> None:
        for peer in self._site.peers:
            peer.notify(ANNOUNCE_PLACEMENT, self._site.placement)
