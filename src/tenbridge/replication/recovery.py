"""The recovery exchange, which makes a restart safe although the disk may be old or empty."""

from collections.abc import Sequence

from tenbridge.replication.messages import Outbox, Position, RecoveryReply, RecoveryRequest
from tenbridge.replication.settings import Timing

NEVER = float("inf")


class RecoveryExchange:
    """Asks every peer for its term and durable position, and borrows the most up-to-date position.

    The borrowed position stands in for entries that this replica may have acknowledged and lost.
    Its holder may lose or replace it in turn, so the exchange repeats until the own log reaches it.
    """

    def __init__(self, group: int, peers: Sequence[str], incarnation: int, timing: Timing, now: float):
        self._group = group
        self._peers = peers
        self._incarnation = self._nonce = incarnation
        self._timing = timing
        self._replies: dict[str, RecoveryReply] = {}
        self._commit_floor = Position(0, 0)
        self._retry_s = timing.initial_retry_s
        self.is_complete = False
        self.highest_term = 0
        self.borrowed: Position | None = None
        self.deadline = now

    def require_nonempty_log(self) -> None:
        """Borrow a position above the empty log's, so that empty replicas alone never elect a leader."""
        self._commit_floor = max(self._commit_floor, Position(0, 1))

    def get_awaited_peers(self) -> list[str]:
        """Return the peers that the first exchange still waits for."""
        return [] if self.is_complete else [peer for peer in self._peers if peer not in self._replies]

    def send_requests(self, now: float, outbox: Outbox) -> None:
        for peer in self._peers:
            if peer not in self._replies:
                outbox.append((peer, self.create_request()))
        self.deadline = now + self._retry_s
        self._retry_s = min(self._retry_s * 1.5, self._timing.heartbeat_interval_s)

    def create_request(self) -> RecoveryRequest:
        return RecoveryRequest(
            self._group, self._incarnation, self._nonce, self._timing.configured_lease_duration_s
        )

    def add_reply(self, sender: str, reply: RecoveryReply) -> None:
        if reply.nonce == self._nonce:
            self._replies[sender] = reply

    def finish_round(self, own_position: Position) -> bool:
        """Update `borrowed` if every peer has answered the current nonce, and return whether they have."""
        if len(self._replies) < len(self._peers):
            return False
        replies = self._replies.values()
        self.highest_term = max((reply.term for reply in replies), default=0)
        self._commit_floor = max([self._commit_floor, *(reply.commit_position for reply in replies)])
        position = max([self._commit_floor, *(reply.durable_position for reply in replies)])
        if not self.is_complete:
            self.borrowed = position
        elif self.borrowed is not None:
            # Each round's position suffices. Raising it would be a moving target under continuous writes.
            self.borrowed = min(self.borrowed, position)
        self.is_complete = True
        self._replies = {}
        self._nonce += 1
        self.release_position(own_position)
        return True

    def release_position(self, own_position: Position) -> None:
        """Stop borrowing once the durable `own_position` has reached the borrowed one."""
        if self.borrowed is not None and own_position >= self.borrowed:
            self.borrowed = None
            self.deadline = NEVER
