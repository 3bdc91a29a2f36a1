"""A model of a site, whose nodes restart, copy, die and return at random."""

import random

import pytest

from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.placement.layout import place_shards
from tenbridge.placement.planning import assign_targets, plan_step, request_resize
from tenbridge.protocol.placement import (
    NodeAddress,
    PlacementReport,
    ReplicaReport,
    ResizeRequest,
    create_placement,
)

SHARD_COUNT = 8
REPAIR_DELAY_S = 40
MAX_STEP_COUNT = 1_000


def create_entry(node_count, spare_count=0, replica_count=3):
    layout = place_shards(SHARD_COUNT, replica_count, node_count) + ((),) * spare_count
    nodes = [
        NodeEntry(name=f"n{index}", address=f"h:{index}", shards=each) for index, each in enumerate(layout)
    ]
    return SiteEntry(name="a", ca_certificate="", shard_count=SHARD_COUNT, nodes=tuple(nodes))


def create_request(indexes, spare_count=0):
    return ResizeRequest([NodeAddress(f"n{index}", f"h:{index}") for index in indexes], spare_count)


class SiteModel:
    """One step is one second. Each part of the site follows the placement after a random delay."""

    def __init__(self, seed, node_count, spare_count=0):
        self.random = random.Random(seed)
        self.placement = create_placement(create_entry(node_count, spare_count))
        self.opened = {node.name: set(node.shards) for node in self.placement.nodes}
        self.ready = {name: set(shards) for name, shards in self.opened.items()}
        self.voters = {shard: set(self.placement.list_voters(shard)) for shard in range(SHARD_COUNT)}
        self.leftover_names = set()
        self.death_times = {}
        self.time = self.restart_count = self.copy_count = 0
        self.min_serving_count = 3
        self.is_built = lambda name: True

    def list_serving_nodes(self, shard):
        return {
            name for name in self.voters[shard] if shard in self.ready[name] and name not in self.death_times
        }

    def create_reports(self):
        def describe_replica(name, shard):
            stage = "ready" if shard in self.ready[name] else "vectors"
            return ReplicaReport(stage, 0.5, self.is_built(name), self.report_voters(name, shard))

        return {
            node.name: PlacementReport(
                self.placement.revision,
                {shard: describe_replica(node.name, shard) for shard in self.opened[node.name]},
                node.name in self.leftover_names,
            )
            for node in self.placement.nodes
            if node.name not in self.death_times
        }

    def advance_node(self, node):
        opened, ready = self.opened.setdefault(node.name, set()), self.ready.setdefault(node.name, set())
        if node.name in self.death_times or self.random.random() < 0.6:
            return
        if opened != set(node.hosted_shards):
            if dropped_shards := opened.difference(node.hosted_shards):
                assert all(node.name not in self.voters[shard] for shard in dropped_shards)
                self.leftover_names.add(node.name)
            self.restart_count += 1
            self.copy_count += len(set(node.hosted_shards) - opened)
            self.opened[node.name], self.ready[node.name] = set(node.hosted_shards), set()
        else:
            self.leftover_names.discard(node.name)
            ready.update(shard for shard in sorted(opened) if self.random.random() < 0.5)

    def change_voters(self, shard):
        members = set(self.placement.list_voters(shard))
        if self.random.random() < 0.4 and (members - self.voters[shard]).isdisjoint(self.death_times):
            self.voters[shard] = members

    def report_voters(self, name, shard):
        is_leader = name == min(self.list_serving_nodes(shard), default=None)
        return frozenset(self.voters[shard].difference(self.death_times)) if is_leader else None

    def run_step(self):
        self.time += 1
        for node in self.placement.nodes:
            self.advance_node(node)
        for shard in self.voters:
            self.change_voters(shard)
            self.min_serving_count = min(self.min_serving_count, len(self.list_serving_nodes(shard)))
        silences_s = {name: self.time - time for name, time in self.death_times.items()}
        assigned = assign_targets(self.placement, silences_s, REPAIR_DELAY_S, self.time)
        self.placement = plan_step(assigned, self.create_reports(), silences_s)
        assert self.placement.is_movable

    def run_steps(self, step_count):
        for _ in range(step_count):
            self.run_step()

    def finish_moves(self):
        for _ in range(MAX_STEP_COUNT):
            self.run_step()
            if not self.placement.is_moving and all(
                len(self.list_serving_nodes(each)) == 3 for each in self.voters
            ):
                return {node.name: node.shards for node in self.placement.nodes}
        pytest.fail(f"the moves did not end: {self.placement}")

    def resize(self, indexes, spare_count=0):
        self.placement = request_resize(self.placement, create_request(indexes, spare_count))
