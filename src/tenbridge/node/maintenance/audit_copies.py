"""Holds copies of the audit files of the site's other processes, and serves those that their owners lack."""

import asyncio
import socket
import threading
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, TypeVar

from msgspec.structs import replace

from tenbridge.audit.copy_store import CopyStore, merge_parts
from tenbridge.audit.copying import SYNC_INTERVAL_S
from tenbridge.audit.log import AuditLog
from tenbridge.audit.timer import SharedTimer
from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.protocol import audit_copies as methods
from tenbridge.protocol.audit_copies import CopyList, CopyPart, CopyRelease, RecoveredChunk, RecoveredQuery
from tenbridge.protocol.method import Empty, Identity
from tenbridge.service import TaskSet
from tenbridge.transport.network import IncomingCall, Network

T = TypeVar("T")

# A process is silent once it has missed this many listings. A count ignores this node's own pauses.
MAX_MISSED_SYNC_COUNT = 3
# Streamed blocks are buffered for this long or up to this size, since each write wakes a Python thread.
WRITE_DELAY_S, MAX_BUFFERED_BYTES = 0.1, 1 << 20
# Further blocks are dropped while the disk stalls. Their owner then notices the gap.
MAX_QUEUED_WRITES = 32


class AuditCopyService:
    def __init__(self, network: Network, audit: AuditLog, tasks: TaskSet) -> None:
        self._store, self._network = CopyStore(audit.directory), network
        # One thread, so that a reply covers every block that was streamed before the call.
        self._executor = ThreadPoolExecutor(1, "audit copies")
        self._executor.submit(self._store.truncate_unsynced_ends)
        self._queue_slots = threading.Semaphore(MAX_QUEUED_WRITES)
        self._buffered_parts: defaultdict[str, list[CopyPart]] = defaultdict(list)
        self._buffered_bytes = 0
        self._write_timer = SharedTimer(lambda now: self._submit_parts())
        self._read_lock = asyncio.Lock()
        self._missed_sync_counts: Counter[str] = Counter()
        network.register_callback(methods.STREAM_AUDIT_BLOCK, self._queue_block)
        network.register(methods.LIST_AUDIT_COPIES, self._list_copies)
        network.register(methods.SYNC_AUDIT_COPY, self._extend_copy)
        network.register(methods.EXTEND_AUDIT_COPY, self._extend_copy)
        network.register(methods.RELEASE_AUDIT_COPY, self._release_copy)
        network.register(methods.READ_RECOVERED_AUDIT, self._read_recovered_log)
        tasks.run_periodically(self._expose_copies, SYNC_INTERVAL_S, "expose the audit of silent processes")

    def _queue_block(self, call: IncomingCall, part: CopyPart) -> None:
        if not self._buffered_parts:
            self._write_timer.schedule_call(read_clock() + WRITE_DELAY_S)
        self._buffered_parts[call.caller.name].append(part)
        self._buffered_bytes += len(part.content)
        if self._buffered_bytes >= MAX_BUFFERED_BYTES:
            self._submit_parts()

    def _submit_parts(self) -> None:
        parts, self._buffered_parts, self._buffered_bytes = self._buffered_parts, defaultdict(list), 0
        if parts and self._queue_slots.acquire(blocking=False):
            self._executor.submit(self._write_parts, parts)

    def _write_parts(self, parts_by_process: dict[str, list[CopyPart]]) -> None:
        self._queue_slots.release()
        for process, parts in parts_by_process.items():
            for part in merge_parts(parts):
                with suppress(OSError, UnavailableError):
                    self._store.stream_block(process, part)

    async def _list_copies(self, caller: Identity, request: Empty) -> CopyList:
        self._missed_sync_counts[caller.name] = 0
        return CopyList(*await self._call_store(self._store.list_copies, caller.name), socket.gethostname())

    async def _extend_copy(self, caller: Identity, part: CopyPart) -> int:
        return await self._call_store(self._store.extend_copy, caller.name, part)

    async def _release_copy(self, caller: Identity, release: CopyRelease) -> Empty:
        await self._call_store(self._store.release_copy, caller.name, release)
        return Empty()

    async def _read_recovered_log(self, caller: Identity, request: RecoveredQuery) -> RecoveredChunk:
        try:
            async with self._read_lock:
                # This comes first, so that a process that falls silent meanwhile is not omitted from both.
                active_processes = list(self._missed_sync_counts)
                reply = await asyncio.to_thread(self._store.read_chunk, request)
                incomplete_owners = await asyncio.to_thread(self._store.list_incomplete_owners)
        except OSError as error:
            raise UnavailableError(f"a recovered log could not be read: {error.strerror}") from error
        return replace(reply, unread_processes=active_processes + incomplete_owners)

    async def _expose_copies(self) -> None:
        # A process of release 0.2.0 lists no copies, but serves its own log.
        for process in self._network.list_former_release_callers():
            self._missed_sync_counts[process] = 0
            for file_id in (await self._call_store(self._store.list_copies, process))[1]:
                await self._call_store(self._store.extend_copy, process, CopyPart(file_id, 0, b""))
        for process in {*await self._call_store(self._store.list_processes), *self._missed_sync_counts}:
            self._missed_sync_counts[process] += 1
            if self._missed_sync_counts[process] > MAX_MISSED_SYNC_COUNT:
                await self._call_store(self._store.expose_copies, process)
                del self._missed_sync_counts[process]

    async def _call_store(self, function: Callable[..., T], *arguments: Any) -> T:
        self._submit_parts()
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)
        except OSError as error:
            raise UnavailableError(f"the copies of audit files are unusable: {error.strerror}") from error
