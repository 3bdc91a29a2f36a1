"""Absent nodes and hung disks that stop or delay a shard, in virtual time."""

import pytest

from tenbridge.gateway.writes.writer import WRITE_TIMEOUT_S
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.simulation.shard_log_cluster import SimulatedCluster
from tests.simulation.shard_log_stop_records import stop_after_poll
from tests.simulation.test_shard_log_scenarios import start_cluster, write_entry
from tests.simulation.test_stop_records import start_site
from tests.simulation.voter_scenarios import demote_node

RECOVERY_TIMEOUT_S = 60


@pytest.mark.xfail(reason="only one peer holds the stop notice", raises=KnownIssueError, strict=True)
def test_shard_survives_one_death_during_a_planned_restart():
    cluster, _, restarted_node, _ = start_cluster()
    notices = restarted_node.core.create_stop_notice(cluster.names)
    cluster.send_messages(restarted_node.name, notices)
    cluster.kill(restarted_node)
    cluster.run_for(0.1)
    cluster.kill(cluster.nodes[notices[0][0]])
    restarted_node.start()
    cluster.run_for(RECOVERY_TIMEOUT_S)
    with detect_known_issue():
        assert restarted_node.has_lease()


@pytest.mark.xfail(reason="only a leader promotes a learner", raises=KnownIssueError, strict=True)
def test_demoted_node_that_returns_replaces_a_dead_voter():
    cluster, leader, voter, demoted_node = start_cluster()
    demote_node(cluster, demoted_node)
    write_entry(cluster)
    cluster.kill(voter)
    cluster.blocked_links.clear()
    cluster.run_for(RECOVERY_TIMEOUT_S)
    with detect_known_issue():
        assert leader.has_lease()


@pytest.mark.xfail(reason="the absent node may hold a log", raises=KnownIssueError, strict=True)
def test_new_shard_starts_with_two_of_its_three_nodes():
    cluster = SimulatedCluster(0, 3)
    cluster.kill(cluster.nodes[cluster.names[-1]])
    cluster.run_for(RECOVERY_TIMEOUT_S)
    with detect_known_issue():
        assert cluster.list_leaders()


@pytest.mark.parametrize(
    "write_count",
    [
        0,
        pytest.param(
            3_000,
            marks=pytest.mark.xfail(
                reason="the slow node must first catch up", raises=KnownIssueError, strict=True
            ),
        ),
    ],
)
def test_slow_node_and_one_peer_serve_directly_after_a_load(write_count):
    cluster, _, slow_node, stopped_node = start_cluster()
    slow_node.write_delay_s = 1
    for _ in range(write_count):
        write_entry(cluster)
    cluster.kill(stopped_node)
    acknowledged_count = cluster.counters["writes"]
    cluster.submit_write()
    cluster.run_for(WRITE_TIMEOUT_S)
    with detect_known_issue():
        assert cluster.counters["writes"] > acknowledged_count


@pytest.mark.xfail(reason="the absent voter has issued no token", raises=KnownIssueError, strict=True)
def test_shard_survives_a_death_during_a_restart_that_began_while_the_third_node_was_down():
    cluster, leader, restarted_node, absent_node, *_ = start_site()
    stop_after_poll(cluster, absent_node)
    cluster.run_for(1)
    stop_after_poll(cluster, restarted_node)
    absent_node.start()
    cluster.run_for(1)
    cluster.kill(leader)
    restarted_node.start()
    cluster.run_for(RECOVERY_TIMEOUT_S)
    with detect_known_issue():
        assert restarted_node.has_lease()


@pytest.mark.xfail(reason="the election timeout is longer", raises=KnownIssueError, strict=True)
def test_silent_leader_delays_a_write_no_longer_than_a_silent_follower():
    cluster, leader, _, _ = start_cluster()
    cluster.isolate(leader)
    duration_s = cluster.run_until(lambda: set(cluster.list_leaders()) - {leader})
    with detect_known_issue():
        assert duration_s <= 0.62
