"""The files of an audit log: blocks, each with a SHA-256 digest that covers the previous block's digest.

A file is named after the sequence number of its first block.
"""

import hashlib
import logging
import os
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from tenbridge.errors import CorruptionError
from tenbridge.files import sync_path

logger = logging.getLogger(__name__)

# Sequence number, write time, payload size and previous digest. The payload and the digest follow.
_HEADER = struct.Struct("<QdI32s")
_DIGEST_BYTES = 32
GENESIS_DIGEST = bytes(_DIGEST_BYTES)
# Beside a file: the bytes of its interrupted write, and an empty marker that says that it is archived.
TRUNCATED_SUFFIX = ".truncated"
ARCHIVED_SUFFIX = ".archived"
# Only a final file can be archived, so a log with few records also starts new files.
MAX_FILE_AGE_S = 86_400.0


class TruncatedBlockError(CorruptionError):
    """The file ends inside the block at `fields["offset"]`: a write is in progress or was interrupted."""


@dataclass(frozen=True, slots=True)
class Block:
    """No record in `payload` is newer than `write_time`."""

    sequence: int
    write_time: float
    previous_digest: bytes
    payload: bytes
    digest: bytes


def list_files(directory: Path) -> list[Path]:
    return sorted(directory.glob("[0-9]" * 16 + ".audit"))


def read_first_write_time(path: Path) -> float:
    """Return 0 for a file without a complete block."""
    with path.open("rb") as file:
        _, write_time, payload_bytes, _ = _HEADER.unpack(file.read(_HEADER.size).ljust(_HEADER.size, b"\0"))
        is_complete = os.fstat(file.fileno()).st_size >= _HEADER.size + payload_bytes + _DIGEST_BYTES
    return float(write_time) if is_complete else 0.0


def read_blocks(path: Path, first_sequence: int = 0, since: float = 0.0) -> Iterator[Block]:
    """Yield the verified blocks of one file, skipping those before `first_sequence` or `since` unread."""
    with path.open("rb") as file:
        file_bytes = os.fstat(file.fileno()).st_size
        while (offset := file.tell()) < file_bytes:
            header = file.read(_HEADER.size).ljust(_HEADER.size, b"\0")
            sequence, write_time, payload_bytes, previous_digest = _HEADER.unpack(header)
            end_offset = offset + _HEADER.size + payload_bytes + _DIGEST_BYTES
            if end_offset > file_bytes:
                raise TruncatedBlockError(f"{path} ends inside the block at offset={offset}", offset=offset)
            if sequence < first_sequence or write_time < since:
                file.seek(end_offset)
                continue
            payload, digest = file.read(payload_bytes), file.read(_DIGEST_BYTES)
            if hashlib.sha256(header + payload).digest() != digest:
                raise CorruptionError(f"{path}: the block at offset={offset} does not match its digest")
            yield Block(sequence, write_time, previous_digest, payload, digest)


class ChainWriter:
    """Blocking and not thread-safe. It never changes a complete block, nor repairs a corrupt one."""

    def __init__(self, directory: Path, max_file_bytes: int) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._max_file_bytes = max_file_bytes
        self._next_sequence = 0
        self._digest = GENESIS_DIGEST
        self._path: Path | None = None
        self._file_bytes = 0
        self._file_time = 0.0
        for path in reversed(list_files(directory)):
            self._recover_file(path)
            if self._next_sequence:
                break

    def append_block(self, payload: bytes, write_time: float) -> None:
        """Return once the block is durable. After an OSError, the next call overwrites what was written."""
        if self._path is None or self._needs_rotation(self._path, write_time):
            self._path, self._file_bytes, self._file_time = self._create_file(), 0, write_time
        content = _HEADER.pack(self._next_sequence, write_time, len(payload), self._digest) + payload
        digest = hashlib.sha256(content).digest()
        with self._path.open("r+b") as file:
            file.seek(self._file_bytes)
            file.write(content + digest)
            file.flush()
            os.fdatasync(file.fileno())
        self._file_bytes += len(content) + _DIGEST_BYTES
        self._next_sequence += 1
        self._digest = digest

    def _needs_rotation(self, path: Path, write_time: float) -> bool:
        """A file that ends in a failed write is not final until that is overwritten."""
        is_due = self._file_bytes >= self._max_file_bytes or write_time - self._file_time >= MAX_FILE_AGE_S
        return not path.exists() or (is_due and path.stat().st_size <= self._file_bytes)

    def _recover_file(self, path: Path) -> None:
        try:
            for block in read_blocks(path):
                self._next_sequence, self._digest = block.sequence + 1, block.digest
        except CorruptionError as error:
            # A damaged size field looks like an interrupted write, so the removed bytes are kept.
            if isinstance(error, TruncatedBlockError):
                _detach_tail(path, error.fields["offset"])
            else:
                self._next_sequence = max(self._next_sequence, int(path.stem)) + 1
            logger.warning("continuing the audit log in a new file: %s", error)

    def _create_file(self) -> Path:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        path = self._directory / f"{self._next_sequence:016}.audit"
        path.with_suffix(ARCHIVED_SUFFIX).unlink(missing_ok=True)
        path.touch(mode=0o600)
        sync_path(self._directory)
        logger.info("audit file=%s continues from digest=%s", path.name, self._digest.hex())
        return path


def _detach_tail(path: Path, offset: int) -> None:
    with path.open("r+b") as file, path.with_suffix(".truncated").open("ab") as tail_file:
        file.seek(offset)
        tail_file.write(file.read())
        file.truncate(offset)
        os.fsync(file.fileno())
