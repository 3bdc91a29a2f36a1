"""Losses of a shard's data that are noticed late, missed, or assumed wrongly."""

import pytest

from tests.backup.test_generations import NODES
from tests.backup.test_late_mounts import mount_volumes, start_without_volumes
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.support import wait_until


@pytest.mark.xfail(
    reason="the third node has started a generation without the others' entries",
    raises=KnownIssueError,
    strict=True,
)
def test_shard_recovers_after_late_mounts_beside_a_lagging_node(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    cluster.kill(NODES[2])
    cluster.create_client(role="loader").put_document("report", "text")
    mount_volumes(cluster, start_without_volumes(cluster))
    client = cluster.create_client()
    with detect_known_issue():
        assert wait_until(lambda: client.get_status().replicas_healthy, 8, "the recovery")
