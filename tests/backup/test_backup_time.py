"""The time that a backup prints."""

import time

from tests.process.support import apply_patches, create_cluster


def test_fast_clocks_of_a_node_and_its_gateway_do_not_advance_the_time_of_a_backup(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1) as cluster:
        with apply_patches("advance_wall_clock"):
            for name in ("site-00-node-0", "site-00-gateway-0"):
                cluster.terminate(name)
                cluster.restart(name)
                cluster.wait_until_healthy()
        start_time = time.time()
        summary = cluster.create_client(role="admin").create_backup(tmp_path / "backup")
        assert start_time - 600 < summary.earliest_time <= time.time()
