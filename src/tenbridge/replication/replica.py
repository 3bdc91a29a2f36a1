"""The local replica of one group, as the node sees it."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from pathlib import Path
from random import Random

from msgspec import Struct

from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError, TenbridgeError, UnavailableError
from tenbridge.protocol.configuration import Configuration, ReplicaState, create_configuration
from tenbridge.protocol.generations import get_generation
from tenbridge.replication.catch_up import SnapshotTransfers
from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.log import LogWrite, StoredLog
from tenbridge.replication.messages import Outbox, Position
from tenbridge.replication.runtime import Runtime
from tenbridge.replication.segments import SegmentedLog
from tenbridge.replication.settings import LogLimits, Timing
from tenbridge.replication.state_machine import StateMachine
from tenbridge.replication.storage import ReplicaStorage
from tenbridge.storage.generation import read_clock_generation

logger = logging.getLogger(__name__)

_LOG_DIRECTORY = "log"
_MEMBER_POLL_INTERVAL_S = 0.05


class ReplicationStatus(Struct, frozen=True, kw_only=True):
    """`awaited_peers` block the recovery exchange.

    `caught_up` means that the replica has satisfied a probe sent less than one lease ago. It is for
    status and scheduling; only `Replica.has_lease` permits a read.
    """

    state: ReplicaState
    configuration: Configuration
    is_leader: bool
    leader: str | None
    term: int
    applied_index: int
    caught_up: bool
    awaited_peers: list[str]


def verify_only_replica(directory: Path, applied_index: int) -> None:
    """Raise unless the log under `directory` holds every entry after the state machine's `applied_index`.

    `Replica` makes the same check. This one can precede a state machine whose opening changes its files.
    """
    stored = SegmentedLog(directory / _LOG_DIRECTORY, LogLimits().segment_bytes).load()
    _require_all_entries(stored, applied_index, directory)


def scan_log_payloads(directory: Path) -> Iterator[bytes]:
    return SegmentedLog(directory / _LOG_DIRECTORY, LogLimits().segment_bytes).scan_payloads()


def create_empty_log(directory: Path, term: int) -> None:
    """Give a restored state machine a log, so that its replica does not count as damaged."""
    with closing(SegmentedLog(directory / _LOG_DIRECTORY, LogLimits().segment_bytes)) as segments:
        segments.load()
        segments.write(LogWrite(term, Position(0, 0), ()))


def _require_all_entries(stored: StoredLog, applied_index: int, directory: Path) -> None:
    if missing := stored.find_missing_indexes(applied_index):
        raise CorruptionError(
            f"entries {missing[0]} to {missing[-1]} are missing from {directory} and from that shard's "
            "database, and there is no other replica; restore the site from a backup"
        )


class Replica:
    """Connects a `ReplicaCore` to its disk, its state machine and the callers that wait on it.

    `members` are the group's first voters, which apply until the log sets a configuration.
    """

    def __init__(
        self,
        group: int,
        name: str,
        members: Sequence[str],
        state_machine: StateMachine,
        directory: Path,
        timing: Timing,
        limits: LogLimits,
        runtime: Runtime,
    ) -> None:
        segments = SegmentedLog(
            directory / _LOG_DIRECTORY, limits.segment_bytes, is_only_copy=len(members) == 1
        )
        stored = segments.load(skips_read_errors=len(members) > 1)
        applied = Position(state_machine.applied_term, state_machine.applied_index)
        if len(members) == 1:
            _require_all_entries(stored, applied.log_index, directory)
        if stored.is_incomplete(applied):
            segments.mark_entries_lost()
        if not stored.contains(applied):
            if applied.log_index and get_generation(applied.term) < get_generation(stored.last_position.term):
                raise CorruptionError(
                    f"the database of shard {group} is of an earlier generation than the log in {directory}; "
                    "replace this node"
                )
            # The state machine becomes the only local copy of what it has applied.
            state_machine.flush()
            if stored.entries:
                logger.warning("the log of shard %d lacks applied_index=%d", group, applied.log_index)
                segments.discard_entries(applied.log_index)
        initial_configuration = create_configuration(members)
        self.core = ReplicaCore(
            group,
            name,
            state_machine.configuration or initial_configuration,
            stored,
            applied,
            timing,
            limits,
            Random(),
            read_clock(),
            read_clock_generation(),
        )
        self.storage = ReplicaStorage(
            self.core, segments, state_machine, initial_configuration, limits, runtime
        )
        self.transfers = SnapshotTransfers(self.core, self.storage, directory / "snapshots", runtime)
        self._state_machine = state_machine
        self._runtime = runtime
        self.lease = self.core.lease
        self.barrier_wait_s = timing.barrier_wait_s
        self.lease_lapse_count = 0
        self._lapsed_expiry = self.lease.granted_expiry
        self._is_stopped = False
        # By index: whether the entry is a barrier, and its caller. All are from `_proposal_term`.
        self._proposals: dict[int, tuple[bool, asyncio.Future[object]]] = {}
        self._proposal_term = 0
        self._applied_barriers: dict[int, tuple[object, asyncio.Future[object]]] = {}
        self._applied_entries: deque[tuple[int, object, asyncio.Future[object]]] = deque()
        # The value is the awaited probe id; insertion order is id order.
        self._reads: dict[asyncio.Future[object], int] = {}
        self._probe_callbacks: deque[tuple[int, Callable[[bool], None]]] = deque()
        self._erasures: set[asyncio.Future[object]] = set()

    @property
    def is_leader(self) -> bool:
        return self.core.leadership is not None and not self._is_stopped

    @property
    def is_preferred_leader(self) -> bool:
        return self.core.is_preferred_leader

    @property
    def state(self) -> ReplicaState:
        return self.core.state

    @property
    def configuration(self) -> Configuration:
        """The newest configuration that this replica knows of. It may be uncommitted or out of date."""
        return self.core.configuration

    @property
    def leader(self) -> str | None:
        return self.core.leader

    @property
    def generation(self) -> int:
        return self.core.generation

    @property
    def entry_generation(self) -> int:
        return self.core.get_entry_generation()

    @property
    def last_position(self) -> Position:
        return self.core.log.get_position(self.core.log.last_index)

    @property
    def has_current_entry(self) -> bool:
        """Whether this replica holds an entry of its generation."""
        return self.last_position.log_index > 0 and self.core.is_current_generation(self.last_position)

    @property
    def has_history(self) -> bool:
        """Whether this replica holds every entry that it has acknowledged, as far as it can tell."""
        recovery = self.core.recovery
        return self.has_current_entry and not (
            recovery.has_lost_entries or recovery.is_outdated or recovery.borrowed is not None
        )

    @property
    def is_caught_up(self) -> bool:
        return read_clock() < self.lease.granted_expiry and not self._is_stopped

    @property
    def has_slow_disk(self) -> bool:
        return self.core.disk_lag.has_repeated_lag(read_clock())

    @property
    def has_recent_disk_lag(self) -> bool:
        return self.core.disk_lag.has_recent_lag(read_clock())

    def set_writable(self, is_writable: bool) -> None:
        """It only guides the choice of a leader."""
        self.core.is_writable = is_writable

    def set_first_payload(self, payload: bytes) -> None:
        """Set the payload of the first entry of each term that this replica leads."""
        self.core.first_payload = payload

    def require_generation(self, min_generation: int) -> None:
        self.core.recovery.require_generation(min_generation)

    def require_nonempty_log(self) -> None:
        self.core.recovery.require_nonempty_log()

    def find_term_indexes(self, term: int) -> range:
        return self.core.log.find_term_indexes(term)

    def lacks_entry(self, position: Position) -> bool:
        """Return whether the committed entry at `position` is absent, and no later generation says so."""
        log = self.core.log
        if get_generation(position.term) != self.generation:
            return get_generation(position.term) > self.generation
        return position.log_index >= log.base_index and not log.contains(*position)

    def start_generation(self, min_generation: int) -> None:
        self.core.start_generation(max(min_generation, read_clock_generation()), read_clock())
        self._runtime.schedule(self.core.group)

    def join_generation(self, generation: int) -> bool:
        self._runtime.schedule(self.core.group)
        return self.core.join_generation(generation, read_clock())

    def has_lease(self, now: float) -> bool:
        """Return whether a read may be served alone. `now` is `read_clock()` after the request arrived."""
        return self.lease.is_held(now)

    def get_status(self) -> ReplicationStatus:
        return ReplicationStatus(
            state=self.state,
            configuration=self.configuration,
            is_leader=self.is_leader,
            leader=self.leader,
            term=self.core.term,
            applied_index=self.core.log.applied_index,
            caught_up=self.is_caught_up,
            awaited_peers=self.core.recovery.get_awaited_peers(),
        )

    async def propose(self, payload: bytes, *, barrier: bool = False) -> object:
        """Replicate `payload` and return the result of `apply_entry`.

        Return when the followers that keep up have applied the entry too or, with `barrier`, when no
        replica can serve a read without it. After a cancellation or an `UnavailableError` (which includes
        `NotLeaderError`) it may still commit.
        """
        future = self._create_future()
        self._fail_orphaned_proposals()
        self._proposals[self.core.propose(payload, barrier)] = (barrier, future)
        self._proposal_term = self.core.term
        return await future

    async def change_members(self, members: Sequence[str], observers: Sequence[str] = ()) -> None:
        """Return once this target is committed. Every leader then moves the roles toward it.

        A later call replaces the target of an earlier one, so calls must not overlap.
        """
        while not self._is_stopped:
            if self.core.change_members(members, observers):
                return
            await asyncio.sleep(_MEMBER_POLL_INTERVAL_S)
        raise self._create_stopped_error()

    async def read_configuration(self) -> Configuration:
        """Return a committed configuration that is no older than the one committed before this call."""
        await self.confirm_read()
        return self.core.log.get_configuration(self.core.log.applied_index)

    def request_leadership(self) -> None:
        """Ask the leader to transfer the leadership to this replica. The request may be lost or ignored."""
        self.core.request_leadership()
        self._runtime.schedule(self.core.group)

    def resign_leadership(self) -> bool:
        """Start a transfer to the most up-to-date follower. Return False if there is none to wait for."""
        self._runtime.schedule(self.core.group)
        return self.core.transfer_leadership(self.core.log.configuration.voters, read_clock())

    def resign_to_writable_follower(self) -> None:
        """Without such a follower this replica stays the leader, and still commits deletes."""
        if (leadership := self.core.leadership) is not None:
            candidates = [peer for peer, follower in leadership.followers.items() if follower.is_writable]
            self.core.transfer_leadership(candidates, read_clock())
            self._runtime.schedule(self.core.group)

    async def confirm_read(self) -> None:
        """Return once a probe sent after this call is satisfied: every acknowledged entry is then applied."""
        future = self._create_future()
        self._reads[future] = self.lease.request_probe()
        try:
            await future
        finally:
            self._reads.pop(future, None)

    def call_after_probe(self, callback: Callable[[bool], None]) -> None:
        """Pass True once the peers have answered a probe sent after this call, or False without a lease."""
        self._probe_callbacks.append((self.lease.request_probe(), callback))
        self._runtime.schedule(self.core.group)

    def _schedule_probe_callbacks(self, now: float) -> None:
        callbacks, has_lease = self._probe_callbacks, self.lease.is_held(now)
        while callbacks and (not has_lease or self.lease.is_answered(callbacks[0][0])):
            asyncio.get_running_loop().call_soon(callbacks.popleft()[1], has_lease)

    async def truncate_log(self) -> None:
        """Flush the state machine, then remove all applied entries from disk.

        A leader first waits for followers that are still receiving those entries or a snapshot.
        """
        future = self._create_future()
        self._erasures.add(future)
        self._runtime.spawn(self._run_erasure(future))
        await future

    async def _run_erasure(self, future: asyncio.Future[object]) -> None:
        await self.storage.erase_applied_entries()
        self._erasures.remove(future)
        _resolve_future(future, None)

    def _create_future(self) -> asyncio.Future[object]:
        if self._is_stopped:
            raise self._create_stopped_error()
        self._runtime.schedule(self.core.group)
        return asyncio.get_running_loop().create_future()

    def _create_stopped_error(self) -> UnavailableError:
        return UnavailableError(f"the replica of shard {self.core.group} on {self.core.name} has stopped")

    # The remaining methods are for the host.

    @property
    def has_unapplied_entries(self) -> bool:
        return self.core.log.applied_index < self.core.log.commit_index

    def apply_entries(self, deadline: float) -> bool:
        """Apply committed entries until `deadline`. Return False if there was no time to check for more."""
        core = self.core
        if core.log.applied_index >= core.log.commit_index:
            return True
        self._fail_orphaned_proposals()
        while (entry := core.get_committed_entry()) is not None:
            index = core.log.applied_index + 1
            result = self._state_machine.apply_entry(index, entry.term, entry.payload)
            core.log.applied_index = index
            if (proposal := self._proposals.pop(index, None)) is not None:
                is_barrier, future = proposal
                if is_barrier:
                    self._applied_barriers[index] = (result, future)
                else:
                    self._applied_entries.append((index, result, future))
            if read_clock() >= deadline:
                return False
        return True

    def _fail_orphaned_proposals(self) -> None:
        if self._proposals and (self.core.leadership is None or self.core.term != self._proposal_term):
            for _, future in self._proposals.values():
                _fail_future(future, self.core.create_not_leader_error())
            self._proposals.clear()

    def process_output(self, now: float) -> Outbox:
        """Wake the callers whose wait is over, start disk work, and return the messages to send."""
        core = self.core
        self._fail_orphaned_proposals()
        for index in core.take_completed_barriers(now):
            if index in self._applied_barriers:
                result, future = self._applied_barriers.pop(index)
                _resolve_future(future, result)
        if self._lapsed_expiry < self.lease.granted_expiry <= now:
            self._lapsed_expiry = self.lease.granted_expiry
            self.lease_lapse_count += 1
        outbox = core.take_messages(now)
        if self._applied_entries:
            self._acknowledge_entries(core.get_visible_index())
        for future, probe_id in self._reads.items():
            if probe_id > self.lease.satisfied_id:
                break
            _resolve_future(future, None)
        if self._probe_callbacks:
            self._schedule_probe_callbacks(now)
        self.storage.start_due_work(now)
        if core.leadership is not None and core.leadership.has_requested_snapshot:
            self.transfers.start_uploads(now)
        return outbox

    def _acknowledge_entries(self, last_index: int) -> None:
        while self._applied_entries and self._applied_entries[0][0] <= last_index:
            _, result, future = self._applied_entries.popleft()
            _resolve_future(future, result)

    def stop(self) -> None:
        self._is_stopped = True
        self.lease.revoke()
        self._schedule_probe_callbacks(read_clock())
        self._acknowledge_entries(self.core.log.applied_index)
        entry_waiters = (*self._proposals.values(), *self._applied_barriers.values())
        for future in (*(future for _, future in entry_waiters), *self._reads, *self._erasures):
            _fail_future(future, self._create_stopped_error())


def _resolve_future(future: asyncio.Future[object], result: object) -> None:
    if not future.done():
        future.set_result(result)


def _fail_future(future: asyncio.Future[object], error: TenbridgeError) -> None:
    if not future.done():
        future.set_exception(error)
