"""Runs erasure passes on a schedule and on an administrator's request."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Collection
from dataclasses import dataclass
from itertools import compress
from pathlib import Path
from typing import Annotated

import msgspec

from tenbridge.audit.log import AuditLog
from tenbridge.clock import read_clock
from tenbridge.errors import OverloadedError, TenbridgeError, UnavailableError
from tenbridge.files import read_state_bytes, write_atomically
from tenbridge.node.maintenance.erasure_delay import wait_for_watches
from tenbridge.node.maintenance.erasure_pass import Eraser, ErasureMark
from tenbridge.node.maintenance.erasure_references import ReferenceEraser
from tenbridge.node.maintenance.hosting import ShardHosting
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.protocol.erasure import (
    CONFIRMATION_TIMEOUT_S,
    ERASE_DEAD_ROWS,
    ERASURE_REPLY_S,
    READ_ERASURE_SCOPE,
    EraseDeadRowsRequest,
    ErasureProgress,
    ErasureScope,
    NodeReceipt,
)
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Empty, Identity
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

STATE_FILE = "erasure.json"
CHECK_INTERVAL_S = 1.0
CONFIRMATION_STEP = "catching up with the shard logs"
MAX_REMEMBERED_ERASURES = 256
# A client that waits for a receipt asks again within this time.
MAX_POLL_INTERVAL_S = ERASURE_REPLY_S + 1


@dataclass(frozen=True)
class _RequestedErasure:
    scope: ErasureScope
    receipt: asyncio.Future[NodeReceipt]


class _ErasureState(msgspec.Struct):
    """Times are in seconds since the epoch. `scheduled_at` is the start of the last scheduled pass.

    Every delete that was acknowledged before `covered_at` is erased. It defaults to `scheduled_at`.
    `partial_removal` applies to each available shard while another shard prevents a complete removal.
    No pass covers the files of moved shards. While there are any, `leftover_covered_at` applies to them.
    """

    scheduled_at: float
    marks: dict[int, ErasureMark] = {}
    covered_at: float = 0.0
    partial_removal: ErasureScope | None = None
    leftover_covered_at: Annotated[float, gate_field(2, is_ignorable=True)] = 0.0

    def __post_init__(self) -> None:
        self.covered_at = self.covered_at or self.scheduled_at


class ErasureService:
    """A pass starts every half of `deadline_s`, which leaves the other half for the pass itself."""

    def __init__(
        self,
        network: Network,
        shards: LocalShards,
        hosting: ShardHosting,
        eraser: Eraser,
        audit: AuditLog,
        data_directory: Path,
        deadline_s: float,
        tasks: TaskSet,
    ) -> None:
        self._network = network
        self._name = network.identity.name
        self._shards = shards
        self._hosting = hosting
        self._eraser = eraser
        self._references = ReferenceEraser(network, shards)
        self._audit = audit
        self._deadline_s = deadline_s
        self._interval_s = deadline_s / 2
        self._path = data_directory / STATE_FILE
        self._erasures: dict[str, _RequestedErasure] = {}
        self._request_time = -math.inf
        self._wake_event = asyncio.Event()
        # A site's nodes start their passes at different times, so that hedges find an undisturbed replica.
        names = [peer.name for peer in network.get_site(network.identity.site).peers]
        names = list(dict.fromkeys([*names, self._name]))
        self._state = self._load_state(
            time.time() - self._interval_s / 2 * names.index(self._name) / len(names)
        )
        eraser.refuse_older_segments(self._state.marks)
        network.register(READ_ERASURE_SCOPE, self._read_scope)
        network.register(ERASE_DEAD_ROWS, self._handle_request)
        tasks.run_periodically(self._run_due_pass, CHECK_INTERVAL_S, "erase dead rows", self._wake_event)

    def is_requested(self) -> bool:
        return read_clock() - self._request_time < MAX_POLL_INTERVAL_S

    @property
    def overdue_s(self) -> float:
        """The time by which the oldest delete that may be unerased has exceeded the deadline, or 0."""
        state = self._state
        covered_at = state.leftover_covered_at if self._hosting.leftover_shards else state.covered_at
        return max(time.time() - covered_at - self._deadline_s, 0.0)

    @property
    def problem(self) -> str | None:
        if not (overdue_s := self.overdue_s):
            return None
        step = self._eraser.step
        if shards := sorted(self._hosting.leftover_shards):
            step = (
                f"waiting until an open site's leaders confirm that the moved shards={shards} may be deleted"
            )
        return (
            f"erasure is overdue by {overdue_s:.0f} s with erasure_deadline_s={self._deadline_s:g}; "
            f"it is {step}"
        )

    def _load_state(self, first_scheduled_at: float) -> _ErasureState:
        try:
            state = msgspec.json.decode(read_state_bytes(self._path), type=_ErasureState)
        except FileNotFoundError:
            state = _ErasureState(first_scheduled_at)
        except ValueError as error:
            logger.warning("erasing everything again, because %s is corrupt: %s", self._path, error)
            state = _ErasureState(time.time() - self._interval_s)
        covered_at = state.leftover_covered_at or state.covered_at
        state.leftover_covered_at = covered_at if self._hosting.leftover_shards else 0.0
        # A shard that has moved away starts without a mark if it returns.
        state.marks = {shard: mark for shard, mark in state.marks.items() if shard in self._shards.replicas}
        # This precedes any copy from a peer, which could get the name of a lost database and pass its mark.
        for shard, replica in self._shards.replicas.items():
            if (mark := state.marks.get(shard)) is not None and not mark.covers_database(replica):
                state.marks[shard] = msgspec.structs.replace(mark, database="")
            elif mark is None and not replica.state.applied_index:
                # The dead rows that the replica copies from its peers must not get a second interval.
                state.marks[shard] = ErasureMark(
                    replica.state.directory.current_path.name, 0, covers_ids=True
                )
        self._try_saving_state(state)
        return state

    async def _read_scope(self, caller: Identity, request: Empty) -> ErasureScope:
        started_at = time.time()
        if await self._confirm_logs(self._shards.replicas) != self._shards.replicas.keys():
            raise UnavailableError(CONFIRMATION_STEP)
        return self._create_removal(started_at)

    async def _handle_request(self, caller: Identity, request: EraseDeadRowsRequest) -> ErasureProgress:
        self._request_time = read_clock()
        self._hosting.require_placement(request.placement_revision)
        erasure_id = request.erasure_id
        previous = self._erasures.get(erasure_id)
        if previous and previous.receipt.done() and self._eraser.has_unerased_copy(self._state.marks):
            del self._erasures[erasure_id]
        if erasure_id not in self._erasures:
            if request.scope is None:
                return ErasureProgress(None, "", needs_scope=True)
            if len(self._erasures) >= MAX_REMEMBERED_ERASURES:
                oldest_id, oldest = next(iter(self._erasures.items()))
                if not oldest.receipt.done():
                    raise OverloadedError(f"{MAX_REMEMBERED_ERASURES} erasures are waiting")
                del self._erasures[oldest_id]
            self._erasures[erasure_id] = _RequestedErasure(request.scope, asyncio.Future())
            self._eraser.is_urgent = True
            self._wake_event.set()
        erasure = self._erasures[erasure_id].receipt
        await asyncio.wait([erasure], timeout=ERASURE_REPLY_S)
        return (
            ErasureProgress(erasure.result(), "")
            if erasure.done()
            else ErasureProgress(None, self._eraser.step)
        )

    async def _run_due_pass(self) -> None:
        """A request is answered only by a pass that began after it arrived."""
        await self._check_filled_replicas()
        started_at = time.time()
        waiting = [erasure for erasure in self._erasures.values() if not erasure.receipt.done()]
        is_scheduled = not 0 <= started_at - self._state.scheduled_at < self._interval_s
        is_incomplete = self._state.covered_at < self._state.scheduled_at
        is_replaced = self._eraser.has_replaced_database(self._state.marks)
        if is_replaced:
            self._erasures = {key: each for key, each in self._erasures.items() if each in waiting}
        # A pass during a move would refuse the peers' segments, which hold dead rows, and build its own.
        is_moving = len(self._shards.serving_replicas) < len(self._shards.replicas)
        if not (waiting or is_scheduled or is_incomplete or (is_replaced and not is_moving)):
            return
        self._eraser.is_urgent = bool(waiting)
        self._eraser.backup_deadline = read_clock() + self._interval_s / 2
        self._eraser.step = CONFIRMATION_STEP
        confirmed_shards, partial_removal = (
            await self._confirm_logs(self._shards.replicas),
            self._state.partial_removal,
        )
        is_confirmed, is_covered = confirmed_shards == self._shards.replicas.keys(), False
        # A pass for a replaced database alone is due earlier than its outdated pairs are.
        if is_confirmed and (waiting or is_scheduled or is_incomplete):
            removal = _merge_scopes(waiting) if waiting else self._create_removal(started_at)
            is_confirmed = is_covered = await self._erase_references(removal.log_indexes)
            if is_covered:
                started_at = removal.started_at
        if not is_confirmed:
            # A caller that still waits asks again.
            self._erasures = {key: each for key, each in self._erasures.items() if each not in waiting}
            if is_scheduled:
                partial_removal = self._create_removal(time.time())
            if partial_removal is not None:
                partial_removal = await self._apply_partial_removal(partial_removal, confirmed_shards)
            if not is_scheduled and partial_removal == self._state.partial_removal:
                return
            # What this node has applied is erased in time, even while its peers are down.
            # Another pass follows once it has caught up.
            waiting = []
        try:
            marks, replicas = await self._eraser.run_pass(self._state.marks, self._wait_for_watches)
            scheduled_at = started_at if is_scheduled else self._state.scheduled_at
            if is_covered:
                leftover_covered_at = (
                    self._state.leftover_covered_at if self._hosting.leftover_shards else 0.0
                )
                state = _ErasureState(scheduled_at, marks, started_at, None, leftover_covered_at)
            else:
                state = msgspec.structs.replace(
                    self._state, scheduled_at=scheduled_at, marks=marks, partial_removal=partial_removal
                )
            await asyncio.to_thread(write_atomically, self._path, msgspec.json.encode(state))
        except Exception as error:
            self._eraser.step = f"retrying after {type(error).__name__} while {self._eraser.step}"
            raise
        self._state = state
        self._audit.record_event("erasure_finished", None, None, replicas=msgspec.to_builtins(replicas))
        # A failing audit disk must not stop erasures.
        await self._audit.persist_records(is_deferrable=True)
        for erasure in waiting:
            erasure.receipt.set_result(NodeReceipt(self._name, started_at, time.time(), replicas))

    async def _wait_for_watches(self) -> None:
        member_count = len(self._network.consortium.sites)
        await wait_for_watches(self._shards, member_count, self._interval_s, lambda: self._eraser.is_urgent)

    async def _check_filled_replicas(self) -> None:
        """Make a pass due for each replica that was empty, and has copied dead rows or their log entries."""
        marks = dict(self._state.marks)
        shards = [shard for shard, mark in marks.items() if mark.database and not mark.log_index]
        for shard in await self._confirm_logs(shards):
            if self._shards.replicas[shard].state.store.has_removals(0):
                marks[shard] = msgspec.structs.replace(marks[shard], database="")
            else:
                del marks[shard]
        if marks != self._state.marks:
            self._state.marks = marks
            await asyncio.to_thread(self._try_saving_state, self._state)

    def _try_saving_state(self, state: _ErasureState) -> None:
        with contextlib.suppress(OSError):
            write_atomically(self._path, msgspec.json.encode(state))

    def _create_removal(self, started_at: float) -> ErasureScope:
        replicas = self._shards.replicas
        return ErasureScope(started_at, {shard: each.state.applied_index for shard, each in replicas.items()})

    async def _apply_partial_removal(self, removal: ErasureScope, confirmed_shards: set[int]) -> ErasureScope:
        """Apply `removal` to `confirmed_shards`, and return what remains."""
        remaining_indexes = dict(removal.log_indexes)
        for shard, index in removal.log_indexes.items():
            if shard in confirmed_shards and await self._erase_references({shard: index}):
                del remaining_indexes[shard]
        return ErasureScope(removal.started_at, remaining_indexes)

    async def _erase_references(self, log_indexes: dict[int, int]) -> bool:
        """Return whether the references to the rows that were dead at `log_indexes` have been removed."""
        self._eraser.step = "removing outdated training pairs and ids through the shard logs"
        try:
            await self._references.erase_references(log_indexes)
        except (TenbridgeError, TimeoutError) as error:
            logger.warning("could not remove the references to dead rows: %r", error)
            return False
        return True

    async def _confirm_logs(self, shards: Collection[int]) -> set[int]:
        """Return the `shards` whose replicas have applied all that was acknowledged before this call.

        A quarantined database is removed once its replica has caught up, so it counts as not confirmed.
        """

        async def confirm_log(replica: ShardReplica) -> bool:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(replica.log.confirm_read(), CONFIRMATION_TIMEOUT_S)
                return not replica.state.directory.has_quarantined_database
            return False

        replicas = [self._shards.replicas[shard] for shard in shards]
        return set(compress(shards, await asyncio.gather(*map(confirm_log, replicas))))


def _merge_scopes(erasures: list[_RequestedErasure]) -> ErasureScope:
    """Return the smallest scope that covers all `erasures`, which are in the order of their arrival."""
    newest = erasures[-1].scope
    return ErasureScope(
        newest.started_at,
        {shard: max(each.scope.log_indexes[shard] for each in erasures) for shard in newest.log_indexes},
    )
