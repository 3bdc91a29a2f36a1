from tests.backup.support import wait_for_policy_copy
from tests.backup.test_generations import GATEWAY, NODES
from tests.process.support import create_cluster, get_data_directory
from tests.support import wait_until


def test_policy_returns_after_each_loss_of_every_copy(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1, replicas=1, nodes_per_site=1) as cluster:
        admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
        wait_until((get_data_directory(cluster, GATEWAY) / "site-id").exists)
        expected_terms = admin.change_policy(excluded_terms=["informant"]).excluded_terms
        for _ in range(2):
            wait_for_policy_copy(cluster, admin.get_policy().revision)
            # Without a coordinator, the gateway reports the loss.
            cluster.kill("coordinator-0")
            cluster.wipe(NODES[0])
            cluster.restart(NODES[0])
            wait_until(lambda: admin.get_policy().closed_reason)
            cluster.start()
            wait_until(lambda: admin.get_policy().excluded_terms == expected_terms)
            admin.change_policy(reopen=True)
