"""One pass that removes dead rows from every file of a node."""

import asyncio
import contextlib
import math
import shutil
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from itertools import islice
from pathlib import Path

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.node.builds.local_backfill import LocalBackfill
from tenbridge.node.builds.segment_sharing import SegmentSharing
from tenbridge.node.builds.segments import IndexMaintenance
from tenbridge.node.builds.term_indexing import TermMaintenance
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.versions import VersionSlots
from tenbridge.protocol.erasure import ErasedReplica
from tenbridge.storage.compaction import Compaction
from tenbridge.storage.document_store import DocumentStore

POLL_INTERVAL_S = 0.1
# A read that began before a pass gets this long to finish. Then it can no longer read the dead rows.
READER_TIMEOUT_S = 2.0
# A scheduled pass pauses this many times as long as each compaction took.
PAUSE_RATIO = 3
# An entry removes up to 256 rows, and each scattered row costs two system calls.
ENTRIES_PER_READ = 64
ROWS_PER_TURN = 256
ROW_TABLE_PAUSE_S = 0.005
# Each scattered row costs a seek and a rewrite of up to 256 ids.
IDS_PER_TURN = 32
# For the log and the flushes during a pass.
RESERVED_DISK_BYTES = 64 * 1024 * 1024


class ErasureMark(Struct, frozen=True):
    """A copy from a peer has another `database` name, and may hold values that were erased here.

    The passes of earlier releases left ids and disk blocks, so their marks lack `covers_ids`.
    """

    database: str
    log_index: int
    dead_row_count: int = 0
    covers_ids: bool = False

    def covers_database(self, replica: ShardReplica) -> bool:
        """A database that is behind the mark was emptied or rolled back, so its name can occur again."""
        state = replica.state
        return self.database == state.directory.current_path.name and self.log_index <= state.applied_index


@dataclass(frozen=True)
class _Target:
    """A replica's state when the pass began. `start_index` is the first entry not yet erased."""

    replica: ShardReplica
    store: DocumentStore
    compaction: Compaction
    start_index: int
    mark: ErasureMark


class Eraser:
    """`step` says what the running pass is doing. With `is_urgent`, it makes no pauses.

    A backup that still holds dead rows at `backup_deadline`, by `read_clock`, is ended.
    From then on, or with `is_urgent`, the segment builds that the pass waits for run at normal CPU priority.
    """

    def __init__(
        self,
        shards: LocalShards,
        slots: VersionSlots,
        indexes: IndexMaintenance,
        terms: TermMaintenance,
        sharing: SegmentSharing,
        backfill: LocalBackfill,
        data_directory: Path,
    ) -> None:
        self.step = "starting"
        self.is_urgent = False
        self.backup_deadline = math.inf
        self._shards = shards
        self._slots = slots
        self._indexes = indexes
        self._terms = terms
        self._sharing = sharing
        self._backfill = backfill
        self._directory = data_directory

    def refuse_older_segments(self, marks: Mapping[int, ErasureMark]) -> None:
        """Keep a copy of a peer's segment from bringing back the rows that were dead at `marks`."""
        self._sharing.erased_row_counts = {shard: mark.dead_row_count for shard, mark in marks.items()}

    def has_replaced_database(self, marks: Mapping[int, ErasureMark]) -> bool:
        """Return whether a peer's copy, which may hold dead rows, has replaced a database since `marks`."""
        replicas = self._shards.replicas
        return any(not marks[shard].covers_database(replicas[shard]) for shard in marks.keys() & replicas)

    def has_unerased_copy(self, marks: Mapping[int, ErasureMark]) -> bool:
        """As `has_replaced_database`, but a copy that is still in transit counts too."""
        return (
            bool(self._list_snapshots())
            or any(map(_list_other_databases, self._shards.replicas.values()))
            or self.has_replaced_database(marks)
            or self._has_outdated_segment()
        )

    def _has_outdated_segment(self) -> bool:
        return any(index.has_outdated_segment for index in self._shards.indexes.values())

    async def run_pass(
        self, marks: Mapping[int, ErasureMark], wait_for_watches: Callable[[], Awaitable[None]]
    ) -> tuple[dict[int, ErasureMark], list[ErasedReplica]]:
        """Erase the rows that have died since `marks`, and return the new marks."""
        targets = [
            _create_target(replica, marks.get(shard)) for shard, replica in self._shards.replicas.items()
        ]
        new_marks = {target.replica.shard: target.mark for target in targets}
        self.refuse_older_segments(new_marks)
        round_directories = list(self._directory.glob("training/round-*/"))
        # The logs go first, so that no replay writes a text or a vector again. They go even without dead
        # rows, because the entry of a refused or repeated put holds text too.
        self.step = "truncating the shard logs, which waits for lagging replicas"
        await asyncio.gather(*(target.replica.log.truncate_log() for target in targets))
        if changed := [target for target in targets if target.store.has_removals(target.start_index)]:
            self.step = "waiting for the watches to read the overwritten texts"
            await wait_for_watches()
            await self._wait_for_disk_space(changed)
            for target in changed:
                await self._erase_ids(target)
            changed = [replace(target, compaction=target.store.create_compaction()) for target in changed]
            self.step = "purging the term indexes"
            await self._terms.purge_dead_rows()
            await self._revoke_readers(changed)
            for target in changed:
                await self._compact_database(target)
            self.step = "waiting for the worker's embedding jobs"
            await self._backfill.wait_for_running_jobs()
        if changed or self._has_outdated_segment():
            await self._erase_vectors(changed)
        # These files can hold rows that this node has erased already, or never stored.
        await self._wait_for_removal("snapshot transfers", self._list_snapshots())
        await self._wait_for_removal("a training round", round_directories)
        for target in targets:
            await asyncio.to_thread(target.replica.state.directory.remove_old_generations)
            await self._wait_for_removal(
                "the removal of replaced databases", _list_other_databases(target.replica)
            )
        if any(target.replica.state.store is not target.store for target in targets):
            raise UnavailableError("a snapshot replaced a database during the erasure")
        return new_marks, [
            ErasedReplica(target.replica.shard, target.mark.log_index, target.mark.dead_row_count)
            for target in targets
        ]

    def _list_snapshots(self) -> list[Path]:
        patterns = ("log/shard-*/snapshots/upload-*/", "log/shard-*/snapshots/download-*/")
        return [path for pattern in patterns for path in self._directory.glob(pattern)]

    async def _wait_for_disk_space(self, targets: list[_Target]) -> None:
        """A pass writes copies of files, and a node exits if that leaves no room for its log."""
        segment_bytes = await asyncio.to_thread(self._measure_largest_index)
        for target in targets:
            required_bytes = RESERVED_DISK_BYTES + max(
                segment_bytes, target.compaction.estimate_output_bytes()
            )
            while shutil.disk_usage(target.replica.state.directory.current_path).free < required_bytes:
                self.step = f"waiting for {math.ceil(required_bytes / 2**20)} MiB of free disk space"
                await asyncio.sleep(POLL_INTERVAL_S)

    def _measure_largest_index(self) -> int:
        """Return the size of the segments that one rebuild can replace."""
        sizes: Counter[Path] = Counter()
        for pattern in ("indexes/*/*.segment", "terms/shard-*/*.terms*"):
            for path in self._directory.glob(pattern):
                with contextlib.suppress(FileNotFoundError):
                    sizes[path.parent] += path.stat().st_size
        return max(sizes.values(), default=0)

    async def _erase_ids(self, target: _Target) -> None:
        self.step = f"erasing the ids of shard {target.replica.shard}"
        async for rows in self._scan_dead_rows(target, IDS_PER_TURN):
            target.store.erase_ids(rows.tolist())
        for _ in target.store.release_dead_ids():
            await asyncio.sleep(0 if self.is_urgent else ROW_TABLE_PAUSE_S)

    async def _revoke_readers(self, targets: list[_Target]) -> None:
        """Call it after the term indexes are purged: until then their pending rows need their readers."""

        def has_older_readers() -> bool:
            return any(
                each.store.snapshots.list_older_snapshots(each.compaction.sequence) for each in targets
            )

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(READER_TIMEOUT_S):
                await self._wait_while("running reads", has_older_readers)
        for target in targets:
            target.store.snapshots.revoke_older_snapshots(target.compaction.sequence)

    async def _compact_database(self, target: _Target) -> None:
        compaction, shard = target.compaction, target.replica.shard
        self.step = f"compacting the database of shard {shard}"
        for key_range in await asyncio.to_thread(compaction.split_key_space):
            start_time = read_clock()
            await asyncio.to_thread(compaction.compact_range, key_range)
            await self._pause_after_step(start_time)
        await asyncio.to_thread(compaction.remove_file_history)
        timeout_s, exports = POLL_INTERVAL_S, list(target.store.exports)
        while obsolete_files := compaction.list_obsolete_files():
            timeout_s *= 2
            if (remaining_s := self.backup_deadline - read_clock()) > 0:
                timeout_s = min(timeout_s, remaining_s)
            else:
                for export in exports:
                    export.close()
            await asyncio.to_thread(compaction.remove_unused_files)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._wait_for_removal(f"a backup of shard {shard}", obsolete_files)

    async def _erase_vectors(self, targets: list[_Target]) -> None:
        """A rollback can reopen the retired index meanwhile, so this repeats until no index is left out."""
        self.step = "erasing vectors and rebuilding index segments"
        erased_digests: set[str] = set()
        while True:
            await self._slots.remove_retired_index()
            sha256 = next(iter(self._shards.indexes.keys() - erased_digests), None)
            if sha256 is None:
                return
            index = self._shards.indexes[sha256]
            for target in targets:
                await self._zero_dead_vectors(sha256, target)
            await self._indexes.purge_segments(sha256, self._needs_normal_priority)
            await self._slots.sync_index(sha256)
            if self._shards.get_index(sha256) is index:
                erased_digests.add(sha256)

    def _needs_normal_priority(self) -> bool:
        return self.is_urgent or read_clock() >= self.backup_deadline

    async def _zero_dead_vectors(self, sha256: str, target: _Target) -> None:
        async for rows in self._scan_dead_rows(target, ROWS_PER_TURN):
            if (index := self._shards.get_index(sha256)) is None:
                return
            index.erase_vectors(target.replica.shard, rows)
        if (index := self._shards.get_index(sha256)) is not None:
            await asyncio.to_thread(index.free_dead_rows, target.replica.shard, target.replica.rows)

    async def _scan_dead_rows(self, target: _Target, rows_per_turn: int) -> AsyncIterator[NDArray[np.int64]]:
        """Yield ascending slices, with a pause after each. Watches may need the rows that died later."""
        start_index = target.start_index
        while entries := [
            (index, rows)
            for index, rows in islice(target.store.scan_dead_rows(start_index), ENTRIES_PER_READ)
            if index <= target.mark.log_index
        ]:
            start_index = entries[-1][0] + 1
            rows = np.sort(np.concatenate([rows for _, rows in entries]))
            for start in range(0, len(rows), rows_per_turn):
                start_time = read_clock()
                yield rows[start : start + rows_per_turn]
                await self._pause_after_step(start_time)

    async def _pause_after_step(self, start_time: float) -> None:
        await asyncio.sleep(0 if self.is_urgent else PAUSE_RATIO * (read_clock() - start_time))

    async def _wait_for_removal(self, subject: str, paths: Iterable[Path]) -> None:
        existing_paths = list(paths)
        await self._wait_while(subject, lambda: any(path.exists() for path in existing_paths))

    async def _wait_while(self, subject: str, is_blocked: Callable[[], bool]) -> None:
        self.step = f"waiting for {subject}"
        while is_blocked():
            await asyncio.sleep(POLL_INTERVAL_S)


def _list_other_databases(replica: ShardReplica) -> set[Path]:
    directory = replica.state.directory
    return set(directory.list_generations()) - {directory.current_path}


def _create_target(replica: ShardReplica, previous: ErasureMark | None) -> _Target:
    store, database = replica.state.store, replica.state.directory.current_path.name
    start_index = 0
    if previous is not None and previous.covers_ids and previous.covers_database(replica):
        start_index = previous.log_index + 1
    return _Target(
        replica,
        store,
        store.create_compaction(),
        start_index,
        ErasureMark(
            database, store.applied_index, store.rows.row_count - store.rows.live_count, covers_ids=True
        ),
    )
