"""A running consortium switches to a frozen backbone, which then runs once for each row."""

from contextlib import suppress

import pytest

from tenbridge import load_encoder
from tenbridge.encoder.frozen import freeze_transformer
from tenbridge.storage.database import open_database, scan_prefix
from tests.process.support import (
    SCORE_TOLERANCE,
    SEARCH_TIMEOUT_MS,
    count_embedded_rows,
    create_cluster,
    create_texts,
    get_data_directory,
    put_texts,
    put_training_pairs,
)
from tests.support import wait_until
from tests.support.commands import run_command
from tests.support.transformers import create_transformer

OLDER_TEXTS, NEWER_TEXTS = create_texts("older", 600), create_texts("newer", 100)
QUERY = "wirea cardb"


def count_backbone_rows(cluster):
    return sum(node.backbone_row_count for node in cluster.create_client().get_status().nodes)


def load_active_encoder(cluster, directory):
    coordinator = cluster.create_coordinator_client()
    version = coordinator.get_status().active_version
    if not (path := directory / f"{version}.safetensors").exists():
        path.write_bytes(coordinator.download_weights(version))
    return load_encoder(path)


def publish_negated_head(cluster, directory):
    """A vector of the previous version has the opposite score under the new one."""
    encoder, coordinator = load_active_encoder(cluster, directory), cluster.create_coordinator_client()
    # The factor keeps a second negation from reproducing a model whose index is still on disk.
    coordinator.wait_for_version(
        coordinator.publish_model(encoder.serialize(-0.99 * encoder.get_parameters()))
    )


def check_scores(cluster, directory):
    texts = OLDER_TEXTS | NEWER_TEXTS
    hits = cluster.create_client().search(QUERY, 1_000, exact=True, timeout_ms=SEARCH_TIMEOUT_MS).hits
    encoder = load_active_encoder(cluster, directory)
    expected = encoder.encode_documents(list(texts.values())) @ encoder.encode_queries([QUERY])[0]
    assert {hit.id: hit.dense_score for hit in hits} == pytest.approx(
        dict(zip(texts, expected.tolist(), strict=True)), abs=SCORE_TOLERANCE
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("frozen")
    (directory / "source").write_bytes(create_transformer().serialize())
    # Beside a random backbone, the first term statistics lower the held-out MRR almost to the gate's limit.
    settings = {"reembed_rate_limit": 300, "release_gate_tolerance": 1}
    with create_cluster(directory / "cluster", settings, sites=1) as cluster:
        put_texts(cluster, OLDER_TEXTS)
        options = ("--freeze-backbone", "--wait", "--directory", cluster.directory)
        assert "query_prefix='q '" in run_command("publish", directory / "source", *options).stderr
        put_texts(cluster, NEWER_TEXTS)
        assert count_backbone_rows(cluster) == len(OLDER_TEXTS)
        check_scores(cluster, directory)
        yield cluster


def test_round_builds_its_version_from_stored_features(cluster, tmp_path):
    client, coordinator = cluster.create_client(), cluster.create_coordinator_client()
    base = load_active_encoder(cluster, tmp_path)
    put_training_pairs(cluster, OLDER_TEXTS, "site-00")
    backbone_count, embedded_count = count_backbone_rows(cluster), count_embedded_rows(client)
    coordinator.wait_for_version(coordinator.wait_for_round(coordinator.start_round()).model_version)
    assert (load_active_encoder(cluster, tmp_path).get_parameters() != base.get_parameters()).any()
    assert count_embedded_rows(client) - embedded_count >= len(OLDER_TEXTS | NEWER_TEXTS)
    assert count_backbone_rows(cluster) == backbone_count
    check_scores(cluster, tmp_path)


def test_pass_for_another_backbone_resumes_after_a_crash(cluster, tmp_path):
    client, coordinator = cluster.create_client(), cluster.create_coordinator_client()
    initial_count, finished_count = count_embedded_rows(client), 200
    version = coordinator.publish_model(freeze_transformer(create_transformer(seed=1)).serialize())
    wait_until(lambda: count_embedded_rows(client) >= initial_count + finished_count)
    cluster.restart(*cluster.list_names("node"))
    coordinator.wait_for_version(version)
    publish_negated_head(cluster, tmp_path)
    assert count_backbone_rows(cluster) <= len(OLDER_TEXTS | NEWER_TEXTS) - finished_count
    check_scores(cluster, tmp_path)


def test_erasure_removes_features_from_every_replica(cluster, tmp_path):
    text = "zebra quokka 4711"
    features = load_active_encoder(cluster, tmp_path).compute_features([text]).tobytes()
    directories = [get_data_directory(cluster, name) for name in cluster.list_names("node")]
    admin = cluster.create_client(role="admin")

    def count_copies():
        """Return the number of database values, and of files, that hold `features`."""
        paths = [path for directory in directories for path in directory.glob("documents/*/[0-9]*")]
        values = [
            value for path in paths for _, value in scan_prefix(open_database(path, read_only=True), b"")
        ]
        file_count = 0
        for path in (path for directory in directories for path in directory.rglob("*")):
            with suppress(FileNotFoundError, IsADirectoryError):
                file_count += features in path.read_bytes()
        return values.count(features), file_count

    put_texts(cluster, {"erased": text})
    cluster.create_client(role="loader").delete_document("erased")
    assert count_copies()[1] >= len(directories) - 1
    admin.erase_deleted_documents()
    assert count_copies() == (0, 0)


def test_restored_site_and_replaced_node_keep_the_features(cluster, tmp_path):
    nodes = cluster.list_names("node")
    cluster.create_client(role="admin").create_backup(tmp_path / "backup")
    cluster.wipe(*nodes)
    run_command("cluster", "restore", tmp_path / "backup", "--directory", cluster.directory)
    cluster.wait_until_healthy()
    cluster.create_client(role="admin").change_policy(reopen=True)
    cluster.wipe(nodes[0])
    cluster.restart(nodes[0])
    cluster.wait_until_healthy()
    publish_negated_head(cluster, tmp_path)
    assert count_backbone_rows(cluster) == 0
    check_scores(cluster, tmp_path)
