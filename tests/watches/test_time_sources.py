"""The steady clock, the bounds of a remote clock, and the replacement of a poller."""

from types import SimpleNamespace

import pytest

from tenbridge.gateway.watches.clock_offset import ClockOffset
from tenbridge.node.state import steady_clock
from tenbridge.node.state.steady_clock import SteadyClock
from tenbridge.node.watches.selection import FAILURE_MEMORY_S, MAX_FAILURE_S, PollerFailures
from tenbridge.protocol.clocks import NodeClocks
from tenbridge.protocol.watches import Lane, LaneReport

YEAR_S = 365 * 86_400


@pytest.fixture
def host(monkeypatch):
    host = SimpleNamespace(wall_time=1_000.0, monotonic_time=5.0)
    monkeypatch.setattr(steady_clock, "time", SimpleNamespace(time=lambda: host.wall_time))
    monkeypatch.setattr(steady_clock, "read_clock", lambda: host.monotonic_time)
    return host


def exchange_clocks(clock, **replies):
    for name, clocks in replies.items():
        clock.learn_clocks(name, clocks)
    clock.finish_exchange(replies, {"b", "c"})


@pytest.mark.parametrize("error_s", [-YEAR_S, YEAR_S])
def test_one_wrong_wall_clock_sets_neither_time(host, error_s):
    clock = SteadyClock()
    host.wall_time += error_s
    exchange_clocks(clock, b=NodeClocks(1_000, False, 1_000), c=NodeClocks(1_000, False, 1_000))
    assert (clock.read_time(), clock.read_wall_time()) == (1_000, 1_000)


def test_steady_time_ignores_steps_and_follows_only_faster_peers(host):
    clock = SteadyClock()
    exchange_clocks(clock)
    assert not clock.is_synchronized
    exchange_clocks(clock, b=NodeClocks(700, True, 1_000))
    host.wall_time, host.monotonic_time = YEAR_S, 7.0
    assert clock.read_time() == 702
    exchange_clocks(clock, b=NodeClocks(701, True, 0), c=NodeClocks(702.5, True, 0))
    assert clock.read_time() == 702.5


@pytest.mark.parametrize(("boot_id", "expected_time"), [("same", 710), ("other", 760)])
def test_restart_keeps_the_time_and_a_reboot_adds_the_downtime(host, boot_id, expected_time):
    clock, restarted = SteadyClock(), SteadyClock()
    exchange_clocks(clock, b=NodeClocks(700, True, 1_000))
    saved = clock.create_saved_clock("same")
    host.wall_time, host.monotonic_time = 1_060.0, 15.0
    restarted.restore_clock(saved, boot_id)
    assert restarted.read_time() == pytest.approx(expected_time, abs=0.02)
    assert restarted.is_synchronized == (boot_id == "same")


def test_late_reply_does_not_move_the_bounds_of_an_offset():
    offset = ClockOffset()
    offset.add_reading(100.01, 0.0, 0.02)
    offset.add_reading(101.01, 1.0, 9.0)
    assert offset.min_s <= 100 <= offset.max_s
    assert offset.uncertainty_s < 0.1


def test_contradicting_reading_replaces_the_bounds_of_an_offset():
    offset = ClockOffset()
    offset.add_reading(100.0, 0.0, 0.5)
    offset.add_reading(51.0, 1.0, 1.5)
    assert (offset.min_s, offset.max_s) == (49.5, 50.0)


def test_each_gateway_tries_an_unreachable_site_only_rarely():
    failures, reports = PollerFailures(), [LaneReport(Lane("north", False), 0.0, failure="unreachable")]
    for now in (0, MAX_FAILURE_S):
        assert not failures.may_do_better("b", False, now - 1)
        failures.record_reports("a", reports, 0, 0, now)
    assert failures.may_do_better("b", False, MAX_FAILURE_S)
    for now in (MAX_FAILURE_S, 2 * MAX_FAILURE_S):
        failures.record_reports("b", reports, 0, 0, now)
    assert not failures.may_do_better("a", False, 2 * MAX_FAILURE_S)
    assert failures.may_do_better("a", False, 2 * MAX_FAILURE_S + FAILURE_MEMORY_S)


def test_failure_of_another_gateway_is_forgotten_once_the_site_has_answered():
    failures, lane = PollerFailures(), Lane("north", False)
    steps = [("a", 0, "timeout"), ("a", 0, "timeout"), ("b", 0, None), ("b", 50, None), ("b", 50, "timeout")]
    for index, (gateway, checked_at, failure) in enumerate([*steps, steps[-1]]):
        failures.record_reports(gateway, [LaneReport(lane, checked_at, failure=failure)], 0, 0, index * 20)
    assert failures.may_do_better("a", False, 100)


@pytest.mark.parametrize(("delivered_sequence", "is_stalled"), [(3, True), (4, False)])
def test_only_a_gateway_with_a_webhook_replaces_one_that_delivers_nothing(delivered_sequence, is_stalled):
    failures = PollerFailures()
    for now, sequence in ((0, 3), (1, 3), (1 + MAX_FAILURE_S, delivered_sequence)):
        failures.record_reports("a", [], sequence, 9, now)
    assert failures.may_do_better("b", True, 1 + MAX_FAILURE_S) == is_stalled
    assert not failures.may_do_better("b", False, 1 + MAX_FAILURE_S)
