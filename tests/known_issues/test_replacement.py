"""Known issues of `replace`."""

import pytest

from tests.backup.test_generations import NODES, replace_node
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.process.support import apply_patches, create_cluster
from tests.support import wait_until


@pytest.mark.xfail(reason="a waiting replica reports its last flush", raises=KnownIssueError, strict=False)
def test_dead_node_is_replaced_after_its_peers_crashed_before_their_flush(tmp_path):
    with (
        apply_patches("skip_requested_flushes"),
        create_cluster(tmp_path / "cluster", sites=1, shards=2) as cluster,
    ):
        admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
        assert admin.get_policy().closed_reason is None
        cluster.kill(*NODES)
        cluster.restart(*NODES[1:])
        wait_until(lambda: sum(bool(node.replicas) for node in admin.get_status().nodes) == 2)
        with detect_known_issue():
            replace_node(cluster, NODES[0])
