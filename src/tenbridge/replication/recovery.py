"""The recovery exchange, which makes a restart safe although the disk may be old or empty."""

from collections.abc import Sequence
from typing import NamedTuple

from tenbridge.protocol.generations import get_first_term, get_generation
from tenbridge.replication.messages import Outbox, Position, RecoveryReply, RecoveryRequest
from tenbridge.replication.settings import Timing

NEVER = float("inf")


class LogSummary(NamedTuple):
    """A replica's current term, the term of its last entry (0 without one), and whether it lost entries."""

    term: int
    last_term: int
    has_lost_entries: bool

    def has_missed(self, generation: int) -> bool:
        """Every member stores a term of a generation before its first entry. Only a lost disk lacks one."""
        return get_generation(self.term) < generation


class RecoveryExchange:
    """Asks every peer for its term and durable position, and borrows the most up-to-date position.

    The borrowed position stands in for entries that this replica may have acknowledged and lost.
    Its holder may lose or replace it in turn, so the exchange repeats until the own log reaches it.

    If a majority has lost entries, no peer may hold some acknowledged ones, and the exchange starts a
    generation. No round ends while a member holds entries and has missed the start of a generation.

    One peer's reply suffices if it holds the stop notice of this replica's previous process, and the disk
    matches it: nothing has been forgotten then. Proof: journal/bug-dead-replica-and-restart.md.
    """

    def __init__(
        self,
        group: int,
        peers: Sequence[str],
        incarnation: int,
        timing: Timing,
        now: float,
        clock_generation: int,
    ):
        self._group = group
        self._peers = peers
        self._incarnation = self._nonce = incarnation
        self._timing = timing
        self._replies: dict[str, RecoveryReply] = {}
        self._commit_floor = self._min_position = Position(0, 0)
        self._clock_generation = clock_generation
        self._min_generation = 0
        self._retry_s = timing.initial_retry_s
        self._silent_peer_deadline = now + timing.election_timeout_s
        self._has_silent_peer = False
        self.is_complete = False
        self.highest_term = 0
        self.borrowed: Position | None = None
        self.deadline = now
        self.has_lost_entries = False
        # Whether the disk may still say that entries are lost. The driver of this exchange sets it.
        self.is_loss_stored = False
        self.outdated_peers: list[str] = []
        self.is_outdated = False

    def require_generation(self, min_generation: int) -> None:
        """Start a generation if this replica has lost entries, and the group is below `min_generation`."""
        self._min_generation = min_generation

    def require_nonempty_log(self) -> None:
        """Borrow a position above the empty log's, so that empty replicas alone never elect a leader."""
        self._min_position = Position(0, 1)

    def get_awaited_peers(self) -> list[str]:
        """Return the peers that the first exchange still waits for."""
        if self.is_complete:
            return []
        return self.outdated_peers or [peer for peer in self._peers if peer not in self._replies]

    def send_requests(self, now: float, outbox: Outbox) -> None:
        self._has_silent_peer = now > self._silent_peer_deadline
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

    def finish_round(self, own_position: Position, own_summary: LogSummary) -> bool:
        """Update `borrowed` if the replies to the current nonce suffice, and return whether they do."""
        summaries = {
            peer: LogSummary(reply.term, reply.last_term, reply.has_lost_entries)
            for peer, reply in self._replies.items()
        }
        if self._detect_outdated_members(own_summary, summaries):
            self._start_round()
            return False
        if len(self._replies) < len(self._peers) and not self._can_omit_peers(own_position, own_summary):
            return False
        self.outdated_peers, self.is_outdated = [], False
        self._choose_term(own_summary, [own_summary, *summaries.values()])
        replies = self._replies.values()
        self._commit_floor = max([self._commit_floor, *(reply.commit_position for reply in replies)])
        position = max(self._min_position, self._commit_floor, *(reply.durable_position for reply in replies))
        if not self.is_complete:
            self.borrowed = position
        elif self.borrowed is not None:
            # Each round's position suffices. Raising it would be a moving target under continuous writes.
            self.borrowed = min(self.borrowed, position)
        self.is_complete = True
        self._start_round()
        self.release_position(own_position)
        return True

    def release_position(self, own_position: Position) -> None:
        """Stop borrowing once the durable `own_position` has reached the borrowed one.

        A replica that would count as damaged again after a crash has not caught up yet.
        """
        if self.borrowed is not None and own_position >= self.borrowed:
            self.has_lost_entries = False
            if not self.is_loss_stored:
                self.borrowed = None
                self.deadline = NEVER

    def _can_omit_peers(self, own_position: Position, own_summary: LogSummary) -> bool:
        if self.is_complete or self.has_lost_entries or not self._has_silent_peer:
            return False
        return any(
            (notice := reply.stop_notice) is not None
            and own_summary.term >= notice.term
            and own_position >= notice.durable_position
            and self._timing.configured_lease_duration_s == notice.lease_duration_s
            for reply in self._replies.values()
        )

    def _start_round(self) -> None:
        self._replies = {}
        self._nonce += 1

    def _detect_outdated_members(self, own_summary: LogSummary, summaries: dict[str, LogSummary]) -> bool:
        """The entries of an outdated member may be those that the group has lost and replaced."""
        generation = max(get_generation(each.last_term) for each in (own_summary, *summaries.values()))

        def is_outdated(summary: LogSummary) -> bool:
            return summary.last_term > 0 and summary.has_missed(generation)

        peers = [peer for peer, summary in summaries.items() if is_outdated(summary)]
        if not peers and not is_outdated(own_summary):
            return False
        self.outdated_peers, self.is_outdated = peers, is_outdated(own_summary)
        return True

    def _choose_term(self, own_summary: LogSummary, summaries: Sequence[LogSummary]) -> None:
        self.highest_term = max(summary.term for summary in summaries)
        generation = get_generation(self.highest_term)
        entry_generation = max(get_generation(summary.last_term) for summary in summaries)
        # If no log has an entry of this generation, the lost disk may have held the first one.
        is_starting = entry_generation < generation
        self.has_lost_entries |= own_summary.has_missed(entry_generation)
        lost_count = sum(each.has_lost_entries or each.has_missed(entry_generation) for each in summaries)
        is_majority_lost = lost_count > len(summaries) // 2
        if self.has_lost_entries and (is_majority_lost or is_starting or generation < self._min_generation):
            generation = max(generation + 1, self._clock_generation, self._min_generation)
            self.highest_term = get_first_term(generation)
            # This replica has acknowledged nothing in that generation, and clears the mark before it votes.
            self.has_lost_entries, self.is_loss_stored, is_starting = False, False, True
        if is_starting:
            self._commit_floor = Position(0, 0)
