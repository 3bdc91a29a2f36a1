"""The write path of `index/column.py`."""

import numpy as np
from numpy.typing import NDArray

def write_rows(
    vector_file: int,
    checksum_file: int,
    row_bytes: int,
    mapping: NDArray[np.float16],
    checksums: NDArray[np.uint32],
    presence: NDArray[np.uint8],
    first_row: int,
    vectors: NDArray[np.float16],
    /,
) -> None:
    """Store those of the consecutive rows that are absent, and update `checksums` and `presence`.

    Raises ValueError, and stores nothing, if a component is not finite or the arrays do not cover the rows.
    """
