"""Orders a shard's state of an id against a backup's. A restore replaces only state that is proven older.

Terms and log indexes alone prove nothing, because rolled-back disks and earlier releases use them again.
"""

from typing import NamedTuple

import msgspec

from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.generations import get_generation
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.term_history import read_last_entry


class BackupOrigin(NamedTuple):
    generation: int
    log_index: int
    time_ms: int

    def precedes(self, other: "BackupOrigin") -> bool:
        """A later generation may continue from a stale replica, and log indexes alone may be reused."""
        is_earlier = self.log_index < other.log_index and self.time_ms < other.time_ms
        return is_earlier and self.generation == other.generation


# The backup that supplied a state, or the term of its put or delete, which is 0 for earlier releases.
Origin = BackupOrigin | int

_RESTORED_ROW = b"O"  # row -> Origin

_decode_origin = msgspec.msgpack.Decoder(Origin).decode


def get_backup_origin(backup: BackupPosition) -> BackupOrigin:
    return BackupOrigin(backup.generation, backup.log_index, backup.time_ms)


def get_origin_generation(origin: Origin) -> int:
    return get_generation(origin) if isinstance(origin, int) else origin.generation


def read_row_origin(store: DocumentStore, row: int) -> Origin:
    value = store.read_entry(_RESTORED_ROW + row.to_bytes(8))
    return _decode_origin(value) if value else store.get_row_term(row)


def is_restored_row(store: DocumentStore, row: int) -> bool:
    return isinstance(read_row_origin(store, row), BackupOrigin)


def write_row_origin(store: DocumentStore, row: int, origin: Origin) -> None:
    store.write_entry(_RESTORED_ROW + row.to_bytes(8), msgspec.msgpack.encode(origin))


def read_origin(store: DocumentStore, document_id: bytes) -> Origin | None:
    """Return the origin of the live row or else the tombstone, or None for an unknown id."""
    if (row := store.find_row(document_id.decode())) is not None:
        return read_row_origin(store, row)
    return read_tombstone_origin(store, hash_document_id(document_id))


def read_tombstone_origin(store: DocumentStore, digest: bytes) -> Origin | None:
    if (tombstone := store.read_tombstone(digest)) is None:
        return None
    return _decode_origin(tombstone) if tombstone else 0


def is_current_write(store: DocumentStore, origin: Origin | None) -> bool:
    """Return whether `origin` is that of a put or delete since the last loss, which no backup supersedes."""
    return isinstance(origin, int) and get_generation(origin) == get_generation(store.applied_term)


def is_superseded(store: DocumentStore, origin: Origin | None, backup: BackupPosition) -> bool:
    return origin is None or (_is_older(store, origin, backup) and not _is_up_to_date(store, origin, backup))


def is_unordered(store: DocumentStore, origin: Origin, backup: BackupPosition) -> bool:
    return not _is_up_to_date(store, origin, backup) and not _is_older(store, origin, backup)


def _is_older(store: DocumentStore, origin: Origin, backup: BackupPosition) -> bool:
    """Two histories with a term of the same leader process are equal up to the shorter end of that term."""
    if isinstance(origin, BackupOrigin):
        return origin.precedes(get_backup_origin(backup))
    for entry in backup.last_entries:
        own_entry = read_last_entry(store, entry.term) if entry.term >= origin else None
        if own_entry is not None and own_entry.leader_id == entry.leader_id:
            return entry.term > origin or entry.extends(own_entry)
    return False


def _is_up_to_date(store: DocumentStore, origin: Origin, backup: BackupPosition) -> bool:
    # A loss under an earlier release started no generation, so the shard may lack a backup of its own.
    is_same_generation_restore = isinstance(origin, BackupOrigin) and origin.generation == backup.generation
    if backup.generation == get_generation(store.applied_term) and not is_same_generation_restore:
        return True
    if is_current_write(store, origin):
        return True
    if isinstance(origin, BackupOrigin):
        if origin >= get_backup_origin(backup) and origin.time_ms >= backup.time_ms:
            return True
    elif get_generation(origin) > backup.generation:
        return True
    if not backup.last_entries:
        return False
    own_entry = read_last_entry(store, backup.last_entries[-1].term)
    return own_entry is not None and own_entry.extends(backup.last_entries[-1])
