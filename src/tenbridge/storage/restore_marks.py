"""What writes mean for the documents that a shard has lost, and that a restore may bring back later.

A put without `private` keeps the flag of a lost document too, and a case deletion also deletes the lost
documents of its cases. A shard stores these marks only after a loss. After the next loss, a backup may be
newer than a case deletion, which then counts only for backups that precede its generation.
"""

import hashlib

from tenbridge.protocol.generations import GENERATION_DURATION_MS
from tenbridge.storage.commands import MarkDeletedCasesCommand, PutKeepingFlagsCommand
from tenbridge.storage.document_store import DocumentStore

_ASSUMED_FLAG = b"U"  # hash of id -> nothing
_DELETED_CASE = b"D"  # hash of case id, generation, deletion key -> generation, deletion key
_EXCEPTED_ID = b"E"  # deletion key, hash of id -> nothing
_GENERATION_BYTES = 8


def _hash_id(value: bytes) -> bytes:
    return hashlib.blake2b(value, digest_size=16).digest()


def _get_case_prefix(case_id: str) -> bytes:
    return _DELETED_CASE + _hash_id(case_id.encode())


def mark_assumed_flags(command: PutKeepingFlagsCommand, store: DocumentStore) -> None:
    """Mark the unknown ids that `command` shares by default. An explicit flag removes the mark."""
    if not store.loss_generation:
        return
    absent_indexes = set(command.absent_flag_indexes)
    explicit_ids = {each for index, each in enumerate(command.ids) if index not in absent_indexes}
    for document_id in dict.fromkeys(command.ids):
        key = _ASSUMED_FLAG + _hash_id(document_id)
        if document_id in explicit_ids:
            store.write_entry(key, None)
        elif store.find_row(document_id.decode()) is None:
            store.write_entry(key, None if store.knows_id(document_id) else b"")


def has_assumed_flag(store: DocumentStore, document_id: bytes) -> bool:
    return store.read_entry(_ASSUMED_FLAG + _hash_id(document_id)) is not None


def mark_deleted_cases(command: MarkDeletedCasesCommand, store: DocumentStore) -> None:
    for document_id in command.except_ids:
        store.write_entry(_EXCEPTED_ID + command.deletion_key + _hash_id(document_id.encode()), b"")
    mark = store.loss_generation.to_bytes(_GENERATION_BYTES) + command.deletion_key
    for case_id in command.case_ids:
        store.write_entry(_get_case_prefix(case_id) + mark, mark)


def is_deleted_with_case(store: DocumentStore, document_id: bytes, case_id: str, backup_time: float) -> bool:
    for mark in store.scan_entries(_get_case_prefix(case_id)):
        generation, deletion_key = int.from_bytes(mark[:_GENERATION_BYTES]), mark[_GENERATION_BYTES:]
        follows_backup = generation * GENERATION_DURATION_MS > backup_time * 1_000
        is_excepted = store.read_entry(_EXCEPTED_ID + deletion_key + _hash_id(document_id)) is not None
        if (follows_backup or generation == store.loss_generation) and not is_excepted:
            return True
    return False


def is_restorable(store: DocumentStore, document_id: bytes, case_id: str | None, backup_time: float) -> bool:
    """`backup_time` is in seconds since the epoch."""
    return not store.knows_id(document_id) and (
        case_id is None or not is_deleted_with_case(store, document_id, case_id, backup_time)
    )
