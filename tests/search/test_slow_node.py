"""A search that has no time for a second scan."""

import time
from concurrent.futures import ThreadPoolExecutor

from tenbridge.protocol.documents import compute_shard
from tests.process.support import Gateway, apply_patches, create_cluster


def test_search_that_waits_for_a_slow_node_survives_an_overwritten_hit(tmp_path):
    ids = {compute_shard(key, 2): key for key in map(str, range(32))}.values()
    with create_cluster(tmp_path, sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        cluster.terminate("site-00-node-1")
        with apply_patches("delay_scans"):
            cluster.start()
        cluster.wait_until_healthy()
        loader = cluster.create_client(role="loader")
        loader.put_documents([{"id": key, "text": "cash"} for key in ids])
        with ThreadPoolExecutor(1) as executor:
            response = executor.submit(Gateway(cluster).search, "cash", timeout_ms=11_000)
            while not response.done():
                loader.put_documents([{"id": key, "text": f"cash {time.monotonic()}"} for key in ids])
                time.sleep(0.2)
    assert {hit["id"] for hit in response.result().get("hits", ()) if "cash" in hit["text"]} == set(ids)
