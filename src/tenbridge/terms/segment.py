"""The two kinds of part of a shard's term index: built segments, and rows that await a build."""

import mmap
import os
import struct
import threading
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

from tenbridge._native import scan
from tenbridge._native import terms as native
from tenbridge.encoder.folding import get_folding_table
from tenbridge.errors import CorruptionError, UnavailableError
from tenbridge.files import write_atomically
from tenbridge.index.bitmaps import count_set_bits
from tenbridge.index.mapping import guard_mapping
from tenbridge.storage.rows import RowSnapshot

# The number is the format version. Files of another version are deleted and built again.
FILE_SUFFIX = ".terms5"
# Larger builds cost more per row (journal/term-index.md).
MAX_BUILD_BYTES = 2 * 1024 * 1024
# Half the limit of `_native/scored_terms.h`. Only a segment of mostly dead rows reaches it.
MAX_SEGMENT_ROWS = 1 << 23

_HEADER = struct.Struct("=III4xQ")
_CHECKSUM_BYTES = 4


class ChecksummedMapping(mmap.mmap):
    """A segment's file. Native code verifies each block that it reads (`_native/checksummed_mapping.h`)."""

    block_checksums: bytes
    on_damage: Callable[[], object]
    is_damaged = False

    def verify_blocks(self) -> None:
        if scan.compute_block_checksums(memoryview(self)) != self.block_checksums:
            self.report_damage()

    def report_damage(self) -> NoReturn:
        self.is_damaged = True
        self.on_damage()
        raise UnavailableError("a term segment does not match its checksums, and is being built again")


class Segment:
    """The postings of the rows [start, stop), of which `stored_count` were live at the build."""

    __slots__ = ("content", "path", "scored_postings", "start", "stop", "stored_count")

    start: int
    stop: int
    stored_count: int

    def __init__(self, content: memoryview, path: Path | None = None) -> None:
        self.content = content
        self.path = path
        self.start, self.stop, self.stored_count, scored_offset = _HEADER.unpack_from(content)
        self.scored_postings = content[scored_offset:]

    @property
    def is_damaged(self) -> bool:
        return isinstance(self.content.obj, ChecksummedMapping) and self.content.obj.is_damaged

    def verify_blocks(self) -> None:
        if isinstance(self.content.obj, ChecksummedMapping):
            self.content.obj.verify_blocks()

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


def build_segment(parts: Sequence[PendingRows], *, in_background: bool, omits_keys: bool = False) -> Segment:
    """Index the first of consecutive `parts`, and as many more as MAX_BUILD_BYTES allows."""
    rows: list[int] = []
    records: list[bytes] = []
    byte_count = 0
    for part in parts:
        part_rows, part_records = part.read_records()
        rows += part_rows
        records += part_records
        byte_count += sum(map(len, part_records))
        if byte_count >= MAX_BUILD_BYTES or part.stop - parts[0].start >= MAX_SEGMENT_ROWS:
            break
    content = native.build_segment(
        parts[0].start, part.stop, tuple(rows), tuple(records), get_folding_table(), in_background, omits_keys
    )
    return Segment(memoryview(content))


def merge_segments(segments: Sequence[Segment], rows: RowSnapshot) -> Segment:
    """Join consecutive `segments`, which `rows` covers, and drop their dead rows."""
    live_count = count_set_bits(rows.liveness, segments[0].start, segments[-1].stop)
    contents = tuple(segment.content for segment in segments)
    try:
        return Segment(memoryview(native.merge_segments(contents, rows.liveness, live_count)))
    finally:
        for segment in segments:
            segment.verify_blocks()


def save_segment(directory: Path, segment: Segment, on_damage: Callable[[], object]) -> Segment:
    """Return the same segment, mapped from its new file. Any thread that reads it may call `on_damage`."""
    path = directory / f"{segment.start}-{segment.stop}{FILE_SUFFIX}"
    # Joining the two parts would copy up to 256 MiB while holding the GIL.
    write_atomically(path, [segment.content, zlib.crc32(segment.content).to_bytes(_CHECKSUM_BYTES)])
    mapping, _ = _map_file(path, on_damage)
    mapping.block_checksums = scan.compute_block_checksums(segment.content)
    return Segment(memoryview(mapping), path)


def load_segment(path: Path, on_damage: Callable[[], object] = lambda: None) -> Segment:
    if path.suffix != FILE_SUFFIX or path.stat().st_size < _HEADER.size + _CHECKSUM_BYTES:
        raise CorruptionError(f"path={path} is not a term segment")
    mapping, checksum = _map_file(path, on_damage)
    segment = Segment(memoryview(mapping), path)
    mapping.block_checksums = scan.compute_block_checksums(segment.content)
    if zlib.crc32(segment.content) != checksum:
        raise CorruptionError(f"term segment path={path} does not match its checksum")
    return segment


def _map_file(path: Path, on_damage: Callable[[], object]) -> tuple[ChecksummedMapping, int]:
    """Return the content, and the checksum that follows it."""
    with path.open("rb") as file:
        size = file.seek(-_CHECKSUM_BYTES, os.SEEK_END)
        mapping = ChecksummedMapping(file.fileno(), size, access=mmap.ACCESS_READ)
        guard_mapping(mapping)
        mapping.on_damage = on_damage
        return mapping, int.from_bytes(file.read())
