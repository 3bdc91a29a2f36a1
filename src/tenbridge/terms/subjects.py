"""Matches a selection's *subjects*: the names and identifiers of which a hit must hold at least one."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import Selection, SubjectMatches
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_holder_ranges, list_selecting_clauses, select_rows
from tenbridge.terms.names import match_names, select_name_rows
from tenbridge.terms.row_sets import (
    ShardRow,
    Snapshots,
    Steps,
    clear_rows,
    has_row,
    subtract_rows,
    toggle_rows,
    unite_rows,
)
from tenbridge.terms.shard_terms import TermView


class SubjectMatcher:
    """Serves one scan. `released_fields` is None if identifiers count in every metadata field."""

    def __init__(
        self, selection: Selection, views: Mapping[int, TermView], released_fields: frozenset[str] | None
    ) -> None:
        self._names = selection.names
        self._views = views
        self._released_fields = released_fields
        self._clauses = list(map(encode_holder_ranges, selection.identifiers))
        self._possible_clauses = list(map(encode_holder_ranges, selection.possible_identifiers))
        self._holders: dict[int, RowSnapshot] = {}
        self._name_matches: dict[ShardRow, bytes] = {}

    def select_candidates(self, snapshots: Snapshots) -> Steps[Snapshots]:
        """Return the holders of an identifier, and the rows that have the words of a name."""
        candidates, ranges = {}, b"".join(self._clauses)
        for shard, rows in snapshots.items():
            view, holders = self._views[shard], None
            if ranges and (holders := select_rows(view, rows, ranges, self._released_fields)):
                self._holders[shard] = unite_rows(self._holders.get(shard), holders) or holders
            name_rows = select_name_rows(view, rows, self._names) if self._names else None
            if selected_rows := unite_rows(holders, name_rows):
                candidates[shard] = selected_rows
            yield
        return candidates

    def verify_row(self, shard_row: ShardRow, document: Document) -> bool:
        """Return whether a candidate holds a subject."""
        if self._names and any(matches := match_names(document.text, self._names)):
            self._name_matches[shard_row] = matches
            return True
        return has_row(self._holders, shard_row)

    def has_name(self, shard_row: ShardRow, index: int) -> bool:
        """Return whether `verify_row` has found the name with `index` in that row."""
        return any(self._name_matches.get(shard_row, b"")[index : index + 1])

    def describe_hits(self, shard_rows: Sequence[ShardRow]) -> Steps[list[SubjectMatches]]:
        """The rows are distinct candidates. With names, `verify_row` has accepted them."""
        held_rows = [shard_row for shard_row in shard_rows if has_row(self._holders, shard_row)]
        indexes: defaultdict[ShardRow, list[int]] = defaultdict(list)
        hit_rows = toggle_rows(clear_rows(self._holders), held_rows, +1)
        for index, shard, rows in self._select_by_clause(hit_rows, self._clauses):
            for row in rows.find_live_rows().tolist():
                indexes[shard, row].append(index)
            yield
        return [
            SubjectMatches(self._name_matches.get(each, b""), tuple(indexes[each])) for each in shard_rows
        ]

    def find_possible_holders(self, snapshots: Snapshots) -> Iterator[tuple[int, Snapshots]]:
        """Yield an identifier's index with the rows of one shard that hold it only in another reading."""
        for index, shard, rows in self._select_by_clause(snapshots, self._possible_clauses):
            ranges = b"".join(self._clauses[index : index + 1])
            holders = select_rows(self._views[shard], rows, ranges, self._released_fields)
            yield index, subtract_rows({shard: rows}, {shard: holders} if holders else {})

    def _select_by_clause(
        self, snapshots: Snapshots, clauses: Sequence[bytes]
    ) -> Iterator[tuple[int, int, RowSnapshot]]:
        for shard, rows in snapshots.items() if any(clauses) else ():
            view = self._views[shard]
            for index in list_selecting_clauses(view, rows, clauses, self._released_fields):
                if selected_rows := select_rows(view, rows, clauses[index], self._released_fields):
                    yield index, shard, selected_rows
