"""The in-memory ids and liveness bitmap of a shard's rows."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import row_ids
from tenbridge.storage.rows import RowSnapshot, set_bit_range

ScalarT = TypeVar("ScalarT", bound=np.generic)

MAX_SLOT_LOAD = 0.75
ROWS_PER_STEP = 1_024
# A removal copies this much beyond the used part of a bitmap, for the rows of later puts.
SPARE_BITMAP_BYTES = 4_096


def _reserve_capacity(array: NDArray[ScalarT], size: int) -> NDArray[ScalarT]:
    if size <= len(array):
        return array
    larger = np.zeros(2 * size, array.dtype)
    larger[: len(array)] = array
    return larger


def _copy_bitmap(bitmap: NDArray[np.uint8], row_count: int) -> NDArray[np.uint8]:
    """NumPy's own copy releases the GIL, and waiting for it again takes longer than the copy."""
    return np.frombuffer(bytearray(bitmap.data[: (row_count >> 3) + SPARE_BITMAP_BYTES]), np.uint8)


def _clear_bits(bitmap: NDArray[np.uint8], rows: Sequence[int]) -> int:
    """Return how many of the bits were set."""
    content, count = bitmap.data, 0
    for row in rows:
        count += content[row >> 3] >> (row & 7) & 1
        content[row >> 3] &= ~(1 << (row & 7))
    return count


class RowTable:
    """Appends write beyond every published snapshot. Removals copy the bitmap first, so that a scan in
    another thread never sees an overwritten document without either of its rows.

    A second bitmap, of the live rows that are not private, exists only while a private row is live.
    """

    def __init__(self) -> None:
        self.row_count = 0
        self._live_count = 0
        self._liveness = np.zeros(64, np.uint8)
        self._shared_count = 0
        self._shared: NDArray[np.uint8] | None = None
        self._id_offsets = np.zeros(64, np.uint64)
        self._id_bytes = np.zeros(64, np.uint8)
        # Maps each id to its newest row, live or not.
        self._slots = np.zeros(64, np.uint64)
        self._used_slot_count = 0
        self._released_id_count = 0

    def find_live_rows(self, ids: list[bytes]) -> list[int | None]:
        return row_ids.find_live_rows(self._slots, self._id_offsets, self._id_bytes, self._liveness, ids)

    def append_rows(self, ids: list[bytes]) -> None:
        start, stop = self.row_count, self.row_count + len(ids)
        self._id_offsets = _reserve_capacity(self._id_offsets, stop + 1)
        self._id_bytes = _reserve_capacity(self._id_bytes, self._id_offsets.item(start) + sum(map(len, ids)))
        self._reserve_slots(self._used_slot_count + len(ids))
        self._used_slot_count += row_ids.insert_rows(
            self._slots, self._id_offsets, self._id_bytes, ids, start
        )

        bitmap_size = (stop >> 3) + 1
        self._liveness = _reserve_capacity(self._liveness, bitmap_size)
        set_bit_range(self._liveness, start, stop)
        self.row_count = stop
        self._live_count += len(ids)
        if self._shared is not None:
            self._shared = _reserve_capacity(self._shared, bitmap_size)
            set_bit_range(self._shared, start, stop)
            self._shared_count += len(ids)

    def mark_private(self, rows: Sequence[int], *, are_published: bool = False) -> None:
        """`rows` must be live. Without `are_published`, they must be in no snapshot yet."""
        if not rows:
            return
        if self._shared is None:
            self._shared, self._shared_count = self._liveness.copy(), self._live_count
        elif are_published:
            self._shared = _copy_bitmap(self._shared, self.row_count)
        self._shared_count -= _clear_bits(self._shared, rows)

    def remove_rows(self, rows: Sequence[int]) -> None:
        """`rows` must be live and distinct."""
        if not rows:
            return
        self._liveness = _copy_bitmap(self._liveness, self.row_count)
        self._live_count -= _clear_bits(self._liveness, rows)
        if self._shared is not None:
            self._shared = _copy_bitmap(self._shared, self.row_count)
            self._shared_count -= _clear_bits(self._shared, rows)
            if self._shared_count == self._live_count:
                self._shared = None

    def release_dead_ids(self) -> Iterator[None]:
        """Rebuild the id arrays without dead rows' ids, if those are many. Writes may follow each step."""
        dead_count = self.row_count - self._live_count
        if dead_count - self._released_id_count <= self._live_count // 4:
            return
        copy = RowTable()
        while (start := copy.row_count) < self.row_count:
            yield
            snapshot = self.create_snapshot()
            ids = [b""] * min(ROWS_PER_STEP, self.row_count - start)
            for row in snapshot.find_live_rows(start, start + len(ids)).tolist():
                ids[row - start] = snapshot.get_id(row)
            copy.append_rows(ids)
        self._id_offsets, self._id_bytes = copy._id_offsets, copy._id_bytes
        self._slots, self._used_slot_count = copy._slots, copy._used_slot_count
        self._released_id_count = dead_count

    def create_snapshot(self) -> RowSnapshot:
        return RowSnapshot(self.row_count, self._live_count, self._liveness, self._id_offsets, self._id_bytes)

    def create_snapshots(self) -> tuple[RowSnapshot, RowSnapshot]:
        """Return the live rows, and those of them that are not private: the same object if all are."""
        rows = self.create_snapshot()
        if self._shared is None:
            return rows, rows
        return rows, replace(rows, live_count=self._shared_count, liveness=self._shared)

    def _reserve_slots(self, id_count: int) -> None:
        if id_count > MAX_SLOT_LOAD * len(self._slots):
            slots = np.zeros(1 << int(id_count / MAX_SLOT_LOAD).bit_length(), np.uint64)
            row_ids.copy_slots(self._slots, slots)
            self._slots = slots
