import asyncio

import pytest

from tenbridge.clock import read_clock
from tenbridge.errors import UnreachableError
from tenbridge.gateway.hits import fetch_own_documents
from tenbridge.index.hits import select_hits
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import SearchOptions
from tenbridge.search.engine import SearchResult
from tenbridge.search.scatter import Outcome
from tenbridge.search.sites import SiteRoutes
from tests.index.support import IndexedShards, create_vectors
from tests.search.support import FakeNetwork

SITE = "site-00"


class Batch:
    """Two queries with 30 hits each at the own site, whose reply had no documents."""

    def __init__(self, directory):
        self.shards = IndexedShards(directory, 16, shards=(0, 1))
        self.shards.add_vectors(create_vectors(100, 16, seed=1))
        queries, limits = create_vectors(2, 16, seed=2), [30, 30]
        block = self.shards.index.search(self.shards.get_snapshots(), queries, limits, True)
        self.hits = select_hits([block], limits)
        self.outcome = Outcome(None, self.hits, [SITE], {}, block, None, [], [], [], read_clock() + 60)
        network = FakeNetwork(Identity(SITE, "gateway", "gateway"), 1, lambda _: self.read_rows)
        self.peers = network.sites[SITE]
        self.routes = SiteRoutes(network, network.consortium, SearchOptions())

    def read_rows(self, request):
        ids = self.shards.ids
        return [
            Document(ids[shard][row], f"{shard}/{row}") for shard, rows in request.items() for row in rows
        ]

    def fetch_documents(self, timeout_s=60):
        async def fetch_all():
            results = [SearchResult(self.outcome, each, None, read_clock() + timeout_s) for each in self.hits]
            return await asyncio.gather(*(fetch_own_documents(self.routes, SITE, each) for each in results))

        return asyncio.run(fetch_all())

    def check_documents(self):
        texts = {
            each: f"{shard}/{row}" for shard, ids in self.shards.ids.items() for row, each in enumerate(ids)
        }
        expected = {hit[1]: texts[hit[1]] for hits in self.hits for hit in hits}
        assert {each.id: each.text for each in self.outcome.documents[SITE].values()} == expected


@pytest.fixture
def batch(tmp_path):
    return Batch(tmp_path)


def test_queries_of_a_batch_share_one_request_for_the_scored_rows(batch):
    assert batch.fetch_documents() == [True, True]
    batch.check_documents()
    assert len(batch.peers[0].requests) == 1


@pytest.mark.parametrize("reply", [None, [], UnreachableError("down")], ids=["silent", "behind", "down"])
def test_another_replica_supplies_the_documents(batch, reply):
    batch.peers[0].handler = batch.peers[1].handler = lambda _: reply
    assert batch.fetch_documents() == [True, True]
    batch.check_documents()
    assert not any(peer.open_calls for peer in batch.peers)


def test_replies_at_their_size_limit_are_continued(batch):
    for peer in batch.peers:
        peer.handler = lambda request: batch.read_rows(request)[:4]
    assert batch.fetch_documents() == [True, True]
    batch.check_documents()


def test_removed_row_fails_only_the_query_that_has_it(batch):
    removed_id = min({hit[1] for hit in batch.hits[1]} - {hit[1] for hit in batch.hits[0]})
    for peer in batch.peers:
        peer.handler = lambda request: [each for each in batch.read_rows(request) if each.id != removed_id]
    assert batch.fetch_documents() == [True, False]


def test_query_stops_waiting_at_its_own_deadline(batch):
    for peer in batch.peers:
        peer.handler = lambda _: None
    assert batch.fetch_documents(timeout_s=0.01) == [False, False]


def test_removed_row_is_not_awaited_from_a_silent_replica(batch):
    removed_id = min({hit[1] for hit in batch.hits[1]} - {hit[1] for hit in batch.hits[0]})
    for peer in batch.peers:
        peer.handler = lambda request: [each for each in batch.read_rows(request) if each.id != removed_id]
    batch.peers[2].handler = lambda _: None
    start_time = read_clock()
    assert batch.fetch_documents(timeout_s=10) == [True, False]
    assert read_clock() - start_time < 10
    assert not any(peer.open_calls for peer in batch.peers)
