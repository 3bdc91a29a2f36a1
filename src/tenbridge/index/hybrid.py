"""What a vector scan needs to rank by hybrid scores."""

from typing import NamedTuple


class LexicalSearch(NamedTuple):
    """`postings` has the scored postings of each shard's term segments (`_native/scored_terms.h`).

    `queries` has each query's scored terms. Its best `dense_limits` rows by inner product are scored, and so
    is every row that could reach the k-th score with the inner product of the last of those.
    """

    postings: tuple[tuple[memoryview, ...], ...]
    queries: tuple[bytes, ...]
    dense_limits: tuple[int, ...]
