"""The leader's side of replication: flow control, the commit rule and what followers have reported."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from tenbridge.replication.log import ReplicaLog
from tenbridge.replication.messages import Append, AppendAck, AppendRejection, Entry, Outbox
from tenbridge.replication.recovery import NEVER
from tenbridge.replication.settings import LogLimits, Timing


@dataclass(slots=True)
class FollowerProgress:
    """Entries in (`window_start`, `sent_index`] are in flight.

    `reply_time` is that of the last reply to an append. Unlike `contact_time`, a restart does not renew it.
    """

    sent_index: int
    window_start: int
    contact_time: float
    progress_time: float
    reply_time: float
    epoch: int
    match_index: int = 0
    applied_index: int = 0
    # One index at a time is timed. After a late one, the follower is not awaited until `awaited_from`.
    timed_index: int = 0
    apply_deadline: float = NEVER
    awaited_from: float = -NEVER
    sent_commit_index: int = 0
    is_append_due: bool = True
    needs_snapshot: bool = False
    is_writable: bool = True
    exchange_index: int = 0
    # Upper bounds, on the leader's clock, of when each peer's last probe reached this follower,
    # as reported at a time when the follower durably held `probe_report_index`.
    probe_arrival_times: dict[str, float] = field(default_factory=dict)
    probe_report_index: int = 0


class Leadership:
    """The state of one term as leader. It begins by appending `first_payload`, to commit earlier terms.

    `followers` are all other replicas; `participants` and `voters` are subsets. `contact_times` says when
    each peer was last heard, so that a change of leader does not postpone a demotion.
    """

    def __init__(
        self,
        group: int,
        term: int,
        name: str,
        log: ReplicaLog,
        timing: Timing,
        limits: LogLimits,
        now: float,
        contact_times: Mapping[str, float],
        first_payload: bytes = b"",
    ) -> None:
        self._group = group
        self._term = term
        self._log = log
        self._timing = timing
        self._limits = limits
        self._name = name
        self._contact_times = contact_times
        self.followers: dict[str, FollowerProgress] = {}
        # Above the epoch of every removed follower, whose replies may still arrive after it is added again.
        self._first_epoch = 0
        self.append_entry(first_payload, now)
        self.visible_index = log.applied_index
        # Whether any follower has needed a snapshot in this term.
        self.has_requested_snapshot = False
        self.apply_deadline = NEVER

    def append_entry(self, payload: bytes, now: float) -> None:
        """Append an entry that may set a configuration."""
        index = self._log.last_index
        self._log.append(Entry(self._term, payload))
        self.configuration = configuration = self._log.configuration
        for peer in self.followers.keys() - configuration.replicas:
            self._first_epoch = max(self._first_epoch, self.followers.pop(peer).epoch + 1)
        for peer in configuration.replicas:
            if peer != self._name and peer not in self.followers:
                reply_time = self._contact_times[peer]
                self.followers[peer] = FollowerProgress(index, index, now, now, reply_time, self._first_epoch)
        self._group_followers()

    def _group_followers(self) -> None:
        configuration, followers = self.configuration, self.followers.items()
        self.participants = {peer: each for peer, each in followers if peer in configuration.participants}
        self.voters = {peer: each for peer, each in followers if peer in configuration.voters}
        self._required_follower_count = configuration.quorum_size - 1

    def reset_follower(self, peer: str, now: float) -> None:
        """Forget all that `peer` has reported, and ignore the replies of its earlier incarnations."""
        if (previous := self.followers.get(peer)) is not None:
            index = self._log.last_index
            self.followers[peer] = FollowerProgress(
                index, index, now, now, previous.reply_time, previous.epoch + 1
            )
            self._group_followers()

    def stop_awaiting(self, peer: str) -> None:
        """Acknowledge entries without `peer`, which has stopped or replays its log, until it catches up."""
        if (follower := self.followers.get(peer)) is not None:
            follower.awaited_from = NEVER

    def receive_ack(self, sender: str, ack: AppendAck, now: float) -> None:
        follower = self.followers[sender]
        follower.contact_time = follower.reply_time = now
        if ack.epoch != follower.epoch:
            return
        if follower.awaited_from == NEVER and ack.applied_index >= self._log.applied_index:
            follower.awaited_from = now
        follower.is_writable, follower.exchange_index = ack.is_writable, ack.exchange_index
        follower.applied_index = max(follower.applied_index, ack.applied_index)
        if ack.probe_ages_s is not None and ack.match_index >= follower.probe_report_index:
            follower.probe_arrival_times = {peer: now - age_s for peer, age_s in ack.probe_ages_s.items()}
            follower.probe_report_index = ack.match_index
        if ack.match_index > follower.match_index:
            follower.progress_time = now
            follower.match_index = ack.match_index
            follower.window_start = max(follower.window_start, ack.match_index)
            follower.sent_index = max(follower.sent_index, ack.match_index)
            if ack.match_index >= self._log.base_index:
                follower.needs_snapshot = False
            self.advance_commit_index()
        elif ack.match_index == self._log.last_index:
            follower.progress_time = now

    def receive_rejection(self, sender: str, rejection: AppendRejection, now: float) -> None:
        follower = self.followers[sender]
        follower.contact_time = follower.reply_time = now
        if rejection.epoch != follower.epoch or follower.needs_snapshot:
            return
        # The rest of the pipeline is rejected too, and must not rewind the follower again.
        follower.epoch += 1
        index = max(follower.match_index, self._log.find_possible_match(rejection.hint))
        follower.sent_index = follower.window_start = index
        follower.needs_snapshot = index < self._log.base_index
        self.has_requested_snapshot |= follower.needs_snapshot
        follower.is_append_due = True

    def advance_commit_index(self) -> None:
        """Commit what a majority *including the leader* holds durably.

        A follower that has lost its disk relies on the leader's durable position to cover every entry
        that its lost acknowledgements helped to commit. It asks only replicas whose own logs list them as
        voters, so an acknowledgement counts only if it covers the configuration.
        """
        log = self._log
        index = log.durable_index
        if self._required_follower_count:
            match_indexes = sorted([follower.match_index for follower in self.voters.values()])
            index = min(index, match_indexes[-self._required_follower_count])
        if (
            index > log.commit_index
            and log.get_term(index) == self._term
            and self._covers_configuration(index)
        ):
            log.commit_index = index

    def _covers_configuration(self, index: int) -> bool:
        return index >= self._log.configuration_index

    def get_follower_majority_index(self) -> int:
        """Return the index that a majority *without the leader* holds durably, or 0."""
        match_indexes = sorted([follower.match_index for follower in self.voters.values()], reverse=True)
        return max(match_indexes[self._required_follower_count :], default=0)

    def update_visible_index(self, now: float) -> None:
        """Find the index that the leader and every follower that keeps up have applied.

        Acknowledgements wait for it, so that a search after a put finds the document at any such replica.
        No guarantee depends on this (journal/write-cost.md).
        """
        applied_index, timeout_s = self._log.applied_index, self._timing.apply_timeout_s
        self.visible_index, self.apply_deadline = applied_index, NEVER
        for follower in self.voters.values():
            if follower.timed_index and follower.applied_index >= follower.timed_index:
                follower.timed_index = 0
                follower.awaited_from = now if now < follower.apply_deadline else now + timeout_s
            if not follower.match_index or follower.applied_index >= applied_index:
                continue
            if not follower.timed_index:
                follower.timed_index, follower.apply_deadline = applied_index, now + timeout_s
            if follower.awaited_from <= now < follower.apply_deadline:
                self.visible_index = min(self.visible_index, follower.applied_index)
                self.apply_deadline = min(self.apply_deadline, follower.apply_deadline)

    def send_appends(self, is_heartbeat: bool, barrier_index: int, now: float, outbox: Outbox) -> None:
        """Send each follower at most one message: new entries, a commit notice or a heartbeat."""
        log = self._log
        for peer, follower in self.followers.items():
            previous_index = max(follower.sent_index, log.base_index)
            entries = self._take_entries(follower, now) if follower.sent_index < log.last_index else ()
            commit_index = min(log.commit_index, follower.sent_index)
            if entries or is_heartbeat or follower.is_append_due or follower.sent_commit_index < commit_index:
                follower.is_append_due = False
                follower.sent_commit_index = commit_index
                append = Append(
                    self._group,
                    self._term,
                    follower.epoch,
                    previous_index,
                    log.get_term(previous_index),
                    log.commit_index,
                    barrier_index,
                    entries,
                )
                outbox.append((peer, append))

    def _take_entries(self, follower: FollowerProgress, now: float) -> list[Entry]:
        log, window_bytes = self._log, self._limits.window_bytes
        pacing_index = self._get_pacing_index(now)
        entries = []
        while (
            log.base_index <= follower.sent_index < log.last_index
            and log.count_bytes(follower.window_start, follower.sent_index) < window_bytes
            and log.count_bytes(pacing_index, follower.sent_index) < 2 * window_bytes
            and (entry := log.get_entry(follower.sent_index + 1)) is not None
        ):
            entries.append(entry)
            follower.sent_index += 1
        return entries

    def _get_pacing_index(self, now: float) -> int:
        """Return the match index of the slowest follower that keeps up, which the others may not outrun.

        At full throughput it would otherwise fall behind and lose its read lease. A follower that has
        stalled, is not writable or is already far behind holds back nobody.
        """
        log = self._log
        index = log.last_index
        for follower in self.followers.values():
            if (
                log.base_index < follower.match_index < index
                and follower.is_writable
                and self.keeps_up(follower, now)
            ):
                index = follower.match_index
        return index

    def keeps_up(self, follower: FollowerProgress, now: float) -> bool:
        log = self._log
        return (
            follower.match_index >= max(log.base_index, 1)
            and now - follower.progress_time < self._timing.election_timeout_s
            and log.count_bytes(follower.match_index, log.commit_index) < 4 * self._limits.window_bytes
        )

    def is_responsive(self, follower: FollowerProgress, now: float) -> bool:
        return now - follower.contact_time < self._timing.quorum_timeout_s

    def select_successor(self, candidates: Sequence[str], now: float) -> str | None:
        """Among the voting candidates that keep up, prefer a writable one, then the longest durable log."""
        eligible = [
            peer
            for peer in candidates
            if peer in self.voters
            and self.followers[peer].match_index >= max(self._log.base_index, 1)
            and now - self.followers[peer].progress_time < self._timing.election_timeout_s
        ]
        writable = [peer for peer in eligible if self.followers[peer].is_writable]
        return max(writable or eligible, key=lambda peer: self.followers[peer].match_index, default=None)

    def has_quorum(self, now: float) -> bool:
        responsive_count = sum([self.is_responsive(follower, now) for follower in self.voters.values()])
        return responsive_count >= self._required_follower_count

    def get_sent_index(self, now: float) -> int:
        """Return the index up to which no responsive follower needs a payload any more."""
        index = self._log.last_index
        for follower in self.followers.values():
            if follower.sent_index < index and self.is_responsive(follower, now):
                index = follower.sent_index
        return index

    def get_compaction_limit(self, now: float) -> int:
        """Return the highest index whose compaction sets back no follower that is making progress."""
        log = self._log
        limit = log.last_index
        for follower in self.followers.values():
            if (
                now - follower.progress_time < self._timing.catch_up_timeout_s
                and log.count_bytes(follower.match_index, log.last_index) <= self._limits.max_retained_bytes
            ):
                limit = min(limit, follower.match_index)
        return limit
