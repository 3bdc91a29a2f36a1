"""Decides the next placement of a site. No I/O.

A move of a replica has four steps, each of which is a revision of the placement:

1. The new node hosts the shard. It restarts with it, and copies it as a learner.
2. Once it has the documents, vectors and indexes, it replaces one voter.
3. Once all of the shard's target nodes serve it, the former node stops hosting it, and restarts without it.
4. That node deletes the files, after the shard's leader has confirmed that they are not needed.

No write depends on these decisions: each shard's log decides its voters, and step 4 asks that log. They keep
two of a shard's three replicas serving, with complete indexes, while the third is exchanged or restarts.
Every step follows from the placement and the nodes' reports alone, so any leader continues any move.
"""

from collections.abc import Iterable, Mapping
from itertools import product

from msgspec.structs import replace

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.placement.layout import place_shards
from tenbridge.protocol.configuration import Configuration
from tenbridge.protocol.placement import (
    MOVABLE_REPLICA_COUNT,
    PlacedNode,
    PlacementReport,
    ResizeRequest,
    Shards,
    SitePlacement,
)

# A resize does not wait for a node that is silent for this long. A leaving one counts as decommissioned.
MAX_RESTART_S = 30.0
# The share of a running build's vectors by which a learner may lag behind the voter that it replaces.
MAX_BUILD_LAG = 0.01


def request_resize(placement: SitePlacement, request: ResizeRequest) -> SitePlacement:
    """Add the new nodes as spares, and mark the absent ones as leaving."""
    if not placement.is_movable:
        raise ConflictError(f"replicas move only in a site with replica_count={MOVABLE_REPLICA_COUNT}")
    addresses = {node.name: node.address for node in request.nodes}
    if not len(request.nodes) == len(addresses) == len(set(addresses.values())):
        raise InvalidRequestError("nodes must have distinct names and addresses")
    active_count, max_count = (
        len(addresses) - request.spare_count,
        MOVABLE_REPLICA_COUNT * placement.shard_count,
    )
    if not MOVABLE_REPLICA_COUNT <= active_count <= max_count:
        raise InvalidRequestError(
            f"node_count={len(addresses)} minus spare_count={request.spare_count} must be between "
            f"{MOVABLE_REPLICA_COUNT} and {max_count}, with shard_count={placement.shard_count}"
        )
    nodes = [
        replace(node, address=addresses.get(node.name, node.address), is_leaving=node.name not in addresses)
        for node in placement.nodes
    ]
    nodes += [
        PlacedNode(name, address) for name, address in addresses.items() if not placement.get_node(name)
    ]
    return replace(placement, nodes=tuple(nodes), active_count=active_count)


def assign_targets(
    placement: SitePlacement, silences_s: Mapping[str, float], repair_delay_s: float, now: float
) -> SitePlacement:
    """Give `active_count` nodes that are neither leaving nor dead a target, if there are enough.

    `silences_s` has the nodes that do not answer. `now` is the Unix time.
    """
    active = [node for node in placement.nodes if node.target_shards]
    kept = [node for node in active if not node.is_leaving and silences_s.get(node.name, 0) < repair_delay_s]
    spares = [
        node
        for node in placement.nodes
        if not (node.target_shards or node.is_leaving or node.name in silences_s)
    ]
    targets = {node.name: node.target_shards for node in active}
    if len(active) == placement.active_count or len(kept) + len(spares) < placement.active_count:
        replaced = [node for node in active if node not in kept]
        replaced = sorted(replaced, key=lambda node: node.name not in silences_s)[: len(spares)]
        targets |= {node.name: () for node in replaced}
        targets |= _match_slots([node.target_shards for node in replaced], spares)
    else:
        slots = place_shards(placement.shard_count, MOVABLE_REPLICA_COUNT, placement.active_count)
        targets = _match_slots(slots, [*kept, *spares])
    nodes = tuple(replace(node, target_shards=targets.get(node.name, ())) for node in placement.nodes)
    if nodes == placement.nodes:
        return placement
    move_count = sum(len(set(node.target_shards).difference(node.shards)) for node in nodes)
    return replace(placement, nodes=nodes, move_count=move_count, start_time=now)


def _match_slots(slots: Iterable[Shards], nodes: list[PlacedNode]) -> dict[str, Shards]:
    """Give each slot to a node, greedily, so that few replicas are copied."""
    targets: dict[str, Shards] = {}
    assigned_indexes = set()
    pairs = product(enumerate(slots), nodes)
    for (index, slot), node in sorted(pairs, key=lambda pair: -len({*pair[0][1]} & {*pair[1].hosted_shards})):
        if index not in assigned_indexes and node.name not in targets:
            targets[node.name] = slot
            assigned_indexes.add(index)
    return targets


def list_settled_voters(configuration: Configuration) -> frozenset[str] | None:
    """Return the voters that a shard's leader reports, or None while its log is changing them.

    A former member votes until its successor does. That state lasts if the successor has died.
    """
    is_settled = not configuration.staging and len(configuration.voters) <= len(configuration.members)
    return frozenset(configuration.voters) if is_settled else None


def plan_step(
    placement: SitePlacement, reports: Mapping[str, PlacementReport], silences_s: Mapping[str, float]
) -> SitePlacement:
    """Return the placement after all steps that are safe now. `reports` has the nodes that answer."""
    if any(report.revision != placement.revision for report in reports.values()):
        return placement
    planner = _StepPlanner(placement, reports, silences_s)
    for shard in range(placement.shard_count):
        planner.exchange_voter(shard)
    for node in placement.nodes:
        planner.change_hosted_shards(node.name)
    if planner.is_stuck():
        planner.force_restart()
    for node in placement.nodes:
        planner.finish_restart(node)
        planner.release_node(node.name)
    unwiped_nodes = tuple(dict.fromkeys([*placement.unwiped_nodes, *planner.unwiped_names]))
    return replace(placement, nodes=tuple(planner.nodes.values()), unwiped_nodes=unwiped_nodes)


class _StepPlanner:
    def __init__(
        self,
        placement: SitePlacement,
        reports: Mapping[str, PlacementReport],
        silences_s: Mapping[str, float],
    ) -> None:
        self.nodes = {node.name: node for node in placement.nodes}
        self.unwiped_names: list[str] = []
        self._placement = placement
        self._silences_s = silences_s
        # A process that has other shards open is about to restart.
        self._reports = {
            name: report
            for name, report in reports.items()
            if report.replicas.keys() == set(placement.get_hosted_shards(name))
        }
        self._answering_names = reports.keys()
        self._log_voters = {
            shard: replica.voters
            for report in reports.values()
            for shard, replica in report.replicas.items()
            if replica.voters is not None
        }
        # A node forgets its receipt when it restarts. While a node with data is absent, no erasure ends.
        self._awaits_erasure = any(report.is_erasing for report in reports.values()) and not any(
            node.may_store_data and self._is_absent(node) for node in placement.nodes
        )
        # The shards of which this step takes a replica out of service.
        self._disturbed_shards: set[int] = set()

    def exchange_voter(self, shard: int) -> None:
        voters = self._placement.list_voters(shard)
        serving_names = self._list_serving_voters(shard)
        outgoing_names = [
            name
            for name in voters
            if shard not in self.nodes[name].target_shards and serving_names >= set(voters) - {name}
        ]
        # Otherwise the site could report the building version as ready, and then be unable to serve it.
        needs_build = any(self._reports[name].replicas[shard].is_built for name in serving_names)
        incoming_names = [
            name
            for name in self._placement.list_learners(shard)
            if shard in self.nodes[name].target_shards
            and self._is_ready(name, shard)
            and (self._reports[name].replicas[shard].is_built or not needs_build)
        ]
        if outgoing_names and incoming_names:
            # The leader goes last, so that leadership moves once.
            name = min(outgoing_names, key=lambda name: self._is_leader(name, shard))
            if self._discards_build_progress(shard, name, incoming_names[0]):
                return
            self._update_node(name, shards=_sort(set(self.nodes[name].shards) - {shard}))
            self._update_node(incoming_names[0], shards=_sort({*self.nodes[incoming_names[0]].shards, shard}))
            self._disturbed_shards.add(shard)

    def _discards_build_progress(self, shard: int, voter_name: str, learner_name: str) -> bool:
        """A voter that does not serve is replaced at once."""
        if not self._is_ready(voter_name, shard):
            return False
        voter, learner = (self._reports[name].replicas[shard] for name in (voter_name, learner_name))
        return 0 < learner.fraction < voter.fraction - MAX_BUILD_LAG

    def change_hosted_shards(self, name: str) -> None:
        """A restart rebuilds the segments, so one adds all new shards, and one drops all former ones."""
        node = self.nodes[name]
        surplus_shards = set(node.hosted_shards).difference(node.target_shards)
        if name not in self._answering_names:
            # A node that is merely slow would restart at once.
            if not node.shards:
                self._update_node(name, hosted_shards=self._omit_moved_shards(node))
        elif not self._can_restart(node, ignored_names=set()):
            return
        elif self._can_add_shards(node):
            self._restart_node(node, _sort({*self._omit_moved_shards(node), *node.target_shards}))
        elif surplus_shards and node.shards == node.target_shards == self._omit_moved_shards(node):
            self._restart_node(node, node.target_shards)

    def is_stuck(self) -> bool:
        """Return whether this step has changed nothing, and no node is copying a shard."""
        return tuple(self.nodes.values()) == self._placement.nodes and not any(
            node.name in self._answering_names
            and {*node.hosted_shards} & {*node.target_shards} - {*node.shards}
            for node in self._placement.nodes
        )

    def force_restart(self) -> None:
        """Without a spare, each node that is to take a dead node's shard may share another shard with it.

        Those shards then pause for one restart, because nothing else can restore their third replica.
        """
        dead_names = {
            node.name for node in self._placement.nodes if self._is_absent(node) and not node.target_shards
        }
        for node in self._placement.nodes:
            if self._can_add_shards(node) and self._can_restart(node, dead_names):
                self._restart_node(node, _sort({*node.hosted_shards, *node.target_shards}))
                return

    def finish_restart(self, node: PlacedNode) -> None:
        report = self._reports.get(node.name)
        is_clean = report is not None and not report.has_leftover_files
        is_finished = is_clean and all(self._is_ready(node.name, shard) for shard in node.shards)
        if self.nodes[node.name] == node and (is_finished or self._is_absent(node)):
            self._update_node(node.name, is_restarting=False)

    def release_node(self, name: str) -> None:
        node, report = self.nodes[name], self._reports.get(name)
        if node.hosted_shards or node.target_shards or self._placement.get_hosted_shards(name):
            return
        if report is not None:
            self._update_node(name, may_store_data=report.has_leftover_files)
        if node.is_leaving and (not self.nodes[name].may_store_data or self._is_decommissioned(node)):
            if self.nodes[name].may_store_data:
                self.unwiped_names.append(name)
            del self.nodes[name]

    def _is_decommissioned(self, node: PlacedNode) -> bool:
        return node.is_leaving and self._is_absent(node)

    def _is_absent(self, node: PlacedNode) -> bool:
        return self._silences_s.get(node.name, 0) >= MAX_RESTART_S

    def _can_add_shards(self, node: PlacedNode) -> bool:
        report = self._reports.get(node.name)
        is_clean = report is not None and not report.has_leftover_files
        return is_clean and not set(node.target_shards).issubset(node.hosted_shards)

    def _can_restart(self, node: PlacedNode, ignored_names: set[str]) -> bool:
        report = self._reports.get(node.name)
        return (
            report is not None
            and report.activity is None
            and not (self._awaits_erasure and node.hosted_shards)
            and self._disturbed_shards.isdisjoint(node.hosted_shards)
            and not (node.shards and not ignored_names and self._is_other_voter_restarting(node))
            and all(
                self._list_serving_voters(shard) | ignored_names | {node.name}
                >= set(self._placement.list_voters(shard))
                for shard in node.shards
            )
        )

    def _is_other_voter_restarting(self, node: PlacedNode) -> bool:
        """At its peak load, a site has the capacity to do without one node, but not one of each shard."""
        return any(
            other.is_restarting
            and other.name != node.name
            and not all(
                other == self._placement.get_node(other.name) and self._is_ready(other.name, shard)
                for shard in other.shards
            )
            for other in self.nodes.values()
        )

    def _restart_node(self, node: PlacedNode, hosted_shards: Shards) -> None:
        self._update_node(node.name, hosted_shards=hosted_shards, may_store_data=True, is_restarting=True)
        self._disturbed_shards.update(node.shards)

    def _omit_moved_shards(self, node: PlacedNode) -> Shards:
        """Return the hosted shards, without those that all of their target nodes serve instead."""

        def is_moved(shard: int) -> bool:
            target_names = {each.name for each in self._placement.nodes if shard in each.target_shards}
            return node.name not in target_names and self._list_serving_voters(shard) == target_names

        return tuple(shard for shard in node.hosted_shards if not is_moved(shard))

    def _list_serving_voters(self, shard: int) -> set[str]:
        names = self._log_voters.get(shard, frozenset()).intersection(self._placement.list_voters(shard))
        return {name for name in names if self._is_ready(name, shard)}

    def _is_ready(self, name: str, shard: int) -> bool:
        return name in self._reports and self._reports[name].replicas[shard].stage == "ready"

    def _is_leader(self, name: str, shard: int) -> bool:
        return name in self._reports and self._reports[name].replicas[shard].voters is not None

    def _update_node(self, name: str, **changes: object) -> None:
        self.nodes[name] = replace(self.nodes[name], **changes)


def _sort(shards: Iterable[int]) -> Shards:
    return tuple(sorted(shards))
