"""Each function disables one safety rule through pytest's `monkeypatch`."""

from tenbridge.replication.barriers import BarrierQueue
from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.election import Election
from tenbridge.replication.leader import Leadership
from tenbridge.replication.leases import ClockMonitor, ReadLease
from tenbridge.replication.recovery import NEVER, RecoveryExchange


def disable_lease_check(monkeypatch):
    monkeypatch.setattr(ReadLease, "is_held", lambda self, now: True)


def disable_barrier_wait(monkeypatch):
    monkeypatch.setattr(BarrierQueue, "_bound_stale_probes", lambda self, index, leadership: -NEVER)


def disable_lease_duration_limit(monkeypatch):
    """Replicas learn their peers' durations from probes only."""
    monkeypatch.setattr(ReadLease, "limit_duration", lambda self, peer, duration_s: None)


def disable_recovery_exchange(monkeypatch):
    monkeypatch.setattr(RecoveryExchange, "_list_required_peers", lambda self, reports: ())


def disable_fsync_wait(monkeypatch):
    take_write = ReplicaCore.take_write

    def take_and_complete_write(self, now):
        write = take_write(self, now)
        self.complete_write(now)
        return write

    monkeypatch.setattr(ReplicaCore, "take_write", take_and_complete_write)


def disable_frozen_clock_rule(monkeypatch):
    monkeypatch.setattr(ClockMonitor, "detect_freeze", lambda self, sender, sender_clock, now: False)


def disable_borrowed_vote_position(monkeypatch):
    monkeypatch.setattr(
        ReplicaCore, "_get_vote_position", lambda self: self.log.get_position(self.log.last_index)
    )


def disable_borrowed_probe_index(monkeypatch):
    monkeypatch.setattr(ReplicaCore, "_get_probe_index", lambda self: self.log.last_index)


def disable_follower_reset(monkeypatch):
    monkeypatch.setattr(Leadership, "reset_follower", lambda self, peer, now: None)


def disable_abstention(monkeypatch):
    monkeypatch.setattr(Election, "abstain_from_voting", lambda self: None)


def disable_probe_reports(monkeypatch):
    """The leader considers only the probes that it has received itself."""

    def bound_stale_probes(self, index, leadership):
        followers = leadership.participants
        lagging_peers = [peer for peer, follower in followers.items() if follower.applied_index < index]
        return max((self._lease.probe_arrival_times[peer] for peer in lagging_peers), default=-NEVER)

    monkeypatch.setattr(BarrierQueue, "_bound_stale_probes", bound_stale_probes)


def disable_restart_probe_time(monkeypatch):
    """A restarted replica reports that it has never received a probe."""
    initialize = ReadLease.__init__
    monkeypatch.setattr(
        ReadLease, "__init__", lambda self, *arguments: initialize(self, *arguments[:-1], now=-NEVER)
    )
