"""Backups, reloads, upgrades and blocks whose effect differs from what the operator is told."""

import tarfile
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.config import Consortium, CoordinatorConfig, encode_config, load_config
from tenbridge.errors import ConfigurationError, TenbridgeError
from tenbridge.storage.placement import check_placement, record_placement
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import NODES, copy_disk, install_disk
from tests.formats import content
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.operations.support import reload_processes
from tests.process.support import repeat_in_background
from tests.process.test_placement import create_site
from tests.rollout.test_state import TIMEOUT_S, create_state, publish_version, submit_reports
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


@pytest.mark.xfail(reason="sites do not report whom they block", raises=KnownIssueError, strict=False)
def test_cutover_omits_a_late_site_that_all_others_block():
    state = create_state(4, 0.75)
    late_site, *ready_sites = state.sites
    publish_version(state, 2)
    submit_reports(state, ready_sites, TIMEOUT_S - 1)
    for site in ready_sites:
        state.observe_report(site, replace(state.reports[site], blocks_members=True))
    active_version, _ = submit_reports(state, [late_site], TIMEOUT_S, remaining_s=1)
    with detect_known_issue():
        assert active_version == 2


@pytest.mark.xfail(reason="only the takeover checks the revision", raises=KnownIssueError, strict=False)
def test_coordinator_keeps_leading_after_it_reloads_an_outdated_consortium_file(start_cluster):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    config_file = Path(cluster.get_process(COORDINATOR).kit_directory) / "config.toml"
    path = load_config(config_file, CoordinatorConfig).consortium_file
    consortium = load_config(path, Consortium)
    coordinator = cluster.create_coordinator_client(read_retry_timeout_s=0)
    path.write_bytes(encode_config(replace(consortium, revision=consortium.revision + 1)))
    reload_processes(cluster, [COORDINATOR], "leading with epoch")
    wait_until(lambda: coordinator.get_status().record.consortium_revision > consortium.revision)
    path.write_bytes(encode_config(consortium))
    reload_processes(cluster, [COORDINATOR], "reload")
    with detect_known_issue():
        assert wait_until(coordinator.get_status, TAKEOVER_TIMEOUT_S)
