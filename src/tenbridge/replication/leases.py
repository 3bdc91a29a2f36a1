"""Read leases, and the rule that drops them after the local clock was frozen."""

from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tenbridge.protocol.configuration import Configuration
from tenbridge.replication.messages import Outbox, Probe
from tenbridge.replication.settings import CLOCK_GAIN_TOLERANCE_S, MAX_CLOCK_DRIFT, Timing

_MAX_TRACKED_PROBES = 64


class _AnsweredProbe(NamedTuple):
    probe_id: int
    target_index: int
    expiry: float


class ReadLease:
    """Both sides of the probe protocol for one replica.

    A probe is *answered* when a majority of the voters have given their last log index,
    and *satisfied* when the highest of them is applied. The replica has then applied every entry that
    was committed when the probe was sent, and its lease lasts until that time plus the lease duration.
    A replica that is no voter confirms reads in this way too, but holds no lease: barriers do not await it.

    That duration is the shortest setting among all participants, so it ends within the barrier wait of any
    leader. This class keeps it current in `timing`. Proof: journal/unequal-lease-durations.md.
    """

    def __init__(self, group: int, name: str, incarnation: int, timing: Timing, now: float):
        self._group = group
        self._name = name
        self._timing = timing
        self._peer_durations_s = defaultdict[str, float](lambda: float("inf"))
        # Answers to probes up to these ids may come from a peer's earlier process.
        self._peer_restart_ids = defaultdict[str, int](lambda: incarnation)
        # Ids start at the random incarnation, so answers to an earlier process match no probe.
        self._probe_id = self._answered_id = self._urgent_id = self.satisfied_id = incarnation
        self._probe_expiries: deque[float] = deque(maxlen=_MAX_TRACKED_PROBES)
        self._answers: dict[str, tuple[int, int]] = {}
        self._unsatisfied: deque[_AnsweredProbe] = deque()
        self._requested_id = incarnation + 1
        self._peer_probe_ids = defaultdict[str, int](int)
        self._urgent_peers: list[str] = []
        # `granted_expiry` ignores `revoke`, so it tells whether the replica keeps up with its group.
        self.expiry = self.granted_expiry = float("-inf")
        # An earlier process may have received a probe until just now.
        self.probe_arrival_times = defaultdict[str, float](lambda: now)

    def set_configuration(self, configuration: Configuration) -> None:
        """Call it before any other method. A probe proves nothing about commits after the next change."""
        self._peers = [name for name in configuration.replicas if name != self._name]
        self._voters = configuration.voters
        self._is_voter = self._name in configuration.voters
        self._required_answer_count = configuration.quorum_size - self._is_voter
        self.revoke()

    def is_held(self, now: float) -> bool:
        return now < self.expiry

    def request_probe(self) -> int:
        """Return the id of a probe that will be sent after this call, without waiting for a heartbeat."""
        self._requested_id = self._probe_id + 1
        return self._requested_id

    def is_answered(self, probe_id: int) -> bool:
        """Meaningful only while the lease is held, because `revoke` gives up the probes in flight."""
        return probe_id <= self._answered_id

    def revoke(self) -> None:
        """Drop the lease and every probe in flight, whose expiry times cannot be trusted."""
        self.expiry = float("-inf")
        self._probe_expiries.clear()
        self._unsatisfied.clear()
        self._answered_id = self._probe_id
        self.request_probe()

    def limit_duration(self, peer: str, duration_s: float) -> None:
        """Apply the setting in a recovery message. That may be a delayed one, so it lengthens no lease."""
        self._peer_restart_ids[peer] = self._probe_id
        self._set_peer_duration(peer, min(duration_s, self._peer_durations_s[peer]))

    def get_peer_probe_id(self, peer: str) -> int:
        return self._peer_probe_ids[peer]

    def is_after_restart(self, peer: str, probe_id: int) -> bool:
        """Return whether this process sent `probe_id` after the last recovery message of `peer` arrived."""
        return self._peer_restart_ids[peer] < probe_id <= self._probe_id

    def _set_peer_duration(self, peer: str, peer_duration_s: float) -> None:
        self._peer_durations_s[peer] = peer_duration_s
        duration_s = min(self._timing.configured_lease_duration_s, *self._peer_durations_s.values())
        if duration_s < self._timing.lease_duration_s:
            self.revoke()
        elif duration_s > self._timing.lease_duration_s:
            # The current lease keeps its expiry, which may precede the next heartbeat.
            self.request_probe()
        self._timing.set_lease_duration(duration_s)

    def has_due_probe(self) -> bool:
        """Return whether `send_probes` may have anything to send between two heartbeats."""
        return self._requested_id > self._probe_id or bool(self._urgent_peers)

    def send_probes(self, now: float, is_heartbeat: bool, last_index: int, outbox: Outbox) -> None:
        """Send what is due. Requests share one probe, as only one urgent probe is in flight at a time."""
        recipients: Sequence[str] = self._urgent_peers
        is_urgent = False
        if self._unsatisfied and self._unsatisfied[0].expiry <= now and self.satisfied_id < self._probe_id:
            # This replica is a whole lease behind, and a new id would only delay the leader's barriers.
            # The repeated probe still answers the peers, whose answers may lower its target.
            recipients = self._peers if is_heartbeat else recipients
        elif is_heartbeat or (self._requested_id > self._probe_id and self._answered_id >= self._urgent_id):
            recipients = self._peers
            self._probe_id += 1
            self._probe_expiries.append(now + self._timing.lease_duration_s)
            is_urgent = self._requested_id > self.satisfied_id
            if is_urgent:
                self._urgent_id = self._probe_id
            if not self._required_answer_count:
                self._record_answer(self._probe_id, last_index)
        for peer in recipients:
            probe = Probe(
                self._group,
                self._probe_id,
                is_urgent,
                self._peer_probe_ids[peer],
                last_index,
                self._timing.configured_lease_duration_s,
            )
            outbox.append((peer, probe))
        self._urgent_peers.clear()

    def receive_probe(self, sender: str, probe: Probe, own_last_index: int, now: float) -> None:
        if probe.probe_id != self._peer_probe_ids[sender]:
            # A lease counts from the first sending of its id, so a repetition cannot prolong it.
            self.probe_arrival_times[sender] = now
            self._peer_probe_ids[sender] = probe.probe_id
        if probe.is_urgent and sender not in self._urgent_peers:
            self._urgent_peers.append(sender)
        probe_id = probe.answered_id
        if probe.lease_duration_s != self._peer_durations_s[sender]:
            if self.is_after_restart(sender, probe_id):
                self._set_peer_duration(sender, probe.lease_duration_s)
            else:
                self.request_probe()
        if probe_id <= self.satisfied_id or not 0 <= self._probe_id - probe_id < len(self._probe_expiries):
            return
        if sender not in self._voters:
            return
        self._answers[sender] = (probe_id, probe.last_index)
        # An answer to a later probe was also given after this one was sent.
        indexes = sorted([index for answered_id, index in self._answers.values() if answered_id >= probe_id])
        if len(indexes) >= self._required_answer_count:
            self._record_answer(probe_id, max(own_last_index, indexes[self._required_answer_count - 1]))

    def _record_answer(self, probe_id: int, target_index: int) -> None:
        if probe_id < self._answered_id:
            return
        self._answered_id = probe_id
        unsatisfied = self._unsatisfied
        # A newer probe with no higher target supersedes older ones, whose entries may never commit.
        while unsatisfied and (
            unsatisfied[-1].target_index >= target_index or len(unsatisfied) >= _MAX_TRACKED_PROBES
        ):
            unsatisfied.pop()
        expiry = self._probe_expiries[probe_id - self._probe_id - 1]
        unsatisfied.append(_AnsweredProbe(probe_id, target_index, expiry))

    def extend_expiry(self, applied_index: int) -> None:
        """Extend the lease by the probes that `applied_index` satisfies."""
        while self._unsatisfied and self._unsatisfied[0].target_index <= applied_index:
            self.satisfied_id, _, self.granted_expiry = self._unsatisfied.popleft()
            if self._is_voter:
                self.expiry = self.granted_expiry


@dataclass(slots=True)
class _ClockOffsets:
    """Offsets are a sender's clock minus the local clock. Message delay only lowers them."""

    reference: float
    reference_time: float
    window_maximum: float
    window_maximum_time: float
    window_end: float


class ClockMonitor:
    """Detects that the local clock stood still, from the clocks that requests carry.

    A sender's reference offset is the highest one of its previous window. A window lasts at least one
    lease, so the reference rises at most once per lease, and at most twice the tolerance goes unnoticed.
    """

    def __init__(self, lease_duration_s: float) -> None:
        self._window_s = lease_duration_s
        self._senders: dict[str, _ClockOffsets] = {}

    def detect_freeze(self, sender: str, sender_clock: float, now: float) -> bool:
        """Return whether the leases must be dropped. A first request has no reference, so it drops them."""
        offset = sender_clock - now
        known = self._senders.get(sender)
        if (
            known is None
            or offset - known.reference + MAX_CLOCK_DRIFT * (now - known.reference_time)
            > CLOCK_GAIN_TOLERANCE_S
        ):
            self._senders[sender] = _ClockOffsets(offset, now, offset, now, now + self._window_s)
            return True
        if offset > known.window_maximum:
            known.window_maximum, known.window_maximum_time = offset, now
        if now >= known.window_end:
            self._senders[sender] = _ClockOffsets(
                known.window_maximum, known.window_maximum_time, offset, now, now + self._window_s
            )
        return False
