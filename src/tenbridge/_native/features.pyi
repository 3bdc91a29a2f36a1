import numpy as np
from numpy.typing import NDArray

def list_kernels() -> list[str]:
    """Return the names of the pooling kernels that this CPU supports, fastest first."""

def extract_features(
    texts: tuple[str, ...], character_classes: bytes, bucket_count: int, /
) -> tuple[bytes, bytes, bytes]:
    """Return CSR arrays: int64 row offsets, int32 buckets and float32 term weights."""

def encode_texts(
    texts: tuple[str, ...],
    character_classes: bytes,
    idf: NDArray[np.float32],
    table: NDArray[np.float16],
    output: NDArray[np.float32],
    kernel: str,
    /,
) -> None:
    """Write one unit vector per text to `output`."""

def add_sparse_product(
    offsets: NDArray[np.int64],
    buckets: NDArray[np.int32],
    weights: NDArray[np.float32],
    table: NDArray[np.float32],
    vectors: NDArray[np.float32],
    dimension: int,
    is_transposed: bool,
    /,
) -> None:
    """For the CSR matrix M, compute `vectors += M @ table` or, if transposed, `table += M.T @ vectors`."""
