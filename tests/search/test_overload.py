"""Excess load is refused early, falls on the user who sends it, and delays no search beyond its timeout."""

import asyncio
import threading
import time
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from tenbridge import executor
from tenbridge.clock import read_clock
from tenbridge.encoder.process import CONCURRENT_CALL_COUNT
from tenbridge.errors import (
    DeadlineExceededError,
    InsufficientCoverageError,
    OverloadedError,
    UnreachableError,
)
from tenbridge.executor import Job, ScanExecutor
from tenbridge.gateway.search import engine, queries
from tenbridge.gateway.search.admission import MIN_BURST_LIMIT, MIN_LIMIT, MIN_LONG_LIMIT, AdmissionController
from tenbridge.gateway.search.encoding import QueryEncoding
from tenbridge.node.search.short_scans import ShortScanPool
from tenbridge.protocol.search import CostClass
from tenbridge.web.server import MAX_CONNECTIONS
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.search.test_engine import FakeEncoder, Gateway
from tests.search.test_node_search import Node, use_scan_pool
from tests.support.async_waiting import wait_until


def count_admissions(controller, now, user=b"flooding", query_count=1_000):
    for admitted_count in range(query_count):
        try:
            controller.admit_query(now, user)
        except OverloadedError:
            return admitted_count
    return query_count


def test_user_who_fills_the_limit_leaves_others_an_equal_share():
    controller = AdmissionController(0.05, MIN_BURST_LIMIT)
    assert count_admissions(controller, 0) == MIN_BURST_LIMIT
    assert count_admissions(controller, 0, b"other") == MIN_BURST_LIMIT // 2
    assert count_admissions(controller, 0) == 0


def test_long_searches_of_six_users_do_not_refuse_a_seventh():
    controller = AdmissionController(0.05, 4_096, MIN_LONG_LIMIT)
    for index in range(12):
        controller.admit_query(index / 10, b"%d" % (index % 6))
    controller.record_overload(1.2)
    controller.admit_query(1.2, b"seventh")


def test_searches_of_one_user_cannot_hold_all_connections():
    admitted_count = 0
    for controller in map(engine._create_admission, CostClass):
        admitted_count += sum(count_admissions(controller, now) for now in range(0, 2_000, 20))
    assert admitted_count < 0.9 * MAX_CONNECTIONS


def create_limited_controller():
    """Return a controller that has had `MIN_LIMIT` since time 0.25, with two queries in flight."""
    controller = AdmissionController(0.05, 4_096)
    for now in (-1, 0):
        count_admissions(controller, now, query_count=1)
    for now in (0, 0.25):
        controller.record_batch(1, 1.0, 1.0, now)
    return controller


@pytest.mark.parametrize(("idle_s", "expected_count"), [(0.1, MIN_LIMIT), (0.3, MIN_BURST_LIMIT)])
def test_limit_is_lifted_after_an_idle_interval(idle_s, expected_count):
    controller = create_limited_controller()
    for admission_time in (-1, 0):
        controller.release_query(admission_time, 0.25, b"flooding")
    assert count_admissions(controller, 0.25 + idle_s) == expected_count


@pytest.mark.parametrize("pause_s", [0.001, 0.1, 0.5])
def test_consecutive_batches_of_one_client_are_admitted(pause_s):
    controller, now = AdmissionController(0.05, 4_096), 0.0
    for _ in range(5):
        arrival_time = now = now + pause_s
        assert count_admissions(controller, now, b"user", 64) == 64
        for _ in range(64):
            now += 0.01
            controller.record_batch(1, now - arrival_time, now - arrival_time, now)
            controller.release_query(arrival_time, now, b"user")


def test_limit_is_not_lifted_while_it_refuses_queries():
    controller = create_limited_controller()
    assert count_admissions(controller, 1) == MIN_LIMIT - 2
    assert count_admissions(controller, 1.5) == MIN_LIMIT
    assert count_admissions(controller, 10) == MIN_BURST_LIMIT


def test_refused_search_is_not_parsed(indexed_shards, monkeypatch):
    parsed_requests, create_selection = [], queries.create_selection
    monkeypatch.setattr(
        queries,
        "create_selection",
        lambda request: parsed_requests.append(request) or create_selection(request),
    )
    monkeypatch.setattr("tenbridge.gateway.search.engine.MAX_ADMITTED_QUERIES", 10)

    async def run_burst():
        gateway = Gateway(indexed_shards)
        searches = [gateway.search(filter={"kind": "fraud"}) for _ in range(100)]
        return await asyncio.gather(*searches, return_exceptions=True)

    assert sum(isinstance(result, OverloadedError) for result in asyncio.run(run_burst())) == 90
    assert len(parsed_requests) == 10


def test_filtered_searches_of_one_request_reach_admission_together(start_cluster):
    client = start_cluster(sites=1, shards=1, replicas=1, nodes_per_site=1).create_client()
    search = {"query": "cash", "filter": {"kind": "fraud"}, "timeout_ms": 60_000, "trace": True}
    # The searches of one fan-out have equal stage times.
    assert len({result.response.trace.batch_ms for result in client.search_batch([search] * 64)}) == 1


def test_queue_at_a_filtered_site_refuses_only_the_searches_of_that_site(indexed_shards):
    async def run_scenario():
        gateway = Gateway(indexed_shards)
        answer = gateway.answer
        gateway.answer = lambda site, request: replace(answer(site, request), queue_delay_s=60.0)
        for peer in gateway.network.sites["site-01"]:
            peer.latency_s = 0.3

        async def count_refusals(site):
            searches = [gateway.search(filter={"site": site}) for _ in range(50)]
            results = await asyncio.gather(*searches, return_exceptions=True)
            return sum(isinstance(result, OverloadedError) for result in results)

        bursts = []
        async with asyncio.timeout(30):
            # The bursts overlap, so that the queue is standing.
            while not any(burst.done() and burst.result() for burst in bursts):
                bursts.append(asyncio.create_task(count_refusals("site-01")))
                await asyncio.sleep(0.15)
        assert not await count_refusals("site-02")
        await asyncio.gather(*bursts)

    asyncio.run(run_scenario())


def test_immediate_refusals_by_the_sites_lower_the_limit_of_long_searches(indexed_shards):
    async def run_scenario():
        gateway = Gateway(indexed_shards)
        gateway.scripted_replies["site-01"] = None
        search = partial(gateway.search, terms=["cash deposit"], min_coverage=1)
        running_search = asyncio.create_task(search())
        await wait_until(lambda: gateway.list_requests("site-01"))
        await asyncio.sleep(0.1)
        answer = gateway.answer
        gateway.answer = lambda site, request: (
            OverloadedError("queue") if request.batch.limits == (1,) else answer(site, request)
        )
        with pytest.raises(InsufficientCoverageError):
            await search(k=1)
        results = await asyncio.gather(*(search(k=1) for _ in range(10)), return_exceptions=True)
        assert sum(isinstance(result, OverloadedError) for result in results) == 10 - (MIN_LONG_LIMIT - 1)
        running_search.cancel()

    asyncio.run(run_scenario())


def simulate_scans(monkeypatch, arrival_times, step_count=25, step_s=0.004, users=(), sites=()):
    """Return the result and queueing delay of scans with a timeout of 1 s, in simulated time.

    The delay of a refused scan is the time until its refusal.
    """
    now, results, users, sites = 0.0, [], iter(users), iter(sites)
    monkeypatch.setattr(executor, "read_clock", lambda: now)

    def record_result(arrival_time, result, delay_s):
        results.append((result, now - arrival_time if isinstance(result, OverloadedError) else delay_s))

    def run_steps(user):
        nonlocal now
        for _ in range(step_count):
            now += step_s
            yield
        return user or None

    async def run_scans():
        nonlocal now
        scan_executor, is_busy = ScanExecutor(0), False
        while arrival_times or is_busy:
            if not is_busy:
                now = max(now, arrival_times[0])
            while arrival_times and arrival_times[0] <= now:
                arrival_times.pop(0)
                user, site = next(users, b""), next(sites, "site-00")
                job = Job(run_steps(user), site, now + 1, partial(record_result, now), user=user)
                scan_executor.submit_job(job)
            is_busy = scan_executor._run_next_job(threading.Semaphore())
            await asyncio.sleep(0)

    asyncio.run(run_scans())
    return results


def test_queue_delay_includes_the_waits_between_time_slices(monkeypatch):
    _, (_, delay_s) = simulate_scans(monkeypatch, [0, 0])
    assert delay_s == pytest.approx(0.1, abs=0.01)


def test_node_finishes_a_burst_that_fits_in_its_timeout(monkeypatch):
    results = simulate_scans(monkeypatch, [0] * 64, step_count=4, step_s=0.003)
    assert [result for result, _ in results] == [None] * 64


def test_node_finishes_most_of_its_capacity_at_three_times_that_load(monkeypatch):
    results = [result for result, _ in simulate_scans(monkeypatch, [index / 30 for index in range(300)])]
    assert results.count(None) >= 80
    assert all(result is None or isinstance(result, OverloadedError) for result in results)


@pytest.mark.parametrize("arrival_time", [0, 0.1, 0.4, 0.8])
def test_batch_above_the_capacity_does_not_fail_another_user(monkeypatch, arrival_time):
    users = [b"batch"] * 64 + [b"other"] * 2
    results = simulate_scans(monkeypatch, [0] * 64 + [arrival_time] * 2, users=users)
    assert [result for result, _ in results].count(b"other") == 2


def test_batch_leaves_half_of_the_capacity_to_another_user(monkeypatch):
    results = simulate_scans(monkeypatch, [0] * 9, step_count=75, users=[b"batch"] * 8 + [b"other"])
    assert b"other" in [result for result, _ in results]


def test_scans_of_six_users_do_not_fail_the_scan_of_a_seventh(monkeypatch):
    users = [b"%d" % (index % 6) for index in range(12)] + [b"other"]
    results = simulate_scans(monkeypatch, [0] * 12 + [0.4], users=users)
    assert b"other" in [result for result, _ in results]


def count_answers_beside_long_scans(monkeypatch, long_users, scan_s, site="site-00"):
    """Of 20 trials on one thread, in which a scan with a timeout of 1 s joins scans of 1 s each."""
    clock = [0.0]
    monkeypatch.setattr(executor, "read_clock", lambda: clock[0])

    def run_steps(duration_s):
        for _ in range(round(duration_s / 0.005)):
            clock[0] += 0.005
            yield

    async def run_trial(arrival_time):
        clock[0], scan_executor, results = 0.0, ScanExecutor(0), []
        for user in long_users:
            scan_executor.submit_job(Job(run_steps(1), "site-00", 60, lambda *_: None, user=user))
        while clock[0] < arrival_time:
            scan_executor._run_next_job(threading.Lock())
        job = Job(
            run_steps(scan_s), site, clock[0] + 0.85, lambda each, _: results.append(each), user=b"other"
        )
        scan_executor.submit_job(job)
        while not results:
            scan_executor._run_next_job(threading.Lock())
            await asyncio.sleep(0)
        return results == [None]

    return sum(asyncio.run(run_trial(0.5 + 0.27 * index)) for index in range(20))


SIX_USERS = [b"%d" % (index % 6) for index in range(12)]


@pytest.mark.parametrize("site", ["site-00", "site-01"])
@pytest.mark.parametrize(
    ("long_users", "scan_s"), [([b"batch"] * 8, 0.05), ([b"batch"] * 8, 0.75), (SIX_USERS, 0.05)]
)
def test_scan_is_answered_beside_other_users_long_ones(monkeypatch, long_users, scan_s, site):
    assert count_answers_beside_long_scans(monkeypatch, long_users, scan_s, site) == 20


@pytest.mark.xfail(reason="the scan needs four times an equal share", raises=AssertionError, strict=True)
def test_long_scan_is_answered_beside_the_long_scans_of_six_users(monkeypatch):
    assert count_answers_beside_long_scans(monkeypatch, SIX_USERS, 0.5) == 20


@pytest.mark.parametrize("user_count", [1, 2, 5, 10, 300])
def test_overload_by_several_users_leaves_most_of_the_capacity(monkeypatch, user_count):
    users = [b"%d" % (index % user_count) for index in range(300)]
    results = simulate_scans(monkeypatch, [index / 30 for index in range(300)], users=users)
    assert sum(isinstance(result, bytes) for result, _ in results) >= 90


def test_node_finishes_most_of_its_capacity_at_six_times_that_load(monkeypatch):
    results = [result for result, _ in simulate_scans(monkeypatch, [index / 60 for index in range(600)])]
    assert results.count(None) >= 80


@pytest.mark.parametrize(("user_count", "site_count"), [(1, 1), (20, 10), (500, 40)])
def test_most_of_a_fivefold_overload_is_refused_at_once(monkeypatch, user_count, site_count):
    users = [b"%d" % (index % user_count) for index in range(500)]
    sites = [f"site-{int(user) % site_count}" for user in users]
    results = simulate_scans(monkeypatch, [index / 50 for index in range(500)], users=users, sites=sites)
    refusal_delays_s = [delay_s for result, delay_s in results if isinstance(result, OverloadedError)]
    assert sum(isinstance(result, bytes) for result, _ in results) >= 90
    assert sum(delay_s < 0.01 for delay_s in refusal_delays_s) >= 0.75 * len(refusal_delays_s)


def test_sites_get_equal_shares_whatever_their_number_of_users(monkeypatch):
    users = [b"%d" % index if index % 4 else b"single" for index in range(400)]
    sites = ["site-01" if user == b"single" else "site-00" for user in users]
    results = simulate_scans(monkeypatch, [index / 40 for index in range(400)], users=users, sites=sites)
    answered_users = [result for result, _ in results if isinstance(result, bytes)]
    assert 0.4 <= answered_users.count(b"single") / len(answered_users) <= 0.6


@pytest.mark.xfail(reason="the margin is at most 50 ms", raises=KnownIssueError, strict=True)
def test_gateway_without_cpu_at_the_deadline_answers_in_time(indexed_shards):
    async def run_search():
        gateway = Gateway(indexed_shards)
        gateway.scripted_replies["site-03"] = None
        search = asyncio.create_task(gateway.search(timeout_ms=5_000))
        await wait_until(lambda: gateway.list_requests("site-03"))
        # This blocks the event loop, as saturated cores do.
        time.sleep(5)
        return await search

    response = asyncio.run(run_search())
    with detect_known_issue():
        assert response.took_ms <= 5_000


@pytest.mark.xfail(reason="a scan may wait for a quarter of its timeout", raises=KnownIssueError, strict=True)
def test_last_node_of_a_set_serves_a_backlog_that_fits_in_the_timeout(indexed_shards, monkeypatch):
    def submit_behind_backlog(pool, scan, request, expected_s, max_wait_s, *arguments):
        return (
            None if max_wait_s < 15 else submit_scan(pool, scan, request, expected_s, max_wait_s, *arguments)
        )

    async def run_search():
        node = Node(indexed_shards, 2)
        node.peer_failure = UnreachableError("down")
        return await node.start_search(timeout_s=30).future

    submit_scan = ShortScanPool.submit_scan
    monkeypatch.setattr(ShortScanPool, "submit_scan", submit_behind_backlog)
    use_scan_pool(monkeypatch)
    reply = asyncio.run(run_search())
    assert reply.failure in (None, "overloaded")
    with detect_known_issue():
        assert reply.failure is None


class StalledEncoder:
    is_fast = False

    def __init__(self):
        self.texts = []
        self.resume_event = threading.Event()

    def encode_queries(self, texts):
        self.texts += texts
        self.resume_event.wait(60)
        return np.zeros(len(texts), np.float32)


def test_stalled_encoder_ends_searches_at_their_deadline_and_holds_no_shared_thread():
    async def run_scenario():
        encoder, encoding = StalledEncoder(), QueryEncoding()

        def encode_query(text, user, timeout_s):
            return encoding.encode_batch(encoder, [text], False, user, read_clock() + timeout_s)

        stalled = asyncio.gather(*(encode_query("stalled", "flooding", 600) for _ in range(50)))
        await wait_until(lambda: len(encoder.texts) >= CONCURRENT_CALL_COUNT)
        with pytest.raises(DeadlineExceededError):
            await encode_query("expired", "other", 0.05)
        with pytest.raises(OverloadedError):
            await encode_query("refused", "flooding", 0.1)
        await asyncio.wait_for(asyncio.to_thread(time.sleep, 0), 30)
        encoder.resume_event.set()
        await stalled
        assert set(encoder.texts) == {"stalled"}

    asyncio.run(run_scenario())


def test_slow_encoder_gets_short_calls(indexed_shards):
    call_lengths = []

    class SlowEncoder(FakeEncoder):
        is_fast = False

        def encode_queries(self, texts):
            call_lengths.append(sum(map(len, texts)))
            return super().encode_queries(texts)

    async def run_searches():
        gateway = Gateway(indexed_shards)
        gateway.versions.set_encoders({"digest-1": SlowEncoder(1)})
        await asyncio.gather(*(gateway.search("word " * 200) for _ in range(16)))

    asyncio.run(run_searches())
    assert max(call_lengths) <= queries.MAX_BATCHED_QUERY_CHARACTERS
