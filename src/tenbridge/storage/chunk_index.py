"""Finds the rows whose id is a given id followed by `#` and digits or with padding."""

import secrets
from abc import ABC, abstractmethod
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from tenbridge.limits import MAX_ID_BYTES
from tenbridge.protocol.chunk_ids import CHUNK_SEPARATOR, get_parent_id
from tenbridge.protocol.padding import remove_id_padding
from tenbridge.storage.rows import RowSnapshot

_BLOCK_ROWS = 4_096
# Random weights make the hash universal, so no choice of ids can cause collisions.
_BYTE_WEIGHTS = np.frombuffer(secrets.token_bytes(8 * MAX_ID_BYTES), np.int64)
# U+3000 is the last whitespace character.
_WHITESPACE = [each.encode() for each in map(chr, range(0x3001)) if each.isspace()]
_MAY_START_WHITESPACE = np.isin(np.arange(256), [each[0] for each in _WHITESPACE])
_MAY_END_WHITESPACE = np.isin(np.arange(256), [each[-1] for each in _WHITESPACE])


class _ParentIndex(ABC):
    """Indexes new rows at each lookup, so a replica that serves none pays nothing. Not thread-safe."""

    def __init__(self) -> None:
        self._row_count = 0
        # Sorted hashes of parent ids, and their rows. Each run is over twice as long as the next.
        self._runs: list[tuple[NDArray[np.int64], NDArray[np.int64]]] = []

    def find_ids(self, snapshot: RowSnapshot, parent_ids: list[str]) -> list[str]:
        """Blocks. `snapshot` must not be older than that of an earlier call."""
        while self._row_count < snapshot.row_count:
            stop = min(self._row_count + _BLOCK_ROWS, snapshot.row_count)
            self._add_rows(snapshot, self._row_count, stop)
            self._row_count = stop
        if not self._runs or not parent_ids:
            return []
        queries = np.unique(_hash_ids(parent_ids))
        candidates: list[int] = []
        for hashes, rows in self._runs:
            starts = np.searchsorted(hashes, queries)
            matches = rows[_expand_spans(starts, np.searchsorted(hashes, queries, "right") - starts)]
            candidates += matches[snapshot.get_live_mask(matches)].tolist()
        expected_ids = set(parent_ids)
        ids = (snapshot.get_id(row).decode() for row in candidates)
        return [document_id for document_id in ids if self._get_parent_id(document_id) in expected_ids]

    def _add_rows(self, snapshot: RowSnapshot, start: int, stop: int) -> None:
        offsets = snapshot.id_offsets[start : stop + 1].astype(np.int64)
        content = snapshot.id_bytes[offsets[0] : offsets[-1]]
        hashes, indexes = self._hash_parent_ids(content, offsets - offsets[0])
        if not len(rows := indexes + start):
            return
        while self._runs and len(self._runs[-1][0]) <= 2 * len(hashes):
            old_hashes, old_rows = self._runs.pop()
            is_live = snapshot.get_live_mask(old_rows)
            hashes, rows = np.append(old_hashes[is_live], hashes), np.append(old_rows[is_live], rows)
        order = np.argsort(hashes, kind="stable")
        self._runs.append((hashes[order], rows[order]))

    @abstractmethod
    def _get_parent_id(self, document_id: str) -> str | None: ...

    @abstractmethod
    def _hash_parent_ids(
        self, content: NDArray[np.uint8], offsets: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the hashes of the parent ids, and the indexes of the ids that have one."""


class ChunkIndex(_ParentIndex):
    def _get_parent_id(self, document_id: str) -> str | None:
        return get_parent_id(document_id)

    def _hash_parent_ids(
        self, content: NDArray[np.uint8], offsets: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        sizes = _find_last_separators(content, offsets, CHUNK_SEPARATOR) - offsets[:-1]
        indexes = np.flatnonzero(sizes > 0)
        return _hash_spans(content, offsets[indexes], sizes[indexes]), indexes


class PaddingIndex(_ParentIndex):
    """The parent of a padded id is that id without its padding."""

    def _get_parent_id(self, document_id: str) -> str | None:
        parent_id = remove_id_padding(document_id)
        return None if parent_id in (document_id, "") else parent_id

    def _hash_parent_ids(
        self, content: NDArray[np.uint8], offsets: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        starts, stops = offsets[:-1], offsets[1:]
        # An erased id is empty, so it can start at the end of `content`.
        content = np.pad(content, (0, 1))
        case_ends = np.maximum(_find_last_separators(content, offsets, "/") - 1, starts)
        may_be_padded = (
            _MAY_START_WHITESPACE[content[starts]]
            | _MAY_END_WHITESPACE[content[case_ends]]
            | _MAY_END_WHITESPACE[content[stops - 1]]
        )
        id_bytes, bounds = content.tobytes(), offsets.tolist()
        parent_ids = {
            index: parent_id
            for index in np.flatnonzero(may_be_padded).tolist()
            if (parent_id := self._get_parent_id(id_bytes[bounds[index] : bounds[index + 1]].decode()))
        }
        return _hash_ids(list(parent_ids.values())), np.fromiter(parent_ids, np.int64)


def scan_parent_ids(snapshot: RowSnapshot) -> Iterator[str]:
    """Yield the `ID` of each live `ID#N`, possibly several times. Blocks."""
    for start in range(0, snapshot.row_count, _BLOCK_ROWS):
        stop = min(start + _BLOCK_ROWS, snapshot.row_count)
        offsets = snapshot.id_offsets[start : stop + 1].astype(np.int64)
        content, offsets = snapshot.id_bytes[offsets[0] : offsets[-1]], offsets - offsets[0]
        rows = start + np.flatnonzero(_find_last_separators(content, offsets, CHUNK_SEPARATOR) > offsets[:-1])
        ids = (snapshot.get_id(row).decode() for row in rows[snapshot.get_live_mask(rows)].tolist())
        yield from dict.fromkeys(filter(None, map(get_parent_id, ids)))


def _find_last_separators(
    content: NDArray[np.uint8], offsets: NDArray[np.int64], separator: str
) -> NDArray[np.int64]:
    """For an id without `separator`, the result is below the id's offset."""
    separators = np.append(-1, np.flatnonzero(content == ord(separator)))
    return separators[np.searchsorted(separators, offsets[1:]) - 1]


def _hash_ids(ids: list[str]) -> NDArray[np.int64]:
    encoded_ids = [each.encode() for each in ids]
    sizes = np.array(list(map(len, encoded_ids)), np.int64)
    return _hash_spans(np.frombuffer(b"".join(encoded_ids), np.uint8), np.cumsum(sizes) - sizes, sizes)


def _expand_spans(starts: NDArray[np.int64], sizes: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the concatenation of `range(start, start + size)` for all spans."""
    indexes: NDArray[np.int64] = np.repeat(starts - (np.cumsum(sizes) - sizes), sizes)
    indexes += np.arange(len(indexes))
    return indexes


def _hash_spans(
    content: NDArray[np.uint8], starts: NDArray[np.int64], sizes: NDArray[np.int64]
) -> NDArray[np.int64]:
    """All `sizes` must be positive."""
    indexes = _expand_spans(starts, sizes)
    products = content[indexes] * _BYTE_WEIGHTS[indexes - np.repeat(starts, sizes)]
    hashes: NDArray[np.int64] = np.add.reduceat(products, np.cumsum(sizes) - sizes)
    return hashes
