from tenbridge.protocol.documents import compute_shard


def test_hits_that_all_lie_in_one_shard_have_their_texts(start_cluster):
    cluster = start_cluster(sites=1, shards=4, nodes_per_site=6)
    ids = [each for each in map("case-{}".format, range(400)) if compute_shard(each, 4) == 1]
    texts = {each: f"wire fraud w{number}" for number, each in enumerate(ids)}
    cluster.create_client(role="loader").put_documents([{"id": key, "text": texts[key]} for key in ids])
    client = cluster.create_client()

    def search_texts():
        return {hit.id: hit.text for hit in client.search("wire fraud", k=len(ids), timeout_ms=30_000).hits}

    assert cluster.wait_until(lambda: len(found := search_texts()) == len(ids) and found) == texts
