"""A replica that is a whole lease behind repeats its probe, so that barriers need not await it."""

import pytest

from tenbridge.protocol.configuration import create_configuration
from tenbridge.replication.leases import ReadLease
from tenbridge.replication.messages import Probe
from tenbridge.replication.settings import Timing
from tests.simulation.test_shard_log_scenarios import SEEDS, run_reads, start_cluster, write_entry

LEASE_DURATION_S = 2.5
MAX_BARRIER_DELAY_S = 2.75


@pytest.mark.parametrize("member_count", [3, 5])
def test_follower_with_a_hung_disk_delays_only_the_first_barriers(member_count):
    """The deletion of long records sends dozens of barriers, one after another."""
    cluster, _, follower, *_ = start_cluster(member_count=member_count)
    follower.write_delay_s = 1_000
    for _ in range(1_000):
        write_entry(cluster)
    durations_s = [write_entry(cluster, is_barrier=True) for _ in range(31)]
    assert sum(durations_s) < LEASE_DURATION_S + MAX_BARRIER_DELAY_S + 1


def test_follower_whose_disk_resumes_misses_no_barrier_and_regains_its_lease():
    """The checkers fail any read that lacks an acknowledged barrier."""
    for seed in SEEDS:
        cluster, _, follower, _ = start_cluster(seed)
        follower.write_delay_s = 3 + seed
        for _ in range(300):
            write_entry(cluster)
        follower.write_delay_s = 0.02
        for _ in range(10 * (5 + seed)):
            cluster.submit_write(True)
            run_reads(cluster, 0.1)
        cluster.run_until(follower.has_lease)
        assert cluster.counters["barriers"] > 0


def test_expired_target_that_never_commits_does_not_stop_the_probes():
    lease = ReadLease(0, "a", 100, Timing(LEASE_DURATION_S), 0.0)
    lease.set_configuration(create_configuration(("a", "b", "c")))

    def exchange_probes(now, peer_last_index):
        lease.send_probes(now, True, 5, outbox := [])
        answer = Probe(0, 1, False, outbox[0][1].probe_id, peer_last_index, LEASE_DURATION_S)
        lease.receive_probe("b", answer, 5, now)

    exchange_probes(0.0, 7)
    exchange_probes(3.0, 9)
    # The next leader truncates the entries 8 and 9.
    for now in (3.3, 3.6, 3.9):
        lease.extend_expiry(7)
        exchange_probes(now, 7)
    lease.extend_expiry(7)
    assert lease.is_held(4.0)
