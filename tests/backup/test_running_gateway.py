"""A gateway keeps running while its site is restored."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tenbridge.config import SiteEntry, encode_config, load_config
from tenbridge.errors import TenbridgeError
from tests.backup.test_generations import GATEWAY
from tests.backup.test_running_restore import NODE, SETTINGS, SINGLE_NODE, create_clients, read_state
from tests.process.support import Gateway, apply_patches, get_data_directory
from tests.support import wait_until
from tests.support.commands import run_command


def test_put_waits_for_the_default_private_that_the_backup_lacks(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, shards=1, **SINGLE_NODE)
    cluster.kill(GATEWAY)
    with apply_patches("pause_policy_copies"):
        cluster.restart(GATEWAY)
    admin, loader = create_clients(cluster)
    admin.create_backup(tmp_path / "backup")
    admin.change_policy(default_private=True)
    (marker := get_data_directory(cluster, GATEWAY) / "pause-copies").touch()
    cluster.wipe(NODE)
    run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    response = Gateway(cluster).send("PUT", "/v1/documents/new", "loader", {"text": "text"})
    assert (response.status_code, "default_private" in response.text) == (503, True)
    marker.unlink()
    loader.put_document("new", "text")
    assert read_state(loader, ["new"]) == {"new": ("text", True)}


def test_gateway_with_another_shard_count_serves_no_backup(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, shards=1, **SINGLE_NODE)
    cluster.wipe(NODE)
    entry_file = Path(cluster.get_process(NODE).kit_directory, "entry.toml")
    entry = load_config(entry_file, SiteEntry)
    nodes = (replace(entry.nodes[0], shards=(0, 1)),)
    entry_file.write_bytes(encode_config(replace(entry, shard_count=2, nodes=nodes)))
    cluster.restart(NODE)
    loader = cluster.create_client(role="loader", read_retry_timeout_s=0, write_retry_timeout_s=0)
    with pytest.raises(TenbridgeError):
        loader.read_documents(["a"])
    with pytest.raises(TenbridgeError):
        cluster.create_client(role="admin", read_retry_timeout_s=0).create_backup(tmp_path / "backup")
    wait_until(lambda: GATEWAY not in cluster.list_running())
