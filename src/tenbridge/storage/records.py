"""Extends a put or delete to all chunks of its records, whose ids are consecutive and in the same shard."""

import hashlib
from collections import Counter
from collections.abc import Iterable, Mapping

import msgspec

from tenbridge.protocol.chunk_ids import get_record_chunk_id, get_record_id
from tenbridge.storage.chunk_links import add_record_rows, link_replaced_records
from tenbridge.storage.commands import DeleteRecordsCommand, PutRecordsCommand
from tenbridge.storage.document_store import DocumentStore


class RecordEffects(msgspec.Struct, frozen=True, array_like=True):
    """What must follow a put or delete before its acknowledgement, also in a retry that applies nothing.

    `linked_indexes` select the command's ids whose legacy chunks the gateway deletes. They are no ids,
    because results outlive an erasure. `has_removed_chunks` calls for a barrier.
    """

    linked_indexes: list[int] = []
    has_removed_chunks: bool = False


def prepare_put(store: DocumentStore, key_epoch: int, command: PutRecordsCommand) -> list[bytes]:
    """Store the put's effects, and return the ids of the live chunks beyond each record's new end."""
    ids = [each.decode() for each in command.ids]
    chunk_counts = Counter(map(get_record_id, ids))
    surplus_ids = _find_chunk_ids(store, chunk_counts)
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
    return [each.encode() for each in chunk_counts] + _find_chunk_ids(store, chunk_counts)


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


def _find_chunk_ids(store: DocumentStore, start_indexes: Mapping[str, int]) -> list[bytes]:
    """Return the live chunks of each record from its start index on. Most records end at the first probe."""
    chunk_ids: list[bytes] = []
    probe_count = 1
    while start_indexes:
        live_rows = store.find_rows(
            [
                get_record_chunk_id(record_id, index)
                for record_id, start in start_indexes.items()
                for index in range(start, start + probe_count)
            ]
        )
        chunk_ids += (each.encode() for each in live_rows)
        start_indexes = {
            record_id: start_indexes[record_id] + probe_count
            for record_id, live_count in Counter(map(get_record_id, live_rows)).items()
            if live_count == probe_count
        }
        probe_count *= 2
    return chunk_ids
