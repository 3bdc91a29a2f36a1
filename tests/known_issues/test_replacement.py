"""A replacement that is safe, but refused."""

import pytest

from tests.backup.test_generations import NODES, reopen_closed_site, replace_node
from tests.process.support import create_cluster
from tests.support import wait_until


@pytest.mark.xfail(reason="replicas that await a peer cannot prove the reopening", raises=AssertionError)
def test_dead_node_of_a_reopened_site_is_replaced_after_its_peers_crashed(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1) as cluster:
        cluster.wipe(*NODES)
        cluster.start()
        reopen_closed_site(cluster, "lost")
        cluster.kill(*NODES)
        cluster.restart(*NODES[1:])
        admin = cluster.create_client(role="admin")
        wait_until(lambda: sum(bool(node.replicas) for node in admin.get_status().nodes) == 2)
        replace_node(cluster, NODES[0])
