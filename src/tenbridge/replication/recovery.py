"""The recovery exchange, which makes a restart safe although the disk may be old or empty."""

from collections.abc import Iterable, Mapping, Sequence

from tenbridge.protocol.configuration import Configuration
from tenbridge.protocol.generations import get_first_term, get_generation
from tenbridge.replication.messages import Outbox, Position, RecoveryReply, RecoveryRequest
from tenbridge.replication.settings import Timing

NEVER = float("inf")
# A reply expires after this many further requests, so that a round does not combine distant times.
_REPLY_LIFETIME_REQUESTS = 16

# The replies of a round by sender, and the replica's own state in the same form.
Reports = Mapping[str, RecoveryReply]


def _has_missed(report: RecoveryReply, generation: int) -> bool:
    """Every replica stores a term of a generation before its first entry. Only a lost disk lacks one."""
    return get_generation(report.term) < generation


def _get_entry_generation(reports: Reports) -> int:
    return max(get_generation(report.last_term) for report in reports.values())


def _list_lost_replicas(reports: Reports) -> list[str]:
    generation = _get_entry_generation(reports)
    return [name for name, each in reports.items() if each.has_lost_entries or _has_missed(each, generation)]


class RecoveryExchange:
    """Asks every node of the site for its log's state, and borrows the voters' most up-to-date position.

    A round ends when the participants of `configuration`, which is that of the most up-to-date log, have
    replied. A later committed configuration would be in the log of one of them.

    The borrowed position stands in for entries that this replica may have acknowledged and lost.
    Its holder may lose or replace it in turn, so the exchange repeats until the own log reaches it.

    If a quorum has lost entries, no peer may hold some acknowledged ones, and the exchange starts a
    generation. No round ends while a participant holds entries and has missed the start of a generation.

    Silent peers are omitted if the disk matches a confirmed stop record or, at level 1, the stop notice that
    a peer holds: nothing has been forgotten then. Proof: journal/restart-proofs.md.
    """

    def __init__(
        self,
        group: int,
        name: str,
        configuration: Configuration,
        incarnation: int,
        timing: Timing,
        now: float,
        clock_generation: int,
    ):
        self._group = group
        self._name = name
        self.configuration = configuration
        # Every node that may hold a replica. The driver of this exchange sets it.
        self.site_nodes: Sequence[str] = ()
        self._incarnation = self._nonce = self._min_nonce = incarnation
        self._timing = timing
        self._replies: dict[str, RecoveryReply] = {}
        self._missing_peers = [peer for peer in configuration.participants if peer != name]
        self._commit_floor = self._min_position = Position(0, 0)
        self._clock_generation = clock_generation
        self._min_generation = 0
        self._is_loss_declared = False
        self._earlier_losses: set[str] = set()
        self._retry_s = timing.initial_retry_s
        self._silent_peer_deadline = now + timing.election_timeout_s
        self._has_silent_peer = False
        # The commit index at which the last finished round was requested.
        self.exchange_index = self._requested_index = 0
        self.is_complete = False
        self.highest_term = 0
        self.borrowed: Position | None = None
        self.deadline = now
        self.has_lost_entries = False
        # Whether the disk may still say that entries are lost. The driver of this exchange sets it.
        self.is_loss_stored = False
        self.outdated_peers: list[str] = []
        self.is_outdated = False
        # Whether a stop record has ruled out an old disk. The driver of this exchange sets it.
        self.is_disk_confirmed = False

    @property
    def is_recovered(self) -> bool:
        """Whether the log is known to hold every entry that this replica has acknowledged."""
        return self.is_complete and self.borrowed is None

    def require_generation(self, min_generation: int) -> None:
        """Start a generation if this participant has lost entries, in a group below `min_generation`."""
        self._min_generation = min_generation

    def require_nonempty_log(self) -> None:
        """Borrow a position above the empty log's, so that empty replicas alone never elect a leader."""
        self._min_position = Position(0, 1)

    def restart(self, now: float) -> None:
        """Repeat the first exchange, without omitting a silent learner or using a stop notice."""
        self.is_complete = self._has_silent_peer = self.is_disk_confirmed = False
        self.borrowed = None
        self._silent_peer_deadline = NEVER
        self._retry_s = self._timing.initial_retry_s
        self._start_round()
        self.deadline = now

    def declare_loss(self, min_generation: int) -> None:
        """Start a generation at the end of the exchange, although this replica has lost no entry."""
        self._is_loss_declared = True
        self._clock_generation = max(self._clock_generation, min_generation)

    def request_round(self, commit_index: int, now: float) -> None:
        """Run one more round, which then sets `exchange_index`, unless one is in progress."""
        if self.deadline == NEVER:
            self._start_round()
            self._requested_index, self.deadline = commit_index, now

    def list_site_peers(self) -> list[str]:
        return sorted({*self.site_nodes, *self.configuration.replicas} - {self._name})

    def get_awaited_peers(self) -> list[str]:
        """Return the peers that the first exchange still waits for."""
        return [] if self.is_complete else self.outdated_peers or self._missing_peers

    def send_requests(self, now: float, outbox: Outbox) -> None:
        self._has_silent_peer = now > self._silent_peer_deadline
        self._nonce += 1
        self._min_nonce = max(self._min_nonce, self._nonce - _REPLY_LIFETIME_REQUESTS)
        self._replies = {peer: each for peer, each in self._replies.items() if each.nonce >= self._min_nonce}
        request = self.create_request()
        outbox.extend((peer, request) for peer in self.list_site_peers())
        self.deadline = now + self._retry_s
        self._retry_s = min(self._retry_s * 1.5, self._timing.heartbeat_interval_s)

    def create_request(self) -> RecoveryRequest:
        duration_s = self._timing.configured_lease_duration_s
        return RecoveryRequest(self._group, self._incarnation, self._nonce, duration_s, self.highest_term)

    def add_reply(self, sender: str, reply: RecoveryReply) -> bool:
        """Return whether `reply` belongs to the current round."""
        min_nonce = self._replies[sender].nonce if sender in self._replies else self._min_nonce
        if is_current := min_nonce <= reply.nonce <= self._nonce:
            self._replies[sender] = reply
        return is_current

    def finish_round(self, own: RecoveryReply) -> bool:
        """Update `borrowed` if the replies of the current round suffice, and return whether they do."""
        reports = {self._name: own, **self._replies}
        self.configuration = self._select_configuration(reports)
        if self._detect_outdated_replicas(reports):
            self._start_round()
            return False
        self._missing_peers = [peer for peer in self._list_required_peers(reports) if peer not in reports]
        if self._missing_peers and not self._can_omit_peers(own):
            return False
        self.outdated_peers, self.is_outdated = [], False
        if self._must_confirm_losses(reports):
            self._start_round()
            return False
        self._choose_term(reports)
        self._commit_floor = max(
            [self._commit_floor, *(each.commit_position for each in self._replies.values())]
        )
        position = max(self._min_position, self._commit_floor, *self._list_voter_positions())
        if not self.is_complete:
            self.borrowed = position
        elif self.borrowed is not None:
            # Each round's position suffices. Raising it would be a moving target under continuous writes.
            self.borrowed = min(self.borrowed, position)
        else:
            self.deadline = NEVER
        self.is_complete = True
        self.exchange_index = self._requested_index
        self._start_round()
        self.release_position(own.durable_position)
        return True

    def release_position(self, own_position: Position) -> None:
        """Stop borrowing once the durable `own_position` has reached the borrowed one.

        A replica that would count as damaged again after a crash has not caught up yet.
        """
        if self.borrowed is not None and self._covers_position(own_position, self.borrowed):
            self.has_lost_entries = False
            if not self.is_loss_stored:
                self.borrowed = None
                self.deadline = NEVER

    def _covers_position(self, own_position: Position, borrowed: Position) -> bool:
        """A confirmed disk has forgotten nothing, and the holder of `borrowed` may die before sending it."""
        return own_position >= borrowed or (
            self.is_disk_confirmed
            and not self.has_lost_entries
            and own_position.log_index > 0
            and get_generation(own_position.term) == get_generation(borrowed.term)
        )

    def _start_round(self) -> None:
        self._replies = {}
        self._min_nonce = self._nonce = self._nonce + 1

    def _select_configuration(self, reports: Reports) -> Configuration:
        newest = max(reports.values(), key=lambda report: report.durable_position)
        return newest.configuration or self.configuration

    def _list_voter_positions(self) -> list[Position]:
        """Another replica cannot lead, so its uncommitted entries might never reach this one."""
        return [
            reply.durable_position
            for peer, reply in self._replies.items()
            if reply.configuration is not None and peer in reply.configuration.voters
        ]

    def _list_required_peers(self, reports: Reports) -> Sequence[str]:
        if self._may_miss_configuration(reports) or self._must_start_generation(reports):
            return self.list_site_peers()
        if self.is_complete or self._has_silent_peer:
            return self.configuration.participants
        # Beyond the guarantees, a learner may be the only replica that can expose several old disks.
        return self.configuration.replicas

    def _may_miss_configuration(self, reports: Reports) -> bool:
        """Return whether any node of the site might hold a later configuration than all participants.

        That takes the first entry of a generation, or two damaged disks. An empty one may be that of a
        replica that was removed and added again, so another old disk must be ruled out.
        """
        entry_term = max(report.durable_position.term for report in reports.values())
        if any(get_generation(report.term) > get_generation(entry_term) for report in reports.values()):
            return True
        names = reports.keys() & {self._name, *self.configuration.participants}
        lost_names = names.intersection(_list_lost_replicas(reports))
        doubtful_count = sum(name in lost_names or not reports[name].is_recovered for name in names)
        return bool(lost_names) and doubtful_count > 1

    def _can_omit_peers(self, own: RecoveryReply) -> bool:
        if self.is_complete or self.has_lost_entries or not self._has_silent_peer:
            return False
        return self.is_disk_confirmed or any(
            (notice := reply.stop_notice) is not None
            and own.term >= notice.term
            and own.durable_position >= notice.durable_position
            and self._timing.configured_lease_duration_s == notice.lease_duration_s
            for reply in self._replies.values()
        )

    def _detect_outdated_replicas(self, reports: Reports) -> bool:
        """The entries of an outdated replica may be those that the group has lost and replaced."""
        generation = _get_entry_generation(reports)
        names = [name for name, each in reports.items() if each.last_term and _has_missed(each, generation)]
        peers = [name for name in names if name != self._name and name in self.configuration.participants]
        if not peers and self._name not in names:
            return False
        self.outdated_peers, self.is_outdated = peers, self._name in names
        return True

    def _has_lost_quorum(self, lost_names: Iterable[str]) -> bool:
        lost_count = len(set(lost_names).intersection(self.configuration.participants))
        return lost_count >= self.configuration.min_quorum_size

    def _must_confirm_losses(self, reports: Reports) -> bool:
        """Replies are of different times, so a quorum counts as lost only if it is in two rounds in a row.

        A learner that was empty at its reply may have caught up and become a participant since.
        """
        lost_names, earlier_losses = _list_lost_replicas(reports), self._earlier_losses
        self._earlier_losses = set(lost_names).intersection(self.configuration.participants)
        return (
            self._name in lost_names
            and any(report.last_term for report in reports.values())
            and self._has_lost_quorum(lost_names)
            and not self._has_lost_quorum(earlier_losses.intersection(lost_names))
        )

    def _must_start_generation(self, reports: Reports) -> bool:
        lost_names = _list_lost_replicas(reports)
        if self._name not in lost_names or self._is_loss_declared:
            return self._is_loss_declared
        generation = get_generation(max(report.term for report in reports.values()))
        return (
            self._has_lost_quorum(lost_names)
            # If no log has an entry of this generation, the lost disk may have held the first one.
            or _get_entry_generation(reports) < generation
            or (generation < self._min_generation and self._name in self.configuration.participants)
        )

    def _choose_term(self, reports: Reports) -> None:
        self.highest_term = max(report.term for report in reports.values())
        self.has_lost_entries = self._name in _list_lost_replicas(reports)
        if self._must_start_generation(reports):
            generation = get_generation(self.highest_term) + 1
            self.highest_term = get_first_term(max(generation, self._clock_generation, self._min_generation))
            # This replica has acknowledged nothing in that generation, and clears the mark before it votes.
            self.has_lost_entries = self.is_loss_stored = self._is_loss_declared = False
        if _get_entry_generation(reports) < get_generation(self.highest_term):
            self._commit_floor = Position(0, 0)
