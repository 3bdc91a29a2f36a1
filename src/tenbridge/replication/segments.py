"""The log on disk: append-only segment files of checksummed records. Its methods block, with one exception.

Every entry record names its predecessor's term. On replay a record replaces everything after its
predecessor, or the whole log if that is absent. So conflicts, snapshots and damaged regions need no
record type of their own, and no segment is ever modified in place.

A torn write and a damaged tail look alike. A separate file therefore holds the last position that was
fsynced, and a log that ends before it has lost entries. That file is written after the fsync, so it is
never ahead of an intact log. A shard's only replica fsyncs it too. Any other may find it some seconds behind
after a power loss, and then recovers like an old disk.
"""

import errno
import io
import logging
import os
import struct
import zlib
from array import array
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

from tenbridge.errors import CorruptionError
from tenbridge.files import list_matching_paths, read_state_bytes, remove_temporary_files, sync_path
from tenbridge.replication.appender import LogAppend
from tenbridge.replication.log import LOST_POSITION, LogWrite, StoredLog
from tenbridge.replication.messages import Entry, Position
from tenbridge.replication.settings import ENTRY_OVERHEAD_BYTES

logger = logging.getLogger(__name__)

_CHECKSUM = struct.Struct("<I")
_HEADER = struct.Struct("<IQQQ")  # payload size, index, term, previous term
# A record with this index holds the replica's current term. Every segment begins with one, whose
# payload is the log's base index as a big-endian integer. An empty payload reads as 0.
_TERM_RECORD_INDEX = 0
# A location is the segment number, shifted by this, plus the record's offset.
_OFFSET_BITS = 36
# Checksums and copies of this size take the event loop less time than a hand-off to a Python thread.
MAX_APPEND_BYTES = 64 * 1024


class _Record(NamedTuple):
    log_index: int
    term: int
    previous_term: int = 0
    payload: bytes = b""

    def encode(self) -> bytes:
        header = _HEADER.pack(len(self.payload), self.log_index, self.term, self.previous_term)
        return _CHECKSUM.pack(zlib.crc32(self.payload, zlib.crc32(header))) + header + self.payload


def _read_record(file: BinaryIO, file_size: int) -> _Record | None:
    """Return the next record, or None if it is absent, incomplete or corrupt."""
    prefix = file.read(_CHECKSUM.size + _HEADER.size)
    if len(prefix) < _CHECKSUM.size + _HEADER.size:
        return None
    header = prefix[_CHECKSUM.size :]
    payload_size, index, term, previous_term = _HEADER.unpack(header)
    if payload_size > file_size:
        return None
    payload = file.read(payload_size)
    if zlib.crc32(payload, zlib.crc32(header)) != _CHECKSUM.unpack_from(prefix)[0]:
        return None
    return _Record(index, term, previous_term, payload)


def _create_records(write: LogWrite) -> Iterator[_Record]:
    previous_term, previous_index = write.previous
    for index, entry in enumerate(write.entries, previous_index + 1):
        yield _Record(index, entry.term, previous_term, entry.payload)
        previous_term = entry.term


def _get_last_position(write: LogWrite) -> Position:
    term = write.entries[-1].term if write.entries else write.previous.term
    return Position(term, write.previous.log_index + len(write.entries))


class SegmentedLog:
    """Use from one thread at a time, starting with `load`. After an exception, only `close` is allowed."""

    def __init__(self, directory: Path, segment_bytes: int, *, is_only_copy: bool = False) -> None:
        self._is_only_copy = is_only_copy
        self._directory = directory
        self._segment_bytes = segment_bytes
        self._term = 0
        self._base_index = 0
        self._locations = array("Q")
        self._segment_numbers: list[int] = []
        self._file: BinaryIO | None = None
        self._file_size = 0
        self._synced_position_file: int | None = None
        self._synced_position = Position(0, 0)
        self._synced_position_path = directory.with_suffix(".synced")

    def _get_path(self, segment_number: int) -> Path:
        return self._directory / f"{segment_number:010d}.log"

    def _list_segment_numbers(self) -> list[int]:
        return sorted(int(path.stem) for path in list_matching_paths(self._directory, r"\d{10}\.log"))

    def scan_payloads(self) -> Iterator[bytes]:
        """Yield the entries' non-empty payloads, also replaced ones. Another process may be using the log."""
        for segment_number in self._list_segment_numbers() if self._directory.is_dir() else ():
            with suppress(FileNotFoundError):
                for _, record in self._scan_segment(segment_number):
                    if record.log_index != _TERM_RECORD_INDEX and record.payload:
                        yield record.payload

    def load(self, *, skips_read_errors: bool = False) -> StoredLog:
        """Replay the segments, ignoring the rest of each after its first invalid record.

        With `skips_read_errors`, a record whose read fails with EIO is invalid too. That error may be
        transient, so only a log with other replicas may skip it.
        """
        self._directory.mkdir(parents=True, exist_ok=True)
        remove_temporary_files(self._directory)
        self._segment_numbers = self._list_segment_numbers()
        stored = StoredLog()
        for segment_number in self._segment_numbers:
            for location, record in self._scan_segment(segment_number, skips_read_errors):
                stored.term = max(stored.term, record.term)
                if record.log_index == _TERM_RECORD_INDEX:
                    stored.compacted_index = max(stored.compacted_index, int.from_bytes(record.payload))
                else:
                    stored.discard_after(Position(record.previous_term, record.log_index - 1))
                    del self._locations[len(stored.entries) :]
                    stored.append(record.term, record.payload)
                    self._locations.append(location)
        for directory in (self._directory, self._directory.parent, self._directory.parent.parent):
            sync_path(directory)
        self._term = stored.term
        self._base_index = stored.base.log_index
        stored.synced_position = self._synced_position = self._read_synced_position()
        return stored

    def mark_entries_lost(self) -> None:
        """The mark stays until a write without `has_lost_entries`."""
        self._write_synced_position(LOST_POSITION)

    def _read_synced_position(self) -> Position:
        if self._synced_position_path.exists():
            content = io.BytesIO(read_state_bytes(self._synced_position_path))
            if (record := _read_record(content, 0)) is not None:
                return Position(record.term, record.log_index)
        return Position(0, 0)

    def _write_synced_position(self, position: Position) -> None:
        if position == self._synced_position:
            return
        if self._synced_position_file is None:
            self._synced_position_file = os.open(self._synced_position_path, os.O_WRONLY | os.O_CREAT, 0o600)
        os.pwrite(self._synced_position_file, _Record(position.log_index, position.term).encode(), 0)
        if self._is_only_copy or LOST_POSITION in (position, self._synced_position):
            os.fdatasync(self._synced_position_file)
        if position == LOST_POSITION or self._synced_position == (0, 0):
            sync_path(self._directory.parent)
        self._synced_position = position

    def _scan_segment(
        self, segment_number: int, skips_read_errors: bool = False
    ) -> Iterator[tuple[int, _Record]]:
        path = self._get_path(segment_number)
        # After a process crash the content may be in the page cache only.
        sync_path(path)
        file_size = path.stat().st_size
        offset = 0
        with path.open("rb") as file:
            # After a failed fsync Linux keeps serving pages that never reached the disk.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            try:
                while (record := _read_record(file, file_size)) is not None:
                    yield segment_number << _OFFSET_BITS | offset, record
                    offset = file.tell()
            except OSError as error:
                if not skips_read_errors or error.errno != errno.EIO:
                    raise OSError(error.errno, error.strerror, str(path)) from error
        if offset < file_size:
            logger.warning("log segment %s is invalid from offset=%d of %d bytes", path, offset, file_size)

    def write(self, write: LogWrite) -> None:
        """Make `write` durable, with one fsync unless it starts a segment."""
        if write.has_lost_entries:
            self.mark_entries_lost()
        records = []
        if write.term != self._term:
            self._term = write.term
            records.append(_Record(_TERM_RECORD_INDEX, write.term))
        previous_index = write.previous.log_index
        if not self._base_index <= previous_index <= self._base_index + len(self._locations):
            self._base_index = previous_index
        del self._locations[previous_index - self._base_index :]
        records += _create_records(write)
        if self._file is None or self._file_size >= self._segment_bytes:
            self._locations.extend(self._start_segment(records))
        else:
            self._locations.extend(self._write_records(self._file, self._segment_numbers[-1], records))
        if not write.has_lost_entries:
            self._write_synced_position(_get_last_position(write))

    def prepare_append(self, write: LogWrite) -> LogAppend | None:
        """Return the I/O that equals `write(write)`, without blocking, or None if that needs more steps.

        The caller must complete the I/O before any other call.
        """
        if (
            self._file is None
            or self._synced_position_file is None
            or self._is_only_copy
            or write.has_lost_entries
            or self._synced_position in (LOST_POSITION, (0, 0))
            or write.term != self._term
            or write.previous.log_index != self._base_index + len(self._locations)
            or self._file_size >= self._segment_bytes
            or sum([len(entry.payload) + ENTRY_OVERHEAD_BYTES for entry in write.entries]) > MAX_APPEND_BYTES
        ):
            return None
        offset, contents = self._file_size, [record.encode() for record in _create_records(write)]
        for content in contents:
            self._locations.append(self._segment_numbers[-1] << _OFFSET_BITS | self._file_size)
            self._file_size += len(content)
        self._synced_position = position = _get_last_position(write)
        position_record = _Record(position.log_index, position.term).encode()
        return LogAppend(
            self._file.fileno(), offset, b"".join(contents), self._synced_position_file, position_record
        )

    def _start_segment(self, records: Iterable[_Record]) -> list[int]:
        """Atomically add a segment with the current term and `records`; return the entries' locations."""
        self.close()
        segment_number = max(self._segment_numbers, default=0) + 1
        path = self._get_path(segment_number)
        temporary_path = path.with_suffix(".tmp")
        self._file = os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb")
        self._file_size = self._file.write(
            _Record(_TERM_RECORD_INDEX, self._term, 0, self._base_index.to_bytes(8)).encode()
        )
        locations = self._write_records(self._file, segment_number, records)
        temporary_path.rename(path)
        sync_path(self._directory)
        self._segment_numbers.append(segment_number)
        return locations

    def _write_records(self, file: BinaryIO, segment_number: int, records: Iterable[_Record]) -> list[int]:
        locations = []
        # A `LogAppend` does not move the file's position.
        file.seek(self._file_size)
        for record in records:
            if record.log_index != _TERM_RECORD_INDEX:
                locations.append(segment_number << _OFFSET_BITS | self._file_size)
            self._file_size += file.write(record.encode())
        file.flush()
        os.fdatasync(file.fileno())
        return locations

    def read_entries(self, first_index: int, max_bytes: int) -> list[Entry]:
        """Return entries from `first_index` until they total `max_bytes` or the log ends."""
        entries = []
        for record in self._read_records(first_index):
            entries.append(Entry(record.term, record.payload))
            max_bytes -= len(record.payload) + ENTRY_OVERHEAD_BYTES
            if max_bytes <= 0:
                break
        return entries

    def _read_records(self, first_index: int) -> Iterator[_Record]:
        position = first_index - self._base_index - 1
        while 0 <= position < len(self._locations):
            segment_number = self._locations[position] >> _OFFSET_BITS
            path = self._get_path(segment_number)
            file_size = path.stat().st_size
            with path.open("rb") as file:
                while (
                    position < len(self._locations)
                    and self._locations[position] >> _OFFSET_BITS == segment_number
                ):
                    file.seek(self._locations[position] - (segment_number << _OFFSET_BITS))
                    position += 1
                    record = _read_record(file, file_size)
                    if record is None or record.log_index != self._base_index + position:
                        raise CorruptionError(
                            f"entry index={self._base_index + position} in {path} is corrupt"
                        )
                    yield record

    def compact(self, index: int, erase: bool) -> None:
        """Delete the segments that hold no entry after `index`.

        With `erase`, later entries are first copied to a new segment, so that no earlier one remains.
        """
        del self._locations[: max(index - self._base_index, 0)]
        self._base_index = max(index, self._base_index)
        if erase or not self._locations:
            self._locations = array("Q", self._start_segment(self._read_records(self._base_index + 1)))
        first_needed = self._locations[0] >> _OFFSET_BITS if self._locations else self._segment_numbers[-1]
        while self._segment_numbers[0] < first_needed:
            self._get_path(self._segment_numbers.pop(0)).unlink()
        sync_path(self._directory)

    def discard_entries(self, base_index: int) -> None:
        """Delete all entries; the state machine durably holds everything up to `base_index`."""
        del self._locations[:]
        self._base_index = base_index
        self.compact(base_index, erase=True)

    def close(self) -> None:
        descriptor, self._synced_position_file = self._synced_position_file, None
        if descriptor is not None:
            os.close(descriptor)
        file, self._file = self._file, None
        if file is not None:
            file.close()
