"""Weights files that are damaged or lost while their processes run."""

import hashlib

import pytest
from msgspec.structs import replace

from tenbridge.errors import CorruptionError
from tenbridge.protocol.backup import ModelPart, encode_frame, read_frames, verify_backup
from tests.process.support import (
    check_each_node,
    create_cluster,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
)
from tests.support import wait_until
from tests.support.commands import run_command
from tests.support.weights import damage_weights, has_intact_weights

TEXTS = create_texts("case", 100)
COORDINATOR = "coordinator-0"


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), sites=1, shards=1) as cluster:
        put_texts(cluster, TEXTS)
        yield cluster


def activate_new_model(cluster):
    """Return its version and the path of its file at each node and at the coordinator."""
    coordinator = cluster.create_coordinator_client()
    version = publish_permutation(coordinator)
    coordinator.wait_for_version(version, 120)
    file_name = f"{coordinator.list_models().models[-1].sha256}.safetensors"
    names = [*cluster.list_names("node"), COORDINATOR]
    paths = {name: get_data_directory(cluster, name) / "models" / file_name for name in names}
    wait_until(lambda: all(map(has_intact_weights, paths.values())))
    return version, paths


def read_pages(path):
    with path.open("rb") as file:
        return [page for page, _ in read_frames(file)]


def test_rollback_does_not_embed_with_damaged_archived_weights(cluster):
    version, paths = activate_new_model(cluster)
    for _ in range(2):
        activate_new_model(cluster)
    for name in cluster.list_names("node"):
        damage_weights(paths[name])
    coordinator = cluster.create_coordinator_client()
    coordinator.wait_for_version(coordinator.roll_back_model(version), 120)
    check_each_node(cluster, TEXTS)


def test_coordinator_replaces_damaged_weights_before_a_download(cluster):
    version, paths = activate_new_model(cluster)
    damage_weights(paths[COORDINATOR])
    content = cluster.create_coordinator_client().download_weights(version)
    assert hashlib.sha256(content).hexdigest() == paths[COORDINATOR].stem


def test_backup_holds_verified_weights(cluster, tmp_path):
    _, paths = activate_new_model(cluster)
    for name in cluster.list_names("node"):
        damage_weights(paths[name])
    cluster.create_client(role="admin").create_backup(tmp_path / "backup")
    sha256 = paths[COORDINATOR].stem
    parts = [page.content for page in read_pages(tmp_path / "backup") if isinstance(page.content, ModelPart)]
    content = b"".join(part.content for part in parts if part.sha256 == sha256)
    assert hashlib.sha256(content).hexdigest() == sha256


def test_backup_with_damaged_weights_fails_verification_but_restores(tmp_path):
    with create_cluster(tmp_path / "cluster", sites=1, shards=1) as cluster:
        put_texts(cluster, TEXTS)
        path = tmp_path / "backup"
        cluster.create_client(role="admin").create_backup(path)
        pages = read_pages(path)
        pages[-1] = replace(pages[-1], content=replace(pages[-1].content, content=b""))
        path.write_bytes(b"".join(map(encode_frame, pages)))
        with path.open("rb") as file, pytest.raises(CorruptionError, match="weights have sha256="):
            verify_backup(file)
        cluster.wipe(*cluster.list_names("node"))
        run_command("cluster", "restore", path, "--directory", cluster.directory)
        client = cluster.create_client(role="admin")
        wait_until(lambda: client.get_status().document_count == len(TEXTS))
        model_directory = get_data_directory(cluster, "site-00-node-0") / "models"
        wait_until(lambda: has_intact_weights(model_directory / f"{pages[-1].content.sha256}.safetensors"))


def test_site_refills_its_archive_from_another_site(tmp_path):
    with create_cluster(tmp_path, sites=2, shards=1, replicas=1, nodes_per_site=1) as cluster:
        _, paths = activate_new_model(cluster)
        activate_new_model(cluster)
        cluster.wipe(COORDINATOR)
        paths["site-00-node-0"].unlink()
        cluster.restart(COORDINATOR)
        wait_until(lambda: all(map(has_intact_weights, paths.values())))
