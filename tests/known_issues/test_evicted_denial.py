"""A denial that a backup no longer holds."""

import pytest

from tenbridge.storage.access_requests import MAX_STORED_REQUESTS
from tests.backup.test_generations import NODES, reopen_closed_site, replace_node
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.support import wait_until


@pytest.mark.xfail(reason="an evicted denial leaves no tombstone", raises=KnownIssueError, strict=False)
def test_restore_over_a_stale_replica_applies_an_evicted_denial(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=2, shards=1)
    admin = cluster.create_client(role="admin", read_retry_timeout_s=60)
    approver = cluster.create_client(role="approver", read_retry_timeout_s=60)
    requester = cluster.create_client("site-01", read_retry_timeout_s=60)
    cluster.create_client(role="loader").put_document("report", "case file")
    request_id = requester.request_access("site-00", "report", "reason").request_id
    wait_until(
        lambda: len({each.applied_index for node in admin.get_status().nodes for each in node.replicas}) == 1
    )
    cluster.kill(NODES[0])
    approver.decline_access_request(request_id)
    for _ in range(MAX_STORED_REQUESTS):
        approver.decline_access_request(requester.request_access("site-00", "report", "reason").request_id)
    admin.create_backup(tmp_path / "backup")
    cluster.kill(*NODES[1:])
    cluster.restart(NODES[0])
    for name in NODES[1:]:
        replace_node(cluster, name, "--accept-data-loss")
    wait_until(lambda: admin.get_status().replicas_healthy)
    admin.restore_backup(tmp_path / "backup")
    reopen_closed_site(cluster, "may have lost acknowledged writes")
    state = requester.get_access_request(request_id).state
    with detect_known_issue():
        assert state == "declined"
