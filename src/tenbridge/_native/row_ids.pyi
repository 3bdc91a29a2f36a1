"""A hash table from an id to its newest row, valid in one process. Inconsistent sizes raise ValueError.

`slots` starts zeroed, and its length is a power of two. The ids are those of a `RowSnapshot`.
"""

import numpy as np
from numpy.typing import NDArray

def find_live_rows(
    slots: NDArray[np.uint64],
    id_offsets: NDArray[np.uint64],
    id_bytes: NDArray[np.uint8],
    liveness: NDArray[np.uint8],
    ids: list[bytes],
    /,
) -> list[int | None]: ...
def insert_rows(
    slots: NDArray[np.uint64],
    id_offsets: NDArray[np.uint64],
    id_bytes: NDArray[np.uint8],
    ids: list[bytes],
    first_row: int,
    /,
) -> int:
    """Append `ids` to the id arrays, and map them to consecutive rows. Return the number of new slots."""

def copy_slots(source: NDArray[np.uint64], destination: NDArray[np.uint64], /) -> None:
    """`destination` is zeroed, and at least as long as `source`."""
