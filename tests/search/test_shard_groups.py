import asyncio
import struct

import msgspec
import pytest

from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.errors import DeadlineExceededError, UnreachableError
from tenbridge.index.hits import select_hits
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import SEARCH_SITE, QueryBatch, SearchOptions, SiteReply, SiteRequest
from tenbridge.protocol.versions import Signed
from tenbridge.search import shard_groups
from tenbridge.search.driver import create_peer_target
from tenbridge.search.hedging import AttemptKind
from tenbridge.search.routing import create_hedge_policy
from tenbridge.search.shard_groups import GroupedSite, find_shard_groups
from tenbridge.search.sites import SiteRoutes
from tests.search.support import FakeNetwork, FakePeer


def create_site(placement, shard_count):
    nodes = [NodeEntry(name=f"n{index}", address="", shards=each) for index, each in enumerate(placement)]
    return SiteEntry(name="site", ca_certificate="", shard_count=shard_count, nodes=tuple(nodes))


def create_reply(shard, scores):
    hits = [struct.pack("<fIHH2s", score, 0, shard, 2, b"%d%d" % (shard, score)) for score in scores]
    documents = [Document(f"{shard}{score}", "text") for score in scores]
    return SiteReply(1, struct.pack("<II", 1, len(hits)) + b"".join(hits), documents)


class Groups:
    """Two shards, each on its own three nodes."""

    def __init__(self):
        site = create_site([(0,)] * 3 + [(1,)] * 3, 2)
        replies = [create_reply(0, [9, 5, 1]), create_reply(1, [8, 7, 2])]
        self.peers = [
            FakePeer(each.name, lambda _, each=each: replies[each.shards[0]]) for each in site.nodes
        ]
        targets = list(map(create_peer_target, self.peers))
        self.attempt_kinds = []
        self.site = GroupedSite(
            site,
            [targets[:3], targets[3:]],
            {peer.name: peer for peer in self.peers},
            create_hedge_policy(2, 0.01, False),
            self.attempt_kinds.append,
        )

    def search(self, limits=(3,), timeout_s=30):
        async def run_search():
            future = asyncio.get_running_loop().create_future()
            body = msgspec.msgpack.encode(SiteRequest(QueryBatch(1, "digest", b"", limits, SearchOptions())))
            self.site.start_call(SEARCH_SITE, body, timeout_s, future.set_result)
            return await future

        reply = asyncio.run(run_search())
        assert not self.site.searches
        assert not any(peer.open_calls for peer in self.peers)
        assert not any(self.site.open_call_counts.values())
        return reply

    def count_requests(self):
        return [sum(len(peer.requests) for peer in peers) for peers in (self.peers[:3], self.peers[3:])]


def list_hit_ids(reply):
    return [hit[1] for hit in select_hits([reply.block], [100])[0]]


@pytest.mark.parametrize(
    ("placement", "expected_groups"),
    [
        ([(1, 3), (0, 2), (3, 1), (2, 0)], [["n1", "n3"], ["n0", "n2"]]),
        ([(0, 1, 2, 3)] * 3, []),
        ([(0, 1), (1, 2), (2, 3), (3, 0)], []),
    ],
)
def test_groups_must_partition_the_shards(placement, expected_groups):
    assert find_shard_groups(create_site(placement, 4)) == expected_groups


def test_one_reply_of_each_group_is_merged():
    groups = Groups()
    reply = groups.search()
    assert list_hit_ids(reply) == ["09", "18", "17"]
    assert {"09", "18", "17"} <= {document.id for document in reply.documents}


def test_version_probe_asks_only_the_group_of_shard_0():
    groups = Groups()
    assert groups.search(limits=()) == SiteReply(1)
    assert groups.count_requests()[1] == 0


@pytest.mark.parametrize("result", [None, UnreachableError("down"), SiteReply(1, failure="overloaded")])
def test_one_healthy_node_per_group_is_enough(result):
    groups = Groups()
    for index in (0, 1, 4, 5):
        groups.peers[index].handler = lambda _: result
    for _ in range(10):
        assert list_hit_ids(groups.search()) == ["09", "18", "17"]
    assert (AttemptKind.HEDGE if result is None else AttemptKind.FAILOVER) in groups.attempt_kinds


def test_no_group_is_hedged_while_all_are_slow(monkeypatch):
    monkeypatch.setattr(shard_groups, "NO_REPLY_FACTOR", 1_000)
    groups = Groups()
    for peer in groups.peers:
        peer.handler = lambda _: None
    assert isinstance(groups.search(timeout_s=0.2), DeadlineExceededError)
    assert groups.count_requests() == [1, 1]


def test_hedge_follows_the_reply_of_another_group(monkeypatch):
    monkeypatch.setattr(shard_groups, "NO_REPLY_FACTOR", 1_000_000)
    groups = Groups()
    for peer in groups.peers[3:]:
        peer.handler = lambda _: create_reply(1, [8]) if groups.count_requests()[1] > 1 else None
    assert list_hit_ids(groups.search()) == ["09", "18", "05"]
    assert AttemptKind.HEDGE in groups.attempt_kinds


def test_failed_group_fails_the_site():
    groups = Groups()
    for peer in groups.peers[3:]:
        peer.handler = lambda _: SiteReply(1, failure="version_not_ready")
    assert groups.search() == SiteReply(1, failure="version_not_ready")
    assert groups.count_requests()[1] == 3


def test_silent_group_fails_the_site_at_the_deadline():
    groups = Groups()
    for peer in groups.peers[3:]:
        peer.handler = lambda _: None
    assert isinstance(groups.search(timeout_s=0.05), DeadlineExceededError)


def test_superseding_record_ends_the_search():
    groups = Groups()
    superseded = SiteReply(2, failure="version_not_ready", record=Signed(b"record", b""))
    for index, peer in enumerate(groups.peers):
        peer.handler = lambda _, index=index: superseded if index < 3 else None
    assert groups.search() == superseded


def test_node_that_reports_catching_up_is_avoided():
    groups = Groups()
    reply = msgspec.structs.replace(create_reply(0, [9, 5, 1]), is_catching_up=True)
    groups.peers[0].handler = lambda _: reply
    for _ in range(100):
        groups.search()
    assert len(groups.peers[0].requests) == 1


def test_gateway_returns_to_the_groups_after_a_disconnection():
    network = FakeNetwork(Identity("site-00", "gateway", "site-00-gateway-0"), 1, lambda _: None)
    site = msgspec.structs.replace(create_site([(0,)] * 3 + [(1,)] * 3, 2), name="site-00")
    network.sites["site-00"] = peers = [FakePeer(node.name, None) for node in site.nodes]
    consortium = msgspec.structs.replace(network.consortium, sites=(site,))
    route = SiteRoutes(network, consortium, SearchOptions()).get_route("site-00")
    for peer in peers[3:]:
        peer.is_connected = False
    assert route.select_target(1, 0).name != "site-00/groups"
    for peer in peers[3:]:
        peer.is_connected = True
    route.select_target(2, 0)
    assert route.select_target(2, 0).name == "site-00/groups"


def test_row_reads_follow_the_ranking_of_their_group():
    network = FakeNetwork(Identity("site-00", "gateway", "site-00-gateway-0"), 1, lambda _: None)
    site = msgspec.structs.replace(create_site([(0, 2)] * 3 + [(1, 3)] * 3, 4), name="site-00")
    network.sites["site-00"] = [FakePeer(node.name, None) for node in site.nodes]
    routes = SiteRoutes(network, msgspec.structs.replace(network.consortium, sites=(site,)), SearchOptions())
    for route in routes.peers["site-00/groups"].routes:
        route.targets.sort(key=lambda target: target.name, reverse=True)
    assert [route.select_target(0, 0).name for route in routes.row_routes] == ["n2", "n5", "n2", "n5"]
