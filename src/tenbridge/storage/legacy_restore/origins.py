"""Orders a shard's state of an id against a backup's. A restore replaces only state that is proven older.

Terms and log indexes alone prove nothing, because rolled-back disks and earlier releases use them again.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from tenbridge.protocol.backup import BackupPosition, BackupSources
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.generations import GENERATION_DURATION_MS, get_generation
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.term_history import read_last_entry


class BackupOrigin(NamedTuple):
    """A backup's position, and the origin that the state had in the shard that was backed up.

    `write_term` is the term of the put or delete, or a later one of its generation, or None if it is unknown.
    `sources` has the position of every backup through which the state had reached that shard. Positions of
    different generations are not comparable, so none can stand for another.
    `is_case_deletion` marks the tombstone of a case deletion that a restore applied to a backup's document.
    It keeps that document's `write_term` and `sources`, and is newer than they are.
    """

    generation: int
    log_index: int
    time_ms: int
    write_term: int | None = None
    sources: BackupSources = ()
    is_case_deletion: bool = False

    @property
    def position(self) -> tuple[int, int, int]:
        return self.generation, self.log_index, self.time_ms

    def list_equivalent_positions(self) -> BackupSources:
        """Return the positions of the backups that hold this state."""
        return self.position, *(() if self.is_case_deletion else self.sources)

    def extends(self, other: "BackupOrigin") -> bool:
        """Return whether this is the backup `other`, or a later one of its generation."""
        is_later = self.log_index >= other.log_index and self.time_ms >= other.time_ms
        return is_later and self.generation == other.generation

    def precedes(self, other: "BackupOrigin") -> bool:
        """A later generation may continue from a stale replica, and log indexes alone may be reused."""
        is_earlier = self.log_index < other.log_index and self.time_ms < other.time_ms
        return is_earlier and self.generation == other.generation


# The backup that supplied a state, or the term of its put or delete, which is 0 for earlier releases.
Origin = BackupOrigin | int

_BACKUP_HISTORY = b"H"  # position of a restored backup -> its `last_entries`
_RESTORED_ROW = b"O"  # row -> Origin

_decode_origin = msgspec.msgpack.Decoder(Origin).decode
_decode_history = msgspec.msgpack.Decoder(list[EntryId]).decode


def get_backup_origin(backup: BackupPosition) -> BackupOrigin:
    return BackupOrigin(
        backup.generation,
        backup.log_index,
        backup.time_ms,
        backup.write_term,
        backup.sources,
        backup.is_case_deletion,
    )


def write_backup_history(store: DocumentStore, backup: BackupPosition) -> None:
    store.record_restore()
    store.write_entry(
        _get_history_key(get_backup_origin(backup)), msgspec.msgpack.encode(backup.last_entries)
    )


def _get_history_key(origin: BackupOrigin) -> bytes:
    return _BACKUP_HISTORY + msgspec.msgpack.encode(origin.position)


def _read_backup_history(store: DocumentStore, origin: BackupOrigin) -> dict[int, EntryId]:
    value = store.read_entry(_get_history_key(origin))
    return {entry.term: entry for entry in _decode_history(value)} if value else {}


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


def _is_older(store: DocumentStore, origin: Origin, backup: BackupPosition) -> bool:
    if isinstance(origin, int):
        return _is_term_in_backup(partial(read_last_entry, store), origin, backup)
    positions = [BackupOrigin(*each) for each in (get_backup_origin(backup).position, *backup.sources)]
    write_generation = get_generation(backup.write_term or 0)
    for own in (BackupOrigin(*each) for each in origin.list_equivalent_positions()):
        if any(map(own.precedes, positions)):
            return True
        if write_generation > max(own.generation, own.time_ms // GENERATION_DURATION_MS):
            return True
    if not (history := _read_backup_history(store, origin)):
        return False
    # Two backups can hold the same write. If each superseded the other, their concurrent restores could
    # apply the tombstone of a document that was saved again.
    is_own_write = not (origin.sources or origin.is_case_deletion) and origin.time_ms > backup.time_ms
    term = origin.write_term if is_own_write and origin.write_term is not None else max(history)
    return _is_term_in_backup(history.get, term, backup)


def _is_term_in_backup(
    find_last_entry: Callable[[int], EntryId | None], term: int, backup: BackupPosition
) -> bool:
    """Two histories with a term of the same leader process are equal up to the shorter end of that term."""
    for entry in backup.last_entries:
        own_entry = find_last_entry(entry.term) if entry.term >= term else None
        if own_entry is not None and own_entry.leader_id == entry.leader_id:
            return entry.term > term or entry.extends(own_entry)
    return False


def _contains_backup(find_last_entry: Callable[[int], EntryId | None], backup: BackupPosition) -> bool:
    own_entry = find_last_entry(backup.last_entries[-1].term) if backup.last_entries else None
    return own_entry is not None and own_entry.extends(backup.last_entries[-1])


def _is_earlier_release(backup: BackupPosition) -> bool:
    return not (backup.generation or backup.last_entries)


def _is_up_to_date(store: DocumentStore, origin: Origin, backup: BackupPosition) -> bool:
    if isinstance(origin, int) and _is_earlier_release(backup):
        # Only terms since the upgrade have a leader id. A loss before it started no generation.
        entry = read_last_entry(store, origin)
        return origin == store.applied_term or bool(get_generation(origin) or (entry and entry.leader_id))
    is_same_generation_restore = isinstance(origin, BackupOrigin) and origin.generation == backup.generation
    if backup.generation == get_generation(store.applied_term) and not is_same_generation_restore:
        return True
    if isinstance(origin, BackupOrigin):
        if _is_restored_state_up_to_date(store, origin, backup):
            return True
    elif is_current_write(store, origin) or get_generation(origin) > backup.generation:
        return True
    return _contains_backup(partial(read_last_entry, store), backup)


def _is_restored_state_up_to_date(store: DocumentStore, origin: BackupOrigin, backup: BackupPosition) -> bool:
    """A later generation alone proves nothing, because its shard may have been stale."""
    backup_origin = get_backup_origin(backup)
    if any(BackupOrigin(*each).extends(backup_origin) for each in (origin.position, *origin.sources)):
        return True
    if get_generation(origin.write_term or 0) > backup.generation and origin.time_ms >= backup.time_ms:
        return True
    history = _read_backup_history(store, origin)
    if _is_earlier_release(backup):
        return not origin.sources and origin.write_term in history and origin.time_ms >= backup.time_ms
    return _contains_backup(history.get, backup)
