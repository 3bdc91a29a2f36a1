"""One replica of a Raft group as a state machine without I/O, clocks or global randomness.

The driver feeds it messages, timer events and completed writes, each with a clock reading taken after
the event. After any of them it applies the committed entries and calls `take_completed_barriers`,
`take_messages` and `take_write`. Messages may be sent at once: the core withholds whatever depends on
a write until `complete_write`.
"""

from collections.abc import Sequence
from random import Random

from tenbridge.errors import LimitExceededError, NotLeaderError, OverloadedError
from tenbridge.protocol.configuration import (
    Configuration,
    ReplicaState,
)
from tenbridge.protocol.generations import get_first_term, get_generation
from tenbridge.replication.barriers import BarrierQueue
from tenbridge.replication.disk_lag import DiskLagMonitor
from tenbridge.replication.election import Election, starts_generation
from tenbridge.replication.follower import LeaderSession
from tenbridge.replication.leader import Leadership
from tenbridge.replication.leases import ReadLease
from tenbridge.replication.log import LogWrite, ReplicaLog, StoredLog
from tenbridge.replication.membership import Reconfiguration, create_first_payload
from tenbridge.replication.messages import (
    UNRECOVERED_INDEX,
    Append,
    AppendAck,
    AppendRejection,
    CampaignRequest,
    CoreMessage,
    Entry,
    Outbox,
    Position,
    Probe,
    RecoveryReply,
    RecoveryRequest,
    StopNotice,
    TokenReply,
    TokenRequest,
    TransferRequest,
    VoteReply,
    VoteRequest,
)
from tenbridge.replication.recovery import NEVER, RecoveryExchange
from tenbridge.replication.settings import LogLimits, Timing
from tenbridge.replication.stop_records import RestartTokens, StopRecord
from tenbridge.replication.transfer import LeadershipTransfer


class ReplicaCore:
    """`stored` and the state machine's `applied` position are durable. `random` differs at every start.

    `configuration` is the one at `applied`. The driver calls `set_site_nodes` before the first event.

    If `stored` is incomplete, the driver has durably marked it so, until a `LogWrite` says otherwise.
    """

    def __init__(
        self,
        group: int,
        name: str,
        configuration: Configuration,
        stored: StoredLog,
        applied: Position,
        timing: Timing,
        limits: LogLimits,
        random: Random,
        now: float,
        clock_generation: int,
    ) -> None:
        self.group = group
        self.name = name
        self._timing = timing
        self._limits = limits
        self.log = ReplicaLog(stored, applied, configuration, limits)
        self.term = max(stored.term, self.log.get_term(self.log.last_index))
        self._durable_term = self._written_term = self.term
        self._write_start_time = NEVER
        incarnation = random.getrandbits(62)
        self.recovery = RecoveryExchange(
            group, name, self.log.configuration, incarnation, timing, now, clock_generation
        )
        self.recovery.has_lost_entries = self._has_written_loss = stored.is_incomplete(applied)
        self.recovery.is_loss_stored = self._has_written_loss
        self.lease = ReadLease(group, name, incarnation, timing, now)
        self.barriers = BarrierQueue(self.lease, timing.barrier_wait_s)
        self._election = Election(group, name, timing, random)
        self.leadership: Leadership | None = None
        self._reconfiguration: Reconfiguration | None = None
        self._transfer: LeadershipTransfer | None = None
        self._session: LeaderSession | None = None
        self.leader: str | None = None
        self._peer_incarnations: dict[str, int] = {}
        # A peer's stop notice awaits its next incarnation, and is then returned to that one only.
        self._pending_stop_notices: dict[str, StopNotice] = {}
        self._assigned_stop_notices: dict[str, StopNotice | None] = {}
        self.tokens = RestartTokens(group, name, incarnation)
        self.disk_lag = DiskLagMonitor(timing)
        # Set by the node. It only guides the choice of a leader.
        self.is_writable = True
        # Set by the node: the payload of the first entry of each term that this replica leads.
        self.first_payload = b""
        self._heartbeat_deadline = timing.get_next_heartbeat(now)
        self._is_heartbeat_due = False
        self._outbox: Outbox = []
        # The newest vote message for each member, until the current term is durable.
        self._withheld_votes: dict[str, VoteRequest | VoteReply] = {}
        self.log.on_configuration_change = self._adopt_configuration
        self._adopt_configuration()

    @property
    def configuration(self) -> Configuration:
        """The newest configuration that this replica knows of, committed or not."""
        return self.log.configuration if self.recovery.is_recovered else self.recovery.configuration

    @property
    def state(self) -> ReplicaState:
        recovery, configuration = self.recovery, self.configuration
        if not recovery.is_complete:
            return ReplicaState.OUTDATED if recovery.is_outdated else ReplicaState.RECOVERING
        if self.name not in configuration.replicas:
            return ReplicaState.UNLISTED
        if not recovery.is_recovered:
            return ReplicaState.CATCHING_UP
        if self.name not in configuration.voters:
            return ReplicaState.LEARNER
        return ReplicaState.FOLLOWER if self.leadership is None else ReplicaState.LEADER

    @property
    def is_preferred_leader(self) -> bool:
        return self._election.is_preferred

    # Requests of the local node

    def set_site_nodes(self, names: Sequence[str]) -> None:
        """`names` includes every node that may hold a replica. An only replica never gets a peer."""
        self.recovery.site_nodes = names if len(self.log.configuration.voters) > 1 else ()

    def change_members(self, members: Sequence[str], observers: Sequence[str] = ()) -> bool:
        """Return whether this target is committed. Until then, the request ends with the leadership."""
        if self._reconfiguration is None:
            raise self.create_not_leader_error()
        return self._reconfiguration.request_target(members, observers)

    def propose(self, payload: bytes, is_barrier: bool) -> int:
        """Append an entry and return its index. It is lost if the leadership ends before it is applied."""
        log, limits = self.log, self._limits
        if len(payload) > limits.max_entry_bytes:
            raise LimitExceededError(
                f"payload of {len(payload)} bytes exceeds max_entry_bytes={limits.max_entry_bytes}"
            )
        if self.leadership is None or self._transfer is not None:
            raise self.create_not_leader_error()
        unapplied_bytes = log.count_bytes(min(log.applied_index, log.durable_index), log.last_index)
        if unapplied_bytes >= limits.max_unapplied_bytes:
            raise OverloadedError(
                f"shard {self.group} has reached max_unapplied_bytes={limits.max_unapplied_bytes}"
            )
        if is_barrier and len(self.barriers) >= limits.max_pending_barriers:
            raise OverloadedError(
                f"shard {self.group} has reached max_pending_barriers={limits.max_pending_barriers}"
            )
        log.append(Entry(self.term, payload))
        if is_barrier:
            self.barriers.add(log.last_index)
        return log.last_index

    def create_not_leader_error(self) -> NotLeaderError:
        leader = self.leader if self._transfer is None else self._transfer.successor
        return NotLeaderError(f"node {self.name} is not the leader of shard {self.group}", leader=leader)

    def request_leadership(self) -> None:
        if self.leadership is None and self.leader is not None and self._can_campaign():
            self._outbox.append((self.leader, TransferRequest(self.group, self.term)))

    def transfer_leadership(self, candidates: Sequence[str], now: float) -> bool:
        """Return whether a transfer is in progress. It is abandoned after the election timeout."""
        successor = self.leadership.select_successor(candidates, now) if self.leadership else None
        if successor is not None and self._transfer is None:
            self._transfer = LeadershipTransfer(successor, now + self._timing.election_timeout_s)
        return self._transfer is not None

    def create_stop_notice(self, connected_peers: Sequence[str]) -> Outbox:
        """Return at most one message. The driver must send and acknowledge nothing after it."""
        peers = [peer for peer in self._list_confirming_peers() if peer in connected_peers]
        if not peers or not self.recovery.is_recovered or not self._has_shortest_lease():
            return []
        probe_id, duration_s = self.lease.get_peer_probe_id(peers[0]), self._timing.lease_duration_s
        notice = StopNotice(self.group, probe_id, self.term, self._get_durable_position(), duration_s)
        return [(peers[0], notice)]

    def create_stop_record(self, is_stored: bool) -> StopRecord | None:
        """The driver must send and acknowledge nothing after it, and give the next process one record."""
        recovery = self.recovery
        is_intact = recovery.is_recovered or recovery.is_disk_confirmed
        if not is_intact or recovery.has_lost_entries or not self._has_shortest_lease():
            return None
        if not recovery.is_complete:
            self.tokens.discard_restored_tokens()
        duration_s = self._timing.lease_duration_s
        record = StopRecord(
            self.term, self._get_durable_position(), duration_s, {**self.tokens.issued_tokens}
        )
        return self.tokens.add_tokens(record, self._list_confirming_peers()) if is_stored else record

    def restore_stop_record(self, record: StopRecord) -> None:
        """Call it before the first event."""
        if (
            self.term == record.term
            and self._get_durable_position() >= record.durable_position
            and self._timing.configured_lease_duration_s == record.lease_duration_s
            and not self.recovery.has_lost_entries
        ):
            self.tokens.restore_record(record)
            self.recovery.is_disk_confirmed = self.tokens.is_record_confirmed()

    def _has_shortest_lease(self) -> bool:
        """If so, an absent peer has nothing to learn or to tell about the duration."""
        return self._timing.lease_duration_s == self._timing.configured_lease_duration_s

    def _list_confirming_peers(self) -> list[str]:
        """Return the voters that can confirm a clean stop, the one with the newest probe first."""
        configuration = self.log.configuration
        # With more participants, the configuration could change without this replica and that peer.
        if self.name not in configuration.voters or len(configuration.participants) > 3:
            return []
        peers = [peer for peer in configuration.voters if peer != self.name]
        return sorted(peers, key=self.lease.probe_arrival_times.__getitem__, reverse=True)

    def start_generation(self, min_generation: int, now: float) -> None:
        """Declare a loss that no replica can see on its disk."""
        self.recovery.declare_loss(min_generation)
        self._restart_recovery(now)

    def join_generation(self, generation: int, now: float) -> bool:
        """Continue as a replica of `generation` whose log was cut. Return False unless this one is outdated.

        A peer with a durable entry of `generation` must have confirmed that its history begins with this log.
        """
        if self.recovery.is_complete or not self.recovery.is_outdated or generation <= self.generation:
            return False
        self.recovery.has_lost_entries, self.recovery.is_outdated = True, False
        self._enter_term(get_first_term(generation), now)
        return True

    def report_disconnect(self, peer: str, now: float) -> None:
        if peer == self.leader:
            self._election.expedite_campaign(now)
        elif self.leadership is not None:
            self.leadership.stop_awaiting(peer)

    # Timers

    def get_deadline(self) -> float:
        """Return the time at which `handle_timer` is due."""
        return min(
            self._heartbeat_deadline,
            self._election.deadline,
            self.recovery.deadline,
            self.barriers.deadline,
            NEVER if self.leadership is None else self.leadership.apply_deadline,
        )

    def handle_timer(self, now: float) -> None:
        if now >= self._heartbeat_deadline:
            self._handle_heartbeat_timer(now)
        if now >= self.recovery.deadline:
            self.recovery.send_requests(now, self._outbox)
            self.tokens.send_requests(self._outbox)
            self._finish_recovery_round(now)
        if now >= self._election.deadline:
            self.leader = None
            if self._can_campaign():
                self._start_campaign(True, now)
            else:
                self._election.schedule_retry(now)

    def _handle_heartbeat_timer(self, now: float) -> None:
        delay_s = now - self._heartbeat_deadline
        self._heartbeat_deadline = self._timing.get_next_heartbeat(now)
        self._is_heartbeat_due = True
        self.tokens.send_requests(self._outbox)
        if self._transfer is not None and now >= self._transfer.deadline:
            self._transfer = None
        if delay_s > self._timing.heartbeat_interval_s:
            # This process was paused, and the peers' messages are probably waiting in its sockets.
            self._election.deadline = max(self._election.deadline, now + self._timing.heartbeat_interval_s)
            self.disk_lag.discard_samples()
        elif self._detect_disk_lag(now) and self.leadership is not None:
            # A transfer would wait for the local disk.
            if (
                successor := self.leadership.select_successor(self.log.configuration.voters, now)
            ) is not None:
                self._outbox.append((successor, CampaignRequest(self.group, self.term)))
            self._become_follower(now)
        elif self.leadership is not None and (
            not self.leadership.has_quorum(now) or now - self._write_start_time > self._timing.write_timeout_s
        ):
            self._become_follower(now)
        else:
            self._continue_reconfiguration(now)

    def _detect_disk_lag(self, now: float) -> bool:
        index = self.leadership.get_follower_majority_index() if self.leadership else self.log.commit_index
        return self.disk_lag.detect_lag(self.log.durable_index, index, now)

    # Incoming messages

    def receive(self, sender: str, message: CoreMessage, now: float) -> None:
        if isinstance(message, Probe):
            if self.recovery.is_complete:
                self.lease.receive_probe(sender, message, self._get_probe_index(), now)
        elif isinstance(message, RecoveryRequest):
            self._limit_lease_duration(sender, message.lease_duration_s, now)
            if self.recovery.is_complete and self._must_recover_for(message.highest_term):
                self._restart_recovery(now)
            self._answer_recovery_request(sender, message, now)
        elif isinstance(message, RecoveryReply):
            self._limit_lease_duration(sender, message.lease_duration_s, now)
            if self.recovery.add_reply(sender, message):
                self._finish_recovery_round(now)
        elif isinstance(message, TokenRequest):
            if (reply := self.tokens.answer_request(sender, message)) is not None:
                self._outbox.append((sender, reply))
        elif isinstance(message, TokenReply):
            self.tokens.receive_reply(sender, message)
            self.recovery.is_disk_confirmed |= self.tokens.is_record_confirmed()
            self.recovery.release_position(self._get_durable_position())
        elif isinstance(message, StopNotice):
            if self.lease.is_after_restart(sender, message.probe_id):
                self._pending_stop_notices[sender] = message
        elif self.recovery.is_complete:
            if message.term > self.term:
                if self._must_recover_for(message.term):
                    self._restart_recovery(now)
                    return
                self._enter_term(message.term, now)
            if isinstance(message, Append):
                self._receive_append(sender, message, now)
            elif isinstance(message, VoteRequest):
                self._answer_vote_request(sender, message, now)
            elif isinstance(message, VoteReply):
                self._count_vote(sender, message, now)
            elif isinstance(message, CampaignRequest):
                if message.term == self.term and self._can_campaign():
                    self._start_campaign(False, now)
            elif self.leadership and message.term == self.term and sender in self.leadership.followers:
                if isinstance(message, AppendAck):
                    self.leadership.receive_ack(sender, message, now)
                elif isinstance(message, TransferRequest):
                    self.transfer_leadership([sender], now)
                else:
                    self.leadership.receive_rejection(sender, message, now)

    def _receive_append(self, sender: str, append: Append, now: float) -> None:
        if append.term < self.term:
            self._outbox.append((sender, AppendRejection(self.group, self.term, -1, Position(0, 0))))
            return
        if self.leadership is not None:
            raise RuntimeError(
                f"shard {self.group} has two leaders in term={self.term}: {self.name}, {sender}"
            )
        if self._session is None:
            self._session = LeaderSession(self.group, self.term, sender, self.log, self.lease)
        self.leader = sender
        self._election.record_leader_contact(now)
        self._session.receive_append(append, self._outbox)

    # Configuration changes

    def _adopt_configuration(self) -> None:
        self.lease.set_configuration(self.log.configuration)
        self._election.set_configuration(self.log.configuration)
        self.tokens.set_configuration(self.log.configuration)
        self._discard_stop_notices()

    def _discard_stop_notices(self) -> None:
        """After a change, the process that follows a notice may have recovered without this replica."""
        self._pending_stop_notices.clear()
        self._assigned_stop_notices.clear()

    def _continue_reconfiguration(self, now: float) -> None:
        log, reconfiguration = self.log, self._reconfiguration
        if reconfiguration is None:
            is_committed = self.recovery.exchange_index < log.configuration_index <= log.commit_index
            if is_committed and self.name in log.configuration.staging:
                self.recovery.request_round(log.commit_index, now)
        elif (
            self._transfer is None
            and not reconfiguration.start_change(now)
            and reconfiguration.must_resign(now)
        ):
            self.transfer_leadership(reconfiguration.members, now)

    # Recovery

    def _must_recover_for(self, term: int) -> bool:
        """Only the exchange tells whether a later generation has started without this replica."""
        is_new_group = not self.log.last_index and not self.recovery.has_lost_entries
        return get_generation(term) > self.generation and not is_new_group

    def _restart_recovery(self, now: float) -> None:
        self._session = None
        self._withheld_votes.clear()
        self._become_follower(now)
        self._election.deadline = NEVER
        self.lease.revoke()
        self.recovery.restart(now)
        self.tokens.discard_record()

    def _limit_lease_duration(self, peer: str, duration_s: float, now: float) -> None:
        self.lease.limit_duration(peer, duration_s)
        self._heartbeat_deadline = min(self._heartbeat_deadline, self._timing.get_next_heartbeat(now))

    def _answer_recovery_request(self, sender: str, request: RecoveryRequest, now: float) -> None:
        self.tokens.observe_process(sender, request.incarnation)
        if self._peer_incarnations.get(sender) != request.incarnation:
            self._peer_incarnations[sender] = request.incarnation
            self._assigned_stop_notices[sender] = self._pending_stop_notices.pop(sender, None)
            if self.leadership is not None:
                self.leadership.reset_follower(sender, now)
            self.report_disconnect(sender, now)
            self._election.report_restart()
            self.tokens.send_requests(self._outbox)
            if sender in self.recovery.get_awaited_peers():
                self._outbox.append((sender, self.recovery.create_request()))
        reply = self._create_recovery_reply(request.nonce)
        reply.stop_notice = self._assigned_stop_notices.get(sender)
        self._outbox.append((sender, reply))

    def _create_recovery_reply(self, nonce: int) -> RecoveryReply:
        return RecoveryReply(
            self.group,
            nonce,
            self.term,
            self._get_durable_position(),
            self.log.get_position(self.log.commit_index),
            self._timing.configured_lease_duration_s,
            self.log.get_term(self.log.last_index),
            self.recovery.has_lost_entries,
            self.log.get_configuration(self.log.durable_index),
            self.recovery.is_recovered,
        )

    def _finish_recovery_round(self, now: float) -> None:
        recovery, was_complete = self.recovery, self.recovery.is_complete
        if recovery.finish_round(self._create_recovery_reply(0)) and (
            not was_complete or get_generation(recovery.highest_term) > self.generation
        ):
            self.tokens.discard_restored_tokens()
            self._enter_term(recovery.highest_term, now)
            self._election.abstain_from_voting()
            self._election.expedite_campaign(now)

    @property
    def generation(self) -> int:
        return get_generation(self.term)

    def get_entry_generation(self) -> int:
        """Return the generation of the last durable entry."""
        return get_generation(self._get_durable_position().term)

    def is_current_generation(self, position: Position) -> bool:
        return get_generation(position.term) == self.generation

    def _get_durable_position(self) -> Position:
        return self.log.get_position(self.log.durable_index)

    def _get_vote_position(self) -> Position:
        position = self.log.get_position(self.log.last_index)
        return max(position, self.recovery.borrowed or position)

    def _get_probe_index(self) -> int:
        borrowed = self.recovery.borrowed
        return self.log.last_index if borrowed is None else max(self.log.last_index, borrowed.log_index)

    # Elections

    def _enter_term(self, term: int, now: float) -> None:
        self.term = term
        self._session = None
        self._withheld_votes.clear()
        self._election.voted_for = None
        self._become_follower(now)

    def _become_follower(self, now: float) -> None:
        if self.leadership is not None:
            self.leadership = self._transfer = self._reconfiguration = None
            self.barriers.discard_unapplied()
            self._election.postpone_campaign(now)
        self._election.campaign = None
        self.leader = None

    def _can_campaign(self) -> bool:
        return self.recovery.is_recovered and (
            self.name in self.log.configuration.voters
            or starts_generation(self.term, self._get_vote_position())
        )

    def _start_campaign(self, is_pre_vote: bool, now: float) -> None:
        if not is_pre_vote:
            self._enter_term(self.term + 1, now)
        campaign = self._election.start_campaign(
            self.term, self._get_vote_position(), is_pre_vote, self.recovery.list_site_peers(), now
        )
        for peer in campaign.electorate:
            self._withheld_votes[peer] = campaign.request
        self._withheld_votes[self.name] = VoteReply(self.group, self.term, campaign.request.ballot, True)
        self._release_votes(now)

    def _answer_vote_request(self, sender: str, request: VoteRequest, now: float) -> None:
        is_granted = (
            request.term == self.term
            and self.leadership is None
            and self._election.decide_vote(sender, request, self._get_vote_position(), now)
        )
        self._withheld_votes[sender] = VoteReply(self.group, self.term, request.ballot, is_granted)
        self._release_votes(now)

    def _release_votes(self, now: float) -> None:
        if self._durable_term < self.term:
            return
        own_vote = self._withheld_votes.pop(self.name, None)
        self._outbox.extend(self._withheld_votes.items())
        self._withheld_votes.clear()
        if isinstance(own_vote, VoteReply):
            self._count_vote(self.name, own_vote, now)

    def _count_vote(self, voter: str, reply: VoteReply, now: float) -> None:
        campaign = self._election.count_vote(voter, reply)
        if campaign is None:
            return
        if campaign.request.is_pre_vote:
            self._start_campaign(False, now)
            return
        self.leadership = Leadership(
            self.group,
            self.term,
            self.name,
            self.log,
            self._timing,
            self._limits,
            now,
            self.lease.probe_arrival_times,
            create_first_payload(campaign, self.log.configuration, self.first_payload),
        )
        self._reconfiguration = Reconfiguration(
            self.name, self.leadership, self.log, self.barriers, self._timing
        )
        self.leader = self.name
        self._election.deadline = NEVER

    # Disk

    @property
    def has_pending_write(self) -> bool:
        return (
            self.log.has_unwritten_entries
            or self._written_term < self.term
            or self._has_written_loss != self.recovery.has_lost_entries
        )

    def is_write_hung(self, now: float) -> bool:
        """Such a replica still answers heartbeats, so it does not count as silent."""
        return now - self._write_start_time >= self._timing.demotion_timeout_s

    def take_write(self, now: float) -> LogWrite:
        """Return everything unwritten. Call `complete_write` after its fsync and before the next call."""
        self._written_term = self.term
        self._write_start_time = now
        self._has_written_loss = self.recovery.has_lost_entries
        self.recovery.is_loss_stored |= self._has_written_loss
        return self.log.start_write(self.term, self._has_written_loss)

    def complete_write(self, now: float) -> None:
        self._durable_term = self._written_term
        self._write_start_time = NEVER
        self.log.complete_write()
        if self.leadership is not None:
            self.leadership.advance_commit_index()
        self.recovery.is_loss_stored = self._has_written_loss
        if self.recovery.borrowed is not None:
            self.recovery.release_position(self._get_durable_position())
        if self._withheld_votes:
            self._release_votes(now)

    def get_compaction_limit(self, now: float) -> int:
        """Return the highest index that may be compacted once the state machine has flushed it."""
        if self.leadership is None:
            return self.log.durable_index
        return min(self.log.durable_index, self.leadership.get_compaction_limit(now))

    # Snapshots

    def is_snapshot_needed_by(self, peer: str, now: float) -> bool:
        if self.leadership is None or (follower := self.leadership.followers.get(peer)) is None:
            return False
        return follower.needs_snapshot and self.leadership.is_responsive(follower, now)

    def can_install_snapshot(self, leader_term: int, position: Position) -> bool:
        """Return whether a snapshot from the leader of `leader_term` holds entries that the log lacks."""
        return (
            self._session is not None
            and leader_term == self.term
            and position.log_index > self.log.commit_index
            and not self.log.contains(*position)
        )

    def complete_snapshot(self, position: Position, configuration: Configuration) -> None:
        """Continue from a snapshot that the state machine has installed durably."""
        self.log.reset(position, configuration)
        self.recovery.release_position(position)

    # Output

    def get_committed_entry(self) -> Entry | None:
        """Return the entry after `log.applied_index`, which the driver increments after applying it."""
        log = self.log
        return log.get_entry(log.applied_index + 1) if log.applied_index < log.commit_index else None

    def get_visible_index(self) -> int:
        """Return the index up to which ordinary entries may be acknowledged, after `take_messages`."""
        return self.log.applied_index if self.leadership is None else self.leadership.visible_index

    def take_completed_barriers(self, now: float) -> Sequence[int]:
        """The result includes the barriers before configuration changes, which no caller has proposed."""
        if not self.barriers.newest_index:
            return ()
        indexes = self.barriers.take_completed(self.log.applied_index, self.leadership, now)
        if self._reconfiguration and self._reconfiguration.finish_change(
            indexes, self._transfer is None, now
        ):
            self._continue_reconfiguration(now)
        return indexes

    def take_messages(self, now: float) -> Outbox:
        """Return the messages that are due, batching all events since the last call; renew the lease."""
        outbox, self._outbox = self._outbox, []
        is_heartbeat, self._is_heartbeat_due = self._is_heartbeat_due, False
        if not self.recovery.is_complete:
            return outbox
        log = self.log
        consumed_index = log.applied_index
        if self.leadership is not None:
            self.leadership.update_visible_index(now)
            # No message may outlive the leader's knowledge that its generation has an entry.
            if log.get_term(log.durable_index) == self.term or self.is_current_generation(
                self._get_durable_position()
            ):
                self.leadership.send_appends(is_heartbeat, self.barriers.newest_index, now, outbox)
            consumed_index = min(consumed_index, self.leadership.get_sent_index(now))
            if (transfer := self._transfer) and transfer.is_campaign_due(self.leadership, log, self.barriers):
                transfer.is_campaign_requested = True
                outbox.append((transfer.successor, CampaignRequest(self.group, self.term)))
        elif self._session is not None:
            is_writable = self.is_writable and not self.disk_lag.has_recent_lag(now)
            exchange_index = (
                log.commit_index if self.recovery.exchange_index >= log.configuration_index else 0
            )
            if self.recovery.has_lost_entries or self.recovery.is_loss_stored:
                exchange_index = UNRECOVERED_INDEX
            self._session.send_ack(is_heartbeat, is_writable, exchange_index, now, outbox)
        log.evict_payloads(consumed_index)
        # Until a generation has an entry, a read could miss acknowledged entries and not know of their loss.
        if (is_heartbeat or self.lease.has_due_probe()) and self.is_current_generation(
            self._get_vote_position()
        ):
            self.lease.send_probes(now, is_heartbeat, self._get_probe_index(), outbox)
        if not self.recovery.is_loss_stored:
            self.lease.extend_expiry(log.applied_index)
        return outbox
