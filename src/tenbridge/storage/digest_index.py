"""Finds the live rows whose ids have given digests, without computing the digest of every id."""

import threading
import zlib
from collections.abc import Collection
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from tenbridge.protocol.chunk_ids import CHUNK_MARKER, get_record_id
from tenbridge.protocol.documents import hash_document_id
from tenbridge.storage.rows import RowSnapshot

BLOCK_ROWS = 65_536

_MARKER = CHUNK_MARKER.encode()


class DigestIndex:
    """Serves one store. It keeps the checksums that begin the digests, so later lookups share that work."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._blocks: dict[int, NDArray[np.uint32]] = {}

    def find_rows(self, snapshot: RowSnapshot, digests: Collection[bytes]) -> dict[bytes, int]:
        """Blocks. Any thread may call it."""
        checksums = np.unique(np.array([int.from_bytes(each[:4]) for each in digests], np.uint32))
        rows = {}
        for start in range(0, snapshot.row_count if digests else 0, BLOCK_ROWS):
            block = self._load_block(snapshot, start)
            is_listed = checksums[np.searchsorted(checksums, block) % len(checksums)] == block
            candidates = np.flatnonzero(is_listed) + start
            for row in candidates[snapshot.get_live_mask(candidates)].tolist():
                if (digest := hash_document_id(snapshot.get_id(row))) in digests:
                    rows[digest] = row
        return rows

    def _load_block(self, snapshot: RowSnapshot, start: int) -> NDArray[np.uint32]:
        row_count = min(BLOCK_ROWS, snapshot.row_count - start)
        with self._lock:
            if len(self._blocks.get(start, ())) < row_count:
                self._blocks[start] = _compute_checksums(snapshot, start, start + row_count)
            return self._blocks[start][:row_count]


def _compute_checksums(snapshot: RowSnapshot, start: int, stop: int) -> NDArray[np.uint32]:
    offsets = snapshot.id_offsets[start : stop + 1]
    content = snapshot.id_bytes[offsets[0] : offsets[-1]].tobytes()
    ids = [content[first:last] for first, last in pairwise((offsets - offsets[0]).tolist())]
    if _MARKER in content:
        ids = [get_record_id(each.decode()).encode() if _MARKER in each else each for each in ids]
    return np.fromiter(map(zlib.crc32, ids), np.uint32, len(ids))
