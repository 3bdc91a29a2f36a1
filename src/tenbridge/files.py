"""Durable file operations."""

import ctypes
import errno
import logging
import os
import re
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import BuiltinFunctionType
from typing import BinaryIO

from tenbridge.errors import ConflictError

logger = logging.getLogger(__name__)

# The log's fsync waits for the writes that are queued before it, so a large file is flushed in steps.
SYNC_INTERVAL_BYTES = 4 * 1024**2
DISK_STALL_TIMEOUT_S = 15.0

_write_time_lock = threading.Lock()
_finished_write_seconds = 0.0
_write_start_times: dict[object, float] = {}

_FALLOC_FL_KEEP_SIZE, _FALLOC_FL_PUNCH_HOLE = 1, 2
_SYNC_FILE_RANGE_WRITE = 2
_libc = ctypes.CDLL(None, use_errno=True)


def select_sync_function() -> Callable[[int], object] | None:
    """Return a replaced `os.fdatasync`, which injects disk faults, for native code to call."""
    return None if isinstance(os.fdatasync, BuiltinFunctionType) else os.fdatasync


def is_disk_stalled(start_time: float = 0.0) -> bool:
    """Whether a write or flush that this module began after `start_time` has run for DISK_STALL_TIMEOUT_S."""
    max_time = time.monotonic() - DISK_STALL_TIMEOUT_S
    return any(start_time <= each <= max_time for each in _write_start_times.copy().values())


def measure_write_seconds() -> float:
    """Return the time that all threads have spent in this module's writes and flushes so far."""
    with _write_time_lock:
        start_times, now = _write_start_times.copy().values(), time.monotonic()
        return _finished_write_seconds + sum(now - each for each in start_times)


@contextmanager
def _track_write() -> Iterator[None]:
    global _finished_write_seconds
    _write_start_times[key := object()] = time.monotonic()
    try:
        yield
    finally:
        with _write_time_lock:
            _finished_write_seconds += time.monotonic() - _write_start_times.pop(key)


@_track_write()
def sync_path(path: Path) -> None:
    """Flush a file's content, or a directory's entries, to disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def read_state_bytes(path: Path) -> bytes:
    """Return no bytes after a read error of the disk, so that the caller treats the file as corrupt."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        logger.error("cannot read %s: %s", path, error)
        return b""


def punch_hole(descriptor: int, offset: int, size: int) -> None:
    """Free the blocks of a range, which then reads as zeros. Does nothing on a file system without holes."""
    mode = _FALLOC_FL_KEEP_SIZE | _FALLOC_FL_PUNCH_HOLE
    status = _libc.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(size))
    if status and (code := ctypes.get_errno()) != errno.EOPNOTSUPP:
        raise OSError(code, os.strerror(code))


def start_writeback(descriptor: int, offset: int, size: int) -> None:
    """Send a range's dirty pages to the disk without waiting. Only a later sync reports their errors."""
    _libc.sync_file_range(descriptor, ctypes.c_int64(offset), ctypes.c_int64(size), _SYNC_FILE_RANGE_WRITE)


def list_matching_paths(directory: Path, name_regex: str) -> list[Path]:
    """Return the entries whose whole name matches. Others, such as `lost+found`, belong to other programs."""
    return [path for path in directory.iterdir() if re.fullmatch(name_regex, path.name, re.ASCII)]


def require_replaceable_output(path: Path, option: str, prefix: bytes) -> None:
    """Raise if `path` is a file with content, unless that starts with `prefix` like an earlier output."""
    if path.is_file():
        with path.open("rb") as file:
            if file.read(len(prefix)) not in (b"", prefix):
                raise ConflictError(
                    f"{option}={path} exists, and is no earlier output of this command; "
                    "remove it, or pass another path"
                )


def remove_temporary_files(directory: Path) -> None:
    """Remove the output of interrupted writes. No write to `directory` may be running."""
    for path in directory.glob("*.tmp"):
        if path.is_file():
            path.unlink()


def write_incrementally(file: BinaryIO, content: bytes | bytearray | memoryview) -> None:
    """Write `content`, and flush `file` to disk at every multiple of SYNC_INTERVAL_BYTES."""
    remaining = memoryview(content).cast("B")
    while remaining:
        with _track_write():
            remaining = remaining[
                file.write(remaining[: SYNC_INTERVAL_BYTES - file.tell() % SYNC_INTERVAL_BYTES]) :
            ]
            if file.tell() % SYNC_INTERVAL_BYTES == 0:
                file.flush()
                os.fdatasync(file.fileno())


@contextmanager
def open_atomically(path: Path, mode: int = 0o600) -> Iterator[BinaryIO]:
    """Replace `path` after the block, so that a crash leaves either the old or the new content."""
    temporary_path = path.with_name(f"{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            yield file
            with _track_write():
                file.flush()
                os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_path(path.parent)


def write_atomically(
    path: Path, content: bytes | bytearray | list[bytes | memoryview], mode: int = 0o600
) -> None:
    """Like `open_atomically`. A list is concatenated."""
    with open_atomically(path, mode) as file:
        for part in content if isinstance(content, list) else [memoryview(content)]:
            write_incrementally(file, part)
