"""The budget in simulated time, on an event loop that searches and background work share."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from tenbridge import background_budget
from tenbridge.background_budget import MAX_LOOP_SHARE, MAX_TIMEOUT_SHARE, MIN_BYTES_PER_S, BackgroundBudget

STEP_BYTES = 250_000
UNPACED_BYTES_PER_S = 100e6
SEARCH_INTERVAL_S = 0.02


class SimulatedNode:
    """`draw_search_time` returns a search's time on the event loop. None means no searches."""

    def __init__(self, monkeypatch):
        self.now = self.busy_s = self._next_search_time = 0.0
        self.draw_search_time = None
        self.rates = []
        monkeypatch.setattr(background_budget, "read_clock", lambda: self.now)
        monkeypatch.setattr(background_budget, "read_runnable_seconds", lambda: self.busy_s)
        monkeypatch.setattr(
            background_budget, "asyncio", SimpleNamespace(sleep=self.advance_clock, Lock=asyncio.Lock)
        )
        self.budget = BackgroundBudget()

    async def advance_clock(self, duration_s):
        end_time = self.now + duration_s
        while self._next_search_time <= end_time:
            self.now = self._next_search_time
            self._next_search_time += SEARCH_INTERVAL_S
            if self.draw_search_time is not None:
                self.busy_s += self.draw_search_time()
                self.budget.record_search()
        self.now = end_time

    def measure_task_rate(self, total_bytes, seconds_per_byte=5e-9, timeout_s=20_000):
        async def run_steps():
            pacer = self.budget.create_pacer(timeout_s)
            for _ in range(int(total_bytes / STEP_BYTES)):
                await pacer.pace_step(STEP_BYTES, STEP_BYTES / total_bytes)
                await self.advance_clock(STEP_BYTES / UNPACED_BYTES_PER_S)
                self.busy_s += STEP_BYTES * seconds_per_byte
                self.rates.append(self.budget.bytes_per_s)

        start_time = self.now
        asyncio.run(run_steps())
        return total_bytes / (self.now - start_time)

    def start_searches(self, loop_share):
        self.draw_search_time = None if loop_share is None else lambda: loop_share * SEARCH_INTERVAL_S
        asyncio.run(self.advance_clock(10))


@pytest.fixture
def node(monkeypatch):
    return SimulatedNode(monkeypatch)


def test_node_builds_at_full_speed_once_searches_stop(node):
    node.start_searches(0.9)
    node.start_searches(None)
    assert node.measure_task_rate(1e9) > 0.9 * UNPACED_BYTES_PER_S


@pytest.mark.parametrize("search_share", [0.01, 0.1])
@pytest.mark.parametrize("seconds_per_byte", [2.5e-9, 5e-9, 10e-9])
def test_task_takes_what_searches_leave_of_the_loop_share(node, search_share, seconds_per_byte):
    node.start_searches(search_share)
    expected_rate = (MAX_LOOP_SHARE - search_share) / seconds_per_byte
    assert 0.85 * expected_rate < node.measure_task_rate(4e9, seconds_per_byte) < 1.02 * expected_rate
    assert max(node.rates) < 1.1 * expected_rate


@pytest.mark.parametrize("seed", range(5))
def test_uneven_searches_and_pauses_do_not_throttle_a_build(node, seed):
    generator = random.Random(seed)
    node.draw_search_time = lambda: generator.expovariate(1_000) + 0.2 * (generator.random() < 0.001)
    assert node.measure_task_rate(4e9) > 0.9 * (MAX_LOOP_SHARE - 0.05) / 5e-9


@pytest.mark.parametrize("seed", range(5))
def test_frequent_pauses_do_not_hold_a_build_at_the_minimum_rate(node, seed):
    generator = random.Random(seed)
    node.draw_search_time = lambda: generator.expovariate(1_000) + 0.2 * (generator.random() < 0.01)
    # The searches take 5% of the time, and the pauses 10%, but a pause lowers the rate only briefly.
    assert node.measure_task_rate(4e9) > 0.2 * UNPACED_BYTES_PER_S


@pytest.mark.parametrize("seed", range(5))
def test_noise_that_varies_from_second_to_second_does_not_throttle_a_build(node, seed):
    generator = random.Random(seed)
    mean_times = [generator.uniform(0.0002, 0.0018) for _ in range(10_000)]
    node.draw_search_time = lambda: generator.expovariate(1 / mean_times[int(node.now)])
    assert node.measure_task_rate(4e9) > 0.25 * UNPACED_BYTES_PER_S


def test_task_keeps_the_minimum_rate_beside_searches_that_fill_the_loop(node):
    node.start_searches(0.9)
    assert node.measure_task_rate(80e6) == pytest.approx(MIN_BYTES_PER_S, 0.1)


def test_build_recovers_once_the_searches_become_cheaper(node):
    node.start_searches(0.9)
    node.draw_search_time = lambda: SEARCH_INTERVAL_S * (0.9 if node.now < 20 else 0.01)
    assert node.measure_task_rate(4e9) > 0.8 * MAX_LOOP_SHARE / 5e-9


def test_timeout_sets_the_minimum_rate_and_leaves_no_debt(node):
    node.start_searches(0.9)
    required_rate = 1e9 / (400 * MAX_TIMEOUT_SHARE)
    assert 0 <= node.measure_task_rate(1e9, timeout_s=400) - required_rate < MIN_BYTES_PER_S
    assert node.measure_task_rate(80e6) == pytest.approx(MIN_BYTES_PER_S, 0.1)


def test_task_under_searches_starts_at_the_minimum_rate(node):
    node.start_searches(0.0)
    assert node.budget.bytes_per_s == MIN_BYTES_PER_S
