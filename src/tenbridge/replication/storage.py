"""Performs the disk work of one replica in threads: group commit, read-back, checkpoints and erasure."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.protocol.configuration import Configuration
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
        initial_configuration: Configuration,
        limits: LogLimits,
        runtime: Runtime,
    ) -> None:
        self._core = core
        self._segments = segments
        self._state_machine = state_machine
        self._initial_configuration = initial_configuration
        self._limits = limits
        self._runtime = runtime
        # Whoever needs both locks takes the state machine's first.
        self._state_machine_lock = asyncio.Lock()
        self._segments_lock = asyncio.Lock()
        # A log write holds no lock, so that it needs no task. See `_lock_segments`.
        self._is_writing = False
        self._write_end: asyncio.Future[None] | None = None
        self._written_generation = core.generation
        self._is_reading = False
        self._is_checkpointing = False
        self._checkpoint_index = core.log.base_index
        self._checkpoint_time = read_clock()
        self._durable_generation = core.generation
        self._requested_flush: asyncio.Event | None = None
        # Called once a term of a new generation is durable, and before this replica votes in it.
        self.on_new_generation: Callable[[], None] = lambda: None

    def start_due_work(self, now: float) -> None:
        log = self._core.log
        self._start_due_write(now)
        if log.missing_index and not self._is_reading:
            self._is_reading = True
            self._runtime.spawn(self._read_missing_entries())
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

    def _start_due_write(self, now: float) -> None:
        """Write everything that has accumulated during the previous write."""
        core = self._core
        if not self._is_writing and core.has_pending_write and not self._segments_lock.locked():
            self._is_writing, self._written_generation = True, core.generation
            write = core.take_write(now)
            if (append := self._segments.prepare_append(write)) is not None:
                self._runtime.start_append(core.group, self._finish_write, append)
            else:
                self._runtime.start_blocking(core.group, self._finish_write, self._segments.write, write)

    def _finish_write(self) -> None:
        if self._written_generation != self._durable_generation:
            self._durable_generation = self._written_generation
            self.on_new_generation()
        self._core.complete_write(read_clock())
        self._is_writing = False
        if self._write_end is not None and not self._write_end.done():
            self._write_end.set_result(None)

    @asynccontextmanager
    async def _lock_segments(self) -> AsyncIterator[None]:
        """Exclude log writes too. One write may run between two holders, so neither side starves."""
        try:
            async with self._segments_lock:
                if self._is_writing:
                    self._write_end = asyncio.get_running_loop().create_future()
                    await self._write_end
                yield
        finally:
            self._runtime.schedule(self._core.group)
        self._start_due_write(read_clock())

    async def _read_missing_entries(self) -> None:
        log = self._core.log
        async with self._lock_segments():
            if first_index := log.missing_index:
                entries = await self._runtime.run_blocking(
                    self._segments.read_entries, first_index, self._limits.window_bytes
                )
                log.add_loaded_entries(first_index, entries)
        self._is_reading = False

    async def read_entry(self, index: int) -> Entry | None:
        """Return None unless the entry is on disk."""
        async with self._lock_segments():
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
        async with self._lock_segments():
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
        async with self._lock_segments():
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
        async with self._state_machine_lock, self._lock_segments():
            if self._core.can_install_snapshot(leader_term, position):
                self._state_machine.install_snapshot(directory, prepared)
                configuration = self._state_machine.configuration or self._initial_configuration
                self._core.complete_snapshot(position, configuration)
                self._runtime.schedule(self._core.group)
                logger.info("shard %d installed a snapshot at index=%d", self._core.group, position.log_index)
                await self._runtime.run_blocking(self._segments.discard_entries, position.log_index)

    def close(self) -> None:
        self._segments.close()
