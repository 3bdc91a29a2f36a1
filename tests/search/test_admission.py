import asyncio
from collections import deque

from tenbridge.errors import OverloadedError
from tenbridge.protocol.search import MAX_BATCH_QUERIES
from tenbridge.search.admission import AdmissionController
from tenbridge.search.batching import MAX_BATCH_HITS, Batcher, compute_window_limit


def simulate_queue(phases):
    """Run (seconds, arrivals per tick, departures per tick) phases in 10 ms ticks.

    Return each second's refusal count and delays.
    """
    controller, queue, seconds = AdmissionController(), deque(), []
    for duration_s, arrival_count, capacity in phases:
        for _ in range(duration_s):
            refusal_count, delays = 0, []
            for tick in range(100):
                now = 1000 + len(seconds) + tick / 100
                for _ in range(min(capacity, len(queue))):
                    delays.append(now - queue.popleft())
                    controller.record_delay(delays[-1])
                    controller.release_query()
                for _ in range(arrival_count):
                    try:
                        controller.admit_query(now)
                        queue.append(now)
                    except OverloadedError:
                        refusal_count += 1
            seconds.append((refusal_count, delays))
    return seconds


def test_overload_is_shed_at_full_goodput_and_recovery_is_unaided():
    seconds = simulate_queue([(2, 8, 10), (8, 20, 10), (3, 8, 10)])
    assert [refusal_count for refusal_count, _ in seconds[:2] + seconds[11:]] == [0] * 4
    for refusal_count, delays in seconds[6:10]:
        assert refusal_count > 800
        assert len(delays) == 1000
        assert max(delays) < 0.25


def test_a_stall_sheds_nothing():
    seconds = simulate_queue([(2, 2, 50), (1, 2, 0), (2, 2, 50)])
    assert not any(refusal_count for refusal_count, _ in seconds)


def test_batcher_waits_only_under_concurrency():
    async def run():
        batches = []
        batcher = Batcher(batches.append)
        batcher.window_s = 100.0
        for item in "ab":
            batcher.add_item(item, 10, is_concurrent=False)
            await asyncio.sleep(0)
        batcher.add_item("c", 10, is_concurrent=True)
        await asyncio.sleep(0)
        assert batches == [["a"], ["b"]]
        batcher.add_item("d", MAX_BATCH_HITS, is_concurrent=True)
        for index in range(MAX_BATCH_QUERIES):
            batcher.add_item(index, 1, is_concurrent=True)
        assert batches[2:] == [["c", "d"], list(range(MAX_BATCH_QUERIES))]

    asyncio.run(run())


def test_window_follows_the_latency_up_to_its_limit():
    batcher = Batcher(print)
    windows_s = []
    for latency_s in (0.004, 5.0, 0.001):
        for _ in range(200):
            batcher.record_latency(latency_s, window_limit_s=0.02)
        windows_s.append(round(batcher.window_s, 4))
    assert windows_s == [0.005, 0.02, 0]


def test_window_limit_grows_with_sites_and_shrinks_with_distance():
    cases = [(1, 0), (10, 0), (40, 0), (40, 0.03), (40, 0.2)]
    assert [round(compute_window_limit(*case), 4) for case in cases] == [0.003, 0.0135, 0.054, 0.009, 0.003]


def test_window_limit_grows_with_the_latency_of_slow_sites():
    cases = [(1, 0, 0.01), (1, 0.002, 0.05), (40, 0.03, 0.01), (40, 0.03, 0.05)]
    assert [round(compute_window_limit(*case), 4) for case in cases] == [0.01, 0.024, 0.01, 0.012]
