"""Twenty gateways with uneven traffic share one queue, whose work is mostly per batch."""

import heapq
import random

import pytest

from tenbridge.errors import OverloadedError
from tenbridge.search.surges import SurgeLimiter

TICK_S = 0.002
WINDOW_S = 0.054
BASE_LATENCY_S = 0.012
BATCH_COST_S = 0.0025
QUERY_COST_S = 0.00025
RATE = 1_000
WEIGHTS = [1 / (rank + 3) for rank in range(20)]


def simulate_gateways(phases, seed):
    """Run (seconds, rate factor, extra latency) phases. Return each second's latencies; None is a refusal."""
    generator, limiters = random.Random(seed), [SurgeLimiter() for _ in WEIGHTS]
    windows, replies, seconds = {}, [], []
    arrival_time = idle_time = 0.0
    for duration_s, rate_factor, extra_latency_s in phases:
        for _ in range(duration_s):
            latencies = []
            for tick in range(round(1 / TICK_S)):
                now = len(seconds) + tick * TICK_S
                if tick % 50 == 0:
                    rate = RATE * rate_factor * (2 if generator.random() < 0.05 else 1)
                while arrival_time <= now:
                    gateway = generator.choices(range(len(WEIGHTS)), WEIGHTS)[0]
                    windows.setdefault(gateway, []).append(arrival_time)
                    arrival_time += generator.expovariate(rate)
                while replies and replies[0][0] <= now:
                    _, gateway, latency_s = heapq.heappop(replies)
                    limiters[gateway].record_latency(latency_s)
                for gateway in [each for each, times in windows.items() if times[0] + WINDOW_S <= now]:
                    admitted_times = []
                    for each in windows.pop(gateway):
                        try:
                            limiters[gateway].admit_query(now)
                            admitted_times.append(each)
                        except OverloadedError:
                            latencies.append(None)
                    if admitted_times:
                        idle_time = max(idle_time, now) + BATCH_COST_S + QUERY_COST_S * len(admitted_times)
                    reply_time = idle_time + BASE_LATENCY_S + extra_latency_s
                    for each in admitted_times:
                        latencies.append(reply_time - each)
                        heapq.heappush(replies, (reply_time, gateway, reply_time - each))
            seconds.append(latencies)
    return seconds


def count_timely_answers(seconds):
    return sum(each is not None and each <= 0.1 for latencies in seconds for each in latencies)


@pytest.mark.parametrize("seed", range(3))
def test_twice_the_peak_rate_keeps_timely_goodput_and_recovers(seed):
    seconds = simulate_gateways([(10, 1, 0), (10, 2, 0), (10, 1, 0)], seed)
    assert None in seconds[11]
    assert count_timely_answers(seconds[10:20]) >= 0.8 * count_timely_answers(seconds[:10])
    assert not any(None in latencies for latencies in seconds[:10] + seconds[24:])


@pytest.mark.parametrize("seed", range(3))
def test_slow_sites_at_the_normal_rate_shed_almost_nothing(seed):
    seconds = simulate_gateways([(10, 1, 0), (2, 1, 0.2), (10, 1, 0)] * 4, seed)
    assert sum(latencies.count(None) for latencies in seconds) <= 0.001 * sum(map(len, seconds))


def test_a_rise_that_makes_no_search_late_sheds_nothing():
    seconds = simulate_gateways([(10, 0.2, 0), (10, 0.8, 0)], seed=0)
    assert not any(None in latencies for latencies in seconds)


def test_a_consortium_that_is_always_late_sheds_nothing():
    seconds = simulate_gateways([(10, 0.4, 0.1), (10, 0.8, 0.1)], seed=0)
    assert not any(None in latencies for latencies in seconds)
