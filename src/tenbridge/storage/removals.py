"""A shard's history of removals, which gateways copy. See `gateway/removal_witness.py`."""

import struct
import sys
from collections.abc import Iterable
from functools import cache

import msgspec

from tenbridge.protocol.chunk_ids import get_record_id, is_chunk_id
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.removals import REMOVALS_LEVEL, Removal, RemovalKind, RemovalPosition, RemovalsPage
from tenbridge.storage.commands import PutRecordsCommand
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.term_history import TermHistory

MAX_PAGE_REMOVALS = 256
MAX_PAGE_BYTES = 256 * 1024

_REMOVAL = b"G"  # term, log index, number of the kind -> digests
_SHARED_ROW = b"S"  # digest of an id -> the row of its last put with an explicit `private` of false
_UPDATED_ROW = (
    b"U"  # digest of an id -> the row of its last conditional put, and the row that those began with
)
_ROW_PAIR = struct.Struct(">QQ")
_KEY = struct.Struct(">QQB")
_KINDS: tuple[RemovalKind, ...] = ("deleted", "private", "withdrawn", "case")
_BACKUP_ENTRY_VALUE = "backup_entry"


def record_removal(store: DocumentStore, kind: RemovalKind, ids: Iterable[bytes]) -> None:
    """Call it at most once for each `kind` in a log entry."""
    if store.feature_level >= REMOVALS_LEVEL and (digests := b"".join(map(hash_document_id, ids))):
        write_removal(store, kind, digests)


def write_removal(store: DocumentStore, kind: RemovalKind, content: bytes) -> None:
    key = _KEY.pack(store.applied_term, store.applied_index + 1, _KINDS.index(kind))
    store.write_entry(_REMOVAL + key, content)


def record_private_puts(store: DocumentStore, ids: list[bytes]) -> None:
    """A new record counts too, because a backup may hold a shared version that the shard lacks."""
    if ids:
        record_removal(store, "private", (each for each in ids if not is_chunk_id(each.decode())))


def record_shared_puts(store: DocumentStore, command: PutRecordsCommand) -> None:
    """Call it before saving `command`. A put without a flag may inherit one that a loss has undone.

    A put with a condition may likewise have read a record, a chunk or a flag whose removal is lost.
    """
    if store.feature_level < REMOVALS_LEVEL or not (store.loss_generation or read_backup_generation(store)):
        return
    updated_indexes = [
        index
        for index, document_id in (enumerate(command.ids) if command.if_exists else ())
        if command.if_exists.get(get_record_id(document_id.decode()))
    ]
    for index in updated_indexes:
        if (former_row := store.find_row((document_id := command.ids[index]).decode())) is not None:
            rows = store.rows.row_count + index, find_unconditional_row(store, document_id, former_row)
            store.write_entry(_UPDATED_ROW + hash_document_id(document_id), _ROW_PAIR.pack(*rows))
    other_indexes = {*command.private_indexes, *command.absent_flag_indexes, *updated_indexes}
    for index, document_id in enumerate(command.ids):
        if index not in other_indexes and not is_chunk_id(document_id.decode()):
            row = store.rows.row_count + index
            store.write_entry(_SHARED_ROW + hash_document_id(document_id), row.to_bytes(8))


def find_unconditional_row(store: DocumentStore, document_id: bytes, row: int) -> int:
    """Return the row of the id's last put that did not require a record. `row` is live. Thread-safe."""
    value = store.read_entry(_UPDATED_ROW + hash_document_id(document_id))
    last_row, first_row = _ROW_PAIR.unpack(value) if value else (row, row)
    return int(first_row) if last_row == row else row


def read_shared_row(store: DocumentStore, digest: bytes) -> int | None:
    """Thread-safe."""
    return None if (value := store.read_entry(_SHARED_ROW + digest)) is None else int.from_bytes(value)


def read_deletion_term(store: DocumentStore, digest: bytes) -> int:
    """Return the term of the id's last delete, or 0 if it has none or that was imported. Thread-safe."""
    origin = msgspec.msgpack.decode(value) if (value := store.read_tombstone(digest)) else 0
    return origin if isinstance(origin, int) else 0


def record_backup_entry(store: DocumentStore, entry: EntryId | None) -> None:
    """Note the position of the backup that the shard starts to import, or that it is unknown."""
    if store.feature_level >= REMOVALS_LEVEL:
        store.write_value(_BACKUP_ENTRY_VALUE, (entry.term, entry.log_index) if entry else (0, 0))


def read_removals(
    store: DocumentStore, history: TermHistory, import_index: int, last_position: RemovalPosition
) -> RemovalsPage:
    """A page ends between two log entries."""
    removals: list[Removal] = []
    byte_count, find_last_entry = 0, cache(history.find_last_entry)
    backup_generation = read_backup_generation(store)
    for key, digests in store.scan_items(_REMOVAL, _KEY.pack(*last_position, len(_KINDS))):
        term, log_index, kind_number = _KEY.unpack(key)
        is_full = len(removals) >= MAX_PAGE_REMOVALS or byte_count >= MAX_PAGE_BYTES
        if is_full and (term, log_index) != (removals[-1].term, removals[-1].log_index):
            return RemovalsPage(removals, is_last=False)
        leader_id = entry.leader_id if (entry := find_last_entry(term)) else 0
        is_foreign = log_index > import_index and backup_generation > get_generation(term)
        generation = backup_generation if is_foreign else 0
        removals.append(Removal(term, log_index, leader_id, _KINDS[kind_number], digests, generation))
        byte_count += len(digests)
    return RemovalsPage(removals, is_last=True)


def find_logged_index(history: TermHistory, term: int, leader_id: int) -> int:
    """Return the last index of `term` in the shard's own history, or 0. Rolled-back disks reuse a term."""
    entry = history.find_last_entry(term)
    return entry.log_index if entry and entry.leader_id == leader_id else 0


def find_imported_index(store: DocumentStore, term: int) -> int:
    """Return the last index of `term` that precedes the backup which the shard has imported, or 0."""
    backup_term, backup_index = store.read_value(_BACKUP_ENTRY_VALUE, tuple[int, int], (0, 0))
    if term == backup_term:
        return backup_index
    return sys.maxsize if term < backup_term else 0


def read_backup_generation(store: DocumentStore) -> int:
    return get_generation(store.read_value(_BACKUP_ENTRY_VALUE, tuple[int, int], (0, 0))[0])
