"""Performs the disk work of one replica in threads: group commit, read-back, checkpoints and erasure."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.messages import Entry, Position
from tenbridge.replication.runtime import Runtime
from tenbridge.replication.segments import SegmentedLog
from tenbridge.replication.settings import LogLimits
from tenbridge.replication.state_machine import StateMachine

logger = logging.getLogger(__name__)

_ERASURE_POLL_INTERVAL_S = 0.02


class ReplicaStorage:
    """A failed write or fsync stops the host: the page cache no longer tells what is on disk."""

    def __init__(
        self,
        core: ReplicaCore,
        segments: SegmentedLog,
        state_machine: StateMachine,
        limits: LogLimits,
        runtime: Runtime,
    ) -> None:
        self._core = core
        self._segments = segments
        self._state_machine = state_machine
        self._limits = limits
        self._runtime = runtime
        # Whoever needs both locks takes the state machine's first.
        self._state_machine_lock = asyncio.Lock()
        self._segments_lock = asyncio.Lock()
        self._is_transferring = False
        self._is_checkpointing = False
        self._checkpoint_index = core.log.base_index
        self._checkpoint_time = read_clock()
        self._durable_generation = core.generation
        self._requested_flush: asyncio.Event | None = None
        # Called once a term of a new generation is durable, and before this replica votes in it.
        self.on_new_generation: Callable[[], None] = lambda: None

    def start_due_work(self, now: float) -> None:
        log = self._core.log
        if not self._is_transferring and (self._core.has_pending_write or log.missing_index):
            self._is_transferring = True
            self._runtime.spawn(self._transfer_entries())
        if (
            log.applied_index > log.base_index
            and not self._is_checkpointing
            and (
                now - self._checkpoint_time >= self._limits.checkpoint_interval_s
                or log.count_bytes(self._checkpoint_index, log.applied_index) >= self._limits.checkpoint_bytes
            )
        ):
            self._is_checkpointing = True
            self._runtime.spawn(self._run_checkpoint())

    async def _transfer_entries(self) -> None:
        """Write everything that has accumulated during the previous write, and read what is missing."""
        core, run_blocking = self._core, self._runtime.run_blocking
        async with self._segments_lock:
            if core.has_pending_write:
                generation = core.generation
                await run_blocking(self._segments.write, core.take_write(read_clock()))
                if generation != self._durable_generation:
                    self._durable_generation = generation
                    self.on_new_generation()
                core.complete_write(read_clock())
                self._runtime.schedule(core.group)
            if first_index := core.log.missing_index:
                entries = await run_blocking(
                    self._segments.read_entries, first_index, self._limits.window_bytes
                )
                core.log.add_loaded_entries(first_index, entries)
        self._is_transferring = False
        self._runtime.schedule(core.group)

    async def read_entry(self, index: int) -> Entry | None:
        """Return None unless the entry is on disk."""
        async with self._segments_lock:
            entries = await self._runtime.run_blocking(self._segments.read_entries, index, 1)
        return entries[0] if entries else None

    def scan_unapplied_entries(self) -> Iterator[Entry]:
        """Blocks and takes no lock, so it must precede the replica's first disk work."""
        index = self._core.log.applied_index + 1
        while entries := self._segments.read_entries(index, self._limits.window_bytes):
            yield from entries
            index += len(entries)

    async def _run_checkpoint(self) -> None:
        """Compact up to the previous checkpoint, so that a briefly absent follower needs no snapshot."""
        previous_index = self._checkpoint_index
        self._checkpoint_index = await self._flush_state_machine()
        self._checkpoint_time = read_clock()
        async with self._segments_lock:
            index = min(previous_index, self._core.get_compaction_limit(read_clock()))
            if index > self._core.log.base_index:
                await self._compact_through(index, erase=False)
        self._is_checkpointing = False

    def request_flush(self) -> None:
        """Flush the state machine without compacting the log."""
        self._requested_flush = asyncio.Event()
        self._runtime.spawn(self._run_requested_flush(self._requested_flush))

    async def _run_requested_flush(self, completion: asyncio.Event) -> None:
        await self._flush_state_machine()
        completion.set()

    async def wait_for_requested_flush(self) -> None:
        if self._requested_flush is not None:
            await self._requested_flush.wait()

    async def erase_applied_entries(self) -> None:
        index = await self._flush_state_machine()
        while self._core.get_compaction_limit(read_clock()) < index:
            await asyncio.sleep(_ERASURE_POLL_INTERVAL_S)
        async with self._segments_lock:
            await self._compact_through(max(index, self._core.log.base_index), erase=True)

    async def _flush_state_machine(self) -> int:
        async with self._state_machine_lock:
            index = self._core.log.applied_index
            await self._runtime.run_blocking(self._state_machine.flush)
        return index

    async def _compact_through(self, index: int, erase: bool) -> None:
        self._core.log.compact(index)
        await self._runtime.run_blocking(self._segments.compact, index, erase)
        self._runtime.schedule(self._core.group)

    async def create_snapshot(self, directory: Path) -> Position:
        async with self._state_machine_lock:
            index, term = await self._runtime.run_blocking(self._state_machine.create_snapshot, directory)
        return Position(term, index)

    async def install_snapshot(self, directory: Path, leader_term: int, position: Position) -> None:
        """Replace the state machine and the log, unless the snapshot has become unnecessary."""
        prepared = await self._runtime.run_blocking(self._state_machine.prepare_snapshot, directory)
        async with self._state_machine_lock, self._segments_lock:
            if self._core.can_install_snapshot(leader_term, position):
                self._state_machine.install_snapshot(directory, prepared)
                self._core.complete_snapshot(position)
                self._runtime.schedule(self._core.group)
                logger.info("shard %d installed a snapshot at index=%d", self._core.group, position.log_index)
                await self._runtime.run_blocking(self._segments.discard_entries, position.log_index)

    def close(self) -> None:
        self._segments.close()
