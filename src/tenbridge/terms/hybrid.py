"""The arguments of a hybrid search. `_native/scan_source/hybrid.c` runs it."""

from collections.abc import Collection, Sequence

from tenbridge.index.calibration import CALIBRATED_RANK
from tenbridge.index.hybrid import LexicalSearch
from tenbridge.storage.rows import RowSnapshot

# Up to this many live rows, scoring each of them costs less than reading postings.
MAX_RESCORED_ROWS = 512


def plan_lexical_search(
    snapshots: Collection[RowSnapshot],
    postings: tuple[tuple[memoryview, ...], ...],
    terms: Sequence[bytes],
    limits: tuple[int, ...],
) -> LexicalSearch:
    return LexicalSearch(postings, tuple(terms), (choose_dense_limit(snapshots),) * len(limits))


def choose_dense_limit(snapshots: Collection[RowSnapshot]) -> int:
    live_count = sum([rows.live_count for rows in snapshots])
    return live_count + 1 if live_count <= MAX_RESCORED_ROWS else CALIBRATED_RANK
