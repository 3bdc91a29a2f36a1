"""Keeps a node's open indexes and loaded encoders equal to the site's rollout record."""

import asyncio
import contextlib
import errno
import shutil
from collections.abc import Mapping
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.config import Settings
from tenbridge.encoder.base import Encoder
from tenbridge.encoder.loading import load_encoder
from tenbridge.errors import CorruptionError, VersionNotReadyError
from tenbridge.files import list_matching_paths, sync_path
from tenbridge.index.column import truncate_column
from tenbridge.index.version_index import VersionIndex
from tenbridge.node.state.models import NodeModels
from tenbridge.node.state.shards import LocalShards
from tenbridge.rollout.signing import Verifier
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet, call_for_each
from tenbridge.storage.models import SERVED_VERIFICATION_INTERVAL_S
from tenbridge.storage.record_file import RecordFile
from tenbridge.storage.rows import RowSnapshot

SLOT_COUNT = 2
# A power loss costs the vectors of this time, unless the log still has them (journal/vector-durability.md).
SYNC_INTERVAL_S = 2.0
# Shorter than the idle time after which a kernel or hypervisor reclaims pages. A pass reads one byte of each.
TOUCH_INTERVAL_S = 10.0
# Where the index does not fit in memory, a pass reads the disk. It then takes at most this share of the time.
MAX_TOUCH_TIME_SHARE = 0.1


def _sync_index_files(directory: Path) -> None:
    """A cutover can remove the directory at any time. A segment is synced before it gets its name."""
    with contextlib.suppress(FileNotFoundError):
        for path in [*directory.glob("shard-*"), directory, directory.parent]:
            sync_path(path)


def _remove_index_directory(directory: Path) -> None:
    """A job of the retired index may still create and remove its temporary files."""
    while directory.exists():
        try:
            shutil.rmtree(directory)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTEMPTY):
                raise


class VersionSlots:
    """The retired index stays on disk until its slot is needed, so that a rollback can reuse it.

    The record has its own file. After a crash the shards return to their last flush and replay older
    records, whose slots would displace the current indexes.
    """

    def __init__(
        self,
        shards: LocalShards,
        models: NodeModels,
        verifier: Verifier,
        data_directory: Path,
        settings: Settings,
    ) -> None:
        self.directory = data_directory / "indexes"
        self.encoders: dict[str, Encoder] = {}
        self._shards = shards
        self._models = models
        self._settings = settings
        self._record_file = RecordFile(data_directory)
        self._directory_lock = asyncio.Lock()
        self.directory.mkdir(parents=True, exist_ok=True)
        self._record_file.restore_record(
            lambda signed: shards.learn_record(signed, verifier.open_record(signed))
        )

    async def start(self, tasks: TaskSet) -> None:
        """Open the indexes before the log is replayed, so that they receive the vectors in its entries."""
        replicas = self._shards.replicas.values()
        snapshots = {each.shard: each.rows for each in replicas if each.may_reassign_rows}
        if snapshots:
            await asyncio.to_thread(self._discard_newer_vectors, snapshots)
        await self._update_indexes()
        for index in self._shards.indexes.values():
            index.discard_newer_segments(snapshots)
        for function, name, retry_s in (
            (self._update_indexes, "update index slots", 2.0),
            (self._save_record, "save record", 2.0),
            (self._update_encoders, "load encoders", 0.5),
        ):
            tasks.run_periodically(
                function, FALLBACK_INTERVAL_S, name, self._shards.create_change_event(), retry_s
            )
        tasks.run_periodically(self._sync_written_indexes, SYNC_INTERVAL_S, "sync indexes")
        tasks.run_periodically(self._touch_building_index, TOUCH_INTERVAL_S, "keep the new index in memory")

    def get_encoder(self, sha256: str) -> Encoder:
        if sha256 not in self.encoders:
            raise VersionNotReadyError(f"this node has not yet loaded the model with sha256={sha256}")
        return self.encoders[sha256]

    async def remove_retired_index(self) -> None:
        """Afterwards, only the open indexes are on disk."""
        async with self._directory_lock:
            await self._arrange_indexes(kept_count=0)
            await asyncio.to_thread(sync_path, self.directory)

    def measure_retired_bytes(self) -> int:
        """Return the disk space that `remove_retired_index` would free. Blocks."""
        dimensions = self._get_dimensions()
        directories = [path for path in self._list_index_directories() if path.name not in dimensions]
        return sum(512 * path.stat().st_blocks for each in directories for path in each.iterdir())

    async def sync_index(self, sha256: str) -> None:
        """Make the index's files durable."""
        await asyncio.to_thread(_sync_index_files, self.directory / sha256)

    async def _sync_written_indexes(self) -> None:
        for sha256 in [sha256 for sha256, index in self._shards.indexes.items() if index.has_unsynced_writes]:
            self._mark_index(sha256, has_unsynced_writes=False)
            try:
                await self.sync_index(sha256)
            except OSError:
                self._mark_index(sha256, has_unsynced_writes=True)
                raise

    async def _touch_building_index(self) -> None:
        """No search reads it until the cutover, and then all do (journal/cutover-interference.md)."""
        record, start_time = self._shards.record, read_clock()
        if record and record.building and (index := self._shards.get_index(record.building.sha256)):
            snapshots = {shard: replica.rows for shard, replica in self._shards.replicas.items()}
            await asyncio.to_thread(index.touch_vectors, snapshots)
            del index
            await asyncio.sleep((read_clock() - start_time) / MAX_TOUCH_TIME_SHARE)

    def _mark_index(self, sha256: str, *, has_unsynced_writes: bool) -> None:
        """No coroutine holds an index during a sync, which would keep a retired one mapped."""
        if (index := self._shards.get_index(sha256)) is not None:
            index.has_unsynced_writes = has_unsynced_writes

    def _list_index_directories(self) -> list[Path]:
        return list_matching_paths(self.directory, "[0-9a-f]{64}")

    def _discard_newer_vectors(self, snapshots: Mapping[int, RowSnapshot]) -> None:
        """Remove the vectors of rows beyond `snapshots`, and any retired index. Blocks; no index is open."""
        dimensions = self._get_dimensions()
        for path in self._list_index_directories():
            if path.name in dimensions:
                for shard, snapshot in snapshots.items():
                    truncate_column(path, shard, dimensions[path.name], snapshot.row_count)
            else:
                shutil.rmtree(path)
        sync_path(self.directory)

    async def _save_record(self) -> None:
        await self._record_file.save_record(self._shards.signed_record)

    def _get_dimensions(self) -> dict[str, int]:
        """Map the digest of each slot's model to its dimension, the active one first."""
        record = self._shards.record
        return {} if record is None else {model.sha256: model.dimension for model in record.models}

    async def _update_indexes(self) -> None:
        async with self._directory_lock:
            await self._arrange_indexes(SLOT_COUNT)

    async def _arrange_indexes(self, kept_count: int) -> None:
        """Open the record's indexes, and keep retired ones up to a total of `kept_count`."""
        dimensions = self._get_dimensions()
        if not dimensions:
            return
        for sha256 in self._shards.indexes.keys() - dimensions.keys():
            retired = [self._shards.remove_index(sha256)]
            retired[0].close()
            # Dropping the last reference unmaps the files, which takes up to seconds for a large index.
            await asyncio.to_thread(retired.clear)
        retired_paths = [path for path in self._list_index_directories() if path.name not in dimensions]
        retired_paths.sort(key=lambda path: path.stat().st_mtime, reverse=True)
        for path in retired_paths[max(kept_count - len(dimensions), 0) :]:
            await asyncio.to_thread(_remove_index_directory, path)
        for sha256, dimension in dimensions.items():
            if sha256 not in self._shards.indexes:
                index = await asyncio.to_thread(
                    VersionIndex,
                    self.directory / sha256,
                    dimension,
                    list(self._shards.replicas),
                    self._settings.recall_target,
                )
                self._shards.add_index(sha256, index)

    async def _update_encoders(self) -> None:
        digests = self._get_dimensions()
        self._models.record_digests = frozenset(digests)
        record = self._shards.record
        self._models.building_digest = record.building.sha256 if record and record.building else None
        if retired := [self.encoders.pop(sha256) for sha256 in self.encoders.keys() - digests.keys()]:
            # Dropping the last reference unmaps the weights, which takes milliseconds.
            await asyncio.to_thread(retired.clear)
        await call_for_each(self._load_encoder, [sha256 for sha256 in digests if sha256 not in self.encoders])

    async def _load_encoder(self, sha256: str) -> None:
        """`load_encoder` verifies its own copy, so only its failure needs another pass over the file."""
        path = await self._models.fetch(sha256, SERVED_VERIFICATION_INTERVAL_S)
        await self._models.wait_for_load_time(sha256)
        try:
            self.encoders[sha256] = await asyncio.to_thread(load_encoder, path, for_server=True)
        except (CorruptionError, OSError):
            await self._models.fetch(sha256)
            raise
        self._shards.report_change()
