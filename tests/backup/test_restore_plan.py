"""The plan of a restore from nothing fixes the placement, and follows the site's earlier generations."""

import json
import os
from pathlib import Path

import msgspec
import pytest

from tenbridge.cluster import restore
from tenbridge.errors import ConfigurationError
from tenbridge.storage.generation import read_generation, write_generation
from tests.backup.test_running_restore import NODE, SETTINGS, SINGLE_NODE, create_clients
from tests.placement.support import check_documents, list_nodes, read_stored_shards, wait_for_placement
from tests.process.support import apply_patches, create_cluster, create_texts, get_data_directory, put_texts
from tests.support.commands import run_command


def get_config_file(cluster, name):
    return Path(cluster.get_process(name).kit_directory, "config.toml")


def plan_restore(cluster, name, directory):
    arguments = (directory / "backup", "--config", get_config_file(cluster, name))
    return run_command("backup", "plan", *arguments, "--output", directory / "plan").stdout


def install_backup(cluster, name, directory, expected_exit_code=0):
    arguments = (directory / "backup", "--config", get_config_file(cluster, name), "--discard-data")
    return run_command(
        "backup", "install", *arguments, "--plan", directory / "plan", expected_exit_code=expected_exit_code
    )


def test_every_node_gets_the_placement_after_a_spares_takeover(start_cluster, tmp_path):
    """No entry knows of the takeover, and all disks are lost."""
    cluster = start_cluster(settings=SETTINGS | {"repair_delay_s": 5}, sites=1, shards=2, spares_per_site=1)
    (admin, _), (dead_node, *names) = create_clients(cluster), list_nodes(0, 1, 2, 3)
    put_texts(cluster, texts := create_texts("case", 20))
    cluster.kill(dead_node)
    wait_for_placement(admin, lambda shards: shards[names[-1]])
    admin.create_backup(tmp_path / "backup")
    cluster.wipe(*names)
    assert f"The shards go to {', '.join(names)}," in plan_restore(cluster, names[0], tmp_path)
    for name in names:
        install_backup(cluster, name, tmp_path)
        assert read_stored_shards(cluster, name) == [0, 1]
    cluster.restart(*names)
    cluster.wait_until_healthy()
    check_documents(cluster, list(texts))
    assert all(node.may_store_data for node in admin.get_status().placement.nodes)


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path / "cluster", shards=1, **SINGLE_NODE) as cluster:
        create_clients(cluster)[0].create_backup(tmp_path / "backup")
        cluster.kill(NODE)
        yield cluster


def restore_and_reopen(cluster, directory):
    """Return the restore's generation."""
    plan_restore(cluster, NODE, directory)
    install_backup(cluster, NODE, directory)
    cluster.restart(NODE)
    cluster.wait_until_healthy()
    create_clients(cluster)[0].change_policy(reopen=True)
    return read_generation(get_data_directory(cluster, NODE))


def plan_with_slow_clock(cluster, directory, *options):
    arguments = (directory / "backup", "--config", get_config_file(cluster, NODE), *options)
    with apply_patches("set_back_wall_clock"):
        run_command("backup", "plan", *arguments, "--output", directory / "plan")
    return json.loads((directory / "plan").read_text())["generation"]


def test_plan_with_a_slow_clock_follows_the_previous_restore(cluster, tmp_path):
    generation = restore_and_reopen(cluster, tmp_path)
    cluster.kill(NODE)
    assert plan_with_slow_clock(cluster, tmp_path, "--without-coordinator") > generation
    cluster.wipe(NODE)
    assert plan_with_slow_clock(cluster, tmp_path) > generation


@pytest.mark.xfail(reason="nothing remembers the previous restore", strict=True, raises=AssertionError)
def test_plan_with_a_slow_clock_follows_a_restore_of_which_no_trace_remains(cluster, tmp_path):
    generation = restore_and_reopen(cluster, tmp_path)
    cluster.wipe(NODE)
    assert plan_with_slow_clock(cluster, tmp_path, "--without-coordinator") > generation


def test_plan_that_precedes_the_disk_is_refused(cluster, tmp_path):
    plan_restore(cluster, NODE, tmp_path)
    generation = json.loads((tmp_path / "plan").read_text())["generation"]
    write_generation(get_data_directory(cluster, NODE), generation + 1)
    assert "newer than the plan's" in install_backup(cluster, NODE, tmp_path, expected_exit_code=1).stderr


def test_root_installs_nothing_in_the_directory_of_another_user(cluster, tmp_path, monkeypatch):
    plan_restore(cluster, NODE, tmp_path)
    plan = msgspec.json.decode((tmp_path / "plan").read_bytes(), type=restore.RestorePlan)
    directory = get_data_directory(cluster, NODE)
    os.chown(directory, os.geteuid() or 65_534, -1)
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    with pytest.raises(ConfigurationError, match="sudo -u"):
        restore.install_backup(tmp_path / "backup", get_config_file(cluster, NODE), plan, discard_data=True)
    assert read_generation(directory) != plan.generation
