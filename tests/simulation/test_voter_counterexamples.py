"""Each scenario passes, and violates a guarantee without its rule of configuration changes."""

from contextlib import suppress

import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.configuration import ReplicaState
from tenbridge.replication.messages import Append, Probe, RecoveryReply
from tests.simulation import shard_log_generations
from tests.simulation import shard_log_membership_mutations as mutations
from tests.simulation import test_shard_log_lease_changes as lease_changes
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_membership import (
    change_members,
    check_single_generation,
    create_replica,
    has_reached_target,
)
from tests.simulation.shard_log_node import Disk
from tests.simulation.test_shard_log_generations import commit_entry, restart_with_disks
from tests.simulation.test_shard_log_scenarios import cut_link, run_reads, start_cluster, write_entry
from tests.simulation.voter_scenarios import (
    demote_node,
    get_configuration,
    list_configurations,
    move_replicas,
)

# The checkers that can be the first to report the loss of an acknowledged entry.
LOSS = "durability|agreement|bounded_staleness|confirmed_read"


def run_traffic(cluster, duration_s=8):
    for _ in range(duration_s):
        run_reads(cluster, 1)
        cluster.submit_write()


def roll_back(cluster, node, backup, absent_node):
    """`node` returns on `backup`, while `absent_node` has the only other copy of the last write."""
    absent_node.crash()
    node.replace_disk(backup)
    cluster.filter_message = None
    cluster.blocked_links.clear()
    node.start()
    run_traffic(cluster)


def call_when_sent(cluster, is_awaited, action):
    """Call `action` as a leader first sends such a configuration, before any replica can receive it."""
    calls = []

    def observe_message(sender, recipient, message):
        if not calls and any(map(is_awaited, list_configurations(message))):
            calls.append(action())
        return True

    cluster.filter_message = observe_message
    cluster.run_until(lambda: calls, timeout_s=30, step_s=0.001)


def run_rollback_before_a_demotion():
    cluster, leader, follower, lagging = start_cluster()
    backup = follower.disk
    cluster.isolate(lagging)
    write_entry(cluster)
    roll_back(cluster, follower, backup, leader)


def run_promotion_that_one_voter_misses():
    cluster, leader, follower, learner = start_cluster()
    demote_node(cluster, learner)
    cluster.run_for(0.1)
    backup = leader.disk
    cluster.blocked_links.clear()
    call_when_sent(cluster, lambda each: learner.name in each.voters, lambda: cluster.isolate(follower))
    write_entry(cluster)
    roll_back(cluster, leader, backup, learner)


def run_rollback_to_an_earlier_configuration():
    cluster, leader, follower, learner = start_cluster()
    demote_node(cluster, learner)
    cluster.run_for(0.1)
    backup = leader.disk
    cluster.blocked_links.clear()
    cluster.run_until(lambda: has_reached_target(cluster))
    cluster.isolate(follower)
    write_entry(cluster)
    roll_back(cluster, leader, backup, learner)


def run_rollback_of_an_only_voter():
    cluster, leader, follower, other = start_cluster()
    with suppress(InvalidRequestError):
        move_replicas(cluster, [leader.name], observers=cluster.names)
    backup = leader.disk
    move_replicas(cluster, cluster.names)
    write_entry(cluster)
    other.crash()
    roll_back(cluster, leader, backup, follower)


def run_probe_that_a_former_voter_answers():
    cluster, leader, former_voter, reader, spare = start_cluster(spare_count=1)
    demote_node(cluster, reader)
    change_members(cluster, [leader.name, spare.name], [reader.name])
    create_replica(spare)
    cluster.run_until(lambda: former_voter.name not in get_configuration(cluster).replicas)
    last_index = former_voter.core.log.last_index
    write_entry(cluster)

    def withhold_last_entries(sender, recipient, message):
        if type(message) is Append and recipient == reader.name:
            message.entries = message.entries[: max(last_index - message.previous_index, 0)]
        return type(message) is not Probe or recipient != reader.name or sender == former_voter.name

    cluster.filter_message = withhold_last_entries
    cluster.submit_read(reader, is_confirmed=True)
    cluster.blocked_links -= {(reader.name, former_voter.name), (former_voter.name, reader.name)}
    cluster.run_for(1)
    cluster.blocked_links.clear()
    cluster.run_for(2)
    assert len(reader.applied_entries) == last_index


def run_delete_while_a_demoted_replica_holds_a_lease():
    cluster, leader, follower, demoted = start_cluster()
    change_members(cluster, [leader.name, follower.name], [demoted.name])
    call_when_sent(cluster, lambda each: demoted.name not in each.voters, lambda: cluster.isolate(demoted))
    cluster.run_for(0.4)
    assert demoted.has_lease()
    write_entry(cluster, is_barrier=True)
    run_reads(cluster, 1)


def run_delete_that_a_learner_misses():
    cluster, *_, learner = start_cluster(spare_count=1)
    change_members(cluster, "abc", observers="d")
    create_replica(learner)
    run_reads(cluster, 3)
    cluster.isolate(learner)
    write_entry(cluster, is_barrier=True)
    run_reads(cluster, 1)


def run_rollback_beside_an_erased_former_voter():
    cluster, voter, former_voter, spare = start_cluster(member_count=2, spare_count=1)
    backup = voter.disk
    move_replicas(cluster, [voter.name, spare.name])
    write_entry(cluster)
    change_members(cluster, [voter.name, spare.name], [former_voter.name])
    cluster.run_until(lambda: former_voter.name in get_configuration(cluster).learners)
    spare.crash()
    voter.crash()
    create_replica(former_voter)
    roll_back(cluster, voter, backup, spare)


def run_addition_of_two_empty_learners():
    cluster, *_ = start_cluster(spare_count=2)
    move_replicas(cluster, "abc", observers="de")
    check_single_generation(cluster)


def run_delayed_reply_of_an_empty_learner():
    """A damaged voter gets that reply after the learner has caught up and become a participant."""
    cluster, _, damaged, _, learner = start_cluster(spare_count=1)
    change_members(cluster, "abcd")
    cluster.run_until(lambda: learner.name in get_configuration(cluster).learners)
    delayed_replies = []

    def delay_replies(sender, recipient, message):
        if type(message) is not RecoveryReply or recipient != damaged.name:
            return True
        if sender == learner.name and message.has_lost_entries:
            delayed_replies.append(message)
        return False

    create_replica(learner)
    learner.write_delay_s = 0.3
    cluster.run_until(lambda: learner.core.recovery.is_complete, step_s=0.001)
    cluster.filter_message = delay_replies
    damaged.replace_disk(Disk())
    damaged.start()
    cluster.run_until(lambda: learner.name in get_configuration(cluster).staging)
    damaged.deliver_event(damaged.receive_messages, learner.name, delayed_replies)
    cluster.filter_message = lambda sender, recipient, _: (sender, recipient) != (learner.name, damaged.name)
    cluster.run_for(0.5)
    cluster.filter_message = None
    cluster.run_until(lambda: has_reached_target(cluster), timeout_s=30)
    check_single_generation(cluster)


def run_restart_beside_an_outdated_learner():
    cluster = shard_log_generations.create_cluster(0)
    *voters, outdated = cluster.nodes.values()
    commit_entry(cluster)
    old_disk = outdated.disk
    restart_with_disks(dict.fromkeys(cluster.nodes.values(), Disk()))
    commit_entry(cluster)
    restart_with_disks({outdated: old_disk})
    cluster.run_until(lambda: outdated.name in get_configuration(cluster).learners, timeout_s=20)
    voters[0].crash()
    voters[0].start()
    cluster.run_until(voters[0].has_lease)
    assert outdated.core.state == ReplicaState.OUTDATED


def run_snapshot_after_a_demotion():
    cluster, leader, follower, learner = start_cluster()
    demote_node(cluster, learner)
    change_members(cluster, [leader.name, follower.name], [learner.name])
    cluster.run_for(1)
    leader.deliver_event(leader.run_checkpoint, True)
    cluster.blocked_links.clear()
    cluster.run_until(lambda: cluster.counters["snapshots"])
    run_traffic(cluster, 2)


def run_truncation_of_a_demotion():
    cluster, leader, follower, other = start_cluster()
    change_members(cluster, [leader.name, follower.name], [other.name])
    call_when_sent(cluster, lambda _: True, lambda: cluster.isolate(leader))
    cluster.run_for(4)
    cluster.blocked_links.clear()
    run_traffic(cluster, 2)


def run_restart_after_a_demotion():
    cluster, _, follower, learner = start_cluster()
    demote_node(cluster, learner)
    cluster.run_for(0.1)
    follower.crash()
    follower.start()
    run_traffic(cluster, 3)


def run_acknowledgement_from_below_a_promotion():
    """The leader and the new voter hold an entry that precedes the promotion, which only the leader has."""
    cluster, leader, follower, learner = start_cluster()
    demote_node(cluster, learner)
    cluster.blocked_links.clear()
    cluster.run_until(lambda: learner.name in get_configuration(cluster).staging)
    backup = leader.disk

    def withhold_entries(sender, recipient, message):
        if type(message) is Append and message.entries:
            log, barrier_index = leader.core.log, leader.core._reconfiguration.barrier_index
            if log.last_index == barrier_index:
                cluster.schedule(0, cluster.submit_write)
            elif recipient == follower.name or list_configurations(message):
                return False
        return True

    cluster.filter_message = withhold_entries
    cluster.run_until(lambda: learner.name in leader.core.configuration.voters, step_s=0.001)
    cluster.run_for(0.1)
    leader.replace_disk(backup)
    cluster.filter_message = lambda sender, _, message: True
    leader.start()
    run_traffic(cluster)


def run_demotion_of_the_only_other_holder():
    cluster, leader, lagging, holder = start_cluster()
    cluster.filter_message = lambda _, recipient, message: (
        not (recipient == lagging.name and getattr(message, "entries", ()))
    )
    write_entry(cluster)
    change_members(cluster, [leader.name, lagging.name], [holder.name])
    cluster.run_for(15)
    holder.crash()
    leader.replace_disk(Disk())
    cluster.filter_message = None
    holder.start()
    leader.start()
    run_traffic(cluster)


def run_restart_beside_a_learner_with_the_longest_log():
    cluster, leader, follower, learner = start_cluster()
    demote_node(cluster, learner)
    cluster.blocked_links.clear()
    cut_link(cluster, follower, learner)
    cluster.run_until(lambda: learner.name in get_configuration(cluster).staging)
    cut_link(cluster, leader, follower)
    cluster.submit_write()
    cluster.run_for(0.1)
    leader.replace_disk(Disk())
    cluster.blocked_links.clear()
    leader.start()
    cluster.run_until(lambda: has_reached_target(cluster))


def run_promotion_after_a_lease_was_shortened():
    long_s, short_s = lease_changes.LONG_S, lease_changes.SHORT_S
    cluster, changed, other, learner = lease_changes.start_cluster(0, [long_s] * 3)
    move_replicas(cluster, "ab", observers="c", timeout_s=120)
    cut_link(cluster, changed, learner)
    lease_changes.restart_node(cluster, changed, short_s)
    cluster.run_until(changed.has_lease)
    other.deliver_event(other.request_leadership)
    cluster.run_until(lambda: cluster.list_leaders() == [other])
    change_members(cluster, "abc")
    for _ in range(300):
        cluster.submit_write()
        run_reads(cluster, 0.1)
    changed.deliver_event(changed.request_leadership)
    cluster.run_until(lambda: cluster.list_leaders() == [changed])
    lease_changes.check_barrier_outlasts_lease(cluster, learner)


def run_return_of_two_old_disks_beside_a_partitioned_survivor():
    """Beyond the guarantees, the old voters resume. They must stop when they meet the later generation."""
    cluster = shard_log_generations.create_cluster(0)
    *voters, survivor = cluster.nodes.values()
    commit_entry(cluster)
    demote_node(cluster, survivor)
    cluster.run_for(0.1)
    old_disks = {node: node.disk for node in voters}
    cluster.blocked_links.clear()
    restart_with_disks(dict.fromkeys(voters, Disk()))
    for _ in range(5):
        commit_entry(cluster)
    cluster.isolate(survivor)
    restart_with_disks(old_disks)
    cluster.run_until(lambda: all(node.has_lease() for node in voters))
    cluster.run_for(3)
    cluster.blocked_links.clear()
    cluster.run_for(10)
    assert [node.core.state for node in voters] == [ReplicaState.OUTDATED] * 2


def run_loss_of_both_voters():
    cluster = shard_log_generations.create_cluster(0)
    *voters, learner = cluster.nodes.values()
    commit_entry(cluster)
    move_replicas(cluster, "ab", observers="c")
    cluster.submit_write()
    cluster.run_for(0.1)
    entries = list(learner.applied_entries)
    restart_with_disks(dict.fromkeys(voters, Disk()))
    cluster.run_until(lambda: has_reached_target(cluster), timeout_s=20)
    assert all(node.applied_entries[: len(entries)] == entries for node in voters)


def run_stop_notice_from_before_two_changes():
    """The process after the notice recovers without its holder, which was demoted in the meantime."""
    cluster, leader, stopped, holder, spare = start_cluster(spare_count=1)
    cluster.send_messages(stopped.name, stopped.core.create_stop_notice([holder.name]))
    stopped.crash()
    roll_back_after_two_changes(cluster, leader, stopped, holder, spare)


def roll_back_after_two_changes(cluster, leader, stopped, holder, spare):
    backup = stopped.disk
    change_members(cluster, [leader.name, spare.name], [stopped.name, holder.name])
    create_replica(spare)
    cluster.run_until(lambda: holder.name in get_configuration(cluster).learners, timeout_s=30)
    cluster.isolate(holder)
    stopped.start()
    change_members(cluster, [leader.name, stopped.name], [holder.name, spare.name])
    cluster.run_until(lambda: spare.name in get_configuration(cluster).learners)
    spare.crash()
    write_entry(cluster)
    roll_back(cluster, stopped, backup, leader)
    if stopped.core.recovery.is_complete:
        raise GuaranteeViolationError("durability", f"{stopped.name} has recovered without the last write")


@pytest.mark.parametrize(
    ("run_scenario", "disable_rule", "guarantee"),
    [
        (run_rollback_before_a_demotion, mutations.accept_any_reply, LOSS),
        (run_promotion_that_one_voter_misses, mutations.promote_without_staging, LOSS),
        (run_rollback_to_an_earlier_configuration, mutations.trust_own_configuration, LOSS),
        (run_rollback_of_an_only_voter, mutations.allow_one_voter, LOSS),
        (run_probe_that_a_former_voter_answers, mutations.keep_probes_across_changes, "confirmed_read"),
        (run_delete_while_a_demoted_replica_holds_a_lease, mutations.demote_without_staging, "barrier"),
        (run_delete_while_a_demoted_replica_holds_a_lease, mutations.omit_staging_from_barriers, "barrier"),
        (run_delete_while_a_demoted_replica_holds_a_lease, mutations.change_without_barrier, "barrier"),
        (run_delete_that_a_learner_misses, mutations.grant_leases_to_learners, "barrier"),
        (run_rollback_beside_an_erased_former_voter, mutations.trust_empty_participants, LOSS),
        (run_addition_of_two_empty_learners, mutations.count_empty_learners_as_lost, "single_generation"),
        (run_delayed_reply_of_an_empty_learner, mutations.count_losses_of_one_round, "single_generation"),
        (run_restart_beside_an_outdated_learner, mutations.await_outdated_learners, "progress"),
        (run_snapshot_after_a_demotion, mutations.ignore_snapshot_configuration, "configuration"),
        (run_truncation_of_a_demotion, mutations.keep_truncated_configuration, "configuration"),
        (run_restart_after_a_demotion, mutations.ignore_logged_configurations, "configuration"),
        (run_acknowledgement_from_below_a_promotion, mutations.commit_below_configuration, LOSS),
        (run_demotion_of_the_only_other_holder, mutations.demote_last_holder, LOSS),
        (run_restart_beside_a_learner_with_the_longest_log, mutations.borrow_from_learners, "progress"),
        (run_promotion_after_a_lease_was_shortened, mutations.promote_without_exchange, "barrier"),
        (run_stop_notice_from_before_two_changes, mutations.keep_stop_notices, LOSS),
        (run_loss_of_both_voters, mutations.keep_voters_in_new_generation, "progress"),
    ],
)
def test_scenario_is_safe_only_with_its_rule(run_scenario, disable_rule, guarantee, monkeypatch):
    run_scenario()
    disable_rule(monkeypatch)
    with pytest.raises(GuaranteeViolationError, match=f"^({guarantee})"):
        run_scenario()


def test_replica_enters_a_generation_only_through_the_recovery_exchange(monkeypatch):
    run_return_of_two_old_disks_beside_a_partitioned_survivor()
    mutations.enter_generation_without_exchange(monkeypatch)
    with pytest.raises(RuntimeError, match="the leader replaces"):
        run_return_of_two_old_disks_beside_a_partitioned_survivor()
