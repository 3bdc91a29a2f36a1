"""The budget of a hybrid search. `_native/scan_source/hybrid.c` runs it."""

from collections.abc import Collection, Sequence

from tenbridge.index.hybrid import LexicalSearch
from tenbridge.storage.rows import RowSnapshot

# A query reads at most this many postings, plus one for so many rows (journal/hybrid-search.md).
BASE_POSTING_BUDGET = 65_536
ROWS_PER_POSTING = 8
# It scores at most this many of their rows, plus one for each hit, plus one for so many postings.
BASE_CANDIDATE_LIMIT = 64
POSTINGS_PER_CANDIDATE = 2_048
# Up to this many live rows, scoring each of them costs less than reading postings.
MAX_RESCORED_ROWS = 512


def plan_lexical_search(
    snapshots: Collection[RowSnapshot],
    postings: tuple[tuple[memoryview, ...], ...],
    terms: Sequence[bytes],
    limits: tuple[int, ...],
    is_exact: bool,
) -> LexicalSearch:
    live_count = sum([rows.live_count for rows in snapshots])
    posting_budget = BASE_POSTING_BUDGET + sum([rows.row_count for rows in snapshots]) // ROWS_PER_POSTING
    candidate_limit = BASE_CANDIDATE_LIMIT + posting_budget // POSTINGS_PER_CANDIDATE
    queries = [
        (content, posting_budget, candidate_limit + limit)
        for content, limit in zip(terms, limits, strict=True)
    ]
    dense_limits = (live_count + 1,) * len(limits) if live_count <= MAX_RESCORED_ROWS else limits
    return LexicalSearch(postings, tuple(queries), dense_limits, is_exact)
