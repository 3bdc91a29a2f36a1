"""The float16 vectors of one shard under one model, addressed by row.

Two sparse files hold the vectors and one checksum per row. No write waits for their sync: a row whose
checksum does not match at open is absent, and the node obtains it again from its log, a peer or the encoder.
The checksums also stay in memory, and a search verifies each vector that it reads.
"""

import mmap
import os
import threading
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import columns, scan
from tenbridge.errors import InvalidRequestError
from tenbridge.files import punch_hole, start_writeback, sync_path
from tenbridge.index.bitmaps import (
    MAX_INTEGER_BITS,
    Bitmap,
    clear_bits,
    count_set_bits,
    find_set_bits,
    get_bits,
    read_bits,
)
from tenbridge.index.mapping import HUGE_PAGE_BYTES, map_file, prefetch_pages, touch_pages
from tenbridge.storage.rows import RowSnapshot

MAX_ROW_COUNT = 1 << 31
_MIN_CAPACITY = 1 << 10
_VERIFICATION_ROWS = 1 << 16
_CHECKSUM_BYTES = 4


def get_vector_path(directory: Path, shard: int) -> Path:
    return directory / f"shard-{shard}.vectors"


def _get_checksum_path(directory: Path, shard: int) -> Path:
    return directory / f"shard-{shard}.checksums"


def truncate_column(directory: Path, shard: int, dimension: int, row_count: int) -> None:
    """Durably remove the rows from `row_count` on. The column must not be open."""
    for path, row_bytes in (
        (get_vector_path(directory, shard), 2 * dimension),
        (_get_checksum_path(directory, shard), _CHECKSUM_BYTES),
    ):
        if path.exists():
            os.truncate(path, row_count * row_bytes)
            sync_path(path)


def map_vectors(path: Path, dimension: int) -> NDArray[np.float16]:
    content = map_file(path)
    return content[: len(content) - len(content) % (2 * dimension)].view(np.float16).reshape(-1, dimension)


def compute_checksums(vectors: NDArray[np.float16], rows: NDArray[np.int64] | int) -> NDArray[np.uint32]:
    """`rows` has the row of each vector, or is the first of consecutive rows."""
    return np.frombuffer(scan.compute_checksums(vectors, 2 * vectors.shape[1], rows), np.uint32)


def write_uncommitted_vectors(
    path: Path, rows: NDArray[np.int64], vectors: NDArray[np.float16]
) -> NDArray[np.uint32]:
    """Another process's write of ascending, reserved `rows`. Return the checksums for `commit_vectors`."""
    if not np.isfinite(vectors).all():
        raise InvalidRequestError(f"vectors for path={path}: a component is not finite")
    row_bytes = 2 * vectors.shape[1]
    mapped_vectors = map_vectors(path, vectors.shape[1])
    with path.open("r+b", buffering=0) as file:
        for first_row, run in _split_runs(rows):
            # A read fault allocates a huge page, and a write does not.
            touch_pages(mapped_vectors[first_row:][: run.stop - run.start])
            _write_fully(file.fileno(), vectors[run].tobytes(), first_row * row_bytes)
        # The periodic sync would otherwise queue many megabytes before the logs' flushes.
        start_writeback(file.fileno(), int(rows[0]) * row_bytes, int(rows[-1] + 1 - rows[0]) * row_bytes)
    return compute_checksums(vectors, rows)


class VectorReader:
    """Another process's view of the rows in [start, stop). Any thread may use it."""

    def __init__(self, directory: Path, shard: int, dimension: int, start: int, stop: int) -> None:
        self.vectors = map_vectors(get_vector_path(directory, shard), dimension)
        self.invalid_rows: set[int] = set()
        path = _get_checksum_path(directory, shard)
        checksums = np.fromfile(path, np.uint32, stop - start, offset=start * _CHECKSUM_BYTES)
        self._checksums, self._start = np.pad(checksums, (0, stop - start - len(checksums))), start

    def read_vectors(self, rows: NDArray[np.int64]) -> NDArray[np.float16]:
        """A vector that is damaged, or has been erased meanwhile, reads as zero."""
        vectors = self.vectors.take(rows, axis=0)
        is_invalid = compute_checksums(vectors, rows) != self._checksums[rows - self._start]
        vectors[is_invalid] = 0
        self.invalid_rows.update(rows[is_invalid].tolist())
        return vectors


class VectorColumn:
    """One thread calls the methods, except `get_view` and `find_corrupt_rows`, which any thread may call."""

    def __init__(self, directory: Path, shard: int, dimension: int) -> None:
        self._shard = shard
        self._dimension = dimension
        self._row_bytes = 2 * dimension
        self._path = get_vector_path(directory, shard)
        checksum_path = _get_checksum_path(directory, shard)
        self._vector_file = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        self._checksum_file = os.open(checksum_path, os.O_RDWR | os.O_CREAT, 0o600)
        self._close_lock = threading.Lock()
        self._presence: Bitmap = np.zeros(0, np.uint8)
        # Zero for an absent row.
        self._checksums = np.zeros(0, np.uint32)
        self._complete_snapshot: RowSnapshot | None = None
        self._late_missing_row = 0
        self._prefetched_pages: set[int] = set()
        self._cached_view: tuple[RowSnapshot, NDArray[np.float16], scan.ShardView] | None = None
        self.reserve_rows(max(-(-self._path.stat().st_size // self._row_bytes), 1))
        self._verify_rows(np.fromfile(checksum_path, np.uint32)[: len(self._vectors)])

    def write_vectors(self, rows: NDArray[np.int64], vectors: NDArray[np.float16]) -> None:
        """Store the vectors of those `rows` that have none yet."""
        self._check_shape(vectors, len(rows))
        for first_row, run in _split_runs(rows):
            self.append_vectors(first_row, vectors[run])

    def append_vectors(self, first_row: int, vectors: NDArray[np.float16]) -> None:
        """Like `write_vectors`, for consecutive rows."""
        self._check_shape(vectors, len(vectors))
        stop = first_row + len(vectors)
        if first_row < 0 or stop > MAX_ROW_COUNT:
            raise InvalidRequestError(f"rows={first_row}..{stop - 1} is outside 0..{MAX_ROW_COUNT - 1}")
        self.reserve_rows(stop)
        try:
            columns.write_rows(
                self._vector_file,
                self._checksum_file,
                self._row_bytes,
                self._vectors,
                self._checksums,
                self._presence,
                first_row,
                vectors if vectors.flags.c_contiguous else vectors.copy(),
            )
        except ValueError as error:
            raise InvalidRequestError(f"vectors for shard={self._shard}: {error}") from None
        # Allocating a huge page can take milliseconds, so the next one is allocated in the background.
        next_page = (stop * self._row_bytes - 1) // HUGE_PAGE_BYTES + 1
        if next_page not in self._prefetched_pages and next_page * HUGE_PAGE_BYTES < self._vectors.nbytes:
            self._prefetched_pages.add(next_page)
            content = self._vectors.reshape(-1).view(np.uint8)
            prefetch_pages(content[next_page * HUGE_PAGE_BYTES :][: mmap.PAGESIZE])

    def commit_vectors(self, snapshot: RowSnapshot, start: int, checksums: NDArray[np.uint32]) -> int:
        """Make the missing rows from `start` on present, unless their checksum is 0. Return their number."""
        offset, stop = start & 7, start + len(checksums)
        byte_range = slice(start >> 3, (stop + 7) >> 3)
        bits = np.unpackbits(snapshot.liveness[byte_range] & ~self._presence[byte_range], bitorder="little")
        bits[:offset] = bits[offset + len(checksums) :] = 0
        is_new = bits[offset : offset + len(checksums)].view(np.bool_)
        is_new &= checksums != 0
        stored = np.where(is_new, checksums, self._checksums[start:stop])
        _write_fully(self._checksum_file, stored.tobytes(), start * _CHECKSUM_BYTES)
        self._checksums[start:stop] = stored
        self._presence[byte_range] |= np.packbits(bits, bitorder="little")
        return int(np.count_nonzero(is_new))

    def _check_shape(self, vectors: NDArray[np.float16], row_count: int) -> None:
        if vectors.shape != (row_count, self._dimension) or vectors.dtype.type is not np.float16:
            raise InvalidRequestError(
                f"vectors has shape={vectors.shape} and dtype={vectors.dtype}; "
                f"expected shape={(row_count, self._dimension)} and dtype=float16"
            )

    def read_vectors(self, rows: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.float16]]:
        rows = self._select_present_rows(rows)
        vectors = self._vectors.take(rows, axis=0)
        is_intact = compute_checksums(vectors, rows) == self._checksums[rows]
        return (rows, vectors) if is_intact.all() else (rows[is_intact], vectors[is_intact])

    def erase_vectors(self, rows: NDArray[np.int64]) -> None:
        # After a power loss, a row can hold a vector without its checksum, and so count as absent.
        rows = rows[(rows >= 0) & (rows < len(self._vectors))]
        rows = rows[get_bits(self._presence, rows) | self._vectors[rows].view(np.uint16).any(axis=1)]
        clear_bits(self._presence, rows)
        self._checksums[rows] = 0
        self._complete_snapshot = None
        self._zero_rows(rows)

    def free_dead_rows(self, snapshot: RowSnapshot) -> None:
        """Free the disk blocks that hold only dead and erased rows. Blocks, and is thread-safe."""
        presence = self._presence[: snapshot.row_count >> 3]
        is_unused = (presence | snapshot.liveness[: len(presence)]) == 0
        runs = 8 * np.flatnonzero(np.diff(is_unused, prepend=False, append=False)).reshape(-1, 2)
        for path, row_bytes in (
            (self._path, self._row_bytes),
            (_get_checksum_path(self._path.parent, self._shard), _CHECKSUM_BYTES),
        ):
            pages = (runs * row_bytes + [mmap.PAGESIZE - 1, 0]) // mmap.PAGESIZE
            # A cutover can remove the index at any time.
            with suppress(FileNotFoundError), path.open("r+b") as file:
                for start, stop in (pages[pages[:, 0] < pages[:, 1]] * mmap.PAGESIZE).tolist():
                    punch_hole(file.fileno(), start, stop - start)

    def find_corrupt_rows(self, start: int, stop: int) -> NDArray[np.int64]:
        """Return the present rows in [start, stop) that do not match their checksums; none once closed."""
        if not self._presence[start >> 3 : (stop + 7) >> 3].any():
            return np.zeros(0, np.int64)  # Reading absent rows would allocate their pages.
        vectors = self._vectors[start:stop]
        size = len(vectors) * _CHECKSUM_BYTES
        with self._close_lock:
            if self._checksum_file < 0:
                return np.zeros(0, np.int64)
            stored = os.pread(self._checksum_file, size, start * _CHECKSUM_BYTES).ljust(size, b"\0")
        differs = np.frombuffer(stored, np.uint32) != compute_checksums(vectors, start)
        return self._select_present_rows(np.flatnonzero(differs) + start)

    def find_missing_rows(self, snapshot: RowSnapshot, start: int, stop: int) -> NDArray[np.int64]:
        stop = max(min(stop, snapshot.row_count), start)
        bits = self._read_missing_bits(snapshot, start, stop)
        if not bits & (bits + 1):
            return np.arange(start, start + bits.bit_length())
        bitmap = np.frombuffer(bits.to_bytes((stop - start + 7) >> 3, "little"), np.uint8)
        return find_set_bits(bitmap, 0, stop - start) + start

    def find_first_missing_row(self, snapshot: RowSnapshot, start: int) -> int | None:
        """Return the first live row from `start` on that has no vector."""
        for step_start in range(start, snapshot.row_count, MAX_INTEGER_BITS):
            stop = min(step_start + MAX_INTEGER_BITS, snapshot.row_count)
            if bits := self._read_missing_bits(snapshot, step_start, stop):
                return step_start + (bits & -bits).bit_length() - 1
        return None

    def count_missing_rows(self, snapshot: RowSnapshot) -> int:
        return self._summarize_missing_rows(snapshot)[0]

    def is_complete(self, snapshot: RowSnapshot) -> bool:
        if snapshot is self._complete_snapshot:
            return True
        # A backfill is asked about often, and leaves this row missing almost until its end.
        row = self._late_missing_row
        if snapshot.is_live(row) and not read_bits(self._presence, row, row + 1):
            return False
        count, row = self._summarize_missing_rows(snapshot)
        if count:
            self._late_missing_row = row
            return False
        self._complete_snapshot = snapshot
        return True

    def get_view(self, snapshot: RowSnapshot) -> scan.ShardView:
        """Return the native view of this column under `snapshot`."""
        cached = self._cached_view
        vectors = self._vectors
        if cached is None or cached[0] is not snapshot or cached[1] is not vectors:
            view = scan.ShardView(
                self._shard,
                self._dimension,
                min(snapshot.row_count, len(vectors)),
                vectors,
                self._checksums,
                snapshot.liveness,
                snapshot.id_offsets,
                snapshot.id_bytes,
            )
            cached = self._cached_view = (snapshot, vectors, view)
        return cached[2]

    def touch_rows(self, start: int, stop: int) -> None:
        """Take the page faults of present rows. Reading a hole would allocate memory. Thread-safe."""
        step = HUGE_PAGE_BYTES // self._row_bytes
        for first, last in pairwise([*range(start, stop, step), stop]):
            if self._presence[first >> 3 : (last + 7) >> 3].any():
                touch_pages(self._vectors[first:last])

    def close(self) -> None:
        """Close the files. Running searches keep their mappings."""
        with self._close_lock:
            for descriptor in (self._vector_file, self._checksum_file):
                if descriptor >= 0:
                    os.close(descriptor)
            self._vector_file = self._checksum_file = -1

    def reserve_rows(self, row_count: int) -> None:
        """Growth maps the file again, so its pages fault again."""
        if row_count <= 8 * len(self._presence):
            return
        capacity = max(_MIN_CAPACITY, 1 << (row_count - 1).bit_length())
        vectors = self._map_rows(capacity)
        # `get_view` reads the vectors first, so the checksums must grow first.
        checksums = np.zeros(capacity, np.uint32)
        checksums[: len(self._checksums)] = self._checksums
        self._checksums = checksums
        self._presence = np.pad(self._presence, (0, capacity // 8 - len(self._presence)))
        self._vectors = vectors

    def remap_vectors(self) -> None:
        """A mapping keeps the zeros that replaced an unreadable region, whatever is written there later."""
        self._vectors = self._map_rows(len(self._vectors))

    def _map_rows(self, capacity: int) -> NDArray[np.float16]:
        os.ftruncate(self._vector_file, capacity * self._row_bytes)
        return map_vectors(self._path, self._dimension)

    def _verify_rows(self, checksums: NDArray[np.uint32]) -> None:
        for start in range(0, len(checksums), _VERIFICATION_ROWS):
            stored = checksums[start : start + _VERIFICATION_ROWS]
            if not stored.any():
                continue
            is_valid = compute_checksums(self._vectors[start : start + len(stored)], start) == stored
            self._checksums[start : start + len(stored)] = stored * is_valid
            bits = np.packbits(is_valid, bitorder="little")
            self._presence[start >> 3 :][: len(bits)] = bits
            self._zero_rows(np.flatnonzero(~is_valid & (stored != 0)) + start)

    def _select_present_rows(self, rows: NDArray[np.int64]) -> NDArray[np.int64]:
        rows = rows[(rows >= 0) & (rows < len(self._vectors))]
        return rows[get_bits(self._presence, rows)]

    def _zero_rows(self, rows: NDArray[np.int64]) -> None:
        for first_row, run in _split_runs(rows):
            for descriptor, size in (
                (self._vector_file, self._row_bytes),
                (self._checksum_file, _CHECKSUM_BYTES),
            ):
                _write_fully(descriptor, bytes((run.stop - run.start) * size), first_row * size)

    def _summarize_missing_rows(self, snapshot: RowSnapshot) -> tuple[int, int]:
        """Return the number of live rows without a vector, and a row at or after the last of them."""
        complete, start = self._complete_snapshot, 0
        # Rows are only appended or removed, so a later snapshot can lack only the vectors of its new rows.
        if (
            complete
            and 0 <= snapshot.row_count - complete.row_count >= snapshot.live_count - complete.live_count
        ):
            start = complete.row_count
        stop = snapshot.row_count
        if stop - start <= MAX_INTEGER_BITS:
            bits = self._read_missing_bits(snapshot, start, stop)
            return bits.bit_count(), start + bits.bit_length() - 1
        start &= ~7
        missing = self._compute_missing_bitmap(snapshot, start)
        if not (count := count_set_bits(missing, 0, stop - start)):
            return 0, -1
        content = missing.tobytes().rstrip(b"\0")
        return count, min(start + 8 * (len(content) - 1) + content[-1].bit_length(), stop) - 1

    def _read_missing_bits(self, snapshot: RowSnapshot, start: int, stop: int) -> int:
        return read_bits(snapshot.liveness, start, stop) & ~read_bits(self._presence, start, stop)

    def _compute_missing_bitmap(self, snapshot: RowSnapshot, start: int) -> Bitmap:
        missing = snapshot.liveness[start >> 3 : (snapshot.row_count + 7) >> 3].copy()
        presence = self._presence[start >> 3 :][: len(missing)]
        missing[: len(presence)] &= ~presence
        return missing


def _split_runs(rows: NDArray[np.int64]) -> Iterator[tuple[int, slice]]:
    """Yield the first row and the slice of `rows` for each run of consecutive rows."""
    if len(rows):
        boundaries = np.flatnonzero(rows[1:] != rows[:-1] + 1) + 1
        for start, stop in pairwise([0, *boundaries.tolist(), len(rows)]):
            yield int(rows[start]), slice(start, stop)


def _write_fully(descriptor: int, content: bytes, offset: int) -> None:
    written = 0
    while written < len(content):
        written += os.pwrite(descriptor, content[written:], offset + written)
