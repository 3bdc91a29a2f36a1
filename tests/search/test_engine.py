import asyncio

import numpy as np
import pytest
from prometheus_client import CollectorRegistry

from tenbridge.clock import read_clock
from tenbridge.errors import (
    InsufficientCoverageError,
    OverloadedError,
    PermissionDeniedError,
    UnreachableError,
    VersionNotReadyError,
)
from tenbridge.gateway.hits import fetch_own_documents
from tenbridge.protocol.api import MissingSite, SearchRequest
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import SiteReply
from tenbridge.protocol.versions import Signed
from tenbridge.rollout.signing import Verifier, sign_message
from tenbridge.search.engine import SearchEngine, count_required_sites
from tenbridge.search.metrics import SearchMetrics
from tenbridge.search.versions import VersionTracker
from tenbridge.service import TaskSet
from tests.index.support import create_vectors
from tests.search.support import KEY, PUBLIC_KEY, FakeNetwork, create_record

LONG_TIMEOUT_MS = 60_000


class FakeEncoder:
    is_fast = True

    def __init__(self, version):
        self.version = version

    def encode_queries(self, texts):
        return np.concatenate([create_vectors(1, 16, seed=100 * self.version + len(text)) for text in texts])


class Gateway:
    """Four sites with equal documents, of which three are required, so two retirements release a version."""

    def __init__(self, shards, site_count=4):
        self.shards = shards
        record = create_record(1, site_count, site_count - 1)
        self.site_versions = dict.fromkeys(record.members, 1)
        self.scripted_replies = {}
        self.network = FakeNetwork(
            Identity("site-00", "gateway", "gateway"),
            site_count,
            lambda site: lambda request: self.answer(site, request),
        )
        self.versions = VersionTracker(Verifier(PUBLIC_KEY))
        self.versions.adopt_record(sign_message(KEY, record))
        self.versions.set_encoders({f"digest-{version}": FakeEncoder(version) for version in (1, 2)})
        metrics = SearchMetrics(CollectorRegistry())
        self.engine = SearchEngine(self.network, self.network.consortium, self.versions, metrics, TaskSet())

    def answer(self, site, request):
        batch, version = request.batch, self.site_versions[site]
        if site in self.scripted_replies:
            return self.scripted_replies[site]
        if version > batch.version:
            record = sign_message(KEY, create_record(version))
            return SiteReply(version, failure="version_not_ready", record=record)
        if not batch.limits:
            return SiteReply(version)
        queries = np.frombuffer(batch.vectors, np.float32).reshape(-1, 16)
        return SiteReply(
            version, self.shards.index.search(self.shards.get_snapshots(), queries, batch.limits, True)
        )

    async def search(self, query="q", timeout_ms=LONG_TIMEOUT_MS, **options):
        return await self.engine.search(SearchRequest(query, timeout_ms=timeout_ms, **options), read_clock())

    def list_requests(self, site):
        return [request for peer in self.network.sites[site] for request in peer.requests]


@pytest.fixture(params=["timed", "untimed"])
def run_scenario(indexed_shards, request, monkeypatch):
    """Under load, most batches are untimed, and their first attempts bypass `Fanout`."""

    async def run(scenario):
        gateway = Gateway(indexed_shards)
        if request.param == "untimed":
            monkeypatch.setattr(gateway.engine.routes.pacer, "open_batch", lambda _: False)
            gateway.versions.site_versions.update(gateway.site_versions)
        await scenario(gateway)

    return lambda scenario: asyncio.run(run(scenario))


def test_concurrent_queries_share_one_batch_and_ties_break_by_site(run_scenario):
    async def scenario(gateway):
        first, second = await asyncio.gather(gateway.search("a", k=6), gateway.search("bb", k=1))
        assert [site for site, _, _ in first.hits] == [0, 1, 2, 3, 0, 1]
        expected_hits = gateway.shards.search(FakeEncoder(1).encode_queries(["bb"]), 1, exact=True)[0]
        assert [hit[1:] for hit in second.hits] == expected_hits
        assert {tuple(request.batch.limits) for request in gateway.list_requests("site-02")} == {(6, 1)}

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("reply", "reason"),
    [
        (UnreachableError("down"), "unreachable"),
        (OverloadedError("busy"), "overloaded"),
        (PermissionDeniedError("no"), "refused"),
        (SiteReply(1, failure="incomplete"), "incomplete"),
        (SiteReply(1, failure="version_not_ready"), "version_not_ready"),
        (SiteReply(1, failure="version_not_ready", record=Signed(b"forged", b"")), "version_not_ready"),
        (SiteReply(1, b"malformed block"), "incomplete"),
    ],
)
def test_failed_site_is_listed_and_each_query_keeps_its_own_minimum(run_scenario, reply, reason):
    async def scenario(gateway):
        gateway.scripted_replies["site-01"] = reply
        result, error = await asyncio.gather(
            gateway.search(min_coverage=0.1), gateway.search(min_coverage=0.76), return_exceptions=True
        )
        assert result.outcome.missing_sites == [MissingSite("site-01", reason)]
        assert result.outcome.covered_sites == ["site-00", "site-02", "site-03"]
        assert isinstance(error, InsufficientCoverageError)
        assert error.fields["coverage"] == {"fraction": 0.75, "covered_site_count": 3, "site_count": 4}

    run_scenario(scenario)


def test_min_coverage_is_exact_and_never_lowers_the_minimum():
    record = create_record(1, site_count=25, required=5)
    assert [count_required_sites(record, value) for value in (None, 0.0, 0.28, 1.0)] == [5, 5, 7, 25]


def test_silent_site_is_listed_until_it_answers_again(run_scenario):
    async def scenario(gateway):
        gateway.scripted_replies["site-03"] = None
        result = await gateway.search(timeout_ms=2000)
        assert result.outcome.missing_sites == [MissingSite("site-03", "timeout")]
        assert gateway.engine.routes.is_unresponsive("site-03")
        async with asyncio.timeout(30):
            while any(peer.open_calls for peer in gateway.network.sites["site-03"]):
                await asyncio.sleep(0.05)
        del gateway.scripted_replies["site-03"]
        assert not (await gateway.search()).outcome.missing_sites
        assert not gateway.engine.routes.is_unresponsive("site-03")

    run_scenario(scenario)


def test_superseded_query_is_encoded_again_and_held_until_the_retirement_quorum(run_scenario):
    async def scenario(gateway):
        gateway.site_versions["site-02"] = 2
        with pytest.raises(VersionNotReadyError, match="retired"):
            await gateway.search(timeout_ms=500)
        assert await gateway.engine.confirm_active_version(0.2) is None
        rerun = next(each for each in gateway.list_requests("site-01") if each.batch.version == 2)
        assert rerun.batch.vectors == FakeEncoder(2).encode_queries(["q"]).tobytes()
        assert rerun.record == gateway.versions.signed_record
        assert all(
            each.record is None for each in gateway.list_requests("site-02") if each.batch.version == 2
        )

        search = asyncio.create_task(gateway.search())
        await asyncio.sleep(0.05)
        assert not search.done()
        gateway.site_versions["site-01"] = 2
        assert (await search).outcome.record.active.version == 2
        assert await gateway.engine.confirm_active_version(30) == 2

    run_scenario(scenario)


def test_status_discovers_a_newer_version_and_is_null_without_coverage(run_scenario):
    async def scenario(gateway):
        gateway.site_versions.update({"site-01": 2, "site-02": 2})
        assert await gateway.engine.confirm_active_version(30) == 2
        gateway.scripted_replies = dict.fromkeys(["site-01", "site-02"], UnreachableError("down"))
        assert await gateway.engine.confirm_active_version(30) is None

    run_scenario(scenario)


def test_min_version_is_awaited_or_refused(run_scenario):
    async def scenario(gateway):
        with pytest.raises(VersionNotReadyError, match="min_version=2"):
            await gateway.search(min_version=2, timeout_ms=100)
        gateway.site_versions.update({"site-01": 2, "site-02": 2})
        assert (await gateway.search(min_version=2)).outcome.record.active.version == 2

    run_scenario(scenario)


def test_exact_queries_beyond_the_running_limit_wait_in_their_own_batches(run_scenario):
    async def scenario(gateway):
        results = await asyncio.gather(gateway.search(k=2), *(gateway.search(exact=True) for _ in range(100)))
        assert [len(result.hits) for result in results] == [2] + [10] * 100
        batches = [request.batch for request in gateway.list_requests("site-00")]
        assert all(batch.options.exact == (2 not in batch.limits) for batch in batches)

    run_scenario(scenario)


def test_a_site_filter_searches_its_sites_and_only_probes_the_others(run_scenario):
    async def scenario(gateway):
        gateway.scripted_replies["site-03"] = None
        result = await gateway.search(filter={"site": "site-01"})
        assert (result.outcome.covered_sites, result.outcome.missing_sites) == (["site-01"], [])
        assert [request.batch.vectors for request in gateway.list_requests("site-02")] == [b""]

    run_scenario(scenario)


@pytest.mark.parametrize("failed_sites", [["site-01"], ["site-02", "site-03"]])
def test_a_site_filter_needs_its_sites_and_the_version_quorum(run_scenario, failed_sites):
    async def scenario(gateway):
        gateway.scripted_replies = dict.fromkeys(failed_sites, UnreachableError("down"))
        with pytest.raises(InsufficientCoverageError) as caught:
            await gateway.search(filter={"site": ["site-00", "site-01"]})
        assert [missing["site"] for missing in caught.value.fields["missing_sites"]] == failed_sites

    run_scenario(scenario)


def test_a_site_filter_cannot_keep_a_gateway_on_a_retired_version(run_scenario):
    async def scenario(gateway):
        gateway.site_versions |= {"site-02": 2, "site-03": 2}
        result = await gateway.search(filter={"site": "site-01"})
        assert result.outcome.record.active.version == 2

    run_scenario(scenario)


def test_own_documents_are_read_once_while_the_last_site_answers(run_scenario):
    async def scenario(gateway):
        answer_search, ids, read_rows = gateway.answer, gateway.shards.ids, []

        def answer(site, request):
            if isinstance(request, dict):
                read_rows.append(request)
                return [Document(ids[shard][row], "text") for shard, rows in request.items() for row in rows]
            return answer_search(site, request) if site != "site-03" or read_rows else None

        gateway.answer = answer
        gateway.engine._ordinary_batcher.get_read_interval = lambda now: 0.001
        result = await gateway.search(k=8)
        assert result.outcome.missing_sites == []
        assert await fetch_own_documents(gateway.engine.routes, "site-00", result)
        own_ids = {hit_id for site, hit_id, _ in result.hits if site == 0}
        assert len(own_ids) == 2
        assert own_ids < result.outcome.documents["site-00"].keys()
        assert all(rows == read_rows[0] for rows in read_rows)

    run_scenario(scenario)
