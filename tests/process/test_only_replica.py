"""Damage to a shard's only replica, which no peer can repair."""

import os

import pytest

from tenbridge.errors import TenbridgeError
from tests.process.support import (
    Gateway,
    ScoreChecker,
    create_cluster,
    create_texts,
    get_data_directory,
    publish_permutation,
    put_texts,
)

NODE = "site-00-node-0"


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, sites=1, shards=1, replicas=1, nodes_per_site=1) as cluster:
        yield cluster


def test_node_refuses_a_manifest_without_its_tail_and_deletes_no_table_file(cluster):
    texts = {}
    for prefix in ("first", "second"):
        texts |= create_texts(prefix, 100)
        put_texts(cluster, create_texts(prefix, 100))
        cluster.create_client(role="admin").erase_deleted_documents()
    cluster.kill(NODE)
    (manifest_path,) = get_data_directory(cluster, NODE).glob("documents/shard-0/*/MANIFEST-*")
    content = manifest_path.read_bytes()
    os.truncate(manifest_path, len(content) - 20)

    with pytest.raises(TenbridgeError):
        cluster.restart(NODE)
    assert "restore the site from a backup" in cluster.read_log(NODE)

    manifest_path.write_bytes(content)
    cluster.start()
    ScoreChecker(cluster).check_site(Gateway(cluster), texts)


@pytest.mark.parametrize("is_retired_before_loss", [True, False])
def test_rollback_reuses_no_vector_of_a_lost_row(cluster, is_retired_before_loss):
    coordinator, texts = cluster.create_coordinator_client(), create_texts("kept", 10)
    put_texts(cluster, texts)
    path = max(get_data_directory(cluster, NODE).glob("log/shard-0/log/*.log"))
    content = path.read_bytes()
    put_texts(cluster, create_texts("lost", 10))
    if is_retired_before_loss:
        coordinator.wait_for_version(publish_permutation(coordinator), 120)
    cluster.kill(NODE)
    path.write_bytes(content)
    cluster.start()
    cluster.create_client(role="admin").change_policy(reopen=True, send_terms=True)
    if not is_retired_before_loss:
        coordinator.wait_for_version(publish_permutation(coordinator), 120)
    new_texts = create_texts("new", 10)
    put_texts(cluster, new_texts)

    coordinator.wait_for_version(coordinator.roll_back_model(1), 120)
    ScoreChecker(cluster).check_site(Gateway(cluster), texts | new_texts)
