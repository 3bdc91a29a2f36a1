"""The leader and the last index of every term that a shard has applied. It outlasts the log's compaction."""

import msgspec

from tenbridge.protocol.data_loss import EntryId
from tenbridge.storage.document_store import LAST_ENTRY_PREFIX, DocumentStore


def read_last_entry(store: DocumentStore, past_term: int) -> EntryId | None:
    value = store.read_entry(LAST_ENTRY_PREFIX + past_term.to_bytes(8))
    return None if value is None else msgspec.msgpack.decode(value, type=EntryId)


class TermHistory:
    def __init__(self, store: DocumentStore) -> None:
        self._store = store
        self._leader_id = store.read_value("leader_id", int, 0)

    @property
    def last_entry(self) -> EntryId:
        return EntryId(self._store.applied_term, self._store.applied_index, self._leader_id)

    def start_term(self, leader_id: int) -> None:
        """Call it before the store commits the term's first entry."""
        entry = self.last_entry
        self._store.write_entry(LAST_ENTRY_PREFIX + entry.term.to_bytes(8), msgspec.msgpack.encode(entry))
        self._store.write_value("leader_id", leader_id)
        self._leader_id = leader_id

    def find_last_entry(self, term: int) -> EntryId | None:
        return self.last_entry if term == self._store.applied_term else read_last_entry(self._store, term)

    def excludes_entry(self, entry: EntryId) -> bool:
        """Return whether the applied entries prove that `entry` is of another history."""
        if not entry.leader_id or entry.log_index > self._store.applied_index:
            return False
        last_entry = self.find_last_entry(entry.term)
        return last_entry is None or not last_entry.extends(entry)
