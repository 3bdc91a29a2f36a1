"""The secure sum that finds the words which several sites hold.

Each site adds a Bloom filter of its words to a secure sum. The hash key is new in every round and known only
to the sites, so the coordinator cannot look up a word in the sum. Sites receive one bit per cell.
"""

import hashlib
import zlib
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from tenbridge.training.payload import PayloadLayout

# With 2, a member could load its guesses as documents, and learn which of them one other site holds.
MIN_HOLDING_SITES = 3

# Together these give each site two cells per mark. At most a quarter of the cells then have two marks, so a
# word of one site passes through collisions with a probability of at most 4 ** -8.
MAX_SITE_WORDS = 1 << 14
_CELLS_PER_WORD = 8
_CELLS_PER_SITE = 2 * _CELLS_PER_WORD * MAX_SITE_WORDS


def create_vocabulary_layout(site_count: int) -> PayloadLayout:
    """Several cells share one 32-bit counter. Each is wide enough for `site_count`, so none carries."""
    byte_count = site_count * _CELLS_PER_SITE * np.min_scalar_type(site_count).itemsize
    return PayloadLayout(site_count, byte_count // 4, 0)


def mark_words(words: Iterable[str], key: bytes, site_count: int) -> NDArray[np.uint32]:
    """Return a site's counters for the vocabulary sum: 1 in the cells of its `words`, and 0 elsewhere."""
    cells = np.zeros(site_count * _CELLS_PER_SITE, np.min_scalar_type(site_count))
    for word in words:
        cells[compute_cells(word, key, len(cells))] = 1
    return cells.view(np.uint32)


def select_shared_cells(
    counters: NDArray[np.uint32], site_count: int, min_holding_sites: int = MIN_HOLDING_SITES
) -> bytes:
    """Return a compressed bit for each cell of `counters`, the sum of the results of `mark_words`."""
    is_shared = counters.view(np.min_scalar_type(site_count)) >= min_holding_sites
    return zlib.compress(np.packbits(is_shared).tobytes())


def decode_shared_cells(shared_cells: bytes) -> NDArray[np.uint8]:
    """Return the bits of a result of `select_shared_cells`. Empty `shared_cells` have no shared cell."""
    return np.unpackbits(np.frombuffer(zlib.decompress(shared_cells) if shared_cells else b"\0", np.uint8))


def compute_cells(word: str, key: bytes, cell_count: int) -> NDArray[np.uint64]:
    digest = hashlib.blake2b(word.encode(), digest_size=8 * _CELLS_PER_WORD, key=key).digest()
    return np.asarray(np.frombuffer(digest, "<u8") % cell_count, np.uint64)
