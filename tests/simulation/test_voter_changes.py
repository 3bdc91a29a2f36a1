"""Demotions, promotions and moves in virtual time. The checkers run throughout every scenario."""

import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.configuration import ReplicaState
from tests.simulation.shard_log_membership import (
    change_members,
    check_single_generation,
    create_replica,
    has_reached_target,
    run_seed,
)
from tests.simulation.shard_log_node import Disk
from tests.simulation.test_shard_log_scenarios import SEEDS, run_reads, start_cluster, write_entry
from tests.simulation.voter_scenarios import demote_node, get_configuration, move_replicas


@pytest.mark.parametrize("first_seed", range(0, 88, 22))
def test_guarantees_hold_under_random_faults_and_configuration_changes(first_seed):
    counters = [run_seed(seed) for seed in range(first_seed, first_seed + 22)]
    for event in ("barriers", "lease_reads", "snapshots", "damage_disk", "configurations", "erased_replicas"):
        assert sum(counter[event] for counter in counters) > 5


@pytest.mark.parametrize("crash_count", [1, 2])
@pytest.mark.parametrize("dead_index", [0, 1, 2])
def test_voters_recover_from_crashes_once_a_dead_replica_is_demoted(dead_index, crash_count):
    for seed in SEEDS:
        cluster, *nodes = start_cluster(seed)
        dead_node = nodes.pop(dead_index)
        dead_node.crash()
        cluster.run_for(16)
        for crashed_nodes in (nodes[:crash_count], nodes[-crash_count:]):
            write_entry(cluster, is_barrier=True)
            for node in crashed_nodes:
                cluster.kill(node)
            for node in crashed_nodes:
                node.start()
            cluster.run_until(lambda nodes=nodes: all(node.has_lease() for node in nodes), timeout_s=2)
        dead_node.start()
        assert cluster.run_until(lambda cluster=cluster: has_reached_target(cluster)) < 3


def test_short_outage_demotes_nobody():
    cluster, leader, follower, _ = start_cluster()
    follower.crash()
    cluster.run_for(14)
    follower.start()
    cluster.run_for(30)
    assert leader.core.log.configuration_index == 0


def test_pause_of_the_leader_demotes_nobody():
    for seed in SEEDS:
        cluster, *nodes = start_cluster(seed)
        for node in nodes:
            node.pause(20 + cluster.random.random() * 0.2)
        cluster.run_for(40)
        assert all(node.core.log.configuration_index == 0 for node in nodes)


def test_changes_of_leader_do_not_postpone_a_demotion():
    cluster, *nodes, dead_node = start_cluster()
    dead_node.crash()
    for node in nodes * 2:
        cluster.run_for(4)
        node.deliver_event(node.resign_leadership)
    cluster.run_for(1)
    assert get_configuration(cluster).learners == (dead_node.name,)


def test_demotion_and_promotion_delay_no_write_or_delete():
    cluster, _, _, node = start_cluster()
    node.crash()
    cluster.run_for(3)
    for step in range(400):
        if step == 300:
            assert node.name in get_configuration(cluster).learners
            node.start()
        assert write_entry(cluster, is_barrier=step % 2) < (0.02 if step < 300 else 0.35)
        cluster.run_for(0.05)
    assert node.name in get_configuration(cluster).voters


def test_five_voters_shrink_to_two_and_no_further():
    cluster, leader, follower, *others = start_cluster(member_count=5)
    for node in others:
        demote_node(cluster, node)
    follower.crash()
    cluster.run_for(60)
    assert set(leader.core.configuration.voters) == {leader.name, follower.name}


@pytest.mark.parametrize("is_learner_running", [False, True])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_one_of_two_voters_recovers_from_an_old_or_empty_disk(is_wiped, is_learner_running):
    cluster, leader, _, learner = start_cluster()
    backup = leader.disk
    demote_node(cluster, learner)
    write_entry(cluster)
    leader.replace_disk(Disk() if is_wiped else backup)
    if is_learner_running:
        cluster.blocked_links.clear()
    cluster.run_for(5)
    leader.start()
    cluster.run_until(leader.has_lease)
    write_entry(cluster)
    check_single_generation(cluster)


@pytest.mark.parametrize("members", ["abd", "bcd", "def", "abcde", "ef"])
def test_replicas_move_without_an_unacknowledged_write(members):
    for seed in SEEDS[:3]:
        cluster, *_ = start_cluster(seed, spare_count=3)
        move_replicas(cluster, members, on_step=lambda cluster=cluster: run_reads(cluster, 0.1))
        assert get_configuration(cluster).replicas == tuple(members)
        assert write_entry(cluster, is_barrier=True) < 0.02
        check_single_generation(cluster)


def test_dead_voter_is_replaced_by_a_spare():
    cluster, leader, follower, dead_node, spare = start_cluster(spare_count=1)
    dead_node.crash()
    dead_node.has_replica = False
    move_replicas(cluster, [leader.name, follower.name, spare.name])
    assert spare.has_lease()


def test_new_replica_counts_as_no_lost_disk_before_it_has_caught_up(monkeypatch):
    """It cannot tell its new log from an emptied one, so one real loss would look like two."""
    cluster, leader, follower, dead_node, spare = start_cluster(spare_count=1)
    demote_node(cluster, dead_node)
    change_members(cluster, [leader.name, follower.name, spare.name])
    create_replica(spare)
    with monkeypatch.context() as patch:
        patch.setattr(spare.core.recovery, "release_position", lambda position: None)
        cluster.run_for(5)
        follower.replace_disk(Disk())
        follower.start()
        cluster.run_for(5)
        assert {node.core.generation for node in cluster.nodes.values()} == {dead_node.core.generation}
    cluster.run_until(spare.has_lease, timeout_s=20)
    check_single_generation(cluster)


def test_observer_confirms_reads_and_never_votes():
    cluster, *_, spare = start_cluster(spare_count=1)
    move_replicas(cluster, "abc", observers="d")
    write_entry(cluster)
    run_reads(cluster, 20)
    read_count = cluster.counters["confirmed_reads"]
    cluster.submit_read(spare, is_confirmed=True)
    cluster.run_for(0.01)
    assert cluster.counters["confirmed_reads"] == read_count + 1
    assert spare.core.state == ReplicaState.LEARNER and not spare.has_lease()


def test_removed_replicas_that_return_change_nothing():
    cluster, *nodes = start_cluster(spare_count=3)
    removed_node, backup = nodes[0], nodes[0].disk
    move_replicas(cluster, "def")
    term_count = len(cluster.history.leaders)
    removed_node.replace_disk(backup)
    for node in nodes[:3]:
        node.has_replica = True
        node.start()
    run_reads(cluster, 10)
    assert [node.core.state for node in nodes[:3]] == [ReplicaState.UNLISTED] * 3
    assert len(cluster.history.leaders) == term_count
    assert get_configuration(cluster).replicas == tuple("def")


@pytest.mark.parametrize(("member_count", "members"), [(3, "a"), (3, ""), (1, "abc")])
def test_group_never_changes_from_or_to_one_voter(member_count, members):
    _, leader, *_ = start_cluster(member_count=member_count, spare_count=2)
    with pytest.raises(InvalidRequestError, match="at least 2"):
        leader.core.change_members(members)
