"""Follows a matching record's replaced versions, to tell a new match from one that was only rewritten.

A known match gives an event only on evidence that a write has ended it: a delete, or a put whose version
fails both under the policy of its time and under the last one that showed its predecessor. A version that is
no longer stored is no evidence, and neither is a forgotten policy.
"""

import hashlib
import math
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
from tenbridge.storage.put_history import RecordPut, find_later_put_time, find_record_put
from tenbridge.terms.watch_matching import match_version

MAX_CACHED_WALKS = 256
# Repeating a shorter walk costs less than a millisecond.
MIN_CACHED_VERSIONS = 8


class _Walk(NamedTuple):
    """No put ended the match from the version at `rows` up to the one that starts at `first_row`.

    The former was replaced at `end_time_ms`. Its successors first matched at `match_time_ms`.
    """

    first_row: int
    rows: Sequence[int]
    end_time_ms: float
    match_time_ms: int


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
        history_start_ms: int = 0,
        first_new_row: float = 0,
        start_time_ms: int = 0,
    ) -> None:
        self._store = store
        self._query = query
        self._visibility = visibility
        self._history = history
        self._walks = walks
        self._history_start_ms = history_start_ms
        self._first_new_row = first_new_row
        self._start_time_ms = start_time_ms
        self._current_rows: Sequence[int] = ()
        self._last_version: tuple[Sequence[int], list[bytes] | None] = ((), None)
        self._last_decision: tuple[object, bool] = (None, False)

    @cached_property
    def _digest(self) -> bytes:
        inputs = self._query, self._visibility, self._history, self._history_start_ms, self._first_new_row
        return hashlib.sha256(msgspec.msgpack.encode(inputs, order="deterministic")).digest()

    def create_match(self, document_id: str, record_rows: Sequence[int], deadline: float) -> Match | None:
        """Return None at `deadline`. The next call then continues the walk."""
        self._current_rows, record_id = record_rows, get_record_id(document_id)
        walk, saved_walk = _Walk(record_rows[0], record_rows, math.inf, 0), None
        version_count, has_ended, is_late = 0, False, False
        while (rows := walk.rows)[0] >= self._first_new_row and not is_late:
            put = find_record_put(self._store, rows[0])
            if put is None and not version_count:
                break
            if put and put.replaced_rows and not version_count:
                saved_walk = self._walks.get((self._digest, record_id))
            if saved_walk is not None and saved_walk.first_row == rows[0]:
                walk, saved_walk = saved_walk._replace(first_row=record_rows[0]), None
                version_count += MIN_CACHED_VERSIONS
                continue
            time_ms = put.time_ms if put else find_later_put_time(self._store, rows[0])
            if (match_time_ms := self._find_match_time(rows, time_ms, walk.end_time_ms)) is not None:
                walk = walk._replace(match_time_ms=match_time_ms)
            if put is None or self._read_version(put.replaced_rows) is None:
                has_ended = match_time_ms is None or self._follows_delete(put, record_id)
                break
            if has_ended := match_time_ms != time_ms and self._ends_match(put, rows):
                break
            walk, version_count = (
                walk._replace(rows=put.replaced_rows, end_time_ms=time_ms),
                version_count + 1,
            )
            is_late = read_clock() >= deadline
        if is_late or version_count >= MIN_CACHED_VERSIONS:
            self._save_walk((self._digest, record_id), walk)
        if is_late:
            return None
        is_new = rows[0] >= self._first_new_row or not self._match_rows(
            rows, self._get_visibility(self._start_time_ms)
        )
        return Match(self._query.number, document_id, is_new, walk.match_time_ms if has_ended else 0)

    def _follows_delete(self, put: RecordPut | None, record_id: str) -> bool:
        """Without a tombstone, a loss of data has removed the record, if it ever existed."""
        if put is None or put.replaced_rows:
            return False
        return self._store.read_tombstone(hash_document_id(record_id.encode())) is not None

    def _find_match_time(self, rows: Sequence[int], start_time_ms: int, end_time_ms: float) -> int | None:
        """Return when a version first matched between these times."""
        if start_time_ms < self._history_start_ms:
            visibilities = dict.fromkeys([self._visibility, *(each.visibility for each in self._history)])
            return start_time_ms if any(self._match_rows(rows, each) for each in visibilities) else None
        change_times = [
            each.end_time_ms for each in self._history if start_time_ms < each.end_time_ms <= end_time_ms
        ]
        return next(
            (
                time
                for time in [start_time_ms, *change_times]
                if self._match_rows(rows, self._get_visibility(time))
            ),
            None,
        )

    def _ends_match(self, put: RecordPut, rows: Sequence[int]) -> bool:
        """The version at `rows` failed when `put` saved it. A policy may have hidden its predecessor too."""
        earlier = [each.visibility for each in self._history if each.end_time_ms <= put.time_ms]
        for visibility in dict.fromkeys([self._get_visibility(put.time_ms), *reversed(earlier)]):
            if self._match_rows(put.replaced_rows, visibility):
                return not self._match_rows(rows, visibility)
        return False

    def _get_visibility(self, time_ms: int) -> Visibility | None:
        return next(
            (each.visibility for each in self._history if each.end_time_ms > time_ms), self._visibility
        )

    def _read_version(self, rows: Sequence[int]) -> list[bytes] | None:
        if self._last_version[0] is not rows:
            records = list(filter(None, self._store.read_stored_records(rows))) if rows else []
            self._last_version = rows, records if records and len(records) == len(rows) else None
        return self._last_version[1]

    def _match_rows(self, rows: Sequence[int], visibility: Visibility | None) -> bool:
        """A version that is not stored counts as a match. Equal versions are decided once."""
        if rows is self._current_rows and visibility == self._visibility:
            return True
        if (records := self._read_version(rows)) is None:
            return True
        if self._last_decision[0] != (records, visibility):
            self._last_decision = (records, visibility), match_version(self._query, visibility, records)
        return self._last_decision[1]

    def _save_walk(self, key: object, walk: _Walk) -> None:
        self._walks[key] = walk
        self._walks.move_to_end(key)
        if len(self._walks) > MAX_CACHED_WALKS:
            self._walks.popitem(last=False)
