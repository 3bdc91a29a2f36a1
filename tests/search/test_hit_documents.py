"""A node reads only the documents that are likely to survive the merge; the gateway fetches the rest."""

from tenbridge.index.hits import select_hits
from tenbridge.node.hit_documents import select_probable_hits
from tenbridge.protocol.documents import compute_shard
from tests.index.support import IndexedShards, create_vectors


def test_depth_follows_the_share_of_the_shards(tmp_path):
    shards = IndexedShards(tmp_path, 16)
    shards.add_vectors(create_vectors(600, 16, 1))
    limits = (1, 10, 100)
    block = shards.index.search(shards.get_snapshots(), create_vectors(3, 16, 2), limits, True)
    all_hits = select_hits([block], limits)
    for share, depths in ((1, limits), (1 / 2, (1, 10, 68)), (1 / 8, (1, 5, 25))):
        hits = select_hits([select_probable_hits(block, limits, share)], limits)
        assert hits == [each[:depth] for each, depth in zip(all_hits, depths, strict=True)]


def test_hits_that_all_lie_in_one_shard_have_their_texts(start_cluster):
    cluster = start_cluster(sites=1, shards=4, nodes_per_site=6)
    ids = [each for each in map("case-{}".format, range(400)) if compute_shard(each, 4) == 1]
    texts = {each: f"wire fraud w{number}" for number, each in enumerate(ids)}
    cluster.create_client(role="loader").put_documents([{"id": key, "text": texts[key]} for key in ids])
    client = cluster.create_client()

    def search_texts():
        return {hit.id: hit.text for hit in client.search("wire fraud", k=len(ids), timeout_ms=30_000).hits}

    assert cluster.wait_until(lambda: len(found := search_texts()) == len(ids) and found) == texts
