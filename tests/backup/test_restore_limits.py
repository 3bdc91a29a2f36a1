"""Installations that are refused, and losses of which no trace remains."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from tenbridge.errors import ConflictError, TenbridgeError
from tenbridge.storage.record_file import RECORD_FILE
from tests.backup.support import wait_for_saved_position
from tests.backup.test_generations import NODES, copy_disk, install_disk
from tests.process.support import create_cluster, get_data_directory, repeat_in_background
from tests.support import wait_until
from tests.support.commands import run_command
from tests.support.documents import read_texts

NODE, GATEWAY = "site-00-node-0", "site-00-gateway-0"
SETTINGS = {"encoder_buckets": 4096}


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1, replicas=1, nodes_per_site=1) as cluster:
        cluster.create_client(role="loader").put_document("report", "case file", {"case_id": "case"})
        cluster.create_client(role="admin").create_backup(tmp_path / "backup")
        yield cluster


def test_plan_is_refused_once_its_node_has_run(cluster, tmp_path):
    arguments = (
        tmp_path / "backup",
        "--config",
        Path(cluster.get_process(NODE).kit_directory, "config.toml"),
    )
    installation = ("backup", "install", *arguments, "--plan", tmp_path / "plan", "--discard-data")
    cluster.kill(NODE)
    run_command("backup", "plan", *arguments, "--output", tmp_path / "plan")
    run_command("backup", "plan", *arguments, "--output", tmp_path / "plan")
    for _ in range(2):
        run_command(*installation)
    cluster.restart(NODE)
    wait_until((get_data_directory(cluster, NODE) / RECORD_FILE).exists)
    cluster.kill(NODE)
    assert "create a new plan" in run_command(*installation, expected_exit_code=1).stderr


def test_installation_keeps_the_shards_of_another_site(cluster, tmp_path):
    cluster.kill(NODE)
    directory = get_data_directory(cluster, NODE)
    (directory / "placement.json").write_text('{"site": "site-01", "shard_count": 1}')
    options = ("--discard-data", "--directory", cluster.directory)
    result = run_command("cluster", "restore", tmp_path / "backup", *options, expected_exit_code=1)
    assert "holds shards of site='site-01'" in result.stderr
    assert (directory / RECORD_FILE).exists()


def test_restore_refuses_a_backup_with_another_signing_key(cluster, start_cluster, tmp_path):
    other_cluster = start_cluster(settings=SETTINGS, sites=1, shards=1, replicas=1, nodes_per_site=1)
    other_cluster.kill(NODE)
    options = ("--discard-data", "--directory", other_cluster.directory)
    result = run_command("cluster", "restore", tmp_path / "backup", *options, expected_exit_code=1)
    assert "signing_public_key" in result.stderr
    assert (get_data_directory(other_cluster, NODE) / RECORD_FILE).exists()


def test_backup_that_waits_for_a_rolled_back_shard_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, shards=1)
    cluster.kill(*NODES)
    old_disks = {name: copy_disk(cluster, name) for name in NODES}
    cluster.start()
    loader, admin = cluster.create_client(role="loader"), cluster.create_client(role="admin")
    for index in range(20):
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
    assert not (tmp_path / "backup").exists()


@pytest.mark.xfail(reason="only the lost disks held the delete", strict=True, raises=AssertionError)
def test_delete_after_the_backup_survives_the_loss_of_the_gateways_too(cluster, tmp_path):
    cluster.create_client(role="loader").delete_document("report")
    cluster.wipe(NODE, GATEWAY)
    run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
    cluster.start()
    cluster.wait_until_healthy()
    admin = cluster.create_client(role="admin")
    with suppress(ConflictError):
        admin.change_policy(reopen=True)
    assert admin.get_policy().closed_reason or read_texts(cluster.create_client(), "report") == [None]


@pytest.mark.xfail(reason="no disk of the site knows of the later writes", strict=True, raises=AssertionError)
def test_rollback_closes_a_site_whose_gateways_lost_their_disks(cluster, tmp_path):
    cluster.kill(NODE)
    old_disk = shutil.copytree(get_data_directory(cluster, NODE), tmp_path / "old-disk")
    cluster.start()
    cluster.create_client(role="loader").delete_document("report")
    cluster.wipe(NODE, GATEWAY)
    old_disk.rename(get_data_directory(cluster, NODE))
    cluster.start()
    assert cluster.create_client(role="admin").get_policy().closed_reason is not None
