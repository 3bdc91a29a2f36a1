import asyncio

import pytest

from tenbridge.index.hits import NO_HITS
from tenbridge.node.search.merging import merge_shards
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.search import SEARCH_SITE, BatchHits, QueryBatch, SearchOptions, SiteRequest
from tests.search.test_node_search import QUERY, Node


def test_hits_that_all_lie_in_one_shard_have_their_texts(start_cluster):
    cluster = start_cluster(sites=1, shards=4, nodes_per_site=6)
    ids = [each for each in map("case-{}".format, range(400)) if compute_shard(each, 4) == 1]
    texts = {each: f"wire fraud w{number}" for number, each in enumerate(ids)}
    cluster.create_client(role="loader").put_documents([{"id": key, "text": texts[key]} for key in ids])
    client = cluster.create_client()

    def search_texts():
        return {hit.id: hit.text for hit in client.search("wire fraud", k=len(ids), timeout_ms=30_000).hits}

    assert cluster.wait_until(lambda: len(found := search_texts()) == len(ids) and found) == texts


@pytest.mark.parametrize(("max_scan_s", "expected_count"), [(0, 10), (600, 0)])
def test_slow_scan_does_not_defer_its_documents(indexed_shards, monkeypatch, max_scan_s, expected_count):
    monkeypatch.setattr("tenbridge.node.search.local.MAX_DEFERRING_SCAN_S", max_scan_s)
    batch = QueryBatch(1, "digest-1", QUERY.tobytes(), (10,), SearchOptions(defers_documents=True))

    async def run_search():
        network = Node(indexed_shards, 0).network
        return await network.start_incoming_call(SEARCH_SITE, SiteRequest(batch), "site-00", 60).future

    hits = asyncio.run(run_search()).hits
    assert len(merge_shards(batch, [BatchHits(NO_HITS), hits], 2).documents or ()) == expected_count
