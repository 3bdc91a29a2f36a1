"""Restarts while another replica is absent, in virtual time. The checkers run throughout every scenario."""

import pytest

from tenbridge.replication.leases import ReadLease
from tenbridge.replication.recovery import RecoveryExchange
from tests.simulation.shard_log_checkers import GuaranteeViolationError
from tests.simulation.shard_log_clean_stops import run_seed, stop_cleanly
from tests.simulation.shard_log_node import Disk
from tests.simulation.test_shard_log_scenarios import SEEDS, run_reads, start_cluster, write_entry


@pytest.mark.parametrize("first_seed", range(0, 120, 40))
def test_random_faults_with_clean_stops_violate_no_guarantee(first_seed):
    for seed in range(first_seed, first_seed + 40):
        run_seed(seed)


@pytest.mark.parametrize("dead_index", [0, 1])
def test_replicas_restart_cleanly_in_turn_while_one_is_dead(dead_index):
    for seed in SEEDS:
        cluster, *nodes = start_cluster(seed)
        cluster.kill(nodes.pop(dead_index))
        for node in nodes * 2:
            write_entry(cluster, is_barrier=True)
            run_reads(cluster, 0.5)
            stop_cleanly(cluster, node)
            cluster.run_for(0.1)
            node.start()
            cluster.run_until(node.has_lease)
        write_entry(cluster)


@pytest.mark.xfail(reason="a crashed replica cannot prove that its disk is not an old one", strict=True)
def test_replica_recovers_from_a_crash_before_a_dead_one_is_demoted():
    cluster, _, follower, dead_node = start_cluster()
    cluster.kill(dead_node)
    cluster.kill(follower)
    follower.start()
    write_entry(cluster)


@pytest.mark.xfail(reason="no running peer holds a stop notice", raises=GuaranteeViolationError, strict=True)
def test_two_replicas_restart_at_once_before_a_dead_one_is_demoted():
    cluster, *nodes, dead_node = start_cluster()
    cluster.kill(dead_node)
    for node in nodes:
        stop_cleanly(cluster, node)
    cluster.run_for(0.1)
    for node in nodes:
        node.start()
    cluster.run_until(nodes[0].has_lease)


def restart_without_an_entry(stop):
    """The leader and one follower acknowledge an entry. The leader dies, and that follower loses it."""
    cluster, leader, follower, lagging = start_cluster()
    ((_, old_notice),) = follower.core.create_stop_notice([lagging.name])
    backup = follower.disk
    if stop == "used_notice":
        lagging.deliver_event(lagging.receive_messages, follower.name, [old_notice])
    follower.crash()
    follower.start()
    run_reads(cluster, 1)
    cluster.blocked_links |= {(leader.name, lagging.name)}
    write_entry(cluster)
    leader.crash()
    if stop == "delayed_notice":
        lagging.deliver_event(lagging.receive_messages, follower.name, [old_notice])
    elif stop in ("clean", "clean_and_wiped", "both_clean"):
        cluster.send_messages(follower.name, follower.core.create_stop_notice([lagging.name]))
    follower.replace_disk(Disk() if stop == "clean_and_wiped" else backup)
    cluster.run_for(0.1)
    if stop == "both_clean":
        stop_cleanly(cluster, lagging)
        lagging.start()
    follower.start()
    run_reads(cluster, 10)
    assert follower.core.recovery.get_awaited_peers() == [leader.name]


@pytest.mark.parametrize(
    "stop", ["crash", "clean", "clean_and_wiped", "both_clean", "used_notice", "delayed_notice"]
)
def test_replica_with_an_old_or_empty_disk_waits_for_every_peer(stop, monkeypatch):
    restart_without_an_entry(stop)
    if stop == "delayed_notice":
        monkeypatch.setattr(ReadLease, "is_after_restart", lambda *_: True)
    else:
        monkeypatch.setattr(
            RecoveryExchange, "_can_omit_peers", lambda self, *_: self._has_silent_peer and self._replies
        )
    with pytest.raises(GuaranteeViolationError, match=r"agreement|bounded_staleness"):
        restart_without_an_entry(stop)


def test_replica_with_another_lease_duration_waits_for_every_peer():
    cluster, _, follower, absent_node = start_cluster()
    cluster.isolate(absent_node)
    cluster.run_for(0.5)
    stop_cleanly(cluster, follower)
    cluster.run_for(0.1)
    follower.lease_duration_s = 2.0
    follower.start()
    cluster.run_for(10)
    assert follower.core.recovery.get_awaited_peers() == [absent_node.name]
