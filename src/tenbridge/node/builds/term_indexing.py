"""Opens the term indexes of a node's shards, and keeps them built."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from tenbridge.clock import read_clock
from tenbridge.encoder.folding import get_folding_table
from tenbridge.node.state.backlog import MAX_NODE_BACKLOG_BYTES, count_backlog_bytes
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.service import TaskSet
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.shard_terms import ShardTerms

# The jobs run in C without the GIL, so threads spare the copy to the worker (journal/term-index.md).
THREAD_COUNT = 3
# Each job has a fixed cost, so fewer pending rows than this wait for more.
MIN_URGENT_ROWS = 4_096
# So does a node's backlog below this, which delays no put.
MIN_URGENT_BYTES = MAX_NODE_BACKLOG_BYTES // 4
BUILD_DELAY_S = 0.2
COMPACTION_INTERVAL_S = 30.0


class TermMaintenance:
    def __init__(self, shards: LocalShards, directory: Path) -> None:
        self._replicas = shards.replicas
        self._shards = shards
        self._directory = directory
        self._has_opened_shards = False
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "terms")
        self._locks = {shard: asyncio.Lock() for shard in shards.replicas}
        self._next_compaction_times = dict.fromkeys(shards.replicas, 0.0)

    async def start(self, tasks: TaskSet) -> None:
        """Sets each replica's `terms`. Call it before the log is replayed."""
        get_folding_table()  # Fills the cache, so that no search has to.
        await asyncio.gather(*(self._open_shard(replica, tasks) for replica in self._replicas.values()))
        self._has_opened_shards = True

    async def purge_dead_rows(self) -> None:
        """Return once memory and files hold no posting of a row that was dead at the call."""
        for replica in self._replicas.values():
            rows = replica.rows
            while await self._run_job(replica, rows):
                pass

    async def _open_shard(self, replica: ShardReplica, tasks: TaskSet) -> None:
        directory = self._directory / f"shard-{replica.shard}"
        loop, wake_event = asyncio.get_running_loop(), asyncio.Event()
        on_damage = partial(loop.call_soon_threadsafe, wake_event.set)
        terms = await loop.run_in_executor(
            self._executor, ShardTerms, directory, replica, not replica.may_reassign_rows, on_damage
        )

        def add_records(first_row: int, records: list[bytes]) -> None:
            terms.add_records(first_row, records)
            if not wake_event.is_set() and terms.is_build_due():
                wake_event.set()

        self._shards.attach_terms(replica.shard, terms)
        replica.state.on_records = add_records
        replica.state.on_snapshot = wake_event.set
        maintain_shard = partial(self._maintain_shard, replica, wake_event)
        tasks.run_periodically(maintain_shard, COMPACTION_INTERVAL_S, "maintain a term index", wake_event)

    async def _maintain_shard(self, replica: ShardReplica, wake_event: asyncio.Event) -> None:
        if not self._has_opened_shards or count_backlog_bytes(self._shards) < MIN_URGENT_BYTES:
            await asyncio.sleep(BUILD_DELAY_S)
        while await self._run_job(replica):
            if not replica.terms.is_build_due():
                # The search for stale segments counts the bits of the whole shard.
                if read_clock() < self._next_compaction_times[replica.shard]:
                    return
            elif replica.terms.get_view().pending_row_count < MIN_URGENT_ROWS:
                wake_event.set()
                return
        self._next_compaction_times[replica.shard] = read_clock() + COMPACTION_INTERVAL_S

    async def _run_job(self, replica: ShardReplica, purged_rows: RowSnapshot | None = None) -> bool:
        """Return whether there was a job. It ends even if the caller is cancelled, so no file is orphaned."""

        async def run_exclusively() -> bool:
            loop, terms = asyncio.get_running_loop(), replica.terms
            async with self._locks[replica.shard]:
                if (job := terms.plan_job(purged_rows)) is None:
                    return False
                segment = await loop.run_in_executor(self._executor, job)
                del job
                replaced = terms.install_segment(segment)
                await loop.run_in_executor(self._executor, terms.remove_files, replaced, segment)
                return True

        return await asyncio.shield(run_exclusively())
