"""Weights files, named by their SHA-256 digest."""

import asyncio
import errno
import hashlib
import logging
import math
import random
import re
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from pathlib import Path
from typing import Protocol

from tenbridge.background_budget import TaskPacer
from tenbridge.clock import read_clock
from tenbridge.errors import (
    CorruptionError,
    InvalidRequestError,
    NotFoundError,
    TenbridgeError,
    UnavailableError,
)
from tenbridge.files import (
    list_matching_paths,
    remove_temporary_files,
    sync_path,
    write_atomically,
    write_incrementally,
)
from tenbridge.limits import RESERVED_DISK_BYTES, TRANSFER_CHUNK_BYTES
from tenbridge.protocol.method import Identity, Method
from tenbridge.protocol.versions import READ_MEMBER_MODEL, ModelChunk, ReadModelRequest
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)


class ModelHolder(Protocol):
    name: str

    async def call(
        self, method: Method[ReadModelRequest, ModelChunk], request: ReadModelRequest, timeout_s: float
    ) -> ModelChunk: ...


ModelSource = tuple[ModelHolder, Method[ReadModelRequest, ModelChunk]]

MAX_MODEL_BYTES = 4 * 1024**3
CHUNK_TIMEOUT_S = 10.0
FIRST_CHUNK_TIMEOUT_S = 3.0
CHUNKS_PER_WRITE = 2 * 1024**2 // TRANSFER_CHUNK_BYTES
# How often the files of the active and building versions, and those of the others, are verified again.
SERVED_VERIFICATION_INTERVAL_S = 30.0
ARCHIVE_VERIFICATION_INTERVAL_S = 3_600.0
REPAIR_INTERVAL_S = 10.0
VERIFIED_FILES_PER_PASS = 4


class ModelStore:
    def __init__(self, directory: Path, pacer: TaskPacer | None = None) -> None:
        self._pacer = pacer
        self._directory = directory
        self._verification_times: dict[str, float] = {}
        self._repair_times: dict[str, float] = {}
        self._downloads: dict[str, asyncio.Task[None]] = {}
        directory.mkdir(parents=True, exist_ok=True)
        remove_temporary_files(directory)

    def get_path(self, sha256: str) -> Path:
        if not re.fullmatch("[0-9a-f]{64}", sha256):
            raise InvalidRequestError(f"sha256={sha256[:80]!r} is not 64 hexadecimal digits")
        return self._directory / f"{sha256}.safetensors"

    def contains(self, sha256: str) -> bool:
        return self.get_path(sha256).exists()

    def is_verified(self, sha256: str, max_age_s: float) -> bool:
        """Return whether the file exists and this process has checked its digest within `max_age_s`."""
        age_s = read_clock() - self._verification_times.get(sha256, -math.inf)
        return age_s < max_age_s and self.contains(sha256)

    def add(self, content: bytes, expected_sha256: str | None = None) -> str:
        """Store `content` durably and return its digest. Blocks."""
        sha256 = hashlib.sha256(content).hexdigest()
        _check_digest(sha256, expected_sha256)
        self._directory.mkdir(parents=True, exist_ok=True)
        write_atomically(self.get_path(sha256), content)
        self._verification_times[sha256] = read_clock()
        return sha256

    async def fetch(self, sha256: str, sources: Sequence[ModelSource], max_age_s: float = 0.0) -> Path:
        """Return the path of the verified file, downloading it from the first source that has it.

        A verification within the last `max_age_s` is not repeated.
        """
        if not self.is_verified(sha256, max_age_s):
            download = self._downloads.get(sha256)
            if download is None or download.done():
                download = self._downloads[sha256] = asyncio.create_task(self._obtain_file(sha256, sources))
                download.add_done_callback(lambda task: task.cancelled() or task.exception())
            await asyncio.shield(download)
        return self.get_path(sha256)

    async def repair_files(
        self,
        fetch_file: Callable[[str], Awaitable[object]],
        served_digests: Collection[str],
        archived_digests: Collection[str] = (),
    ) -> None:
        """Call `fetch_file` for some of the files whose verification is due, and for the absent ones."""
        intervals = dict.fromkeys(archived_digests, ARCHIVE_VERIFICATION_INTERVAL_S)
        intervals |= dict.fromkeys(served_digests, SERVED_VERIFICATION_INTERVAL_S)
        due = [sha256 for sha256, interval_s in intervals.items() if not self.is_verified(sha256, interval_s)]
        # A failure ends the pass. In this order, weights that no source delivers cannot block the others.
        due.sort(key=lambda sha256: self._repair_times.get(sha256, 0.0))
        present = sorted(filter(self.contains, due), key=lambda sha256: sha256 not in served_digests)
        absent = [sha256 for sha256 in due if not self.contains(sha256)]
        for sha256 in present[:VERIFIED_FILES_PER_PASS] + absent:
            self._repair_times[sha256] = read_clock()
            await fetch_file(sha256)

    async def read_chunk(self, caller: Identity, request: ReadModelRequest) -> ModelChunk:
        try:
            with self.get_path(request.sha256).open("rb", buffering=0) as file:
                total_bytes = file.seek(0, 2)
                file.seek(request.offset)
                return ModelChunk(total_bytes, file.read(TRANSFER_CHUNK_BYTES))
        except FileNotFoundError as error:
            raise NotFoundError(f"no weights with sha256={request.sha256}") from error

    def remove_except(self, digests: Collection[str], min_age_s: float) -> None:
        for path in list_matching_paths(self._directory, r"[0-9a-f]{64}\.safetensors"):
            if path.stem not in digests and time.time() - path.stat().st_mtime >= min_age_s:
                path.unlink()

    def _verify_file(self, sha256: str) -> bool:
        path = self.get_path(sha256)
        if not path.exists():
            return False
        try:
            with path.open("rb") as file:
                is_intact = hashlib.file_digest(file, "sha256").hexdigest() == sha256
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            is_intact = False
        if is_intact:
            self._verification_times[sha256] = read_clock()
        else:
            logger.warning("removing the corrupt weights file %s", path.name)
            path.unlink()
        return is_intact

    async def _obtain_file(self, sha256: str, sources: Sequence[ModelSource]) -> None:
        if await asyncio.to_thread(self._verify_file, sha256):
            return
        failures, silent_names = [], []
        for source in sources:
            try:
                await self._download_file(sha256, source)
                return
            except TenbridgeError as error:
                failures.append(f"{source[0].name}: {error.code}")
                if isinstance(error, UnavailableError):
                    silent_names.append(source[0].name)
        raise UnavailableError(
            f"no source delivered the weights with sha256={sha256}: {sorted(failures)}",
            silent_sources=silent_names,
        )

    async def _download_file(self, sha256: str, source: ModelSource) -> None:
        """Hash and write the chunks as they arrive, so that their buffers are reused."""
        self._directory.mkdir(parents=True, exist_ok=True)
        temporary_path = self.get_path(sha256).with_suffix(".download.tmp")
        digest = hashlib.sha256()

        def append_chunks(chunks: list[bytes]) -> None:
            with temporary_path.open("ab") as file:
                content = b"".join(chunks)
                digest.update(content)
                write_incrementally(file, content)

        def install_file() -> None:
            sync_path(temporary_path)
            temporary_path.replace(self.get_path(sha256))
            sync_path(self._directory)

        try:
            temporary_path.touch(0o600, exist_ok=False)
            pending_chunks: list[bytes] = []
            async for chunk in _download_chunks(sha256, source, self._directory, self._pacer):
                pending_chunks.append(chunk)
                if len(pending_chunks) == CHUNKS_PER_WRITE:
                    await asyncio.to_thread(append_chunks, pending_chunks)
                    pending_chunks = []
            await asyncio.to_thread(append_chunks, pending_chunks)
            _check_digest(digest.hexdigest(), sha256)
            await asyncio.to_thread(install_file)
        finally:
            temporary_path.unlink(missing_ok=True)
        self._verification_times[sha256] = read_clock()


def select_member_sources(network: Network) -> list[ModelSource]:
    """Return a random node of another site, if any. Each further silent one would delay the next retry."""
    peers = [peer for site in network.list_foreign_sites() for peer in network.get_site(site).peers]
    return [(random.choice(peers), READ_MEMBER_MODEL)] if peers else []


def _check_digest(sha256: str, expected_sha256: str | None) -> None:
    if expected_sha256 not in (None, sha256):
        raise CorruptionError(f"weights have sha256={sha256}, expected {expected_sha256}")


def _check_disk_space(directory: Path, total_bytes: int) -> None:
    """A small model may use part of the reserve, because a process cannot serve without its weights."""
    required_bytes = total_bytes + min(total_bytes, RESERVED_DISK_BYTES)
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise OSError(errno.ENOSPC, f"the weights need {required_bytes} bytes of disk; {free_bytes} are free")


async def _download_chunks(
    sha256: str, source: ModelSource, directory: Path, pacer: TaskPacer | None
) -> AsyncIterator[bytes]:
    """One chunk is in flight, because several would pass through each end's event loop in one turn."""
    peer, method = source
    first = await peer.call(method, ReadModelRequest(sha256, 0), FIRST_CHUNK_TIMEOUT_S)
    if first.total_bytes > MAX_MODEL_BYTES:
        raise CorruptionError(f"total_bytes={first.total_bytes} exceeds the limit of {MAX_MODEL_BYTES}")
    _check_disk_space(directory, first.total_bytes)
    yield first.content
    for offset in range(TRANSFER_CHUNK_BYTES, first.total_bytes, TRANSFER_CHUNK_BYTES):
        if pacer is not None:
            await pacer.pace_step(TRANSFER_CHUNK_BYTES, TRANSFER_CHUNK_BYTES / first.total_bytes)
        yield (await peer.call(method, ReadModelRequest(sha256, offset), CHUNK_TIMEOUT_S)).content
