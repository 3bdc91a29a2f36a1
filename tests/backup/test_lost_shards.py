import shutil
import time

from tests.process.support import create_cluster, get_data_directory
from tests.support import wait_until

ADOPTION_TIMEOUT_S = 4


def test_shard_that_learns_the_record_before_an_emptied_shard_0_records_its_loss(tmp_path):
    with create_cluster(tmp_path, sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        nodes = cluster.list_names("node")
        directory = get_data_directory(cluster, nodes[1])
        wait_until((get_data_directory(cluster, "site-00-gateway-0") / "site-id").exists)
        wait_until((directory / "record.msgpack").exists)
        cluster.kill(*cluster.list_names())
        cluster.wipe(nodes[0])
        for child in ("documents", "log"):
            shutil.rmtree(directory / child)
        cluster.restart(*nodes)
        # Without a gateway or coordinator, only shard 1 knows the record.
        time.sleep(ADOPTION_TIMEOUT_S)
        cluster.start()
        assert "shard 1 lost every copy" in cluster.create_client(role="admin").get_policy().closed_reason
