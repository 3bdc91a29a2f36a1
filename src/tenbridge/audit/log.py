"""A process's audit log. Recording is one in-memory append; a thread writes a block once a second."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from typing import Any

import msgspec

from tenbridge.audit.chain import ChainWriter
from tenbridge.audit.reading import read_chunk
from tenbridge.config import Principal, SiteProcessConfig
from tenbridge.protocol.admin_api import AuditQuery
from tenbridge.protocol.audit import AuditChunk, Event, ServedBatch
from tenbridge.service import TaskSet

FLUSH_INTERVAL_S = 1.0
# While the disk fails or stalls, records beyond this are counted instead of kept.
MAX_PENDING_BYTES = 64 * 1024 * 1024

_encode_into = msgspec.msgpack.Encoder().encode_into


class AuditLog:
    """Use it inside `async with audit.run_writer()`."""

    def __init__(self, config: SiteProcessConfig) -> None:
        self.process_name = config.name
        self.directory = config.audit.directory or config.data_directory / "audit"
        self._writer = ChainWriter(self.directory, config.audit.max_file_bytes, config.audit.max_total_bytes)
        self._pending = bytearray()
        self._pending_count = 0
        self._dropped_count = 0
        self._write_lock = asyncio.Lock()
        self._read_lock = asyncio.Lock()

    def record_event(self, kind: str, token: Principal | None, request_id: str | None, **fields: Any) -> None:
        """`fields` must be JSON-compatible and hold no document text."""
        user, role = (token.name, token.role) if token else (None, None)
        self.add_record(Event(time.time(), kind, request_id, user, role, fields))

    def add_record(self, record: Event | ServedBatch) -> None:
        if len(self._pending) < MAX_PENDING_BYTES:
            _encode_into(record, self._pending, -1)
            self._pending_count += 1
        else:
            self._dropped_count += 1

    async def flush(self) -> None:
        """Return once every earlier record is durable. A cancelled call still completes its write."""
        await asyncio.shield(self._write_block())

    async def read_chunk(self, query: AuditQuery) -> AuditChunk:
        """Return this log's part of a page. Reads run one at a time, to limit their effect on searches."""
        first_sequence = (query.cursor or {}).get(self.process_name, 0)
        async with self._read_lock:
            # A full disk must not hide the records that are already on it.
            with contextlib.suppress(OSError):
                await self.flush()
            return await asyncio.to_thread(
                read_chunk, self.directory, self.process_name, query, first_sequence
            )

    @contextlib.asynccontextmanager
    async def run_writer(self) -> AsyncIterator[None]:
        """A `start` record that follows no `stop` record marks a crash, and so a possible loss."""
        tasks = TaskSet()
        self.record_event("start", None, None)
        tasks.repeat(self.flush, FLUSH_INTERVAL_S, "write audit block")
        try:
            yield
        finally:
            await tasks.close()
            self.record_event("stop", None, None)
            await self.flush()

    async def _write_block(self) -> None:
        async with self._write_lock:
            record_count, byte_count = self._pending_count, len(self._pending)
            if not record_count:
                return
            # A MessagePack array32 header, followed by the encoded records.
            payload = b"\xdd" + record_count.to_bytes(4) + self._pending
            await asyncio.to_thread(self._writer.append_block, payload, time.time())
            del self._pending[:byte_count]
            self._pending_count -= record_count
            if dropped_count := self._dropped_count:
                self._dropped_count = 0
                self.record_event("records_dropped", None, None, record_count=dropped_count)
