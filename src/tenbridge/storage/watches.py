"""The site's watches and their events, as part of shard 0's state.

A match gives an event unless its record has given one, or is in the watch's baseline and has matched ever
since. So recording a match is idempotent, and a scan may be repeated from any earlier position.
"""

import hashlib
from itertools import islice

import msgspec
import numpy as np
from msgspec.structs import replace

from tenbridge.errors import (
    ConflictError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    TenbridgeError,
)
from tenbridge.limits import MAX_ENTRY_ITEMS
from tenbridge.protocol.backup import WATCH_PREFIX
from tenbridge.protocol.feature_levels import FIRST_LEVEL
from tenbridge.protocol.generations import get_generation
from tenbridge.protocol.watch_api import OwnedEvent
from tenbridge.protocol.watches import (
    BASELINE_TIME_BYTES,
    MAX_TOTAL_QUERY_BYTES,
    MAX_WATCHES,
    QUERY_BYTES_PER_NUMBER,
    RECORD_DIGEST_BYTES,
    Lane,
    LaneProgress,
    LaneUpdate,
    Match,
    StoredWatch,
    WatchDeletionRequest,
    hash_record,
)
from tenbridge.storage.commands import (
    AcknowledgeEventsCommand,
    AddWatchCommand,
    DeleteWatchCommand,
    StartPollerCommand,
    UpdateLaneCommand,
    WatchCommand,
)
from tenbridge.storage.document_store import DocumentStore

EVENT_RETENTION_S = 90 * 86_400
# More events than a shard can record in the duration of one generation number.
_SEQUENCES_PER_GENERATION = 100_000

_HEADER = b"Wh"
_WATCH = b"Ww"  # number -> StoredWatch
_DELETED_WATCH = b"Wd"  # watch id -> WatchDeletionRequest
_PROGRESS = b"Wp"  # encoded Lane -> LaneProgress
# number, site, zero byte -> baseline; and with a record's digest appended -> nothing, once it has an event
_KNOWN_RECORDS = b"Wk"
_EVENT = b"We"  # sequence -> OwnedEvent
_OWNER_EVENT = b"Wo"  # digest of the owner, sequence -> nothing

_encode = msgspec.msgpack.Encoder().encode
_decode_watch = msgspec.msgpack.Decoder(StoredWatch).decode
_decode_progress = msgspec.msgpack.Decoder(LaneProgress).decode
_decode_event = msgspec.msgpack.Decoder(OwnedEvent).decode


class WatchHeader(msgspec.Struct):
    """The gateway `poller` holds `session_id`, which ends with `session_generation`.

    The events up to `expired_sequence` are removed, and those up to `delivered_sequence` reached the webhook.
    """

    next_number: int = 1
    deletion_count: int = 0
    poller: str = ""
    session_id: str = ""
    session_generation: int = 0
    last_sequence: int = 0
    expired_sequence: int = 0
    delivered_sequence: int = 0
    imported_backup_id: str = ""


_VALUE_TYPES: dict[bytes, type | None] = {
    _HEADER: WatchHeader,
    _WATCH: StoredWatch,
    _DELETED_WATCH: WatchDeletionRequest,
    _PROGRESS: LaneProgress,
    _EVENT: OwnedEvent,
    _KNOWN_RECORDS: None,
    _OWNER_EVENT: None,
}


def select_watch_entries(entries: list[tuple[bytes, bytes]]) -> list[tuple[bytes, bytes]]:
    """Return a backup's entries for `WatchStore.import_entries`. Raises InvalidRequestError."""
    selected = [(key, value) for key, value in entries if key[:2] in _VALUE_TYPES]
    for key, value in selected:
        try:
            if (value_type := _VALUE_TYPES[key[:2]]) is not None:
                msgspec.msgpack.decode(value, type=value_type)
            elif len(value) % RECORD_DIGEST_BYTES:
                raise ValueError(f"size={len(value)}")
        except (ValueError, RecursionError) as error:
            raise InvalidRequestError("an entry of the watches in section=state is invalid") from error
    return selected


def _count_bytes(watch: StoredWatch) -> int:
    return len(watch.search) + watch.query_bytes


def _get_owner_prefix(owner: str) -> bytes:
    return _OWNER_EVENT + hashlib.blake2b(owner.encode(), digest_size=16).digest()


def _get_baseline_key(number: int, site: str) -> bytes:
    return _KNOWN_RECORDS + number.to_bytes(8) + site.encode() + b"\0"


def _has_matched_since(baseline: bytes | None, digest: bytes, start_time_ms: int) -> bool:
    """`baseline` is a result of `encode_baseline`."""
    if baseline is None or start_time_ms > int.from_bytes(baseline[:BASELINE_TIME_BYTES]):
        return False
    digests = np.frombuffer(baseline, f"S{len(digest)}", offset=BASELINE_TIME_BYTES)
    index = BASELINE_TIME_BYTES + int(digests.searchsorted(digest)) * len(digest)
    return baseline[index : index + len(digest)] == digest


class WatchStore:
    """`watches` is ordered by number."""

    def __init__(self, store: DocumentStore) -> None:
        self._store = store
        header = store.read_entry(_HEADER)
        self.header = msgspec.msgpack.decode(header, type=WatchHeader) if header else WatchHeader()
        self.watches: dict[int, StoredWatch] = {}
        self._numbers: dict[str, int] = {}
        self._query_bytes = 0
        for watch in map(_decode_watch, store.scan_entries(_WATCH)):
            self._index_watch(watch)
        self.progress = {each.lane: each for each in map(_decode_progress, store.scan_entries(_PROGRESS))}

    @property
    def session_id(self) -> str:
        """A shard that has lost entries may lack what the poller believes to be recorded."""
        is_current = self.header.session_generation == get_generation(self._store.applied_term)
        return self.header.session_id if is_current else ""

    def get_progress(self, lane: Lane) -> LaneProgress:
        return self.progress.get(lane) or LaneProgress(lane)

    def find_owner(self, watch_id: str) -> str:
        """A deleted watch keeps its owner, so that a retry is recognised. An unknown one has none."""
        if (watch := self.watches.get(self._numbers.get(watch_id, 0))) is not None:
            return watch.owner
        deletion = self._store.read_entry(_DELETED_WATCH + watch_id.encode())
        return msgspec.msgpack.decode(deletion, type=WatchDeletionRequest).owner if deletion else ""

    def list_events(self, owner: str | None, after_sequence: int, limit: int) -> list[tuple[int, OwnedEvent]]:
        start = (max(after_sequence, self.header.expired_sequence) + 1).to_bytes(8)
        prefix = _EVENT if owner is None else _get_owner_prefix(owner)
        keys = [key for key, _ in islice(self._store.scan_items(prefix, start), limit)]
        values = self._store.read_entries([_EVENT + key for key in keys])
        return [
            (int.from_bytes(key), _decode_event(value))
            for key, value in zip(keys, values, strict=True)
            if value
        ]

    def create_expiry_command(self, time: float) -> UpdateLaneCommand | None:
        """Return a command that removes the oldest events, or None unless they have expired at `time`.

        Its progress precedes that of every lane, so it has no other effect.
        """
        if all(event.detected_at >= time - EVENT_RETENTION_S for _, event in self.list_events(None, 0, 1)):
            return None
        return UpdateLaneCommand(
            LaneUpdate(self.session_id, LaneProgress(Lane("", False), next_number=-1)), time
        )

    def apply_command(self, command: WatchCommand, term: int) -> int | TenbridgeError | None:
        """Adding a watch yields its number."""
        result: int | TenbridgeError | None = None
        match command:
            case AddWatchCommand(watch):
                result = self._add_watch(watch)
            case DeleteWatchCommand(request):
                result = self._delete_watch(request)
            case StartPollerCommand(gateway, session_id):
                self.header.poller, self.header.session_id = gateway, session_id
                self.header.session_generation = get_generation(term)
            case UpdateLaneCommand(update) if update.session_id != self.session_id:
                result = ConflictError("another poller has taken over the watches")
            case UpdateLaneCommand(update, time):
                self._update_lane(update, time, get_generation(term))
            case AcknowledgeEventsCommand(sequence):
                sequence = min(sequence, self.header.last_sequence)
                self.header.delivered_sequence = max(self.header.delivered_sequence, sequence)
        self._store.write_entry(_HEADER, _encode(self.header))
        return result

    def discard_entries(self) -> None:
        """Prepare an import, from level 2 on. Sequence numbers continue, because they are cursors."""
        if self._store.feature_level == FIRST_LEVEL or self.header.next_number == 1:
            return
        self._store.delete_entries(WATCH_PREFIX)
        self._store.record_removal()
        sequence = self.header.last_sequence
        self.header = WatchHeader(last_sequence=sequence, delivered_sequence=sequence)
        self._store.write_entry(_HEADER, _encode(self.header))
        self.watches, self._numbers, self.progress, self._query_bytes = {}, {}, {}, 0

    def omits_import(self, backup_id: str) -> bool:
        """Two histories are never merged, so a shard that has had a watch keeps its own until a discard."""
        return self.header.next_number > 1 and self.header.imported_backup_id != backup_id

    def import_entries(self, backup_id: str, entries: list[tuple[bytes, bytes]]) -> None:
        """In key order, a watch follows all that it needs, so an abandoned import leaves none incomplete."""
        if not entries or self.omits_import(backup_id):
            return
        last_sequence = self.header.last_sequence
        for key, value in entries:
            self._store.write_entry(key, value)
            if key == _HEADER:
                self.header = msgspec.msgpack.decode(value, type=WatchHeader)
            elif key.startswith(_PROGRESS):
                progress = _decode_progress(value)
                self.progress[progress.lane] = progress
            elif key.startswith(_WATCH) and (watch := _decode_watch(value)).number not in self.watches:
                self._index_watch(watch)
        self.header.imported_backup_id, self.header.session_id = backup_id, ""
        if self._store.feature_level > FIRST_LEVEL:
            self.header.last_sequence = max(self.header.last_sequence, last_sequence)
        self._store.write_entry(_HEADER, _encode(self.header))

    def _index_watch(self, watch: StoredWatch) -> None:
        self.watches[watch.number], self._numbers[watch.watch_id] = watch, watch.number
        self._query_bytes += _count_bytes(watch)

    def _add_watch(self, watch: StoredWatch) -> int | TenbridgeError:
        if watch.watch_id in self._numbers:
            return self._numbers[watch.watch_id]
        if self._store.read_entry(_DELETED_WATCH + watch.watch_id.encode()) is not None:
            return ConflictError("the watch of this Idempotency-Key was deleted; send a new key")
        if (
            len(self.watches) >= MAX_WATCHES
            or self._query_bytes + _count_bytes(watch) > MAX_TOTAL_QUERY_BYTES
        ):
            return LimitExceededError(
                f"the site has reached the limit of {MAX_WATCHES} watches, or of {MAX_TOTAL_QUERY_BYTES} "
                "bytes in their queries; delete some"
            )
        number = self.header.next_number
        self.header.next_number += 1 + watch.query_bytes // QUERY_BYTES_PER_NUMBER
        self.header.imported_backup_id = ""
        self._index_watch(replace(watch, number=number))
        self._store.write_entry(_WATCH + number.to_bytes(8), _encode(self.watches[number]))
        return number

    def _delete_watch(self, request: WatchDeletionRequest) -> TenbridgeError | None:
        tombstone_key = _DELETED_WATCH + request.watch_id.encode()
        watch = self.watches.get(self._numbers.get(request.watch_id, 0))
        if watch is None or watch.owner != request.owner:
            is_retry = self._store.read_entry(tombstone_key) == _encode(request)
            return None if is_retry else NotFoundError(f"watch_id={request.watch_id!r} is no watch of yours")
        del self.watches[watch.number], self._numbers[watch.watch_id]
        self._query_bytes -= _count_bytes(watch)
        self.header.deletion_count += 1
        self._store.write_entry(tombstone_key, _encode(request))
        self._store.write_entry(_WATCH + watch.number.to_bytes(8), None)
        self._store.delete_entries(_KNOWN_RECORDS + watch.number.to_bytes(8))
        self._store.record_removal()
        return None

    def _update_lane(self, update: LaneUpdate, time: float, generation: int) -> None:
        lane = update.progress.lane
        for number, baseline in update.baselines.items():
            if number in self.watches:
                self._store.write_entry(_get_baseline_key(number, lane.site), baseline)
        self._expire_events(time - EVENT_RETENTION_S)
        # A client's cursor may be ahead of the events that a loss of data has left.
        self.header.last_sequence = max(self.header.last_sequence, generation * _SEQUENCES_PER_GENERATION)
        self._add_events(lane.site, update.matches, time)
        # The position of a late duplicate may be ahead of the watches that have joined since.
        if update.progress.next_number >= self.get_progress(lane).next_number:
            self.progress[lane] = update.progress
            self._store.write_entry(_PROGRESS + _encode(lane), _encode(update.progress))

    def _add_events(self, site: str, matches: list[Match], time: float) -> None:
        candidates: dict[bytes, tuple[StoredWatch, Match, bytes]] = {}
        for match in matches:
            if watch := self.watches.get(match.number):
                digest = hash_record(match.document_id)
                key = _get_baseline_key(match.number, site) + digest
                if key not in candidates or match.start_time_ms > candidates[key][1].start_time_ms:
                    candidates[key] = watch, match, digest
        keys = [*candidates, *{_get_baseline_key(watch.number, site) for watch, _, _ in candidates.values()}]
        stored = dict(zip(keys, self._store.read_entries(keys), strict=True))
        for key, (watch, match, digest) in candidates.items():
            baseline = stored[key.removesuffix(digest)]
            if stored[key] is not None or _has_matched_since(baseline, digest, match.start_time_ms):
                continue
            event_id = hashlib.blake2b(_encode((watch.watch_id, site, digest)), digest_size=16).hexdigest()
            event = OwnedEvent(event_id, watch.watch_id, site, match.document_id, time, watch.owner)
            self.header.last_sequence += 1
            sequence = self.header.last_sequence.to_bytes(8)
            self._store.write_entry(key, b"")
            self._store.write_entry(_EVENT + sequence, _encode(event))
            self._store.write_entry(_get_owner_prefix(watch.owner) + sequence, b"")

    def _expire_events(self, min_time: float) -> None:
        start = (self.header.expired_sequence + 1).to_bytes(8)
        for sequence, value in islice(self._store.scan_items(_EVENT, start), MAX_ENTRY_ITEMS):
            if (event := _decode_event(value)).detected_at >= min_time:
                return
            self.header.expired_sequence = int.from_bytes(sequence)
            self._store.write_entry(_EVENT + sequence, None)
            self._store.write_entry(_get_owner_prefix(event.user) + sequence, None)
            self._store.record_removal()
