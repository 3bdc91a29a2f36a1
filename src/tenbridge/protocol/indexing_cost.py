"""Estimates the time that the term index needs for new documents, in bytes of prose.

A search first indexes the rows that await a build, so puts are paced by this cost, and not by their size.
journal/bugs/puts-are-paced-by-count.md has the measurements.
"""

from collections.abc import Iterable, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from tenbridge.protocol.documents import Document

# A put of one document up to this cost is not paced.
MAX_UNPACED_COST = 16 * 1024
_WINDOW_BYTES = 256
# Indexing this much takes less time than the fixed cost of a put, whatever it holds.
_MAX_UNREAD_BYTES = 512
# Each run of digit groups is a key, so a window's cost grows with the square of its group count,
# until the runs reach their length limit.
_MAX_COSTLY_GROUPS = 76
# Digits of other scripts start with this byte or a higher one. Content with few such bytes is not decoded.
_FIRST_DIGIT_LEAD_BYTE, _MAX_BYTES_PER_FOREIGN_CHARACTER = 0xD9, 16


@cache
def _get_digit_table() -> NDArray[np.bool_]:
    return np.array([chr(code).isdecimal() for code in range(1 << 16)])


def _count_runs(mask: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Return the number of runs of true values that start in each window."""
    mask = np.concatenate([[False], mask, np.zeros(-len(mask) % _WINDOW_BYTES, np.bool_)])
    is_start = (mask[1:] > mask[:-1]).view(np.uint8).reshape(-1, _WINDOW_BYTES)
    counts: NDArray[np.int64] = is_start.sum(axis=1, dtype=np.uint8).astype(np.int64)
    return counts


def estimate_indexing_cost(contents: Iterable[bytes]) -> int:
    content = b"".join(contents)
    if len(content) <= _MAX_UNREAD_BYTES:
        return len(content)
    codes: NDArray[np.unsignedinteger] = np.frombuffer(content, np.uint8)
    if np.count_nonzero(codes >= _FIRST_DIGIT_LEAD_BYTE) * _MAX_BYTES_PER_FOREIGN_CHARACTER < len(codes):
        is_digit = codes - ord("0") < 10
    else:
        codes = np.frombuffer(content.decode(errors="ignore").encode("utf-16-le"), np.uint16)
        is_digit = _get_digit_table()[codes]
    # One word is one group, however often its letters and digits alternate, as in a hexadecimal digest.
    word_counts = _count_runs(is_digit | ((codes | 0x20) - ord("a") < 26))
    group_counts = np.minimum(np.minimum(_count_runs(is_digit), word_counts), _MAX_COSTLY_GROUPS)
    return len(content) + int(group_counts @ group_counts)


def estimate_put_cost(documents: Sequence[Document]) -> int:
    return estimate_indexing_cost(part for each in documents for part in (each.text.encode(), each.metadata))


def is_put_paced(document_count: int, cost: int) -> bool:
    return document_count > 1 or cost > MAX_UNPACED_COST
