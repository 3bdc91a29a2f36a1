"""The budget in simulated time, with searches whose queueing delay depends on the background rate."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from tenbridge import background_budget
from tenbridge.background_budget import MAX_TIMEOUT_SHARE, BackgroundBudget

STEP_BYTES = 250_000
UNPACED_BYTES_PER_S = 100e6
SEARCH_INTERVAL_S = 0.02


class SimulatedNode:
    """`compute_delay` maps the background rate to a search's queueing delay. None means no searches."""

    def __init__(self, monkeypatch):
        self.now = self._next_search_time = self._bytes_per_s = 0.0
        self.compute_delay = None
        monkeypatch.setattr(background_budget, "read_clock", lambda: self.now)
        monkeypatch.setattr(
            background_budget, "asyncio", SimpleNamespace(sleep=self.advance_clock, Lock=asyncio.Lock)
        )
        self.budget = BackgroundBudget()

    async def advance_clock(self, duration_s):
        end_time = self.now + duration_s
        while self._next_search_time <= end_time:
            self.now = self._next_search_time
            self._next_search_time += SEARCH_INTERVAL_S
            if self.compute_delay is not None:
                self.budget.record_queue_delay(self.compute_delay(self._bytes_per_s))
        self.now = end_time

    def measure_task_rate(self, total_bytes, timeout_s=20_000):
        async def run_steps():
            pacer = self.budget.create_pacer(timeout_s)
            for _ in range(int(total_bytes / STEP_BYTES)):
                step_start_time = self.now
                await pacer.pace_step(STEP_BYTES, STEP_BYTES / total_bytes)
                await self.advance_clock(STEP_BYTES / UNPACED_BYTES_PER_S)
                self._bytes_per_s = STEP_BYTES / (self.now - step_start_time)

        start_time = self.now
        asyncio.run(run_steps())
        self._bytes_per_s = 0.0
        return total_bytes / (self.now - start_time)

    def start_searches(self, compute_delay):
        self.compute_delay = compute_delay
        asyncio.run(self.advance_clock(10))


@pytest.fixture
def node(monkeypatch):
    return SimulatedNode(monkeypatch)


def test_node_builds_at_full_speed_once_searches_stop(node):
    node.start_searches(lambda rate: rate * 1e-6)
    node.start_searches(None)
    assert node.measure_task_rate(1e9) > 0.9 * UNPACED_BYTES_PER_S


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("mean_noise_s", [0.001, 0.003, 0.01])
def test_timer_noise_and_pauses_do_not_throttle_a_build(node, mean_noise_s, seed):
    generator = random.Random(seed)
    node.start_searches(lambda _: generator.expovariate(1 / mean_noise_s) + 0.2 * (generator.random() < 0.01))
    assert node.measure_task_rate(4e9) > 0.4 * UNPACED_BYTES_PER_S


@pytest.mark.parametrize("harmless_rate", [15e6, 30e6])
def test_rate_settles_where_the_build_starts_to_delay_searches(node, harmless_rate):
    generator = random.Random(0)
    node.start_searches(lambda rate: generator.expovariate(500) + 0.01 * max(rate / harmless_rate - 1, 0))
    assert 0.5 * harmless_rate < node.measure_task_rate(2e9) < 1.1 * harmless_rate


def test_build_recovers_from_a_lasting_rise_of_unrelated_delay(node):
    node.start_searches(lambda _: 0.005 * (node.now > 20))
    assert node.measure_task_rate(4e9) > 0.5 * UNPACED_BYTES_PER_S


def test_timeout_sets_the_minimum_rate_and_leaves_no_debt(node):
    node.start_searches(lambda _: 2.0 ** min(node.now, 1_000))
    required_rate = 1e9 / (400 * MAX_TIMEOUT_SHARE)
    assert 0 <= node.measure_task_rate(1e9, timeout_s=400) - required_rate < background_budget.MIN_BYTES_PER_S
    assert node.measure_task_rate(80e6) == pytest.approx(background_budget.MIN_BYTES_PER_S, 0.1)


def test_task_under_searches_starts_at_the_minimum_rate(node):
    node.start_searches(lambda _: 0.0)
    assert node.budget.bytes_per_s == background_budget.MIN_BYTES_PER_S


@pytest.mark.parametrize("seed", range(5))
def test_noise_that_varies_from_second_to_second_does_not_throttle_a_build(node, seed):
    generator = random.Random(seed)
    mean_delays = [generator.uniform(0.0005, 0.005) for _ in range(10_000)]
    node.start_searches(lambda _: generator.expovariate(1 / mean_delays[int(node.now)]))
    assert node.measure_task_rate(4e9) > 0.25 * UNPACED_BYTES_PER_S


def test_pause_just_before_a_build_does_not_raise_the_baseline(node):
    node.start_searches(lambda rate: 0.2 if 9 < node.now < 9.8 else 0.01 * max(rate / 20e6 - 1, 0))
    assert node.measure_task_rate(2e9) < 22e6
