import random
from dataclasses import dataclass

import pytest

from tenbridge.fanout.routing import (
    HEDGE_BUDGET_RATIO,
    MAX_RETURN_BACKOFF,
    REMOTE_COST_EXPONENT,
    BatchCostMeter,
    HedgePolicy,
    Route,
    Target,
)
from tenbridge.fanout.state import AttemptKind, Fanout, Subrequest

START = 100.0


@dataclass
class FakeLink:
    is_connected: bool = True
    last_receive_time: float = 0.0
    round_trip_s: float = 0.0


class Harness:
    """One route over nodes a, b and c."""

    def __init__(self, max_hedges=2, max_saved_hedges=256):
        self.pings, self.sent, self.cancelled = [], [], []
        self.targets = {
            name: Target(name, FakeLink(), lambda name=name: self.pings.append(name)) for name in "abc"
        }
        policy = HedgePolicy(max_hedges, 0.01, 0.3, max_saved_hedges)
        self.route = Route([self.targets[name] for name in "cab"], policy)

    def start_fanout(self, now=START, rotates=False):
        self.sent, self.cancelled = [], []
        if not rotates:
            self.route.request_count = 0
        self.subrequest = Subrequest(frozenset(range(5)), self.route)
        fanout = Fanout([self.subrequest])
        fanout.send_attempt = self.send_attempt
        fanout.send_first_attempts(now)
        return fanout

    def send_attempt(self, attempt):
        self.sent.append(attempt)
        return lambda: self.cancelled.append(attempt)

    def describe_attempts(self):
        return [f"{attempt.target.name}:{attempt.kind.name}" for attempt in self.sent]

    def list_cancelled_names(self):
        return sorted(attempt.target.name for attempt in self.cancelled)

    def serve_requests(self, count, results):
        """`results` has a latency or a failure for some nodes. Return the names of the nodes asked first."""
        names = []
        for _ in range(count):
            fanout = self.start_fanout(rotates=True)
            names.append(self.sent[0].target.name)
            if isinstance(result := results.get(names[-1], 0.0), str):
                fanout.record_failure(self.sent[0], result, START)
            else:
                fanout.record_success(self.sent[0], START + result)
        return "".join(names)

    def select_names(self, now=START, count=6):
        names = []
        for self.route.request_count in range(1, count + 1):
            names.append(self.route.select_target(now).name)
        return "".join(names)


def test_two_hedges_follow_their_delays_and_losers_are_cancelled():
    harness = Harness()
    for target in harness.targets.values():
        target.link.round_trip_s = 0.03
    fanout = harness.start_fanout()
    for delay_s, expected_count in ((0.039, 1), (0.041, 2), (0.06, 2), (0.062, 3)):
        fanout.send_hedges(START + delay_s)
        assert len(harness.sent) == expected_count
    assert harness.describe_attempts() == ["a:FIRST", "b:HEDGE", "c:HEDGE"]
    fanout.record_success(harness.sent[1], START + 0.07)
    assert (harness.list_cancelled_names(), fanout.pending) == (["a", "c"], {})


@pytest.mark.parametrize("max_hedges", [0, 1, 2])
def test_max_hedges_is_respected(max_hedges):
    harness = Harness(max_hedges=max_hedges)
    fanout = harness.start_fanout()
    for step in range(1, 10):
        fanout.send_hedges(START + 0.02 * step)
    assert len(harness.sent) == 1 + max_hedges


def test_budget_limits_hedges_to_its_ratio():
    harness = Harness(max_hedges=1, max_saved_hedges=5)
    hedge_count = 0
    for index in range(1000):
        harness.start_fanout(START + index, rotates=True).send_hedges(START + index + 0.02)
        hedge_count += sum(attempt.kind is AttemptKind.HEDGE for attempt in harness.sent)
    assert hedge_count == pytest.approx(HEDGE_BUDGET_RATIO * 1000, abs=5)


@pytest.mark.parametrize(("slow_names", "expected_names"), [("b", "ac"), ("bc", "a")])
def test_no_hedge_is_sent_while_all_other_nodes_are_as_slow(slow_names, expected_names):
    harness = Harness(max_hedges=1)
    fanout = harness.start_fanout()
    for name in slow_names:
        harness.targets[name].service_time_s = 0.05
    fanout.send_hedges(START + 0.05)
    assert "".join(attempt.target.name for attempt in harness.sent) == expected_names
    fanout.send_hedges(START + 0.11)
    assert len(harness.sent) == 2


@pytest.mark.parametrize(
    ("latencies_s", "idle_s", "expected_count"),
    [([0.05, 0.05], 0.1, 1), ([0.05], 0.1, 2), ([0.05, 0.05, 0.002], 0.1, 2), ([0.05, 0.05], 1, 2)],
)
def test_two_slow_replies_postpone_hedges_until_a_prompt_one(latencies_s, idle_s, expected_count):
    harness, now = Harness(max_hedges=1), START + idle_s
    harness.serve_requests(60, dict.fromkeys("abc", 0.002))
    for latency_s in latencies_s:
        harness.serve_requests(1, dict.fromkeys("abc", latency_s))
    for target in harness.targets.values():
        target.link.last_receive_time = START + 0.05
    fanout = harness.start_fanout(now)
    fanout.send_hedges(now + 0.09)
    assert len(harness.sent) == expected_count
    fanout.send_hedges(now + 0.11)
    assert len(harness.sent) == 2


@pytest.mark.parametrize(("has_prompt_reply", "expected_count"), [(False, 1), (True, 2)])
def test_late_hedge_postpones_the_hedges_of_later_requests_until_a_reply(has_prompt_reply, expected_count):
    harness = Harness()
    harness.serve_requests(60, dict.fromkeys("abc", 0.002))
    stalled_fanout = harness.start_fanout()
    for delay_s in (0.02, 0.06):
        stalled_fanout.send_hedges(START + delay_s)
    assert len(harness.sent) == 3
    if has_prompt_reply:
        harness.start_fanout(START + 0.06).record_success(harness.sent[0], START + 0.062)
    harness.start_fanout(START + 0.07).send_hedges(START + 0.15)
    assert len(harness.sent) == expected_count


def test_refusal_fails_over_after_hedges_have_used_their_budget():
    harness = Harness(max_saved_hedges=8)
    for _ in range(8):
        fanout = harness.start_fanout(rotates=True)
        for delay_s in (0.02, 0.05):
            fanout.send_hedges(START + delay_s)
    fanout = harness.start_fanout(rotates=True)
    fanout.send_hedges(START + 0.02)
    fanout.record_failure(harness.sent[0], "overloaded", START + 0.03)
    assert [attempt.kind for attempt in harness.sent] == [AttemptKind.FIRST, AttemptKind.FAILOVER]


def test_budget_limits_failovers_after_refusals_to_its_ratio():
    harness, failover_count = Harness(max_saved_hedges=5), 0
    for _ in range(1000):
        harness.start_fanout(rotates=True).record_failure(harness.sent[0], "overloaded", START)
        failover_count += len(harness.sent) - 1
    assert failover_count == pytest.approx(HEDGE_BUDGET_RATIO * 1000, abs=5)


def test_failover_needs_no_budget_and_reports_the_most_specific_reason():
    harness = Harness(max_hedges=0, max_saved_hedges=0)
    fanout = harness.start_fanout()
    for failure in ("unreachable", "version_not_ready", "unreachable"):
        fanout.record_failure(harness.sent[-1], failure, START)
    assert harness.describe_attempts() == ["a:FIRST", "b:FAILOVER", "c:FAILOVER"]
    assert (fanout.pending, harness.subrequest.failure) == ({}, "version_not_ready")


@pytest.mark.parametrize(("failure", "max_saved_hedges"), [("overloaded", 0), ("limit_exceeded", 9)])
def test_useless_failover_is_not_sent(failure, max_saved_hedges):
    harness = Harness(max_saved_hedges=max_saved_hedges)
    fanout = harness.start_fanout()
    fanout.record_failure(harness.sent[0], failure, START)
    assert (len(harness.sent), fanout.pending, harness.subrequest.failure) == (1, {}, failure)


@pytest.mark.parametrize(("answers_pings", "expected"), [(False, ["b:FAILOVER"]), (True, [])])
def test_only_long_silence_fails_over_without_hedges(answers_pings, expected):
    harness = Harness(max_hedges=0)
    fanout = harness.start_fanout()
    fanout.send_hedges(START + 0.1)
    assert harness.pings == ["a"]
    if answers_pings:
        harness.targets["a"].link.last_receive_time = START + 0.11
    fanout.send_hedges(START + 0.31)
    assert harness.describe_attempts()[1:] == expected


def test_silent_node_is_avoided_and_pinged_until_it_answers():
    harness = Harness()
    harness.start_fanout()
    harness.start_fanout(START + 0.05)
    assert (harness.describe_attempts(), harness.pings) == (["b:FIRST"], ["a"])
    harness.targets["a"].link.last_receive_time = START + 0.06
    harness.start_fanout(START + 0.07)
    assert harness.describe_attempts() == ["a:FIRST"]


def test_slow_node_gets_few_requests_until_it_recovers():
    harness = Harness()
    route, shares = harness.route, []
    for slow_latency_s in (0.03, 0.002):
        names = []
        for route.request_count in range(600):
            target = route.select_target(START)
            latency_s = slow_latency_s if target.name == "a" else 0.002
            target.record_service_time(latency_s)
            route.record_success(latency_s, START)
            names.append(target.name)
        shares.append(names[300:].count("a") / 300)
    assert shares[0] < 0.05 and shares[1] > 0.3


def test_deferring_targets_are_retried_together_as_a_last_resort():
    harness = Harness()
    fanout = harness.start_fanout()
    for defer in (True, False, True):
        fanout.record_failure(harness.sent[-1], "incomplete", START, defer)
    assert harness.describe_attempts()[3:] == ["a:RETRY", "c:RETRY"]
    fanout.record_success(harness.sent[-1], START)
    assert (harness.subrequest.failure, harness.list_cancelled_names()) == (None, ["a"])


def test_hedge_delay_follows_the_service_time_but_not_one_stall():
    route = Harness().route
    route.record_success(0.2, START)
    assert route.compute_hedge_delay() < 0.012
    for _ in range(200):
        route.record_success(0.04, START)
    assert route.compute_hedge_delay() == pytest.approx(0.09, rel=0.01)


@pytest.mark.parametrize("seed", range(200))
def test_random_results_settle_every_shard_once_and_leave_no_attempt_open(seed):
    generator, harness, now = random.Random(seed), Harness(), START
    fanout, subrequest = harness.start_fanout(), harness.subrequest
    requested, accepted, answered = {}, [], []
    while open_attempts := [each for each in harness.sent if each not in answered + harness.cancelled]:
        for attempt in open_attempts:
            requested.setdefault(attempt, subrequest.unit)
        answered.append(attempt := generator.choice(open_attempts))
        shards = generator.sample(sorted(requested[attempt]), generator.randint(0, len(requested[attempt])))
        accepted += shards
        if remaining := requested[attempt].difference(shards):
            if shards:
                fanout.narrow_subrequest(attempt, remaining)
            defer = attempt.kind is not AttemptKind.RETRY and generator.random() < 0.5
            fanout.record_failure(attempt, "incomplete", now, defer)
        else:
            fanout.record_success(attempt, now)
        now += generator.random() * 0.02
        fanout.send_hedges(now)
    assert not fanout.pending
    assert sorted([*accepted, *(subrequest.unit if subrequest.failure else ())]) == list(range(5))


def test_node_that_was_disconnected_is_avoided_until_it_has_caught_up():
    harness = Harness()
    target = harness.targets["a"]
    target.link.is_connected = False
    assert sorted(harness.select_names()) == list("bbbccc")
    target.link.is_connected = True
    assert ("a" in harness.select_names(), harness.pings) == (False, ["a"])
    assert ("a" in harness.select_names(START + 1), harness.pings) == (False, ["a", "a"])
    target.is_catching_up = False
    names = harness.serve_requests(600, {})
    assert (names[:100].count("a"), names[-60:]) == (2, "abc" * 20)


@pytest.mark.parametrize("result", [0.05, "overloaded", "incomplete"])
def test_returning_node_gets_few_requests_while_it_is_slow_or_fails(result):
    harness = Harness()
    harness.targets["a"].is_catching_up = True
    harness.serve_requests(30, {})
    harness.targets["a"].is_catching_up = False
    assert 0 < harness.serve_requests(3_000, {"a": result}).count("a") < 3_000 / MAX_RETURN_BACKOFF
    assert harness.serve_requests(3_000, {})[-60:].count("a") == 20


def test_returning_node_is_preferred_to_slow_peers():
    harness = Harness()
    harness.targets["a"].return_backoff = MAX_RETURN_BACKOFF
    harness.targets["b"].service_time_s = harness.targets["c"].service_time_s = 0.05
    assert set(harness.select_names()) == {"a"}


def test_node_that_catches_up_ranks_between_brief_and_long_silence():
    harness = Harness()
    harness.targets["a"].is_catching_up = harness.targets["b"].is_catching_up = True
    harness.targets["c"].record_request(START)
    assert set(harness.select_names(START + 0.1)) == {"c"}
    assert "c" not in harness.select_names(START + 0.4)


def test_one_expensive_query_does_not_exclude_a_node_for_long():
    harness = Harness()
    harness.serve_requests(60, dict.fromkeys("abc", 0.002))
    harness.serve_requests(3, {"a": 1.0, "b": 0.002, "c": 0.002})
    assert "a" in harness.serve_requests(300, dict.fromkeys("abc", 0.002))


@pytest.mark.parametrize(("service_time_s", "expected_name"), [(0.013, "a"), (0.015, "b")])
def test_preferred_node_is_skipped_only_if_its_attempt_would_be_hedged(service_time_s, expected_name):
    targets = [Target(name, FakeLink(), lambda: None) for name in "ab"]
    route = Route(targets, HedgePolicy(2, 0.01, 0.3, 256), preferred_target=targets[0])
    route.service_time_s, targets[0].service_time_s = 0.002, service_time_s
    assert route.select_target(START).name == expected_name


def test_remote_cost_grows_more_slowly_than_the_hit_count():
    meter = BatchCostMeter(REMOTE_COST_EXPONENT)
    costs = [meter.compute_relative_cost(hit_count) for hit_count in (10, 10, 100, 1)]
    assert costs == [1, 1, pytest.approx(2.6, abs=0.1), 1]
