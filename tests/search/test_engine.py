import asyncio
import itertools
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client import CollectorRegistry

from tenbridge.clock import read_clock
from tenbridge.errors import (
    InsufficientCoverageError,
    LimitExceededError,
    OverloadedError,
    PermissionDeniedError,
    UnreachableError,
    VersionNotReadyError,
    VersionUnconfirmedError,
)
from tenbridge.gateway.search import document_fetch
from tenbridge.gateway.search.coverage import count_required_sites
from tenbridge.gateway.search.engine import SearchEngine
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.queries import Query, Scope
from tenbridge.gateway.search.responses import ResponseBudget
from tenbridge.gateway.search.scatter import Scatter
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.index.hits import NO_HITS
from tenbridge.protocol.api import MissingSite, SearchRequest
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import HEDGE_TIE, BatchHits, SearchOptions, SiteReply
from tenbridge.protocol.versions import Signed
from tenbridge.rollout.signing import Verifier, sign_message
from tenbridge.service import TaskSet
from tests.index.support import create_vectors
from tests.search.support import KEY, PUBLIC_KEY, FakeNetwork, FakePeer, create_record
from tests.support.async_waiting import wait_until

LONG_TIMEOUT_MS = 60_000


class FakeEncoder:
    is_fast = True
    lexical = None

    def __init__(self, version):
        self.version = version

    def encode_queries(self, texts):
        return np.concatenate([create_vectors(1, 16, seed=100 * self.version + len(text)) for text in texts])


async def allow_terms(deadline, is_required):
    return True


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
            lambda site: (
                lambda request: (
                    self.read_rows(request) if isinstance(request, list) else self.answer(site, request)
                )
            ),
        )
        for site, peers in self.network.sites.items():
            peers[0].has_retired = lambda site=site: self.site_versions[site] > 1
        self.versions = VersionTracker(Verifier(PUBLIC_KEY))
        self.versions.adopt_record(sign_message(KEY, record))
        self.versions.set_encoders({f"digest-{version}": FakeEncoder(version) for version in (1, 2)})
        metrics = SearchMetrics(CollectorRegistry())
        self.engine = SearchEngine(
            self.network, self.network.consortium, self.versions, allow_terms, metrics, TaskSet()
        )

    def read_rows(self, shard_rows):
        return [
            msgspec.msgpack.encode(Document("", f"text of {self.shards.ids[shard][row]}"))
            for shard, row in shard_rows
        ]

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
            version,
            BatchHits(self.shards.index.search(self.shards.get_snapshots(), queries, batch.limits, True)),
        )

    async def search(self, query="q", timeout_ms=LONG_TIMEOUT_MS, **options):
        request = SearchRequest(query, timeout_ms=timeout_ms, **options)
        return await self.engine.search(request, QueryOrigin(b"", b"", None), read_clock(), ResponseBudget())

    async def confirm_version(self, timeout_s):
        return (await self.engine.prober.confirm_active_version(timeout_s))[0]

    def list_requests(self, site):
        return [
            request
            for peer in self.network.sites[site]
            for request in peer.requests
            if not isinstance(request, list)
        ]


@pytest.fixture
def run_scenario(indexed_shards, monkeypatch):
    # A pause of a loaded machine must not add requests.
    monkeypatch.setattr(document_fetch, "PREFETCH_DELAY_S", LONG_TIMEOUT_MS / 1000)

    async def run(scenario):
        await scenario(Gateway(indexed_shards))

    return lambda scenario: asyncio.run(run(scenario))


def test_concurrent_queries_share_one_batch_and_ties_break_by_site(run_scenario):
    async def scenario(gateway):
        first, second = await asyncio.gather(gateway.search("a", k=6), gateway.search("bb", k=1))
        assert [int(hit.site[-1]) for hit in first.hits] == [0, 1, 2, 3, 0, 1]
        expected_hits = gateway.shards.search(FakeEncoder(1).encode_queries(["bb"]), 1, exact=True)[0]
        assert [(hit.id, hit.score) for hit in second.hits] == expected_hits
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
        (SiteReply(1, BatchHits(b"malformed block")), "incomplete"),
    ],
)
def test_failed_site_is_listed_and_each_query_keeps_its_own_minimum(run_scenario, reply, reason):
    async def scenario(gateway):
        gateway.scripted_replies["site-01"] = reply
        result, error = await asyncio.gather(
            gateway.search(min_coverage=0.1), gateway.search(min_coverage=0.76), return_exceptions=True
        )
        assert result.missing_sites == [MissingSite("site-01", reason)]
        assert {hit.site for hit in result.hits} == {"site-00", "site-02", "site-03"}
        assert isinstance(error, InsufficientCoverageError)
        assert error.fields["coverage"] == {"fraction": 0.75, "covered_site_count": 3, "site_count": 4}

    run_scenario(scenario)


def test_min_coverage_is_exact_and_never_lowers_the_minimum():
    record = create_record(1, site_count=25, required=5)
    scopes = [Scope(SearchOptions(), None, value) for value in (None, 0.0, 0.28, 1.0)]
    assert [count_required_sites(record, scope, 0.2) for scope in scopes] == [5, 5, 7, 25]


def test_gateway_applies_its_minimum_before_the_record_has_it():
    scope = SimpleNamespace(sites=None, min_coverage=None)
    assert count_required_sites(create_record(1), scope, 1.0) == 4


def test_silent_site_is_listed_until_it_answers_again(run_scenario):
    async def scenario(gateway):
        gateway.scripted_replies["site-03"] = None
        result = await gateway.search(timeout_ms=2000)
        assert result.missing_sites == [MissingSite("site-03", "timeout")]
        assert gateway.engine.routes.is_unresponsive("site-03")
        async with asyncio.timeout(30):
            while any(peer.open_calls for peer in gateway.network.sites["site-03"]):
                await asyncio.sleep(0.05)
        del gateway.scripted_replies["site-03"]
        assert not (await gateway.search()).missing_sites
        assert not gateway.engine.routes.is_unresponsive("site-03")

    run_scenario(scenario)


def test_superseded_query_is_encoded_again_and_held_until_the_retirement_quorum(run_scenario):
    async def scenario(gateway):
        gateway.site_versions["site-02"] = 2
        with pytest.raises(VersionNotReadyError, match="retired"):
            await gateway.search(timeout_ms=500)
        assert await gateway.confirm_version(0.2) is None
        rerun = next(
            each for each in gateway.list_requests("site-01") if each.batch.version == 2 and each.batch.limits
        )
        assert rerun.batch.vectors == FakeEncoder(2).encode_queries(["q"]).tobytes()
        assert rerun.record == gateway.versions.signed_record
        assert all(
            each.record is None for each in gateway.list_requests("site-02") if each.batch.version == 2
        )

        search = asyncio.create_task(gateway.search())
        await asyncio.sleep(0.05)
        assert not search.done()
        request_count = len(gateway.list_requests("site-01"))
        gateway.site_versions["site-01"] = 2
        gateway.network.sites["site-01"][2].report_retirement()
        assert (await search).model_version == 2
        assert len(gateway.list_requests("site-01")) == request_count
        await wait_until(lambda: not any(peer.open_calls for peer in gateway.network.sites["site-03"]))
        assert await gateway.confirm_version(30) == 2

    run_scenario(scenario)


def test_cutover_opens_no_retirement_call_if_the_replies_release_the_version(run_scenario):
    async def scenario(gateway):
        gateway.site_versions.update({"site-01": 2, "site-02": 2})
        assert (await gateway.search()).model_version == 2
        peers = [peer for peers in gateway.network.sites.values() for peer in peers]
        assert not any(peer.retirement_call_ids for peer in peers)

    run_scenario(scenario)


def test_status_discovers_a_newer_version_and_is_null_without_coverage(run_scenario):
    async def scenario(gateway):
        gateway.site_versions.update({"site-01": 2, "site-02": 2})
        assert await gateway.confirm_version(30) == 2
        gateway.scripted_replies = dict.fromkeys(["site-01", "site-02"], UnreachableError("down"))
        assert await gateway.confirm_version(30) is None

    run_scenario(scenario)


def test_min_version_is_awaited_or_refused(run_scenario):
    async def scenario(gateway):
        with pytest.raises(VersionNotReadyError, match="min_version=2"):
            await gateway.search(min_version=2, timeout_ms=100)
        gateway.site_versions.update({"site-01": 2, "site-02": 2})
        assert (await gateway.search(min_version=2)).model_version == 2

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
        assert ({hit.site for hit in result.hits}, result.missing_sites) == ({"site-01"}, [])
        assert [request.batch.vectors for request in gateway.list_requests("site-02")] == [b""]

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("failed_sites", "error_type", "field"),
    [
        (["site-01"], InsufficientCoverageError, "missing_sites"),
        (["site-02", "site-03"], VersionUnconfirmedError, "unconfirmed_sites"),
    ],
)
def test_a_site_filter_needs_its_sites_and_the_version_quorum(run_scenario, failed_sites, error_type, field):
    async def scenario(gateway):
        gateway.scripted_replies = dict.fromkeys(failed_sites, UnreachableError("down"))
        with pytest.raises(error_type) as caught:
            await gateway.search(filter={"site": ["site-00", "site-01"]})
        assert [missing["site"] for missing in caught.value.fields[field]] == failed_sites

    run_scenario(scenario)


def test_a_site_filter_cannot_keep_a_gateway_on_a_retired_version(run_scenario):
    async def scenario(gateway):
        gateway.site_versions |= {"site-02": 2, "site-03": 2}
        result = await gateway.search(filter={"site": "site-01"})
        assert result.model_version == 2

    run_scenario(scenario)


def test_slow_site_is_asked_once_for_the_whole_k(indexed_shards):
    async def search_slow_site():
        gateway = Gateway(indexed_shards, site_count=16)
        for peer in gateway.network.sites["site-01"]:
            peer.latency_s = 0.5
        result = await gateway.search(k=100, timeout_ms=None)
        assert (result.missing_sites, result.hits[1].site) == ([], "site-01")
        assert {request.batch.limits for request in gateway.list_requests("site-01")} == {(100,)}

    asyncio.run(search_slow_site())


@pytest.mark.parametrize("is_silent", [False, True])
def test_slow_or_silent_sites_cause_no_refusal(run_scenario, is_silent):
    async def scenario(gateway):
        if is_silent:
            gateway.scripted_replies["site-03"] = None
        for peer in itertools.chain(*gateway.network.sites.values()):
            peer.latency_s = 0.2
        searches = []
        for step in range(40):
            searches += [asyncio.create_task(gateway.search(timeout_ms=5000)) for _ in range(1 + step // 2)]
            await asyncio.sleep(0.05)
        assert {len(result.missing_sites) for result in await asyncio.gather(*searches)} == {is_silent}

    run_scenario(scenario)


@pytest.mark.parametrize(("queued_site_count", "is_refused"), [(1, False), (2, True)])
def test_only_queues_at_required_sites_cause_refusals(run_scenario, queued_site_count, is_refused):
    async def scenario(gateway):
        answer = gateway.answer
        gateway.answer = lambda site, request: replace(
            answer(site, request), queue_delay_s=0.2 * (int(site[-1]) < queued_site_count)
        )
        for peer in itertools.chain(*gateway.network.sites.values()):
            peer.latency_s = 0.2
        searches = []
        for _ in range(30):
            searches += [asyncio.create_task(gateway.search()) for _ in range(10)]
            await asyncio.sleep(0.05)
        results = await asyncio.gather(*searches, return_exceptions=True)
        assert any(isinstance(result, OverloadedError) for result in results) == is_refused

    run_scenario(scenario)


def test_search_beyond_the_read_limit_fails_alone_and_names_the_cause(run_scenario):
    async def scenario(gateway):
        answer, failing_vector = gateway.answer, FakeEncoder(1).encode_queries(["giant"]).tobytes()
        gateway.answer = lambda site, request: (
            SiteReply(1, failure="limit_exceeded")
            if failing_vector in request.batch.vectors
            else answer(site, request)
        )
        searches = [gateway.search(query, group_by="case_id") for query in ("a", "bb", "giant")]
        *results, error = await asyncio.gather(*searches, return_exceptions=True)
        assert [len(result.hits) for result in results] == [10, 10]
        assert isinstance(error, LimitExceededError) and "group_by" in error.detail

    run_scenario(scenario)


@pytest.mark.parametrize("loop_lag_s", [0, 500])
def test_only_the_lag_of_event_loops_lengthens_the_batch_interval(run_scenario, loop_lag_s):
    async def scenario(gateway):
        answer, delays_s = gateway.answer, []
        gateway.answer = lambda site, request: replace(
            answer(site, request), queue_delay_s=1_000, loop_lag_s=loop_lag_s * (site == "site-01")
        )
        gateway.engine.batcher.record_queue_delay = lambda delay_s, now: delays_s.append(delay_s)
        await gateway.search()
        assert delays_s == [pytest.approx(loop_lag_s, abs=LONG_TIMEOUT_MS / 1000)]

    run_scenario(scenario)


def test_only_distant_sites_get_a_backup_which_can_answer_for_them(run_scenario):
    async def scenario(gateway):
        answer = gateway.answer
        gateway.answer = lambda site, request: (
            answer(site, request) if site != "site-02" or (request.tie and request.tie.is_backup) else None
        )
        for site, round_trip_s in (("site-01", 10), ("site-02", 30)):
            for peer in gateway.network.sites[site]:
                peer.round_trip_s = round_trip_s
        assert not (await gateway.search()).missing_sites
        assert [request.tie for request in gateway.list_requests("site-01")] == [None]
        ties = {peer.name: peer.requests[0].tie for peer in gateway.network.sites["site-02"] if peer.requests}
        assert sorted(tie.is_backup for tie in ties.values()) == [False, True]
        assert all(ties[tie.partner].partner == name for name, tie in ties.items())
        assert not any(peer.open_calls for peer in gateway.network.sites["site-02"])

    run_scenario(scenario)


@pytest.mark.parametrize(("far_round_trip_s", "is_distant"), [(30, True), (0.005, False)])
def test_only_the_farthest_sites_and_second_attempts_are_urgent(run_scenario, far_round_trip_s, is_distant):
    async def scenario(gateway):
        answer, near_flags = gateway.answer, []

        def fail_once(request):
            near_flags.append(request.is_urgent)
            return answer("site-01", request) if len(near_flags) > 1 else UnreachableError("down")

        for peer in gateway.network.sites["site-01"]:
            peer.round_trip_s, peer.handler = far_round_trip_s / 3, fail_once
        for peer in gateway.network.sites["site-02"]:
            peer.round_trip_s = far_round_trip_s
        assert not (await gateway.search()).missing_sites
        assert near_flags[:2] == [False, is_distant]
        assert {request.is_urgent for request in gateway.list_requests("site-02")} == {is_distant}

    run_scenario(scenario)


def test_backup_is_not_awaited_and_its_node_is_asked_last(run_scenario):
    async def scenario(gateway):
        answer, requests = gateway.answer, []

        def fail_twice(peer, request):
            requests.append((peer.name, request.tie and request.tie.is_backup))
            if request.tie and request.tie.is_backup:
                return None
            return UnreachableError("down") if len(requests) < 4 else answer("site-02", request)

        for peer in gateway.network.sites["site-02"]:
            peer.round_trip_s, peer.handler = 30, partial(fail_twice, peer)
        assert not (await gateway.search()).missing_sites
        names, backup_flags = zip(*requests, strict=True)
        assert (backup_flags, len(set(names)), names[3]) == ((False, True, None, None), 3, names[1])

    run_scenario(scenario)


def test_site_hedge_is_marked(run_scenario):
    async def scenario(gateway):
        answer = gateway.answer
        for peer in gateway.network.sites["site-02"]:
            # A silent node would cause a failover instead.
            peer.last_receive_time = read_clock() + 600
        gateway.answer = lambda site, request: (
            answer(site, request) if site != "site-02" or request.tie == HEDGE_TIE else None
        )
        assert not (await gateway.search(timeout_ms=20_000)).missing_sites

    run_scenario(scenario)


def test_routes_follow_a_change_of_the_nodes_of_one_site(run_scenario):
    async def scenario(gateway):
        network, routes = gateway.network, gateway.engine.routes
        other_route, site = routes.get_route("site-00"), network.consortium.get_site("site-01")
        peers, new_peer = network.sites["site-01"], FakePeer("new", partial(gateway.answer, "site-01"))
        peers.append(new_peer)
        nodes = (*(replace(node, shards=()) for node in site.nodes), replace(site.nodes[0], name="new"))
        sites = tuple(
            replace(site, nodes=nodes) if each is site else each for each in network.consortium.sites
        )
        network.consortium = replace(network.consortium, sites=sites)
        gateway.engine.update_site_routes("site-01")
        assert not (await gateway.search()).missing_sites
        assert [len(peer.requests) for peer in peers] == [0, 0, 0, 1]
        assert routes.get_route("site-00") is other_route

    run_scenario(scenario)


def test_trace_accounts_for_the_latency_and_names_the_slow_site(run_scenario):
    async def scenario(gateway):
        for peer in gateway.network.sites["site-02"]:
            peer.latency_s = 0.2
        result = await gateway.search(trace=True)
        trace = result.trace
        stages_ms = [trace.batch_ms, trace.encode_ms, trace.scatter_ms, trace.merge_ms, trace.respond_ms]
        assert sum(stages_ms) == pytest.approx(result.took_ms, abs=0.05)
        slowest = max(trace.sites, key=lambda site: site.took_ms)
        assert slowest.site == "site-02" and slowest.took_ms >= 199
        assert slowest.attempt_count == len(gateway.list_requests("site-02"))

    run_scenario(scenario)


def test_batch_is_cancelled_at_the_sites_with_its_last_search(run_scenario):
    async def scenario(gateway):
        gateway.scripted_replies["site-03"], peers = None, gateway.network.sites["site-03"]
        searches = [asyncio.create_task(gateway.search(exact=True)) for _ in range(2)]
        for search in searches:
            await asyncio.sleep(0.05)
            assert any(peer.open_calls for peer in peers)
            search.cancel()
        await asyncio.sleep(0.05)
        assert not any(peer.open_calls for peer in peers)

    run_scenario(scenario)


def test_batch_fetches_only_the_own_documents_that_survive_the_merge(run_scenario):
    async def scenario(gateway):
        read_rows, requests = gateway.read_rows, []
        gateway.read_rows = lambda shard_rows: requests.append(shard_rows) or read_rows(shard_rows)
        results = await asyncio.gather(gateway.search("a", k=8), gateway.search("bb", k=4))
        own_hits = [hit for result in results for hit in result.hits if hit.site == "site-00"]
        assert [hit.text for hit in own_hits] == [f"text of {hit.id}" for hit in own_hits]
        assert {len(shard_rows) for shard_rows in requests} == {len({hit.id for hit in own_hits})}

    run_scenario(scenario)


@pytest.mark.parametrize("is_dead_early", [False, True])
def test_surviving_documents_are_fetched_during_the_wait_for_a_distant_site(run_scenario, is_dead_early):
    async def scenario(gateway):
        read_rows, requests, distant_peers = gateway.read_rows, [], gateway.network.sites["site-03"]

        def record_read(shard_rows):
            requests.append(shard_rows)
            return [None] * len(shard_rows) if is_dead_early else read_rows(shard_rows)

        gateway.read_rows, gateway.scripted_replies["site-03"] = record_read, None
        for peer in distant_peers:
            peer.round_trip_s = 0.2
        search = asyncio.create_task(gateway.search(k=12, min_coverage=1, trace=True))
        own_peers = gateway.network.sites["site-00"]
        await wait_until(lambda: requests and not any(peer.open_calls for peer in own_peers))
        early_count = len(requests)
        del gateway.scripted_replies["site-03"]
        for peer in distant_peers:
            for call_id in list(peer.open_calls):
                peer._deliver_result(call_id, gateway.answer("site-03", peer.requests[0]))
        result = await search
        assert len(requests[0]) == 4
        assert result.trace.rerun_count == is_dead_early
        if not is_dead_early:
            own_hits = [hit for hit in result.hits if hit.site == "site-00"]
            assert [hit.text for hit in own_hits] == [f"text of {hit.id}" for hit in own_hits]
            assert (len(own_hits), len(requests)) == (3, early_count)

    run_scenario(scenario)


def test_documents_are_fetched_early_also_after_a_late_reply_of_the_own_site(run_scenario, monkeypatch):
    async def scenario(gateway):
        read_rows, requests, waiting_sites = gateway.read_rows, [], []
        gateway.read_rows = lambda shard_rows: requests.append(shard_rows) or read_rows(shard_rows)
        wait_for_reply = Scatter.wait_for_reply
        monkeypatch.setattr(
            Scatter,
            "wait_for_reply",
            lambda scatter, site: waiting_sites.append(site) or wait_for_reply(scatter, site),
        )

        def send_reply(site):
            del gateway.scripted_replies[site]
            peer = next(peer for peer in gateway.network.sites[site] if peer.open_calls)
            peer._deliver_result(min(peer.open_calls), gateway.answer(site, peer.requests[0]))

        gateway.scripted_replies = {"site-00": None, "site-03": None}
        for peer in gateway.network.sites["site-03"]:
            peer.round_trip_s = 0.02
        search = asyncio.create_task(gateway.search(k=12, min_coverage=1))
        await wait_until(lambda: waiting_sites)
        send_reply("site-00")
        own_peers = gateway.network.sites["site-00"]
        await wait_until(lambda: requests and not any(peer.open_calls for peer in own_peers))
        early_count = len(requests)
        send_reply("site-03")
        own_hits = [hit for hit in (await search).hits if hit.site == "site-00"]
        assert [hit.text for hit in own_hits] == [f"text of {hit.id}" for hit in own_hits]
        assert (len(own_hits), len(requests)) == (3, early_count)

    run_scenario(scenario)


@pytest.mark.parametrize("is_dead_early", [False, True])
def test_early_fetch_that_outlasts_the_scatter_is_awaited(run_scenario, is_dead_early):
    async def scenario(gateway):
        read_rows, requests, outcomes = gateway.read_rows, [], []
        gateway.read_rows, gateway.scripted_replies["site-03"] = requests.append, None
        record_batch = gateway.engine._record_batch
        gateway.engine._record_batch = lambda *arguments: outcomes.append(record_batch(*arguments))
        for peer in gateway.network.sites["site-03"]:
            peer.round_trip_s = 0.02
        search = asyncio.create_task(gateway.search(k=12, min_coverage=1, trace=True))
        await wait_until(lambda: requests)
        early_peer = next(peer for peer in gateway.network.sites["site-00"] if peer.open_calls)
        early_call_id = min(early_peer.open_calls)
        del gateway.scripted_replies["site-03"]
        peer = next(peer for peer in gateway.network.sites["site-03"] if peer.open_calls)
        peer._deliver_result(min(peer.open_calls), gateway.answer("site-03", peer.requests[0]))
        await wait_until(lambda: outcomes)
        assert {len(shard_rows) for shard_rows in requests} == {4}
        gateway.read_rows = read_rows
        early_peer._deliver_result(early_call_id, [None] * 4 if is_dead_early else read_rows(requests[0]))
        result = await search
        own_hits = [hit for hit in result.hits if hit.site == "site-00"]
        assert [hit.text for hit in own_hits] == [f"text of {hit.id}" for hit in own_hits]
        assert (len(own_hits), result.trace.rerun_count) == (3, 0)

    run_scenario(scenario)


def test_requests_to_the_farthest_sites_are_written_before_the_others_are_encoded(run_scenario):
    async def scenario(gateway):
        answer, events = gateway.answer, []
        gateway.answer = lambda site, request: events.append(site) or answer(site, request)
        gateway.network.flusher = MagicMock(run_writers=lambda: events.append("write"))
        for peer in gateway.network.sites["site-02"]:
            peer.round_trip_s = 30
        await gateway.search()
        assert events == ["site-02", "site-02", "write", "site-00", "site-01", "site-03"]

    run_scenario(scenario)


def test_removed_row_repeats_only_its_query_with_the_documents_in_the_scan(run_scenario):
    async def scenario(gateway):
        read_rows = gateway.read_rows
        gateway.read_rows = lambda shard_rows: [*read_rows(shard_rows)[:-1], None]
        results = await asyncio.gather(*(gateway.search(k=k, trace=True) for k in (4, 8)))
        assert [result.trace.rerun_count for result in results] == [0, 1]
        batches = {request.batch for request in gateway.list_requests("site-00")}
        assert {each.limits: each.options.defers_documents for each in batches} == {(4, 8): True, (8,): False}

    run_scenario(scenario)


@pytest.mark.parametrize("is_dead_at_prefetch", [False, True])
def test_own_hit_that_changes_during_the_wait_for_a_site_repeats_no_query(
    run_scenario, monkeypatch, is_dead_at_prefetch
):
    monkeypatch.setattr(document_fetch, "PREFETCH_DELAY_S", 0)

    async def scenario(gateway):
        answer, read_rows, has_documents = gateway.answer, gateway.read_rows, asyncio.Event()
        record = msgspec.msgpack.encode(Document("", "new text"))

        def answer_with_documents(site, request):
            reply = answer(site, request)
            if site != "site-00" or request.batch.options.defers_documents:
                return reply
            has_documents.set()
            documents = dict.fromkeys(itertools.chain(*gateway.shards.ids.values()), record)
            return replace(reply, hits=replace(reply.hits, documents=documents))

        def read_rows_until_overwrite(shard_rows):
            if is_dead_at_prefetch or is_released:
                return [None] * len(shard_rows)
            has_documents.set()
            return read_rows(shard_rows)

        gateway.answer, gateway.read_rows, is_released = (
            answer_with_documents,
            read_rows_until_overwrite,
            False,
        )
        gateway.scripted_replies["site-03"] = None
        search = asyncio.create_task(gateway.search(k=1, min_coverage=1, trace=True))
        own_peers = gateway.network.sites["site-00"]
        await wait_until(lambda: has_documents.is_set() and not any(peer.open_calls for peer in own_peers))
        await asyncio.sleep(0.01)
        is_released = True
        for peer in gateway.network.sites["site-03"]:
            for call_id in list(peer.open_calls):
                peer._deliver_result(call_id, answer("site-02", peer.requests[0]))
        result = await search
        (hit,) = result.hits
        assert hit.text == ("new text" if is_dead_at_prefetch else f"text of {hit.id}")
        assert not result.trace.rerun_count

    run_scenario(scenario)


def test_another_replica_supplies_the_documents_of_a_silent_one(run_scenario):
    async def scenario(gateway):
        read_rows, replies = gateway.read_rows, [None, UnreachableError("down")]
        gateway.read_rows = lambda shard_rows: replies.pop() if replies else read_rows(shard_rows)
        result = await gateway.search(k=1, trace=True)
        assert result.hits[0].text and not result.trace.rerun_count

    run_scenario(scenario)


def test_ungrouped_site_is_named_if_it_has_only_identifier_hits(run_scenario):
    async def scenario(gateway):
        answer = gateway.answer

        def answer_with_identifier_hits(site, request):
            block = answer(site, request).hits.block
            return SiteReply(1, BatchHits(NO_HITS, None, block, (1,), is_ungrouped=site == "site-01"))

        gateway.answer = answer_with_identifier_hits
        result = await gateway.search("5500-2211-7788-3344", group_by="case_id")
        assert any(each.code == "not_grouped" and "site-01" in each.detail for each in result.notices)

    run_scenario(scenario)


def test_reported_coverage_fraction_meets_a_minimum_of_that_value():
    for site_count in range(1, 65):
        record, counts = create_record(1, site_count, required=1), list(range(1, site_count + 1))
        scopes = [Scope(SearchOptions(), None, count / site_count) for count in counts]
        assert [count_required_sites(record, scope, 0) for scope in scopes] == counts


@pytest.mark.parametrize(
    ("timeout_ms", "expected_margin_ms", "defers_documents"),
    [(100, 15, False), (500, 50, False), (1000, 50, True)],
)
def test_only_a_short_timeout_leaves_less_time_to_respond(timeout_ms, expected_margin_ms, defers_documents):
    query = Query(SearchRequest("q", timeout_ms=timeout_ms), None, 0.0)
    assert timeout_ms - 1000 * query.deadline == pytest.approx(expected_margin_ms)
    assert query.scope.options.defers_documents == defers_documents
