"""The secure sum that finds the words which several sites hold.

Each site adds a Bloom filter of its words to a secure sum. The hash key is new in every round and known only
to the sites, so the coordinator cannot look up a word in the sum. Sites receive one bit per cell.

No site reveals how many words it has. The coordinator sees how full the sum is, and if collisions could admit
a word of fewer sites, it discards the sum and asks for a larger filter (`VocabularyFilter`).
"""

import hashlib
import math
import zlib
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tenbridge.protocol.training import WORDS_PER_FILTER_BLOCK
from tenbridge.training.payload import PayloadLayout

# With 2, a member could load its guesses as documents, and learn which of them one other site holds.
MIN_HOLDING_SITES = 3

_CELLS_PER_WORD = 8
_CELLS_PER_BLOCK = 2 * _CELLS_PER_WORD * WORDS_PER_FILTER_BLOCK
# A word of one or two sites then passes through collisions with a probability of at most 4 ** -8.
_MAX_MARKED_SHARE = 1 / 4
# With this many blocks per site, WORDS_PER_FILTER_BLOCK words of each cannot exceed that share.
_MIN_BLOCKS_PER_SITE = 2
# 67 MB, for 2.4 million distinct words. A further block would double the width of every cell.
_MAX_BLOCK_COUNT = 255
# Another sample has other words.
_WORD_COUNT_RESERVE = 1.25


class VocabularyFilter(NamedTuple):
    """Unless the filter `is_truncating`, a site marks all its words, or enough to overfill it."""

    site_count: int
    block_count: int
    is_truncating: bool = False

    @property
    def max_site_words(self) -> int:
        word_count = self.block_count * WORDS_PER_FILTER_BLOCK
        return word_count // (_MIN_BLOCKS_PER_SITE * self.site_count) if self.is_truncating else word_count

    def choose_replacement(self, marked_share: float) -> "VocabularyFilter | None":
        """Return None if a sum with this result of `measure_marked_share` may be used."""
        if marked_share <= _MAX_MARKED_SHARE or self.is_truncating:
            return None
        larger = self.fit_size(marked_share)
        return larger._replace(is_truncating=larger.block_count <= self.block_count)

    def fit_size(self, marked_share: float) -> "VocabularyFilter":
        """Return a filter for the words that have marked this share of the cells."""
        load = -math.log1p(-marked_share) if marked_share < 1 else _MAX_BLOCK_COUNT
        block_count = _WORD_COUNT_RESERVE * self.block_count * load / -math.log1p(-_MAX_MARKED_SHARE)
        return create_vocabulary_filter(self.site_count, block_count)


def create_vocabulary_filter(site_count: int, block_count: float = 0) -> VocabularyFilter:
    """Members see the size, so it is rounded up to `site_count` times a power of two."""
    rounded_count = min_count = _MIN_BLOCKS_PER_SITE * site_count
    while rounded_count < block_count:
        rounded_count *= 2
    return VocabularyFilter(site_count, max(min(rounded_count, _MAX_BLOCK_COUNT), min_count))


def create_vocabulary_layout(block_count: int) -> PayloadLayout:
    """Several cells share one 32-bit counter. None carries in a sum of up to `block_count` sites."""
    byte_count = block_count * _CELLS_PER_BLOCK * np.min_scalar_type(block_count).itemsize
    return PayloadLayout(block_count, byte_count // 4, 0)


def mark_words(words: Iterable[str], key: bytes, block_count: int) -> NDArray[np.uint32]:
    """Return a site's counters for the vocabulary sum: 1 in the cells of its `words`, and 0 elsewhere."""
    cells = np.zeros(block_count * _CELLS_PER_BLOCK, np.min_scalar_type(block_count))
    cells[compute_cells(words, key, len(cells))] = 1
    return cells.view(np.uint32)


def measure_marked_share(counters: NDArray[np.uint32], block_count: int) -> float:
    """`counters` is the sum of the results of `mark_words`."""
    cells = counters.view(np.min_scalar_type(block_count))
    return int(np.count_nonzero(cells)) / len(cells)


def select_shared_cells(
    counters: NDArray[np.uint32], block_count: int, min_holding_sites: int = MIN_HOLDING_SITES
) -> bytes:
    """Return a compressed bit for each cell of `counters`, the sum of the results of `mark_words`."""
    is_shared = counters.view(np.min_scalar_type(block_count)) >= min_holding_sites
    return zlib.compress(np.packbits(is_shared).tobytes())


def decode_shared_cells(shared_cells: bytes) -> NDArray[np.uint8]:
    """Return the bits of a result of `select_shared_cells`. Empty `shared_cells` have no shared cell."""
    return np.unpackbits(np.frombuffer(zlib.decompress(shared_cells) if shared_cells else b"\0", np.uint8))


def compute_cells(words: Iterable[str], key: bytes, cell_count: int) -> NDArray[np.uint64]:
    """Return one row per word."""
    digests = bytearray()
    for word in words:
        digests += hashlib.blake2b(word.encode(), digest_size=8 * _CELLS_PER_WORD, key=key).digest()
    return np.asarray(np.frombuffer(digests, "<u8") % cell_count, np.uint64).reshape(-1, _CELLS_PER_WORD)
