"""Finds the rows whose id is a given id followed by `#` and digits."""

import secrets

import numpy as np
from numpy.typing import NDArray

from tenbridge.limits import MAX_ID_BYTES
from tenbridge.protocol.chunk_ids import CHUNK_SEPARATOR, get_parent_id
from tenbridge.storage.rows import RowSnapshot

_BLOCK_ROWS = 4_096
# Random weights make the hash universal, so no choice of ids can cause collisions.
_BYTE_WEIGHTS = np.frombuffer(secrets.token_bytes(8 * MAX_ID_BYTES), np.int64)


class ChunkIndex:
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
        encoded_ids = [parent_id.encode() for parent_id in parent_ids]
        sizes = np.array(list(map(len, encoded_ids)), np.int64)
        content = np.frombuffer(b"".join(encoded_ids), np.uint8)
        queries = np.unique(_hash_spans(content, np.cumsum(sizes) - sizes, sizes))
        candidates: list[int] = []
        for hashes, rows in self._runs:
            starts = np.searchsorted(hashes, queries)
            matches = rows[_expand_spans(starts, np.searchsorted(hashes, queries, "right") - starts)]
            candidates += matches[snapshot.get_live_mask(matches)].tolist()
        expected_ids = set(parent_ids)
        ids = (snapshot.get_id(row).decode() for row in candidates)
        return [document_id for document_id in ids if get_parent_id(document_id) in expected_ids]

    def _add_rows(self, snapshot: RowSnapshot, start: int, stop: int) -> None:
        offsets = snapshot.id_offsets[start : stop + 1].astype(np.int64)
        content = snapshot.id_bytes[offsets[0] : offsets[-1]]
        offsets -= offsets[0]
        separators = np.append(-1, np.flatnonzero(content == ord(CHUNK_SEPARATOR)))
        # From the start of each id to its last separator; negative if it has none.
        sizes = separators[np.searchsorted(separators, offsets[1:]) - 1] - offsets[:-1]
        if not len(indexes := np.flatnonzero(sizes > 0)):
            return
        hashes, rows = _hash_spans(content, offsets[indexes], sizes[indexes]), indexes + start
        while self._runs and len(self._runs[-1][0]) <= 2 * len(hashes):
            old_hashes, old_rows = self._runs.pop()
            is_live = snapshot.get_live_mask(old_rows)
            hashes, rows = np.append(old_hashes[is_live], hashes), np.append(old_rows[is_live], rows)
        order = np.argsort(hashes, kind="stable")
        self._runs.append((hashes[order], rows[order]))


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
