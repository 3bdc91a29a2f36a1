"""The embedded registry of a single coordinator."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable, Mapping
from contextlib import closing
from pathlib import Path
from typing import TypeVar

from tenbridge.errors import UnavailableError

logger = logging.getLogger(__name__)

T = TypeVar("T")

_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


class SqliteRegistry:
    """Opens the file for every transaction, so that its removal or replacement is noticed at once."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        def read_entries(connection: sqlite3.Connection) -> dict[str, bytes]:
            query = "SELECT key, value FROM entries WHERE key >= ?1 AND key < ?1 || char(1114111)"
            return dict(connection.execute(query, (prefix,)))

        return await asyncio.to_thread(self._run_transaction, read_entries)

    async def compare_and_swap(self, key: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        def swap_entries(connection: sqlite3.Connection) -> bool:
            row = connection.execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchone()
            current: bytes | None = None if row is None else row[0]
            if current != expected:
                return current == writes[key]
            connection.executemany("REPLACE INTO entries VALUES (?, ?)", writes.items())
            return True

        return await asyncio.to_thread(self._run_transaction, swap_entries)

    async def close(self) -> None:
        """No connection outlives a transaction."""

    def _run_transaction(self, operation: Callable[[sqlite3.Connection], T]) -> T:
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with closing(sqlite3.connect(self._path, isolation_level=None)) as connection:
                # With a rollback journal, only EXTRA makes the last commit survive a power loss.
                connection.execute("PRAGMA synchronous = EXTRA")
                connection.execute("BEGIN IMMEDIATE")
                connection.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB)")
                result = operation(connection)
                connection.execute("COMMIT")
                return result
        except (sqlite3.Error, OSError) as error:
            if getattr(error, "sqlite_errorcode", None) in _CORRUPTION_CODES:
                logger.error("registry file %s is corrupt; it will be rebuilt from the sites", self._path)
                self._path.replace(self._path.with_suffix(".corrupt"))
            raise UnavailableError(f"registry file {self._path.name} is unavailable: {error}") from error
