"""`replace` decides from the flushed state of restarted peers whether the site is open."""

import pytest

from tests.backup.test_generations import NODES, reopen_closed_site, replace_node
from tests.process.support import check_each_node, create_cluster, create_texts, put_texts
from tests.support import wait_until


@pytest.mark.parametrize("history", ["new", "reopened", "reopened without one peer"])
def test_dead_node_of_an_open_site_is_replaced_after_its_peers_crashed(tmp_path, history):
    with create_cluster(tmp_path / "cluster", sites=1, shards=2) as cluster:
        admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
        if history != "new":
            cluster.wipe(*NODES)
            cluster.start()
            wait_until(lambda: admin.get_status().replicas_healthy)
        put_texts(cluster, texts := create_texts("report", 20))
        if history == "reopened without one peer":
            cluster.kill(NODES[2])
            admin.change_policy(reopen=True, send_terms=True)
        elif history == "reopened":
            reopen_closed_site(cluster, "lost")
        cluster.kill(*NODES)
        cluster.restart(*NODES[1:])
        wait_until(lambda: sum(bool(node.replicas) for node in admin.get_status().nodes) == 2)
        replace_node(cluster, NODES[0])
        assert admin.get_policy().closed_reason is None
        check_each_node(cluster, texts)
