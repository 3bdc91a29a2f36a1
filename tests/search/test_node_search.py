import asyncio
import itertools
import math
import threading
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tenbridge.errors import ConfigurationError, InvalidRequestError, OverloadedError, UnreachableError
from tenbridge.index.hits import list_hit_rows, select_hits
from tenbridge.node import (
    hit_documents,
    lease_queue,
    loop_load,
    scan_pool,
    search_local,
    search_router,
    search_service,
)
from tenbridge.node.scan_pool import ScanPool
from tenbridge.node.search_local import STALL_VARIABLE, read_stall_fraction
from tenbridge.node.search_service import SearchService
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.policy import SitePolicy
from tenbridge.protocol.search import (
    SEARCH_SITE,
    QueryBatch,
    SearchOptions,
    ShardRequest,
    ShardResult,
    SiteRequest,
)
from tenbridge.protocol.versions import Signed
from tests.index.support import create_vectors
from tests.search.support import FakeNetwork, create_record

QUERY = create_vectors(1, 16, seed=7)
BATCH = QueryBatch(1, "digest-1", QUERY.tobytes(), (10,), SearchOptions())


class FakeReplica:
    granted_expiry = -math.inf

    def __init__(self, shards, shard):
        self.log, self.record, self.fenced_below = self, create_record(1), 0
        self.rows = self.shared_rows = shards.get_snapshots()[shard]
        self.is_leased, self.confirmation = True, asyncio.Event()
        self._ids = shards.ids[shard]

    @property
    def lease(self):
        return self

    @property
    def expiry(self):
        return math.inf if self.is_leased else -math.inf

    def has_lease(self, now):
        return self.is_leased

    async def confirm_read(self):
        await self.confirmation.wait()

    def open_reader(self):
        records = [msgspec.msgpack.encode(Document(each, "text")) for each in self._ids]
        return SimpleNamespace(read_records=lambda rows: [records[row] for row in rows])


class Node:
    """One real search service. Its two peers search the same data, or return `peer_failure`."""

    def __init__(self, shards):
        self.shards, self.peer_failure = shards, None
        self.expected_ids = [hit_id for hit_id, _ in shards.search(QUERY, 10, exact=True)[0]]
        self.network = FakeNetwork(Identity("site-00", "node", "site-00-node-0"), 1, lambda _: self.answer)
        self.replicas = {shard: FakeReplica(shards, shard) for shard in (0, 1)}
        self.record, self.signed_record = create_record(1), Signed(b"record", b"")
        self.policy, self.audit_records = SitePolicy(), []
        self.search_cache = {}
        self.shard_count = self.network.consortium.get_site("site-00").shard_count
        self.add_record = self.audit_records.append
        self.get_index = {"digest-1": shards.index}.get
        SearchService(self.network, self.network.consortium, self, None, self, self)

    def admit_queries(self, site, query_count):
        return self.policy.is_serving(site)

    def answer(self, request):
        snapshots = self.shards.get_snapshots(request.shards)
        vectors = np.frombuffer(request.batch.vectors, np.float32).reshape(-1, 16)
        block = self.shards.index.search(snapshots, vectors, request.batch.limits, True)
        return self.peer_failure or [ShardResult(request.shards, block)]

    def start_search(self, caller_site="site-01", version=1, vectors=QUERY, timeout_s=30, limits=(10,)):
        batch = QueryBatch(version, f"digest-{version}", vectors.tobytes(), limits, SearchOptions())
        return self.network.start_incoming_call(SEARCH_SITE, SiteRequest(batch), caller_site, timeout_s)

    def check_reply(self, reply):
        assert reply.failure is None
        assert [hit_id for _, hit_id, _ in select_hits([reply.block], [10])[0]] == self.expected_ids

    def list_peer_requests(self):
        return [request for peer in self.network.sites["site-00"] for request in peer.requests]


@pytest.fixture
def run_scenario(indexed_shards):
    async def run(scenario):
        await scenario(Node(indexed_shards))

    return lambda scenario: asyncio.run(run(scenario))


def test_search_admitted_under_an_outdated_policy_is_not_answered(run_scenario):
    async def scenario(node):
        node.replicas[0].is_leased, node.peer_failure = False, UnreachableError("down")
        call = node.start_search()
        # The replica learns of the block only while it confirms its log.
        asyncio.get_running_loop().call_soon(node.replicas[0].confirmation.set)
        node.policy = SitePolicy(revision=1, serve_foreign=False)
        assert (await call.future).failure == "incomplete"
        assert node.start_search().future.result().failure == "refused"
        assert [record.is_admitted for record in node.audit_records] == [True, False]

    run_scenario(scenario)


def test_local_search_is_inline_and_only_the_own_site_gets_text(run_scenario):
    async def scenario(node):
        foreign, own = await asyncio.gather(node.start_search().future, node.start_search("site-00").future)
        node.check_reply(foreign)
        assert foreign.documents == []
        assert (list_hit_rows(foreign.block), len(list_hit_rows(own.block))) == ([(0, 0)], 10)
        assert {document.id for document in own.documents} == set(node.expected_ids)

    run_scenario(scenario)


def test_cached_plan_is_not_used_after_a_lease_lapses(run_scenario):
    async def scenario(node):
        node.check_reply(await node.start_search().future)
        assert node.search_cache and not node.list_peer_requests()
        node.replicas[1].is_leased = False
        node.check_reply(await node.start_search().future)
        assert [request.shards for request in node.list_peer_requests()] == [[1]]

    run_scenario(scenario)


def test_search_waits_for_a_dropped_lease_instead_of_failing_over(run_scenario, monkeypatch):
    monkeypatch.setattr(lease_queue, "MAX_WAIT_S", 60)

    async def scenario(node):
        replica = node.replicas[1]
        replica.is_leased, replica.granted_expiry = False, math.inf
        call = node.start_search()
        await asyncio.sleep(0.05)
        assert not call.future.done()
        replica.is_leased = True
        replica.confirmation.set()
        node.check_reply(await call.future)
        assert not node.list_peer_requests()

    run_scenario(scenario)


def test_inline_searches_earn_the_tokens_of_later_hedges(run_scenario, monkeypatch):
    """One stall in 20 searches is within the budget, but 600 of them exceed the tokens saved at the start."""
    stalls = itertools.cycle([[0]] + [[]] * 19)
    monkeypatch.setattr(search_local.LocalSearcher, "draw_stalls", lambda self, shards: next(stalls))
    monkeypatch.setattr(search_router, "STALL_S", 1_000)
    monkeypatch.setattr(search_service, "MIN_LOCAL_HEDGE_DELAY_S", 0.001)
    monkeypatch.setattr(search_router, "RANKING_INTERVAL_S", 0)

    async def scenario(node):
        for _ in range(20 * 600):
            assert (await node.start_search(timeout_s=5).future).failure is None
        assert [request.is_hedge for request in node.list_peer_requests()] == [True] * 600

    run_scenario(scenario)


@pytest.mark.parametrize("stalled_shards", [(), [1]])
def test_threaded_search_gives_the_same_hits(run_scenario, monkeypatch, stalled_shards):
    monkeypatch.setattr(loop_load, "MAX_INLINE_S", -1)
    monkeypatch.setattr(search_local.LocalSearcher, "draw_stalls", lambda *_: stalled_shards)

    async def scenario(node):
        node.check_reply(await node.start_search().future)

    run_scenario(scenario)


def test_replica_without_a_lease_fails_over(run_scenario):
    async def scenario(node):
        node.replicas[1].is_leased = False
        node.check_reply(await node.start_search().future)
        assert [1] in [request.shards for request in node.list_peer_requests()]

    run_scenario(scenario)


def test_replica_without_a_lease_is_the_last_resort_after_confirmation(run_scenario):
    async def scenario(node):
        node.replicas[1].is_leased, node.peer_failure = False, UnreachableError("down")
        assert (await node.start_search(timeout_s=0.1).future).failure == "incomplete"
        call = node.start_search()
        node.replicas[1].confirmation.set()
        node.check_reply(await call.future)

    run_scenario(scenario)


def test_fenced_search_sees_a_retirement_that_its_confirmation_applies(run_scenario):
    async def scenario(node):
        node.replicas[0].fenced_below, node.peer_failure = 2, UnreachableError("down")
        call = node.start_search()
        await asyncio.sleep(0.05)
        node.record = node.replicas[0].record = create_record(2)
        node.replicas[0].confirmation.set()
        reply = await call.future
        assert (reply.active_version, reply.record, reply.block) == (2, node.signed_record, b"")

    run_scenario(scenario)


def test_unknown_version_is_refused(run_scenario):
    async def scenario(node):
        node.peer_failure = UnreachableError("down")
        assert (await node.start_search(version=2).future).failure == "version_not_ready"

    run_scenario(scenario)


@pytest.mark.parametrize("vectors", [QUERY[:, :8], QUERY * np.float32("nan")])
def test_malformed_vectors_are_refused(run_scenario, vectors):
    async def scenario(node):
        assert (await node.start_search(vectors=vectors).future).failure == "refused"
        node.replicas[1].is_leased = False
        with pytest.raises(InvalidRequestError, match="vectors"):
            await node.start_search(vectors=vectors).future

    run_scenario(scenario)


def test_stalled_shards_are_hedged_to_a_peer(run_scenario, monkeypatch):
    monkeypatch.setenv(STALL_VARIABLE, "1")
    monkeypatch.setattr(search_local, "STALL_S", 60)

    async def scenario(node):
        node.check_reply(await node.start_search().future)
        assert (node.list_peer_requests()[0].shards, node.list_peer_requests()[0].is_hedge) == ([0, 1], True)

    run_scenario(scenario)


def test_stall_injection_is_off_by_default_and_validated(monkeypatch):
    monkeypatch.delenv(STALL_VARIABLE, raising=False)
    assert read_stall_fraction() == 0
    monkeypatch.setenv(STALL_VARIABLE, "2")
    with pytest.raises(ConfigurationError, match=STALL_VARIABLE):
        read_stall_fraction()


def test_scan_pool_refuses_work_beyond_its_queue_delay():
    pool, release, result = ScanPool(1, 0.25), threading.Event(), ShardResult([0])
    request = ShardRequest(QueryBatch(1, "digest-1", QUERY.tobytes(), (10,), SearchOptions()), [0], False)
    blocked = pool.submit_scan(lambda _: release.wait() and result, request, 1.0)
    with pytest.raises(OverloadedError):
        pool.submit_scan(lambda _: result, request, 0.01)
    release.set()
    assert blocked.result() is result
    assert pool.submit_scan(lambda _: result, request, 0.01).result() is result


@pytest.mark.parametrize("path", ["inline", "divided", "hedged"])
@pytest.mark.parametrize("caller_sites", [["site-00"] * 3, ["site-01", "site-02", "site-03"]])
def test_merged_batches_get_only_their_own_hits(run_scenario, monkeypatch, path, caller_sites):
    draws = []
    monkeypatch.setattr(
        search_local.LocalSearcher,
        "draw_stalls",
        lambda _, shards: draws.append(shards) or [1] * (path == "hedged"),
    )
    if path == "divided":
        monkeypatch.setattr(loop_load, "MAX_INLINE_S", -1)
        monkeypatch.setattr(scan_pool, "PART_S", 1e-9)

    async def scenario(node):
        all_limits = [(3, 7), (1,), (5, 2, 9)]
        queries = [create_vectors(len(limits), 16, seed=seed) for seed, limits in enumerate(all_limits)]
        calls = [
            node.start_search(site, vectors=vectors, limits=limits)
            for site, vectors, limits in zip(caller_sites, queries, all_limits, strict=True)
        ]
        for call, vectors, limits in zip(calls, queries, all_limits, strict=True):
            reply = await call.future
            ids = [[hit[1] for hit in hits] for hits in select_hits([reply.block], limits)]
            exact_hits = node.shards.search(vectors, 10, exact=True)
            assert ids == [[hit[0] for hit in hits[:k]] for hits, k in zip(exact_hits, limits, strict=True)]
            if call.caller.site != "site-00":
                assert reply.documents == []
            elif path != "hedged":
                assert sorted(each.id for each in reply.documents) == sorted(set(itertools.chain(*ids)))
        assert len(draws) == 1

    run_scenario(scenario)


@pytest.mark.parametrize("caller_site", ["site-00", "site-01"])
def test_divided_scan_omits_only_documents_that_the_gateway_can_fetch(run_scenario, monkeypatch, caller_site):
    monkeypatch.setattr(loop_load, "MAX_INLINE_S", -1)
    monkeypatch.setattr(scan_pool, "PART_S", 1e-9)
    monkeypatch.setattr(search_local.os, "sched_getaffinity", lambda _: range(8))
    monkeypatch.setattr(hit_documents, "MAX_REPLY_DOCUMENT_BYTES", 50)

    async def scenario(node):
        node.policy = SitePolicy(released_fields=frozenset({"kind"}))
        limits = (10,) * 4
        reply = await node.start_search(
            caller_site, vectors=create_vectors(4, 16, seed=1), limits=limits
        ).future
        hit_ids = {hit[1] for hits in select_hits([reply.block], limits) for hit in hits}
        if caller_site == "site-00":
            assert sum(len(each.text) + len(each.metadata) for each in reply.documents) <= 50
        else:
            assert {document.id for document in reply.documents} == hit_ids

    run_scenario(scenario)


@pytest.mark.parametrize("is_leased", [True, False])
@pytest.mark.parametrize("vectors", [QUERY[:, :8], QUERY * np.float32("nan"), QUERY * np.float32(1e9)])
def test_malformed_batch_does_not_fail_the_batches_merged_with_it(run_scenario, vectors, is_leased):
    async def scenario(node):
        node.replicas[1].is_leased = is_leased
        if not is_leased:
            answer = node.answer
            for peer in node.network.sites["site-00"]:
                peer.handler = lambda request: refuse_invalid_request(answer, request)
        node.replicas[1].confirmation.set()
        calls = [node.start_search(), node.start_search(vectors=vectors), node.start_search()]
        first, malformed, last = await asyncio.gather(
            *(call.future for call in calls), return_exceptions=True
        )
        node.check_reply(first)
        node.check_reply(last)
        assert isinstance(malformed, InvalidRequestError) or malformed.failure == "refused"

    def refuse_invalid_request(answer, request):
        try:
            return answer(request)
        except InvalidRequestError:
            return [ShardResult(request.shards, failure="refused")]

    run_scenario(scenario)


def test_merged_search_runs_until_its_last_caller_cancels(run_scenario):
    async def scenario(node):
        node.replicas[1].is_leased = False
        peers = node.network.sites["site-00"]
        for peer in peers:
            peer.handler = lambda _: None
        calls = [node.start_search(), node.start_search("site-02")]
        while not node.list_peer_requests():
            await asyncio.sleep(0)
        calls[0].cancel()
        assert any(peer.open_calls for peer in peers)
        calls[1].cancel()
        assert not any(peer.open_calls for peer in peers)

    run_scenario(scenario)


@pytest.mark.parametrize("has_private_row", [False, True])
def test_own_search_joins_a_foreign_scan_and_still_finds_private_rows(run_scenario, has_private_row):
    async def scenario(node):
        node.network.paced_reader.interval_s = 1_000
        best_shard, best_row = list_hit_rows(
            node.answer(SimpleNamespace(shards=[0, 1], batch=BATCH))[0].block
        )[0]
        if has_private_row:
            rows = node.replicas[best_shard].rows
            liveness = rows.liveness.copy()
            liveness[best_row >> 3] ^= 1 << (best_row & 7)
            node.replicas[best_shard].shared_rows = replace(
                rows, liveness=liveness, live_count=rows.live_count - 1
            )
        own_call = node.network.start_incoming_call(
            SEARCH_SITE, SiteRequest(BATCH, omits_documents=True), "site-00"
        )
        await asyncio.sleep(0.01)
        assert own_call.is_open
        foreign, own = await asyncio.gather(node.start_search().future, own_call.future)
        node.check_reply(own)
        assert (own.documents, list_hit_rows(own.block)[0]) == ([], (best_shard, best_row))
        assert list_hit_rows(foreign.block) == [(0, 0)]
        assert (select_hits([foreign.block], [1])[0][0][1] != node.expected_ids[0]) == has_private_row

    run_scenario(scenario)


def start_joined_search(node):
    node.network.paced_reader.interval_s = 0.01
    return node.network.start_incoming_call(SEARCH_SITE, SiteRequest(BATCH, omits_documents=True), "site-00")


def test_own_search_is_repeated_if_a_peer_skips_private_rows(run_scenario):
    async def scenario(node):
        node.replicas[1].is_leased = False
        # The fake peers' results leave `skips_private_rows` set.
        node.check_reply(await start_joined_search(node).future)
        assert [request.is_own_site for request in node.list_peer_requests()] == [False, True]

    run_scenario(scenario)


def test_policy_change_does_not_fail_a_waiting_own_search(run_scenario):
    async def scenario(node):
        node.peer_failure = UnreachableError("down")
        call = start_joined_search(node)
        node.policy = SitePolicy(revision=1)
        node.check_reply(await call.future)

    run_scenario(scenario)


def test_documents_of_a_large_node_are_not_read_in_the_event_loop(run_scenario, monkeypatch):
    monkeypatch.setattr(search_local, "MAX_RESIDENT_ROWS", 0)
    reading_threads = set()

    def collect_documents(*arguments):
        reading_threads.add(threading.current_thread())
        return hit_documents.collect_documents(*arguments)

    async def scenario(node):
        reply = await node.start_search("site-00").future
        assert {document.id for document in reply.documents} == set(node.expected_ids)

    monkeypatch.setattr(search_local, "collect_documents", collect_documents)
    run_scenario(scenario)
    assert reading_threads and threading.current_thread() not in reading_threads
