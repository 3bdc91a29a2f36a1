"""Simulates a power loss for the vector files of stopped processes. Needs Linux 6.5 or later."""

import ctypes
import mmap
import os
from collections.abc import Iterator
from pathlib import Path

from benchmarks.cluster import BenchmarkError
from tenbridge.files import punch_hole

_CACHESTAT_SYSTEM_CALL = 451
_libc = ctypes.CDLL(None, use_errno=True)


def _count_unwritten_pages(descriptor: int, first_page: int, page_count: int) -> int:
    byte_range = (ctypes.c_uint64 * 2)(first_page * mmap.PAGESIZE, page_count * mmap.PAGESIZE)
    counts = (ctypes.c_uint64 * 5)()
    if _libc.syscall(_CACHESTAT_SYSTEM_CALL, descriptor, byte_range, counts, 0):
        raise BenchmarkError(f"cachestat failed: {os.strerror(ctypes.get_errno())}")
    _, dirty_count, writeback_count, *_ = counts
    return dirty_count + writeback_count


def _find_unwritten_ranges(descriptor: int, first_page: int, page_count: int) -> Iterator[tuple[int, int]]:
    unwritten_count = _count_unwritten_pages(descriptor, first_page, page_count)
    if unwritten_count == page_count:
        yield first_page * mmap.PAGESIZE, page_count * mmap.PAGESIZE
    elif unwritten_count:
        half = page_count // 2
        yield from _find_unwritten_ranges(descriptor, first_page, half)
        yield from _find_unwritten_ranges(descriptor, first_page + half, page_count - half)


def discard_page_cache(directory: Path) -> int:
    """Zero the vector files' unwritten pages, and evict all files. Return the number of zeroed bytes.

    That overstates the loss, because the disk may hold an earlier content of such a page.
    """
    byte_count = 0
    for path in directory.glob("indexes/*/shard-*"):
        with path.open("r+b") as file:
            page_count = -(-path.stat().st_size // mmap.PAGESIZE)
            for offset, size in list(_find_unwritten_ranges(file.fileno(), 0, page_count)):
                punch_hole(file.fileno(), offset, size)
                byte_count += size
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return byte_count
