"""Read-only file mappings for random access, whose page faults and unmapping stay off the event loop."""

import contextlib
import mmap
import os
import threading
import time
import weakref
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from queue import SimpleQueue
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tenbridge._native import scan

HUGE_PAGE_BYTES = 2 << 20
# Releasing pages holds the GIL and the process's mmap lock, so it is done in slices, with pauses.
_RELEASE_SLICE_BYTES = 4 * HUGE_PAGE_BYTES
_RELEASE_PAUSE_S = 0.001
# NumPy keeps the GIL during a reduction of up to 500 elements.
_MIN_TOUCH_COUNT = 512


def guard_mapping(mapping: mmap.mmap, size: int | None = None) -> None:
    """Make a failed read of the first `size` bytes give zeros, not SIGBUS. Readers must verify checksums."""
    weakref.finalize(mapping, scan.remove_guard, scan.add_guard(memoryview(mapping)[:size]))


def map_file(path: Path) -> NDArray[np.uint8]:
    """Map a file that is not empty. After the array's last reference, a background thread unmaps it."""
    with path.open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    guard_mapping(mapping)
    return _create_array(mapping)


def read_file(path: Path) -> NDArray[np.uint8]:
    """Like `map_file`, but return a copy, which later damage to the file does not affect."""
    with path.open("rb") as file:
        if not (size := os.fstat(file.fileno()).st_size):
            raise ValueError("the file is empty")
        content = _create_array(mmap.mmap(-1, size, mmap.MAP_PRIVATE))
        file.readinto(content.data)
        # While the file is open, unlinking it does not free its pages in the caller's thread.
        weakref.finalize(content, _get_call_queue(os.getpid()).put, partial(os.close, os.dup(file.fileno())))
    return content


def _create_array(mapping: mmap.mmap) -> NDArray[np.uint8]:
    # Huge pages spare the rerank a TLB miss per row. They are optional, and not every kernel has them.
    # MADV_RANDOM stops a fault from also allocating the following huge page.
    with contextlib.suppress(AttributeError, OSError):
        mapping.madvise(mmap.MADV_HUGEPAGE)
        mapping.madvise(mmap.MADV_RANDOM)
    return wrap_mapping(mapping)


def wrap_mapping(mapping: mmap.mmap) -> NDArray[np.uint8]:
    """After the array's last reference, a background thread releases the pages and unmaps them."""
    content = np.frombuffer(mapping, np.uint8)
    # At exit the array may still be in use, and releasing the pages of a copy zeroes them.
    release = partial(_release_pages, mapping)
    weakref.finalize(content, _get_call_queue(os.getpid()).put, release).atexit = False
    return content


def touch_pages(array: NDArray[Any]) -> None:
    """Take the page faults of a contiguous mapped array in this thread, without the GIL."""
    content = array.reshape(-1).view(np.uint8)
    stride = max(min(mmap.PAGESIZE, len(content) // _MIN_TOUCH_COUNT), 1)
    content[::stride].max(initial=0)


def prefetch_pages(array: NDArray[Any]) -> None:
    """Run `touch_pages` in the background thread."""
    _get_call_queue(os.getpid()).put(partial(touch_pages, array))


def _release_pages(mapping: mmap.mmap) -> None:
    for offset in range(0, len(mapping), _RELEASE_SLICE_BYTES):
        mapping.madvise(mmap.MADV_DONTNEED, offset, _RELEASE_SLICE_BYTES)
        time.sleep(_RELEASE_PAUSE_S)


@cache
def _get_call_queue(pid: int) -> SimpleQueue[Callable[[], None]]:
    """Start the thread once per `pid`, because a forked child has none. `put` is safe in a finalizer."""
    calls: SimpleQueue[Callable[[], None]] = SimpleQueue()

    def run_calls() -> None:
        while True:
            with contextlib.suppress(OSError):
                calls.get()()

    threading.Thread(target=run_calls, name="mappings", daemon=True).start()
    return calls
