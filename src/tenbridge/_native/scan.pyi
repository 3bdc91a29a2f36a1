"""Vector scans. Arrays must be C-contiguous; inconsistent sizes raise ValueError."""

import numpy as np
from numpy.typing import NDArray

class ShardView:
    def __init__(
        self,
        shard: int,
        dimension: int,
        row_count: int,
        vectors: NDArray[np.float16],
        presence: NDArray[np.uint8],
        liveness: NDArray[np.uint8],
        id_offsets: NDArray[np.uint64],
        id_bytes: NDArray[np.uint8],
        /,
    ) -> None: ...

def search(
    shards: tuple[tuple[ShardView, int, NDArray[np.int64]], ...],
    queries: NDArray[np.float32],
    dimension: int,
    limits: tuple[int, ...],
    /,
) -> bytes:
    """Return the hit block over each (view, first tail row, candidate rows per query)."""

def compute_checksums(vectors: NDArray[np.float16], row_size: int, first_row: int, /) -> bytes:
    """Return one non-zero uint32 per `row_size` bytes, for consecutive rows from `first_row`."""

def select_instruction_set(name: str, /) -> str:
    """Use the "avx512", "avx2" or "portable" kernels and return the previous name. Not thread-safe."""
