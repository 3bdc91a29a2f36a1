"""Extends a put or delete to all chunks of its records, whose ids are consecutive and in the same shard."""

import hashlib
import math
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from tenbridge.limits import MAX_RECORD_CHUNKS
from tenbridge.protocol.chunk_ids import get_record_chunk_id, get_record_id
from tenbridge.protocol.documents import decode_document
from tenbridge.storage.chunk_links import add_record_rows, has_link, link_replaced_records
from tenbridge.storage.commands import DeleteRecordsCommand, PutRecordsCommand
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.removals import record_shared_puts


class RecordEffects(msgspec.Struct, frozen=True, array_like=True):
    """What must follow a put or delete before its acknowledgement, also in a retry that applies nothing.

    `linked_indexes` select the command's ids whose legacy chunks the gateway deletes. They are no ids,
    because results outlive an erasure. `has_removed_chunks` calls for a barrier. With `needs_split`, the
    command has changed nothing, and the gateway sends each half of its records under a key of its own.
    """

    linked_indexes: list[int] = []
    has_removed_chunks: bool = False
    needs_split: bool = False


def admit_command(
    store: DocumentStore, key_epoch: int, command: PutRecordsCommand | DeleteRecordsCommand
) -> list[bytes] | None:
    """Return the ids of the live chunks beyond each record's new end, or beyond a deleted one's first.

    Return None if the command is cancelled, or would remove too many chunks for one event-loop turn. Only
    the shard knows its records' chunk counts. The refusal is stored, so that a retry is split too.
    """
    if command.cancellation_key is not None and store.read_result(key_epoch, command.cancellation_key):
        return None
    chunk_counts = _count_chunks(command.ids)
    if isinstance(command, DeleteRecordsCommand):
        chunk_counts = dict.fromkeys(chunk_counts, 1)
    surplus_ids = _list_chunk_ids(store, chunk_counts, MAX_RECORD_CHUNKS)
    # One record has fewer further chunks than this limit, so splitting ends.
    if len(surplus_ids) <= MAX_RECORD_CHUNKS:
        return surplus_ids
    split_entry(store, key_epoch, command.key)
    return None


def split_entry(store: DocumentStore, key_epoch: int, key: bytes) -> bool:
    """Store that the write of `key` needs a split, unless it is applied. Return whether it needs one."""
    if store.read_result(key_epoch, key) is not None:
        return read_effects(store, key_epoch, key).needs_split
    store.write_result(key_epoch, key, None)
    store.write_result(key_epoch, _derive_effects_key(key), RecordEffects(needs_split=True))
    return True


def prepare_put(
    store: DocumentStore, key_epoch: int, command: PutRecordsCommand, removes_chunks: bool
) -> None:
    """Store the put's effects."""
    linked_ids = link_replaced_records(store, list(_count_chunks(command.ids)), is_deletion=False)
    add_record_rows(store, len(command.ids))
    record_shared_puts(store, command)
    _write_effects(store, key_epoch, command, linked_ids, removes_chunks)


def prepare_deletion(store: DocumentStore, key_epoch: int, command: DeleteRecordsCommand) -> list[bytes]:
    """Store the deletion's effects, and return the ids to delete."""
    ids = [each.decode() for each in command.ids]
    linked_ids = link_replaced_records(store, list(dict.fromkeys(ids)), is_deletion=True)
    _write_effects(store, key_epoch, command, linked_ids, False)
    return list_whole_records(store, command.ids)


def list_whole_records(store: DocumentStore, document_ids: Iterable[bytes]) -> list[bytes]:
    """Return the ids of the records that `document_ids` belong to, and of all their live chunks."""
    chunk_counts = dict.fromkeys(_count_chunks(document_ids), 1)
    return [*map(str.encode, chunk_counts), *_list_chunk_ids(store, chunk_counts)]


def is_covered_by_put(store: DocumentStore, command: PutRecordsCommand, first_row: int) -> bool:
    """Return whether the put at `first_row`, which has the key of `command`, has saved all its documents.

    Two releases that reject different lines cut one body into different entries, under the same keys.
    Erasures make the result differ between replicas, so it must not decide a change of state.
    """
    saved_ids = store.read_put_ids(first_row)
    rows = {document_id: row for row, document_id in enumerate(saved_ids, first_row)}
    indexes = [index for index, document_id in enumerate(command.ids) if document_id in rows]
    if len(command.ids) - len(indexes) > saved_ids.count(b""):
        return False
    absent_flag_indexes = set(command.absent_flag_indexes)
    saved_records = store.read_live_records([rows[command.ids[index]] for index in indexes])
    for index, saved_record in zip(indexes, saved_records, strict=True):
        if saved_record is not None and saved_record != command.records[index]:
            saved, sent = decode_document(saved_record), decode_document(command.records[index])
            has_other_flag = index not in absent_flag_indexes and saved.private != sent.private
            if has_other_flag or (saved.text, saved.metadata) != (sent.text, sent.metadata):
                return False
    return True


def read_effects(
    store: DocumentStore, key_epoch: int, key: bytes, ids: Sequence[bytes] = ()
) -> RecordEffects:
    """`ids` are the command's. A restored backup has only the key of its effects, so their links decide."""
    result, _ = store.read_result(key_epoch, _derive_effects_key(key)) or (None, 0)
    if isinstance(result, str):
        return RecordEffects([index for index, each in enumerate(ids) if has_link(store, each.decode())])
    return msgspec.convert(result, RecordEffects) if isinstance(result, list) else RecordEffects()


def _write_effects(
    store: DocumentStore,
    key_epoch: int,
    command: PutRecordsCommand | DeleteRecordsCommand,
    linked_ids: list[str],
    has_removed_chunks: bool,
) -> None:
    if linked_ids or has_removed_chunks:
        indexes = {each: index for index, each in enumerate(command.ids)}
        effects = RecordEffects([indexes[each.encode()] for each in linked_ids], has_removed_chunks)
        store.write_result(key_epoch, _derive_effects_key(command.key), effects)


def _derive_effects_key(key: bytes) -> bytes:
    return hashlib.blake2b(key, digest_size=16, person=b"effects").digest()


def _count_chunks(document_ids: Iterable[bytes]) -> dict[str, int]:
    """Return the number of `document_ids` of each record, in order."""
    chunk_counts: dict[str, int] = {}
    for document_id in document_ids:
        record_id = get_record_id(document_id.decode())
        chunk_counts[record_id] = chunk_counts.get(record_id, 0) + 1
    return chunk_counts


def _list_chunk_ids(
    store: DocumentStore, start_indexes: Mapping[str, int], max_count: float = math.inf
) -> list[bytes]:
    """Return the live chunks of each record from its start index on, stopping early beyond `max_count`.

    Most records end at the first probe.
    """
    chunk_ids: list[bytes] = []
    probe_count = 1
    while start_indexes and len(chunk_ids) <= max_count:
        probed_ids = [
            get_record_chunk_id(record_id, index).encode()
            for record_id, start in start_indexes.items()
            for index in range(start, start + probe_count)
        ]
        rows = store.find_live_rows(probed_ids)
        if rows.count(None) == len(rows):
            break
        live_ids = [each for each, row in zip(probed_ids, rows, strict=True) if row is not None]
        chunk_ids += live_ids
        start_indexes = {
            record_id: start_indexes[record_id] + probe_count
            for record_id, live_count in _count_chunks(live_ids).items()
            if live_count == probe_count
        }
        probe_count *= 2
    return chunk_ids
