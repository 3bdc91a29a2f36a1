import asyncio

from tenbridge.clock import read_clock
from tenbridge.gateway.search.batching import BASE_INTERVAL_S, MAX_BATCH_HITS, QUEUE_DELAY_FACTOR, Batcher
from tenbridge.gateway.search.queries import Query
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.search import MAX_BATCH_QUERIES


class Recorder:
    def __init__(self, queue_delay_s=0.0, sample_count=200):
        self.batches = []
        self._batcher = Batcher(lambda queries: self.batches.append([each.request.query for each in queries]))
        for _ in range(sample_count):
            self._batcher.record_queue_delay(queue_delay_s)

    def add_query(self, text, timeout_ms=300_000, **options):
        now = read_clock()
        self._batcher.add_query(Query(SearchRequest(text, timeout_ms=timeout_ms, **options), None, now), now)


def test_query_waits_only_after_another_batch_and_not_beyond_its_share_of_the_timeout():
    async def add_queries():
        recorder = Recorder(queue_delay_s=1_000)
        for text in "abc":
            recorder.add_query(text)
            await asyncio.sleep(0)
        assert recorder.batches == [["a"]]
        recorder.add_query("urgent", timeout_ms=45)
        await asyncio.sleep(0.005)
        assert sorted(recorder.batches[1:]) == [["b", "c"], ["urgent"]]

    asyncio.run(add_queries())


def test_one_pause_does_not_lengthen_the_interval():
    batcher = Recorder(queue_delay_s=0.2, sample_count=3)._batcher
    assert QUEUE_DELAY_FACTOR * batcher._queue_delay_s < BASE_INTERVAL_S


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
