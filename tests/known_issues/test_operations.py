"""Backups, reloads, upgrades and blocks whose effect differs from what the operator is told."""

import tarfile
from contextlib import suppress
from pathlib import Path

import pytest

from tenbridge.errors import ConfigurationError, TenbridgeError
from tenbridge.storage.placement import check_placement, record_placement
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import NODES, copy_disk, install_disk
from tests.formats import content
from tests.known_issues.support import SETTINGS, KnownIssueError, detect_known_issue
from tests.process.support import repeat_in_background
from tests.process.test_placement import create_site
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


@pytest.mark.xfail(reason="the first start records any shard count", raises=KnownIssueError, strict=False)
def test_upgraded_directory_is_accepted_after_a_wrong_shard_count_is_reverted(tmp_path):
    with tarfile.open(Path(content.__file__).with_name("cluster-2.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    data_directory, accepted_counts = tmp_path / "data" / NODE, []
    stored_count = len(list(data_directory.glob("documents/shard-*")))
    for shard_count in (stored_count + 1, stored_count):
        site = create_site("site-00", shard_count, tuple(range(shard_count)))
        with suppress(ConfigurationError):
            check_placement(data_directory, site, "node")
            record_placement(data_directory, site)
            accepted_counts.append(shard_count)
    with detect_known_issue():
        assert stored_count in accepted_counts
