import shutil
import time

import pytest

from tenbridge.errors import ConflictError
from tests.process.support import create_cluster, create_texts, get_data_directory, put_texts
from tests.support import wait_until
from tests.support.commands import run_command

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


@pytest.mark.parametrize("lost_directories", [("documents", "log"), ("log",)])
def test_second_loss_of_one_shard_changes_the_closure_id(tmp_path, lost_directories):
    with create_cluster(tmp_path, sites=1, shards=2, replicas=1, nodes_per_site=2) as cluster:
        node, admin = cluster.list_names("node")[1], cluster.create_client(role="admin")
        policies = []
        for _ in range(2):
            admin.accept_data_loss()
            put_texts(cluster, create_texts("case", 20))
            # The erasure flushes the database, which then outlasts the log.
            run_command("erase", "--directory", cluster.directory)
            cluster.kill(node)
            for child in lost_directories:
                shutil.rmtree(get_data_directory(cluster, node) / child)
            cluster.start()
            policies.append(admin.get_policy())
        assert "shard 1" in policies[0].closed_reason
        with pytest.raises(ConflictError, match="lost data again"):
            admin.change_policy(reopen=True, if_closure_id=policies[0].closure_id)
        assert admin.change_policy(reopen=True, if_closure_id=policies[1].closure_id).closed_reason is None
