"""A gateway starts few searches per turn of its event loop, and ends them in time when that loop lags."""

import asyncio
from contextlib import nullcontext
from itertools import groupby
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge.clock import read_clock
from tenbridge.errors import DeadlineExceededError, OverloadedError
from tenbridge.gateway.search import engine, scatter
from tenbridge.gateway.search.responses import ResponseBudget
from tenbridge.gateway.search.turns import SEARCHES_PER_TURN, TurnQueue
from tenbridge.limits import MAX_FILTER_FIELDS, MAX_FILTER_VALUES
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.terms import filters
from tests.search.test_engine import Gateway
from tests.support.async_waiting import wait_until


async def list_start_turns(requests, cpu_time_s=0):
    """Return the user and the turn of each (user, cost) pair, in the order of their starts."""
    turns, starts, turn_index = TurnQueue(), [], 0

    async def start_request(user, cost):
        await turns.wait_for_turn(user, cost, 60)
        turns.charge_time(cpu_time_s)
        starts.append((user, turn_index))

    results = asyncio.gather(*(start_request(*request) for request in requests))
    while not results.done():
        await asyncio.sleep(0)
        turn_index += 1
    return starts


@pytest.mark.parametrize(("cost", "expected_count"), [(1, SEARCHES_PER_TURN), (64, 1)])
def test_burst_starts_in_small_groups(cost, expected_count):
    starts = asyncio.run(list_start_turns([(b"user", cost)] * 10 * SEARCHES_PER_TURN))
    assert {len(list(group)) for _, group in groupby(starts)} == {expected_count}


def test_large_request_uses_up_several_turns():
    starts = asyncio.run(list_start_turns([(b"user", 4 * SEARCHES_PER_TURN)] * 4))
    assert starts[3][1] - starts[2][1] == 4


@pytest.mark.parametrize(
    ("age_s", "is_congested", "error_type"),
    [(10, True, None), (25, True, OverloadedError), (40, False, None), (70, False, DeadlineExceededError)],
)
def test_search_that_lost_a_third_of_its_time_to_congestion_is_not_sent(
    indexed_shards, age_s, is_congested, error_type
):
    async def run_search():
        gateway, now = Gateway(indexed_shards), read_clock()
        if is_congested:
            gateway.engine.turns.congestion_time = now
        request, origin = SearchRequest("q", timeout_ms=60_000), QueryOrigin(b"", b"", None)
        with pytest.raises(error_type) if error_type else nullcontext():
            await gateway.engine.search(request, origin, now - age_s, ResponseBudget())
        assert bool(gateway.list_requests("site-01")) == (error_type is None)

    asyncio.run(run_search())


@pytest.mark.parametrize(("pause_s", "error_type"), [(40, None), (70, OverloadedError)])
def test_pause_before_the_read_refuses_only_a_search_without_time_left(indexed_shards, pause_s, error_type):
    async def run_search():
        engine, now = Gateway(indexed_shards).engine, read_clock()
        engine.turns.congestion_time = now
        request, origin = SearchRequest("q", timeout_ms=60_000), QueryOrigin(b"", b"", None)
        with pytest.raises(error_type) if error_type else nullcontext():
            await engine.search(request, origin, now - pause_s, ResponseBudget(), read_delay_s=pause_s)

    asyncio.run(run_search())


@pytest.mark.parametrize(("input_wait_s", "error_type"), [(25, None), (1, OverloadedError)])
def test_wait_for_the_body_is_no_congestion(indexed_shards, input_wait_s, error_type):
    async def run_search():
        engine, now = Gateway(indexed_shards).engine, read_clock()
        engine.turns.congestion_time = now
        request, origin = SearchRequest("q", timeout_ms=60_000), QueryOrigin(b"", b"", None)
        with pytest.raises(error_type) if error_type else nullcontext():
            await engine.search(request, origin, now - 25, ResponseBudget(), input_wait_s=input_wait_s)

    asyncio.run(run_search())


def test_wait_for_min_version_is_no_congestion(indexed_shards, monkeypatch):
    async def run_search():
        gateway = Gateway(indexed_shards)
        search = asyncio.create_task(gateway.search(min_version=2, timeout_ms=60_000))
        await wait_until(lambda: gateway.list_requests("site-01"))
        monkeypatch.setattr(engine, "read_clock", lambda: read_clock() + 25)
        gateway.engine.turns.congestion_time = read_clock() + 25
        gateway.site_versions.update({"site-01": 2, "site-02": 2, "site-03": 2})
        assert (await search).model_version == 2

    asyncio.run(run_search())


def test_plain_search_gets_several_turns_between_two_slow_filters(indexed_shards, monkeypatch):
    class RecordingQuery(engine.Query):
        def __init__(self, request, *arguments):
            super().__init__(request, *arguments)
            filter_flags.append(bool(request.filter))

    async def run_searches():
        gateway = Gateway(indexed_shards)
        tasks = [asyncio.create_task(gateway.search(filter={"name": "x" * 2_000})) for _ in range(20)]
        tasks.append(asyncio.create_task(gateway.search()))
        for _ in range(8):
            await asyncio.sleep(0)
        assert filter_flags == [True, False]
        await wait_until(lambda: len(filter_flags) == len(tasks))
        for task in tasks:
            task.cancel()

    filter_flags = []
    monkeypatch.setattr(engine, "Query", RecordingQuery)
    monkeypatch.setattr(engine, "time", SimpleNamespace(thread_time=lambda: 0.03 * sum(filter_flags)))
    asyncio.run(run_searches())


@pytest.mark.parametrize(("cpu_time_s", "expected_turn_count"), [(0.001, 1), (0.005, 3), (60, 9)])
def test_slow_request_uses_up_a_bounded_number_of_further_turns(cpu_time_s, expected_turn_count):
    starts = asyncio.run(list_start_turns([(b"user", SEARCHES_PER_TURN)] * 4, cpu_time_s))
    assert starts[3][1] - starts[2][1] == expected_turn_count


@pytest.mark.xfail(reason="a filter is encoded in one turn", raises=AssertionError, strict=True)
def test_largest_filter_is_encoded_in_several_turns(indexed_shards, monkeypatch):
    async def run_search():
        conditions = {f"field_{index}": ["Müller"] * MAX_FILTER_VALUES for index in range(MAX_FILTER_FIELDS)}
        search = asyncio.create_task(Gateway(indexed_shards).search(filter=conditions))
        while not (encode_values.called or search.done()):
            await asyncio.sleep(0)
        search.cancel()
        assert 0 < encode_values.call_count < MAX_FILTER_FIELDS

    monkeypatch.setattr(filters, "_encode_values", encode_values := Mock(wraps=filters._encode_values))
    asyncio.run(run_search())


def test_other_user_does_not_wait_for_a_burst():
    starts = asyncio.run(list_start_turns([(b"flooding", 1)] * 1_000 + [(b"other", 1)]))
    assert [user for user, _ in starts].index(b"other") == SEARCHES_PER_TURN + 1


def test_long_queue_refuses_only_its_user_and_cancelled_requests_leave_it():
    async def run_scenario():
        turns = TurnQueue()
        tasks = [asyncio.create_task(turns.wait_for_turn(b"flooding", 64, 60)) for _ in range(100)]
        await asyncio.sleep(0)
        with pytest.raises(OverloadedError):
            turns.check_capacity(b"flooding", 0.25)
        turns.check_capacity(b"other", 0.25)
        with pytest.raises(OverloadedError):
            await turns.wait_for_turn(b"flooding", 1, 0)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        turns.check_capacity(b"flooding", 0)

    asyncio.run(run_scenario())


def test_announced_requests_count_for_two_turns():
    async def run_scenario():
        turns = TurnQueue()
        for _ in range(1_000):
            turns.announce_request(b"user")
        for _ in range(2):
            with pytest.raises(OverloadedError):
                turns.check_capacity(b"user", 0.25)
            await asyncio.sleep(0)
        turns.check_capacity(b"user", 0)

    asyncio.run(run_scenario())


@pytest.mark.parametrize(
    ("silent_site", "min_coverage", "lag_s", "ends_early"),
    [
        ("site-03", None, 50, True),
        ("site-03", None, 0, False),
        ("site-03", 1.0, 50, False),
        ("site-00", None, 50, False),
    ],
)
def test_lagging_gateway_gives_up_early_only_on_a_foreign_site_that_it_does_not_need(
    indexed_shards, monkeypatch, silent_site, min_coverage, lag_s, ends_early
):
    scatters, send_requests = [], scatter.Scatter.send_requests
    monkeypatch.setattr(
        scatter.Scatter, "send_requests", lambda *call: scatters.append(call[0]) or send_requests(*call)
    )

    async def run_search():
        gateway = Gateway(indexed_shards)
        gateway.scripted_replies[silent_site] = None
        search = asyncio.create_task(gateway.search(timeout_ms=300_000, min_coverage=min_coverage))
        await wait_until(lambda: scatters and len(scatters[0].first_calls | scatters[0].pending) == 1)
        scatters[0].timer_lag_s = lag_s
        assert not scatters[0].is_out_of_time(scatters[0].deadline - 151)
        assert scatters[0].is_out_of_time(scatters[0].deadline - 120) == ends_early
        search.cancel()

    asyncio.run(run_search())
