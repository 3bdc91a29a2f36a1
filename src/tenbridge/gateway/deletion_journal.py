"""A gateway's copy of its site's deletes, which it repeats in every shard that has lost data.

An entry states that an id was deleted as of a log position. The shard compares that position with the origin
of its own state, as for a backup's tombstone, so a document that was saved again stays. It holds only the
id's digest, so an erasure need not reach this file.
"""

import asyncio
import logging
import sqlite3
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import TypeVar

from tenbridge.clock import read_clock
from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.protocol.backup import (
    READ_DELETIONS,
    REPEAT_DELETIONS,
    BackupPosition,
    DeletionPage,
    DeletionQuery,
    RepeatDeletionsRequest,
)
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.documents import compute_digest_shard
from tenbridge.protocol.generations import get_generation
from tenbridge.service import TaskSet
from tenbridge.transport.network import SiteClient

logger = logging.getLogger(__name__)

T = TypeVar("T")

JOURNAL_FILE = "deletions.sqlite"
UPDATE_INTERVAL_S = 2.0
RETRY_INTERVAL_S = 0.25
CALL_TIMEOUT_S = 20.0
DISK_TIMEOUT_S = 5.0

_SCHEMA = """
PRAGMA synchronous = EXTRA;
CREATE TABLE IF NOT EXISTS deletions (id PRIMARY KEY, generation, term, log_index, leader_id) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS cursors (shard PRIMARY KEY, generation, next_index);
"""


class DeletionJournal:
    """All processes of a gateway share the file."""

    def __init__(self, directory: Path, site: SiteClient) -> None:
        self._path = directory / JOURNAL_FILE
        self._site = site
        self._executor = ThreadPoolExecutor(1, "deletions")
        self._locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        # By shard, the start of the last complete update.
        self._update_times: dict[int, float] = {}

    def start_updates(self, tasks: TaskSet) -> None:
        """Follow the deletes of the other gateways too."""
        for shard in range(self._site.entry.shard_count):
            tasks.run_periodically(
                partial(self._update_shard, shard),
                UPDATE_INTERVAL_S,
                f"copy the deletes of shard {shard}",
                retry_s=RETRY_INTERVAL_S,
            )

    async def update_shards(self, shards: Iterable[int]) -> None:
        """Return once the journal and each of `shards` hold all deletes that either held before the call."""
        await asyncio.gather(*map(self._update_shard, shards))

    async def _update_shard(self, shard: int) -> None:
        arrival_time = read_clock()
        async with self._locks[shard]:
            if self._update_times.get(shard, arrival_time) > arrival_time:
                return
            start_time = read_clock()
            try:
                await self._exchange_deletions(shard)
            except (sqlite3.DatabaseError, TimeoutError) as error:
                # A gateway's disk may be lost at any time, so its failure must not stop deletes.
                logger.error("%s is unusable, so a restore can undo deletes: %r", self._path, error)
            self._update_times[shard] = start_time

    async def _exchange_deletions(self, shard: int) -> None:
        query = await self._run_transaction(partial(_read_cursor, shard))
        while True:
            page = await self._site.call_leader(shard, READ_DELETIONS, query, CALL_TIMEOUT_S)
            if (generation := get_generation(page.position.term)) != query.generation:
                await self._repeat_deletions(shard)
            if (following := DeletionQuery(shard, generation, page.next_index)) != query:
                await self._run_transaction(partial(_write_page, shard, page))
            if page.is_last:
                return
            query = following

    async def _repeat_deletions(self, shard: int) -> None:
        last_id, shard_count = "", self._site.entry.shard_count
        while entries := await self._run_transaction(partial(_read_entries, last_id)):
            last_id = max(entries)
            if own := {
                key: each
                for key, each in entries.items()
                if compute_digest_shard(bytes.fromhex(key), shard_count) == shard
            }:
                request = RepeatDeletionsRequest(shard, own)
                await self._site.call_leader(shard, REPEAT_DELETIONS, request, CALL_TIMEOUT_S)

    async def _run_transaction(self, function: Callable[[sqlite3.Connection], T]) -> T:
        def run_function() -> T:
            with closing(sqlite3.connect(self._path, timeout=DISK_TIMEOUT_S)) as connection:
                connection.executescript(_SCHEMA)
                with connection:
                    return function(connection)

        return await asyncio.wait_for(
            asyncio.wrap_future(self._executor.submit(run_function)), DISK_TIMEOUT_S
        )


def _read_cursor(shard: int, connection: sqlite3.Connection) -> DeletionQuery:
    row = connection.execute("SELECT generation, next_index FROM cursors WHERE shard = ?", [shard]).fetchone()
    return DeletionQuery(shard, *(row or (None, 0)))


def _read_entries(last_id: str, connection: sqlite3.Connection) -> dict[str, BackupPosition]:
    rows = connection.execute(
        "SELECT * FROM deletions WHERE id > ? ORDER BY id LIMIT ?", [last_id, MAX_ENTRY_ITEMS]
    )
    return {
        key: BackupPosition(generation, log_index, entry=EntryId(term, log_index, leader_id))
        for key, generation, term, log_index, leader_id in rows
    }


def _write_page(shard: int, page: DeletionPage, connection: sqlite3.Connection) -> None:
    generation = get_generation(page.position.term)
    connection.executemany(
        """INSERT INTO deletions VALUES (?, ?, ?, ?, ?) ON CONFLICT (id) DO UPDATE
        SET (generation, term, log_index, leader_id)
            = (excluded.generation, excluded.term, excluded.log_index, excluded.leader_id)
        WHERE (excluded.generation, excluded.log_index) > (generation, log_index)""",
        [(each, generation, *page.position) for each in page.digests],
    )
    connection.execute("REPLACE INTO cursors VALUES (?, ?, ?)", [shard, generation, page.next_index])
