"""Remembers which batches the site has acknowledged, so that an interrupted load can resume."""

import hashlib
import os
import sqlite3
from collections.abc import Sequence
from pathlib import Path

import msgspec

from tenbridge.errors import ConflictError
from tenbridge.protocol.api import BulkResponse


def get_checkpoint_path(target: str, paths: Sequence[Path]) -> Path:
    """Return the file for loading `paths` into `target`, a string that identifies the site."""
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    key = hashlib.sha256(ascii([target, *(str(path.resolve()) for path in paths)]).encode()).hexdigest()
    return state_directory / "tenbridge" / "loads" / f"{key[:32]}.sqlite"


class Checkpoints:
    """A batch is identified by a digest of all input up to its end, so changed input is sent again.

    The file holds digests and the gateway's line errors. Without a `path`, nothing outlives the process.
    """

    def __init__(self, path: Path | None) -> None:
        self._path = path
        if path is not None:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._database = sqlite3.connect(path or "", timeout=0, isolation_level=None)
        try:
            self._database.executescript(
                """PRAGMA locking_mode = EXCLUSIVE;
                BEGIN EXCLUSIVE;
                CREATE TABLE IF NOT EXISTS batches (number INTEGER PRIMARY KEY, digest BLOB, response BLOB);
                COMMIT;"""
            )
        except sqlite3.DatabaseError as error:
            self._database.close()
            raise ConflictError(f"checkpoint={path}: {error}; is the same load already running?") from error

    def find_response(self, number: int, digest: bytes) -> BulkResponse | None:
        statement = "SELECT response FROM batches WHERE number = ? AND digest = ?"
        row = self._database.execute(statement, [number, digest]).fetchone()
        return msgspec.json.decode(row[0], type=BulkResponse) if row else None

    def add_response(self, number: int, digest: bytes, response: BulkResponse) -> None:
        values = [number, digest, msgspec.json.encode(response)]
        self._database.execute("INSERT INTO batches VALUES (?, ?, ?)", values)

    def discard_from(self, number: int) -> None:
        self._database.execute("DELETE FROM batches WHERE number >= ?", [number])

    def close(self, *, is_finished: bool) -> None:
        """The file stays only if there is something to resume."""
        is_empty = self._database.execute("SELECT 1 FROM batches").fetchone() is None
        if self._path is not None and (is_finished or is_empty):
            self._path.unlink(missing_ok=True)
        self._database.close()
