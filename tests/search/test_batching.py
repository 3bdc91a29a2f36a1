import asyncio

import pytest

from tenbridge.clock import read_clock
from tenbridge.gateway.search.batching import (
    BASE_INTERVAL_S,
    BURST_BATCH_COUNT,
    MAX_BATCH_HITS,
    MAX_QUEUE_INTERVAL_S,
    QUEUE_DELAY_WINDOW_S,
    SEND_TIME_FACTOR,
    SUSTAINED_SEND_TIME_FACTOR,
    Batcher,
)
from tenbridge.gateway.search.queries import Query
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.search import MAX_BATCH_QUERIES


class Recorder:
    def __init__(self, send_time_s=0.0, sample_count=400):
        self.batches = []
        self._batcher = Batcher(lambda queries: self.batches.append([each.request.query for each in queries]))
        for _ in range(sample_count):
            self._batcher.record_send_time(send_time_s)

    def add_query(self, text, timeout_ms=300_000, **options):
        now = read_clock()
        self._batcher.add_query(Query(SearchRequest(text, timeout_ms=timeout_ms, **options), None, now), now)


@pytest.mark.parametrize(("read_delay_s", "expected_batches"), [(0, [["a"], ["b"]]), (30, [["a", "b"]])])
def test_requests_that_one_long_turn_has_delayed_share_a_batch(read_delay_s, expected_batches):
    async def add_queries():
        recorder, now = Recorder(), read_clock()
        query = Query(SearchRequest("a", timeout_ms=300_000), None, now - 30)
        query.read_time += read_delay_s
        recorder._batcher.add_query(query, now)
        recorder.add_query("b")
        await asyncio.sleep(0)
        return recorder.batches

    assert asyncio.run(add_queries()) == expected_batches


def test_query_waits_only_after_another_batch_and_not_beyond_its_share_of_the_timeout():
    async def add_queries():
        recorder = Recorder(send_time_s=1_000)
        for text in "abc":
            recorder.add_query(text)
            await asyncio.sleep(0)
        assert recorder.batches == [["a"]]
        recorder.add_query("urgent", timeout_ms=45)
        await asyncio.sleep(0.005)
        assert sorted(recorder.batches[1:]) == [["b", "c"], ["urgent"]]

    asyncio.run(add_queries())


def test_wait_below_the_timer_resolution_is_skipped():
    async def add_queries():
        recorder = Recorder(send_time_s=1_000)
        for text in "ab":
            recorder.add_query(text, timeout_ms=10)
            await asyncio.sleep(0)
        assert recorder.batches == [["a"], ["b"]]

    asyncio.run(add_queries())


def test_interval_follows_the_send_time_but_not_one_outlier():
    batcher = Recorder(send_time_s=0.002)._batcher
    expected_s = BASE_INTERVAL_S + SEND_TIME_FACTOR * 0.002
    assert batcher.compute_interval() == pytest.approx(expected_s)
    batcher.record_send_time(1.0)
    assert batcher.compute_interval() < 1.1 * expected_s


def flush_when_due(batcher, now, count):
    gaps = []
    for _ in range(count):
        batcher.record_flush(now)
        gaps.append(batcher.compute_next_time() - now)
        now += gaps[-1]
    return now, gaps


@pytest.mark.parametrize("send_time_s", [0.001, 0.002, 0.01])
def test_only_a_burst_of_batches_has_the_short_interval(send_time_s):
    batcher, now = Recorder(send_time_s)._batcher, 0.0
    for _ in range(2):
        now, gaps = flush_when_due(batcher, now + 1, 50)
        assert gaps[: BURST_BATCH_COUNT - 1] == pytest.approx([batcher.compute_interval()] * 2)
        assert gaps[10:] == pytest.approx([SUSTAINED_SEND_TIME_FACTOR * send_time_s] * 40)


def test_cheap_batches_keep_the_short_interval():
    batcher = Recorder(send_time_s=0.0002)._batcher
    assert flush_when_due(batcher, 0.0, 50)[1] == pytest.approx([batcher.compute_interval()] * 50)


def test_forced_batches_delay_the_next_one_by_one_interval_at_most():
    batcher = Recorder(send_time_s=0.002)._batcher
    for _ in range(1_000):
        batcher.record_flush(0.0)
    assert batcher.compute_next_time() == pytest.approx(SUSTAINED_SEND_TIME_FACTOR * 0.002)


def test_one_pause_does_not_lengthen_the_interval():
    batcher = Batcher(print)
    for index in range(103):
        batcher.record_queue_delay(0.2 * (index >= 100), index * BASE_INTERVAL_S)
    assert batcher.compute_interval() == BASE_INTERVAL_S


@pytest.mark.parametrize("batch_rate", [10, 50, 250])
def test_queueing_lengthens_the_interval_promptly_and_boundedly_at_any_rate(batch_rate):
    batcher, now = Batcher(print), 0.0

    def record_delays(queue_delay_s, duration_s):
        nonlocal now
        for _ in range(round(duration_s * batch_rate)):
            now += 1 / batch_rate
            batcher.record_queue_delay(queue_delay_s, now)
        return batcher.compute_interval()

    assert record_delays(0.0, 1.0) == BASE_INTERVAL_S
    assert record_delays(1_000, QUEUE_DELAY_WINDOW_S) > MAX_QUEUE_INTERVAL_S / 2
    assert record_delays(1_000, 60.0) == pytest.approx(MAX_QUEUE_INTERVAL_S)
    assert record_delays(0.0, 3 * QUEUE_DELAY_WINDOW_S) == BASE_INTERVAL_S


def test_batches_are_bounded_and_costly_queries_share_none():
    async def count_batch_sizes(query_count, **options):
        recorder = Recorder()
        for _ in range(query_count):
            recorder.add_query("text", **options)
        await asyncio.sleep(0)
        return list(map(len, recorder.batches))

    assert asyncio.run(count_batch_sizes(MAX_BATCH_QUERIES + 1, k=1)) == [MAX_BATCH_QUERIES, 1]
    assert asyncio.run(count_batch_sizes(11, k=MAX_BATCH_HITS // 10)) == [10, 1]
    assert asyncio.run(count_batch_sizes(2, terms=["word"])) == [2]
    for options in ({"k": 1_000}, {"terms": ["two words"]}, {"group_by": "case_id"}):
        assert asyncio.run(count_batch_sizes(2, **options)) == [1, 1]
