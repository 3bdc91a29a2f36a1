"""The embedded registry of a single coordinator.

SQLite does not verify its pages. So the table `checksum` holds the XOR of all entries' hashes, which each
write updates and each read of all entries verifies. Unlike a checksum per row, it also reveals a lost row.
A trigger deletes the previous checksum, so that a write by an earlier release leaves no outdated one.
"""

import asyncio
import hashlib
import logging
import os
import sqlite3
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from tenbridge.errors import CorruptionError, UnavailableError

logger = logging.getLogger(__name__)

T = TypeVar("T")

# The statements are fixed, so any other result code comes from the content of the file.
_ENVIRONMENT_ERROR_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_READONLY,
)
_PRIMARY_CODE_MASK = 0xFF


class SqliteRegistry:
    """Opens the file for every transaction, so that its removal or replacement is noticed at once."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        def read_entries(connection: sqlite3.Connection, checksum: int) -> dict[str, bytes]:
            entries = _select_entries(connection, "key >= ?1 AND key < ?1 || char(1114111)", prefix)
            if not prefix and _compute_checksum(entries.items()) != checksum:
                raise CorruptionError(f"its {len(entries)} entries do not match checksum={checksum}")
            return entries

        return await asyncio.to_thread(self._run_transaction, read_entries)

    async def compare_and_swap(self, key: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        def swap_entries(connection: sqlite3.Connection, checksum: int) -> bool:
            replaced = _select_entries(connection, f"key IN ({', '.join('?' * len(writes))})", *writes)
            if replaced.get(key) != expected:
                return replaced.get(key) == writes[key]
            connection.executemany("REPLACE INTO entries VALUES (?, ?)", writes.items())
            checksum ^= _compute_checksum([*replaced.items(), *writes.items()])
            connection.execute("INSERT INTO checksum VALUES (?)", (checksum,))
            return True

        return await asyncio.to_thread(self._run_transaction, swap_entries)

    async def close(self) -> None:
        """No connection outlives a transaction."""

    def _run_transaction(self, operation: Callable[[sqlite3.Connection, int], T]) -> T:
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with closing(sqlite3.connect(self._path, isolation_level=None)) as connection:
                # With a rollback journal, only EXTRA makes the last commit survive a power loss.
                connection.execute("PRAGMA synchronous = EXTRA")
                connection.execute("BEGIN IMMEDIATE")
                connection.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB)")
                result = operation(connection, _load_checksum(connection))
                connection.execute("COMMIT")
                return result
        except (sqlite3.Error, OSError, ValueError, CorruptionError) as error:
            if not self._is_environment_error(error):
                logger.error("registry file %s is corrupt; it will be rebuilt from the sites", self._path)
                with suppress(OSError):  # A concurrent transaction may have moved it.
                    self._path.replace(self._path.with_suffix(".corrupt"))
            raise UnavailableError(f"registry file {self._path.name} is unavailable: {error}") from error

    def _is_environment_error(self, error: Exception) -> bool:
        code = getattr(error, "sqlite_errorcode", 0)
        if code == sqlite3.SQLITE_READONLY:
            # A damaged version number in the header also makes the database read-only.
            return not os.access(self._path, os.W_OK)
        return isinstance(error, OSError) or code & _PRIMARY_CODE_MASK in _ENVIRONMENT_ERROR_CODES


def _select_entries(connection: sqlite3.Connection, condition: str, *parameters: str) -> dict[str, bytes]:
    entries = dict(connection.execute(f"SELECT key, value FROM entries WHERE {condition}", parameters))
    for key, value in entries.items():
        if not isinstance(value, bytes):
            raise CorruptionError(f"the value of key={key!r} is not a blob")
    return entries


def _load_checksum(connection: sqlite3.Connection) -> int:
    """Return the stored checksum. A file without one gets that of its current entries.

    So does a file without the trigger, whose checksum any write by release 0.1.0 has made outdated.
    """
    connection.execute("CREATE TABLE IF NOT EXISTS checksum (value INTEGER)")
    if not connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'delete_checksum'").fetchone():
        connection.execute("DELETE FROM checksum")
        connection.execute(
            "CREATE TRIGGER delete_checksum AFTER INSERT ON entries BEGIN DELETE FROM checksum; END"
        )
    if row := connection.execute("SELECT value FROM checksum").fetchone():
        return msgspec.convert(row[0], int)
    checksum = _compute_checksum(_select_entries(connection, "TRUE").items())
    connection.execute("INSERT INTO checksum VALUES (?)", (checksum,))
    return checksum


def _compute_checksum(entries: Iterable[tuple[str, bytes]]) -> int:
    checksum = 0
    for entry in entries:
        digest = hashlib.blake2b(msgspec.msgpack.encode(entry), digest_size=8).digest()
        checksum ^= int.from_bytes(digest, signed=True)
    return checksum
