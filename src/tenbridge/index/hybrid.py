"""What a vector scan needs to rank by hybrid scores."""

from typing import NamedTuple

from tenbridge._native import scan

# Plain tuples are cheaper to create than a `LexicalSearch`, and a view is parsed only once.
LexicalArguments = tuple[
    scan.PostingsView | tuple[tuple[memoryview, ...], ...], tuple[bytes, ...], tuple[int, ...]
]


class LexicalSearch(NamedTuple):
    """`postings` has the scored postings of each shard's term segments (`_native/scored_terms.h`).

    `queries` has each query's scored terms. If a query needs the vector search, the first one returns its
    `dense_limits` hits.
    """

    postings: tuple[tuple[memoryview, ...], ...]
    queries: tuple[bytes, ...]
    dense_limits: tuple[int, ...]
