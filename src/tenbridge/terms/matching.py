"""Decides which rows match terms, filters and identifiers, and which may match in another reading.

Everything here starts from the rows that the caller may see, and reads only the fields that it may see.
Generators yield wherever a scan may be suspended or stopped.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import zip_longest

import msgspec

from tenbridge.protocol.documents import Document
from tenbridge.protocol.search import Selection, is_single_key
from tenbridge.storage.document_store import RowReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import (
    encode_holder_ranges,
    encode_identifier_ranges,
    encode_word_ranges,
    probe_shards,
    select_phrase_rows,
    select_proven_rows,
    select_rows,
)
from tenbridge.terms.names import select_name_rows
from tenbridge.terms.possible_names import derive_possible_names
from tenbridge.terms.release import release_document
from tenbridge.terms.row_sets import ShardRow as ShardRow
from tenbridge.terms.row_sets import Snapshots as Snapshots
from tenbridge.terms.row_sets import Steps as Steps
from tenbridge.terms.row_sets import count_live_rows, has_row, list_live_rows, subtract_rows, unite_rows
from tenbridge.terms.shard_terms import TermView
from tenbridge.terms.subjects import SubjectMatcher
from tenbridge.terms.text import (
    contains_phrases,
    count_term_words,
    join_terms,
    list_required_keys,
    list_word_sequences,
    select_single_values,
)

Term = tuple[int, ...]

# A notice is worth no long scan. If this many candidates leave it undecided, the match counts as possible.
MAX_PROBE_READ_COUNT = 1_000
# The least part of those reads that each name of a search gets.
MIN_NAME_READ_COUNT = 100
# Reading and verifying one document costs about as much as the word sequences of this many rows.
NARROWED_ROWS_PER_READ = 1_000
MIN_REJECTIONS_BEFORE_NARROWING, MAX_REJECTIONS_BEFORE_NARROWING = 64, 4_000

_decode_metadata = msgspec.json.Decoder(dict, float_hook=str).decode


class RowMatcher:
    """Serves one scan of `snapshots`. `released_fields` is None if the caller sees every field.

    `possible_conditions` collects the indexes, among the selection's phrases, clauses, identifiers and names,
    of the conditions that some row satisfies only in another reading.
    """

    def __init__(
        self,
        selection: Selection,
        snapshots: Snapshots,
        views: Mapping[int, TermView],
        readers: Mapping[int, RowReader],
        released_fields: frozenset[str] | None,
        *,
        finds_possible_names: bool = False,
    ) -> None:
        self.selection = selection
        self._finds_possible_names = finds_possible_names and bool(selection.names)
        self._first_name_index = len(selection.phrases) + len(selection.clauses) + len(selection.identifiers)
        self._candidates: Snapshots = {}
        self.possible_conditions: set[int] = set()
        self._snapshots = snapshots
        self._views = views
        self._readers = readers
        self._released_fields = released_fields
        self._possible_terms = [
            possible_term or term
            for term, possible_term in zip_longest(
                selection.phrases, selection.possible_phrases[: len(selection.phrases)]
            )
        ]
        self._metadata_holders: dict[tuple[int, Term], RowSnapshot | None] = {}
        self.subjects = SubjectMatcher(selection, views, released_fields) if selection.has_subjects else None
        # The rows that satisfy the other conditions by their keys, whatever subjects they hold.
        self._eligible_rows: Snapshots = {}
        # The candidates that have the keys of each excluded phrase.
        self._exclusion_rows: dict[Term, Snapshots] = {}

    def select_candidates(self) -> Steps[Snapshots]:
        """Return the rows that have the selection's keys. `verify_terms` decides its phrases and names."""
        rows = yield from self._narrow_rows(self._snapshots, list_required_ranges(self.selection))
        self._eligible_rows = rows = yield from self._remove_excluded_words(rows)
        if self.subjects is not None:
            rows = yield from self.subjects.select_candidates(rows)
        for term in self.selection.excluded_phrases:
            if not is_single_key(term):
                self._exclusion_rows[term] = yield from self._narrow_rows(rows, _encode_terms([term]))
        self._candidates = rows
        return rows

    def select_holders(self, snapshots: Snapshots, hashes: Sequence[int]) -> Steps[Snapshots]:
        """Return the rows with one of the identifier `hashes` in their text or visible metadata."""
        if not hashes:
            return {}
        return (yield from self._narrow_rows(snapshots, [encode_holder_ranges(hashes)]))

    def narrow_phrases(self, snapshots: Snapshots) -> Steps[Snapshots]:
        """Drop most rows that `verify_terms` would reject without effect. This reads no document."""
        for term in map(join_terms, zip(self.selection.phrases, self._possible_terms, strict=True)):
            if count_term_words(term) < 2:
                continue
            narrowed, metadata_ranges = {}, _encode_metadata_term(term)
            for shard, rows in snapshots.items():
                view = self._views[shard]
                holders = select_rows(view, rows, metadata_ranges, self._released_fields)
                if selected_rows := unite_rows(select_phrase_rows(view, rows, term), holders):
                    narrowed[shard] = selected_rows
                yield
            snapshots = narrowed
        for words in [words for term in self._exclusion_rows for words in list_word_sequences(term)]:
            proven = {}
            for shard, rows in snapshots.items():
                if proven_rows := select_proven_rows(self._views[shard], rows, words):
                    proven[shard] = proven_rows
                yield
            snapshots = subtract_rows(snapshots, proven)
        return snapshots

    def verify_terms(self, shard_row: ShardRow, document: Document) -> bool:
        """Return whether a candidate is a hit, and record the terms that it may contain."""
        has_subject = self.subjects is None or self.subjects.verify_row(shard_row, document)
        if self._finds_possible_names:
            self._record_possible_names(shard_row, document)
        if not has_subject:
            return False
        for term, rows in self._exclusion_rows.items():
            if has_row(rows, shard_row) and self._contains_terms(shard_row, document, [term]):
                return False
        terms = self.selection.phrases
        if self._contains_terms(shard_row, document, terms):
            return True
        if self.selection.possible_phrases and self._contains_terms(
            shard_row, document, self._possible_terms
        ):
            self.possible_conditions.update(
                index
                for index, term in enumerate(terms)
                if not self._contains_terms(shard_row, document, [term])
            )
        return False

    def has_possible_holder(
        self, candidates: Snapshots, holders: Snapshots, possible_hashes: Sequence[int]
    ) -> Steps[bool]:
        possible_holders = yield from self.select_holders(candidates, possible_hashes)
        return (yield from self._has_match(subtract_rows(possible_holders, holders), self.selection.phrases))

    def probe_conditions(self) -> Steps[None]:
        """Find the rows that are no candidates, but satisfy every condition in some reading."""
        selection, terms = self.selection, self._possible_terms
        first_index = len(selection.phrases) + len(selection.clauses)
        for index, rows in self.subjects.find_possible_holders(self._eligible_rows) if self.subjects else ():
            if (yield from self._has_match(rows, selection.phrases)):
                self.possible_conditions.add(first_index + index)
            yield
        if self._finds_possible_names and self._eligible_rows:
            # `verify_terms` has judged the candidates that were read, and a later page reads the others.
            rows = subtract_rows(self._eligible_rows, self._candidates)
            yield from self._probe_names(
                rows, derive_possible_names(selection.names).indexes, MAX_PROBE_READ_COUNT
            )
        # Every filter on a text has a possible clause, which seldom selects a row.
        has_readings = selection.possible_phrases or (
            any(selection.possible_clauses)
            and (yield from self._narrow_rows(self._snapshots, [b"".join(selection.possible_clauses)]))
        )
        if not has_readings:
            return
        clause_pairs = list(zip_longest(selection.clauses, selection.possible_clauses, fillvalue=b""))
        ranges = [*_encode_terms(terms), *map(b"".join, clause_pairs)]
        rows = yield from self._remove_excluded_words((yield from self._narrow_rows(self._snapshots, ranges)))
        if self.subjects is not None:
            rows = yield from self.subjects.select_candidates(rows)
        exact_ranges = {
            index: _encode_terms([term])
            for index, term in enumerate(selection.phrases)
            if term != terms[index]
        }
        for index, (clause, possible_clause) in enumerate(clause_pairs, len(terms)):
            if possible_clause:
                exact_ranges[index] = [clause]
        for index, ranges in exact_ranges.items():
            exact_rows = yield from self._narrow_rows(rows, ranges)
            if (yield from self._has_match(subtract_rows(rows, exact_rows), terms)):
                self.possible_conditions.add(index)

    def _probe_names(
        self, snapshots: Snapshots, indexes: list[int], max_read_count: int, *, is_narrowed: bool = False
    ) -> Steps[None]:
        """Too many candidates are divided by name, so that a common name leaves no other one undecided.

        If those of one name are still too many, its further reads need adjacent words, or its last one.
        """
        names, found_conditions = derive_possible_names(self.selection.names), self.possible_conditions
        if not (
            indexes := [each for each in indexes if self._first_name_index + each not in found_conditions]
        ):
            return
        table, candidates = names.encode_table(indexes), {}
        holders = yield from self._narrow_rows(
            snapshots, names.encode_metadata_ranges(indexes)[: 2 + is_narrowed]
        )
        for shard, rows in snapshots.items():
            view = self._views[shard]
            name_rows = select_name_rows(view, rows, table)
            if name_rows and is_narrowed:
                # Most texts have the words "a", "I" and "s", which are initials too.
                name_rows = select_phrase_rows(view, name_rows, names.encode_adjacent_words(indexes[0]))
            if selected_rows := unite_rows(name_rows, holders.get(shard)):
                candidates[shard] = selected_rows
            yield
        if count_live_rows(candidates) > max_read_count and (middle := len(indexes) // 2):
            for half in (indexes[:middle], indexes[middle:]):
                yield from self._probe_names(candidates, half, max(max_read_count // 2, MIN_NAME_READ_COUNT))
            return
        conditions = {self._first_name_index + each for each in indexes}
        for read_count, (shard, row) in enumerate(list_live_rows(candidates)):
            if conditions <= found_conditions:
                return
            if read_count == max_read_count:
                if is_narrowed:
                    found_conditions |= conditions
                else:
                    yield from self._probe_names(candidates, indexes, max_read_count, is_narrowed=True)
                return
            self._record_possible_names((shard, row), self._readers[shard].read_documents([row])[0])
            yield

    def _record_possible_names(self, shard_row: ShardRow, document: Document) -> None:
        assert self.subjects is not None
        fields = self._released_fields
        metadata = (document if fields is None else release_document(document, fields)).metadata
        names = derive_possible_names(self.selection.names)
        indexes = names.find_matches(document.text, _join_values(_decode_metadata(metadata).values()))
        indexes = {each for each in indexes if not self.subjects.has_name(shard_row, each)}
        if indexes and self._contains_terms(shard_row, document, self.selection.phrases):
            self.possible_conditions.update(self._first_name_index + each for each in indexes)

    def _remove_excluded_words(self, snapshots: Snapshots) -> Steps[Snapshots]:
        if ranges := b"".join(_encode_terms(list(filter(is_single_key, self.selection.excluded_phrases)))):
            return subtract_rows(snapshots, (yield from self._narrow_rows(snapshots, [ranges])))
        return snapshots

    def _narrow_rows(self, snapshots: Snapshots, conditions: Iterable[bytes]) -> Steps[Snapshots]:
        for ranges in conditions:
            segments, narrowed = {}, {}
            for shard in snapshots:
                segments[shard] = self._views[shard].get_segments()
                yield
            for shard in probe_shards(segments, ranges, self._released_fields):
                if rows := select_rows(self._views[shard], snapshots[shard], ranges, self._released_fields):
                    narrowed[shard] = rows
                yield
            snapshots = narrowed
        return snapshots

    def _has_match(self, candidates: Snapshots, terms: Sequence[Term]) -> Steps[bool]:
        if all(map(is_single_key, terms)):
            return bool(candidates)
        for read_count, (shard, row) in enumerate(
            list_live_rows((yield from self.narrow_phrases(candidates)))
        ):
            if read_count == MAX_PROBE_READ_COUNT:
                return True
            if self._contains_terms((shard, row), self._readers[shard].read_documents([row])[0], terms):
                return True
            yield
        return False

    def _contains_terms(self, shard_row: ShardRow, document: Document, terms: Sequence[Term]) -> bool:
        """The row has the keys of `terms`, which decide those of a single key."""
        phrases = [
            term
            for term in terms
            if not is_single_key(term) and not self._has_term_in_metadata(shard_row, document, term)
        ]
        return not phrases or contains_phrases(document.text, phrases)

    def _has_term_in_metadata(self, shard_row: ShardRow, document: Document, term: Term) -> bool:
        """Only identifiers have keys in metadata. The values then decide amounts, as a text does."""
        shard, row = shard_row
        if (shard, term) not in self._metadata_holders:
            self._metadata_holders[shard, term] = select_rows(
                self._views[shard], self._snapshots[shard], _encode_metadata_term(term), self._released_fields
            )
        if (holders := self._metadata_holders[shard, term]) is None or not holders.is_live(row):
            return False
        if self._released_fields is not None:
            document = release_document(document, self._released_fields)
        values = _join_values(_decode_metadata(document.metadata).values())
        return contains_phrases(values, [select_single_values(term)])


def list_required_ranges(selection: Selection) -> list[bytes]:
    """Return sets of key ranges. A match has a key in each set."""
    return [*_encode_terms(selection.phrases), *selection.clauses]


def is_narrowing_due(candidates: Snapshots, rejection_count: int, match_count: int, limit: int) -> bool:
    """Return whether `narrow_phrases` costs less than the reads that `limit` matches are expected to need."""
    if rejection_count < MIN_REJECTIONS_BEFORE_NARROWING:
        return False
    narrowing_cost = count_live_rows(candidates) / NARROWED_ROWS_PER_READ
    return rejection_count * limit > min(narrowing_cost, MAX_REJECTIONS_BEFORE_NARROWING) * match_count


def _encode_terms(terms: Sequence[Term]) -> list[bytes]:
    """Return one set of ranges for each key that a text needs. An identifier in metadata replaces all."""
    conditions = []
    for term in terms:
        metadata_ranges = _encode_metadata_term(term)
        conditions += [encode_word_ranges(keys) + metadata_ranges for keys in list_required_keys([term])]
    return list(dict.fromkeys(conditions))


def _encode_metadata_term(term: Term) -> bytes:
    return encode_identifier_ranges(set().union(*list_required_keys([select_single_values(term)])))


def _join_values(values: Iterable[object]) -> str:
    """The separator joins no groups of an identifier or amount."""
    texts, pending = [], list(values)
    while pending:
        value = pending.pop()
        if isinstance(value, dict | list):
            pending += [*value, *value.values()] if isinstance(value, dict) else value
        else:
            texts.append(str(value))
    return " ; ".join(texts)
