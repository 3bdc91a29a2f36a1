"""Snapshot transfer. The leader offers a directory, and the follower requests a window of its chunks."""

import asyncio
import contextlib
import os
import zlib
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any

from tenbridge.clock import read_clock
from tenbridge.errors import CorruptionError, UnreachableError
from tenbridge.files import sync_path
from tenbridge.limits import TRANSFER_CHUNK_BYTES
from tenbridge.replication.messages import Chunk, ChunkRequest, Message, SnapshotOffer

RunBlocking = Callable[..., Awaitable[Any]]
# Waits for the turn of a chunk, given its bytes and its share of the snapshot.
PaceChunk = Callable[[int, float], Awaitable[None]]

_WINDOW_CHUNKS = 8
_RETRY_INTERVAL_S = 0.5
_RECEIVE_TIMEOUT_S = 10.0


def list_file_sizes(directory: Path) -> dict[str, int]:
    return {path.name: path.stat().st_size for path in sorted(directory.iterdir())}


class SnapshotUpload:
    """Serves the chunks of one snapshot to one follower."""

    def __init__(
        self,
        offer: SnapshotOffer,
        directory: Path,
        send: Callable[[Message], None],
        run_blocking: RunBlocking,
        pace_chunk: PaceChunk,
    ) -> None:
        self._offer = offer
        self._directory = directory
        self._send = send
        self._run_blocking = run_blocking
        self._pace_chunk = pace_chunk
        self._requests: asyncio.Queue[ChunkRequest] = asyncio.Queue(_WINDOW_CHUNKS)
        # While pacing delays these chunks, the follower repeats its requests.
        self._queued_chunks: set[tuple[str, int]] = set()

    def receive_request(self, request: ChunkRequest) -> None:
        if (
            request.transfer_id == self._offer.transfer_id
            and 0 <= request.offset < self._offer.file_sizes.get(request.file_name, 0)
            and not self._requests.full()
            and (request.file_name, request.offset) not in self._queued_chunks
        ):
            self._queued_chunks.add((request.file_name, request.offset))
            self._requests.put_nowait(request)

    async def run(self, is_needed: Callable[[], bool], report_progress: Callable[[], None]) -> None:
        """Serve requests while `is_needed()`. Only a chunk beyond all earlier ones counts as progress."""
        offer_time, total_bytes = 0.0, sum(self._offer.file_sizes.values())
        furthest_chunk = ("", 0)
        while is_needed():
            if read_clock() >= offer_time:
                offer_time = read_clock() + _RETRY_INTERVAL_S
                self._send(self._offer)
            try:
                async with asyncio.timeout(_RETRY_INTERVAL_S):
                    request = await self._requests.get()
            except TimeoutError:
                continue
            if (request.file_name, request.offset) > furthest_chunk:
                furthest_chunk = (request.file_name, request.offset)
                report_progress()
            chunk = await self._run_blocking(self._read_chunk, request)
            await self._pace_chunk(len(chunk.content), len(chunk.content) / total_bytes)
            self._queued_chunks.remove((request.file_name, request.offset))
            self._send(chunk)

    def _read_chunk(self, request: ChunkRequest) -> Chunk:
        with (self._directory / request.file_name).open("rb") as file:
            content = os.pread(file.fileno(), TRANSFER_CHUNK_BYTES, request.offset)
        checksum = zlib.crc32(content)
        return Chunk(request.group, request.transfer_id, request.file_name, request.offset, checksum, content)


class SnapshotDownload:
    """Copies the files of one offer into a new directory."""

    def __init__(
        self,
        offer: SnapshotOffer,
        directory: Path,
        send: Callable[[Message], None],
        run_blocking: RunBlocking,
        pace_chunk: PaceChunk,
    ) -> None:
        self._offer = offer
        self._directory = directory
        self._send = send
        self._run_blocking = run_blocking
        self._pace_chunk = pace_chunk
        self._total_bytes = max(sum(offer.file_sizes.values()), 1)
        self._received_bytes = 0
        self._chunks: asyncio.Queue[Chunk] = asyncio.Queue(2 * _WINDOW_CHUNKS)
        self._is_superseded = False

    @property
    def fraction(self) -> float:
        return self._received_bytes / self._total_bytes

    def receive_offer(self, offer: SnapshotOffer) -> None:
        if offer.transfer_id != self._offer.transfer_id and offer.position >= self._offer.position:
            self._is_superseded = True

    def receive_chunk(self, chunk: Chunk) -> None:
        if chunk.transfer_id == self._offer.transfer_id and not self._chunks.full():
            self._chunks.put_nowait(chunk)

    async def run(self, is_needed: Callable[[], bool]) -> bool:
        """Return True when the directory is complete and durable, or False if it is no longer needed."""
        await self._run_blocking(self._create_files)
        remaining = self._list_chunks()
        outstanding: dict[tuple[str, int], ChunkRequest] = {}
        progress_time = read_clock()
        while is_needed() and not self._is_superseded:
            while len(outstanding) < _WINDOW_CHUNKS and (request := next(remaining, None)) is not None:
                outstanding[request.file_name, request.offset] = request
                self._send(request)
            if not outstanding:
                await self._run_blocking(self._sync_files)
                return True
            chunk = None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RETRY_INTERVAL_S):
                    chunk = await self._chunks.get()
            if chunk is None:
                for request in outstanding.values():
                    self._send(request)
            elif (key := (chunk.file_name, chunk.offset)) in outstanding and await self._run_blocking(
                self._write_chunk, chunk
            ):
                del outstanding[key]
                self._received_bytes += len(chunk.content)
                await self._pace_chunk(len(chunk.content), len(chunk.content) / self._total_bytes)
                progress_time = read_clock()
            if read_clock() - progress_time > _RECEIVE_TIMEOUT_S:
                raise UnreachableError(f"no valid snapshot chunk arrived for {_RECEIVE_TIMEOUT_S} s")
        return False

    def _list_chunks(self) -> Iterator[ChunkRequest]:
        for file_name, size in self._offer.file_sizes.items():
            for offset in range(0, size, TRANSFER_CHUNK_BYTES):
                yield ChunkRequest(self._offer.group, self._offer.transfer_id, file_name, offset)

    def _create_files(self) -> None:
        self._directory.mkdir()
        for file_name in self._offer.file_sizes:
            if file_name in ("", ".", "..") or "/" in file_name:
                raise CorruptionError(f"snapshot file_name={file_name!r} is not a plain file name")
            (self._directory / file_name).touch(0o600)

    def _write_chunk(self, chunk: Chunk) -> bool:
        """Write the chunk if its size and checksum are right, and return whether they are."""
        expected_size = min(TRANSFER_CHUNK_BYTES, self._offer.file_sizes[chunk.file_name] - chunk.offset)
        if len(chunk.content) != expected_size or zlib.crc32(chunk.content) != chunk.checksum:
            return False
        with (self._directory / chunk.file_name).open("r+b") as file:
            file.seek(chunk.offset)
            file.write(chunk.content)
        return True

    def _sync_files(self) -> None:
        for file_name in self._offer.file_sizes:
            sync_path(self._directory / file_name)
        sync_path(self._directory)
