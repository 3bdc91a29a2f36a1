"""The 6-byte hashes by which a search cursor remembers ids. They are equal in every process."""

import numpy as np
from numpy.typing import NDArray

def hash_id(document_id: str, /) -> bytes: ...
def clear_rows(
    id_offsets: NDArray[np.uint64],
    id_bytes: NDArray[np.uint8],
    liveness: NDArray[np.uint8],
    row_count: int,
    hashes: bytes,
    matches_records: bool,
    seed: int,
    /,
) -> int:
    """Clear the bit of each row whose id is among the concatenated `hashes`, and return their number.

    With `matches_records`, a chunk also counts by its record's id. `seed` is 64 random bits.
    """
