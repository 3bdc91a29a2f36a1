"""The two kinds of part of a shard's term index: built segments, and rows that await a build."""

import contextlib
import math
import mmap
import os
import struct
import threading
import time
import zlib
from bisect import bisect_left
from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan
from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table
from tenbridge.errors import CorruptionError, UnavailableError
from tenbridge.files import open_atomically, write_incrementally
from tenbridge.index.bitmaps import Bitmap, count_set_bits
from tenbridge.index.mapping import guard_mapping, touch_pages, wrap_mapping
from tenbridge.protocol.policy import ShareFilter
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot

# The number is the format version. Files of another version are deleted and built again.
FILE_SUFFIX = ".terms8"
# This format only lacks some keys, so its files are searched until they have been built again.
OUTDATED_FILE_SUFFIX = ".terms6"
# Larger builds cost more per row (journal/term-index.md).
MAX_BUILD_BYTES = 2 * 1024 * 1024
# Half the limit of `_native/scored_terms.h`.
MAX_SEGMENT_ROWS = 1 << 23

# `SegmentFooter` of `terms_source/segments.h`, without the sizes of the key table and the word sequences.
_FOOTER = struct.Struct("=III20xQQ")
_CHECKSUM_BYTES = 4
# As in `_native/checksums.h`.
_BLOCK_BYTES = 256
# The store keeps no sizes, so each read of stored rows is sized by the records of the previous one.
_FIRST_READ_ROWS = 8
_MAX_READ_ROWS = 128
_READ_BYTES = 512 * 1024


class ChecksummedMapping(np.ndarray[Any, np.dtype[np.uint8]]):
    """A segment's file. Native code verifies each block that it reads (`_native/checksummed_mapping.h`)."""

    block_checksums: bytes
    on_damage: Callable[[], object]
    is_damaged = False

    def has_intact_blocks(self, offset: int = 0) -> bool:
        first_block = offset // _BLOCK_BYTES
        checksums = scan.compute_block_checksums(self.data[first_block * _BLOCK_BYTES :], first_block)
        return self.block_checksums.endswith(checksums)

    def report_damage(self) -> NoReturn:
        self.is_damaged = True
        self.on_damage()
        raise UnavailableError("a term segment does not match its checksums, and is being built again")


class Segment:
    """The postings of the rows [start, stop), of which `stored_count` were live at the build."""

    __slots__ = ("content", "path", "scored_postings", "share_matches", "start", "stop", "stored_count")

    start: int
    stop: int
    stored_count: int

    def __init__(self, content: memoryview, path: Path | None = None) -> None:
        self.content = content
        self.path = path
        self.share_matches: dict[ShareFilter, Bitmap] = {}  # See `sharing.py`.
        self.start, self.stop, self.stored_count, scored_offset, _ = _FOOTER.unpack(content[-_FOOTER.size :])
        self.scored_postings = content[scored_offset : -_FOOTER.size]

    @property
    def is_damaged(self) -> bool:
        return isinstance(self.content.obj, ChecksummedMapping) and self.content.obj.is_damaged

    @property
    def is_outdated(self) -> bool:
        return self.path is not None and self.path.suffix == OUTDATED_FILE_SUFFIX

    def verify_blocks(self) -> None:
        if isinstance(self.content.obj, ChecksummedMapping) and not self.content.obj.has_intact_blocks():
            self.content.obj.report_damage()

    def get_segment(self) -> "Segment":
        return self

    def get_scored_postings(self) -> memoryview:
        return self.scored_postings


class PendingRows:
    """`read_records` returns the rows that were live when this was created, and their encoded documents.

    `byte_count` is their size, or an estimate of it.
    """

    __slots__ = (
        "_lock",
        "_scored_lock",
        "_scored_postings",
        "_segment",
        "byte_count",
        "read_records",
        "share_matches",
        "start",
        "stop",
    )

    def __init__(
        self,
        start: int,
        stop: int,
        byte_count: int,
        read_records: Callable[[], tuple[Sequence[int], Sequence[bytes]]],
    ) -> None:
        self.start, self.stop, self.read_records = start, stop, read_records
        self.byte_count = byte_count
        self.share_matches: dict[ShareFilter, Bitmap] = {}
        self._segment: Segment | None = None
        self._lock = threading.Lock()
        self._scored_postings: memoryview | None = None
        self._scored_lock = threading.Lock()

    @property
    def has_scored_postings(self) -> bool:
        return self._scored_postings is not None

    def get_scored_postings(self) -> memoryview:
        """Like `get_segment`, without the keys: for a table of numbers, those take far longer to build."""
        with self._scored_lock:
            if self._scored_postings is None:
                self._scored_postings = build_segment(
                    [self], in_background=False, omits_keys=True
                ).scored_postings
            return self._scored_postings

    def get_segment(self) -> Segment:
        """Build a temporary segment for the first search that needs these rows. Thread-safe."""
        with self._lock:
            if self._segment is None:
                self._segment = build_segment([self], in_background=False)
            return self._segment


class StoredRows(PendingRows):
    """Pending rows that are read from the store. Their size is an estimate until a build has read some."""

    __slots__ = ("_live_rows", "_reader", "measured_bytes_per_row")

    def __init__(
        self, start: int, stop: int, reader: DocumentReader, live_rows: NDArray[np.int64], bytes_per_row: int
    ) -> None:
        super().__init__(start, stop, 0, partial(_read_stored_records, reader, live_rows, math.inf))
        self._reader, self._live_rows = reader, live_rows
        self.measured_bytes_per_row: int | None = None
        self.estimate_size(bytes_per_row)

    def estimate_size(self, bytes_per_row: int) -> None:
        self.byte_count = bytes_per_row * len(self._live_rows)

    def read_first_records(self, max_bytes: int) -> tuple[list[int], list[bytes], int]:
        """Like `read_records`, up to the record that reaches `max_bytes`. Also return the row after them."""
        rows, records = _read_stored_records(self._reader, self._live_rows, max_bytes)
        if rows:
            self.measured_bytes_per_row = sum(map(len, records)) // len(rows)
        return rows, records, self.stop if len(rows) == len(self._live_rows) else rows[-1] + 1

    def create_remainder(self, start: int) -> "StoredRows":
        live_rows = self._live_rows[self._live_rows >= start]
        return StoredRows(start, self.stop, self._reader, live_rows, self.measured_bytes_per_row or 0)


def _read_stored_records(
    reader: DocumentReader, live_rows: NDArray[np.int64], max_bytes: float
) -> tuple[list[int], list[bytes]]:
    rows: list[int] = live_rows.tolist()
    records: list[bytes] = []
    byte_count, read_count = 0, _FIRST_READ_ROWS
    while len(records) < len(rows) and byte_count < max_bytes:
        new_records = reader.read_records(rows[len(records) : len(records) + read_count])
        records += new_records
        byte_count += (new_bytes := sum(map(len, new_records)))
        read_count = min(_READ_BYTES * len(new_records) // new_bytes + 1, _MAX_READ_ROWS)
        time.sleep(0)  # Lets the event loop take the GIL.
    if byte_count > max_bytes:
        del records[bisect_left(list(accumulate(map(len, records))), max_bytes) + 1 :]
    return rows[: len(records)], records


def build_segment(parts: Sequence[PendingRows], *, in_background: bool, omits_keys: bool = False) -> Segment:
    """Index the first of consecutive `parts`, and as many more as MAX_BUILD_BYTES allows.

    A build `in_background` can end within a part of stored rows.
    """
    rows: list[int] = []
    records: list[bytes] = []
    byte_count = 0
    for part in parts:
        part_rows: Sequence[int]
        part_records: Sequence[bytes]
        if in_background and isinstance(part, StoredRows):
            part_rows, part_records, stop = part.read_first_records(MAX_BUILD_BYTES - byte_count)
        else:
            (part_rows, part_records), stop = part.read_records(), part.stop
        rows += part_rows
        records += part_records
        byte_count += sum(map(len, part_records))
        if byte_count >= MAX_BUILD_BYTES or stop - parts[0].start >= MAX_SEGMENT_ROWS:
            break
    content = native.build_segment(
        parts[0].start, stop, tuple(rows), tuple(records), get_folding_table(), in_background, omits_keys
    )
    return Segment(memoryview(content))


def merge_segments(segments: Sequence[Segment], rows: RowSnapshot) -> Segment:
    """Join consecutive `segments`, which `rows` covers, and drop their dead rows."""
    chunks: list[bytes | memoryview] = []
    _write_merged_chunks(segments, rows, chunks.append)
    return Segment(memoryview(b"".join(chunks)))


def save_segments(
    directory: Path, segments: Sequence[Segment], rows: RowSnapshot, on_damage: Callable[[], object]
) -> Segment:
    """Like `merge_segments`, into a new file. Any thread that reads the result may call `on_damage`."""
    path = directory / f"{segments[0].start}-{segments[-1].stop}{FILE_SUFFIX}"
    block_checksums: list[bytes] = []
    size = checksum = 0
    footer = b""

    def write_chunk(chunk: bytes | memoryview) -> None:
        nonlocal size, checksum, footer
        block_checksums.append(scan.compute_block_checksums(memoryview(chunk), size // _BLOCK_BYTES))
        size, checksum = size + len(chunk), zlib.crc32(chunk, checksum)
        footer = (footer + chunk[-_FOOTER.size :])[-_FOOTER.size :]
        write_incrementally(file, chunk)

    with open_atomically(path) as file:
        _write_merged_chunks(segments, rows, write_chunk)
        write_incrementally(file, checksum.to_bytes(_CHECKSUM_BYTES))
    mapping = _map_file(path, size, footer, on_damage)
    mapping.block_checksums = b"".join(block_checksums)
    *_, scored_offset, resident_offset = _FOOTER.unpack(footer)
    if not mapping.has_intact_blocks(resident_offset):
        path.unlink()
        raise CorruptionError(f"term segment path={path} does not hold what was written")
    touch_pages(mapping[scored_offset:])
    return Segment(mapping.data, path)


def load_segment(path: Path, on_damage: Callable[[], object] = lambda: None) -> Segment:
    size = path.stat().st_size - _CHECKSUM_BYTES
    if path.suffix not in (FILE_SUFFIX, OUTDATED_FILE_SUFFIX) or size < _FOOTER.size:
        raise CorruptionError(f"path={path} is not a term segment")
    with path.open("rb") as file:
        file.seek(size - _FOOTER.size)
        footer, checksum = file.read(_FOOTER.size), int.from_bytes(file.read())
    mapping = _map_file(path, size, footer, on_damage)
    mapping.block_checksums = scan.compute_block_checksums(mapping.data, 0)
    if zlib.crc32(mapping.data) != checksum or mapping.data[-_FOOTER.size :] != footer:
        raise CorruptionError(f"term segment path={path} does not match its checksum")
    return Segment(mapping.data, path)


def _write_merged_chunks(
    segments: Sequence[Segment], rows: RowSnapshot, write_chunk: Callable[[bytes | memoryview], object]
) -> None:
    live_count = count_set_bits(rows.liveness, segments[0].start, segments[-1].stop)
    contents = tuple(segment.content for segment in segments)
    try:
        if len(segments) == 1 and live_count == segments[0].stored_count:
            write_chunk(contents[0])
        else:
            native.merge_segments(contents, rows.liveness, live_count, write_chunk)
    finally:
        for segment in segments:
            segment.verify_blocks()


def _map_file(path: Path, size: int, footer: bytes, on_damage: Callable[[], object]) -> ChecksummedMapping:
    """Map `size` bytes. The resident part is a copy, which the caller must verify once."""
    *_, scored_offset, resident_offset = _FOOTER.unpack(footer)
    if not scored_offset <= resident_offset < size:
        raise CorruptionError(f"term segment path={path} has resident_offset={resident_offset}")
    resident_offset -= resident_offset % mmap.PAGESIZE
    with path.open("rb") as file:
        pages = mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ)
        guard_mapping(pages, resident_offset)
        native.read_resident_part(pages, file.fileno(), resident_offset)
        with contextlib.suppress(AttributeError, OSError):
            os.posix_fadvise(file.fileno(), resident_offset, 0, os.POSIX_FADV_DONTNEED)
            pages.madvise(mmap.MADV_HUGEPAGE, scored_offset - scored_offset % mmap.PAGESIZE)
    mapping = wrap_mapping(pages).view(ChecksummedMapping)
    mapping.on_damage = on_damage
    return mapping
