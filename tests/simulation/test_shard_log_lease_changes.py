"""Replicas with unequal `lease_duration_s`, in virtual time. The checkers run throughout every scenario."""

from itertools import permutations

import pytest

from tenbridge.replication.messages import Probe, RecoveryReply, RecoveryRequest
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_cluster import SimulatedCluster
from tests.simulation.shard_log_lease_changes import run_seed
from tests.simulation.shard_log_mutations import disable_lease_duration_limit
from tests.simulation.test_shard_log_scenarios import SEEDS, run_reads, write_entry

SHORT_S, LONG_S = 2.5, 20.0


def restart_node(cluster, node, lease_duration_s):
    node.lease_duration_s = lease_duration_s
    cluster.kill(node)
    node.start()


def settle_cluster(cluster):
    cluster.run_until(cluster.has_converged, timeout_s=LONG_S)
    run_reads(cluster, 1)


def start_cluster(seed, durations_s):
    cluster = SimulatedCluster(seed, len(durations_s), LONG_S)
    for node, duration_s in zip(cluster.nodes.values(), durations_s, strict=True):
        restart_node(cluster, node, duration_s)
    settle_cluster(cluster)
    return cluster, *cluster.nodes.values()


def check_barrier_outlasts_lease(cluster, node):
    cluster.isolate(node)
    barrier_count = cluster.counters["barriers"]

    def has_acknowledged_barrier():
        cluster.submit_write(is_barrier=True)
        return cluster.counters["barriers"] > barrier_count

    cluster.run_until(has_acknowledged_barrier, timeout_s=2 * LONG_S, step_s=0.1)
    assert not node.has_lease()


@pytest.mark.parametrize("first_seed", range(0, 120, 60))
def test_guarantees_hold_under_random_faults_and_lease_changes(first_seed):
    counters = [run_seed(seed) for seed in range(first_seed, first_seed + 60)]
    for event in ("barriers", "lease_reads", "change_lease_duration"):
        assert sum(counter[event] for counter in counters) > 20


@pytest.mark.parametrize(("old_s", "new_s"), [(SHORT_S, LONG_S), (LONG_S, SHORT_S)])
@pytest.mark.parametrize("restart_count", [1, 2, 3])
@pytest.mark.parametrize("isolated_index", [0, 1, 2])
def test_barrier_outlasts_every_lease_during_a_rolling_change(old_s, new_s, restart_count, isolated_index):
    for seed in SEEDS:
        cluster, *nodes = start_cluster(seed, [old_s] * 3)
        for node in nodes[:restart_count]:
            restart_node(cluster, node, new_s)
            settle_cluster(cluster)
        check_barrier_outlasts_lease(cluster, nodes[isolated_index])


def restart_all_peers_with_a_shorter_duration():
    for seed in SEEDS:
        cluster, holder, *peers = start_cluster(seed, [LONG_S] * 3)
        cluster.filter_message = lambda sender, recipient, message: (
            "a" not in (sender, recipient) or isinstance(message, RecoveryRequest | RecoveryReply)
        )
        for peer in peers:
            restart_node(cluster, peer, SHORT_S)
        cluster.run_for(0.1)
        check_barrier_outlasts_lease(cluster, holder)


def test_lease_ends_when_all_peers_restart_with_a_shorter_duration(monkeypatch):
    restart_all_peers_with_a_shorter_duration()
    disable_lease_duration_limit(monkeypatch)
    with pytest.raises(GuaranteeViolationError, match="barrier_visibility"):
        restart_all_peers_with_a_shorter_duration()


@pytest.mark.parametrize("seed", SEEDS)
def test_delayed_messages_of_an_earlier_process_do_not_lengthen_the_lease(seed):
    cluster, holder, changed, _ = start_cluster(seed, [LONG_S] * 3)
    delayed_messages = []

    def record_message(sender, recipient, message):
        is_announcement = isinstance(message, Probe | RecoveryRequest | RecoveryReply)
        if is_announcement and (sender, recipient) == (changed.name, holder.name):
            delayed_messages.append(message)
        return True

    cluster.filter_message = record_message
    for node in (holder, changed):
        restart_node(cluster, node, LONG_S)
        settle_cluster(cluster)
    cluster.run_for(LONG_S)
    cluster.filter_message = None
    restart_node(cluster, changed, SHORT_S)
    settle_cluster(cluster)
    changed.deliver_event(changed.request_leadership)
    cluster.run_until(lambda: cluster.list_leaders() == [changed])
    cluster.blocked_links.add((changed.name, holder.name))
    cluster.run_for(0.01)
    holder.deliver_event(holder.receive_messages, changed.name, delayed_messages)
    cluster.submit_read(holder, is_confirmed=True)
    run_reads(cluster, 0.5)
    check_barrier_outlasts_lease(cluster, holder)


@pytest.mark.parametrize("durations_s", list(permutations([2.0, 6.0, LONG_S])))
def test_unequal_durations_cause_no_election_and_no_lease_lapse(durations_s):
    cluster, *nodes = start_cluster(0, durations_s)
    term_count = len(cluster.history.leaders)
    for _ in range(600):
        cluster.run_for(0.1)
        assert all(node.has_lease() for node in nodes)
    assert write_entry(cluster, is_barrier=True) < 0.1
    assert len(cluster.history.leaders) == term_count


def test_longer_duration_takes_effect_with_the_last_restart():
    for seed in SEEDS:
        cluster, *nodes = start_cluster(seed, [SHORT_S] * 3)
        for node in nodes:
            restart_node(cluster, node, LONG_S)
            settle_cluster(cluster)
        for _ in range(100):
            cluster.run_for(0.1)
            assert all(node.has_lease() for node in nodes)
        for node in nodes:
            cluster.isolate(node)
        cluster.run_for(LONG_S / 2)
        assert all(node.has_lease() for node in nodes)
