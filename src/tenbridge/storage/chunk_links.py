"""Tells a record's shard whether other shards may hold legacy chunks `ID#N` of that record.

Asking every shard at every write would slow it, and make it depend on all shards. So the gateway deletes
legacy chunks only for the ids that the write's shard reports as linked:

- A put of a legacy chunk first links its parent id, permanently.
- Upgraded and restored rows have no links at first, so a write links each id that may have chunks. From
  feature level 2 on, that is every id, until all shards have linked their chunks once.
- Such a link lasts until the gateway has deleted the chunks, so a retry after a failure still finds them.
  From level 2 on, the shard also queues the id, and its leader deletes the chunks if the gateway has not.
- A shard that returns to an earlier state can hold chunks again that a record's write has deleted, or lack
  links. So after each closure, every shard links the parent ids of its chunks until their next write. While
  the site is closed, writes wait for those links.
"""

from collections.abc import Iterator
from itertools import takewhile

import msgspec

from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.protocol.documents import hash_document_id
from tenbridge.storage.commands import (
    CompleteLinksCommand,
    FinishCleanupsCommand,
    LinkChunksCommand,
    RelinkChunksCommand,
    UnlinkChunksCommand,
)
from tenbridge.storage.document_store import DocumentStore

_LINK = b"X"  # digest of an id -> _PERMANENT or _PENDING
_PERMANENT, _PENDING = b"1", b"0"
_CLEANUP = b"N"  # log index -> the ids with a pending link that this entry has written
_COMPLETE_LINKS_LEVEL = 2

_DigestCommand = LinkChunksCommand | RelinkChunksCommand | UnlinkChunksCommand
LinkCommand = _DigestCommand | CompleteLinksCommand | FinishCleanupsCommand


def apply_link_command(store: DocumentStore, command: LinkCommand) -> None:
    if isinstance(command, CompleteLinksCommand):
        store.write_value("linked_generation", command.loss_generation)
    elif isinstance(command, FinishCleanupsCommand):
        _remove_cleanups(store, command.log_index)
    else:
        _change_links(store, command)


def _change_links(store: DocumentStore, command: _DigestCommand) -> None:
    keys = [_LINK + digest for digest in command.digests]
    link = None
    if not isinstance(command, UnlinkChunksCommand):
        store.write_value("has_chunk_links", True)
        link = _PERMANENT if isinstance(command, LinkChunksCommand) else _PENDING
    for key, stored_link in zip(keys, store.read_entries(keys), strict=True):
        if stored_link not in (_PERMANENT, link):
            store.write_entry(key, link)


def add_record_rows(store: DocumentStore, row_count: int) -> None:
    """Note that a `PutRecordsCommand` assigns the next `row_count` rows."""
    store.write_value("record_rows", (count_legacy_rows(store), store.rows.row_count + row_count))


def link_replaced_records(store: DocumentStore, ids: list[str], *, is_deletion: bool) -> list[str]:
    """Return those of the distinct record `ids` that may have legacy chunks, and keep them linked.

    An absent id can have chunks too, if an earlier release deleted only its first chunk or the shard lost it.
    At level 1, a put checks that only after a delete, because bulk loads consist of absent ids.
    """
    legacy_row_count = count_legacy_rows(store)
    if not (legacy_row_count or store.loss_generation or store.read_value("has_chunk_links", bool, False)):
        return []
    has_legacy_history = _has_incomplete_links(store)
    digests = [hash_document_id(each.encode()) for each in ids]
    rows, links = store.find_rows(ids), store.read_entries([_LINK + digest for digest in digests])
    linked_ids, pending_ids = [], []
    for record_id, digest, link, tombstone in zip(
        ids, digests, links, store.read_tombstones(digests), strict=True
    ):
        if link is None:
            if store.feature_level >= _COMPLETE_LINKS_LEVEL:
                is_legacy = has_legacy_history
            elif (row := rows.get(record_id)) is not None:
                is_legacy = row < legacy_row_count
            else:
                is_legacy = has_legacy_history and (is_deletion or tombstone is not None)
            if not is_legacy:
                continue
            store.write_entry(_LINK + digest, _PENDING)
        linked_ids.append(record_id)
        if link != _PERMANENT:
            pending_ids.append(record_id)
    if pending_ids and store.feature_level >= _COMPLETE_LINKS_LEVEL:
        store.write_entry(
            _CLEANUP + (store.applied_index + 1).to_bytes(8), msgspec.msgpack.encode(pending_ids)
        )
    return linked_ids


def needs_complete_links(store: DocumentStore) -> bool:
    """Return whether the shard awaits a `CompleteLinksCommand`."""
    return store.feature_level >= _COMPLETE_LINKS_LEVEL and _has_incomplete_links(store)


def read_cleanups(store: DocumentStore, max_index: int) -> tuple[int, list[str]]:
    """Return the last log index of the queue's first page, or 0, and its ids that have a pending link."""
    last_index, ids = 0, []
    for log_index, value in _scan_cleanup_entries(store, max_index):
        last_index = log_index
        ids += msgspec.msgpack.decode(value, type=list[str])
        if len(ids) >= MAX_ENTRY_ITEMS:
            break
    links = store.read_entries([_LINK + hash_document_id(each.encode()) for each in ids])
    return last_index, [each for each, link in zip(ids, links, strict=True) if link == _PENDING]


def has_link(store: DocumentStore, record_id: str) -> bool:
    return store.read_entry(_LINK + hash_document_id(record_id.encode())) is not None


def may_lack_links(store: DocumentStore, ids: list[str]) -> bool:
    """Return whether another shard's loss can revive a legacy chunk of one of `ids` that has no link."""
    if store.loss_generation or not count_legacy_rows(store):
        return bool(store.loss_generation and ids)
    digests = [hash_document_id(each.encode()) for each in ids]
    return bool(store.find_rows(ids)) or any(each is not None for each in store.read_tombstones(digests))


def count_legacy_rows(store: DocumentStore) -> int:
    """Return the end of the last row that another command than `PutRecordsCommand` has assigned."""
    start, stop = store.read_value("record_rows", tuple[int, int], (0, 0))
    return start if stop == store.rows.row_count else store.rows.row_count


def _has_incomplete_links(store: DocumentStore) -> bool:
    has_legacy_history = bool(count_legacy_rows(store) or store.loss_generation)
    return has_legacy_history and store.read_value("linked_generation", int, -1) != store.loss_generation


def _scan_cleanup_entries(store: DocumentStore, max_index: int) -> Iterator[tuple[int, bytes]]:
    """The scan starts after the removed entries, because it would visit each of them."""
    start_key = (store.read_value("cleaned_index", int, 0) + 1).to_bytes(8)
    entries = ((int.from_bytes(key), value) for key, value in store.scan_items(_CLEANUP, start_key))
    return takewhile(lambda entry: entry[0] <= max_index, entries)


def _remove_cleanups(store: DocumentStore, max_index: int) -> None:
    for log_index, _ in _scan_cleanup_entries(store, max_index):
        store.write_entry(_CLEANUP + log_index.to_bytes(8), None)
        store.write_value("cleaned_index", log_index)
        store.record_removal()
