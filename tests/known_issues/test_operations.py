"""Backups, reloads, upgrades and blocks whose effect differs from what the operator is told."""

from contextlib import suppress

import pytest

from tenbridge.errors import TenbridgeError
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import NODES, copy_disk, install_disk
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.process.support import repeat_in_background
from tests.support import wait_until

NODE, COORDINATOR = "site-00-node-0", "coordinator-0"
DOCUMENT_COUNT = 20
TAKEOVER_TIMEOUT_S = 5


@pytest.mark.xfail(reason="an export ignores the gateway's positions", raises=KnownIssueError, strict=False)
def test_backup_that_waits_for_a_rolled_back_shard_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    cluster.kill(*NODES)
    old_disks = {name: copy_disk(cluster, name) for name in NODES}
    cluster.start()
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    for index in range(DOCUMENT_COUNT):
        loader.put_document(f"case-{index}", "text")
    wait_for_saved_position(cluster)
    cluster.kill(*NODES)
    for name, disk in old_disks.items():
        install_disk(cluster, name, disk)

    def attempt_backup():
        with suppress(TenbridgeError):
            admin.create_backup(tmp_path / "backup")

    with repeat_in_background(attempt_backup):
        cluster.restart(*NODES)
        wait_until(lambda: admin.get_policy().closed_reason)
    with detect_known_issue():
        assert not (tmp_path / "backup").exists()
