"""A scan that is slow because of its query is not repeated at the replicas, and may use two idle threads."""

import asyncio
import math
import os
import threading
import time
from functools import partial
from types import SimpleNamespace

import pytest

from tenbridge.clock import read_clock
from tenbridge.executor import Job, ScanExecutor
from tenbridge.fanout.routing import Route, create_hedge_policy
from tenbridge.index.version_index import PreparedScan
from tenbridge.node.search import router
from tenbridge.node.search.merging import merge_shards
from tenbridge.node.search.router import ShardRoutes, SiteSearch
from tenbridge.protocol.search import (
    READ_ROWS,
    SEARCH_SITE,
    CostClass,
    QueryBatch,
    SearchOptions,
    ShardRequest,
    SiteRequest,
)
from tenbridge.terms.scan import ShardScan
from tests.search.support import run_steps
from tests.search.test_node_search import QUERY, Node, use_scan_threads
from tests.terms.test_hybrid_scan import ENCODER, LEXICAL, QUERIES, site  # noqa: F401


def test_cpu_time_of_a_job_excludes_its_sleep():
    has_worked, is_released = threading.Event(), threading.Event()

    def run_steps():
        end_time = time.thread_time() + 0.02
        while time.thread_time() < end_time:
            pass
        has_worked.set()
        is_released.wait(60)
        yield

    async def measure_job():
        result = asyncio.get_running_loop().create_future()
        job = Job(run_steps(), "site-00", read_clock() + 600, lambda *_: result.set_result(None))
        ScanExecutor(1).submit_job(job)
        await asyncio.to_thread(has_worked.wait, 60)
        await asyncio.sleep(0.2)
        running_s = job.measure_cpu_time()
        is_released.set()
        await result
        assert 0.02 <= running_s <= job.measure_cpu_time() < job.service_s - 0.1

    asyncio.run(measure_job())


@pytest.mark.parametrize(
    ("core_share", "idle_count", "is_peer_alive", "expected_shards"),
    [
        (1, 1, True, set()),
        (0.6, 1, True, set()),
        (1, 1, False, {1}),
        (0.2, 1, True, {0, 1}),
        (0, 1, True, {0, 1}),
        (0, 0, True, set()),
    ],
)
def test_only_a_scan_without_progress_is_hedged(
    indexed_shards, monkeypatch, core_share, idle_count, is_peer_alive, expected_shards
):
    """Shard 0 is local, and shard 1 remote. Both scans take 500 ms, in simulated time."""

    async def list_repeated_shards():
        node, policy = Node(indexed_shards, 2), create_hedge_policy(CostClass.SHORT, 2, 0.003)
        searcher = node.network.handlers[SEARCH_SITE].__self__._searcher
        routes = ShardRoutes(node.network, node.network.consortium.sites[0], searcher, policy)
        targets, peers = routes.routes[0][1].targets, node.network.sites["site-00"]
        remote_targets = [target for target in targets if target is not routes.local_target]
        for peer in peers:
            peer.handler = lambda _: None
        start_time = now = read_clock()

        def start_search(request, deadline, attempt):
            attempt.executor = SimpleNamespace(idle_thread_count=idle_count)
            attempt.jobs.append(Job(iter(()), "", deadline, None))
            return lambda: None

        searcher.start_search = start_search
        monkeypatch.setattr(router, "read_clock", lambda: now)
        monkeypatch.setattr("tenbridge.executor.read_clock", lambda: now)
        monkeypatch.setattr(Job, "measure_cpu_time", lambda _: core_share * (now - start_time))
        shard_routes = [((1,), Route(remote_targets, policy)), ((0,), routes.routes[0][1])]
        request = ShardRequest(
            QueryBatch(1, "digest-1", QUERY.tobytes(), (10,), SearchOptions()), (), "", None
        )
        progress_reports = []
        on_progress = partial(progress_reports.append, True)
        search = SiteSearch(routes, shard_routes, request, start_time + 1, lambda _: None, None, on_progress)
        search.send_first_attempts(now)
        for _ in range(500):
            now += 0.001
            for peer in peers if is_peer_alive else ():
                peer.last_receive_time = now
            search.send_hedges(now)
        # One comes at least in every poll interval.
        assert len(progress_reports) >= 24 if core_share > 0.5 else not progress_reports
        shards = [shard for request in node.list_peer_requests() for shard in request.shards]
        shards.remove(1)
        return set(shards)

    assert asyncio.run(list_repeated_shards()) == expected_shards


def test_scans_of_divided_shards_merge_to_the_same_hits(site):  # noqa: F811
    prepared = site.index.prepare_scan(site.snapshots, False)
    scan = ShardScan(site.index, prepared, False, None, site.snapshots, site.views, {}, None)
    terms, limits = tuple(LEXICAL.parse_query(query).content for query in QUERIES[:8]), (10,) * 8
    vectors = ENCODER.encode_queries(QUERIES[:8]).tobytes()
    batch = QueryBatch(1, "", vectors, limits, SearchOptions(), scored_terms=terms)
    parts = [run_steps(part.find_hits(batch)) for part in scan.divide_shards(4)]
    assert len(parts) == len(site.shards) > 1
    assert merge_shards(batch, parts, len(parts)).block == run_steps(scan.find_hits(batch)).block


@pytest.mark.parametrize(("core_count", "expected_shard_counts"), [(2, [2, 2]), (4, [2, 1, 1])])
def test_slow_hybrid_scan_restarts_in_the_idle_long_threads(
    indexed_shards, monkeypatch, core_count, expected_shard_counts
):
    shard_counts, search = [], PreparedScan.search

    def search_slowly(scan, queries, limits, lexical=None, time_limit_s=math.inf):
        shard_counts.append(len(scan.shards))
        if time_limit_s < 1:
            raise TimeoutError
        return search(scan, queries, limits)

    async def run_search():
        node = Node(indexed_shards, 0)
        monkeypatch.setattr(PreparedScan, "search", search_slowly)
        batch = QueryBatch(1, "digest-1", QUERY.tobytes(), (10,), SearchOptions(), scored_terms=(b"",))
        node.check_reply(
            await node.network.start_incoming_call(SEARCH_SITE, SiteRequest(batch), "site-01").future
        )

    use_scan_threads(monkeypatch)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(core_count))
    asyncio.run(run_search())
    assert shard_counts == expected_shard_counts


def test_reads_that_wait_for_the_disk_hold_no_scan_thread(indexed_shards, monkeypatch):
    is_released = threading.Event()

    def read_slowly():
        is_released.wait(60)
        yield

    async def run_search():
        node = Node(indexed_shards, 0)
        reads = [node.network.start_incoming_call(READ_ROWS, [], "site-00", 600) for _ in range(40)]
        try:
            node.check_reply(await asyncio.wait_for(node.start_search().future, 30))
        finally:
            for call in reads:
                call.cancel()
            is_released.set()

    use_scan_threads(monkeypatch)
    monkeypatch.setattr("tenbridge.node.search.row_reads._read_requests", lambda *_: read_slowly())
    asyncio.run(run_search())
