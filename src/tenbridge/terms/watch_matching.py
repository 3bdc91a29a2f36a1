"""Decides whether rows or replaced versions match one watch. `RowMatcher` does, as it does for a search."""

from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple, TypeVar

from tenbridge.errors import LimitExceededError
from tenbridge.protocol.documents import Document, decode_document
from tenbridge.protocol.watches import Visibility, WatchQuery
from tenbridge.storage.document_store import RowReader
from tenbridge.storage.row_table import RowTable
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_identifier_ranges, select_rows
from tenbridge.terms.matching import MIN_REJECTIONS_BEFORE_NARROWING, RowMatcher
from tenbridge.terms.release import restrict_selection
from tenbridge.terms.row_sets import Snapshots, Steps, subtract_rows
from tenbridge.terms.segment import PendingRows
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.sharing import select_shared_rows
from tenbridge.terms.text import list_required_keys

T = TypeVar("T")

_SHARD = 0


class WatchMatcher:
    """`rows` have passed the share filter of `visibility`."""

    def __init__(
        self,
        query: WatchQuery,
        visibility: Visibility | None,
        view: TermView,
        rows: RowSnapshot,
        reader: RowReader,
    ) -> None:
        self._query = query
        self._view = view
        self._reader = reader
        self._fields = None if visibility is None else visibility.released_fields
        selection = (
            query.selection if self._fields is None else restrict_selection(query.selection, self._fields)
        )
        self._needs_verification = selection.needs_verification
        self._matcher = RowMatcher(selection, {_SHARD: rows}, {_SHARD: view}, {_SHARD: reader}, self._fields)
        self._candidates = _run_steps(self._matcher.select_candidates())
        if query.identifiers:
            self._candidates = _run_steps(self._matcher.select_holders(self._candidates, query.identifiers))

    def omit_known_rows(self, known_rows: RowSnapshot, visibilities: Sequence[Visibility]) -> None:
        """Drop those of `known_rows` that would be decided alike under each of `visibilities`."""
        known: Snapshots = _intersect_rows(self._candidates, {_SHARD: known_rows})
        for visibility in visibilities:
            if not known:
                return
            shared = _intersect_rows(
                known, {_SHARD: select_shared_rows(known_rows, self._view, visibility.share_filter)}
            )
            changed_fields = visibility.released_fields ^ (self._fields or frozenset())
            known = (
                self._select_unaffected_rows(shared, visibility, changed_fields) if changed_fields else shared
            )
        self._candidates = subtract_rows(self._candidates, known)

    def _select_unaffected_rows(
        self, rows: Snapshots, visibility: Visibility, changed_fields: frozenset[str]
    ) -> Snapshots:
        if rows:
            rows = WatchMatcher(self._query, visibility, self._view, rows[_SHARD], self._reader)._candidates
        if not (rows and self._needs_verification):
            return rows
        selection = self._query.selection
        terms = [*selection.phrases, *selection.excluded_phrases]
        ranges = encode_identifier_ranges({*chain(*list_required_keys(terms), *selection.identifiers)})
        holders = select_rows(self._view, rows[_SHARD], ranges, changed_fields)
        return subtract_rows(rows, {_SHARD: holders} if holders else {})

    def list_candidates(self) -> Iterator[int]:
        candidates = self._candidates
        if candidates and candidates[_SHARD].live_count >= MIN_REJECTIONS_BEFORE_NARROWING:
            candidates = _run_steps(self._matcher.narrow_phrases(candidates))
        return map(int, candidates[_SHARD].find_live_rows(self._view.parts[0].start) if candidates else ())

    def verify_row(self, row: int) -> bool:
        """A candidate that cannot be decided counts as a match, because an error would stop its lane."""
        try:
            return not self._needs_verification or self._matcher.verify_terms(
                (_SHARD, row), self._reader.read_documents([row])[0]
            )
        except LimitExceededError:
            return True


class _VersionReader(NamedTuple):
    documents: list[Document]

    def read_documents(self, rows: Sequence[int]) -> list[Document]:
        return [self.documents[row] for row in rows]


def match_version(query: WatchQuery, visibility: Visibility | None, records: list[bytes]) -> bool:
    """Return whether one of a version's chunks matches. They get a term index of their own."""
    documents = list(map(decode_document, records))
    if not documents or (visibility is not None and documents[0].private):
        return False
    table = RowTable()
    table.append_rows([each.id.encode() for each in documents])
    view = TermView((PendingRows(0, len(records), 0, lambda: (range(len(records)), records)),))
    rows = select_shared_rows(table.create_snapshot(), view, visibility.share_filter if visibility else ())
    matcher = WatchMatcher(query, visibility, view, rows, _VersionReader(documents))
    return any(map(matcher.verify_row, matcher.list_candidates()))


def _intersect_rows(left: Snapshots, right: Snapshots) -> Snapshots:
    return subtract_rows(left, subtract_rows(left, right))


def _run_steps(steps: Steps[T]) -> T:
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            result: T = stop.value
            return result
