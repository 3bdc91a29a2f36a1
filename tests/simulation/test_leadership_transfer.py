"""Leadership transfers in virtual time. The checkers run throughout every scenario."""

from tenbridge.replication.messages import CampaignRequest
from tests.simulation.test_shard_log_scenarios import SEEDS, start_cluster, write_entry


def test_follower_obtains_the_leadership_without_a_lost_write_or_lease():
    for seed in SEEDS:
        cluster, _, follower, _ = start_cluster(seed)
        cluster.submit_write()
        cluster.submit_write(is_barrier=True)
        follower.deliver_event(follower.request_leadership)
        for _ in range(50):
            cluster.run_for(0.001)
            assert all(node.has_lease() for node in cluster.nodes.values())
        assert cluster.list_leaders() == [follower]
        assert (cluster.counters["writes"], cluster.counters["barriers"]) == (1, 1)


def test_resigning_leader_chooses_a_follower_whose_disk_keeps_up():
    for seed in SEEDS:
        cluster, leader, slow_follower, follower = start_cluster(seed)
        slow_follower.write_delay_s = 1000
        write_entry(cluster)
        cluster.run_for(1.5)
        slow_follower.deliver_event(slow_follower.request_leadership)
        cluster.run_for(0.01)
        assert write_entry(cluster) < 0.05
        leader.deliver_event(leader.resign_leadership)
        cluster.run_for(0.05)
        assert cluster.list_leaders() == [follower]


def test_leader_accepts_writes_again_after_a_lost_campaign_request():
    for seed in SEEDS:
        cluster, leader, _, _ = start_cluster(seed)
        cluster.filter_message = lambda _, __, message: not isinstance(message, CampaignRequest)
        leader.deliver_event(leader.resign_leadership)
        cluster.submit_write()
        cluster.run_for(1.3)
        assert cluster.counters["writes"] == 0
        write_entry(cluster)
        assert cluster.list_leaders() == [leader]
