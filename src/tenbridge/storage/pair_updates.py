"""Moves and removes the training pairs of overwritten and deleted documents, in pages of bounded size.

An entry handles at most `PAIRS_PER_ENTRY` pairs, and stores a `PairUpdate` for each id with further ones. The
leader finishes those with further entries, before it acknowledges the write. Until then, nothing samples
that id's pairs. At feature level 1, an entry handles all pairs of its ids.
"""

import sys
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import islice

import msgspec
from msgspec.structs import replace
from rocksdict import Rdict

from tenbridge.protocol.documents import StoredPair
from tenbridge.storage.database import scan_prefix
from tenbridge.storage.hash_filter import HashFilter

PAIRS_PER_ENTRY = 1_024
# A step of the pair filters costs a seek, which takes as long as reading this many keys.
MIN_PAIR_FILTER_STEP_KEYS = 64

OUTDATED_PAIR = b"o"  # hash of id, hash of query, hash of an overwritten text -> StoredPair
PAIR = b"p"  # hash of id, hash of query -> StoredPair
REMOVED_PAIRS = b"q"  # hash of an id whose pairs without a text hash a put has removed -> nothing
PAIR_UPDATE = b"w"  # hash of id -> PairUpdate
_HASH_BYTES = 16

decode_pair = msgspec.msgpack.Decoder(StoredPair).decode
_encode = msgspec.msgpack.Encoder().encode


class PairUpdate(msgspec.Struct, frozen=True, array_like=True):
    """What the entries from `log_index` on do to an id's pairs. Those before `start_key` are done.

    Pairs up to `max_removed_row` are removed. If there is a `text_hash`, only its pairs are current, and
    those of earlier releases, which name no text, belong to `first_text_hash`.
    """

    since_level = 2

    log_index: int
    text_hash: bytes = b""
    first_text_hash: bytes = b""
    max_removed_row: int = -1
    is_deletion: bool = False
    start_key: bytes = b""

    def merge_update(self, later: "PairUpdate") -> "PairUpdate":
        return PairUpdate(
            self.log_index,
            later.text_hash if later.text_hash or later.is_deletion else self.text_hash,
            self.first_text_hash or later.first_text_hash,
            max(self.max_removed_row, later.max_removed_row),
            self.is_deletion or later.is_deletion,
        )


class PairUpdater:
    """Collects the changes of the current entry, which its scans do not see."""

    def __init__(self, database: Rdict, feature_level: int) -> None:
        self._database = database
        # None deletes a key.
        self.changes: dict[bytes, bytes | None] = {}
        # A seek reads a block of every level, so a write seeks only if its document may have pairs.
        self._filters = {
            prefix: HashFilter(partial(scan_prefix, database, prefix)) for prefix in (PAIR, OUTDATED_PAIR)
        }
        # By the hash of the id.
        self.unfinished_updates = {
            id_hash: msgspec.msgpack.decode(value, type=PairUpdate)
            for id_hash, value in scan_prefix(database, PAIR_UPDATE)
        }
        self.start_entry(feature_level)

    def start_entry(self, feature_level: int) -> None:
        self.changes.clear()
        # Whether the entry needs `DocumentStore.record_removal`.
        self.has_removals = False
        self._remaining_count = PAIRS_PER_ENTRY if feature_level >= 2 else sys.maxsize

    def advance_filters(self, key_count: int) -> None:
        for pair_filter in self._filters.values():
            pair_filter.read_stored_keys(max(key_count, MIN_PAIR_FILTER_STEP_KEYS))

    def find_text_hash(self, id_hash: bytes) -> bytes | None:
        """Return the hash of the id's text, b"" unless a pair proves it, or None if the id has no pair."""
        if id_hash in self.unfinished_updates:
            return b""
        for key, value in self._scan_pairs(id_hash):
            return decode_pair(value).text_hash if key.startswith(PAIR) else b""
        return None

    def list_updated_ids(self, log_index: int) -> list[bytes]:
        """Return the hashes of the ids with an unfinished update from `log_index` or earlier."""
        return [id_hash for id_hash, each in self.unfinished_updates.items() if each.log_index <= log_index]

    def start_update(self, id_hash: bytes, update: PairUpdate) -> None:
        if earlier := self.unfinished_updates.get(id_hash):
            # This entry may have changed the id's pairs already.
            self._store_update(id_hash, earlier.merge_update(update))
        else:
            self._update_page(id_hash, update)

    def continue_updates(self, id_hashes: Iterable[bytes]) -> None:
        for id_hash in dict.fromkeys(id_hashes):
            if self._remaining_count > 0 and (update := self.unfinished_updates.get(id_hash)):
                self._update_page(id_hash, update)
                self.has_removals = True

    def add_pair(self, key: bytes, pair: StoredPair) -> None:
        """An unfinished update first moves the pair that `pair` replaces, and moves none onto it later."""
        if update := self.unfinished_updates.get(key[1 : 1 + _HASH_BYTES]):
            if value := self._database.get(key):
                self._update_pair(key, decode_pair(value), update)
            self.changes[OUTDATED_PAIR + key[1:] + pair.text_hash] = None
        self._write_pair(key, pair)

    def _update_page(self, id_hash: bytes, update: PairUpdate) -> None:
        entries = self._scan_pairs(id_hash, update.start_key)
        for key, value in islice(entries, self._remaining_count):
            self._remaining_count -= 1
            self._update_pair(key, decode_pair(value), update)
        if next_entry := next(entries, None):
            self._store_update(id_hash, replace(update, start_key=next_entry[0]))
        elif self.unfinished_updates.pop(id_hash, None):
            self.changes[PAIR_UPDATE + id_hash] = None

    def _store_update(self, id_hash: bytes, update: PairUpdate) -> None:
        self.unfinished_updates[id_hash] = update
        self.changes[PAIR_UPDATE + id_hash] = _encode(update)

    def _update_pair(self, key: bytes, pair: StoredPair, update: PairUpdate) -> None:
        hashes = key[1 : 1 + 2 * _HASH_BYTES]
        if pair.row <= update.max_removed_row:
            self.changes[key] = None
            if not update.is_deletion:
                self.has_removals = True
                if not pair.text_hash:
                    self.changes[REMOVED_PAIRS + hashes[:_HASH_BYTES]] = b""
        elif update.text_hash:
            if not pair.text_hash and update.first_text_hash != update.text_hash:
                pair = replace(pair, text_hash=update.first_text_hash)
                self.changes[REMOVED_PAIRS + hashes[:_HASH_BYTES]] = b""
            new_key = PAIR + hashes
            if pair.text_hash not in (b"", update.text_hash):
                new_key = OUTDATED_PAIR + hashes + pair.text_hash
                pair = replace(pair, log_index=update.log_index)
            if new_key != key:
                self.changes[key] = None
                self._write_pair(new_key, pair)

    def _scan_pairs(self, id_hash: bytes, start_key: bytes = b"") -> Iterator[tuple[bytes, bytes]]:
        """Yield the id's current pairs, and then its outdated ones."""
        for prefix in (OUTDATED_PAIR,) if start_key.startswith(OUTDATED_PAIR) else (PAIR, OUTDATED_PAIR):
            if self._filters[prefix].may_contain(id_hash):
                start = start_key[1 + _HASH_BYTES :] if start_key.startswith(prefix) else b""
                for key, value in scan_prefix(self._database, prefix + id_hash, start):
                    yield prefix + id_hash + key, value

    def _write_pair(self, key: bytes, pair: StoredPair) -> None:
        self._filters[key[:1]].add_hash(key[1:])
        self.changes[key] = _encode(pair)
