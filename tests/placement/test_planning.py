"""The planner against a model of a site, whose nodes restart, copy, die and return at random."""

import pytest
from msgspec.structs import replace

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.placement.layout import place_shards
from tenbridge.placement.planning import assign_targets, plan_step, request_resize
from tenbridge.placement.progress import describe_placement
from tenbridge.protocol.placement import (
    ReplicaReport,
    create_placement,
)
from tests.placement.site_model import REPAIR_DELAY_S, SHARD_COUNT, SiteModel, create_entry, create_request


@pytest.mark.parametrize("seed", range(3))
def test_doubling_and_halving_copy_half_of_the_replicas(seed):
    site = SiteModel(seed, 3)
    for node_count, restart_count in ((6, 6), (12, 12), (6, 12), (3, 6)):
        site.copy_count = site.restart_count = 0
        site.resize(range(node_count))
        assert tuple(site.finish_moves().values()) == place_shards(SHARD_COUNT, 3, node_count)
        assert (site.copy_count, site.restart_count) == (12, restart_count)
    assert site.min_serving_count == 2


@pytest.mark.parametrize(("node_count", "target_count"), [(9, 12), (12, 9), (6, 12)])
def test_one_serving_node_restarts_at_a_time(node_count, target_count):
    site = SiteModel(0, node_count)
    site.resize(range(target_count))
    counts = set()
    while site.placement.is_moving:
        site.run_step()
        nodes = site.placement.nodes
        counts.add(sum(not site.ready.get(node.name, set()).issuperset(node.shards) for node in nodes))
    assert counts == {0, 1}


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
    assert site.placement.unwiped_nodes == ("n1",)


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
    unstarted = replace(site.placement, start_time=0)
    assert describe_placement(unstarted, site.create_reports(), False, 1e9).estimated_remaining_s is None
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


def test_blockers_name_what_a_voter_lacks():
    site = SiteModel(0, 3)
    site.resize(range(6))
    site.run_step()
    reports = site.create_reports()
    reports["n0"].replicas.update({1: ReplicaReport("segments"), 2: ReplicaReport("documents")})
    assert describe_placement(site.placement, reports, False, 0).blockers == [
        "n0 is catching up on shards [2]",
        "n0 is building the vector index of shards [1]",
    ]
