"""Gateways avoid a site's first node while it catches up, and return to it afterwards."""

import asyncio

from tenbridge.config import GatewayConfig
from tenbridge.protocol.method import Empty
from tenbridge.protocol.search import GET_SEARCH_COUNTERS
from tenbridge.replication.replica import scan_log_payloads
from tests.process.support import (
    Gateway,
    ScoreChecker,
    apply_patches,
    create_cluster,
    create_network,
    create_texts,
    get_data_directory,
    put_texts,
    run_searches,
    wait_for_observations,
)
from tests.support import wait_until

NODES = [f"site-00-node-{index}" for index in range(3)]
SEARCH_COUNT = 200


def read_counters(cluster):
    async def call_nodes():
        network = create_network(cluster, "site-00-gateway-0", GatewayConfig)
        try:
            return [await network.get_peer(name).call(GET_SEARCH_COUNTERS, Empty(), 20) for name in NODES]
        finally:
            network.close()

    return asyncio.run(call_nodes())


def compact_logs(cluster, text):
    """Write until no log holds the put of `text`. A replay of that entry would include its vector."""

    def write_and_check_logs():
        put_texts(cluster, create_texts("filler", 100))
        paths = [path for name in NODES for path in get_data_directory(cluster, name).glob("log/shard-*")]
        return not any(text.encode() in payload for path in paths for payload in scan_log_payloads(path))

    wait_until(write_and_check_logs)


def test_replaced_first_node_gets_no_searches_until_it_has_its_vectors(tmp_path):
    with apply_patches("shorten_log", "simulate_low_disk"), create_cluster(tmp_path, sites=1) as cluster:
        put_texts(cluster, texts := create_texts("case", 5_000))
        compact_logs(cluster, texts["case-4999"])
        # The node gets its documents from snapshots, but its backfill waits for disk space.
        marker_path = get_data_directory(cluster, NODES[0]) / "low-disk"
        with run_searches([Gateway(cluster)], interval_s=0.001) as observations:
            wait_for_observations(observations)
            cluster.wipe(NODES[0])
            marker_path.parent.mkdir(mode=0o700)
            marker_path.touch()
            cluster.restart(NODES[0])
            client = cluster.create_client()
            wait_until(lambda: any("is waiting" in problem for problem in client.get_status().problems))
            before = read_counters(cluster)
            wait_for_observations(observations, SEARCH_COUNT)
            after = read_counters(cluster)
            # Only a second hedge may reach it. A forwarded search counts one failover for each of two shards.
            assert after[0].shard_failovers - before[0].shard_failovers < SEARCH_COUNT / 2
            for index in (1, 2):
                assert after[index].shard_scans - before[index].shard_scans > SEARCH_COUNT / 2
            marker_path.unlink()
            wait_until(lambda: read_counters(cluster)[0].shard_scans > SEARCH_COUNT)
        ScoreChecker(cluster).check_observations(observations)
