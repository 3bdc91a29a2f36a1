"""The follower's side of replication: accepting a leader's entries and acknowledging them."""

from tenbridge.replication.leases import ReadLease
from tenbridge.replication.log import ReplicaLog
from tenbridge.replication.messages import Append, AppendAck, AppendRejection, Outbox, Position


class LeaderSession:
    """The state of one term as a follower of `leader`."""

    def __init__(self, group: int, term: int, leader: str, log: ReplicaLog, lease: ReadLease) -> None:
        self.leader = leader
        self._group = group
        self._term = term
        self._log = log
        self._lease = lease
        self._epoch = 0
        self._verified_index = 0
        self._barrier_index = 0
        self._acknowledged = (-1, 0, 0)

    def receive_append(self, append: Append, outbox: Outbox) -> None:
        log = self._log
        self._epoch = max(self._epoch, append.epoch)
        self._barrier_index = append.barrier_index
        previous_index = append.previous_index
        # Committed entries match the log of the current leader, even if they are compacted here.
        if previous_index > log.commit_index and not log.contains(append.previous_term, previous_index):
            hint_index = log.find_possible_match(Position(append.previous_term, previous_index))
            hint = log.get_position(hint_index)
            outbox.append((self.leader, AppendRejection(self._group, self._term, append.epoch, hint)))
            return
        if append.entries:
            log.merge_entries(previous_index, append.entries)
        self._verified_index = max(self._verified_index, previous_index + len(append.entries))
        if append.commit_index > log.commit_index:
            log.commit_index = max(log.commit_index, min(append.commit_index, self._verified_index))

    def send_ack(
        self, is_heartbeat: bool, is_writable: bool, exchange_index: int, now: float, outbox: Outbox
    ) -> None:
        """Acknowledge newly durable and newly applied entries."""
        log = self._log
        match_index = min(max(self._verified_index, log.commit_index), log.durable_index)
        progress = (self._epoch, match_index, log.applied_index)
        if is_heartbeat or progress != self._acknowledged:
            self._acknowledged = progress
            ack = AppendAck(self._group, self._term, self._epoch, match_index, log.applied_index)
            ack.is_writable, ack.exchange_index = is_writable, exchange_index
            if self._barrier_index:
                times = self._lease.probe_arrival_times
                ack.probe_ages_s = {peer: now - times[peer] for peer in log.configuration.participants}
            outbox.append((self.leader, ack))
