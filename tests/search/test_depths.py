"""Sixteen sites, which are each asked for half of a long list."""

import asyncio

import pytest

from tenbridge.protocol.api import MissingSite
from tenbridge.protocol.search import SiteReply
from tenbridge.search import scatter
from tenbridge.search.depths import MIN_SITE_COUNT, DepthPolicy
from tests.index.test_hits import encode_block
from tests.search.test_engine import Gateway

LIMIT = 100


class RankedGateway(Gateway):
    """The best `leading_count` hits are at site 1. The others alternate between all sites."""

    def __init__(self, leading_count):
        super().__init__(None, MIN_SITE_COUNT)
        self.silent_site = None
        sites = [1] * leading_count + list(range(MIN_SITE_COUNT)) * LIMIT
        self.ranking = [(site, f"id-{rank}", float(-rank)) for rank, site in enumerate(sites)]

    def answer(self, site, request):
        hits = [(score, hit_id, 0) for index, hit_id, score in self.ranking if site == f"site-{index:02}"]
        reply = SiteReply(1, encode_block([hits[:limit] for limit in request.batch.limits]))
        return None if site == self.silent_site else reply

    def list_depths(self):
        return [request.batch.limits for request in self.list_requests("site-01")]


@pytest.fixture(autouse=True)
def allow_slow_machine(monkeypatch):
    monkeypatch.setattr("tenbridge.search.engine.DEFAULT_TIMEOUT_MS", 20_000)


@pytest.mark.parametrize(
    ("leading_count", "expected_depths"),
    [(0, {(50,)}), (45, {(50,)}), (46, {(50,), (100,)}), (47, {(50,), (100,)}), (120, {(50,), (100,)})],
)
def test_hits_are_those_of_whole_lists(leading_count, expected_depths):
    async def run_search():
        gateway = RankedGateway(leading_count)
        result = await gateway.search(k=LIMIT, timeout_ms=None)
        assert result.hits == gateway.ranking[:LIMIT]
        assert set(gateway.list_depths()) == expected_depths

    asyncio.run(run_search())


@pytest.mark.parametrize(
    "options", [{"timeout_ms": 60_000}, {"timeout_ms": None, "exact": True}], ids=["timeout", "exact"]
)
def test_other_searches_ask_for_whole_lists(options):
    async def run_search():
        gateway = RankedGateway(0)
        await gateway.search(k=LIMIT, **options)
        assert set(gateway.list_depths()) == {(LIMIT,)}

    asyncio.run(run_search())


def test_a_silent_site_leaves_time_for_a_partial_answer_of_whole_lists(monkeypatch):
    monkeypatch.setattr("tenbridge.search.engine.DEFAULT_TIMEOUT_MS", 4_000)
    monkeypatch.setattr(scatter, "OVERDUE_FACTOR", 1_000)

    async def run_search():
        gateway = RankedGateway(120)
        gateway.silent_site = "site-15"
        result = await gateway.search(k=LIMIT, timeout_ms=None)
        assert result.hits == gateway.ranking[:LIMIT]
        assert result.outcome.missing_sites == [MissingSite("site-15", "timeout")]

    asyncio.run(run_search())


def test_late_sites_do_not_repeat_a_query_and_a_silent_one_becomes_unresponsive():
    async def run_search():
        gateway = RankedGateway(0)
        gateway.silent_site = "site-15"
        result = await gateway.search(k=LIMIT, timeout_ms=None)
        assert result.hits == [hit for hit in gateway.ranking if hit[0] != 15][:LIMIT]
        assert set(gateway.list_depths()) == {(50,)}
        assert gateway.engine.routes.is_unresponsive("site-15")

    asyncio.run(run_search())


def test_halving_stops_while_hits_concentrate_and_resumes_afterwards():
    policy = DepthPolicy()
    assert policy.choose_depth(LIMIT, MIN_SITE_COUNT - 1) == LIMIT
    assert policy.choose_depth(10, MIN_SITE_COUNT) == 10

    def list_depths(site_count):
        hits, depths = [(rank % site_count, "id", 0.0) for rank in range(LIMIT)], []
        for _ in range(1_000):
            depths.append(policy.choose_depth(LIMIT, MIN_SITE_COUNT))
            policy.check_hits(hits, LIMIT, depths[-1])
        return depths

    assert set(list_depths(1)[10:]) == {LIMIT}
    assert list_depths(MIN_SITE_COUNT)[-1] == LIMIT // 2
