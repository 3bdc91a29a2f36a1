"""Scripted failures of the shard log in virtual time. The checkers run throughout every scenario."""

import pytest

from tenbridge.replication.messages import Append, AppendAck, Probe, VoteReply, VoteRequest
from tests.simulation import shard_log_mutations as mutations
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_cluster import SimulatedCluster
from tests.simulation.shard_log_node import Disk

SEEDS = range(10)


def start_cluster(seed=0, member_count=3, spare_count=0):
    """Return a converged cluster, its leader and its followers. Every replica knows both clients' clocks."""
    cluster = SimulatedCluster(seed, member_count, spare_count=spare_count)
    cluster.run_until(cluster.has_converged)
    run_reads(cluster, 0.5 + cluster.random.random())
    (leader,) = cluster.list_leaders()
    return cluster, leader, *(node for node in cluster.nodes.values() if node is not leader)


def run_reads(cluster, duration_s):
    for _ in range(int(duration_s / 0.02)):
        for node in cluster.nodes.values():
            cluster.submit_read(node)
        cluster.run_for(0.02)


def write_entry(cluster, is_barrier=False):
    """Return the virtual time until a write is acknowledged, including the wait for a leader."""
    duration_s = cluster.run_until(cluster.list_leaders)
    counter = "barriers" if is_barrier else "writes"
    old_count = cluster.counters[counter]
    cluster.submit_write(is_barrier)
    return duration_s + cluster.run_until(lambda: cluster.counters[counter] > old_count, step_s=0.001)


def cut_link(cluster, first, second):
    cluster.blocked_links |= {(first.name, second.name), (second.name, first.name)}


@pytest.mark.parametrize("member_count", [1, 2, 3, 4, 5])
def test_new_group_elects_its_preferred_leader_at_once(member_count):
    for seed in SEEDS:
        cluster = SimulatedCluster(seed, member_count)
        assert cluster.run_until(cluster.has_converged) < 0.3
        assert [node.name for node in cluster.list_leaders()] == [cluster.names[cluster.group]]


@pytest.mark.parametrize("closes_connections", [True, False])
@pytest.mark.parametrize("failed_index", [0, 1, 2])
def test_one_dead_replica_causes_no_lease_lapse_and_deletes_resume(failed_index, closes_connections):
    for seed in SEEDS:
        cluster, *nodes = start_cluster(seed)
        failed_node = nodes.pop(failed_index)
        cluster.submit_write()
        cluster.run_for(cluster.random.random() * 0.005)
        if closes_connections:
            cluster.kill(failed_node)
        else:
            failed_node.crash()
        for _ in range(290):
            cluster.submit_write(is_barrier=True)
            cluster.run_for(0.01)
            assert all(node.has_lease() for node in nodes)
        assert cluster.counters["barriers"] > 0
        assert len(cluster.history.leaders) == 1 + (failed_index == 0)


def test_short_pauses_cause_no_election_and_no_lease_lapse():
    cluster, *nodes = start_cluster()
    for _ in range(1000):
        cluster.random.choice(nodes).pause(0.2)
        cluster.submit_write()
        cluster.run_for(cluster.random.random() * 0.4)
        assert all(node.has_lease() for node in nodes)
    assert len(cluster.history.leaders) == 1


def test_pause_of_all_replicas_causes_no_election():
    for seed in SEEDS:
        cluster, *nodes = start_cluster(seed)
        for node in nodes:
            node.pause(5)
        cluster.run_for(10)
        assert cluster.has_converged()
        assert len(cluster.history.leaders) == 1


def test_rejoining_replica_does_not_depose_the_leader():
    cluster, leader, follower, _ = start_cluster()
    cluster.isolate(follower)
    cluster.run_for(20)
    cluster.blocked_links.clear()
    cluster.run_until(cluster.has_converged)
    assert cluster.list_leaders() == [leader]
    assert len(cluster.history.leaders) == 1


def test_isolated_leader_steps_down():
    cluster, leader, *_ = start_cluster()
    cluster.isolate(leader)
    cluster.run_for(3)
    assert not leader.has_lease()
    assert len(cluster.list_leaders()) == 1
    assert leader not in cluster.list_leaders()


def test_leader_with_a_stalled_disk_is_replaced():
    cluster, leader, *_ = start_cluster()
    leader.write_delay_s = 1000
    cluster.submit_write()
    cluster.run_until(lambda: cluster.list_leaders() not in ([], [leader]), timeout_s=15)
    write_entry(cluster)


def test_slower_follower_keeps_its_lease_at_full_throughput():
    cluster, _, slow, _ = start_cluster()
    slow.write_delay_s = 0.1
    for _ in range(2000):
        cluster.submit_write()
        cluster.run_for(0.005)
        assert slow.has_lease()


def test_follower_with_a_stalled_disk_does_not_hold_back_writes():
    cluster, _, stalled_node, _ = start_cluster()
    stalled_node.write_delay_s = 1000
    assert sum(write_entry(cluster) for _ in range(100)) < 2


def test_write_needs_four_messages_per_follower():
    """The entry, the notice of its commit, and an acknowledgement of each."""
    cluster, *_ = start_cluster()
    recipients = []

    def record_message(sender, recipient, message):
        if type(message) is not Probe:
            recipients.append(recipient)
        return True

    cluster.filter_message = record_message
    for _ in range(100):
        write_entry(cluster)
        cluster.run_for(0.003)
    heartbeat_message_count = 4 * (cluster.time / 0.3)
    assert len(recipients) <= 100 * 8 + heartbeat_message_count
    assert cluster.has_converged()


def test_replica_that_misses_a_delete_refuses_while_its_peers_stall():
    cluster, leader, follower, lagging = start_cluster()
    cluster.isolate(lagging)
    assert write_entry(cluster, is_barrier=True) > 2
    leader.pause(1)
    follower.pause(1)
    cluster.blocked_links.clear()
    old_count = cluster.counters["confirmed_reads"]
    cluster.submit_read(lagging, is_confirmed=True)
    cluster.run_for(0.9)
    assert not lagging.has_lease()
    assert cluster.counters["confirmed_reads"] == old_count
    cluster.run_until(lambda: cluster.counters["confirmed_reads"] > old_count)


@pytest.mark.parametrize("member_count", [3, 5])
def test_barrier_does_not_wait_for_a_replica_that_has_long_been_down(member_count):
    cluster, _, *followers = start_cluster(member_count=member_count)
    assert write_entry(cluster, is_barrier=True) < 0.02
    for follower in followers[: member_count // 2]:
        follower.crash()
    cluster.run_for(3)
    assert write_entry(cluster, is_barrier=True) < 0.02


def test_retried_delete_waits_at_the_new_leader():
    cluster, leader, follower, lagging = start_cluster()
    lagging.apply_delay_s = 100
    cluster.submit_write(is_barrier=True)
    cluster.run_until(lambda: len(follower.applied_entries) == 2)
    cluster.kill(leader)
    cluster.filter_message = lambda sender, _, message: (
        sender != lagging.name or type(message) is not VoteRequest
    )
    assert write_entry(cluster, is_barrier=True) > 2
    assert not lagging.has_lease()


@pytest.mark.parametrize("is_wiped", [True, False])
def test_replica_with_an_old_disk_waits_for_the_only_complete_one(is_wiped):
    cluster, leader, follower, lagging = start_cluster()
    backup = Disk() if is_wiped else follower.disk
    cluster.isolate(lagging)
    write_entry(cluster)
    acknowledged_entries = list(leader.applied_entries)
    leader.crash()
    follower.replace_disk(backup)
    follower.start()
    cluster.blocked_links.clear()
    run_reads(cluster, 20)
    assert follower.core.recovery.get_awaited_peers() == [leader.name]
    assert not cluster.list_leaders()
    assert not follower.has_lease() and not lagging.has_lease()
    leader.start()
    cluster.run_until(cluster.has_converged)
    assert follower.applied_entries[:2] == acknowledged_entries


def test_borrowed_position_is_replaced_when_its_holder_loses_it():
    cluster, leader, *followers = start_cluster()
    backup = leader.disk
    cluster.filter_message = lambda sender, recipient, message: type(message) not in (Append, VoteRequest)
    cluster.submit_write()
    for follower in followers:
        cluster.run_for(0.1)
        follower.crash()
        follower.start()
    cluster.run_until(lambda: all(follower.core.recovery.borrowed for follower in followers))
    leader.crash()
    leader.disk = backup
    leader.start()
    cluster.filter_message = lambda sender, _, message: (
        sender != leader.name or type(message) is not VoteRequest
    )
    cluster.run_until(cluster.has_converged)


def test_wiped_replica_catches_up_by_snapshot_under_continuous_writes():
    cluster, leader, follower, _ = start_cluster()
    follower.replace_disk(Disk())
    for step in range(300):
        write_entry(cluster)
        leader.deliver_event(leader.run_checkpoint, step < 100)
        if step == 100:
            follower.start()
    assert cluster.counters["snapshots"] == 1
    cluster.run_until(cluster.has_converged)


# Each of the following scenarios passes, and violates a guarantee without the rule that it is about.


def run_frozen_replica():
    cluster, _, follower, _ = start_cluster()
    cluster.isolate(follower)
    follower.pause(4, freezes_clock=True)
    write_entry(cluster, is_barrier=True)
    run_reads(cluster, 3)


def run_lease_renewed_by_the_follower_alone():
    cluster, leader, _, lagging = start_cluster()
    cut_link(cluster, leader, lagging)
    run_reads(cluster, 5)
    assert lagging.has_lease()
    write_entry(cluster, is_barrier=True)
    run_reads(cluster, 1)


def run_lease_renewed_just_before_a_restart():
    cluster, leader, follower, lagging = start_cluster()
    cut_link(cluster, leader, lagging)
    run_reads(cluster, 5)
    follower.crash()
    cluster.filter_message = lambda sender, _, message: sender != lagging.name or type(message) is not Probe
    follower.start()
    write_entry(cluster, is_barrier=True)
    run_reads(cluster, 1)


def recover_follower_without_its_entries():
    """The leader and one follower acknowledge an entry; that follower then completes recovery without it."""
    cluster, leader, follower, lagging = start_cluster()
    backup = follower.disk
    cluster.filter_message = lambda _, recipient, message: (
        recipient == follower.name or type(message) is not Append
    )
    write_entry(cluster)
    cluster.filter_message = lambda sender, _, message: sender != leader.name or type(message) is not Append
    follower.replace_disk(backup)
    follower.start()
    cluster.run_until(lambda: follower.core.recovery.is_complete)
    leader.crash()
    return cluster, lagging


def run_election_after_recovery():
    cluster, _ = recover_follower_without_its_entries()
    cluster.run_for(10)


def run_confirmed_read_after_recovery():
    cluster, lagging = recover_follower_without_its_entries()
    cluster.submit_read(lagging, is_confirmed=True)
    cluster.run_for(1)


def run_acknowledgement_from_before_a_disk_loss():
    cluster, leader, follower, lagging = start_cluster()
    backup = follower.disk
    delayed_acks = []

    def delay_acks(sender, recipient, message):
        if type(message) is AppendAck and sender == follower.name:
            delayed_acks.append(message)
            return False
        return type(message) is not Append or (recipient == follower.name and not follower.has_lost_data)

    cluster.filter_message = delay_acks
    leader.write_delay_s = 2.0
    cluster.submit_write()
    cluster.run_for(0.05)
    follower.replace_disk(backup)
    cluster.filter_message = lambda sender, recipient, message: type(message) is not Append
    follower.start()
    cluster.run_for(0.05)
    leader.deliver_event(leader.receive_messages, follower.name, delayed_acks)
    cluster.filter_message = lambda sender, recipient, message: type(message) not in (Append, VoteRequest)
    cluster.run_for(3)
    assert len(lagging.applied_entries) == 1


def run_second_vote_after_a_restart():
    cluster, voter, first, second = start_cluster()
    term = voter.core.term + 1
    position = voter.core.log.get_position(voter.core.log.last_index)
    granted_candidates = []

    def record_votes(sender, recipient, message):
        if type(message) is VoteReply and message.is_granted:
            granted_candidates.append(recipient)
        return type(message) is not VoteRequest

    cluster.filter_message = record_votes
    for candidate in (first, second):
        request = VoteRequest(cluster.group, term, 1, False, position)
        voter.deliver_event(voter.receive_messages, candidate.name, [request])
        cluster.run_for(0.05)
        voter.crash()
        voter.start()
        cluster.run_for(0.05)
    if granted_candidates != [first.name]:
        raise GuaranteeViolationError("single_leader", f"term={term} has votes for {granted_candidates}")


@pytest.mark.parametrize(
    ("run_scenario", "disable_rule", "guarantee"),
    [
        (run_frozen_replica, mutations.disable_frozen_clock_rule, "barrier_visibility"),
        (run_lease_renewed_by_the_follower_alone, mutations.disable_probe_reports, "barrier_visibility"),
        (run_lease_renewed_just_before_a_restart, mutations.disable_restart_probe_time, "barrier_visibility"),
        (run_election_after_recovery, mutations.disable_borrowed_vote_position, "agreement"),
        (run_confirmed_read_after_recovery, mutations.disable_borrowed_probe_index, "confirmed_read"),
        (run_acknowledgement_from_before_a_disk_loss, mutations.disable_follower_reset, "durability"),
        (run_second_vote_after_a_restart, mutations.disable_abstention, "single_leader"),
    ],
)
def test_scenario_is_safe_only_with_its_rule(run_scenario, disable_rule, guarantee, monkeypatch):
    run_scenario()
    disable_rule(monkeypatch)
    with pytest.raises(GuaranteeViolationError, match=guarantee):
        run_scenario()
