"""The in-memory ids and liveness bitmap of a shard's rows."""

from collections.abc import Sequence
from itertools import accumulate
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from tenbridge.storage.rows import RowSnapshot

ScalarT = TypeVar("ScalarT", bound=np.generic)


def _reserve_capacity(array: NDArray[ScalarT], size: int) -> NDArray[ScalarT]:
    if size <= len(array):
        return array
    larger = np.zeros(2 * size, array.dtype)
    larger[: len(array)] = array
    return larger


class RowTable:
    """Appends write beyond every published snapshot. Removals copy the bitmap first, so that a scan in
    another thread never sees an overwritten document without either of its rows."""

    def __init__(self) -> None:
        self.row_count = 0
        self._live_count = 0
        self._liveness = np.zeros(64, np.uint8)
        self._id_offsets = np.zeros(64, np.uint64)
        self._id_bytes = np.zeros(64, np.uint8)

    def append_rows(self, ids: Sequence[bytes]) -> None:
        start, stop = self.row_count, self.row_count + len(ids)
        offsets = list(accumulate(map(len, ids), initial=int(self._id_offsets[start])))
        self._id_offsets = _reserve_capacity(self._id_offsets, stop + 1)
        self._id_offsets[start : stop + 1] = offsets
        self._id_bytes = _reserve_capacity(self._id_bytes, offsets[-1])
        self._id_bytes.data[offsets[0] : offsets[-1]] = b"".join(ids)

        first_byte, stop_byte = start >> 3, (stop >> 3) + 1
        self._liveness = _reserve_capacity(self._liveness, stop_byte)
        bits = int(self._liveness[first_byte]) | ((1 << len(ids)) - 1) << (start & 7)
        self._liveness.data[first_byte:stop_byte] = bits.to_bytes(stop_byte - first_byte, "little")
        self.row_count = stop
        self._live_count += len(ids)

    def remove_rows(self, rows: Sequence[int]) -> None:
        """`rows` must be live and distinct."""
        if not rows:
            return
        self._liveness = self._liveness.copy()
        liveness = self._liveness.data
        for row in rows:
            liveness[row >> 3] &= ~(1 << (row & 7))
        self._live_count -= len(rows)

    def create_snapshot(self) -> RowSnapshot:
        return RowSnapshot(self.row_count, self._live_count, self._liveness, self._id_offsets, self._id_bytes)
