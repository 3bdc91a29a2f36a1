"""Losses of a shard's data that are noticed late, missed, or assumed wrongly."""

import time

import pytest

from tenbridge.node.state.shards import GATEWAY_REPORT_TIMEOUT_S
from tests.backup.test_generations import NODES
from tests.backup.test_late_mounts import mount_volumes, start_without_volumes
from tests.backup.test_restart_wait import roll_back_delete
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
    cluster.create_client(role="loader").put_document("deleted", "text")
    roll_back_delete(cluster, "deleted", NODES[:1])
    cluster.restart(NODES[0])
    time.sleep(GATEWAY_REPORT_TIMEOUT_S)
    bodies = [Gateway(cluster, "site-01").search("text") for _ in range(50)]
    with detect_known_issue():
        assert not any(body.get("hits") for body in bodies)
