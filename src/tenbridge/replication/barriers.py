"""Barriers: entries that are acknowledged only when no replica can serve a read without them."""

from collections import deque

from tenbridge.replication.leader import Leadership
from tenbridge.replication.leases import ReadLease
from tenbridge.replication.recovery import NEVER


class BarrierQueue:
    """The barriers proposed by this replica, in log order. Proof: journal/replication-barriers.md."""

    def __init__(self, lease: ReadLease, wait_s: float) -> None:
        self._lease = lease
        self._wait_s = wait_s
        self._unapplied: deque[int] = deque()
        self._applied: deque[tuple[int, float]] = deque()
        self.newest_index = 0
        self.deadline = NEVER

    def __len__(self) -> int:
        return len(self._unapplied) + len(self._applied)

    def add(self, index: int) -> None:
        self._unapplied.append(index)
        self.newest_index = index

    def discard_unapplied(self) -> None:
        """Forget the barriers that the next leader may replace. Applied ones complete by timeout."""
        self._unapplied.clear()
        self.newest_index = self._applied[-1][0] if self._applied else 0

    def take_completed(self, applied_index: int, leadership: Leadership | None, now: float) -> list[int]:
        """Return the indexes of the barriers that may be acknowledged, and set `deadline` for the next."""
        while self._unapplied and self._unapplied[0] <= applied_index:
            self._applied.append((self._unapplied.popleft(), now))
        completed = []
        self.deadline = NEVER
        while self._applied:
            index, probe_time = self._applied[0]
            if leadership is not None:
                probe_time = min(probe_time, self._bound_stale_probes(index, leadership))
            if now < probe_time + self._wait_s:
                self.deadline = probe_time + self._wait_s
                break
            completed.append(self._applied.popleft()[0])
        if not self:
            self.newest_index = 0
        return completed

    def _bound_stale_probes(self, index: int, leadership: Leadership) -> float:
        """Return a time after which no follower has sent a probe that lets it read without `index`."""
        followers = leadership.participants
        # A follower's lease rests on this configuration or an adjacent one, so at least `answer_count` of its
        # peers have answered the probe. The witnesses omit fewer peers than that.
        answer_count = leadership.configuration.min_quorum_size - 1
        witness_count = len(followers) - answer_count + 1
        bound = -NEVER
        for peer, follower in followers.items():
            if follower.applied_index >= index:
                continue
            arrival_times = [self._lease.probe_arrival_times[peer]]
            for witness in followers.values():
                if witness is not follower and witness.probe_report_index >= index:
                    arrival_times.append(witness.probe_arrival_times.get(peer, NEVER))
            if len(arrival_times) < witness_count:
                return NEVER
            bound = max(bound, sorted(arrival_times)[witness_count - 1])
        return bound
