"""Timeouts and size limits of the shard log. The reasons are in journal/replication-timing.md."""

from dataclasses import dataclass

_MIB = 1024 * 1024

# The assumed bound on the relative rate difference of two clocks. NTP slews by at most 0.0005.
MAX_CLOCK_DRIFT = 0.002
# A sender's clock may gain this much on the local clock before the local leases are dropped.
CLOCK_GAIN_TOLERANCE_S = 0.1
# Charged for each entry in addition to its payload, so that byte limits also bound entry counts.
ENTRY_OVERHEAD_BYTES = 64


class Timing:
    """All protocol timeouts, derived from the lease duration so that their ratios always hold.

    `lease_duration_s` is the shortest `configured_lease_duration_s` among a group's replicas. Only
    `barrier_wait_s` follows the local setting, which no replica's lease exceeds.

    Heartbeats are due at `heartbeat_phase` (0 to 1) of each interval. The groups of one node share
    the phase, so their heartbeats coalesce into one payload per peer.
    """

    def __init__(self, lease_duration_s: float, heartbeat_phase: float = 0.0) -> None:
        self.configured_lease_duration_s = lease_duration_s
        self.election_stagger_s = 0.12
        self.initial_retry_s = 0.05
        self.catch_up_timeout_s = 60.0
        # The tolerance can go unnoticed twice within one lease; see `ClockMonitor`.
        drift_margin_s = 2 * CLOCK_GAIN_TOLERANCE_S + 10 * MAX_CLOCK_DRIFT * lease_duration_s
        self.barrier_wait_s = lease_duration_s + drift_margin_s
        self._heartbeat_phase = heartbeat_phase
        self.set_lease_duration(lease_duration_s)

    def set_lease_duration(self, lease_duration_s: float) -> None:
        self.lease_duration_s = lease_duration_s
        self.heartbeat_interval_s = lease_duration_s / 8
        self.apply_timeout_s = lease_duration_s / 8
        self.election_timeout_s = lease_duration_s * 0.36
        self.leader_stickiness_s = lease_duration_s * 0.3
        self.quorum_timeout_s = lease_duration_s
        self.write_timeout_s = lease_duration_s * 4
        self.demotion_timeout_s = lease_duration_s * 6
        self.disk_lag_expiry_s = lease_duration_s * 8

    def get_next_heartbeat(self, now: float) -> float:
        """Return the first heartbeat time that is at least 1% of an interval after `now`."""
        interval_count = (now / self.heartbeat_interval_s - self._heartbeat_phase + 0.01) // 1
        return (interval_count + 1 + self._heartbeat_phase) * self.heartbeat_interval_s


@dataclass(frozen=True, slots=True)
class LogLimits:
    """Limits of one replica."""

    # The largest record, with its ids, and its vectors under two models of the highest dimension.
    max_entry_bytes: int = 32 * _MIB
    # Sent to one follower and not yet acknowledged. Eight groups stay below the transport's 32 MB.
    window_bytes: int = 2 * _MIB
    # Proposals are refused above either of these.
    max_unapplied_bytes: int = 16 * _MIB
    max_pending_barriers: int = 16_384
    # Durable payloads above this are evicted from memory and read back from disk on demand.
    max_cached_bytes: int = 24 * _MIB
    segment_bytes: int = 8 * _MIB
    # The state machine is flushed after this many bytes or seconds; the log keeps two such periods.
    checkpoint_bytes: int = 16 * _MIB
    checkpoint_interval_s: float = 300.0
    # A leader keeps up to this much more for a follower that is catching up.
    max_retained_bytes: int = 4096 * _MIB
