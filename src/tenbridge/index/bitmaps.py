"""Row bitmaps: row r is bit `r & 7` of byte `r >> 3`."""

import numpy as np
from numpy.typing import NDArray

Bitmap = NDArray[np.uint8]

# Up to this many bits, arithmetic on one integer costs less than a few NumPy calls.
MAX_INTEGER_BITS = 16_384


def read_bits(bitmap: Bitmap, start: int, stop: int) -> int:
    """Return the bits in [start, stop), the first as the lowest. Bits beyond the bitmap are clear."""
    content = bitmap.data[start >> 3 : (stop + 7) >> 3]
    return int.from_bytes(content, "little") >> (start & 7) & (1 << stop - start) - 1


def count_set_bits(bitmap: Bitmap, start: int, stop: int) -> int:
    """Count the set bits in [start, stop)."""
    if start >= stop:
        return 0
    if stop - start <= MAX_INTEGER_BITS:
        return read_bits(bitmap, start, stop).bit_count()
    content = bitmap[start >> 3 : (stop + 7) >> 3]
    excess_bits = int(content[0]) & ((1 << (start & 7)) - 1) | int(content[-1]) >> ((stop - 1 & 7) + 1) << 8
    word_bytes = len(content) & ~7
    count = np.bitwise_count(content[:word_bytes].view(np.uint64)).sum()
    return int(count) + int.from_bytes(content[word_bytes:].tobytes()).bit_count() - excess_bits.bit_count()


def find_set_bits(bitmap: Bitmap, start: int, stop: int) -> NDArray[np.int64]:
    """Return the indexes of the set bits in [start, stop)."""
    bits = np.unpackbits(bitmap[start >> 3 : (stop + 7) >> 3], bitorder="little").view(np.bool_)
    return np.flatnonzero(bits[start & 7 :][: max(stop - start, 0)]) + start


def get_bits(bitmap: Bitmap, indexes: NDArray[np.int64]) -> NDArray[np.bool_]:
    return np.asarray(bitmap[indexes >> 3] >> (indexes & 7) & 1, np.bool_)


def set_bits(bitmap: Bitmap, indexes: NDArray[np.int64]) -> None:
    np.bitwise_or.at(bitmap, indexes >> 3, (1 << (indexes & 7)).astype(np.uint8))


def clear_bits(bitmap: Bitmap, indexes: NDArray[np.int64]) -> None:
    """Clear the bits at `indexes`, ignoring those beyond the bitmap."""
    indexes = indexes[indexes < 8 * len(bitmap)]
    np.bitwise_and.at(bitmap, indexes >> 3, ~(1 << (indexes & 7)).astype(np.uint8))
