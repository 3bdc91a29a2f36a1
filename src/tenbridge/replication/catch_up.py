"""Starts, supervises and cleans up the snapshot transfers of one replica."""

import asyncio
import logging
import secrets
import shutil
from functools import partial
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.errors import TenbridgeError
from tenbridge.replication.core import ReplicaCore
from tenbridge.replication.messages import ChunkRequest, Position, SnapshotMessage, SnapshotOffer
from tenbridge.replication.runtime import Runtime
from tenbridge.replication.snapshots import PaceChunk, SnapshotDownload, SnapshotUpload, list_file_sizes
from tenbridge.replication.storage import ReplicaStorage

logger = logging.getLogger(__name__)

_FAILURE_BACKOFF_S = 2.0


class SnapshotTransfers:
    """At most one upload per follower and one download. A failed transfer starts again after a backoff.

    The node sets `pace_chunk`. It paces only a learner's snapshot, because writes may wait for a voter's.
    """

    def __init__(self, core: ReplicaCore, storage: ReplicaStorage, directory: Path, runtime: Runtime) -> None:
        self._core = core
        self._storage = storage
        self._directory = directory
        self._runtime = runtime
        # The value is None while the snapshot is being created.
        self._uploads: dict[str, SnapshotUpload | None] = {}
        self._download: SnapshotDownload | None = None
        self.pace_chunk: PaceChunk | None = None
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(exist_ok=True)

    @property
    def download_fraction(self) -> float | None:
        """The received share of the snapshot that is being downloaded or installed."""
        return None if self._download is None else self._download.fraction

    async def _pace_transfer(self, recipient: str, byte_count: int, share: float) -> None:
        if self.pace_chunk is not None and recipient not in self._core.configuration.participants:
            await self.pace_chunk(byte_count, share)

    def start_uploads(self, now: float) -> None:
        for peer in self._core.log.configuration.replicas:
            if peer not in self._uploads and self._core.is_snapshot_needed_by(peer, now):
                self._uploads[peer] = None
                self._runtime.spawn(self._run_upload(peer))

    def receive(self, sender: str, message: SnapshotMessage) -> None:
        if isinstance(message, ChunkRequest):
            if (upload := self._uploads.get(sender)) is not None:
                upload.receive_request(message)
        elif not isinstance(message, SnapshotOffer):
            if self._download is not None:
                self._download.receive_chunk(message)
        elif self._download is not None:
            self._download.receive_offer(message)
        elif self._core.can_install_snapshot(message.term, message.position):
            directory = self._directory / f"download-{message.transfer_id}"
            send = partial(self._runtime.send, sender)
            pace_chunk = partial(self._pace_transfer, self._core.name)
            self._download = SnapshotDownload(
                message, directory, send, self._runtime.run_blocking, pace_chunk
            )
            self._runtime.spawn(self._run_download(self._download, message, directory))

    async def _run_upload(self, peer: str) -> None:
        core, run_blocking = self._core, self._runtime.run_blocking
        term = core.term
        transfer_id = secrets.randbits(62)
        directory = self._directory / f"upload-{transfer_id}"

        def is_needed() -> bool:
            return (
                core.term == term
                and core.is_snapshot_needed_by(peer, read_clock())
                and position.log_index >= core.log.base_index
            )

        def report_progress() -> None:
            if core.leadership is not None and peer in core.leadership.followers:
                core.leadership.followers[peer].progress_time = read_clock()

        try:
            position: Position = await self._storage.create_snapshot(directory)
            file_sizes = await run_blocking(list_file_sizes, directory)
            offer = SnapshotOffer(core.group, term, transfer_id, position, file_sizes)
            send, pace_chunk = partial(self._runtime.send, peer), partial(self._pace_transfer, peer)
            upload = SnapshotUpload(offer, directory, send, run_blocking, pace_chunk)
            self._uploads[peer] = upload
            await upload.run(is_needed, report_progress)
        except Exception:
            logger.exception("snapshot upload of shard %d to %s failed", core.group, peer)
            await asyncio.sleep(_FAILURE_BACKOFF_S)
        await run_blocking(shutil.rmtree, directory, True)
        del self._uploads[peer]

    async def _run_download(self, download: SnapshotDownload, offer: SnapshotOffer, directory: Path) -> None:
        is_needed = partial(self._core.can_install_snapshot, offer.term, offer.position)
        backoff_s = 0.0
        try:
            is_complete = await download.run(is_needed)
        except (OSError, TenbridgeError) as error:
            logger.warning("snapshot download of shard %d failed: %s", self._core.group, error)
            is_complete, backoff_s = False, _FAILURE_BACKOFF_S
        if is_complete:
            await self._storage.install_snapshot(directory, offer.term, offer.position)
        await self._runtime.run_blocking(shutil.rmtree, directory, True)
        await asyncio.sleep(backoff_s)
        self._download = None
