import asyncio

import msgspec
import pytest

from tenbridge.index.hits import list_hit_rows, select_hits
from tenbridge.node.search.documents import select_documents
from tenbridge.node.search.merging import join_queries
from tenbridge.node.search.router import ShardRoutes
from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import BatchHits, QueryBatch, SearchOptions, ShardReply
from tests.index.support import create_vectors
from tests.search.test_node_search import QUERY, Node


def create_block(shards, vectors):
    return shards.index.search(shards.get_snapshots(), vectors, (10,) * len(vectors), True)


def test_parts_of_a_batch_keep_the_identifier_hits_with_their_queries(indexed_shards):
    vectors = create_vectors(3, 16, seed=1)

    def create_hits(part, counts):
        return BatchHits(
            create_block(indexed_shards, part), None, create_block(indexed_shards, -part), counts
        )

    hits = join_queries([create_hits(vectors[:1], (11,)), create_hits(vectors[1:], (12, 13))])
    expected_block = create_block(indexed_shards, -vectors)
    assert select_hits([hits.identifier_block], [10] * 3) == select_hits([expected_block], [10] * 3)
    assert hits.identifier_counts == (11, 12, 13)


def test_another_site_gets_no_row_numbers_of_identifier_hits(indexed_shards, monkeypatch):
    block = create_block(indexed_shards, QUERY)

    def start_search(routes, request, deadline, report, now, on_progress):
        report(ShardReply(hits=BatchHits(block, None, block, (10,))))

    async def run_search():
        return await Node(indexed_shards, 0).start_search().future

    monkeypatch.setattr(ShardRoutes, "start_search", start_search)
    assert list_hit_rows(asyncio.run(run_search()).hits.identifier_block) == [(0, 0)]


@pytest.mark.parametrize("order", [1, -1])
def test_whole_record_wins_over_a_longer_one_that_holds_only_the_case(indexed_shards, order):
    documents = [Document("1", "", b'{"case_id":81}'), Document("", "", b'{"case_id":"81"}')]
    records, block = list(map(msgspec.msgpack.encode, documents)), create_block(indexed_shards, QUERY)
    batch, remaining_records = QueryBatch(1, "", b"", (10,), SearchOptions()), iter(records[::order])
    selected = select_documents(
        batch, BatchHits(block, None, block), lambda _: [("1", next(remaining_records))]
    )
    assert selected == {"1": records[0]}
