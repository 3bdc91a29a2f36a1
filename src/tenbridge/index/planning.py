"""Decides which segments to rebuild. Segments cover consecutive row ranges, oldest and largest first."""

from collections.abc import Sequence
from typing import NamedTuple

# A segment is rebuilt together with its successors once they hold 1/_MERGE_RATIO of its rows. So n rows
# need O(log n) segments, and each row is rebuilt O(log n) times.
_MERGE_RATIO = 4
_MAX_DEAD_SHARE = 0.2
# Rebuilding a segment this small costs less than searching one more.
_MIN_SEGMENT_ROWS = 4096
# The tail may cost a small share of a search, and every build has a fixed cost.
_MIN_TAIL_LIMIT = 512
_ROWS_PER_TAIL_ROW = 4096


class SegmentUsage(NamedTuple):
    stored_count: int
    live_count: int
    is_outdated: bool = False


def compute_tail_limit(live_count: int) -> int:
    """Return the number of tail rows at which a node with `live_count` rows builds a segment."""
    return max(_MIN_TAIL_LIMIT, live_count // _ROWS_PER_TAIL_ROW)


def choose_rebuild_level(segments: Sequence[SegmentUsage], tail_count: int, purge: bool) -> int | None:
    """Return the level L such that one new segment should replace `segments[L:]` and the tail, or None."""
    max_dead_share = 0 if purge else _MAX_DEAD_SHARE
    is_stale = [
        is_outdated or stored - live > max_dead_share * stored for stored, live, is_outdated in segments
    ]
    live_count = tail_count + sum(segment.live_count for segment in segments)
    if not any(is_stale) and tail_count < compute_tail_limit(live_count):
        return None
    level = [*is_stale, True].index(True)
    row_count = tail_count + sum(segment.live_count for segment in segments[level:])
    while level > 0 and segments[level - 1].live_count <= max(_MERGE_RATIO * row_count, _MIN_SEGMENT_ROWS):
        level -= 1
        row_count += segments[level].live_count
    return level
