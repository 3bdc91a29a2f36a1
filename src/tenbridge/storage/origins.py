"""Orders a shard's state of an id against a backup's, so that a restore keeps the newer one."""

import msgspec

from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.generations import get_first_term, get_generation
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.term_history import read_last_entry

# A generation, and a sequence number within it.
Origin = tuple[int, int]

_RESTORED_ROW = b"O"  # row -> Origin
# A write adds the number of its term within the generation, from 1, or 0 if the term is unknown.
_WRITE_SEQUENCE = -(1 << 63)
_EARLIER_RELEASE_SEQUENCE = -(1 << 62)

# A delete stores {generation index: term}, or only the index.
_decode_tombstone = msgspec.msgpack.Decoder(int | dict[int, int] | Origin).decode


def get_backup_origin(backup: BackupPosition) -> Origin:
    if backup.is_of_earlier_release:
        return backup.generation, _EARLIER_RELEASE_SEQUENCE + backup.time_ms
    return backup.generation, backup.log_index


def _get_write_origin(store: DocumentStore, generation_index: int, term: int = 0) -> Origin:
    generations = [*(each.generation for each in store.ended_generations), get_generation(store.applied_term)]
    generation = generations[generation_index]
    return _get_term_origin(term) if get_generation(term) == generation else (generation, _WRITE_SEQUENCE)


def _get_term_origin(term: int) -> Origin:
    generation = get_generation(term)
    return generation, _WRITE_SEQUENCE + 1 + term - get_first_term(generation)


def _is_write(origin: Origin) -> bool:
    return origin[1] < _EARLIER_RELEASE_SEQUENCE


def read_row_origin(store: DocumentStore, row: int) -> Origin:
    if value := store.read_entry(_RESTORED_ROW + row.to_bytes(8)):
        return msgspec.msgpack.decode(value, type=Origin)
    generation_index = sum(each.row_count <= row for each in store.ended_generations)
    return _get_write_origin(store, generation_index, store.get_row_term(row))


def is_restored_row(store: DocumentStore, row: int) -> bool:
    return not _is_write(read_row_origin(store, row))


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
    value: int | dict[int, int] | Origin = _decode_tombstone(tombstone) if tombstone else 0
    if isinstance(value, dict):
        return _get_write_origin(store, *value.popitem())
    return _get_write_origin(store, value) if isinstance(value, int) else value


def is_current_write(store: DocumentStore, origin: Origin | None) -> bool:
    """Return whether `origin` is that of a put or delete since the last loss, which no backup supersedes."""
    return origin is not None and _is_write(origin) and origin[0] == get_generation(store.applied_term)


def is_superseded(store: DocumentStore, origin: Origin | None, backup: BackupPosition) -> bool:
    if origin is None:
        return True
    is_older = origin < get_backup_origin(backup) and not is_current_write(store, origin)
    return (
        is_older and not _is_in_history(store, backup) and not _follows_rollback(store, origin, backup.entry)
    )


def _follows_rollback(store: DocumentStore, origin: Origin, lost_entry: EntryId | None) -> bool:
    """Return whether the term of a write proves that it did not precede `lost_entry`."""
    if lost_entry is None or not _is_write(origin):
        return False
    if origin != (lost_origin := _get_term_origin(lost_entry.term)):
        return origin > lost_origin
    last_entry = read_last_entry(store, lost_entry.term)
    return last_entry is not None and last_entry.leader_id != lost_entry.leader_id


def _is_in_history(store: DocumentStore, backup: BackupPosition) -> bool:
    if backup.generation == get_generation(store.applied_term):
        return True
    if backup.entry is not None:
        last_entry = read_last_entry(store, backup.entry.term)
        return last_entry is not None and last_entry.extends(backup.entry)
    return any(
        each.generation == backup.generation and each.last_index >= backup.log_index
        for each in store.ended_generations
    )
