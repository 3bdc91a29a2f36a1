"""RocksDB snapshots that an erasure can release while their readers are still referenced."""

import threading
from weakref import WeakSet

from rocksdict import Rdict, Snapshot

from tenbridge.errors import UnavailableError


class RevocableSnapshot:
    """Holds the only reference to a snapshot, because rocksdict releases one only with its last reference."""

    __slots__ = ("__weakref__", "_lock", "_snapshot", "sequence")

    def __init__(self, database: Rdict) -> None:
        self.sequence = database.latest_sequence_number()
        self._snapshot: Snapshot | None = database.snapshot()
        self._lock = threading.Lock()

    def read_value(self, key: bytes) -> bytes:
        with self._lock:
            if self._snapshot is None:
                raise UnavailableError("an erasure has removed a document that was deleted during this read")
            value: bytes = self._snapshot[key]
            return value

    def revoke(self) -> None:
        with self._lock:
            self._snapshot = None


class ReadSnapshots:
    """The open snapshots of one database. A compaction keeps every value that they can read. Thread-safe."""

    def __init__(self, database: Rdict) -> None:
        self._database = database
        self._snapshots: WeakSet[RevocableSnapshot] = WeakSet()
        self._lock = threading.Lock()

    def open_snapshot(self) -> RevocableSnapshot:
        with self._lock:
            self._snapshots.add(snapshot := RevocableSnapshot(self._database))
        return snapshot

    def list_older_snapshots(self, sequence: int) -> list[RevocableSnapshot]:
        """Return the snapshots that were opened before the write with RocksDB's `sequence` number."""
        with self._lock:
            return [snapshot for snapshot in self._snapshots if snapshot.sequence < sequence]

    def revoke_older_snapshots(self, sequence: int) -> None:
        for snapshot in self.list_older_snapshots(sequence):
            snapshot.revoke()
            with self._lock:
                self._snapshots.discard(snapshot)
