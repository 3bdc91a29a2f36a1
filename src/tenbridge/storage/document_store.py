"""A shard's documents, their backbone features, training pairs and idempotency keys in RocksDB.

Changes collect in one batch, which `commit` writes atomically together with the applied log position.
"""

import hashlib
import struct
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import islice
from pathlib import Path
from typing import Any, Protocol, TypeVar, cast
from weakref import WeakSet

import msgspec
from rocksdict import Rdict, WriteBatch

from tenbridge.errors import ConfigurationError, CorruptionError
from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.protocol.backup import PLAIN_TOMBSTONE_PREFIX, POSITION_KEY, RESULT_PREFIX
from tenbridge.protocol.data_loss import EntryId
from tenbridge.protocol.documents import Document, StoredPair, TrainingPair, decode_document, hash_document_id
from tenbridge.protocol.feature_levels import FIRST_LEVEL, require_supported_level
from tenbridge.protocol.generations import get_first_term, get_generation
from tenbridge.storage.compaction import Compaction
from tenbridge.storage.database import (
    DatabaseDirectory,
    copy_database,
    open_database,
    open_foreign_database,
    pace_iteration,
    read_floor_entry,
    scan_prefix,
    translate_errors,
)
from tenbridge.storage.export import DatabaseExport
from tenbridge.storage.pair_updates import (
    OUTDATED_PAIR,
    PAIR,
    PAIR_UPDATE,
    REMOVED_PAIRS,
    PairUpdate,
    PairUpdater,
    decode_pair,
)
from tenbridge.storage.read_snapshots import ReadSnapshots, RevocableSnapshot
from tenbridge.storage.row_table import RowTable
from tenbridge.storage.verification import verify_database

T = TypeVar("T")

# Opening a database raises this marker, which rules out a downgrade. Further changes use feature levels.
# From version 3 on, an id's shard does not depend on its chunk suffix.
FORMAT_VERSION = 3
# One for each index slot. The features of a further backbone replace those that were written longest ago.
MAX_BACKBONE_COUNT = 2
PAIRS_PER_ERASURE_PAGE = 1_024

CONFIGURATION_VALUE = "configuration"
LAST_ENTRY_PREFIX = b"L"  # past term -> its last EntryId
_IDS = b"c"  # first row of a put -> ids of its rows, empty once erased
_FEATURES = b"f"  # backbone id, live row -> int8 features of its text
_RESULT = RESULT_PREFIX  # key epoch, idempotency key -> result, or {epoch of the write: result}
_VALUE = b"m"  # name -> small value
_RECORD = b"r"  # live row, or one that `put_history.py` retains -> Document
_ROW_TERM = b"s"  # first row that a term assigned -> that term
_TOMBSTONE = b"u"  # digest of an id that a delete has named, known or not -> see `legacy_restore/origins.py`
_PRIVATE_ROWS = b"v"  # first row of a put -> its private rows
_HIDDEN_ROWS = _PRIVATE_ROWS + b"h"  # row count at a call of `hide_rows`, its first row -> its rows
_DEAD_ROWS = b"x"  # log index -> rows that the entry removed

# From feature level 2 on, a result may have this item before that of its epoch.
_USER_ITEM = -1

# More rows than a shard can assign in the duration of one generation number. Revisions stay below 2**53.
_REVISIONS_PER_GENERATION = 100_000


_pack_number = struct.Struct(">Q").pack
_encode = msgspec.msgpack.Encoder().encode


def _hash_key(key: bytes) -> bytes:
    return hashlib.blake2b(key, digest_size=16).digest()


def _hash_text(record: bytes) -> bytes:
    return hashlib.sha256(decode_document(record).text.encode()).digest()[:16]


def _get_pair_key(pair: TrainingPair) -> bytes:
    return PAIR + _hash_key(pair.document_id.encode()) + _hash_key(pair.query.encode())


def _get_tombstone_key(document_id: bytes) -> bytes:
    return _TOMBSTONE + hash_document_id(document_id)


def _convert_plain_tombstones(database: Rdict) -> None:
    """A flush keeps the order of writes, so an interrupted conversion loses nothing."""
    for index, (document_id, origin) in enumerate(scan_prefix(database, PLAIN_TOMBSTONE_PREFIX)):
        if index == 0:
            database.put(_VALUE + b"removal_index", _encode(_read_position(database)[0]))
        database.put(_get_tombstone_key(document_id), origin)
        database.delete(PLAIN_TOMBSTONE_PREFIX + document_id)


def _get_feature_prefix(backbone_id: str) -> bytes:
    return _FEATURES + bytes.fromhex(backbone_id)


def _get_values(database: Rdict, keys: list[Any]) -> list[bytes | None]:
    """Releases the GIL."""
    return database.get(keys)  # type: ignore[return-value]


def _read_value(database: Rdict, name: str, value_type: type[T], default: T) -> T:
    value = database.get(_VALUE + name.encode())
    return default if value is None else msgspec.msgpack.decode(value, type=value_type)


def _read_position(database: Rdict) -> tuple[int, int]:
    return _read_value(database, "position", tuple[int, int], (0, 0))


def _read_feature_level(database: Rdict, directory: Path) -> int:
    level = _read_value(database, "feature_level", int, FIRST_LEVEL)
    require_supported_level(level, f"database={directory}")
    return level


def parse_idempotency_key(result_key: bytes) -> bytes:
    return result_key[len(_RESULT + _pack_number(0)) :]


def read_applied_index(directory: Path) -> int:
    """Return the log index of a closed database, without changing its files."""
    with translate_errors(directory, is_opening=True):
        return _read_position(open_database(directory, read_only=True))[0]


def scan_row_ids(shard_directory: Path) -> Iterator[bytes]:
    """Yield the unerased id of every readable row. Opening the shard reports or repairs any corruption.

    Any other failure is raised, because a caller would take the missing ids for an empty shard.
    """
    if shard_directory.is_dir():
        path = DatabaseDirectory(shard_directory).current_path
        if (path / "CURRENT").exists():
            with suppress(CorruptionError), translate_errors(path, is_opening=True):
                for _, ids in scan_prefix(open_database(path, read_only=True), _IDS):
                    yield from filter(None, msgspec.msgpack.decode(ids))


def scan_flushed_records(directory: Path, start: int, stop: int) -> Iterator[tuple[int, bytes]]:
    """Yield the rows in [start, stop) with their records, as of the last flush of another process's database.

    Rows that have died since may be among them. An iterator reads ahead, which separate reads would not.
    """
    for key, record in scan_prefix(open_foreign_database(directory), _RECORD, _pack_number(start)):
        if (row := int.from_bytes(key)) >= stop:
            return
        yield row, record


def list_live_ids_before_upgrade(shard_directory: Path, marker: bytes) -> list[bytes] | None:
    """Return the live ids that contain `marker`. Return None unless the database has an earlier format."""
    if not shard_directory.is_dir():
        return None
    path = DatabaseDirectory(shard_directory).current_path
    if (path / "CURRENT").exists():
        with suppress(CorruptionError), translate_errors(path, is_opening=True):
            database = open_database(path, read_only=True)
            if _read_value(database, "format", int, 1) < FORMAT_VERSION:
                return [
                    document_id
                    for first_row, ids in scan_prefix(database, _IDS)
                    if marker in ids
                    for row, document_id in enumerate(msgspec.msgpack.decode(ids), int.from_bytes(first_row))
                    if marker in document_id and database.get(_RECORD + _pack_number(row)) is not None
                ]
    return None


def read_row_table(directory: Path) -> RowTable:
    """Read a closed database's rows for `DocumentStore`. Blocks, and leaves the GIL to the event loop."""
    with translate_errors(directory, is_opening=True):
        database = open_database(directory, read_only=True)
        _read_feature_level(database, directory)
        return _build_row_table(lambda prefix: pace_iteration(scan_prefix(database, prefix)))


def _build_row_table(scan_entries: Callable[[bytes], Iterator[tuple[bytes, bytes]]]) -> RowTable:
    table = RowTable()
    for _, ids in scan_entries(_IDS):
        table.append_rows(msgspec.msgpack.decode(ids))
    for _, private_rows in scan_entries(_PRIVATE_ROWS):
        table.mark_private(msgspec.msgpack.decode(private_rows))
    table.remove_rows([row for _, rows in scan_entries(_DEAD_ROWS) for row in msgspec.msgpack.decode(rows)])
    return table


def start_restored_generation(database: Rdict, min_generation: int) -> int:
    """Make a database from a backup the first state of a new generation, and return its term."""
    index, term = _read_position(database)
    generation = max(min_generation, get_generation(term) + 1)
    last_entry = EntryId(term, index, _read_value(database, "leader_id", int, 0))
    database.put(LAST_ENTRY_PREFIX + _pack_number(term), _encode(last_entry))
    database.put(POSITION_KEY, _encode((index, get_first_term(generation))))
    database.put(_VALUE + b"loss_generation", _encode(generation))
    # The voters are now the nodes on which the backup is installed.
    database.delete(_VALUE + CONFIGURATION_VALUE.encode())
    return get_first_term(generation)


class RowReader(Protocol):
    def read_documents(self, rows: Sequence[int]) -> list[Document]: ...


class DocumentReader:
    """Reads the rows that were live when it was opened. An erased row raises UnavailableError."""

    __slots__ = ("_database", "_directory", "_snapshot")

    def __init__(self, database: Rdict, directory: Path, snapshot: RevocableSnapshot) -> None:
        self._database = database
        self._directory = directory
        self._snapshot = snapshot

    def read_records(self, rows: Sequence[int]) -> list[bytes]:
        """A snapshot is read under the GIL. Rows are immutable, so only those removed since need it."""
        keys = [_RECORD + _pack_number(row) for row in rows]
        with translate_errors(self._directory):
            records = _get_values(self._database, keys)
            return [
                record or self._snapshot.read_value(key) for key, record in zip(keys, records, strict=True)
            ]

    def read_documents(self, rows: Sequence[int]) -> list[Document]:
        return list(map(decode_document, self.read_records(rows)))


class DocumentStore:
    def __init__(self, directory: Path, table: RowTable | None = None) -> None:
        self._directory = directory
        self._database = open_database(directory)
        self.exports: WeakSet[DatabaseExport] = WeakSet()
        self.snapshots = ReadSnapshots(self._database)
        self._batch = WriteBatch(raw_mode=True)
        # Encoded values by name: the committed ones that were read or written, and those of the batch.
        self._values: dict[str, bytes | None] = {}
        self._new_values: dict[str, bytes] = {}
        self.feature_level = _read_feature_level(self._database, directory)
        format_version = _read_value(self._database, "format", int, 1)
        if format_version > FORMAT_VERSION:
            raise ConfigurationError(f"{directory} has format={format_version}, expected {FORMAT_VERSION}")
        if format_version < FORMAT_VERSION:
            # The marker must be on disk before the log holds an entry that an earlier release would misread.
            self._database.put(_VALUE + b"format", _encode(FORMAT_VERSION))
            self._database.flush()
        self.applied_index, self.applied_term = _read_position(self._database)
        # The generation that followed the shard's last loss of data, or 0.
        self.loss_generation = self.read_value("loss_generation", int, 0)
        self.has_restored_state = self.read_value("has_restored_state", bool, False)
        # The epoch in the stored keys of all new results, or 0 while that is the current epoch.
        self._result_epoch = self.read_value("result_epoch", int, 0)
        self.pairs = PairUpdater(self._database, self.feature_level)
        self._feature_prefixes: list[bytes] = self.read_value("feature_prefixes", list[bytes], [])
        self._row_terms = [(0, 0)] + [
            (int.from_bytes(row), int.from_bytes(term))
            for row, term in scan_prefix(self._database, _ROW_TERM)
        ]
        self._table = table or _build_row_table(partial(scan_prefix, self._database))
        _convert_plain_tombstones(self._database)
        # `shared_rows` are those that other sites and training may see.
        self.rows, self.shared_rows = self._table.create_snapshots()
        # The row count at which each row was hidden, and the distinct counts in ascending order.
        self._hidden_rows = {
            row: int.from_bytes(key[:8])
            for key, rows in scan_prefix(self._database, _HIDDEN_ROWS)
            for row in msgspec.msgpack.decode(rows)
        }
        self._hiding_row_counts = sorted(set(self._hidden_rows.values()))
        self._private_rows: list[int] = []
        self._new_ids: list[bytes] = []
        self._dead_rows: list[int] = []
        self._retained_rows: set[int] = set()

    def commit(self, index: int, term: int) -> None:
        for key, value in self.pairs.changes.items():
            self.write_entry(key, value)
        if self.pairs.has_removals:
            self.record_removal()
        if self._dead_rows:
            self._batch.put(_DEAD_ROWS + _pack_number(index), _encode(self._dead_rows))
        self._batch.put(POSITION_KEY, _encode((index, term)))
        self._database.write(self._batch)
        self._batch = WriteBatch(raw_mode=True)
        self._values.update(self._new_values)
        self._new_values.clear()
        self.pairs.start_entry(self.feature_level)
        self.applied_index, self.applied_term = index, term
        if self._new_ids or self._dead_rows or self._private_rows:
            self._table.append_rows(self._new_ids)
            self._table.mark_private(self._private_rows, are_published=not self._new_ids)
            self._table.remove_rows(self._dead_rows)
            self.rows, self.shared_rows = self._table.create_snapshots()
            self._new_ids, self._private_rows, self._dead_rows = [], [], []
            self._retained_rows.clear()

    def record_loss(self, term: int) -> None:
        self.loss_generation = max(get_generation(term), 1)
        self.write_value("loss_generation", self.loss_generation)

    def raise_feature_level(self, level: int) -> None:
        require_supported_level(level, f"the log of database={self._directory}")
        self.feature_level = max(self.feature_level, level)
        self.write_value("feature_level", self.feature_level)

    def record_restore(self) -> None:
        self.has_restored_state = True
        self.write_value("has_restored_state", True)

    def get_revision(self, row: int) -> int:
        """A shard assigns lost rows again, so each loss moves the revisions beyond all earlier ones.

        Hidden rows take the revision of the next row, which moves all later ones by one.
        """
        if (row_count := self._hidden_rows.get(row)) is None:
            number = row + bisect_right(self._hiding_row_counts, row)
        else:
            number = row_count + bisect_left(self._hiding_row_counts, row_count)
        return self.loss_generation * _REVISIONS_PER_GENERATION + number + 1

    def get_row_term(self, row: int) -> int:
        """Return the term of the row's put, or 0 if an earlier release has saved it."""
        return self._row_terms[bisect_left(self._row_terms, (row + 1, 0)) - 1][1]

    def put_documents(
        self,
        ids: list[bytes],
        records: Sequence[bytes],
        private_indexes: Sequence[int] = (),
        features: Mapping[str, bytes] | None = None,
    ) -> int:
        """Assign consecutive rows and return the first. Of equal ids, the last wins."""
        first_row = self._table.row_count
        put = self._batch.put
        if self._row_terms[-1][1] != self.applied_term:
            self._row_terms.append((first_row, self.applied_term))
            put(_ROW_TERM + _pack_number(first_row), _pack_number(self.applied_term))
        live_rows = dict(zip(ids, self._table.find_live_rows(ids), strict=True))
        for row, (document_id, record) in enumerate(zip(ids, records, strict=True), first_row):
            if (old_row := live_rows[document_id]) is not None:
                self._remove_row(old_row)
            live_rows[document_id] = row
            put(_RECORD + _pack_number(row), record)
        put(_IDS + _pack_number(first_row), _encode(ids))
        self._new_ids = ids
        if private_indexes:
            self._private_rows = [first_row + index for index in private_indexes]
            put(_PRIVATE_ROWS + _pack_number(first_row), _encode(self._private_rows))
        if features:
            self._put_features(range(first_row, first_row + len(ids)), set(live_rows.values()), features)
        return first_row

    def hide_rows(self, rows: list[int]) -> None:
        """Make the live and shared `rows` private."""
        for row, record in zip(rows, self.read_stored_records(rows), strict=True):
            assert record is not None
            document = msgspec.structs.replace(decode_document(record), private=True)
            self._batch.put(_RECORD + _pack_number(row), _encode(document))
        if rows:
            self._private_rows = rows
            self._hidden_rows |= dict.fromkeys(rows, row_count := self.rows.row_count)
            if self._hiding_row_counts[-1:] != [row_count]:
                self._hiding_row_counts.append(row_count)
            self._batch.put(_HIDDEN_ROWS + _pack_number(row_count) + _pack_number(rows[0]), _encode(rows))

    def read_put_ids(self, first_row: int) -> list[bytes]:
        """Return the ids of the put that starts at `first_row`. An erased id is empty."""
        encoded_ids = self.read_entry(_IDS + _pack_number(first_row))
        return msgspec.msgpack.decode(encoded_ids) if encoded_ids else []

    def retain_record(self, row: int) -> None:
        """Keep the record of `row`, which this entry removes, for `read_stored_records`."""
        self._retained_rows.add(row)

    def delete_retained_records(self, dead_rows: Sequence[int]) -> None:
        for row in dead_rows:
            self._batch.delete(_RECORD + _pack_number(row))

    def write_features(self, rows: Sequence[int], features: Mapping[str, bytes]) -> None:
        """`features` maps a backbone id to the concatenated features of `rows`. Dead rows are skipped."""
        self._put_features(rows, {row for row in rows if self.rows.is_live(row)}, features)

    def delete_documents(self, ids: Sequence[bytes], origin: bytes | None = None) -> None:
        """Also deletes the documents' training pairs. A restore passes the encoded `origin`."""
        origin = origin or _encode(self.applied_term)
        ids = list(dict.fromkeys(ids))
        self.pairs.advance_filters(len(ids))
        for document_id, row in zip(ids, self._table.find_live_rows(ids), strict=True):
            self.write_tombstone(hash_document_id(document_id), origin)
            if row is not None:
                self._remove_row(row)
                self.pairs.start_update(
                    _hash_key(document_id),
                    PairUpdate(self.applied_index + 1, max_removed_row=row, is_deletion=True),
                )

    def discard_rows(self, rows: Sequence[int]) -> None:
        """Remove live `rows` without leaving tombstones."""
        for row in rows:
            self._remove_row(row)

    def discard_references(self) -> None:
        """Remove all training pairs and tombstones."""
        for prefix in (PAIR, OUTDATED_PAIR, REMOVED_PAIRS, _TOMBSTONE, PAIR_UPDATE):
            self._batch.delete_range(prefix, bytes([prefix[0] + 1]))
        self.pairs.unfinished_updates.clear()
        self.record_removal()

    def has_tombstones(self) -> bool:
        return next(scan_prefix(self._database, _TOMBSTONE), None) is not None

    def update_pairs(self, ids: list[bytes], records: Sequence[bytes]) -> None:
        """Make current only the training pairs that were saved for the text of each id's last record.

        The others stay until an erasure, because a repeated load may save an id's superseded text first.
        """
        self.pairs.advance_filters(len(ids))
        last_records = dict(zip(ids, records, strict=True))
        rows = self._table.find_live_rows(list(last_records))
        for (document_id, record), row in zip(last_records.items(), rows, strict=True):
            if (
                row is not None
                and (old_hash := self.pairs.find_text_hash(_hash_key(document_id))) is not None
            ):
                update = PairUpdate(
                    self.applied_index + 1, _hash_text(record), old_hash or self._read_text_hash(row)
                )
                if update.text_hash != update.first_text_hash:
                    self.pairs.start_update(_hash_key(document_id), update)

    def has_outdated_pairs(self, log_index: int) -> bool:
        """Return whether a pair has been outdated since `log_index` or earlier. Blocks. Thread-safe."""
        values = self.scan_entries(OUTDATED_PAIR)
        return any(decode_pair(value).log_index <= log_index for value in values)

    def erase_outdated_pairs(self, log_index: int, start_key: bytes) -> bytes | None:
        """Remove one page of the pairs that `has_outdated_pairs` finds, and return the next page's key."""
        entries = list(
            islice(scan_prefix(self._database, OUTDATED_PAIR, start_key), PAIRS_PER_ERASURE_PAGE + 1)
        )
        next_key = entries.pop()[0] if len(entries) > PAIRS_PER_ERASURE_PAGE else None
        if keys := [key for key, value in entries if decode_pair(value).log_index <= log_index]:
            self.record_removal()
        for key in keys:
            self._batch.delete(OUTDATED_PAIR + key)
        return next_key

    def record_removal(self) -> None:
        """Make each replica's next erasure compact its database, although this entry removes no row."""
        self.write_value("removal_index", self.applied_index + 1)

    def has_removals(self, start_index: int) -> bool:
        """Return whether an entry from `start_index` on has removed data that must be erased."""
        has_dead_rows = next(self.scan_dead_rows(start_index), None) is not None
        with translate_errors(self._directory):
            return has_dead_rows or self.read_value("removal_index", int, -1) >= start_index

    def remove_overwritten_pairs(self, document_id: bytes, row: int) -> None:
        """Remove the id's training pairs that were saved for `row` or an earlier one."""
        self.pairs.start_update(
            _hash_key(document_id), PairUpdate(self.applied_index + 1, max_removed_row=row)
        )

    def add_pairs(
        self,
        pairs: Sequence[TrainingPair],
        is_relevant: bool = True,
        text_hashes: Iterable[tuple[int, bytes]] = (),
    ) -> list[int]:
        """Return the indexes of the pairs whose document does not exist.

        A `StoredPair`, which comes from a backup, has its own `is_relevant`. It is skipped if its document
        now has another text. `text_hashes` is a result of `hash_texts`, which spares reading those rows.
        """
        unknown_indexes, known_hashes = [], dict(text_hashes)
        read_text_hash = cache(lambda row: known_hashes.get(row) or self._read_text_hash(row))
        for index, pair in enumerate(pairs):
            if (row := self.find_row(pair.document_id)) is None:
                unknown_indexes.append(index)
            elif not (isinstance(pair, StoredPair) and self._is_pair_outdated(pair, read_text_hash(row))):
                label = pair.is_relevant if isinstance(pair, StoredPair) else is_relevant
                stored_pair = StoredPair(pair.query, pair.document_id, read_text_hash(row), row, 0, label)
                self.pairs.add_pair(_get_pair_key(pair), stored_pair)
        return unknown_indexes

    def hash_texts(self, rows: Iterable[int]) -> tuple[tuple[int, bytes], ...]:
        """Return each live row with the hash of its text. Blocks. Thread-safe."""
        records = ((row, self.read_live_records([row])[0]) for row in rows)
        return tuple((row, _hash_text(record)) for row, record in records if record is not None)

    def has_pair(self, pair: TrainingPair, is_relevant: bool) -> bool:
        value = self.read_entry(_get_pair_key(pair))
        return value is not None and decode_pair(value).is_relevant == is_relevant

    def read_tombstone(self, digest: bytes) -> bytes | None:
        return self.read_entry(_TOMBSTONE + digest)

    def read_tombstones(self, digests: Sequence[bytes]) -> list[bytes | None]:
        return self.read_entries([_TOMBSTONE + digest for digest in digests])

    def write_tombstone(self, digest: bytes, origin: bytes) -> None:
        self._batch.put(_TOMBSTONE + digest, origin)

    def delete_tombstones(self, ids: Sequence[bytes]) -> None:
        for document_id in ids:
            self._batch.delete(_get_tombstone_key(document_id))

    def restore_references(self, pairs: Sequence[TrainingPair], deleted_ids: Sequence[str]) -> None:
        """A pair whose id was ever deleted is left out: the live document may be another one."""
        tombstones = _get_values(
            self._database, [_get_tombstone_key(pair.document_id.encode()) for pair in pairs]
        )
        self.add_pairs([pair for pair, tombstone in zip(pairs, tombstones, strict=True) if tombstone is None])
        for document_id in deleted_ids:
            self._batch.put(_get_tombstone_key(document_id.encode()), b"")

    def find_row(self, document_id: str) -> int | None:
        return self._table.find_live_rows([document_id.encode()])[0]

    def find_rows(self, ids: Sequence[str]) -> dict[str, int]:
        """Return the row of each live document among `ids`."""
        rows = self._table.find_live_rows([document_id.encode() for document_id in ids])
        return {document_id: row for document_id, row in zip(ids, rows, strict=True) if row is not None}

    def find_live_rows(self, ids: list[bytes]) -> list[int | None]:
        return self._table.find_live_rows(ids)

    def find_private_ids(self, ids: list[bytes]) -> set[bytes]:
        """Return those of `ids` whose live document is private."""
        if self.shared_rows is self.rows:
            return set()
        rows = zip(ids, self._table.find_live_rows(ids), strict=True)
        return {each for each, row in rows if row is not None and not self.shared_rows.is_live(row)}

    def scan_pairs(self, start_key: bytes) -> Iterator[tuple[bytes, StoredPair]]:
        """Keys are hashes, so any key range is a uniform sample of documents."""
        return ((key, decode_pair(value)) for key, value in scan_prefix(self._database, PAIR, start_key))

    def list_unfinished_ids(self, ids: Iterable[bytes]) -> list[bytes]:
        """Return the hashes of those of `ids` whose pairs await further entries."""
        updates = self.pairs.unfinished_updates
        return [each for each in map(_hash_key, ids) if each in updates] if updates else []

    def scan_dead_rows(self, start_index: int) -> Iterator[tuple[int, list[int]]]:
        """Yield each log index from `start_index` on that removed rows, with those rows."""
        for key, rows in scan_prefix(self._database, _DEAD_ROWS, _pack_number(start_index)):
            yield int.from_bytes(key), msgspec.msgpack.decode(rows)

    def erase_ids(self, dead_rows: Sequence[int]) -> None:
        """Remove the stored ids and retained records of ascending `dead_rows`.

        No command reads them, so replicas may differ.
        """
        stop_row = 0
        with translate_errors(self._directory):
            for dead_row in dead_rows:
                self._database.delete(_RECORD + _pack_number(dead_row))
                if dead_row >= stop_row:
                    key, value = read_floor_entry(self._database, _IDS + _pack_number(dead_row))
                    first_row, ids = int.from_bytes(key[1:]), msgspec.msgpack.decode(value)
                    kept_ids = [
                        each if self.rows.is_live(row) else b"" for row, each in enumerate(ids, first_row)
                    ]
                    if kept_ids != ids:
                        self._database.put(key, _encode(kept_ids))
                    stop_row = first_row + len(ids)

    def release_dead_ids(self) -> Iterator[None]:
        """Drop dead rows' ids from memory in short steps. `rows` keeps them until the next write."""
        return self._table.release_dead_ids()

    def open_reader(self) -> DocumentReader:
        return DocumentReader(self._database, self._directory, self.snapshots.open_snapshot())

    def read_live_records(self, rows: Sequence[int]) -> list[bytes | None]:
        """Return each row's record, or None unless it is live now. Thread-safe."""
        records, is_live = self.read_stored_records(rows), self.rows.is_live
        return [record if is_live(row) else None for row, record in zip(rows, records, strict=True)]

    def read_stored_records(self, rows: Sequence[int]) -> list[bytes | None]:
        """Return each row's record, or None unless it is live or retained. Thread-safe."""
        with translate_errors(self._directory):
            return _get_values(self._database, [_RECORD + _pack_number(row) for row in rows])

    def read_features(self, backbone_id: str, rows: Sequence[int]) -> list[bytes | None]:
        """Return each row's features, or None if it is dead or has none of this backbone. Thread-safe."""
        prefix = _get_feature_prefix(backbone_id)
        with translate_errors(self._directory):
            return _get_values(self._database, [prefix + _pack_number(row) for row in rows])

    def read_result(self, key_epoch: int, key: bytes) -> list[Any] | None:
        """Return `[result, epoch of the write]` if `key` was applied. `key_epoch` is the current epoch."""
        if not (entry := self._read_result_entry(key_epoch, key)):
            return None
        write_epoch, result = entry.popitem()
        return [result, write_epoch]

    def read_user_digest(self, key_epoch: int, key: bytes) -> bytes:
        """Return the digest of the user who has applied `key`, which is empty if it is unknown."""
        return cast(bytes, self._read_result_entry(key_epoch, key).get(_USER_ITEM, b""))

    def list_key_suffixes(self, key_epoch: int, prefix: bytes) -> list[bytes]:
        """Return the remainders of the applied keys that start with `prefix`."""
        prefixes = [each + prefix for each in self._list_result_prefixes(key_epoch).values()]
        return [suffix for each in prefixes for suffix, _ in self.scan_items(each)]

    def _list_result_prefixes(self, key_epoch: int) -> dict[int, bytes]:
        stored_epoch = self._result_epoch or key_epoch
        return {epoch: _RESULT + _pack_number(epoch) for epoch in (stored_epoch, stored_epoch - 1)}

    def _read_result_entry(self, key_epoch: int, key: bytes) -> dict[int, Any]:
        for epoch, prefix in self._list_result_prefixes(key_epoch).items():
            # Bloom filters answer nearly all of these, sooner than the GIL would return after a release.
            if value := self._database.get(prefix + key):
                entry = msgspec.msgpack.decode(value)
                return entry if isinstance(entry, dict) else {epoch: entry}
        return {}

    def write_result(self, key_epoch: int, key: bytes, result: object, user_digest: bytes = b"") -> None:
        stored_epoch = self._result_epoch or key_epoch
        entry = {_USER_ITEM: user_digest, key_epoch: result} if user_digest else {key_epoch: result}
        self._batch.put(_RESULT + _pack_number(stored_epoch) + key, _encode(entry))

    def keep_results(self, key_epoch: int) -> None:
        """Store all later results under the ending `key_epoch` too, so that two lookups find any key."""
        self._result_epoch = self._result_epoch or key_epoch
        self.write_value("result_epoch", self._result_epoch)

    def delete_results_before(self, key_epoch: int) -> None:
        self._batch.delete_range(_RESULT, _RESULT + _pack_number(key_epoch))

    def read_value(self, name: str, value_type: type[T], default: T) -> T:
        """Return the committed value. Thread-safe."""
        if name not in self._values:
            self._values.setdefault(name, self._database.get(_VALUE + name.encode()))
        value = self._values[name]
        return default if value is None else msgspec.msgpack.decode(value, type=value_type)

    def write_value(self, name: str, value: object) -> None:
        self._new_values[name] = content = _encode(value)
        self._batch.put(_VALUE + name.encode(), content)

    def read_entry(self, key: bytes) -> bytes | None:
        """Entries belong to other parts of the state machine. Their keys start with a capital letter."""
        return self.read_entries([key])[0]

    def read_entries(self, keys: list[bytes]) -> list[bytes | None]:
        with translate_errors(self._directory):
            return _get_values(self._database, keys)

    def scan_entries(self, prefix: bytes) -> Iterator[bytes]:
        return (value for _, value in scan_prefix(self._database, prefix))

    def scan_items(self, prefix: bytes, start: bytes = b"") -> Iterator[tuple[bytes, bytes]]:
        """Yield the entries from `prefix + start` on, with their keys' remainders. Thread-safe."""
        return scan_prefix(self._database, prefix, start)

    def delete_entries(self, prefix: bytes) -> None:
        """Every read pays for each range deletion until the next flush, so few keys are deleted singly."""
        keys = [key for key, _ in islice(self.scan_items(prefix), MAX_ENTRY_ITEMS + 1)]
        if len(keys) > MAX_ENTRY_ITEMS:
            self._batch.delete_range(prefix, prefix + b"\xff")
        else:
            for key in keys:
                self._batch.delete(prefix + key)

    def write_entry(self, key: bytes, value: bytes | None) -> None:
        """None deletes the entry."""
        if value is None:
            self._batch.delete(key)
        else:
            self._batch.put(key, value)

    def flush(self) -> None:
        with translate_errors(self._directory):
            self._database.flush()

    def open_export(self) -> DatabaseExport:
        export = DatabaseExport(
            self._database,
            {"documents": _RECORD, "pairs": PAIR, "tombstones": _TOMBSTONE, None: OUTDATED_PAIR},
            self.rows,
        )
        self.exports.add(export)
        return export

    def create_compaction(self) -> Compaction:
        return Compaction(self._database)

    def create_snapshot(self, directory: Path) -> tuple[int, int]:
        """Copy the database by hard links, and return the log position of the copy.

        The copy is verified, so that a damaged block cannot spread to the other replicas.
        """
        with translate_errors(self._directory):
            copy_database(self._database, directory)
            verify_database(directory)
            return _read_position(open_database(directory, read_only=True))

    def _read_text_hash(self, row: int) -> bytes:
        return _hash_text(cast(bytes, self._database[_RECORD + _pack_number(row)]))

    def _is_pair_outdated(self, pair: StoredPair, text_hash: bytes) -> bool:
        if pair.text_hash:
            return pair.text_hash != text_hash
        return self.read_entry(REMOVED_PAIRS + _hash_key(pair.document_id.encode())) is not None

    def _put_features(
        self, rows: Sequence[int], live_rows: Container[int | None], features: Mapping[str, bytes]
    ) -> None:
        written_prefixes = list(map(_get_feature_prefix, features))
        for prefix, content in zip(written_prefixes, features.values(), strict=True):
            for index, row in enumerate(rows):
                if row in live_rows:
                    size = len(content) // len(rows)
                    self._batch.put(prefix + _pack_number(row), content[index * size : (index + 1) * size])
        prefixes = [each for each in self._feature_prefixes if each not in written_prefixes]
        prefixes += written_prefixes
        if prefixes != self._feature_prefixes:
            for prefix in prefixes[:-MAX_BACKBONE_COUNT]:
                self._batch.delete_range(prefix, prefix + b"\xff")
            self._feature_prefixes = prefixes[-MAX_BACKBONE_COUNT:]
            self.write_value("feature_prefixes", self._feature_prefixes)

    def _remove_row(self, row: int) -> None:
        if row not in self._retained_rows:
            self._batch.delete(_RECORD + _pack_number(row))
        for prefix in self._feature_prefixes:
            self._batch.delete(prefix + _pack_number(row))
        self._dead_rows.append(row)
