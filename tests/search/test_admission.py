from collections import deque

import pytest

from tenbridge.errors import OverloadedError
from tenbridge.gateway.search.admission import MIN_BURST_LIMIT, AdmissionController


def simulate_queue(phases, round_trip_s):
    """Run (seconds, arrivals per tick, departures per tick) phases in 10 ms ticks.

    Return each second's refusal count and queueing delays.
    """
    controller, queue, replies, seconds = AdmissionController(0.05, 4_096), deque(), deque(), []
    for duration_s, arrival_count, capacity in phases:
        for _ in range(duration_s):
            refusal_count, delays = 0, []
            for tick in range(100):
                now = 1000 + len(seconds) + tick / 100
                for _ in range(min(capacity, len(queue))):
                    replies.append((now + round_trip_s, now - queue[0], queue.popleft()))
                while replies and replies[0][0] <= now:
                    _, delay_s, admission_time = replies.popleft()
                    delays.append(delay_s)
                    controller.record_batch(1, delays[-1], delays[-1] + round_trip_s, now)
                    controller.release_query(admission_time, now)
                for _ in range(arrival_count):
                    try:
                        controller.admit_query(now)
                        queue.append(now)
                    except OverloadedError:
                        refusal_count += 1
            seconds.append((refusal_count, delays))
    return seconds


@pytest.mark.parametrize("round_trip_s", [0, 0.035, 0.205])
def test_overload_is_shed_at_full_goodput_and_recovery_is_unaided(round_trip_s):
    seconds = simulate_queue([(2, 8, 10), (8, 20, 10), (3, 8, 10)], round_trip_s)
    assert [refusal_count for refusal_count, _ in seconds[:2] + seconds[11:]] == [0] * 4
    for refusal_count, delays in seconds[6:10]:
        assert refusal_count > 800
        assert len(delays) == pytest.approx(1000, rel=0.02)
        assert max(delays) < 0.25


def test_a_stall_sheds_nothing():
    seconds = simulate_queue([(2, 2, 50), (1, 2, 0), (2, 2, 50)], 0)
    assert not any(refusal_count for refusal_count, _ in seconds)


@pytest.mark.parametrize(("round_trip_s", "arrival_count"), [(0.035, 45), (0.5, 9)])
def test_a_step_within_capacity_sheds_nothing_at_any_latency(round_trip_s, arrival_count):
    seconds = simulate_queue([(3, 1, 50), (3, arrival_count, 50)], round_trip_s)
    assert not any(refusal_count for refusal_count, _ in seconds)


def test_a_burst_is_bounded_before_any_batch_has_shown_its_queue():
    controller = AdmissionController(0.05, 4_096)
    for _ in range(MIN_BURST_LIMIT):
        controller.admit_query(0)
    with pytest.raises(OverloadedError):
        controller.admit_query(0.1)
