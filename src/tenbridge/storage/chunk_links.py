"""Tells a record's shard whether other shards may hold legacy chunks `ID#N` of that record.

Asking every shard at every write would slow it, and make it depend on all shards. So the gateway deletes
legacy chunks only for the ids that the write's shard reports as linked:

- A put of a legacy chunk first links its parent id, permanently.
- Upgraded and restored rows have no links. The write that replaces such a row links its id until the gateway
  has deleted the chunks, so a retry after a failure still finds them.
- A shard that returns to an earlier state can hold chunks again that a record's write has deleted, or lack
  links. So after each closure, every shard links the parent ids of its chunks until their next write. While
  the site is closed, writes wait for those links.
"""

from tenbridge.protocol.documents import hash_document_id
from tenbridge.storage.commands import LinkChunksCommand, RelinkChunksCommand, UnlinkChunksCommand
from tenbridge.storage.document_store import DocumentStore

_LINK = b"X"  # digest of an id -> _PERMANENT or _PENDING
_PERMANENT, _PENDING = b"1", b"0"

LinkCommand = LinkChunksCommand | RelinkChunksCommand | UnlinkChunksCommand


def apply_link_command(store: DocumentStore, command: LinkCommand) -> None:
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
    A put checks that only after a delete, because bulk loads consist of absent ids.
    """
    legacy_row_count = count_legacy_rows(store)
    has_legacy_history = bool(legacy_row_count or store.loss_generation)
    if not has_legacy_history and not store.read_value("has_chunk_links", bool, False):
        return []
    digests = [hash_document_id(each.encode()) for each in ids]
    rows, links = store.find_rows(ids), store.read_entries([_LINK + digest for digest in digests])
    linked_ids = []
    for record_id, digest, link, tombstone in zip(
        ids, digests, links, store.read_tombstones(digests), strict=True
    ):
        if link is None:
            if (row := rows.get(record_id)) is not None:
                is_legacy = row < legacy_row_count
            else:
                is_legacy = has_legacy_history and (is_deletion or tombstone is not None)
            if not is_legacy:
                continue
            store.write_entry(_LINK + digest, _PENDING)
        linked_ids.append(record_id)
    return linked_ids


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
