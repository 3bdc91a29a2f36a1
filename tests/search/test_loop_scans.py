"""Short scans run in the event loop, within a time limit and a share of its time."""

import asyncio
import math
import threading
from dataclasses import replace
from types import SimpleNamespace

import pytest

from tenbridge.index.version_index import PreparedScan
from tenbridge.node.search import costs, local
from tenbridge.node.search.costs import LoopBudget, ScanCosts
from tenbridge.protocol.search import QueryBatch, SearchOptions, ShardReply
from tests.search.test_node_search import Node, use_event_loop


def create_batch(*queries):
    """Each query is its k and the size of its scored terms."""
    limits, terms = zip(*[(limit, bytes(size)) for limit, size in queries], strict=True)
    return QueryBatch(1, "", b"", limits, SearchOptions(), (), terms)


def test_short_search_is_answered_without_a_thread_or_timer(indexed_shards, monkeypatch):
    use_event_loop(monkeypatch)

    async def run_search():
        node = Node(indexed_shards, 2)
        monkeypatch.setattr(local.ScanExecutor, "submit_job", None)
        monkeypatch.setattr("tenbridge.node.search.router.SiteSearch", None)
        node.check_reply(node.start_search().future.result())

    asyncio.run(run_search())


def limit_searches(monkeypatch, min_time_limit_s):
    """A search with a lower time limit times out. Return each call's thread and limit."""
    calls, list_arguments = [], PreparedScan.list_arguments

    def list_limited_arguments(scan, queries, limits, lexical, time_limit_s):
        calls.append((threading.current_thread() is threading.main_thread(), time_limit_s))
        if time_limit_s < min_time_limit_s:
            raise TimeoutError
        return list_arguments(scan, queries, limits, lexical, time_limit_s)

    use_event_loop(monkeypatch)
    monkeypatch.setattr(PreparedScan, "list_arguments", list_limited_arguments)
    return calls


def test_scan_beyond_its_time_limit_moves_to_the_pool_and_then_the_long_threads(indexed_shards, monkeypatch):
    async def run_search():
        node = Node(indexed_shards, 0)
        calls = limit_searches(monkeypatch, 1)
        node.check_reply(await node.start_search().future)
        return calls

    calls = asyncio.run(run_search())
    assert calls[:2] == [(True, local.MAX_LOOP_HOLD_S), (True, local.MAX_SHORT_SCAN_S)]
    assert len(calls) == 3 and not calls[2][0]


def test_scan_that_exceeds_the_timeout_is_stopped(indexed_shards, monkeypatch):
    async def run_search():
        node = Node(indexed_shards, 0)
        calls = limit_searches(monkeypatch, math.inf)
        for peer in node.network.sites["site-00"]:
            peer.handler = lambda _: ShardReply(failure="timeout")
        assert (await node.start_search(timeout_s=30).future).failure == "incomplete"
        assert len(calls) == 3 and calls[2][1] <= 60

    asyncio.run(run_search())


def test_stall_before_a_short_scan_is_hedged_and_cancelled(indexed_shards, monkeypatch):
    cancellations = []
    monkeypatch.setattr(local.LocalSearcher, "start_search", lambda *_: lambda: cancellations.append(True))

    async def run_search():
        node = Node(indexed_shards, 2)
        node.check_reply(await node.start_search().future)
        assert node.list_peer_requests()[0].is_hedge

    asyncio.run(run_search())
    assert cancellations == [True]


@pytest.mark.parametrize(
    ("byte_count", "is_limited"), [(100, True), (local.MAX_LOOP_INDEXED_BYTES + 1, False)]
)
def test_event_loop_indexes_only_a_few_new_rows(indexed_shards, byte_count, is_limited):
    part = SimpleNamespace(byte_count=byte_count)
    view = SimpleNamespace(list_unbuilt_parts=lambda: [part], get_scored_postings=tuple)

    async def create_scan():
        node = Node(indexed_shards, 0)
        await node.start_search().future
        return next(iter(node.get_snapshot().plans.values())).scan

    scan = replace(asyncio.run(create_scan()), views={0: view})
    assert (scan.limit_time(1, local.MAX_LOOP_INDEXED_BYTES) is not None) == is_limited


def test_costs_of_query_kinds_are_learned_from_mixed_batches():
    scan_costs, short, long = ScanCosts(), (10, 40), (100, 900)
    for _ in range(300):
        for queries in ([short, long], [short, short], [long, short, short]):
            scan_costs.record_scan(
                create_batch(*queries), sum(1e-4 if each == short else 5e-3 for each in queries)
            )
    assert scan_costs.estimate_seconds(create_batch(short)) == pytest.approx(1e-4, rel=0.05)
    assert scan_costs.estimate_seconds(create_batch(long, long)) == pytest.approx(1e-2, rel=0.05)
    scan_costs.record_scan(create_batch(short), 0.2)
    assert scan_costs.estimate_seconds(create_batch(short)) < 1.5e-4


@pytest.mark.parametrize(
    ("scan_s", "query_count", "expected_share"),
    [(1e-4, 1, 0.1), (9e-4, 8, costs.LOOP_SCAN_SHARE), (9e-4, 2, 0), (2e-3, 64, 0)],
)
def test_scans_take_a_bounded_share_of_the_event_loop(scan_s, query_count, expected_share):
    budget, used_s = LoopBudget(), 0.0
    for index in range(1_000):
        if budget.admit_scan(scan_s, query_count, 1 + index / 1_000):
            budget.charge_scan(scan_s)
            used_s += scan_s
    assert used_s == pytest.approx(expected_share, abs=0.01)


@pytest.mark.parametrize(("message_share", "expected_share"), [(0.02, 0.2), (0.15, 0.1), (0.3, 0), (1, 0)])
def test_scans_leave_an_event_loop_that_is_busy_with_messages(monkeypatch, message_share, expected_share):
    cpu_s = used_s = 0.0
    monkeypatch.setattr(costs, "thread_time", lambda: cpu_s)
    budget = LoopBudget()
    for index in range(1_000):
        cpu_s += message_share / 1_000
        if budget.admit_scan(2e-4, 1, 1 + index / 1_000):
            cpu_s, used_s = cpu_s + 2e-4, used_s + 2e-4
            budget.charge_scan(2e-4)
    assert used_s == pytest.approx(expected_share, abs=0.01)
    assert budget.admit_scan(2e-4, 1, 2.04)
