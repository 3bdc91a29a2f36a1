"""Slow disks in virtual time. The checkers run throughout every scenario."""

import pytest

from tests.simulation.test_shard_log_scenarios import SEEDS, start_cluster, write_entry


def run_writes(cluster, duration_s, lease_holders=()):
    for _ in range(int(duration_s / 0.2)):
        cluster.submit_write()
        cluster.run_for(0.2)
        assert all(node.has_lease() for node in lease_holders)


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("write_delay_s", [2, 4, 8, 1000])
def test_leader_with_a_slow_disk_is_replaced_before_a_lease_lapses(write_delay_s, member_count):
    for seed in SEEDS:
        cluster, leader, *followers = start_cluster(seed, member_count)
        leader.write_delay_s = write_delay_s
        run_writes(cluster, 15, followers)
        assert leader not in cluster.list_leaders()
        assert write_entry(cluster) < 0.1
        run_writes(cluster, 30, followers)
        assert leader.core.disk_lag.has_repeated_lag(leader.read_clock())


def test_equally_slow_disks_cause_no_election():
    cluster, *nodes = start_cluster()
    cluster.random.random = lambda: 0.8
    for node in nodes:
        node.write_delay_s = 3
    run_writes(cluster, 60)
    assert len(cluster.history.leaders) == 1


def test_leader_with_a_slow_disk_stays_while_every_majority_needs_it():
    cluster, leader, follower, _ = start_cluster()
    cluster.kill(follower)
    leader.write_delay_s = 4
    run_writes(cluster, 30)
    assert cluster.list_leaders() == [leader] and cluster.counters["writes"] > 0
