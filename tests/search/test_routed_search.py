"""Routing within a site whose nodes each host only some of its shards."""

import pytest


@pytest.mark.parametrize(("shards", "nodes_per_site"), [(5, 5), (4, 6)], ids=["overlapping", "grouped"])
def test_hits_do_not_depend_on_the_nodes_that_answer(start_cluster, shards, nodes_per_site):
    cluster = start_cluster(sites=1, shards=shards, nodes_per_site=nodes_per_site)
    documents = [{"id": f"case-{index}", "text": f"wire fraud w{index} w{index % 7}"} for index in range(200)]
    cluster.create_client(role="loader").put_documents(documents)
    client = cluster.create_client()

    def search_hits():
        return client.search("wire fraud w3", k=200, timeout_ms=30_000).hits

    expected_hits = cluster.wait_until(lambda: len(hits := search_hits()) == len(documents) and hits)
    assert {hit.id: hit.text for hit in expected_hits} == {each["id"]: each["text"] for each in documents}
    assert expected_hits == sorted(expected_hits, key=lambda hit: (-hit.score, hit.id))

    cluster.pause("site-00-node-1")
    cluster.wait_until(lambda: search_hits() == expected_hits)
    cluster.resume("site-00-node-1")
    cluster.kill("site-00-node-2")
    # Enough searches for the gateway to rotate through every node.
    assert all(search_hits() == expected_hits for _ in range(80))
