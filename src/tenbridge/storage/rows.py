"""Immutable views of a shard's rows, shared by all index versions."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


def set_bit_range(bitmap: NDArray[np.uint8], start: int, stop: int) -> None:
    """Set the bits of the rows in [start, stop), which `bitmap` must cover."""
    content = bitmap.data[start >> 3 : (stop + 7) >> 3]
    bits = int.from_bytes(content, "little") | ((1 << stop - start) - 1) << (start & 7)
    content[:] = bits.to_bytes(len(content), "little")


@dataclass(frozen=True, slots=True)
class RowSnapshot:
    """The rows below `row_count` at one log position. Safe to read from any thread.

    Row r is live when `liveness[r >> 3] >> (r & 7) & 1`. Its id is the UTF-8 string
    `id_bytes[id_offsets[r]:id_offsets[r + 1]]`. The arrays may be longer than `row_count` requires;
    their content beyond it is undefined. An erased row's id is empty.
    """

    row_count: int
    live_count: int
    liveness: NDArray[np.uint8]
    id_offsets: NDArray[np.uint64]
    id_bytes: NDArray[np.uint8]

    def find_live_rows(self, start: int = 0, stop: int | None = None) -> NDArray[np.int64]:
        stop = self.row_count if stop is None else min(stop, self.row_count)
        bits = np.unpackbits(self.liveness[start >> 3 : (stop + 7) >> 3], bitorder="little")
        return np.flatnonzero(bits[start & 7 :][: max(stop - start, 0)]) + start

    def get_live_mask(self, rows: NDArray[np.int64]) -> NDArray[np.bool_]:
        """All `rows` must be below `row_count`."""
        return np.asarray(self.liveness[rows >> 3] >> (rows & 7) & 1, np.bool_)

    def get_id(self, row: int) -> bytes:
        return self.id_bytes[self.id_offsets[row] : self.id_offsets[row + 1]].tobytes()

    def is_live(self, row: int) -> bool:
        return row < self.row_count and bool(self.liveness[row >> 3] >> (row & 7) & 1)
