"""Rules out nearly all of a page's watches for some rows, in one native call for keys and one for names."""

from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import terms as native
from tenbridge.errors import LimitExceededError
from tenbridge.protocol.watches import WatchQuery
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.conditions import encode_holder_ranges, encode_word_ranges
from tenbridge.terms.matching import list_required_ranges
from tenbridge.terms.names import match_names, select_name_rows
from tenbridge.terms.shard_terms import TermView

# With more candidates than this, each watch selects its own rows, which reads no document twice.
MAX_NAME_READS = 256
# A table keeps its filter from the size of that filter on.
MIN_FILTERED_TABLE_BYTES = 192 * 1024

_RANGE_BYTES = 24
# No word has this hash: see MARKER_COUNT in queries.h.
_EMPTY_CONDITION = encode_word_ranges([0])
# The table of names.h. The low bits of a key's `fields` are the index of its name.
_MAX_TABLE_NAMES, _NAME_BYTES, _COUNT_BYTES = 1 << 12, 40, 8
_NAME_KEY = np.dtype([("hash", "=u8"), ("fields", "=u4")])


class _NameGroup(NamedTuple):
    """`query_indexes` has the watch of each name of `table`."""

    table: bytes
    query_indexes: NDArray[np.int64]
    name_filter: bytes | None


class QueryPage:
    """A watch's last condition is that on its subjects, if it has any. A name can satisfy that one too."""

    def __init__(self, queries: Sequence[WatchQuery]) -> None:
        """Raises ValueError for a watch without a condition, or with a malformed one."""
        self.queries = queries
        conditions = list(map(_list_conditions, queries))
        sizes = [len(ranges) for each in conditions for ranges in each]
        if not conditions or not all(conditions) or any(not size or size % _RANGE_BYTES for size in sizes):
            raise ValueError("each watch needs a condition of whole key ranges")
        self._ranges = b"".join([ranges for each in conditions for ranges in each])
        self._condition_starts = np.array([0, *accumulate(sizes[:-1])]) // _RANGE_BYTES
        self._query_bounds = np.array([0, *accumulate(map(len, conditions))])
        self._name_groups = list(_group_names(queries))

    def select_queries(self, view: TermView, rows: RowSnapshot, reader: DocumentReader) -> list[WatchQuery]:
        """Return at least the watches that one of `rows` matches."""
        flags = native.probe_ranges(view.get_segments(), self._ranges, rows.liveness, rows.row_count)
        named = [_find_named_queries(group, view, rows, reader) for group in self._name_groups]
        if 1 not in flags and not any(map(len, named)):
            return []
        satisfied = np.logical_or.reduceat(np.frombuffer(flags, np.uint8), self._condition_starts)
        for indexes in named:
            satisfied[self._query_bounds[indexes + 1] - 1] = True
        selected = np.flatnonzero(np.logical_and.reduceat(satisfied, self._query_bounds[:-1]))
        return [self.queries[index] for index in selected.tolist()]


def _list_conditions(query: WatchQuery) -> list[bytes]:
    selection = query.selection
    conditions = list_required_ranges(selection)
    if query.identifiers:
        conditions.append(encode_holder_ranges(query.identifiers))
    if selection.has_subjects:
        conditions.append(b"".join(map(encode_holder_ranges, selection.identifiers)) or _EMPTY_CONDITION)
    return conditions


def _group_names(queries: Sequence[WatchQuery]) -> Iterator[_NameGroup]:
    """Join the watches' tables, as far as one table can hold their names."""
    tables: list[bytes] = []
    query_indexes: list[int] = []
    for index, query in enumerate(queries):
        if not (table := query.selection.names):
            continue
        if (count := _count_names(table)) > _MAX_TABLE_NAMES or len(table) < count * _NAME_BYTES:
            raise ValueError(f"a table of size={len(table)} cannot hold name_count={count}")
        if len(query_indexes) + count > _MAX_TABLE_NAMES:
            yield _create_group(tables, query_indexes)
            tables, query_indexes = [], []
        tables.append(table)
        query_indexes += [index] * count
    if tables:
        yield _create_group(tables, query_indexes)


def _create_group(tables: Sequence[bytes], query_indexes: list[int]) -> _NameGroup:
    table = _join_tables(tables)
    name_filter = native.build_name_filter(table) if len(table) >= MIN_FILTERED_TABLE_BYTES else None
    return _NameGroup(table, np.array(query_indexes, np.int64), name_filter)


def _count_names(table: bytes) -> int:
    return int(np.frombuffer(table, np.uint64, 1)[0])


def _join_tables(tables: Sequence[bytes]) -> bytes:
    names, key_arrays, name_count = [], [], 0
    for table in tables:
        key_offset = _COUNT_BYTES + _count_names(table) * _NAME_BYTES
        names.append(table[_COUNT_BYTES:key_offset])
        key_arrays.append(np.frombuffer(table, _NAME_KEY, offset=key_offset).copy())
        key_arrays[-1]["fields"] += name_count
        name_count += _count_names(table)
    keys = np.concatenate(key_arrays)
    keys = keys[np.argsort(keys["hash"], kind="stable")]
    return b"".join([np.uint64(name_count).tobytes(), *names, keys.tobytes()])


def _find_named_queries(
    group: _NameGroup, view: TermView, rows: RowSnapshot, reader: DocumentReader
) -> NDArray[np.int64]:
    if (candidates := select_name_rows(view, rows, group.table, group.name_filter)) is None:
        return group.query_indexes[:0]
    if candidates.live_count > MAX_NAME_READS:
        return group.query_indexes
    is_matched = np.zeros(len(group.query_indexes), np.uint8)
    try:
        for row in candidates.find_live_rows(view.parts[0].start).tolist():
            is_matched |= np.frombuffer(
                match_names(reader.read_documents([row])[0].text, group.table), np.uint8
            )
    except LimitExceededError:
        return group.query_indexes
    return group.query_indexes[np.flatnonzero(is_matched)]
