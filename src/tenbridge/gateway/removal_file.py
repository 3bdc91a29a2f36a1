"""The SQLite file that holds a gateway's copy of the removals."""

import asyncio
import logging
import sqlite3
from collections.abc import AsyncIterator, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from tenbridge.errors import UnavailableError
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.removals import Removal, RemovalPosition
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet

logger = logging.getLogger(__name__)

T = TypeVar("T")

# A node hashes all its ids for each page, so pages are large.
PAGE_BYTES = 8 * 1024 * 1024
# What a removal takes in a message besides its digests.
_REMOVAL_OVERHEAD_BYTES = 32

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS removals (
    shard INTEGER, term INTEGER, log_index INTEGER, leader_id INTEGER, kind TEXT, digests BLOB,
    foreign_generation INTEGER,
    PRIMARY KEY (shard, term, log_index, kind)
) WITHOUT ROWID;
"""


class RemovalFile:
    """Added removals stay in memory until they are saved, so a failing disk loses none of them.

    A damaged file is replaced by an empty one, which the shards then fill again.
    """

    def __init__(self, path: Path, tasks: TaskSet) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, "removals")
        self._connection: sqlite3.Connection | None = None
        self._last_positions: dict[int, RemovalPosition] = {}
        self._unsaved_rows: list[tuple[Any, ...]] = []
        self._save_lock = asyncio.Lock()
        self._save_event = asyncio.Event()
        tasks.run_periodically(self.save_removals, FALLBACK_INTERVAL_S, "save the removals", self._save_event)

    async def read_last_position(self, shard: int) -> RemovalPosition:
        if shard not in self._last_positions:
            rows = await self._query(
                "SELECT term, log_index FROM removals WHERE shard = ? ORDER BY 1 DESC, 2 DESC LIMIT 1", shard
            )
            self._last_positions[shard] = rows[0] if rows else (0, 0)
        return self._last_positions[shard]

    def add_removals(self, shard: int, removals: list[Removal]) -> None:
        """`removals` must follow the result of `read_last_position`."""
        if removals:
            self._unsaved_rows += [(shard, *msgspec.structs.astuple(each)) for each in removals]
            if shard in self._last_positions:
                self._last_positions[shard] = removals[-1].term, removals[-1].log_index
            self._save_event.set()

    async def read_first_entries(self, shard: int) -> dict[EntryId, bool]:
        """Return each term's first entry, and whether a removal of the term has a `foreign_generation`."""
        await self.save_removals()
        rows = await self._query(
            "SELECT term, min(log_index), leader_id, total(foreign_generation) FROM removals "
            "WHERE shard = ? GROUP BY 1",
            shard,
        )
        return {EntryId(*row[:3]): row[3] > 0 for row in rows}

    async def read_pages(self, shard: int, last_indexes: Mapping[int, int]) -> AsyncIterator[list[Removal]]:
        """Yield the removals that follow the given index in each term."""
        pending_indexes = dict(last_indexes)

        def read_page(connection: sqlite3.Connection) -> list[Removal]:
            page: list[Removal] = []
            byte_count = 0
            for term, last_index in list(pending_indexes.items()):
                for row in connection.execute(
                    "SELECT log_index, leader_id, kind, digests, foreign_generation FROM removals "
                    "WHERE shard = ? AND term = ? AND log_index > ? ORDER BY 1",
                    (shard, term, last_index),
                ):
                    removal = Removal(term, *row)
                    if byte_count >= PAGE_BYTES and removal.log_index != pending_indexes[term]:
                        return page
                    page.append(removal)
                    byte_count += len(removal.digests) + _REMOVAL_OVERHEAD_BYTES
                    pending_indexes[term] = removal.log_index
                del pending_indexes[term]
            return page

        while removals := await self._run(read_page):
            yield removals

    async def delete_removals(self, shard: int, positions: list[RemovalPosition]) -> None:
        statement = "DELETE FROM removals WHERE shard = ? AND term = ? AND log_index = ?"
        await self._run(
            lambda connection: connection.executemany(
                statement, [(shard, *each) for each in positions]
            ).close()
        )

    async def save_removals(self) -> None:
        """Return once the added removals are durable. Concurrent callers share a transaction."""
        async with self._save_lock:
            if rows := self._unsaved_rows[:]:
                statement = "INSERT OR IGNORE INTO removals VALUES (?, ?, ?, ?, ?, ?, ?)"
                await self._run(lambda connection: connection.executemany(statement, rows).close())
                del self._unsaved_rows[: len(rows)]

    async def _query(self, statement: str, *parameters: int) -> list[Any]:
        return await self._run(lambda connection: connection.execute(statement, parameters).fetchall())

    async def _run(self, function: Callable[[sqlite3.Connection], T]) -> T:
        try:
            return await asyncio.wrap_future(self._executor.submit(self._run_transaction, function))
        except (sqlite3.Error, OSError) as error:
            if _is_corruption(error):
                self._last_positions = dict.fromkeys(self._last_positions, (0, 0))
            raise UnavailableError(f"the gateway cannot use {self._path}: {error}") from error

    def _run_transaction(self, function: Callable[[sqlite3.Connection], T]) -> T:
        connection = self._connection or sqlite3.connect(self._path)
        try:
            if self._connection is None:
                connection.executescript(_SCHEMA)
            self._connection = connection
            with connection:
                return function(connection)
        except sqlite3.Error as error:
            self._connection = None
            connection.close()
            if _is_corruption(error):
                logger.error("replacing the corrupt file %s: %s", self._path, error)
                for suffix in ("", "-wal", "-shm"):
                    Path(f"{self._path}{suffix}").unlink(missing_ok=True)
            raise


def _is_corruption(error: Exception) -> bool:
    return getattr(error, "sqlite_errorname", "").startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB"))
