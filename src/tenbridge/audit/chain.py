"""The files of an audit log: blocks, each with a SHA-256 digest that covers the previous block's digest.

A file is named after the sequence number of its first block.
"""

import contextlib
import hashlib
import logging
import os
import re
import struct
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from tenbridge._native import appending
from tenbridge.errors import CorruptionError
from tenbridge.files import select_sync_function, sync_path, write_atomically

logger = logging.getLogger(__name__)

# Sequence number, write time, payload size and previous digest. The payload and the digest follow.
_HEADER = struct.Struct("<QdI32s")
_DIGEST_BYTES = 32
GENESIS_DIGEST = bytes(_DIGEST_BYTES)
# Beside a file: the bytes of its interrupted write, and an empty marker that says that it is archived.
TRUNCATED_SUFFIX = ".truncated"
ARCHIVED_SUFFIX = ".archived"
# Beside a file: the digest of each block, added once the block is durable. It is not fsynced, so it may
# lack entries, but it never lists an interrupted write or a part of a payload.
DIGESTS_SUFFIX = ".digests"
# Within a log's directory. Each of its subdirectories is a final log, recovered from another process's.
RECOVERED_DIRECTORY = "recovered"
# Only a final file can be archived, so a log with few records also starts new files.
MAX_FILE_AGE_S = 86_400.0
# The start of a payload: the MessagePack headers of the list and its first record, then that record's time.
_FIRST_RECORD_TIME = struct.Struct(">8xd")
# The high bytes of a header's sequence number and write time, from `_HEADER_PATTERN_OFFSET` on.
_HEADER_PATTERN = re.compile(rb"\0(?=\0\0.{7}\x41)", re.DOTALL)
_HEADER_PATTERN_OFFSET = 5
_SECTOR_BYTES = 512

# Takes a block's sequence number, its write time and the time of its first record.
BlockSelector = Callable[[int, float, float], bool]


class TruncatedBlockError(CorruptionError):
    """The file ends inside the block at `fields["offset"]`: a write is in progress or was interrupted.

    With `fields["is_zero_filled"]`, no write is in progress, and the cause may also be damage.
    """


@dataclass(frozen=True, slots=True)
class Block:
    """`payload` is empty if the block was not selected, and so was neither read nor verified."""

    sequence: int
    offset: int
    previous_digest: bytes
    payload: bytes
    digest: bytes

    @property
    def end_offset(self) -> int:
        return self.offset + _HEADER.size + len(self.payload) + _DIGEST_BYTES


@dataclass(frozen=True, slots=True)
class WrittenBlock:
    """`content` is durable at `offset` of `path`."""

    path: Path
    file_id: str
    offset: int
    content: bytes

    @property
    def end_offset(self) -> int:
        return self.offset + len(self.content)


def list_recovered_logs(directory: Path) -> list[Path]:
    return sorted((directory / RECOVERED_DIRECTORY).glob("*/"))


def format_file_id(path: Path, first_digest: bytes) -> str:
    return f"{path.stem}-{first_digest[:8].hex()}"


def read_file_id(path: Path) -> str | None:
    """Return None for a file that is missing, or has no complete block."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        payload_bytes = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size, b"\0"))[2]
        if (
            len(digest := os.pread(file.fileno(), _DIGEST_BYTES, _HEADER.size + payload_bytes))
            == _DIGEST_BYTES
        ):
            return format_file_id(path, digest)
    return None


def list_files(directory: Path) -> list[Path]:
    return sorted(directory.glob("[0-9]" * 16 + ".audit"))


def list_missing_files(directory: Path) -> list[Path]:
    """Return the files that had durable blocks, except the archived ones before the newest existing file."""
    digests_paths = sorted(directory.glob("[0-9]" * 16 + DIGESTS_SUFFIX))
    # A new file is created before its first digest is written, so the size is read first.
    paths = [each.with_suffix(".audit") for each in digests_paths if count_digests(each)]
    missing_paths = [path for path in paths if not path.exists()]
    newest_path = max(list_files(directory), default=directory)
    # Retention removes the marker last, so the digests are checked again after it.
    return [
        path
        for path in missing_paths
        if path > newest_path or (not path.with_suffix(ARCHIVED_SUFFIX).exists() and count_digests(path))
    ]


def read_first_write_time(path: Path) -> float:
    """Return 0 for a file without a complete block."""
    with path.open("rb") as file:
        _, write_time, payload_bytes, _ = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size, b"\0"))
        is_complete = os.fstat(file.fileno()).st_size >= _HEADER.size + payload_bytes + _DIGEST_BYTES
    return float(write_time) if is_complete else 0.0


def read_listed_blocks(
    path: Path, is_selected: BlockSelector | None, first_block: Block | None
) -> Iterator[Block | CorruptionError]:
    """`read_blocks`, followed by an error if the file ends before its list of durable blocks does."""
    # A concurrent writer extends the file before the list, so the list is measured first.
    digest_count, block_count = count_digests(path), 0
    for block in read_blocks(path, is_selected, first_block):
        if isinstance(block, Block):
            block_count = block.sequence + 1 - int(path.stem)
        yield block
    if block_count < digest_count and block_count < len(_read_durable_digests(path)):
        yield CorruptionError(f"{path}: the blocks from block={int(path.stem) + block_count} on are missing")


def read_blocks(
    path: Path, is_selected: BlockSelector | None = None, first_block: Block | None = None
) -> Iterator[Block | CorruptionError]:
    """Yield the blocks of one file, with an error in place of each part that cannot be read.

    Reading starts at `first_block`, the result of an earlier call, if this file holds it.
    """
    # The name of a copy continues after the number.
    expected_sequence = int(path.stem.partition("-")[0])
    with path.open("rb") as file:
        file_bytes = os.fstat(file.fileno()).st_size
        if first_block is not None:
            header = os.pread(file.fileno(), _HEADER.size, first_block.offset)
            sequence, _, _, previous_digest = _HEADER.unpack(header.ljust(_HEADER.size, b"\0"))
            if (sequence, previous_digest) == (first_block.sequence, first_block.previous_digest):
                expected_sequence = sequence
                file.seek(first_block.offset)
        while (offset := file.tell()) < file_bytes:
            prefix_bytes = _HEADER.size + _FIRST_RECORD_TIME.size
            prefix = file.read(prefix_bytes).ljust(prefix_bytes, b"\0")
            sequence, write_time, payload_bytes, previous_digest = _HEADER.unpack_from(prefix)
            (record_time,) = _FIRST_RECORD_TIME.unpack_from(prefix, _HEADER.size)
            is_complete = offset + _HEADER.size + payload_bytes + _DIGEST_BYTES <= file_bytes
            is_plausible = sequence == expected_sequence and payload_bytes > 0
            if is_complete:
                is_skipped = (
                    is_plausible and is_selected and not is_selected(sequence, write_time, record_time)
                )
                file.seek(offset + _HEADER.size + (payload_bytes if is_skipped else 0))
                payload, digest = b"" if is_skipped else file.read(payload_bytes), file.read(_DIGEST_BYTES)
                if is_skipped or hashlib.sha256(prefix[: _HEADER.size] + payload).digest() == digest:
                    expected_sequence = sequence + 1
                    yield Block(sequence, offset, previous_digest, payload, digest)
                    continue
            tail = os.pread(file.fileno(), file_bytes - offset, offset)
            declared_offset = _HEADER.size + payload_bytes + _DIGEST_BYTES
            next_offset = _find_next_block(tail, declared_offset, set(_read_durable_digests(path)))
            if next_offset is None and _is_interrupted_write(tail):
                detail = f"{path} ends in {len(tail)} unreadable bytes at offset={offset}"
                yield TruncatedBlockError(detail, offset=offset, is_zero_filled=is_complete)
                return
            yield CorruptionError(f"{path}: the block at offset={offset} does not match its digest")
            if next_offset is None:
                return
            file.seek(offset + next_offset)


def find_interrupted_offset(path: Path) -> int | None:
    """Return the offset from which a writer that starts would detach the file's end."""
    sequence = int(path.stem)
    for block in read_blocks(path):
        if isinstance(block, TruncatedBlockError) and sequence >= int(path.stem) + len(
            _read_durable_digests(path)
        ):
            return int(block.fields["offset"])
        sequence = block.sequence + 1 if isinstance(block, Block) else sequence + 1
    return None


def count_digests(path: Path) -> int:
    try:
        return path.with_suffix(DIGESTS_SUFFIX).stat().st_size // _DIGEST_BYTES
    except FileNotFoundError:
        return 0


def _read_durable_digests(path: Path) -> list[bytes]:
    """Return the digests by block index, up to the last known one. An unknown digest is zeros."""
    try:
        content = path.with_suffix(DIGESTS_SUFFIX).read_bytes()
    except FileNotFoundError:
        return []
    offsets = range(0, len(content.rstrip(b"\0")), _DIGEST_BYTES)
    return [content[offset : offset + _DIGEST_BYTES] for offset in offsets]


def _find_next_block(tail: bytes, declared_offset: int, durable_digests: set[bytes]) -> int | None:
    """Return the offset at which reading continues after the invalid block that starts `tail`.

    A payload holds other members' bytes, which may imitate a block. So any offset other than
    `declared_offset` must start a block of `durable_digests`, or a run of valid blocks that ends exactly at
    the end of `tail`.
    """
    if _measure_valid_block(tail, declared_offset):
        return declared_offset
    end = 0
    while match := _HEADER_PATTERN.search(tail, end + 1 + _HEADER_PATTERN_OFFSET):
        start = end = match.start() - _HEADER_PATTERN_OFFSET
        while block_bytes := _measure_valid_block(tail, end):
            end += block_bytes
            if tail[end - _DIGEST_BYTES : end] in durable_digests:
                return start
        if end == len(tail):
            return start
    return None


def _measure_valid_block(content: bytes, offset: int) -> int:
    """Return the size of the block at `offset`, or 0 unless it matches its digest."""
    if offset + _HEADER.size > len(content):
        return 0
    payload_bytes: int = _HEADER.unpack_from(content, offset)[2]
    digest_offset = offset + _HEADER.size + payload_bytes
    digest = content[digest_offset : digest_offset + _DIGEST_BYTES]
    if not digest or hashlib.sha256(memoryview(content)[offset:digest_offset]).digest() != digest:
        return 0
    return _HEADER.size + payload_bytes + _DIGEST_BYTES


def _is_interrupted_write(tail: bytes) -> bool:
    """`tail` runs from an invalid block to the end of its file."""
    for match in _HEADER_PATTERN.finditer(tail, _HEADER.size + _DIGEST_BYTES):
        # The header of a later block ends with the digest that precedes it.
        start = match.start() - _HEADER_PATTERN_OFFSET
        if tail[start : start + _HEADER.size].endswith(tail[start - _DIGEST_BYTES : start]):
            return False
    sequence, write_time, payload_bytes, previous_digest = _HEADER.unpack_from(
        tail.ljust(_HEADER.size, b"\0")
    )
    payload, digest = tail[_HEADER.size : -_DIGEST_BYTES], tail[-_DIGEST_BYTES:]
    if len(tail) < _HEADER.size + payload_bytes + _DIGEST_BYTES:
        # The block is complete if only its size field is wrong.
        header = _HEADER.pack(sequence, write_time, len(payload), previous_digest)
        return hashlib.sha256(header + payload).digest() != digest
    if any(previous_digest) and write_time and len(payload) > payload_bytes:
        # The header is intact, and a later write starts only once this block is durable.
        return False
    # A file system may persist a file's size before its data, which then reads as zeros.
    return not write_time or not any(digest) or bytes(_SECTOR_BYTES) in payload


class _OpenFile:
    """The file that receives new blocks, and its list of digests."""

    def __init__(self, path: Path) -> None:
        self.path, self.name = path, os.fsencode(path)
        self._first_sequence = int(path.stem)
        self._descriptor, self._digests_descriptor = self._open_path(path), None
        self.inode = os.fstat(self._descriptor).st_ino
        with contextlib.suppress(OSError):
            self._digests_descriptor = self._open_path(path.with_suffix(DIGESTS_SUFFIX))

    def _open_path(self, path: Path) -> int:
        descriptor = os.open(path, os.O_WRONLY)
        # At the interpreter's exit, an `AppendThread` may still use the descriptor.
        weakref.finalize(self, os.close, descriptor).atexit = False
        return descriptor

    def write_block(self, content: bytes, offset: int, sequence: int) -> None:
        written_bytes = 0
        while written_bytes < len(content):
            written_bytes += os.pwrite(self._descriptor, content[written_bytes:], offset + written_bytes)
        os.fdatasync(self._descriptor)
        if self._digests_descriptor is not None:
            with contextlib.suppress(OSError):
                os.pwrite(self._digests_descriptor, content[-_DIGEST_BYTES:], self._locate_digest(sequence))

    def start_block(self, content: bytes, offset: int, sequence: int, thread: appending.AppendThread) -> None:
        """`write_block` in `thread`. A replaced `os.fdatasync`, which injects disk faults, is honoured."""
        thread.start_append(
            self,
            self.name,
            self.inode,
            self._descriptor,
            offset,
            content,
            -1 if self._digests_descriptor is None else self._digests_descriptor,
            self._locate_digest(sequence),
            content[-_DIGEST_BYTES:],
            select_sync_function(),
        )

    def _locate_digest(self, sequence: int) -> int:
        return (sequence - self._first_sequence) * _DIGEST_BYTES


class ChainWriter:
    """Not thread-safe. It never changes a complete block, nor repairs a corrupt one."""

    def __init__(self, directory: Path, max_file_bytes: int) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._max_file_bytes = max_file_bytes
        self._next_sequence = 0
        self._digest = GENESIS_DIGEST
        self._file: _OpenFile | None = None
        self._file_id = ""
        self._file_bytes = 0
        self._file_time = 0.0
        self._is_recovered = False
        self._interrupted_offsets: dict[Path, int] = {}

    @property
    def next_sequence(self) -> int | None:
        """None until the first call of `append_block` has read the existing files."""
        return self._next_sequence if self._is_recovered else None

    def append_block(self, payload: bytes, write_time: float) -> WrittenBlock:
        """Return once the block is durable. After an OSError, the next call overwrites what was written."""
        file = self._select_file(write_time)
        block = self._frame_block(file, payload, write_time)
        file.write_block(block.content, block.offset, self._next_sequence)
        self.commit_block(block)
        return block

    def start_block(
        self, payload: bytes, write_time: float, thread: appending.AppendThread
    ) -> WrittenBlock | None:
        """Start the write without blocking, or return None if it needs a new file, and so `append_block`.

        Call `commit_block` once the write has succeeded.
        """
        if self._file is None or self._is_rotation_due(write_time):
            return None
        block = self._frame_block(self._file, payload, write_time)
        self._file.start_block(block.content, block.offset, self._next_sequence, thread)
        return block

    def commit_block(self, block: WrittenBlock) -> None:
        self._file_bytes = block.end_offset
        self._next_sequence += 1
        self._digest = block.content[-_DIGEST_BYTES:]

    def _frame_block(self, file: _OpenFile, payload: bytes, write_time: float) -> WrittenBlock:
        content = _HEADER.pack(self._next_sequence, write_time, len(payload), self._digest) + payload
        digest = hashlib.sha256(content).digest()
        if not self._file_bytes:
            self._file_id = format_file_id(file.path, digest)
        return WrittenBlock(file.path, self._file_id, self._file_bytes, content + digest)

    def _select_file(self, write_time: float) -> _OpenFile:
        """The open file is checked before each block, because it may have been removed, cut or replaced."""
        try:
            status = None if self._file is None else os.stat(self._file.name)
        except (FileNotFoundError, NotADirectoryError):
            status = None
        if self._file is None or status is None:
            # Once a later file exists, only an empty file distinguishes this loss from retention.
            for path in list_missing_files(self._directory):
                path.touch(mode=0o600)
        elif not self._needs_rotation(status.st_size, write_time):
            if status.st_ino != self._file.inode:
                self._file = _OpenFile(self._file.path)
            return self._file
        if not self._is_recovered:
            self._recover_chain()
        for path, offset in list(self._interrupted_offsets.items()):
            _detach_tail(path, offset)
            del self._interrupted_offsets[path]
        self._file, self._file_bytes, self._file_time = _OpenFile(self._create_file()), 0, write_time
        return self._file

    def _needs_rotation(self, file_bytes: int, write_time: float) -> bool:
        """A file that ends in a failed write is not final until that is overwritten."""
        if file_bytes < self._file_bytes:
            # A write at the former end would fill the lost part with zeros.
            return True
        return self._is_rotation_due(write_time) and file_bytes == self._file_bytes

    def _is_rotation_due(self, write_time: float) -> bool:
        return self._file_bytes >= self._max_file_bytes or write_time - self._file_time >= MAX_FILE_AGE_S

    def _recover_chain(self) -> None:
        self._next_sequence = 0
        for path in reversed(list_files(self._directory)):
            self._recover_file(path)
            if self._next_sequence:
                break
        self._is_recovered = True

    def _recover_file(self, path: Path) -> None:
        durable_digests = _read_durable_digests(path)
        durable_end_sequence = int(path.stem) + len(durable_digests)
        last_block = None
        for block in read_blocks(path):
            if isinstance(block, Block):
                self._next_sequence, self._digest, last_block = block.sequence + 1, block.digest, block
                continue
            sequence = max(self._next_sequence, int(path.stem))
            if isinstance(block, TruncatedBlockError) and sequence >= durable_end_sequence:
                self._interrupted_offsets[path] = block.fields["offset"]
            else:
                self._next_sequence = sequence + 1
            logger.warning("continuing the audit log in a new file: %s", block)
        if last_block is not None and last_block.sequence >= durable_end_sequence:
            _rewrite_block(path, last_block)
        # A crash may have come between the last block's write and its fsync.
        sync_path(path)
        if durable_digests and self._next_sequence < durable_end_sequence:
            self._next_sequence, self._digest = durable_end_sequence, durable_digests[-1]

    def _create_file(self) -> Path:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        path = self._directory / f"{self._next_sequence:016}.audit"
        path.with_suffix(ARCHIVED_SUFFIX).unlink(missing_ok=True)
        path.with_suffix(DIGESTS_SUFFIX).unlink(missing_ok=True)
        path.with_suffix(DIGESTS_SUFFIX).touch(mode=0o600)
        path.touch(mode=0o600)
        sync_path(self._directory)
        logger.info("audit file=%s continues from digest=%s", path.name, self._digest.hex())
        return path


def _rewrite_block(path: Path, block: Block) -> None:
    """After a failed fsync, Linux marks the unwritten pages as clean, so another fsync would skip them."""
    with path.open("r+b") as file:
        file.seek(block.offset)
        content = file.read(_HEADER.size + len(block.payload) + _DIGEST_BYTES)
        file.seek(block.offset)
        file.write(content)


def _detach_tail(path: Path, offset: int) -> None:
    """The copy is durable before the original is removed."""
    if not path.exists():
        return
    tail_path = path.with_suffix(TRUNCATED_SUFFIX)
    with path.open("r+b") as file:
        file.seek(offset)
        write_atomically(tail_path, (tail_path.read_bytes() if tail_path.exists() else b"") + file.read())
        file.truncate(offset)
        os.fsync(file.fileno())
