"""Puts whose embedding outlasts the timeout of one attempt."""

from tests.process.support import Gateway, apply_patches, create_cluster
from tests.support import wait_until


def test_retried_put_of_a_long_document_succeeds_under_a_slow_encoder(tmp_path):
    topology = {"sites": 1, "shards": 1, "replicas": 1, "nodes_per_site": 1}
    with apply_patches("simulate_slow_embedding"), create_cluster(tmp_path, **topology) as cluster:
        gateway, body = Gateway(cluster), {"text": "wire transfer to" * 16_384}
        wait_until(lambda: "hits" in gateway.search("wire"))
        responses = [gateway.send("PUT", "/v1/documents/long", "loader", body, key="put") for _ in range(2)]
        assert [response.status_code for response in responses] == [503, 200]
        assert [hit["id"] for hit in gateway.search("wire")["hits"]] == ["long"]
