"""What a merging restore changed in a shard, and what deletes after a loss meant for it.

A case deletion also deleted the lost documents of its cases. After the next loss, a backup may be newer than
a case deletion, which then counts only for backups that precede its generation.
"""

import hashlib
from itertools import zip_longest

import msgspec

from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.generations import get_generation
from tenbridge.storage.commands import (
    MarkDeletedCasesCommand,
    RestoreDocumentsCommand,
    RestoreOriginsCommand,
    RestoreReferencesCommand,
)
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.legacy_restore.origins import (
    BackupOrigin,
    Origin,
    get_backup_origin,
    is_current_write,
    is_restored_row,
    is_superseded,
    read_origin,
    read_row_origin,
    read_tombstone_origin,
    write_backup_history,
    write_row_origin,
)

_CASE_MEMBER = b"C"  # digest of id -> origin of the possibly stale row that a case deletion removed
_DELETED_CASE = b"D"  # hash of case id, generation, deletion key -> generation, deletion key
_EXCEPTED_ID = b"E"  # deletion key, hash of id -> nothing
_GENERATION_BYTES = 8

_decode_flag_origin = msgspec.msgpack.Decoder(Origin | None).decode


def _hash_id(value: bytes) -> bytes:
    return hashlib.blake2b(value, digest_size=16).digest()


def _get_case_prefix(case_id: str) -> bytes:
    return _DELETED_CASE + _hash_id(case_id.encode())


def _read_origin_before_case_deletion(store: DocumentStore, document_id: bytes) -> Origin | None:
    """As `read_origin`, but disregard a case deletion that has selected a possibly stale row."""
    origin = read_origin(store, document_id)
    if is_current_write(store, origin) and store.find_row(document_id.decode()) is None:
        mark = store.read_entry(_CASE_MEMBER + hash_document_id(document_id))
        return origin if mark is None else _decode_flag_origin(mark)
    return origin


def mark_deleted_cases(command: MarkDeletedCasesCommand, store: DocumentStore) -> None:
    for document_id in command.except_ids:
        store.write_entry(_EXCEPTED_ID + command.deletion_key + _hash_id(document_id.encode()), b"")
    generation = store.loss_generation or get_generation(store.applied_term)
    mark = generation.to_bytes(_GENERATION_BYTES) + command.deletion_key
    for case_id in command.case_ids:
        store.write_entry(_get_case_prefix(case_id) + mark, mark)


def mark_deleted_documents(ids: list[bytes], store: DocumentStore, *, is_case_deletion: bool) -> None:
    """A lost write may have moved a document out of the deleted case. Any other delete unmarks it."""
    for document_id in ids if store.loss_generation or store.has_restored_state else ():
        origin = read_origin(store, document_id) if is_case_deletion else None
        may_be_stale = origin is not None and not is_current_write(store, origin)
        store.write_entry(
            _CASE_MEMBER + hash_document_id(document_id),
            msgspec.msgpack.encode(origin) if may_be_stale else None,
        )


def is_deleted_with_case(
    store: DocumentStore, document_id: bytes, case_id: str | None, backup: BackupPosition
) -> bool:
    # Generation 1 stands for a loss under an earlier release, which precedes the backups of this one.
    backup_generation = max(backup.generation, 1 if backup.last_entries else 0)
    for mark in () if case_id is None else store.scan_entries(_get_case_prefix(case_id)):
        generation, deletion_key = int.from_bytes(mark[:_GENERATION_BYTES]), mark[_GENERATION_BYTES:]
        is_excepted = store.read_entry(_EXCEPTED_ID + deletion_key + _hash_id(document_id)) is not None
        if (generation > backup_generation or generation == store.loss_generation) and not is_excepted:
            return True
    return False


def is_outdated(store: DocumentStore, document_id: bytes, backup: BackupPosition) -> bool:
    """Return whether the document in `backup` is newer than the shard's state of its id."""
    origin = _read_origin_before_case_deletion(store, document_id)
    is_deleted = store.find_row(document_id.decode()) is None
    # A backup also holds the tombstone of a document that was saved again.
    is_own_origin = isinstance(origin, BackupOrigin) and origin.position == get_backup_origin(backup).position
    return (is_own_origin and is_deleted) or is_superseded(store, origin, backup)


def is_restorable(store: DocumentStore, command: RestoreDocumentsCommand) -> bool:
    if (backup := command.backup) is None:
        if any(read_origin(store, document_id) is not None for document_id in command.put.ids):
            return False
        backup = BackupPosition(store.loss_generation, 0)
    return all(
        is_outdated(store, document_id, backup)
        and not is_deleted_with_case(store, document_id, case_id, backup)
        for document_id, case_id in zip_longest(command.put.ids, command.case_ids)
    )


def restore_origins(command: RestoreOriginsCommand, store: DocumentStore) -> list[bytes]:
    """Return the ids that were deleted."""
    backup, origin = command.backup, get_backup_origin(command.backup)
    write_backup_history(store, backup)
    for row in command.unchanged_rows:
        if is_superseded(store, read_row_origin(store, row), backup):
            write_row_origin(store, row, origin)
    for digest in command.deleted_digests or map(hash_document_id, command.deleted_ids):
        # The case deletion now follows this backup's state of the id.
        mark = store.read_entry(_CASE_MEMBER + digest)
        if mark is not None and is_superseded(store, _decode_flag_origin(mark), backup):
            store.write_entry(_CASE_MEMBER + digest, msgspec.msgpack.encode(origin))
    if not command.deleted_digests:
        # These deletes belong to a case deletion, which is newer than the backup's writes.
        return _delete_older_documents(
            store, command.deleted_ids, backup, origin._replace(is_case_deletion=True)
        )
    # The leader has searched the rows below `row_count`, so only later rows are hashed here.
    new_ids = map(store.rows.get_id, store.rows.find_live_rows(command.row_count).tolist())
    ids = {hash_document_id(each): each for each in (*command.deleted_ids, *new_ids)}
    deleted_ids = []
    for digest in dict.fromkeys(command.deleted_digests):
        if digest in ids:
            deleted_ids += _delete_older_documents(store, [ids[digest]], backup, origin)
        elif is_superseded(store, read_tombstone_origin(store, digest), backup):
            store.write_tombstone(digest, msgspec.msgpack.encode(origin))
    return deleted_ids


def _is_deleted_by(store: DocumentStore, origin: Origin | None, tombstone: BackupPosition) -> bool:
    """A case deletion follows the document in each of its tombstone's `sources`."""
    is_source = isinstance(origin, BackupOrigin) and any(
        each in tombstone.sources for each in origin.list_equivalent_positions()
    )
    return (is_source and tombstone.is_case_deletion) or is_superseded(store, origin, tombstone)


def _delete_older_documents(
    store: DocumentStore, ids: list[bytes], backup: BackupPosition, tombstone_origin: BackupOrigin
) -> list[bytes]:
    ids = [each for each in ids if _is_deleted_by(store, read_origin(store, each), backup)]
    store.delete_documents(ids, msgspec.msgpack.encode(tombstone_origin))
    return ids


def restore_references(command: RestoreReferencesCommand, store: DocumentStore) -> None:
    """A document that came from the backup gets its pairs, even if its id was deleted before."""
    store.restore_references(command.pairs, command.deleted_ids)
    rows = store.find_rows([each.document_id for each in command.pairs])
    restored_ids = {document_id for document_id, row in rows.items() if is_restored_row(store, row)}
    store.add_pairs([each for each in command.pairs if each.document_id in restored_ids])
