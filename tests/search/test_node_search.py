import asyncio
import math
import threading
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tenbridge.background_budget import BackgroundBudget
from tenbridge.config import Settings
from tenbridge.errors import OverloadedError, UnreachableError
from tenbridge.executor import ScanExecutor
from tenbridge.fanout.routing import Target
from tenbridge.index.hits import list_hit_rows, select_hits
from tenbridge.node.search import costs, documents, local
from tenbridge.node.search.service import MAX_BACKLOG_REQUESTS, MAX_REQUESTS_PER_TURN, SearchService
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.configuration import ReplicaState
from tenbridge.protocol.documents import Document
from tenbridge.protocol.method import Identity
from tenbridge.protocol.policy import SitePolicy
from tenbridge.protocol.search import (
    CANCEL_BACKUP,
    SEARCH_SITE,
    BatchHits,
    QueryBatch,
    SearchOptions,
    ShardReply,
    SiteRequest,
    Tie,
)
from tenbridge.protocol.versions import Signed
from tenbridge.terms.shard_terms import TermView
from tests.index.support import create_vectors
from tests.search.support import FakeNetwork, create_record

QUERY = create_vectors(1, 16, seed=7)


class FakeReplica:
    granted_expiry = -math.inf
    is_witness_recovering = False
    terms = SimpleNamespace(get_view=lambda: TermView(()))
    create_snapshot = ShardReplica.create_snapshot
    verify_history = staticmethod(lambda: True)

    def __init__(self, shards, shard):
        self.log, self.record, self.fenced_below = self, create_record(1), 0
        self.rows = self.shared_rows = shards.get_snapshots()[shard]
        self.is_leased, self.confirmation = True, asyncio.Event()
        self.shard, self._ids = shard, shards.ids[shard]

    @property
    def lease(self):
        return self

    @property
    def expiry(self):
        return math.inf if self.is_leased else -math.inf

    def get_state(self):
        return ReplicaState.LAGGING

    def has_lease(self, now):
        return self.is_leased

    def call_after_probe(self, callback):
        callback(True)

    async def confirm_read(self):
        await self.confirmation.wait()

    def open_reader(self):
        records = [msgspec.msgpack.encode(Document(each, "text")) for each in self._ids]
        return SimpleNamespace(read_records=lambda rows: [records[row] for row in rows])


class Node:
    """One real search service. Its two peers search the same data, or return `peer_failure`."""

    is_writable = True
    get_snapshot = LocalShards.get_snapshot
    discard_snapshot = LocalShards._discard_snapshot

    def __init__(self, shards, max_hedges):
        self.shards, self.peer_failure = shards, None
        self.expected_ids = [hit_id for hit_id, _ in shards.search(QUERY, 10, exact=True)[0]]
        self.network = FakeNetwork(Identity("site-00", "node", "site-00-node-0"), 1, lambda _: self.answer)
        self.replicas = {shard: FakeReplica(shards, shard) for shard in (0, 1)}
        self.serving_replicas = list(self.replicas.values())
        self.record, self.signed_record = create_record(1), Signed(b"record", b"")
        self.policy, self.audit_records = SitePolicy(), []
        self._snapshot, self._replica_snapshots = None, {}
        self.shard_count = self.network.consortium.get_site("site-00").shard_count
        self.add_record, self.admit_request = self.audit_records.append, lambda: None
        self.indexes = {"digest-1": shards.index}
        self.get_index = self.indexes.get
        consortium = msgspec.structs.replace(
            self.network.consortium, settings=Settings(max_hedges=max_hedges)
        )
        SearchService(self.network, consortium, self, None, self, self, BackgroundBudget())

    def request_flush(self, is_urgent):
        return len(self.audit_records)

    def is_durable(self, mark):
        return self.is_writable

    def estimate_flush_time(self, is_urgent):
        return 0.0

    def call_after_flush(self, mark, timeout_s, callback):
        callback()

    def admit_queries(self, site, request):
        return len(request.batch.limits) if self.policy.is_serving(site) else 0

    def confirm_refusal(self, site, request, deadline, report):
        report("refused")

    def answer(self, request):
        snapshots = self.shards.get_snapshots(request.shards)
        vectors = np.frombuffer(request.batch.vectors, np.float32).reshape(-1, 16)
        block = self.shards.index.search(snapshots, vectors, request.batch.limits, True)
        return self.peer_failure or ShardReply(request.shards, BatchHits(block))

    def start_search(
        self, caller_site="site-01", version=1, vectors=QUERY, timeout_s=30, limits=(10,), tie=None
    ):
        batch = QueryBatch(version, f"digest-{version}", vectors.tobytes(), limits, SearchOptions())
        return self.network.start_incoming_call(
            SEARCH_SITE, SiteRequest(batch, tie=tie), caller_site, timeout_s
        )

    def check_reply(self, reply):
        assert reply.failure is None
        assert [hit_id for _, hit_id, _ in select_hits([reply.hits.block], [10])[0]] == self.expected_ids

    def list_peer_requests(self):
        return [request for peer in self.network.sites["site-00"] for request in peer.requests]


def use_scan_pool(monkeypatch):
    monkeypatch.setattr(costs, "MAX_LOOP_SCAN_S", -1)


def use_scan_threads(monkeypatch):
    monkeypatch.setattr(local, "_get_short_scan", lambda batch, plan: None)


def use_event_loop(monkeypatch):
    """No pause of a loaded machine moves a scan to a thread."""
    monkeypatch.setattr(costs.LoopBudget, "admit_scan", lambda budget, *_: costs.MAX_LOOP_SCAN_S > 0)
    monkeypatch.setattr(local, "MAX_LOOP_HOLD_S", 0.2)


@pytest.fixture(params=[use_event_loop, use_scan_pool, use_scan_threads])
def run_scenario(indexed_shards, monkeypatch, request):
    request.param(monkeypatch)
    # After a scan that a loaded machine delays, the node would route the next search to its peers.
    monkeypatch.setattr(Target, "record_service_time", lambda target, sample_s: None)

    async def run(scenario, max_hedges):
        await scenario(Node(indexed_shards, max_hedges))

    return lambda scenario, max_hedges=0: asyncio.run(run(scenario, max_hedges))


def test_search_admitted_under_an_outdated_policy_is_not_answered(run_scenario):
    async def scenario(node):
        node.replicas[0].is_leased, node.peer_failure = False, UnreachableError("down")
        call = node.start_search()
        # The replica learns of the block only while it confirms its log.
        asyncio.get_running_loop().call_soon(node.replicas[0].confirmation.set)
        node.policy = SitePolicy(revision=1, serve_foreign=False)
        node.discard_snapshot()
        assert (await call.future).failure == "incomplete"
        assert node.start_search().future.result().failure == "refused"
        assert [record.is_admitted for record in node.audit_records] == [True, False]

    run_scenario(scenario)


def test_search_is_repeated_if_a_hit_is_overwritten_and_erased_during_the_scan(run_scenario, monkeypatch):
    jobs, submit_job = [], ScanExecutor.submit_job
    use_scan_threads(monkeypatch)

    async def scenario(node):
        shards = node.shards
        with monkeypatch.context() as patch:
            patch.setattr(ScanExecutor, "submit_job", lambda *arguments: jobs.append(arguments))
            call = node.start_search()
            while not jobs:
                await asyncio.sleep(0)
        ((shard, row),) = list_hit_rows(shards.index.search(shards.get_snapshots(), QUERY, [1], True))
        shards.index.append_vectors(shard, len(shards.ids[shard]), shards.vectors[shard][row : row + 1])
        shards.ids[shard].append(shards.ids[shard][row])
        shards.is_live[shard] = np.append(shards.is_live[shard], True)
        shards.is_live[shard][row] = False
        node.replicas[shard] = FakeReplica(shards, shard)
        shards.index.erase_vectors(shard, np.array([row]))
        node.discard_snapshot()
        submit_job(*jobs.pop())
        node.check_reply(await call.future)
        assert not node.list_peer_requests()

    run_scenario(scenario)


def test_only_the_own_site_gets_text(run_scenario):
    async def scenario(node):
        foreign, own = await asyncio.gather(node.start_search().future, node.start_search("site-00").future)
        node.check_reply(foreign)
        assert foreign.hits.documents is None
        assert (list_hit_rows(foreign.hits.block), len(list_hit_rows(own.hits.block))) == ([(0, 0)], 10)
        assert set(own.hits.documents) == set(node.expected_ids)

    run_scenario(scenario)


def test_cached_plan_is_not_used_after_a_lease_lapses(run_scenario):
    async def scenario(node):
        node.check_reply(await node.start_search().future)
        assert node.get_snapshot().plans and not node.list_peer_requests()
        node.replicas[1].is_leased = False
        node.check_reply(await node.start_search().future)
        assert [request.shards for request in node.list_peer_requests()] == [(1,)]

    run_scenario(scenario)


def test_search_waits_for_a_dropped_lease_instead_of_failing_over(run_scenario):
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


def test_replica_without_a_lease_fails_over(run_scenario):
    async def scenario(node):
        node.replicas[1].is_leased = False
        node.check_reply(await node.start_search().future)
        assert (1,) in [request.shards for request in node.list_peer_requests()]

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
        node.discard_snapshot()
        node.replicas[0].confirmation.set()
        reply = await call.future
        assert (reply.active_version, reply.record, reply.hits.block) == (2, node.signed_record, b"")

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("changes", "expected_failure"),
    [
        ({}, None),
        ({"is_witness_recovering": True}, "version_not_ready"),
        ({"record": None}, "version_not_ready"),
        ({"verify_history": lambda: False}, "incomplete"),
    ],
)
def test_replica_that_may_have_lost_state_confirms_no_version(run_scenario, changes, expected_failure):
    async def scenario(node):
        node.peer_failure = UnreachableError("down")
        vars(node.replicas[0]).update(changes)
        assert (await node.start_search(vectors=QUERY[:0], limits=()).future).failure == expected_failure

    run_scenario(scenario)


def test_unknown_version_is_refused(run_scenario):
    async def scenario(node):
        node.peer_failure = UnreachableError("down")
        assert (await node.start_search(version=2).future).failure == "version_not_ready"

    run_scenario(scenario)


@pytest.mark.parametrize("vectors", [QUERY[:, :8], QUERY * np.float32("nan"), QUERY * np.float32(1e9)])
def test_malformed_vectors_are_refused_and_fail_no_other_search(run_scenario, vectors):
    async def scenario(node):
        for peer in node.network.sites["site-00"]:
            peer.handler = lambda _: ShardReply(failure="refused")
        calls = [node.start_search(), node.start_search(vectors=vectors), node.start_search()]
        first, malformed, last = await asyncio.gather(*(call.future for call in calls))
        node.check_reply(first)
        node.check_reply(last)
        assert malformed.failure == "refused"

    run_scenario(scenario)


def test_stalled_local_scan_is_hedged_to_a_peer_and_cancelled(run_scenario, monkeypatch):
    stalled_jobs = []
    use_scan_threads(monkeypatch)
    monkeypatch.setattr(ScanExecutor, "submit_job", lambda _, job: stalled_jobs.append(job))

    async def scenario(node):
        node.check_reply(await node.start_search().future)
        assert (node.list_peer_requests()[0].shards, node.list_peer_requests()[0].is_hedge) == ((0, 1), True)
        assert [job.callback for job in stalled_jobs] == [None]

    run_scenario(scenario, max_hedges=2)


@pytest.mark.parametrize("is_leased", [True, False])
def test_divided_batch_gives_each_query_its_own_hits(run_scenario, monkeypatch, is_leased):
    monkeypatch.setattr(local, "TIME_SLICE_S", 1e-9)
    use_scan_threads(monkeypatch)

    async def scenario(node):
        node.replicas[1].is_leased = is_leased
        limits = (3, 7, 1, 5, 2, 9) * 3
        vectors = create_vectors(len(limits), 16, seed=2)
        reply = await node.start_search(vectors=vectors, limits=limits).future
        ids = [[hit[1] for hit in hits] for hits in select_hits([reply.hits.block], limits)]
        exact_hits = node.shards.search(vectors, 10, exact=True)
        assert ids == [[hit[0] for hit in hits[:k]] for hits, k in zip(exact_hits, limits, strict=True)]

    run_scenario(scenario)


@pytest.mark.parametrize("caller_site", ["site-00", "site-01"])
def test_reply_has_the_documents_of_the_best_hits_up_to_its_size_limit(
    run_scenario, monkeypatch, caller_site
):
    monkeypatch.setattr(documents, "MAX_REPLY_DOCUMENT_BYTES", 70)

    async def scenario(node):
        node.policy = SitePolicy(released_fields=frozenset({"kind"}))
        received = (await node.start_search(caller_site).future).hits.documents
        assert 0 < sum(map(len, received.values())) <= 70
        assert list(received) == node.expected_ids[: len(received)]
        assert {b"text" in each for each in received.values()} == {caller_site == "site-00"}

    run_scenario(scenario)


def test_cancellation_reaches_the_peers(run_scenario):
    async def scenario(node):
        node.replicas[1].is_leased = False
        peers = node.network.sites["site-00"]
        for peer in peers:
            peer.handler = lambda _: None
        call = node.start_search()
        while not node.list_peer_requests():
            await asyncio.sleep(0)
        call.cancel()
        assert not any(peer.open_calls for peer in peers)

    run_scenario(scenario)


def test_only_the_own_site_finds_a_private_row(run_scenario):
    async def scenario(node):
        own = await node.start_search("site-00").future
        shard, row = list_hit_rows(own.hits.block)[0]
        rows = node.replicas[shard].rows
        liveness = rows.liveness.copy()
        liveness[row >> 3] ^= 1 << (row & 7)
        node.replicas[shard].shared_rows = replace(rows, liveness=liveness, live_count=rows.live_count - 1)
        node.discard_snapshot()
        foreign, own = await asyncio.gather(node.start_search().future, node.start_search("site-00").future)
        node.check_reply(own)
        assert select_hits([foreign.hits.block], [1])[0][0][1] == node.expected_ids[1]

    run_scenario(scenario)


def test_documents_are_not_read_in_the_event_loop(run_scenario, monkeypatch):
    reading_threads = set()

    def read_hit_documents(*arguments):
        reading_threads.add(threading.current_thread())
        return documents.read_hit_documents(*arguments)

    async def scenario(node):
        assert set((await node.start_search("site-00").future).hits.documents) == set(node.expected_ids)

    monkeypatch.setattr(local, "read_hit_documents", read_hit_documents)
    run_scenario(scenario)
    assert reading_threads and threading.current_thread() not in reading_threads


@pytest.mark.parametrize("is_cancelled_first", [False, True])
def test_cancelled_backup_is_neither_run_nor_audited(run_scenario, is_cancelled_first):
    async def scenario(node):
        if is_cancelled_first:
            node.network.start_incoming_call(CANCEL_BACKUP, ("gateway", 7), "site-00")
        cancelled, other = (node.start_search(tie=Tie(tie_id, "site-00-node-1", True)) for tie_id in (7, 8))
        if not is_cancelled_first:
            node.network.start_incoming_call(CANCEL_BACKUP, ("gateway", 7), "site-00")
        node.check_reply(await other.future)
        assert cancelled.future.cancelled() and len(node.audit_records) == 1

    run_scenario(scenario)


def test_only_a_success_cancels_the_backup(run_scenario):
    async def scenario(node):
        node.peer_failure = UnreachableError("down")
        for version in (1, 2):
            await node.start_search(version=version, tie=Tie(version, "site-00-node-2", False)).future
        assert node.network.get_peer("site-00-node-2").notifications == [("gateway", 1)]

    run_scenario(scenario)


def test_backlog_beyond_one_turn_is_refused_and_the_rest_is_answered(run_scenario):
    async def scenario(node):
        for limit in (MAX_BACKLOG_REQUESTS, MAX_REQUESTS_PER_TURN, MAX_REQUESTS_PER_TURN):
            node.audit_records.clear()
            calls = [node.start_search() for _ in range(limit)]
            with pytest.raises(OverloadedError):
                node.start_search()
            for call in calls:
                node.check_reply(await call.future)
            assert sorted(each.is_admitted for each in node.audit_records) == [False] + [True] * len(calls)
            await asyncio.sleep(0)
        for _ in range(MAX_REQUESTS_PER_TURN):
            node.check_reply(await node.start_search().future)
            await asyncio.sleep(0)
        for call in [node.start_search() for _ in range(3 * MAX_REQUESTS_PER_TURN)]:
            node.check_reply(await call.future)

    run_scenario(scenario)


@pytest.mark.parametrize("is_peer_slow", [False, True])
def test_hits_get_their_documents_while_the_site_waits_for_a_slow_node(
    run_scenario, monkeypatch, is_peer_slow
):
    monkeypatch.setattr(local, "MAX_DEFERRING_SCAN_S", math.inf)

    async def scenario(node):
        node.replicas[1].is_leased, timeout_s = False, 20
        for peer in node.network.sites["site-00"]:
            peer.latency_s = 0.5 * timeout_s * is_peer_slow
        batch = QueryBatch(1, "digest-1", QUERY.tobytes(), (10,), SearchOptions(defers_documents=True))
        call = node.network.start_incoming_call(SEARCH_SITE, SiteRequest(batch), "site-00", timeout_s)
        node.check_reply(reply := await call.future)
        fast_ids = set(node.expected_ids).intersection(node.shards.ids[0])
        assert fast_ids and set(reply.hits.documents or ()) == (fast_ids if is_peer_slow else set())

    run_scenario(scenario)


@pytest.mark.parametrize(("is_urgent", "is_backup"), [(False, False), (True, False), (False, True)])
def test_record_of_an_urgent_request_or_a_backup_is_urgent(run_scenario, is_urgent, is_backup):
    async def scenario(node):
        flags = []
        node.request_flush = flags.append
        batch = QueryBatch(1, "digest-1", QUERY.tobytes(), (10,), SearchOptions())
        request = SiteRequest(batch, tie=Tie(1, "site-00-node-1", is_backup), is_urgent=is_urgent)
        node.check_reply(await node.network.start_incoming_call(SEARCH_SITE, request, "site-01", 30).future)
        assert flags == [is_urgent or is_backup]

    run_scenario(scenario)


def test_foreign_search_gets_no_hits_if_its_audit_write_fails(run_scenario):
    async def scenario(node):
        def fail_flush(mark, timeout_s, callback):
            node.is_writable = False
            callback()

        node.call_after_flush = fail_flush
        reply = await node.start_search().future
        assert (reply.failure, reply.hits.block) == ("incomplete", b"")

    run_scenario(scenario)
