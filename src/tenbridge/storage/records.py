"""Extends a put or delete to all chunks of its records, whose ids are consecutive and in the same shard."""

import hashlib
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

import msgspec

from tenbridge.limits import MAX_RECORD_CHUNKS
from tenbridge.protocol.chunk_ids import get_record_chunk_id, get_record_id
from tenbridge.storage.chunk_links import add_record_rows, link_replaced_records
from tenbridge.storage.commands import DeleteRecordsCommand, PutRecordsCommand
from tenbridge.storage.document_store import DocumentStore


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
) -> bool:
    """Return False if the command is cancelled, or would remove too many chunks for one event-loop turn.

    Only the shard knows its records' chunk counts. The refusal is stored, so that a retry is split too.
    """
    if command.cancellation_key is not None and store.read_result(key_epoch, command.cancellation_key):
        return False
    record_ids = (get_record_id(each.decode()) for each in command.ids)
    chunk_counts = (
        Counter(record_ids) if isinstance(command, PutRecordsCommand) else dict.fromkeys(record_ids, 1)
    )
    # One record has fewer further chunks than this limit, so splitting ends.
    if not any(islice(_scan_chunk_ids(store, chunk_counts), MAX_RECORD_CHUNKS, None)):
        return True
    store.write_result(key_epoch, command.key, None)
    store.write_result(key_epoch, _derive_effects_key(command.key), RecordEffects(needs_split=True))
    return False


def prepare_put(store: DocumentStore, key_epoch: int, command: PutRecordsCommand) -> list[bytes]:
    """Store the put's effects, and return the ids of the live chunks beyond each record's new end."""
    ids = [each.decode() for each in command.ids]
    chunk_counts = Counter(map(get_record_id, ids))
    surplus_ids = list(_scan_chunk_ids(store, chunk_counts))
    linked_ids = link_replaced_records(store, list(chunk_counts), is_deletion=False)
    add_record_rows(store, len(ids))
    _write_effects(store, key_epoch, command.key, _find_indexes(ids, linked_ids), bool(surplus_ids))
    return surplus_ids


def prepare_deletion(store: DocumentStore, key_epoch: int, command: DeleteRecordsCommand) -> list[bytes]:
    """Store the deletion's effects, and return the ids to delete."""
    ids = [each.decode() for each in command.ids]
    linked_ids = link_replaced_records(store, list(dict.fromkeys(ids)), is_deletion=True)
    _write_effects(store, key_epoch, command.key, _find_indexes(ids, linked_ids), False)
    return list_whole_records(store, command.ids)


def list_whole_records(store: DocumentStore, document_ids: Iterable[bytes]) -> list[bytes]:
    """Return the ids of the records that `document_ids` belong to, and of all their live chunks."""
    chunk_counts = dict.fromkeys((get_record_id(each.decode()) for each in document_ids), 1)
    return [*map(str.encode, chunk_counts), *_scan_chunk_ids(store, chunk_counts)]


def read_effects(store: DocumentStore, key_epoch: int, key: bytes) -> RecordEffects:
    result, _ = store.read_result(key_epoch, _derive_effects_key(key)) or (None, 0)
    return msgspec.convert(result, RecordEffects) if isinstance(result, list) else RecordEffects()


def _write_effects(
    store: DocumentStore, key_epoch: int, key: bytes, linked_indexes: list[int], has_removed_chunks: bool
) -> None:
    if linked_indexes or has_removed_chunks:
        store.write_result(
            key_epoch, _derive_effects_key(key), RecordEffects(linked_indexes, has_removed_chunks)
        )


def _derive_effects_key(key: bytes) -> bytes:
    return hashlib.blake2b(key, digest_size=16, person=b"effects").digest()


def _find_indexes(ids: list[str], selected_ids: list[str]) -> list[int]:
    indexes = {each: index for index, each in enumerate(ids)} if selected_ids else {}
    return [indexes[each] for each in selected_ids]


def _scan_chunk_ids(store: DocumentStore, start_indexes: Mapping[str, int]) -> Iterator[bytes]:
    """Yield the live chunks of each record from its start index on. Most records end at the first probe."""
    probe_count = 1
    while start_indexes:
        live_rows = store.find_rows(
            [
                get_record_chunk_id(record_id, index)
                for record_id, start in start_indexes.items()
                for index in range(start, start + probe_count)
            ]
        )
        yield from map(str.encode, live_rows)
        start_indexes = {
            record_id: start_indexes[record_id] + probe_count
            for record_id, live_count in Counter(map(get_record_id, live_rows)).items()
            if live_count == probe_count
        }
        probe_count *= 2
