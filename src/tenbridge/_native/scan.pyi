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
        checksums: NDArray[np.uint32] | None,
        liveness: NDArray[np.uint8],
        id_offsets: NDArray[np.uint64],
        id_bytes: NDArray[np.uint8],
        /,
    ) -> None:
        """Without `checksums`, vectors are not verified. The views of one search must agree in that."""

class SegmentView:
    def __init__(
        self,
        dimension: int,
        stops: dict[int, int],
        effort: tuple[float, float, float, float, int, float],
        mean: NDArray[np.float32],
        codebook: NDArray[np.uint8],
        offsets: NDArray[np.uint32],
        blocks: NDArray[np.uint8],
        rows: NDArray[np.uint32],
        /,
    ) -> None:
        """`stops` maps each shard, in the order of the lists, to the end of the rows covered."""

def search(
    shards: tuple[ShardView, ...],
    segments: tuple[SegmentView, ...],
    queries: bytes | memoryview | NDArray[np.float32],
    dimension: int,
    limits: tuple[int, ...],
    lexical: tuple[object, ...] | None = None,
    segment_seconds: float = 0,
    exact_seconds: float = 0,
    miss_share: float = 0,
    time_limit_s: float = ...,
    /,
) -> tuple[bytes, int, int]:
    """Return the hit block, and the numbers of postings scanned and rows reranked.

    The rows after the last segment are scanned exactly. `lexical` is a `LexicalSearch` (`index/hybrid.py`).
    Only with it, the further arguments apply (`scan_source/hybrid.h`), and TimeoutError may be raised.
    Raises LookupError(shard, row) if a vector that it reads does not match its checksum.
    """

def assign_lists(
    dimension: int,
    mean: NDArray[np.float32],
    groups: NDArray[np.uint8],
    centroids: NDArray[np.float16],
    vectors: NDArray[np.float16],
    lists_per_vector: int,
    lists: NDArray[np.uint32],
    weights: NDArray[np.float32],
    /,
) -> None:
    """Fill `lists` with each vector's nearest centroid and, if `lists_per_vector` is 2, a second one.

    With `weights`, the centroids add up to the best approximation of the vector minus `mean`.
    """

def write_postings(
    dimension: int,
    mean: NDArray[np.float32],
    centroids: NDArray[np.float16],
    vectors: NDArray[np.float16],
    vector_rows: NDArray[np.uint32],
    lists: NDArray[np.uint32],
    cursors: NDArray[np.uint32],
    blocks: NDArray[np.uint8],
    rows: NDArray[np.uint32],
    /,
) -> None:
    """Write each vector's two postings at the cursors of its lists, and advance the cursors."""

def compute_checksums(vectors: NDArray[np.float16], row_size: int, rows: NDArray[np.int64] | int, /) -> bytes:
    """Return one non-zero uint32 per `row_size` bytes. An int for `rows` is the first of consecutive rows."""

def compute_block_checksums(content: memoryview, first_block: int, /) -> bytes:
    """Return one uint32 per block (`checksums.h`)."""

def add_guard(mapping: memoryview, /) -> int:
    """Make unreadable parts of a read-only `mapping` read as zeros. Return the slot for `remove_guard`."""

def remove_guard(slot: int, /) -> None: ...
def select_instruction_set(name: str, /) -> str:
    """Use the "avx512", "avx2" or "portable" kernels and return the previous name. Not thread-safe."""
