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
