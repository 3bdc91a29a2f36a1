"""Losses of a shard's data that are noticed late, missed, or assumed wrongly."""

import asyncio
import shutil
import tarfile
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.protocol.data_loss import ShardPositions
from tests.backup.support import read_gateway_file, wait_for_policy_copy, wait_for_saved_position
from tests.backup.test_generations import GATEWAY, NODES, copy_disk, install_disk
from tests.backup.test_late_mounts import mount_volumes, start_without_volumes
from tests.formats import content
from tests.formats.test_stored_cluster import install_stored_data
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import Gateway, get_data_directory
from tests.search.support import create_record
from tests.support import wait_until


@pytest.mark.xfail(reason="a shard serves before a gateway checks it", raises=KnownIssueError, strict=False)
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
    bodies = [Gateway(cluster, "site-01").search("text") for _ in range(50)]
    with detect_known_issue():
        assert not any(body.get("hits") for body in bodies)


@pytest.mark.xfail(reason="a gateway copies the policy once a second", raises=KnownIssueError, strict=False)
def test_policy_change_directly_before_a_loss_is_kept(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
    wait_for_policy_copy(cluster, admin.change_policy(default_quota=1_000).revision)
    admin.change_policy(default_quota=10)
    cluster.wipe(NODES[0])
    cluster.restart(NODES[0])
    policy = wait_until(lambda: (policy := admin.get_policy()).default_quota and policy)
    with detect_known_issue():
        assert policy.default_quota == 10


@pytest.mark.xfail(reason="a site's first record cannot list it yet", raises=KnownIssueError, strict=True)
def test_site_that_is_emptied_under_its_first_record_closes():
    """The site has accepted writes under this record, and is offered it again."""
    site = Mock(peers=[], call_all=AsyncMock(return_value={}))
    guard = DataLossGuard(Mock(get_site=lambda _: site), Mock(replicas={}), Mock())
    guard.close_site = AsyncMock()
    replica = Mock(shard=0, record=None, log=AsyncMock(generation=0), commit_command=AsyncMock())
    replica.state.applied_term, replica.state.control.access.policy.loss_ids = 0, ()
    asyncio.run(guard.detect_shard_loss(replica, replace(create_record(1), initialized_sites=())))
    with detect_known_issue():
        guard.close_site.assert_awaited()


@pytest.mark.xfail(reason="both histories hold acknowledged entries", raises=KnownIssueError, strict=True)
def test_shard_recovers_after_late_mounts_beside_a_lagging_node(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    cluster.kill(NODES[2])
    cluster.create_client(role="loader").put_document("report", "text")
    mount_volumes(cluster, start_without_volumes(cluster))
    client = cluster.create_client()
    with detect_known_issue():
        assert wait_until(lambda: client.get_status().replicas_healthy, 8, "the recovery")


@pytest.mark.xfail(reason="a gateway keeps the abandoned positions", raises=KnownIssueError, strict=False)
def test_second_upgrade_keeps_the_site_open(start_cluster, tmp_path):
    with tarfile.open(Path(content.__file__).with_name("cluster-2.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    cluster = start_cluster(settings=content.SETTINGS, **content.TOPOLOGY)
    names = [*cluster.list_names("node"), *cluster.list_names("gateway")]
    install_stored_data(cluster, tmp_path)
    cluster.restart(*names)
    wait_until(
        lambda: any(
            each.leader_id for each in read_gateway_file(cluster, "positions", ShardPositions).values()
        )
    )
    # The earlier release restores its backup, and ignores this file.
    shutil.copy(get_data_directory(cluster, GATEWAY) / "positions", tmp_path / "data" / GATEWAY)
    restore_time_ms = time.time_ns() // 1_000_000
    for directory in tmp_path.glob("data/site-00-node-*"):
        (directory / "generation").write_text(f"{restore_time_ms}\n")
    install_stored_data(cluster, tmp_path)
    cluster.restart(*names)
    admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
    for _ in range(100):
        time.sleep(0.1)
        with detect_known_issue():
            assert admin.get_policy().closed_reason is None
