"""A router that hosts no shard, at a site whose two shards are on different nodes."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import UnreachableError
from tenbridge.fanout.routing import create_hedge_policy
from tenbridge.node.search.costs import ScanCosts
from tenbridge.node.search.router import ShardRoutes
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import (
    CostClass,
    QueryBatch,
    SearchCounters,
    SearchOptions,
    ShardReply,
    ShardRequest,
)
from tenbridge.protocol.versions import Signed
from tests.search.support import FakeNetwork


def search_groups(replies, limits=(10,), timeout_s=3600):
    """`replies` has the answer of each shard's node. Return the site's reply and the request counts."""

    async def run_search():
        network = FakeNetwork(Identity("site-00", "node", "site-00-node-2"), 1, lambda _: None)
        site, peers = network.consortium.sites[0], network.sites["site-00"][:2]
        nodes = [
            replace(node, shards=shards) for node, shards in zip(site.nodes, [(0,), (1,), ()], strict=True)
        ]
        for peer in peers:
            peer.handler = lambda request: replies[request.shards[0]]
        searcher, policy = (
            SimpleNamespace(
                counters=SearchCounters(),
                shards=SimpleNamespace(shard_count=2, replicas={}),
                costs=ScanCosts(),
            ),
            create_hedge_policy(CostClass.SHORT, 2, 0.003),
        )
        network.consortium = replace(network.consortium, sites=(replace(site, nodes=tuple(nodes)),))
        routes = ShardRoutes(network, site, searcher, policy)
        request = ShardRequest(QueryBatch(1, "digest-1", b"", limits, SearchOptions()), (), "site-00", None)
        result = asyncio.get_running_loop().create_future()
        routes.start_search(request, read_clock() + timeout_s, result.set_result, read_clock())
        reply = await asyncio.wait_for(result, 30)
        assert not any(peer.open_calls for peer in peers)
        return reply, [len(peer.requests) for peer in peers]

    return asyncio.run(run_search())


def test_version_probe_asks_only_the_group_of_shard_0():
    reply, request_counts = search_groups([ShardReply((0,)), ShardReply((1,))], limits=())
    assert (reply.failure, request_counts) == (None, [1, 0])


@pytest.mark.parametrize("first_reply", [ShardReply((0,)), None])
def test_failed_group_fails_the_site_at_once(first_reply):
    assert search_groups([first_reply, UnreachableError("down")])[0].failure == "incomplete"


def test_silent_group_fails_the_site_at_the_deadline():
    assert search_groups([ShardReply((0,)), None], timeout_s=0.05)[0].failure == "incomplete"


def test_superseding_record_ends_the_search():
    record = Signed(b"record", b"")
    reply, _ = search_groups([None, ShardReply(failure="version_not_ready", record=record)])
    assert (reply.failure, reply.record) == ("version_not_ready", record)
