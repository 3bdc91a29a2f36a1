"""Index files that are damaged under a running node."""

import os

import pytest

from tests.index.support import overwrite_bytes
from tests.process.support import Gateway, create_cluster, create_texts, get_data_directory, put_texts
from tests.support import wait_until

TEXTS = create_texts("case", 3_000)
QUERY = TEXTS["case-700"]


def truncate_file(path):
    os.truncate(path, 4_096)


def zero_file(path):
    overwrite_bytes(path, 4_096, bytes(path.stat().st_size - 4_096))


@pytest.mark.parametrize("damage_file", [zero_file, truncate_file])
@pytest.mark.parametrize("pattern", ["indexes/*/shard-0.vectors", "terms/shard-0/*.terms?"])
def test_only_replica_refuses_or_answers_correctly_and_repairs_itself(tmp_path, pattern, damage_file):
    with create_cluster(tmp_path, sites=1, shards=1, nodes_per_site=1, replicas=1) as cluster:
        put_texts(cluster, TEXTS)
        gateway, directory = Gateway(cluster), get_data_directory(cluster, "site-00-node-0")

        def search_scores():
            hits = gateway.search(QUERY, k=100, exact=True).get("hits")
            return hits is not None and [hits[0]["id"], *[hit["score"] for hit in hits]]

        # The erasure's purge indexes all pending rows, so no later job replaces a term segment.
        cluster.create_client(role="loader").delete_document("case-0")
        cluster.create_client(role="admin").erase_deleted_documents()
        expected_scores = wait_until(search_scores)
        damage_file(max(directory.glob(pattern), key=lambda path: path.stat().st_size))
        assert wait_until(search_scores) == pytest.approx(expected_scores, abs=1e-3)
        assert "corrupt" in cluster.read_log("site-00-node-0")
