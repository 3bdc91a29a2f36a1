"""What a vector scan needs to rank by hybrid scores."""

from typing import NamedTuple


class LexicalSearch(NamedTuple):
    """`postings` has the scored postings of each shard's term segments (`_native/scored_terms.h`).

    A query is (scored terms, posting budget, candidate limit). Its best `dense_limits` rows by inner product
    are candidates too. If the search `is_exact`, so is every row that could reach the k-th score.
    """

    postings: tuple[tuple[memoryview, ...], ...]
    queries: tuple[tuple[bytes, int, int], ...]
    dense_limits: tuple[int, ...]
    is_exact: bool
