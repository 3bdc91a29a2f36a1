"""Read-only file mappings for random access."""

import contextlib
import mmap
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

HUGE_PAGE_BYTES = 2 << 20


def map_file(path: Path) -> NDArray[np.uint8]:
    """Map a file that is not empty. The mapping stays valid for as long as the array is referenced."""
    with path.open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    # Huge pages spare the rerank a TLB miss per row. They are optional, and not every kernel has them.
    # MADV_RANDOM stops a fault from also allocating the following huge page.
    with contextlib.suppress(AttributeError, OSError):
        mapping.madvise(mmap.MADV_HUGEPAGE)
        mapping.madvise(mmap.MADV_RANDOM)
    return np.frombuffer(mapping, np.uint8)


def touch_pages(array: NDArray[Any]) -> None:
    """Take the page faults of a contiguous mapped array in this thread, without the GIL."""
    content = array.reshape(-1).view(np.uint8)
    content[:: mmap.PAGESIZE].max(initial=0)
