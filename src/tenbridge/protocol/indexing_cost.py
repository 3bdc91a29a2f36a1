"""Estimates the time that the term index needs for new documents, in bytes of prose.

A search first indexes the rows that await a build, so puts are paced by this cost, and not by their size.
journal/bugs/puts-are-paced-by-count.md has the measurements.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from tenbridge.protocol.documents import Document

# A put of one document up to this cost is not paced.
MAX_UNPACED_COST = 16 * 1024
_WINDOW_BYTES = 256
# Indexing this much takes less time than the fixed cost of a put, whatever it holds.
_MAX_UNREAD_BYTES = 512
# Each run of digit groups is a key, so a window's cost grows with the square of its group count,
# until the runs reach their length limit.
_MAX_COSTLY_GROUPS = 76


def estimate_indexing_cost(contents: Iterable[bytes]) -> int:
    content = b"".join(contents)
    if len(content) <= _MAX_UNREAD_BYTES:
        return len(content)
    padded = np.frombuffer(b" " + content + b" " * (-len(content) % _WINDOW_BYTES), np.uint8)
    is_digit = padded - ord("0") < 10
    is_group_start = (is_digit[1:] > is_digit[:-1]).view(np.uint8).reshape(-1, _WINDOW_BYTES)
    group_counts = np.minimum(is_group_start.sum(axis=1, dtype=np.uint8), _MAX_COSTLY_GROUPS).astype(np.int64)
    return len(content) + int(group_counts @ group_counts)


def estimate_put_cost(documents: Sequence[Document]) -> int:
    return estimate_indexing_cost(part for each in documents for part in (each.text.encode(), each.metadata))


def is_put_paced(document_count: int, cost: int) -> bool:
    return document_count > 1 or cost > MAX_UNPACED_COST
