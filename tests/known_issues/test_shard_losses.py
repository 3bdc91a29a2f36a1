"""Losses of a shard's data that are noticed late, missed, or assumed wrongly."""

import time

import pytest

from tenbridge.node.state.shards import GATEWAY_REPORT_TIMEOUT_S
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import GATEWAY, NODES, copy_disk, install_disk
from tests.backup.test_late_mounts import mount_volumes, start_without_volumes
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway
from tests.support import wait_until


@pytest.mark.xfail(reason="both histories hold acknowledged entries", raises=KnownIssueError, strict=True)
def test_shard_recovers_after_late_mounts_beside_a_lagging_node(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    cluster.kill(NODES[2])
    cluster.create_client(role="loader").put_document("report", "text")
    mount_volumes(cluster, start_without_volumes(cluster))
    client = cluster.create_client()
    with detect_known_issue():
        assert wait_until(lambda: client.get_status().replicas_healthy, 8, "the recovery")


@pytest.mark.xfail(reason="no running process knows of the delete", raises=KnownIssueError, strict=False)
def test_rolled_back_shard_serves_no_deleted_document_while_its_gateway_is_down(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, **SINGLE_NODE)
    loader = cluster.create_client(role="loader")
    loader.put_document("deleted", "text")
    old_disk = copy_disk(cluster, NODES[0])
    cluster.start()
    loader.delete_document("deleted")
    wait_for_saved_position(cluster)
    cluster.kill(GATEWAY)
    install_disk(cluster, NODES[0], old_disk)
    cluster.restart(NODES[0])
    time.sleep(GATEWAY_REPORT_TIMEOUT_S)
    bodies = [Gateway(cluster, "site-01").search("text") for _ in range(50)]
    with detect_known_issue():
        assert not any(body.get("hits") for body in bodies)


@pytest.mark.xfail(reason="each replica waits for a gateway's report", raises=KnownIssueError, strict=False)
def test_site_without_a_gateway_serves_after_its_nodes_restart_in_turn(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=1)
    cluster.kill(GATEWAY)
    for name in NODES:
        cluster.terminate(name)
        cluster.restart(name)
        time.sleep(1)
    with detect_known_issue():
        assert "hits" in Gateway(cluster, "site-01").search("text", timeout_ms=1_000)
