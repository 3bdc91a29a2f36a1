"""Which followers a leader awaits before it acknowledges an entry."""

from tenbridge.protocol.configuration import create_configuration
from tenbridge.replication.leader import Leadership
from tenbridge.replication.log import ReplicaLog, StoredLog
from tenbridge.replication.messages import AppendAck, Entry, Position
from tenbridge.replication.settings import LogLimits, Timing

# The leader applies one entry per second, and the apply timeout is 10 s.
TIMING = Timing(lease_duration_s=80)


def list_blocked_times(lags_s, disconnection_time=None):
    """Return the seconds at which an applied entry awaits a follower that lags by `lags_s[second]`.

    The follower sends no reply while its lag is None.
    """
    start, configuration = Position(0, 0), create_configuration(["leader", "follower"])
    log = ReplicaLog(StoredLog(term=1, base=start, entries=[]), start, configuration, LogLimits())
    leadership = Leadership(0, 1, "leader", log, TIMING, LogLimits(), 0, {"follower": 0})
    blocked_times = []
    for now, lag_s in enumerate(lags_s):
        log.append(Entry(1, b"payload"))
        log.applied_index = log.last_index
        if now == disconnection_time:
            leadership.stop_awaiting("follower")
        if lag_s is not None:
            leadership.receive_ack("follower", AppendAck(0, 1, 0, 1, log.applied_index - lag_s), now)
        leadership.update_visible_index(now)
        if leadership.visible_index < log.applied_index:
            assert now < leadership.apply_deadline <= now + TIMING.apply_timeout_s
            blocked_times.append(now)
    return blocked_times


def test_follower_within_the_timeout_is_always_awaited():
    assert list_blocked_times([0] + [9] * 50) == list(range(1, 51))


def test_follower_that_stays_behind_is_awaited_once():
    assert list_blocked_times([0] + [13] * 100) == list(range(1, 11))


def test_follower_is_awaited_again_after_applying_an_entry_in_time():
    assert list_blocked_times([0] + [13] * 30 + [0, 1, 1, 1]) == [*range(1, 11), 32, 33, 34]


def test_late_follower_is_awaited_again_after_one_timeout_without_lag():
    assert list_blocked_times([0] + [13] * 12 + [0] * 10 + [1]) == [*range(1, 11), 23]


def test_disconnected_follower_is_not_awaited_until_it_has_caught_up():
    lags_s = [0, None, None, None, 4, 0, 1]
    assert list_blocked_times(lags_s) == [1, 2, 3, 4, 6]
    assert list_blocked_times(lags_s, disconnection_time=2) == [1, 6]
