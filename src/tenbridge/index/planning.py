"""Decides which segments to rebuild. Segments cover consecutive row ranges, oldest and largest first."""

from collections.abc import Sequence
from typing import NamedTuple

# A segment is rebuilt together with its successors once they hold 1/_MERGE_RATIO of its rows. So n rows
# need O(log n) segments, and each row is rebuilt O(log n) times.
_MERGE_RATIO = 4
_MAX_DEAD_SHARE = 0.2


class SegmentUsage(NamedTuple):
    stored_count: int
    live_count: int


def choose_rebuild_level(
    segments: Sequence[SegmentUsage], tail_count: int, tail_limit: int, purge: bool
) -> int | None:
    """Return the level L such that one new segment should replace `segments[L:]` and the tail, or None."""
    max_dead_share = 0 if purge else _MAX_DEAD_SHARE
    is_stale = [stored - live > max_dead_share * stored for stored, live in segments]
    if not any(is_stale) and tail_count < tail_limit:
        return None
    level = [*is_stale, True].index(True)
    row_count = tail_count + sum(segment.live_count for segment in segments[level:])
    while level > 0 and segments[level - 1].live_count <= _MERGE_RATIO * row_count:
        level -= 1
        row_count += segments[level].live_count
    return level
