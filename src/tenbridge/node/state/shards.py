"""The shard replicas and indexes that one node hosts."""

import asyncio
import logging
import secrets
from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, Self

import numpy as np

from tenbridge.config import SiteEntry
from tenbridge.errors import (
    InvalidRequestError,
    NotLeaderError,
    RecoveryPendingError,
    TenbridgeError,
    UnavailableError,
    VersionNotReadyError,
)
from tenbridge.index.version_index import VersionIndex
from tenbridge.node.state.generation import SiteGeneration
from tenbridge.node.state.log_tail import LogTail, summarize_log_tail
from tenbridge.node.state.snapshot import NodeSnapshot, ReplicaSnapshot
from tenbridge.node.state.steady_clock import SteadyClock
from tenbridge.protocol.configuration import ReplicaState
from tenbridge.protocol.data_loss import EntryId, PositionReport
from tenbridge.protocol.feature_levels import require_finalised_level
from tenbridge.protocol.forwarding import PROBE_LEADER
from tenbridge.protocol.generations import GENERATION_DURATION_MS, get_generation
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import SitePolicy
from tenbridge.protocol.site import REPLICATE
from tenbridge.protocol.versions import RolloutRecord, Signed
from tenbridge.replication.host import Replica, ReplicationHost, get_group_directory
from tenbridge.replication.messages import Position
from tenbridge.replication.replica import verify_only_replica
from tenbridge.storage.commands import Command, StartTermCommand, encode_command
from tenbridge.storage.database import DatabaseDirectory
from tenbridge.storage.document_store import DocumentReader, read_applied_index
from tenbridge.storage.rows import RowSnapshot
from tenbridge.storage.shard_state import KeyedCommand, ShardState
from tenbridge.terms.shard_terms import ShardTerms
from tenbridge.terms.sharing import match_metadata
from tenbridge.transport.network import IncomingCall, Network

logger = logging.getLogger(__name__)


class ShardReplica:
    __slots__ = (
        "_initial_tail",
        "_is_history_verified",
        "has_peer_history",
        "log",
        "may_reassign_rows",
        "members",
        "pair_update_lock",
        "shard",
        "state",
        "terms",
        "witnessed_entries",
    )

    terms: ShardTerms  # Set by `LocalShards.attach_terms`.

    def __init__(self, shard: int, members: list[str], state: ShardState, log: Replica) -> None:
        self.shard = shard
        self.members = members
        # One page of training pairs is in flight, however many writes wait for theirs.
        self.pair_update_lock = asyncio.Lock()
        self._is_history_verified = False
        # Whether the log has reached the last applied entry of a peer that serves documents.
        self.has_peer_history = False
        self.state = state
        self.log = log
        # If so, the node discards at its start what it has derived from rows beyond those of the database.
        self.may_reassign_rows = len(members) == 1 or not log.has_current_entry
        # The newest committed entry that each gateway has seen. Gateways may have seen different histories.
        self.witnessed_entries: dict[str, EntryId] = {}
        state.hidden_records.retention_s = log.barrier_wait_s
        log.set_first_payload(encode_command(StartTermCommand(1 + secrets.randbits(62))))
        self._initial_tail = summarize_log_tail(self._applied_position, log.storage.scan_unapplied_entries())

    @property
    def _applied_position(self) -> Position:
        return Position(self.state.applied_term, self.state.applied_index)

    @property
    def unapplied_tail(self) -> LogTail:
        """The entries that were unapplied at the node's start, until all are applied or replaced."""
        return self._initial_tail if self._applied_position < self._initial_tail.last_position else LogTail()

    def get_state(self) -> ReplicaState:
        """Status, routing advice, leadership and moves all follow this state."""
        if not (state := self.log.state).is_current:
            return state
        if not self.log.is_caught_up:
            return ReplicaState.LAGGING
        return state if self.verify_history() else ReplicaState.UNVERIFIED

    def verify_history(self) -> bool:
        """Return whether documents may be served, although the disk may have been rolled back.

        That takes a gateway's report, or the history of a serving peer. The result then stays, because a
        follower can lag.
        """
        if not self._is_history_verified and not self.needs_position_report:
            self._is_history_verified = not self.may_have_unrecorded_loss
        return self._is_history_verified

    def require_verified_history(self) -> None:
        if not self.verify_history():
            raise UnavailableError(f"shard={self.shard} may lack writes that a gateway has seen")

    @property
    def needs_position_report(self) -> bool:
        return not self.witnessed_entries and not self.has_peer_history

    @property
    def may_have_unrecorded_loss(self) -> bool:
        """A loss takes effect with the first entry of its generation."""
        return get_generation(self.state.applied_term) != self.log.generation or self.lacks_witnessed_entry

    @property
    def lacks_witnessed_entry(self) -> bool:
        return any(map(self.lacks_entry, self.witnessed_entries.values()))

    def lacks_entry(self, entry: EntryId) -> bool:
        """Return whether the committed `entry` is absent, and no later generation says so."""
        if entry.leader_id and self.state.term_history.last_entry.extends(entry):
            return False
        return self.log.lacks_entry(Position(entry.term, entry.log_index)) or (
            get_generation(entry.term) == self.log.generation
            and self.state.term_history.excludes_entry(entry)
        )

    @property
    def rows(self) -> RowSnapshot:
        return self.state.store.rows

    @property
    def shared_rows(self) -> RowSnapshot:
        """`rows` without the private documents."""
        return self.state.store.shared_rows

    @property
    def record(self) -> RolloutRecord | None:
        return self.state.record

    @property
    def fenced_below(self) -> int:
        return self.state.control.fenced_below

    @property
    def is_witness_recovering(self) -> bool:
        return self.state.control.witness.is_recovering

    def open_reader(self) -> DocumentReader:
        return self.state.store.open_reader()

    def create_snapshot(self) -> ReplicaSnapshot:
        term_view = self.terms.get_view()
        readers: list[DocumentReader] = []

        def open_shared_reader() -> DocumentReader:
            if not readers:
                readers.append(self.open_reader())
            return readers[0]

        return ReplicaSnapshot(
            self.log,
            self.rows,
            self.shared_rows,
            self.record,
            self.fenced_below,
            self.is_witness_recovering,
            term_view,
            open_shared_reader,
            self.verify_history,
        )

    def require_leadership(self) -> None:
        if not self.log.is_leader:
            raise NotLeaderError(f"this node does not lead shard={self.shard}", leader=self.log.leader)

    def require_witnessed_entries(self, gateway: str) -> None:
        """A rolled-back shard looks intact until `gateway` has reported the entry that it knows."""
        if gateway not in self.witnessed_entries or self.lacks_witnessed_entry:
            raise UnavailableError(f"shard={self.shard} may lack writes that {gateway} has seen")

    def require_recorded_losses(self) -> None:
        """Raise unless each loss of data has reached the shard's state, and has closed the site.

        A shard adopts its rollout record only after that closure.
        """
        self.require_verified_history()
        if self.record is None:
            raise VersionNotReadyError(f"shard={self.shard} has not yet received a model")
        if self.may_have_unrecorded_loss:
            raise UnavailableError(f"shard={self.shard} may have lost acknowledged writes")

    async def confirm_leadership(self) -> Self:
        """Return once every committed entry is applied, and any loss has closed the site."""
        self.require_leadership()
        await self.log.confirm_read()
        self.require_recorded_losses()
        return self

    def require_writable(self) -> None:
        """Only the leader checks for a loss, because the logs of earlier releases have writes after one."""
        self.require_leadership()
        self.require_recorded_losses()
        if self.state.recovery.refuses_writes:
            raise RecoveryPendingError(f"shard={self.shard} {self.state.recovery.describe_refusal()}")

    async def commit_command(self, command: Command, *, barrier: bool = False) -> Any:
        """Return the command's result once it is acknowledged, as `Replica.propose` defines."""
        if isinstance(command, KeyedCommand):
            self.require_writable()
        require_finalised_level(command, self.state.store.feature_level)
        result = await self.log.propose(encode_command(command), barrier=barrier)
        if isinstance(result, TenbridgeError):
            raise result
        return result


def _open_state(data_directory: Path, shard: int, *, is_replicated: bool) -> ShardState:
    directory = data_directory / "documents" / f"shard-{shard}"
    path = DatabaseDirectory(directory).current_path
    if not is_replicated and any(path.glob("*.sst")):
        # Opening for writing deletes the table files that a damaged MANIFEST omits, and no peer has them.
        verify_only_replica(get_group_directory(data_directory / "log", shard), read_applied_index(path))
    state = ShardState(
        directory, is_replicated=is_replicated, holds_policy=shard == 0, match_metadata=match_metadata
    )
    state.directory.sync_ancestors()
    return state


class LocalShards:
    """`record` and `policy` are the newest that this node knows its site's shard 0 has committed.

    Shard states, indexes and term indexes call `on_change` when they change, which discards the snapshot.
    """

    def __init__(self, network: Network, site: SiteEntry, directory: Path, lease_duration_s: float) -> None:
        self.shard_count = site.shard_count
        self.record: RolloutRecord | None = None
        self.signed_record: Signed | None = None
        self.policy = SitePolicy()
        self.clock = SteadyClock()
        # Each gateway's last position report, with the time of its arrival.
        self.gateway_reports: dict[str, tuple[float, PositionReport]] = {}
        self.is_restart_needed = False
        # Called with the shard whenever a replica has applied an entry.
        self.on_applied_entry: Callable[[int], None] = lambda shard: None
        self._network = network
        self._site = network.get_site(site.name)
        self.indexes: Mapping[str, VersionIndex] = {}
        # By digest and shard. A preempted worker keeps that file's lock, for which a put would stop the loop.
        self.worker_column_counts: Counter[tuple[str, int]] = Counter()
        self._snapshot: NodeSnapshot | None = None
        # Those of the shards that have not changed since the last snapshot.
        self._replica_snapshots: dict[int, ReplicaSnapshot] = {}
        self._change_events: list[asyncio.Event] = []

        name = network.identity.name
        groups: dict[int, tuple[list[str], ShardState]] = {}
        for shard in self._site.placement.get_hosted_shards(name):
            members = self._site.placement.list_voters(shard)
            state = _open_state(directory, shard, is_replicated=len(members) > 1)
            state.on_vectors = partial(self._store_vectors, shard)
            state.on_change = partial(self._handle_applied_entry, shard)
            state.on_control_change = partial(self._handle_control_change, state)
            self._handle_control_change(state)
            groups[shard] = (members, state)

        self.host = ReplicationHost(
            name,
            directory / "log",
            groups,
            self._send_payload,
            lease_duration_s,
        )
        self.host.send_context = network.flusher
        self.replicas = {
            shard: ShardReplica(shard, members, state, self.host.replicas[shard])
            for shard, (members, state) in groups.items()
        }
        self.generation = SiteGeneration(directory, network, self.host)
        for replica in self.replicas.values():
            replica.log.storage.on_new_generation = partial(self._handle_new_generation, replica)
            replica.state.on_loss_status_change = replica.log.storage.request_flush
            if replica.state.directory.has_quarantined_database:
                # If every replica is quarantined, the shard must stay unavailable and not start empty.
                replica.log.require_nonempty_log()
        network.register_callback(REPLICATE, self._receive_payload)
        network.register_callback(PROBE_LEADER, self._answer_probe)
        network.watch_sender_clocks(self.host.observe_clock)
        self._follow_placement()
        self._site.watch_placement(self._follow_placement)

    def _follow_placement(self) -> None:
        placement = self._site.placement
        self.host.set_nodes([node.name for node in placement.nodes if node.hosted_shards])
        for shard, replica in self.replicas.items():
            replica.members = placement.list_voters(shard)
        name = self._network.identity.name
        self.serving_replicas = [replica for replica in self.replicas.values() if name in replica.members]
        for peer in self._site.peers:
            if peer.name != name:
                peer.on_disconnect = self.host.report_disconnect
                peer.connect()

    def get_snapshot(self) -> NodeSnapshot:
        """The first call after a change creates the snapshot, so applying an entry does not."""
        if self._snapshot is None:
            for shard in self.replicas.keys() - self._replica_snapshots.keys():
                self._replica_snapshots[shard] = self.replicas[shard].create_snapshot()
            self._snapshot = NodeSnapshot(
                self.record,
                self.signed_record,
                self.policy,
                self._replica_snapshots.copy(),
                self.indexes,
                plans={},
            )
        return self._snapshot

    async def announce_stop(self) -> None:
        """Stop replicating, and return once the peers have the stop notices, or after a timeout."""
        recipients = self.host.announce_stop([peer.name for peer in self._site.peers if peer.is_connected])
        # The pings follow the notices on the same connections.
        await self._site.list_unreachable_nodes(recipients)

    def flush_databases(self) -> None:
        """Blocks. Call it once replication has ended, so that the next start replays no log entry."""
        for shard, replica in self.replicas.items():
            try:
                replica.state.flush()
            except (TenbridgeError, OSError) as error:
                logger.warning("could not flush shard=%d, whose log will be replayed: %s", shard, error)

    def get_replica(self, shard: int) -> ShardReplica:
        if shard not in self.replicas:
            raise UnavailableError(f"this node does not host shard={shard}")
        return self.replicas[shard]

    def get_generation(self, shard: int) -> int:
        """Return a number that two replicas of `shard` share only if their rows are the same documents."""
        return max(self.get_replica(shard).log.generation * GENERATION_DURATION_MS, self.generation.number)

    def is_active(self, sha256: str) -> bool:
        return self.record is not None and self.record.active.sha256 == sha256

    def get_index(self, sha256: str) -> VersionIndex | None:
        return self.indexes.get(sha256)

    def add_index(self, sha256: str, index: VersionIndex) -> None:
        index.on_change = self._discard_snapshot
        self.indexes = {**self.indexes, sha256: index}
        self.report_change()

    def remove_index(self, sha256: str) -> VersionIndex:
        self.indexes = indexes = dict(self.indexes)
        index = indexes.pop(sha256)
        self.report_change()
        return index

    def attach_terms(self, shard: int, terms: ShardTerms) -> None:
        terms.on_change = self._discard_snapshot
        self.replicas[shard].terms = terms
        self._discard_snapshot()

    def discard_corrupt_vectors(self, sha256: str, shard: int, start: int, stop: int) -> None:
        """Verify the rows in [start, stop). The replica serves again once damaged ones are refilled."""
        index = self.get_index(sha256)
        if index is not None and len(rows := index.find_corrupt_rows(shard, start, stop)):
            logger.warning("discarding %d corrupt vectors of shard=%d", len(rows), shard)
            index.discard_vectors(shard, rows)
            self.report_change()

    def create_change_event(self) -> asyncio.Event:
        """Return an event that is set when the record, a shard's control state or an index slot changes."""
        self._change_events.append(asyncio.Event())
        return self._change_events[-1]

    def report_change(self) -> None:
        self._discard_snapshot()
        for event in self._change_events:
            event.set()

    def learn_record(self, signed: Signed, record: RolloutRecord) -> None:
        """Take note of a record that the site's shard 0 has committed."""
        if record.supersedes(self.record):
            self.signed_record, self.record = signed, record
            self.report_change()

    def learn_policy(self, policy: SitePolicy) -> None:
        """Take note of a policy that the site's shard 0 has committed."""
        if policy.revision > self.policy.revision:
            self.policy = policy
            self.report_change()

    def _handle_applied_entry(self, shard: int) -> None:
        self._snapshot = None
        self._replica_snapshots.pop(shard, None)
        self.on_applied_entry(shard)

    def _handle_new_generation(self, replica: ShardReplica) -> None:
        """The open indexes may hold rows that the shard has lost, and only a start discards those."""
        if not replica.may_reassign_rows:
            self.is_restart_needed = True
            raise UnavailableError(f"shard={replica.shard} starts generation={replica.log.generation}")

    def _discard_snapshot(self) -> None:
        self._snapshot = None
        self._replica_snapshots.clear()

    def _send_payload(self, peer_name: str, payload: bytes) -> None:
        """A log can name a node that this process has not learned of yet, or that has been removed."""
        if peer := self._network.find_peer(peer_name):
            peer.notify(REPLICATE, (self.generation.number, payload))

    def _receive_payload(self, call: IncomingCall, message: tuple[int, bytes]) -> None:
        generation, payload = message
        if self.generation.admit_peer(call.caller.name, generation):
            self.host.receive(call.caller.name, payload)
        else:
            self.generation.answer_peer(call.caller.name, generation)

    def _answer_probe(self, call: IncomingCall, shard: int) -> None:
        self.get_replica(shard).require_leadership()
        call.reply(Empty())

    def _handle_control_change(self, state: ShardState) -> None:
        self.learn_policy(state.control.access.policy)
        if state.control.record is not None and state.record is not None:
            self.learn_record(state.control.record, state.record)
        self.report_change()

    def _store_vectors(self, shard: int, first_row: int, row_count: int, vectors: dict[str, bytes]) -> None:
        """A vector that is not stored here counts as missing, and the backfill copies it from a peer."""
        for sha256, index in self.indexes.items():
            try:
                if self.worker_column_counts[sha256, shard]:
                    continue
                if sha256 in vectors:
                    content = np.frombuffer(vectors[sha256], np.float16).reshape(row_count, -1)
                    index.append_vectors(shard, first_row, content)
                elif self.record is not None and sha256 == self.record.active.sha256:
                    self.report_change()
            except (OSError, InvalidRequestError) as error:
                logger.warning("could not store vectors of shard=%d: %s", shard, error)
