"""A process's audit log. Recording is one in-memory append; a thread writes the records in blocks.

No record is dropped. Instead, while records cannot be written, the process refuses the work that needs them.
"""

import asyncio
import contextlib
import fcntl
import logging
import math
import os
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec

from tenbridge.audit.background_writer import BackgroundWriter
from tenbridge.audit.chain import ChainWriter, WrittenBlock, list_files
from tenbridge.audit.directories import describe_former_logs, record_directory
from tenbridge.audit.reading import PageStarts, read_chunk
from tenbridge.audit.retention import enforce_retention
from tenbridge.audit.timer import SharedTimer
from tenbridge.audit.waiters import RecordWaiters
from tenbridge.clock import read_clock
from tenbridge.config import Principal, SiteProcessConfig
from tenbridge.errors import ConfigurationError, UnavailableError
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import CURSOR_END_SUFFIX, CURSOR_OFFSET_SUFFIX, AuditChunk, Event, ServedBatch
from tenbridge.service import TaskSet

logger = logging.getLogger(__name__)

FLUSH_INTERVAL_S = 1.0
# A record that is not urgent waits this long after the start of a block, since each costs a sync and a copy.
GROUP_COMMIT_INTERVAL_S = 0.005
RETENTION_INTERVAL_S = 60.0
# A write that takes longer counts as failed until it ends.
WRITE_TIMEOUT_S = 30.0
# Status reports a write that takes longer.
STALL_DURATION_S = 5.0
# The longest delay that a stalled disk adds to a restriction of access.
DEFERRABLE_TIMEOUT_S = 2.0
# A longer write counts as this long in the typical duration, which is that of a healthy disk.
MAX_TYPICAL_WRITE_S = 0.05
MAX_PENDING_BYTES = 64 * 1024 * 1024
# Below the timeout with which a gateway reads a node's log.
QUERY_FLUSH_TIMEOUT_S = 8.0
# A gateway's predecessor may still be draining its requests.
LOCK_TIMEOUT_S = 15.0
LOCK_RETRY_INTERVAL_S = 0.1
_SMOOTHING = 0.05

FlushError = OSError | UnavailableError | None
FlushCallback = Callable[[FlushError], object]

_encode_record = msgspec.msgpack.Encoder().encode


class AuditRecorder(ABC):
    """Admits work and buffers its records."""

    def __init__(self, process_name: str) -> None:
        self.process_name = process_name
        self.write_failure: str | None = None
        # How long a record would wait now: for the write in progress, and then for its own.
        self.record_delay_s = 0.0
        self._pending = bytearray()
        self._pending_count = 0
        self._refused_count = 0

    @property
    def pending_bytes(self) -> int:
        return len(self._pending)

    @property
    def is_writable(self) -> bool:
        return self.write_failure is None and len(self._pending) < MAX_PENDING_BYTES

    def admit_request(self, is_deferrable: bool = False) -> None:
        """Raise UnavailableError, and count the refusal, unless the request's records can be written.

        With `is_deferrable`, it is enough that they fit into memory until the disk recovers.
        """
        if self.is_writable or (is_deferrable and self.pending_bytes < MAX_PENDING_BYTES):
            return
        self._refused_count += 1
        cause = self.write_failure or f"unwritten records exceed {MAX_PENDING_BYTES} bytes"
        raise self.create_refusal(cause)

    def record_event(
        self, kind: str, token: Principal | str | None, request_id: str | None, **fields: Any
    ) -> None:
        """Record admitted work. `fields` must be JSON-compatible and hold no document text.

        A string as `token` is the name of a user without a role.
        """
        user, role = (token.name, token.role) if isinstance(token, Principal) else (token, None)
        self.append_records(_encode_record(Event(time.time(), kind, request_id, user, role, fields)))

    def add_record(self, batch: ServedBatch) -> None:
        """Admit and record a batch, or raise UnavailableError."""
        self.admit_request()
        self.append_records(_encode_record(batch))

    def append_records(self, content: bytes, record_count: int = 1, refused_count: int = 0) -> None:
        """Buffer encoded records, and count the requests that their sender has refused."""
        self._pending += content
        self._pending_count += record_count
        self._refused_count += refused_count

    async def persist_records(self, is_deferrable: bool = False) -> None:
        """Return once every earlier record is durable, or raise UnavailableError.

        With `is_deferrable`, nothing is raised, and after `DEFERRABLE_TIMEOUT_S` the records stay in memory.
        """
        cause = self.write_failure
        if cause is None:
            try:
                async with asyncio.timeout(DEFERRABLE_TIMEOUT_S if is_deferrable else WRITE_TIMEOUT_S):
                    await self.flush()
            except OSError as error:
                cause = self.write_failure or error.strerror or type(error).__name__
        if cause is not None and not is_deferrable:
            raise self.create_refusal(cause)

    async def flush(self) -> None:
        """Return once every earlier record is durable, or raise OSError. A cancellation stops no write."""
        future: asyncio.Future[FlushError] = asyncio.get_running_loop().create_future()
        self.start_flush(lambda error: None if future.done() else future.set_result(error))
        if (error := await future) is not None:
            raise error

    @abstractmethod
    def start_flush(self, callback: FlushCallback) -> None:
        """Call `callback` with None once every earlier record is durable, or with the cause of the failure.

        The call may be synchronous, and must not raise.
        """

    def create_refusal(self, cause: str) -> UnavailableError:
        return UnavailableError(f"{self.process_name} cannot write its audit log: {cause}")


class AuditLog(AuditRecorder):
    """Use it inside `async with audit.run_writer()`."""

    def __init__(self, config: SiteProcessConfig) -> None:
        super().__init__(config.name)
        self.directory = config.audit.directory or config.data_directory / "audit"
        self._writer = ChainWriter(self.directory, config.audit.max_file_bytes)
        self._config, self._data_directory = config.audit, config.data_directory
        self._former_directories: list[Path] = []
        self.is_archive_overdue = False
        self._read_lock = asyncio.Lock()
        self._page_starts = PageStarts()
        self._background_writer = BackgroundWriter(self._writer, self._finish_write)
        # When the next block must start. The timer for that is set only while no write is in progress.
        self._due_time = math.inf
        self._due_timer: asyncio.TimerHandle | None = None
        self._started_bytes = 0
        # A mark is a count of the records since the start.
        self._last_mark = self._started_mark = self._durable_mark = 0
        self._write_start_time = math.inf
        self._interval_end_time = self._typical_write_s = self._last_write_s = 0.0
        self._stall_end_time = -math.inf
        self._flushes: list[tuple[int, FlushCallback]] = []
        self._waiters = RecordWaiters()
        self._timer = SharedTimer(self._check_write_timeout)
        # Encloses the callbacks that one block releases, so that their messages can share writes.
        self.release_context: contextlib.AbstractContextManager[None] = contextlib.nullcontext()
        # Gets each durable block before those callbacks.
        self.on_block: Callable[[WrittenBlock], object] = lambda block: None
        self.last_block: WrittenBlock | None = None
        # Says why the records that this process has lost may not be served by another one.
        self.describe_recovery: Callable[[], Awaitable[str | None]] | None = None
        self.has_new_chain = not list_files(self.directory)

    @property
    def is_stalled(self) -> bool:
        """Stays true between consecutive stalled writes."""
        threshold_time = read_clock() - STALL_DURATION_S
        has_recent_stall = self._stall_end_time + FLUSH_INTERVAL_S > threshold_time
        return has_recent_stall or self._write_start_time < threshold_time

    def append_records(self, content: bytes, record_count: int = 1, refused_count: int = 0) -> None:
        super().append_records(content, record_count, refused_count)
        self._last_mark += record_count

    def start_flush(self, callback: FlushCallback) -> None:
        if (mark := self.request_flush(is_urgent=True)) > self._durable_mark:
            self._flushes.append((mark, callback))
        else:
            callback(None)

    def request_flush(self, is_urgent: bool = False) -> int:
        """Have all earlier records written, and return their mark.

        Their block waits only for the write in progress if `is_urgent`, and otherwise also for
        `GROUP_COMMIT_INTERVAL_S` from the previous block's start.
        """
        due_time = 0.0 if is_urgent else self._interval_end_time
        if due_time < self._due_time and self._last_mark > self._started_mark:
            self._due_time = due_time
            if self._write_start_time == math.inf:
                self._schedule_write()
        return self._last_mark

    def is_durable(self, mark: int) -> bool:
        """A lagging event loop can ask before it has read the result of a finished write."""
        return mark <= self._durable_mark or (
            mark <= self._started_mark and self._background_writer.has_succeeded()
        )

    def estimate_flush_time(self, is_urgent: bool) -> float:
        """Return how long a record waits if it has just missed a block, while the disk is not slow."""
        write_s = self._typical_write_s
        return write_s + (write_s if is_urgent else max(GROUP_COMMIT_INTERVAL_S, write_s))

    def call_after_flush(self, mark: int, timeout_s: float, callback: Callable[[], object]) -> None:
        """Call `callback` once `mark` is durable, its write has failed or the timeout has passed.

        The call is synchronous if there is nothing to wait for. It must not raise.
        """
        if mark <= self._durable_mark or self.write_failure is not None:
            callback()
        else:
            self._waiters.add_waiter(mark, read_clock() + timeout_s, callback)

    async def read_chunk(self, query: AuditQuery) -> AuditChunk:
        """Return this log's part of a page. Reads run one at a time, to limit their effect on searches."""
        cursor, name = query.cursor or {}, self.process_name
        end_sequence, is_complete = cursor.get(name + CURSOR_END_SUFFIX), True
        recovery_problem = None
        if end_sequence is None:
            # A disk that stalls the flush must not add to this wait.
            recovery = asyncio.ensure_future(self.describe_recovery()) if self.describe_recovery else None
            try:
                await asyncio.wait_for(self.persist_records(), QUERY_FLUSH_TIMEOUT_S)
            except (UnavailableError, TimeoutError):
                # A failed disk must not hide the records that are already on it.
                is_complete = False
            end_sequence = self._writer.next_sequence
            recovery_problem = await recovery if recovery else None
        async with self._read_lock:
            chunk = await asyncio.to_thread(
                read_chunk,
                self.directory,
                name,
                query,
                cursor.get(name, 0),
                end_sequence,
                self._page_starts,
                cursor.get(name + CURSOR_OFFSET_SUFFIX, 0),
            )
        problems = [chunk.problem or (None if is_complete else "its newest records could not be written yet")]
        problems.append(recovery_problem)
        if self._former_directories:
            problems.append(await asyncio.to_thread(describe_former_logs, self._former_directories))
        return msgspec.structs.replace(chunk, problem="; ".join(filter(None, problems)) or None)

    @contextlib.asynccontextmanager
    async def run_writer(self) -> AsyncIterator[None]:
        """A `start` record that follows no `stop` record marks a crash, and so a possible loss."""
        async with self._lock_directory():
            with contextlib.suppress(OSError):
                self._former_directories = record_directory(self._data_directory, self.directory)
            tasks = TaskSet()
            self.record_event("start", None, None)
            tasks.run_periodically(self.flush, FLUSH_INTERVAL_S, "write audit block")
            tasks.run_periodically(self._enforce_retention, RETENTION_INTERVAL_S, "enforce audit retention")
            try:
                yield
            finally:
                await tasks.close()
                self.record_event("stop", None, None)
                await self.flush()

    @contextlib.asynccontextmanager
    async def _lock_directory(self) -> AsyncIterator[None]:
        """A second writer would fork the chain."""
        descriptor, deadline = os.open(self.directory, os.O_RDONLY), read_clock() + LOCK_TIMEOUT_S
        try:
            while True:
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                if read_clock() >= deadline:
                    raise ConfigurationError(f"audit.directory={self.directory} is in use by another process")
                await asyncio.sleep(LOCK_RETRY_INTERVAL_S)
            yield
        finally:
            os.close(descriptor)

    async def _enforce_retention(self) -> None:
        # A read fails if a file that it has listed disappears.
        async with self._read_lock:
            self.is_archive_overdue = await asyncio.to_thread(enforce_retention, self.directory, self._config)

    def _report_failure(self, cause: str) -> None:
        if self.write_failure is None:
            logger.error("refusing requests until the audit log can be written: %s", cause)
        self.write_failure = cause

    def _schedule_write(self) -> None:
        if self._due_timer is not None:
            self._due_timer.cancel()
        if (delay_s := self._due_time - read_clock()) > 0:
            self._due_timer = asyncio.get_running_loop().call_later(delay_s, self._start_write)
        else:
            self._start_write()

    def _start_write(self) -> None:
        self._write_start_time = now = read_clock()
        self._due_time, self._due_timer = math.inf, None
        self._interval_end_time = now + GROUP_COMMIT_INTERVAL_S
        self._started_mark, self._started_bytes = self._last_mark, len(self._pending)
        # A MessagePack array32 header, followed by the encoded records.
        self._background_writer.start_write(b"\xdd" + self._pending_count.to_bytes(4) + self._pending)
        self._timer.schedule_call(now + WRITE_TIMEOUT_S)

    def _finish_write(self, result: WrittenBlock | OSError, duration_s: float) -> None:
        mark, self._write_start_time = self._started_mark, math.inf
        # A single slow write predicts nothing.
        self.record_delay_s, self._last_write_s = 2 * min(duration_s, self._last_write_s), duration_s
        self._typical_write_s += _SMOOTHING * (min(duration_s, MAX_TYPICAL_WRITE_S) - self._typical_write_s)
        if duration_s > STALL_DURATION_S:
            self._stall_end_time = read_clock()
        if isinstance(result, OSError):
            self._started_mark = self._durable_mark
            self._report_failure(result.strerror or type(result).__name__)
        else:
            del self._pending[: self._started_bytes]
            self._pending_count -= mark - self._durable_mark
            self._durable_mark, self.write_failure, self.last_block = mark, None, result
            if self._refused_count:
                self.record_event("requests_refused", None, None, request_count=self._refused_count)
                self._refused_count = 0
        # The next sync overlaps the responses that this one releases.
        if self._due_time != math.inf:
            self._schedule_write()
        with self.release_context:
            if isinstance(result, WrittenBlock):
                self.on_block(result)
            while self._flushes and self._flushes[0][0] <= mark:
                self._flushes.pop(0)[1](result if isinstance(result, OSError) else None)
            self._waiters.release_waiters(mark)

    def _check_write_timeout(self, now: float) -> None:
        if now - self._write_start_time >= WRITE_TIMEOUT_S:
            self._report_failure(f"a write has taken over {WRITE_TIMEOUT_S:g} s")
        else:
            self._timer.schedule_call(self._write_start_time + WRITE_TIMEOUT_S)
