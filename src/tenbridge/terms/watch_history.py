"""Follows a matching record's replaced versions, to tell a new match from one that was only rewritten.

A known match gives an event only on evidence that a write has ended it: a delete, or a put whose version
failed under the policy of its time. A version that is no longer stored is no evidence.
"""

import hashlib
from collections import OrderedDict
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import msgspec

from tenbridge.clock import read_clock
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.documents import hash_document_id
from tenbridge.protocol.watches import Match, PastVisibility, Visibility, WatchQuery
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.put_history import RecordPut, find_record_put
from tenbridge.terms.watch_matching import match_version

MAX_CACHED_WALKS = 256
# Repeating a shorter walk costs less than a millisecond.
MIN_CACHED_VERSIONS = 8


class _Walk(NamedTuple):
    """No put ended the match from the version at `rows` up to the one that starts at `first_row`."""

    first_row: int
    rows: Sequence[int]


# The progress of long walks in one generation of a shard, least recently used first.
WalkCache = OrderedDict[object, _Walk]


class MatchHistory:
    """Serves one watch. It started at `start_time_ms`, and the puts from `first_new_row` on are later."""

    def __init__(
        self,
        store: DocumentStore,
        query: WatchQuery,
        visibility: Visibility | None,
        history: tuple[PastVisibility, ...],
        walks: WalkCache,
        first_new_row: float = 0,
        start_time_ms: int = 0,
    ) -> None:
        self._store = store
        self._query = query
        self._visibility = visibility
        self._history = history
        self._walks = walks
        self._first_new_row = first_new_row
        self._start_time_ms = start_time_ms
        self._last_decision: tuple[object, bool] = (None, False)

    @cached_property
    def _digest(self) -> bytes:
        inputs = self._query, self._visibility, self._history, self._first_new_row
        return hashlib.sha256(msgspec.msgpack.encode(inputs, order="deterministic")).digest()

    def create_match(self, document_id: str, record_rows: Sequence[int], deadline: float) -> Match | None:
        """Return None at `deadline`. The next call then continues the walk."""
        rows, version_count, stop_time_ms, is_late = record_rows, 0, None, False
        record_id = get_record_id(document_id)
        walk = None
        while rows[0] >= self._first_new_row and (put := find_record_put(self._store, rows[0])):
            if put.replaced_rows and not version_count:
                walk = self._walks.get((self._digest, record_id))
            if walk is not None and walk.first_row == rows[0]:
                rows, walk, version_count = walk.rows, None, version_count + MIN_CACHED_VERSIONS
                continue
            if (stop_time_ms := self._find_stop_time(document_id, put)) is not None:
                break
            rows, version_count = put.replaced_rows, version_count + 1
            if is_late := read_clock() >= deadline:
                break
        if is_late or version_count >= MIN_CACHED_VERSIONS:
            self._save_walk((self._digest, record_id), _Walk(record_rows[0], rows))
        if is_late:
            return None
        is_new = rows[0] >= self._first_new_row or not self._matched_at_start(rows, rows is record_rows)
        return Match(self._query.number, document_id, is_new, stop_time_ms or 0)

    def _find_stop_time(self, document_id: str, put: RecordPut) -> int | None:
        """Return when the match ended before `put`, 0 if nothing earlier is known, or None to continue."""
        if not put.replaced_rows:
            # Without a tombstone, a loss of data has removed the record, if it ever existed.
            digest = hash_document_id(get_record_id(document_id).encode())
            return 0 if self._store.read_tombstone(digest) is None else put.time_ms
        earlier_put = find_record_put(self._store, put.replaced_rows[0])
        time_ms = (earlier_put or put).time_ms
        visibility = self._get_visibility(time_ms)
        if (is_match := self._match_rows(put.replaced_rows, visibility)) is not False:
            return None if is_match else 0
        # A version that fails like its predecessor has ended nothing. A policy may have hidden both.
        if earlier_put is not None and self._match_rows(earlier_put.replaced_rows, visibility) is False:
            return None
        return time_ms

    def _matched_at_start(self, rows: Sequence[int], is_current: bool) -> bool:
        visibility = self._get_visibility(self._start_time_ms)
        return (is_current and visibility == self._visibility) or self._match_rows(
            rows, visibility
        ) is not False

    def _get_visibility(self, time_ms: int) -> Visibility | None:
        return next(
            (each.visibility for each in self._history if each.end_time_ms > time_ms), self._visibility
        )

    def _match_rows(self, rows: Sequence[int], visibility: Visibility | None) -> bool | None:
        """Return None if the version is not stored. Equal versions are decided once."""
        records = list(filter(None, self._store.read_stored_records(rows)))
        if not records or len(records) < len(rows):
            return None
        if self._last_decision[0] != (records, visibility):
            self._last_decision = (records, visibility), match_version(self._query, visibility, records)
        return self._last_decision[1]

    def _save_walk(self, key: object, walk: _Walk) -> None:
        self._walks[key] = walk
        self._walks.move_to_end(key)
        if len(self._walks) > MAX_CACHED_WALKS:
            self._walks.popitem(last=False)
