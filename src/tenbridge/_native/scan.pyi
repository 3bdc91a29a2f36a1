"""Vector scans. Arrays must be C-contiguous; inconsistent sizes raise ValueError."""

from collections.abc import Callable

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
        sketches: NDArray[np.uint8] = ...,
        sketch_counts: dict[int, int] = ...,
        /,
    ) -> None:
        """`stops` maps each shard, in the order of the lists, to the end of the rows covered.

        In that order, `sketches` has those of each shard's last `sketch_counts[shard]` rows.
        """

class PostingsView:
    def __init__(
        self, shards: tuple[ShardView, ...], postings: tuple[tuple[memoryview, ...], ...], /
    ) -> None:
        """The parsed `postings` of a `LexicalSearch`, which it replaces in searches of these `shards`."""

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

class ScanTask:
    """A search in a `ScanPool`. Once it has finished, `service_s` is the time that it has had in threads."""

    @property
    def finish_tag(self) -> float: ...
    @property
    def service_s(self) -> float: ...
    def cancel(self) -> None: ...
    def measure_cpu_time(self) -> float: ...
    def measure_queue_delay(self) -> float:
        """Return the wait behind other tasks. One that does not start beside an idle thread has none."""
    def get_block(self) -> bytes | None:
        """Return None if the finished task has waited too long. Raises like `search`."""

class ScanPool:
    """Threads that run searches without the GIL. They start with the first, and share a batch by queries."""

    def __new__(cls, thread_count: int, /) -> ScanPool: ...
    @property
    def idle_thread_count(self) -> int: ...
    def fileno(self) -> int:
        """Return a descriptor that is readable while `run_callbacks` has work."""
    def submit_search(
        self,
        arguments: tuple[object, ...],
        callback: Callable[[], None],
        previous_tag: float,
        expected_s: float,
        max_wait_s: float,
        weight: float = 1.0,
        /,
    ) -> ScanTask | None:
        """`arguments` are those of `search`. Return None if the task would wait for more than `max_wait_s`.

        The time limit applies to each hybrid query by itself. Tasks run in the order of their `finish_tag`.
        `previous_tag` is that of the same caller's last task, and `weight` its share of the threads.
        """
    def run_callbacks(self) -> None:
        """Call the callbacks of the finished tasks. After an exception, the remaining ones stay due."""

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

def encode_sketches(dimension: int, vectors: NDArray[np.float16], /) -> bytes:
    """Return the sketch of each vector (`scan_source/sketches.h`)."""

def compute_checksums(vectors: NDArray[np.float16], row_size: int, rows: NDArray[np.int64] | int, /) -> bytes:
    """Return one non-zero uint32 per `row_size` bytes. An int for `rows` is the first of consecutive rows."""

def compute_block_checksums(content: memoryview, first_block: int, /) -> bytes:
    """Return one uint32 per block (`checksums.h`)."""

def add_guard(mapping: memoryview, /) -> int:
    """Make unreadable parts of a read-only `mapping` read as zeros. Return the slot for `remove_guard`."""

def remove_guard(slot: int, /) -> None: ...
def select_instruction_set(name: str, /) -> str:
    """Use the "avx512", "avx2" or "portable" kernels and return the previous name. Not thread-safe."""
