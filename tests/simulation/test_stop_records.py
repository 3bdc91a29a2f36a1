"""A planned restart survives another node's death, and no old disk passes for the newest, in virtual time."""

from dataclasses import replace
from itertools import permutations

import pytest

from tenbridge.protocol.configuration import create_configuration, encode_configuration
from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.messages import Append, RecoveryReply, TokenReply, TokenRequest
from tenbridge.replication.stop_records import RestartTokens
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_stop_records import (
    enable_stop_records,
    run_seed,
    stop_after_poll,
    stop_for_exec,
)
from tests.simulation.test_shard_log_scenarios import SEEDS, cut_link, run_reads, start_cluster, write_entry
from tests.simulation.test_voter_counterexamples import (
    LOSS,
    roll_back,
    roll_back_after_two_changes,
    run_traffic,
)
from tests.simulation.voter_scenarios import demote_node


def start_site(seed=0, spare_count=1):
    cluster, *nodes = start_cluster(seed, spare_count=spare_count)
    enable_stop_records(cluster)
    cluster.run_for(1)
    return cluster, *nodes


def restart_node(cluster, node):
    node.start()
    cluster.run_until(node.has_lease)


@pytest.mark.parametrize("first_seed", range(0, 63, 21))
def test_random_faults_with_stop_records_violate_no_guarantee(first_seed):
    for seed in range(first_seed, first_seed + 21):
        run_seed(seed)


@pytest.mark.parametrize(("stop", "spare_count"), [(stop_for_exec, 0), (stop_after_poll, 1)])
@pytest.mark.parametrize(("stopped_index", "dead_index"), [(0, 1), (0, 2), (1, 0), (1, 2)])
def test_shard_survives_one_death_during_a_planned_restart(stop, spare_count, stopped_index, dead_index):
    for seed in SEEDS:
        cluster, *nodes = start_site(seed, spare_count)
        write_entry(cluster)
        stop(cluster, nodes[stopped_index])
        cluster.run_for(0.1)
        cluster.kill(nodes[dead_index])
        cluster.run_for(60 * (seed % 2))
        restart_node(cluster, nodes[stopped_index])
        write_entry(cluster)


def test_process_that_restarts_twice_needs_no_recovery_in_between():
    cluster, leader, follower, _ = start_site(spare_count=0)
    cluster.kill(leader)
    for _ in range(2):
        stop_for_exec(cluster, follower)
        follower.start()
    write_entry(cluster)


@pytest.mark.parametrize("delay_s", [0, 1])
def test_two_replicas_restart_at_once_beside_a_spare_before_a_dead_one_is_demoted(delay_s):
    for seed in SEEDS:
        cluster, *nodes, _ = start_site(seed)
        cluster.kill(nodes.pop(seed % 3))
        write_entry(cluster)
        for stopped_nodes in [nodes[:1], nodes[1:]] if delay_s else [nodes]:
            stop_after_poll(cluster, *stopped_nodes)
            cluster.run_for(delay_s)
        for node in nodes:
            node.start()
            cluster.run_for(5 * delay_s)
        write_entry(cluster)


@pytest.mark.parametrize("spare_count", [0, 1])
def test_replicas_restart_in_turn_while_one_is_dead(spare_count):
    for seed in SEEDS:
        cluster, *nodes = start_site(seed, spare_count)
        cluster.kill(nodes.pop(seed % 3))
        for node in nodes[:2] * 2:
            write_entry(cluster, is_barrier=True)
            stop_after_poll(cluster, node)
            restart_node(cluster, node)
        write_entry(cluster)


@pytest.mark.xfail(reason="the death looks like a partition", raises=GuaranteeViolationError, strict=True)
def test_shard_without_a_witness_survives_the_death_of_the_issuer():
    cluster, _, follower, _ = start_site(spare_count=0)
    stop_after_poll(cluster, follower)
    (issuer_name,) = follower.disk.stop_record.voter_tokens
    cluster.kill(cluster.nodes[issuer_name])
    restart_node(cluster, follower)


@pytest.mark.xfail(reason="both disks may be old ones", raises=GuaranteeViolationError, strict=True)
def test_two_replicas_without_a_witness_restart_at_once_beside_a_dead_one():
    cluster, dead_node, *nodes = start_site(spare_count=0)
    cluster.kill(dead_node)
    cluster.run_for(1)
    stop_after_poll(cluster, *nodes)
    nodes[1].start()
    restart_node(cluster, nodes[0])


@pytest.mark.parametrize("is_death_first", [False, True])
@pytest.mark.parametrize("delay_s", [0, 0.002, 0.05, 0.5, 1.5])
def test_restart_that_follows_another_at_once_survives_a_death(delay_s, is_death_first):
    for seed, order in enumerate(permutations(range(3))):
        cluster, *nodes = start_site(seed)
        first, second, dead_node = (nodes[index] for index in order)
        stop_after_poll(cluster, first)
        write_entry(cluster)
        if is_death_first:
            cluster.kill(dead_node)
        else:
            # The first recovery ends only after the second stop.
            cut_link(cluster, first, dead_node)
        first.start()
        cluster.run_for(delay_s)
        stop_after_poll(cluster, second)
        cluster.run_for(2)
        cluster.kill(dead_node)
        restart_node(cluster, second)
        write_entry(cluster)


def test_issuer_repeats_a_lost_confirmation_after_its_own_restart():
    cluster, dead_node, first, second, _ = start_site()
    stop_after_poll(cluster, first)
    cluster.kill(dead_node)
    cluster.filter_message = lambda sender, recipient, message: (
        sender != second.name or not isinstance(message, TokenReply)
    )
    first.start()
    cluster.run_for(0.1)
    stop_after_poll(cluster, second)
    cluster.filter_message = None
    second.start()
    write_entry(cluster)


@pytest.mark.parametrize("stop", [stop_for_exec, stop_after_poll])
def test_restarted_replica_does_not_wait_for_the_uncommitted_entry_of_a_dead_leader(stop):
    cluster, leader, follower, _, _ = start_site()
    stop(cluster, follower)
    cluster.filter_message = lambda sender, recipient, message: not isinstance(message, Append)
    cluster.submit_write()
    cluster.run_for(0.05)
    follower.start()
    cluster.run_until(lambda: follower.core.recovery.is_complete)
    cluster.kill(leader)
    cluster.filter_message = None
    write_entry(cluster)


def test_replica_with_another_lease_duration_waits_for_every_peer():
    cluster, _, follower, absent_node, _ = start_site()
    cluster.isolate(absent_node)
    stop_after_poll(cluster, follower)
    follower.lease_duration_s = 2.0
    follower.start()
    cluster.run_for(10)
    assert follower.core.recovery.get_awaited_peers() == [absent_node.name]


def run_rollback_to_a_used_record():
    """A replaced host returns, or a snapshot of a stopped one. One voter has seen no later process."""
    cluster, leader, follower, lagging, _ = start_site()
    stop_after_poll(cluster, follower)
    backup = follower.disk
    cluster.isolate(lagging)
    restart_node(cluster, follower)
    write_entry(cluster)
    roll_back(cluster, follower, backup, leader)


def run_rollback_after_a_full_exchange():
    """The process in between has lost the record, and contacts only the voters."""
    cluster, leader, follower, lagging, spare = start_site()
    stop_after_poll(cluster, follower)
    backup, follower.disk = follower.disk, replace(follower.disk, stop_record=None)
    cut_link(cluster, follower, spare)
    cluster.filter_message = lambda sender, recipient, message: not isinstance(message, TokenRequest)
    restart_node(cluster, follower)
    cluster.isolate(lagging)
    write_entry(cluster)
    roll_back(cluster, follower, backup, leader)


def run_rollback_of_two_disks():
    """It exceeds the guarantees, but loses nothing as long as both wait for the third."""
    cluster, leader, *nodes = start_site(spare_count=0)
    cluster.kill(leader)
    cluster.run_for(1)
    stop_after_poll(cluster, *nodes)
    backups = [node.disk for node in nodes]
    for node in (leader, *nodes):
        node.start()
    write_entry(cluster)
    nodes[0].replace_disk(backups[0])
    leader.crash()
    nodes[1].replace_disk(backups[1])
    for node in nodes:
        node.start()
    run_traffic(cluster)


def run_rollback_after_the_issuer_had_an_old_disk():
    """The issuer recovers from a disk with an unused token, and only then is the other disk rolled back."""
    cluster, leader, follower, issuer, spare = start_site()
    stop_after_poll(cluster, follower)
    stop_after_poll(cluster, issuer)
    backup, issuer_backup = follower.disk, issuer.disk
    cut_link(cluster, follower, spare)
    issuer.start()
    restart_node(cluster, follower)
    cluster.filter_message = lambda sender, recipient, message: (
        (sender, recipient) != (follower.name, issuer.name) or isinstance(message, RecoveryReply)
    )
    issuer.replace_disk(issuer_backup)
    issuer.start()
    cluster.run_until(lambda: issuer.core.recovery.is_recovered)
    write_entry(cluster)
    cluster.isolate(issuer)
    write_entry(cluster)
    roll_back(cluster, follower, backup, leader)


def run_rollback_after_two_changes():
    """The process after the record recovers without the issuer, which was demoted in the meantime."""
    cluster, leader, stopped, issuer, spare = start_site()
    cluster.filter_message = lambda sender, recipient, message: (
        recipient == issuer.name or not isinstance(message, TokenRequest)
    )
    stop_after_poll(cluster, stopped)
    roll_back_after_two_changes(cluster, leader, stopped, issuer, spare)


def run_rollback_to_a_running_process():
    """A snapshot holds whatever the process has written outside the disk, and the tokens that it had."""
    cluster, leader, follower, lagging = start_site(spare_count=0)
    cluster.isolate(leader)
    run_reads(cluster, 0.5)
    backup = replace(follower.disk, stop_record=follower.core.create_position_record())
    cluster.blocked_links.clear()
    cut_link(cluster, leader, lagging)
    write_entry(cluster)
    roll_back(cluster, follower, backup, leader)


def run_rollback_beside_a_demoted_replica():
    """The two voters then see what they would see had the learner been dead all along."""
    cluster, leader, voter, learner = start_site(spare_count=0)
    demote_node(cluster, learner)
    write_entry(cluster)
    backup = leader.disk
    cluster.blocked_links.clear()
    cluster.isolate(voter)
    leader.deliver_event(leader.core.replace_silent_voter, learner.name)
    cluster.submit_write()
    cluster.run_for(5)
    roll_back(cluster, leader, backup, learner)


def trust_any_record(monkeypatch):
    monkeypatch.setattr(RestartTokens, "is_record_confirmed", lambda self: self._record is not None)


def accept_either_voter(monkeypatch):
    def is_record_confirmed(self):
        return self._record is not None and bool(self._list_confirmations(self._record.voter_tokens))

    monkeypatch.setattr(RestartTokens, "is_record_confirmed", is_record_confirmed)


def keep_tokens_after_recovery_requests(monkeypatch):
    answer_request = ReplicaCore._answer_recovery_request

    def keep_tokens(self, *arguments):
        issued_tokens = dict(self.tokens.issued_tokens)
        answer_request(self, *arguments)
        self.tokens.issued_tokens = issued_tokens

    monkeypatch.setattr(ReplicaCore, "_answer_recovery_request", keep_tokens)


def keep_restored_tokens(monkeypatch):
    monkeypatch.setattr(RestartTokens, "discard_restored_tokens", lambda self: None)


def keep_tokens_after_changes(monkeypatch):
    monkeypatch.setattr(
        RestartTokens, "set_configuration", lambda self, each: setattr(self, "_configuration", each)
    )


def write_position_file(monkeypatch):
    """A record that is current at every crash, as a file on tmpfs would be."""
    monkeypatch.setattr(ReplicaCore, "create_position_record", lambda self: self.create_stop_record(True))


def promote_learner_without_a_quorum(monkeypatch):
    def replace_silent_voter(self, now, name):
        self.leadership.append_entry(encode_configuration(create_configuration([self.name, name])), now)

    monkeypatch.setattr(ReplicaCore, "replace_silent_voter", replace_silent_voter)


def test_random_replays_lose_a_write_without_the_confirmation(monkeypatch):
    trust_any_record(monkeypatch)
    with pytest.raises(GuaranteeViolationError, match=f"{LOSS}|single_leader"):
        list(map(run_seed, range(63)))


@pytest.mark.parametrize(
    ("run_scenario", "disable_rule"),
    [
        (run_rollback_to_a_used_record, trust_any_record),
        (run_rollback_to_a_used_record, accept_either_voter),
        (run_rollback_after_a_full_exchange, keep_tokens_after_recovery_requests),
        (run_rollback_of_two_disks, accept_either_voter),
        (run_rollback_after_the_issuer_had_an_old_disk, keep_restored_tokens),
        (run_rollback_after_two_changes, keep_tokens_after_changes),
        (run_rollback_to_a_running_process, write_position_file),
        (run_rollback_beside_a_demoted_replica, promote_learner_without_a_quorum),
    ],
)
def test_scenario_loses_a_write_only_without_its_rule(run_scenario, disable_rule, monkeypatch):
    # The last two scenarios call these where a rejected design would act.
    for name in ("create_position_record", "replace_silent_voter"):
        monkeypatch.setattr(ReplicaCore, name, lambda *_: None, raising=False)
    run_scenario()
    disable_rule(monkeypatch)
    with pytest.raises(GuaranteeViolationError, match=f"{LOSS}|single_leader"):
        run_scenario()
