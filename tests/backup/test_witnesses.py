"""The gateways and the rollout record reveal a loss from the first moment, and only a real one."""

import asyncio
import shutil
import tarfile
import time
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from msgspec.structs import replace

from tenbridge.errors import VersionNotReadyError
from tenbridge.node.state.rollout import SiteControl
from tenbridge.protocol.data_loss import PositionReport
from tenbridge.rollout.state import RolloutState
from tests.backup.support import read_gateway_file, wait_for_policy_copy
from tests.backup.test_generations import GATEWAY, NODES
from tests.formats import content
from tests.formats.test_stored_cluster import install_stored_data
from tests.process.support import get_data_directory
from tests.search.support import create_record
from tests.support import wait_until

SETTINGS = {"encoder_buckets": 4096}
SINGLE_NODE = {"shards": 1, "replicas": 1, "nodes_per_site": 1}


def test_policy_change_directly_before_a_loss_is_kept(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    admin = cluster.create_client(role="admin", read_retry_timeout_s=120)
    wait_for_policy_copy(cluster, admin.change_policy(default_quota=1_000).revision)
    admin.change_policy(default_quota=10)
    cluster.kill(GATEWAY)
    cluster.wipe(NODES[0])
    cluster.restart(NODES[0], GATEWAY)
    policy = wait_until(lambda: (policy := admin.get_policy()).default_quota and policy)
    assert policy.default_quota == 10


def test_second_upgrade_keeps_the_site_open(start_cluster, tmp_path):
    with tarfile.open(Path(content.__file__).with_name("cluster-2.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    cluster = start_cluster(settings=content.SETTINGS, **content.TOPOLOGY)
    names = [*cluster.list_names("node"), *cluster.list_names("gateway")]
    install_stored_data(cluster, tmp_path)
    cluster.restart(*names)
    wait_until(
        lambda: any(
            each.leader_id
            for each in read_gateway_file(cluster, "positions", PositionReport).positions.values()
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
        assert admin.get_policy().closed_reason is None


def test_policy_changes_while_shard_0_has_no_record(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    cluster.kill(*cluster.list_names("coordinator"))
    cluster.wipe(NODES[0], GATEWAY)
    cluster.restart(NODES[0], GATEWAY)
    assert cluster.create_client(role="admin").change_policy(default_quota=10).default_quota == 10


def create_site_control(record):
    network, verifier = MagicMock(), Mock(open_record=lambda signed: signed)
    network.get_site().entry.name = "site-00"
    return SiteControl(network, Mock(record=record), Mock(), verifier, AsyncMock(), Mock())


def test_first_put_waits_for_a_record_that_lists_the_site():
    control = create_site_control(replace(create_record(1), initialized_sites=()))
    replica = Mock(record=create_record(1), rows=Mock(row_count=0))
    with pytest.raises(VersionNotReadyError, match="first start"):
        asyncio.run(control.update_shard_record(replica))
    listed_control = create_site_control(replace(create_record(1), initialized_sites=("site-00",)))
    asyncio.run(listed_control.update_shard_record(replica))
    replica.rows.row_count = 1
    asyncio.run(control.update_shard_record(replica))


@pytest.mark.parametrize("initialized_sites", [(), ("site-00",)])
def test_empty_site_ignores_another_members_record_that_does_not_list_it(initialized_sites):
    control = create_site_control(None)
    control.offer_record(replace(create_record(1), initialized_sites=initialized_sites))
    assert control._offer_event.is_set() == bool(initialized_sites)


def test_site_that_has_left_stays_listed_as_initialized():
    record = replace(create_record(1), initialized_sites=("site-00", "site-01"))
    state = Mock(reports={}, record=record, sites=("site-00",))
    assert RolloutState._list_initialized_sites(state, record) == ("site-00", "site-01")
