"""Backups and both kinds of restore, on a running cluster."""

import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.errors import ConflictError, CorruptionError, InvalidRequestError, PermissionDeniedError
from tenbridge.protocol.backup import BackupSummary
from tenbridge.storage.shard_state import ShardState
from tests.backup.support import wait_for_policy_copy
from tests.process.support import get_data_directory
from tests.support import LocalCluster
from tests.support.commands import run_command, run_json_command
from tests.support.documents import read_texts

SETTINGS = {"encoder_buckets": 4096, "min_coverage": 0.6}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("backup") / "cluster", SETTINGS, sites=3, shards=2) as cluster:
        yield cluster


def load_documents(loader, prefix, count):
    loader.put_documents(
        {"id": f"{prefix}-{index}", "text": f"{prefix} file w{index}"} for index in range(count)
    )


def reopen_site(cluster, site):
    admin = cluster.create_client(site, "admin")
    admin.change_policy(reopen=True)
    cluster.wait_until(lambda: not admin.get_status().problems)


def test_restore_into_a_live_site_revives_and_overwrites_nothing(cluster, tmp_path):
    site, old_path, new_path = "site-00", tmp_path / "old.backup", tmp_path / "new.backup"
    loader, admin = cluster.create_client(site, "loader"), cluster.create_client(site, "admin")
    load_documents(loader, "a", 1_000)
    loader.put_document("secret", "private file", {"amount": 10**25}, private=True)
    loader.put_training_pairs({"query": "q", "document_id": f"a-{index}"} for index in range(10))
    summary = admin.create_backup(old_path)
    assert (summary.document_count, summary.pair_count) == (1_001, 10)
    assert old_path.stat().st_mode & 0o077 == 0
    loader.delete_document("a-0")
    loader.put_document("a-1", "newer")
    admin.create_backup(new_path)
    assert admin.restore_backup(old_path).restored_count == 0
    assert read_texts(loader, "a-0", "a-1") == [None, "newer"]

    nodes = cluster.list_names("node", site)
    cluster.wipe(*nodes)
    cluster.restart(*nodes)
    cluster.wait_until_healthy(site)
    restored = run_json_command("backup", "restore", new_path, "--directory", cluster.directory)
    assert restored == {"restored_count": 1_000, "skipped_count": 0}
    loader.delete_documents(["a-2", "a-4"])
    loader.put_documents([{"id": "a-3", "text": "newest"}, {"id": "a-4", "text": "another"}])
    assert admin.restore_backup(new_path).restored_count == 0
    with pytest.raises(ConflictError, match="nothing was restored"):
        admin.restore_backup(old_path)

    texts = read_texts(loader, *(f"a-{index}" for index in range(6)))
    assert texts == [None, "newer", None, "newest", "another", "a file w5"]
    secret = loader.get_document("secret")
    assert (secret.private, secret.metadata) == (True, {"amount": 10**25})
    reopen_site(cluster, site)
    assert cluster.create_client("site-01").search("a file w5").hits[0].id == "a-5"
    # The documents a-0 to a-4 are deleted or have another text.
    assert admin.create_backup(tmp_path / "last.backup").pair_count == 5


def test_damaged_foreign_and_unauthorised_backups_are_refused(cluster, tmp_path):
    path, admin = tmp_path / "backup", cluster.create_client("site-00", "admin")
    created = run_json_command("backup", "create", path, "--directory", cluster.directory)
    assert run_json_command("backup", "verify", path) == created
    arguments = ("backup", "create", path, "--directory", cluster.directory)
    assert "already exists" in run_command(*arguments, expected_exit_code=1).stderr
    with pytest.raises(InvalidRequestError, match="site='site-00'"):
        cluster.create_client("site-01", "admin").restore_backup(path)
    with pytest.raises(PermissionDeniedError):
        cluster.create_client("site-00", "loader").create_backup(tmp_path / "other")
    assert list(tmp_path.iterdir()) == [path]
    os.truncate(path, path.stat().st_size - 1)
    with pytest.raises(CorruptionError):
        admin.restore_backup(path)


def test_restore_from_nothing_keeps_versions_and_excludes_former_disks(cluster, tmp_path):
    site, path = "site-02", tmp_path / "backup"
    loader, admin = cluster.create_client(site, "loader"), cluster.create_client(site, "admin")
    analyst, coordinator = cluster.create_client(site), cluster.create_coordinator_client()
    nodes = cluster.list_names("node", site)
    load_documents(loader, "b", 600)
    loader.delete_document("b-0")
    admin.change_policy(block_sites=["site-00"])
    request_id = cluster.create_client("site-01").request_access(site, "b-1", "reason").request_id
    admin.create_backup(path)
    load_documents(loader, "lost", 600)
    coordinator.wait_for_version(version := coordinator.roll_back_model(1))
    restore = ("cluster", "restore", path, "--directory", cluster.directory)
    assert "stop every node" in run_command(*restore, expected_exit_code=1).stderr
    cluster.terminate(*nodes)
    former_disk = shutil.copytree(get_data_directory(cluster, nodes[0]), tmp_path / "former")
    assert "--discard-data" in run_command(*restore, expected_exit_code=1).stderr

    # The versions are current before any node has started.
    config, plan = (Path(cluster.get_process(nodes[0]).kit_directory) / "config.toml", tmp_path / "plan.json")
    run_command("backup", "plan", path, "--config", config, "--output", plan)
    run_command("backup", "install", path, "--config", config, "--plan", plan, "--discard-data")
    installed = shutil.copytree(
        get_data_directory(cluster, nodes[0]) / "documents/shard-0", tmp_path / "shard"
    )
    state = ShardState(installed, is_replicated=False)
    assert state.record.active.version == state.control.witness.get_highest_number("version") == version
    assert state.control.fenced_below == version
    assert sorted(state.control.witness.manifests) == [1, version]

    cluster.wipe(*nodes)
    assert f"{site} returns to 20" in run_command(*restore).stdout
    cluster.wait_until_healthy(site)
    assert (admin.get_status().document_count, admin.get_status().active_version) == (599, version)
    assert read_texts(loader, "b-0", "b-1", "lost-1") == [None, "b file w1", None]
    reopen_site(cluster, site)
    assert cluster.create_client("site-01").get_access_request(request_id).state == "pending"
    with pytest.raises(PermissionDeniedError):
        cluster.create_client("site-00").request_access(site, "b-1", "reason")
    assert cluster.create_client("site-01").search("b file w7").hits[0].id == "b-7"

    # These documents get the row numbers that "lost" has on the former disk.
    load_documents(loader, "c", 600)
    cluster.wipe(nodes[0])
    shutil.copytree(former_disk, get_data_directory(cluster, nodes[0]))
    cluster.restart(nodes[0])
    cluster.wait_until(lambda: any(f"ignores {nodes[0]}" in each for each in admin.get_status().problems))
    assert not admin.get_status().healthy
    assert not any(hit.id.startswith("lost") for hit in analyst.search("lost file w5", 50).hits)

    run_command("cluster", "replace", nodes[0], "--directory", cluster.directory)
    cluster.wait_until_healthy(site)
    cluster.kill(nodes[1])
    hit = cluster.wait_until(lambda: [hit for hit in analyst.search("c file w5").hits if hit.site == site])[0]
    assert hit.id == "c-5"
    cluster.restart(nodes[1])
    cluster.wait_until_healthy(site)
    coordinator.wait_for_version(coordinator.roll_back_model(1))


def test_replacement_is_refused_unless_the_other_copies_exist(cluster):
    site = "site-01"
    loader, (first, second, third) = cluster.create_client(site, "loader"), cluster.list_names("node", site)
    load_documents(loader, "d", 100)

    def replace_node(name, *options, expected_exit_code=1):
        arguments = ("cluster", "replace", name, "--directory", cluster.directory, *options)
        return run_command(*arguments, expected_exit_code=expected_exit_code).stderr

    assert "is not a node" in replace_node("coordinator-0")
    assert "is serving" in replace_node(first)
    cluster.kill(first, second)
    assert f"{second} does not answer for shards [0, 1]" in replace_node(first)
    # A restarted replica waits for the dead one, and only the replacement ends that wait.
    cluster.restart(second)
    replace_node(first, expected_exit_code=0)
    cluster.wait_until_healthy(site)

    cluster.kill(first)
    cluster.wipe(third)
    cluster.restart(third)
    assert f"{third} has lost its copy of shards [0, 1]" in replace_node(first)
    replace_node(first, "--accept-data-loss", expected_exit_code=0)
    cluster.wait_until_healthy(site)
    assert loader.get_status().document_count == 100


@pytest.mark.parametrize("has_gateway_copy", [True, False])
def test_policy_survives_the_loss_of_shard_0_on_the_other_nodes(start_cluster, has_gateway_copy):
    settings = SETTINGS | {"min_coverage": 0.5}
    cluster = start_cluster(settings=settings, sites=2, shards=2, replicas=1, nodes_per_site=2)
    admin, analyst = cluster.create_client("site-00", "admin"), cluster.create_client("site-01")
    load_documents(cluster.create_client("site-00", "loader"), "a", 20)
    admin.change_policy(released_fields=["country"])
    policy = admin.change_policy(default_quota=100_000)
    host = next(each.name for each in cluster.state.processes if each.site == "site-00" and 0 in each.shards)
    # The search succeeds only once both nodes hold the latest revision.
    cluster.wait_until(lambda: analyst.search("a file").hits)

    wait_for_policy_copy(cluster)
    cluster.wipe(host)
    if not has_gateway_copy:
        cluster.wipe("site-00-gateway-0")
        cluster.restart("site-00-gateway-0")
    cluster.restart(host)
    cluster.wait_until_healthy()
    # Only a gateway's copy has the training settings.
    policy = replace(policy, train=has_gateway_copy)
    cluster.wait_until(lambda: admin.get_policy().default_quota and admin.get_policy().train == policy.train)
    assert replace(admin.change_policy(reopen=True), revision=policy.revision) == policy
    assert cluster.wait_until(lambda: analyst.search("a file").hits)
    admin.change_policy(block_sites=["site-01"])
    assert analyst.search("a file").hits == []


def test_a_file_created_during_the_backup_is_kept(cluster, tmp_path, monkeypatch):
    path = tmp_path / "backup"
    monkeypatch.setattr(BackupSummary, "add_page", lambda *_: path.write_text("another file"))
    with pytest.raises(ConflictError, match="already exists"):
        cluster.create_client("site-00", "admin").create_backup(path)
    assert path.read_text() == "another file"
    assert not list(tmp_path.glob("*.partial"))
