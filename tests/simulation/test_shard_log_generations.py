"""Losses of acknowledged entries under random faults, and proof that each rule of generations is needed."""

import pytest

from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.election import Campaign, Election
from tenbridge.replication.log import StoredLog
from tenbridge.replication.messages import VoteReply, VoteRequest
from tenbridge.replication.recovery import RecoveryExchange
from tests.simulation import shard_log_readmission
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_generations import create_cluster, has_converged, run_seed
from tests.simulation.shard_log_node import Disk


@pytest.mark.parametrize("first_seed", range(0, 240, 60))
def test_guarantees_hold_within_each_generation(first_seed):
    counters = [run_seed(seed) for seed in range(first_seed, first_seed + 60)]
    assert sum(counter["generations"] > 1 for counter in counters) > 20
    assert sum(counter["outdated_disks"] for counter in counters) > 0


@pytest.mark.parametrize(
    ("owner", "name", "replacement"),
    [
        (RecoveryExchange, "_detect_outdated_replicas", lambda *_: False),
        (StoredLog, "is_incomplete", lambda self, applied: not self.term),
        (ReplicaCore, "is_current_generation", lambda *_: True),
    ],
    ids=["outdated_members", "synced_position", "reads_before_the_first_entry"],
)
def test_random_losses_expose_a_disabled_rule(owner, name, replacement, monkeypatch):
    monkeypatch.setattr(owner, name, replacement)
    for seed in range(2000):
        try:
            run_seed(seed)
        except GuaranteeViolationError as violation:
            if violation.guarantee != "progress":
                return
        except (RuntimeError, IndexError):
            continue  # A safety check of the replica itself stopped the run before a checker did.
    pytest.fail("no seed violates a guarantee")


@pytest.mark.parametrize("first_seed", [0, 60])
def test_guarantees_hold_while_outdated_disks_are_readmitted(first_seed):
    seeds = range(first_seed, first_seed + 60)
    assert sum(shard_log_readmission.run_seed(seed)["readmissions"] for seed in seeds) > 10


def test_readmission_of_a_diverged_disk_violates_agreement(monkeypatch):
    monkeypatch.setattr(shard_log_readmission.ReadmissionWorkload, "is_prefix", lambda *_: True)
    for seed in range(2000):
        try:
            shard_log_readmission.run_seed(seed)
        except GuaranteeViolationError as violation:
            if violation.guarantee == "agreement":
                return
        except (RuntimeError, IndexError):
            continue
    pytest.fail("no seed violates agreement")


def commit_entry(cluster):
    cluster.run_until(lambda: has_converged(cluster))
    write_count = cluster.counters["writes"]
    cluster.submit_write()
    cluster.run_until(lambda: cluster.counters["writes"] > write_count)
    return cluster.list_leaders()[0].applied_entries[-1]


def restart_with_disks(disks):
    for node, disk in disks.items():
        node.replace_disk(disk)
    for node in disks:
        node.start()


@pytest.mark.parametrize("keeps_mounted_disks", [False, True])
def test_either_choice_after_late_mounts_loses_an_acknowledged_entry(keeps_mounted_disks):
    cluster = create_cluster(0)
    *late_nodes, lagging_node = cluster.nodes.values()
    commit_entry(cluster)
    lagging_disk = lagging_node.disk
    first_entry = commit_entry(cluster)
    mounted_disks = {node: node.disk for node in late_nodes}
    restart_with_disks(dict.fromkeys(late_nodes, Disk()) | {lagging_node: lagging_disk})
    second_entry = commit_entry(cluster)
    cluster.run_for(1)
    restart_with_disks(mounted_disks)
    cluster.run_for(10)
    assert not any(node.has_lease() for node in cluster.nodes.values())
    restart_with_disks(dict.fromkeys([lagging_node] if keeps_mounted_disks else late_nodes, Disk()))
    commit_entry(cluster)
    kept_entries = [each for each in (first_entry, second_entry) if each in lagging_node.applied_entries]
    assert kept_entries == [first_entry if keeps_mounted_disks else second_entry]


def return_old_disk_during_first_election(has_voted):
    """All disks are lost. One returns after the others have chosen a generation, before it has a leader."""
    cluster = create_cluster(0)
    cluster.run_until(lambda: has_converged(cluster))
    cluster.submit_write()
    cluster.run_for(1)
    candidate, _, returning = cluster.nodes.values()
    returning.deliver_event(returning.run_checkpoint)
    old_disk, delayed_votes = returning.disk, []

    def filter_message(sender, recipient, message):
        if isinstance(message, VoteRequest):
            return sender == candidate.name and (has_voted or returning.disk.flushed_entries)
        if isinstance(message, VoteReply) and sender == returning.name and message.is_granted:
            campaign = candidate.core._election.campaign
            if campaign is not None and not campaign.request.is_pre_vote:
                delayed_votes.append(message)
                return False
        return True

    cluster.filter_message = filter_message
    for node in cluster.nodes.values():
        node.replace_disk(Disk())
    for node in cluster.nodes.values():
        node.start()
    cluster.run_until(lambda: all(node.core.recovery.is_complete for node in cluster.nodes.values()))
    cluster.run_until(lambda: delayed_votes or not has_voted, step_s=0.001)
    returning.replace_disk(old_disk)
    returning.start()
    cluster.run_for(0.05)
    candidate.deliver_event(candidate.receive_messages, returning.name, delayed_votes)
    cluster.run_for(3)
    cluster.filter_message = None
    cluster.run_until(cluster.list_leaders)
    for _ in range(3):
        cluster.submit_write()
    cluster.run_until(lambda: has_converged(cluster))
    assert tuple(candidate.applied_entries[:2]) == old_disk.flushed_entries


@pytest.mark.parametrize(
    ("has_voted", "owner", "name", "replacement"),
    [
        (False, Campaign, "is_won", lambda self: len(self.votes) >= 2),
        (True, Election, "report_restart", lambda self: None),
    ],
    ids=["unanimous_vote", "restart_cancels_the_vote"],
)
def test_disk_that_returns_before_the_first_entry_is_kept(has_voted, owner, name, replacement, monkeypatch):
    return_old_disk_during_first_election(has_voted)
    monkeypatch.setattr(owner, name, replacement)
    # The old disk acknowledges entries that the leader does not have.
    with pytest.raises((GuaranteeViolationError, IndexError)):
        return_old_disk_during_first_election(has_voted)
