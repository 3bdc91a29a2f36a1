"""The native threads of short scans, and the router's wait for them."""

import asyncio
import math
import select
import sys
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge._native import scan as native
from tenbridge.clock import read_clock
from tenbridge.node.search import router
from tenbridge.node.search.local import LocalAttempt
from tenbridge.node.search.short_scans import ShortScan, ShortScanPool
from tenbridge.protocol.search import HEDGE_TIE, QueryBatch, SearchOptions, Tie
from tenbridge.terms.scan import ShardScan
from tests.search.support import run_steps
from tests.search.test_node_search import Node, use_scan_pool
from tests.support.async_waiting import wait_until
from tests.terms.test_hybrid_scan import ENCODER, LEXICAL, QUERIES, site  # noqa: F401


@pytest.fixture
def shard_scan(site):  # noqa: F811
    prepared = site.index.prepare_scan(site.snapshots, False)
    return ShardScan(site.index, prepared, False, None, site.snapshots, site.views, {}, None)


def create_batch(query_count, is_hybrid=True):
    queries = QUERIES[:query_count]
    terms = tuple(LEXICAL.parse_query(query).content for query in queries) if is_hybrid else ()
    limits = tuple(range(1, query_count + 1))
    return QueryBatch(1, "", ENCODER.encode_queries(queries).tobytes(), limits, SearchOptions(), (), terms)


def list_arguments(shard_scan, batch, time_limit_s=math.inf):
    scan = ShortScan(shard_scan.limit_time(math.inf, sys.maxsize))
    lexical = scan.create_lexical_search(batch)
    return scan.index_scan.list_arguments(batch.vectors, batch.limits, lexical, time_limit_s)


def run_until(pool, is_done):
    while not is_done():
        assert select.select([pool], [], [], 120)[0]
        pool.run_callbacks()


def run_task(pool, arguments, max_wait_s=math.inf):
    calls = []
    task = pool.submit_search(arguments, partial(calls.append, True), 0, 1, max_wait_s)
    run_until(pool, lambda: calls)
    return task


@pytest.mark.parametrize("is_hybrid", [True, False])
@pytest.mark.parametrize(("thread_count", "query_count"), [(1, 1), (1, 9), (3, 60)])
def test_threads_that_share_a_batch_find_the_hits_of_one_search(
    shard_scan, thread_count, query_count, is_hybrid
):
    batch = create_batch(query_count, is_hybrid)
    task = run_task(native.ScanPool(thread_count), list_arguments(shard_scan, batch))
    assert task.get_block() == run_steps(shard_scan.find_hits(batch)).block
    assert task.measure_cpu_time() > 0 and task.service_s > 0


def test_task_reports_its_time_limit_and_its_expiry(shard_scan):
    pool, batch = native.ScanPool(2), create_batch(8)
    with pytest.raises(TimeoutError):
        run_task(pool, list_arguments(shard_scan, batch, time_limit_s=0)).get_block()
    assert run_task(pool, list_arguments(shard_scan, batch), max_wait_s=0).get_block() is None


def test_malformed_task_is_refused(shard_scan):
    arguments = list_arguments(shard_scan, create_batch(2))
    with pytest.raises(ValueError, match="queries has size"):
        native.ScanPool(1).submit_search((*arguments[:2], b"", *arguments[3:]), print, 0, 1, 1)


def test_parsed_postings_are_refused_for_other_shards(shard_scan):
    shards, *arguments = list_arguments(shard_scan, create_batch(2))
    for other_shards in (shards[::-1], shards[:1]):
        with pytest.raises(ValueError, match="other shards"):
            native.search(other_shards, *arguments)
    with pytest.raises(ValueError, match="end before"):
        native.PostingsView(shards, ((),) * len(shards))
    with pytest.raises(ValueError, match="not a ShardView"):
        native.PostingsView((None,), ((),))


def test_backlog_of_one_caller_neither_delays_nor_refuses_another(shard_scan):
    pool, finished, heavy_tasks = native.ScanPool(1), [], []
    arguments, tag = list_arguments(shard_scan, create_batch(60)), 0
    while task := pool.submit_search(arguments, partial(finished.append, len(heavy_tasks)), tag, 1, math.inf):
        heavy_tasks.append(task)
        tag = task.finish_tag
    light_task = pool.submit_search(arguments, partial(finished.append, None), 0, 1, math.inf)
    run_until(pool, lambda: None in finished)
    assert light_task.finish_tag < tag - 500
    assert all(
        heavy_tasks[index].finish_tag <= light_task.finish_tag for index in finished[: finished.index(None)]
    )
    for task in heavy_tasks:
        task.cancel()


def test_weight_divides_a_tasks_share(shard_scan):
    arguments = list_arguments(shard_scan, create_batch(1))
    assert native.ScanPool(1).submit_search(arguments, int, 0, 1, math.inf, 0.25).finish_tag == 4


@pytest.mark.parametrize("tie", [HEDGE_TIE, Tie(1, "site-00-node-1", True)], ids=["hedge", "backup"])
def test_hedges_do_not_delay_the_first_attempts_of_their_site(indexed_shards, monkeypatch, tie):
    """The threads never start a task, so the finish tags are the order of a backlog."""

    def submit_search(arguments, callback, previous_tag, expected_s, max_wait_s, weight=1):
        finish_tags.append(max(previous_tag, 0) + expected_s / weight)
        return Mock(finish_tag=finish_tags[-1], measure_cpu_time=float, measure_queue_delay=float)

    async def submit_searches():
        node = Node(indexed_shards, 0)
        node.start_search(tie=tie)
        await wait_until(lambda: finish_tags)
        for _ in range(20):
            node.start_search()
        await wait_until(lambda: len(finish_tags) == 21)

    finish_tags, idle_pool = [], native.ScanPool(1)
    pool = Mock(submit_search=submit_search, fileno=idle_pool.fileno, idle_thread_count=0)
    monkeypatch.setattr(native, "ScanPool", lambda _: pool)
    use_scan_pool(monkeypatch)
    asyncio.run(submit_searches())
    assert finish_tags[0] > max(finish_tags[1:])


def test_cancelled_tasks_release_their_arguments_and_call_nothing(shard_scan):
    pool, calls, arguments = native.ScanPool(1), [], list_arguments(shard_scan, create_batch(60))
    reference_count = sys.getrefcount(arguments)
    tasks = [pool.submit_search(arguments, partial(calls.append, True), 0, 0, math.inf) for _ in range(50)]
    while tasks:
        tasks.pop().cancel()
    run_task(pool, arguments)
    assert not calls and sys.getrefcount(arguments) == reference_count


def test_failing_callback_loses_no_other_task(shard_scan):
    pool, calls, arguments = native.ScanPool(1), [], list_arguments(shard_scan, create_batch(1))
    for callback in (partial(math.sqrt, -1), partial(calls.append, True)):
        pool.submit_search(arguments, callback, 0, 0, math.inf)
    with pytest.raises(ValueError):
        run_until(pool, lambda: calls)
    run_until(pool, lambda: calls)


def test_prompt_task_needs_no_fanout(indexed_shards, monkeypatch):
    async def run_search():
        node = Node(indexed_shards, 2)
        monkeypatch.setattr(router, "SiteSearch", None)
        monkeypatch.setattr(router.Route, "compute_hedge_delay", lambda *_: 600)
        node.check_reply(await node.start_search(timeout_s=600).future)

    use_scan_pool(monkeypatch)
    asyncio.run(run_search())


@pytest.mark.parametrize("is_refused", [False, True])
def test_peer_answers_for_a_task_that_is_stalled_or_refused(indexed_shards, monkeypatch, is_refused):
    cancellations = []
    task = SimpleNamespace(
        measure_cpu_time=float, measure_queue_delay=float, cancel=partial(cancellations.append, True)
    )
    monkeypatch.setattr(ShortScanPool, "submit_scan", lambda *_: None if is_refused else task)

    async def run_search():
        node = Node(indexed_shards, 2)
        node.check_reply(await node.start_search().future)
        assert node.list_peer_requests()[0].is_hedge != is_refused

    use_scan_pool(monkeypatch)
    asyncio.run(run_search())
    assert len(cancellations) == (not is_refused)


@pytest.mark.parametrize("is_queued", [False, True])
def test_overdue_task_that_has_finished_or_is_queued_needs_no_fanout(indexed_shards, monkeypatch, is_queued):
    """The event loop has not yet read the pool's event, as during a burst."""
    examination_times, submit_scan, collect_scans = [], ShortScanPool.submit_scan, ShortScanPool.collect_scans

    def submit_and_wait(pool, *arguments):
        asyncio.get_running_loop().remove_reader(pool._pool.fileno())
        task = submit_scan(pool, *arguments)
        assert select.select([pool._pool], [], [], 120)[0]
        return task

    def collect_later(pool):
        examination_times.append(read_clock())
        if not is_queued or len(examination_times) == 3:
            collect_scans(pool)

    async def run_search():
        node = Node(indexed_shards, 2)
        node.check_reply(await asyncio.wait_for(node.start_search(timeout_s=600).future, 120))

    use_scan_pool(monkeypatch)
    monkeypatch.setattr(router, "SiteSearch", None)
    monkeypatch.setattr(ShortScanPool, "submit_scan", submit_and_wait)
    monkeypatch.setattr(ShortScanPool, "collect_scans", collect_later)
    if is_queued:
        monkeypatch.setattr(LocalAttempt, "measure_scan_time", lambda _: 0.0)
        monkeypatch.setattr(LocalAttempt, "measure_queue_delay", lambda search, now: now - search.start_time)
    asyncio.run(run_search())
    assert len(examination_times) == (3 if is_queued else 1)
