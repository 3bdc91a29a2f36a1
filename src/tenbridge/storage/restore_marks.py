"""What writes mean for the documents that a shard has lost, and that a restore may bring back later.

A put without `private` keeps the flag of a lost document too, and a case deletion also deletes the lost
documents of its cases. A shard stores these marks only after a loss. A case deletion counts until the next
loss, whose backup may be newer than it.
"""

import hashlib

from tenbridge.storage.commands import MarkDeletedCasesCommand, PutKeepingFlagsCommand
from tenbridge.storage.document_store import DocumentStore

_ASSUMED_FLAG = b"U"  # hash of id -> nothing
_DELETED_CASE = b"D"  # generation, hash of case id, deletion key -> deletion key
_EXCEPTED_ID = b"E"  # deletion key, hash of id -> nothing


def _hash_id(value: bytes) -> bytes:
    return hashlib.blake2b(value, digest_size=16).digest()


def _get_case_prefix(store: DocumentStore, case_id: str) -> bytes:
    return _DELETED_CASE + store.loss_generation.to_bytes(8) + _hash_id(case_id.encode())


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
    for case_id in command.case_ids:
        store.write_entry(_get_case_prefix(store, case_id) + command.deletion_key, command.deletion_key)


def is_deleted_with_case(store: DocumentStore, document_id: bytes, case_id: str | None) -> bool:
    return case_id is not None and any(
        store.read_entry(_EXCEPTED_ID + deletion_key + _hash_id(document_id)) is None
        for deletion_key in store.scan_entries(_get_case_prefix(store, case_id))
    )


def is_restorable(store: DocumentStore, document_id: bytes, case_id: str | None) -> bool:
    return not store.knows_id(document_id) and not is_deleted_with_case(store, document_id, case_id)
