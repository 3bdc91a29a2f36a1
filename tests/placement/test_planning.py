"""The planner against a model of a site, whose nodes restart, copy, die and return at random."""

import random

import pytest
from msgspec.structs import replace

from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.placement.layout import place_shards
from tenbridge.placement.planning import assign_targets, plan_step, request_resize
from tenbridge.placement.progress import describe_placement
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
            is_leader = name == min(self.list_serving_nodes(shard), default=None)
            stage = "ready" if shard in self.ready[name] else "vectors"
            voters = frozenset(self.voters[shard].difference(self.death_times)) if is_leader else None
            return ReplicaReport(stage, 0.5, self.is_built(name), voters)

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

    def run_step(self):
        self.time += 1
        for node in self.placement.nodes:
            self.advance_node(node)
        for shard in self.voters:
            members = set(self.placement.list_voters(shard))
            if self.random.random() < 0.4 and (members - self.voters[shard]).isdisjoint(self.death_times):
                self.voters[shard] = members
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


@pytest.mark.parametrize("seed", range(3))
def test_doubling_and_halving_copy_half_of_the_replicas(seed):
    site = SiteModel(seed, 3)
    for node_count, restart_count in ((6, 6), (12, 12), (6, 12), (3, 6)):
        site.copy_count = site.restart_count = 0
        site.resize(range(node_count))
        assert tuple(site.finish_moves().values()) == place_shards(SHARD_COUNT, 3, node_count)
        assert (site.copy_count, site.restart_count) == (12, restart_count)
    assert site.min_serving_count == 2


@pytest.mark.parametrize("seed", range(30))
def test_resizes_that_interrupt_each_other_keep_two_replicas_serving(seed):
    site = SiteModel(seed, 3 + seed % 5)
    for _ in range(4):
        site.run_steps(site.random.randrange(40))
        spare_count = site.random.randrange(2)
        indexes = site.random.sample(range(14), site.random.randint(3, 12) + spare_count)
        site.resize(indexes, spare_count)
    shards = site.finish_moves()
    assert shards.keys() == {f"n{index}" for index in indexes}
    assert sorted(filter(None, shards.values())) == sorted(
        place_shards(SHARD_COUNT, 3, len(indexes) - spare_count)
    )
    assert site.min_serving_count >= 2


@pytest.mark.parametrize("seed", range(10))
def test_spare_takes_over_from_a_dead_node_which_returns_as_a_spare(seed):
    site = SiteModel(seed, 3 + seed, spare_count=1)
    initial, spare = site.placement, site.placement.nodes[-1].name
    site.death_times["n1"] = 0
    site.run_steps(REPAIR_DELAY_S - 1)
    assert site.placement == initial
    assert site.finish_moves()[spare] == initial.get_node("n1").shards
    assert (site.restart_count, site.min_serving_count) == (1, 2)
    assert site.placement.get_node("n1").may_store_data

    del site.death_times["n1"]
    site.run_steps(50)
    assert site.finish_moves()["n1"] == ()
    assert not site.placement.get_node("n1").may_store_data


@pytest.mark.parametrize("seed", range(20))
def test_resize_ends_although_any_node_dies_at_any_step(seed):
    site = SiteModel(seed, 3)
    site.resize(range(7), spare_count=1)
    site.run_steps(site.random.randrange(30))
    site.death_times[name := f"n{seed % 6}"] = site.time
    site.run_steps(REPAIR_DELAY_S)
    assert site.finish_moves()[name] == ()


@pytest.mark.parametrize("node_count", [4, 5, 6])
def test_dead_node_is_removed_without_a_spare(node_count):
    site = SiteModel(0, node_count)
    site.death_times["n1"] = 0
    site.resize(set(range(node_count)) - {1})
    assert "n1" not in site.finish_moves()


def test_replica_votes_only_with_a_building_version_that_the_others_have():
    site = SiteModel(0, 3)
    site.is_built = lambda name: name in ("n0", "n1", "n2")
    site.resize(range(6))
    site.run_steps(100)
    assert all(voters == {"n0", "n1", "n2"} for voters in site.voters.values())
    site.is_built = lambda name: False
    assert site.finish_moves()["n3"] == (1, 3, 5, 7)


@pytest.mark.parametrize("activity", [{"activity": "training"}, {"is_erasing": True}])
def test_busy_node_does_not_restart(activity):
    site = SiteModel(0, 6)
    create_reports = site.create_reports
    site.create_reports = lambda: {name: replace(each, **activity) for name, each in create_reports().items()}
    site.resize(range(3))
    site.run_steps(50)
    assert site.restart_count == 0
    site.create_reports = create_reports
    assert len(site.finish_moves()) == 3


def test_no_step_is_planned_until_every_answering_node_has_the_placement():
    site = SiteModel(0, 3, spare_count=3)
    placement = assign_targets(request_resize(site.placement, create_request(range(6))), {}, 1, 0)
    reports = site.create_reports()
    assert plan_step(placement, reports, {}) != placement
    assert plan_step(replace(placement, revision=1), reports, {}).nodes == placement.nodes


def test_progress_names_what_a_resize_awaits_and_extrapolates_its_rate():
    site = SiteModel(0, 3, spare_count=3)
    site.resize(range(6))
    site.death_times["n5"] = 0
    status = describe_placement(site.placement, site.create_reports(), False, 0)
    assert (status.fraction, status.estimated_remaining_s, status.blockers) == (
        0,
        None,
        ["n5 does not answer"],
    )

    site.death_times.clear()
    site.run_steps(5)
    status = describe_placement(site.placement, site.create_reports(), False, site.placement.start_time + 10)
    assert 0 < status.fraction < 1
    assert status.estimated_remaining_s == pytest.approx(10 / status.fraction - 10)


@pytest.mark.parametrize(
    "request_",
    [
        create_request(range(2)),
        create_request(range(25)),
        create_request([0, 1, 2, 2]),
        create_request(range(4), 2),
    ],
)
def test_invalid_resize_is_refused(request_):
    with pytest.raises(InvalidRequestError):
        request_resize(create_placement(create_entry(3)), request_)


def test_site_with_two_replicas_cannot_be_resized():
    with pytest.raises(ConflictError, match="replica_count=3"):
        request_resize(create_placement(create_entry(2, replica_count=2)), create_request(range(4)))
