import random
from dataclasses import dataclass

import pytest

from tenbridge.search.hedging import AttemptKind, Fanout
from tenbridge.search.routing import HedgePolicy, Route, Target

START = 100.0


@dataclass
class FakeLink:
    is_connected: bool = True
    last_receive_time: float = 0.0
    round_trip_s: float = 0.0


class Harness:
    """Nodes a, b and c each host every unit."""

    def __init__(self, unit_count=1, max_hedges=2, **options):
        self.policy = HedgePolicy(max_hedges=max_hedges, min_delay_s=0.01, failover_silence_s=0.3, **options)
        self.pings, self.sent, self.cancelled = [], [], []
        self.targets = {
            name: Target(name, FakeLink(), lambda name=name: self.pings.append(name)) for name in "abc"
        }
        self.routes = [Route(list(self.targets.values()), self.policy, spread=3) for _ in range(unit_count)]

    def start_fanout(self, now=START, query_count=1):
        self.sent, self.cancelled = [], []
        fanout = Fanout(self.routes, self.policy, self, query_count)
        fanout.start(now)
        return fanout

    def send_attempt(self, attempt):
        self.sent.append(attempt)

    def cancel_attempt(self, attempt):
        self.cancelled.append(attempt.target.name)

    def describe_attempts(self):
        return [f"{attempt.target.name}:{attempt.kind.name}" for attempt in self.sent]


def test_units_with_one_target_share_one_attempt():
    harness = Harness(unit_count=8)
    fanout = harness.start_fanout()
    assert [attempt.units for attempt in harness.sent] == [list(range(8))]
    assert fanout.record_success(harness.sent[0], range(8), START + 0.001)
    assert (fanout.pending, fanout.failures, harness.cancelled) == ({}, {}, [])


def test_two_hedges_follow_their_delays_and_losers_are_cancelled():
    harness = Harness()
    harness.targets["a"].link.round_trip_s = 0.005
    fanout = harness.start_fanout()
    first_time = fanout.send_hedges(START + 0.01)
    assert (first_time, len(harness.sent)) == (pytest.approx(START + 0.015), 1)
    second_time = fanout.send_hedges(first_time)
    assert second_time == pytest.approx(START + 0.0225)
    fanout.send_hedges(second_time)
    assert harness.describe_attempts() == ["a:FIRST", "b:HEDGE", "c:HEDGE"]
    assert fanout.record_success(harness.sent[1], [0], START + 0.03)
    assert harness.cancelled == ["a", "c"]


@pytest.mark.parametrize("max_hedges", [0, 1, 2])
def test_max_hedges_is_respected(max_hedges):
    harness = Harness(max_hedges=max_hedges)
    fanout = harness.start_fanout()
    for step in range(1, 10):
        fanout.send_hedges(START + 0.02 * step)
    assert len(harness.sent) == 1 + max_hedges


def test_only_the_stalled_unit_is_hedged():
    harness = Harness(unit_count=3)
    fanout = harness.start_fanout()
    fanout.record_success(harness.sent[0], [0, 2], START + 0.001)
    fanout.send_hedges(START + 0.011)
    assert harness.sent[1].units == [1]


def test_budget_limits_hedges_to_its_ratio():
    harness = Harness(max_hedges=1, budget_depth=5)
    hedge_count = 0
    for index in range(1000):
        fanout = harness.start_fanout(START + index)
        fanout.send_hedges(START + index + 0.02)
        hedge_count += sum(attempt.kind is AttemptKind.HEDGE for attempt in harness.sent)
    assert 100 <= hedge_count <= 105


def test_hedge_costs_one_token_per_query():
    harness = Harness(budget_depth=100)
    fanout = harness.start_fanout(query_count=64)
    for step in range(1, 5):
        fanout.send_hedges(START + 0.02 * step)
    assert harness.describe_attempts() == ["a:FIRST", "b:HEDGE"]


def test_failover_needs_no_budget_and_reports_the_most_specific_reason():
    harness = Harness(max_hedges=0, budget_depth=0)
    fanout = harness.start_fanout()
    for reason in ("unreachable", "version_not_ready", "unreachable"):
        fanout.record_failure(harness.sent[-1], [0], reason, START)
    assert harness.describe_attempts() == ["a:FIRST", "b:FAILOVER", "c:FAILOVER"]
    assert (fanout.pending, fanout.failures) == ({}, {0: "version_not_ready"})


def test_long_silence_fails_over_without_hedges():
    harness = Harness(max_hedges=0)
    fanout = harness.start_fanout()
    fanout.send_hedges(START + 0.31)
    assert harness.describe_attempts() == ["a:FIRST", "b:FAILOVER"]


def test_silent_node_is_avoided_and_pinged_until_it_speaks():
    harness = Harness()
    harness.start_fanout()
    harness.start_fanout(START + 0.05)
    assert (harness.describe_attempts(), harness.pings) == (["b:FIRST"], ["a"])
    harness.targets["a"].link.last_receive_time = START + 0.06
    harness.start_fanout(START + 0.07)
    assert harness.describe_attempts() == ["a:FIRST"]


def test_rotation_spreads_requests_and_skips_disconnected_nodes():
    harness = Harness()
    harness.targets["c"].link.is_connected = False
    assert [harness.routes[0].select_target(START, rotation).name for rotation in range(3)] == ["a", "b", "a"]


def test_deferring_targets_are_retried_together_as_a_last_resort():
    harness = Harness()
    fanout = harness.start_fanout()
    for defer in (True, False, True):
        fanout.record_failure(harness.sent[-1], [0], "incomplete", START, defer)
    assert harness.describe_attempts()[3:] == ["a:RETRY", "c:RETRY"]
    assert fanout.record_success(harness.sent[-1], [0], START)
    assert (fanout.failures, harness.cancelled) == ({}, ["a"])


def test_hedge_delay_follows_the_service_time_but_not_one_stall():
    route = Harness().routes[0]
    route.record_service_time(0.2)
    assert route.allowance_s == 0.01
    for _ in range(200):
        route.record_service_time(0.04)
    assert route.allowance_s == pytest.approx(0.08, rel=0.01)


@pytest.mark.parametrize("seed", range(200))
def test_random_results_settle_every_unit_once_and_leave_no_attempt_open(seed):
    generator = random.Random(seed)
    harness = Harness(unit_count=5)
    for route in harness.routes:
        generator.shuffle(route.targets)
    fanout, now = harness.start_fanout(), START
    requested_units, accepted_units = {}, []
    while fanout.pending:
        for attempt in harness.sent:
            requested_units.setdefault(attempt, list(attempt.units))
        attempt = generator.choice([attempt for attempt in harness.sent if attempt.units])
        unreported = requested_units[attempt]
        units = generator.sample(unreported, generator.randint(1, len(unreported)))
        requested_units[attempt] = [unit for unit in unreported if unit not in units]
        if generator.random() < 0.5:
            defer = attempt.kind is not AttemptKind.RETRY and generator.random() < 0.5
            fanout.record_failure(attempt, units, "incomplete", now, defer)
        elif fanout.record_success(attempt, units, now):
            accepted_units += units
        now += generator.random() * 0.01
        fanout.send_hedges(now)
    assert sorted([*accepted_units, *fanout.failures]) == list(range(5))
    assert not any(attempt.units for attempt in harness.sent)


def test_units_that_are_late_together_are_hedged_only_once_few_remain():
    harness = Harness(unit_count=5, max_late_count=2)
    fanout = harness.start_fanout()
    assert fanout.send_hedges(START + 0.02) > START + 0.02
    assert harness.describe_attempts() == ["a:FIRST"]
    fanout.record_success(harness.sent[0], [0, 1, 2], START + 0.03)
    fanout.send_hedges(START + 0.03)
    assert (harness.describe_attempts()[1:], harness.sent[1].units) == (["b:HEDGE"], [3, 4])


def test_units_that_are_late_together_keep_their_node_until_it_has_been_silent_for_long():
    harness = Harness(unit_count=5, max_late_count=2)
    fanout = harness.start_fanout()
    harness.start_fanout(START + 0.05)
    assert harness.describe_attempts() == ["a:FIRST"]
    harness.sent.clear()
    fanout.send_hedges(START + 0.31)
    assert harness.describe_attempts() == ["b:FAILOVER"]
    harness.start_fanout(START + 0.31)
    assert harness.describe_attempts() == ["b:FIRST"]


def select_names(route, now=START):
    return "".join(route.select_target(now, rotation).name for rotation in range(6))


@pytest.mark.parametrize(("spread", "expected_names"), [(1, "bcbcbc"), (3, "bbccbc")])
def test_peers_share_the_requests_of_a_node_until_it_has_caught_up(spread, expected_names):
    harness = Harness()
    route, target = harness.routes[0], harness.targets["a"]
    route.spread = spread
    target.link.is_connected = False
    select_names(route)
    target.link.is_connected = True
    assert (select_names(route), harness.pings) == (expected_names, ["a"])
    assert (select_names(route, START + 1), harness.pings) == (expected_names, ["a", "a"])
    target.is_catching_up = False
    assert select_names(route)[0] == "a"


def test_node_that_catches_up_ranks_between_brief_and_long_silence():
    harness = Harness()
    route = harness.routes[0]
    harness.targets["a"].is_catching_up = harness.targets["b"].is_catching_up = True
    harness.targets["c"].record_request(START)
    assert route.select_target(START + 0.1, 0).name == "c"
    assert route.select_target(START + 0.4, 0).name == "a"
