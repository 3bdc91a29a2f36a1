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
# A job that indexes the tail may always rebuild this many rows of segments, which takes a few seconds.
MIN_MERGE_ROWS = 65_536
# Each runs on the segments above the previous one.
MAX_RUNNING_MERGES = 2
# Half of what a native search accepts.
_MAX_SEGMENT_COUNT = 32


class SegmentUsage(NamedTuple):
    stored_count: int
    live_count: int
    is_outdated: bool = False


class Rebuild(NamedTuple):
    """One segment replaces those from `level` on, and also the tail unless this `is_merge`."""

    level: int
    is_merge: bool = False


def compute_tail_limit(live_count: int) -> int:
    """Return the number of tail rows at which a node with `live_count` rows builds a segment."""
    return max(_MIN_TAIL_LIMIT, live_count // _ROWS_PER_TAIL_ROW)


def choose_rebuild(
    segments: Sequence[SegmentUsage], tail_count: int, first_level: int = 0, merge_count: int = 0
) -> Rebuild | None:
    """`merge_count` running merges occupy the levels below `first_level`.

    The tail grows while its job runs, so a rebuild of far more rows than the tail has becomes a merge.
    """
    level = choose_rebuild_level(segments, tail_count, purge=False, first_level=first_level)
    if level is None:
        return None
    max_row_count = max(_MERGE_RATIO * tail_count, MIN_MERGE_ROWS)
    short_level = level
    while sum(segment.live_count for segment in segments[short_level:]) > max_row_count:
        short_level += 1
    if short_level == level or len(segments) >= _MAX_SEGMENT_COUNT:
        return Rebuild(level)
    if merge_count < MAX_RUNNING_MERGES:
        return Rebuild(level, is_merge=True)
    return Rebuild(short_level) if _is_tail_due(segments, tail_count) else None


def _is_tail_due(segments: Sequence[SegmentUsage], tail_count: int) -> bool:
    return tail_count >= compute_tail_limit(tail_count + sum(segment.live_count for segment in segments))


def choose_rebuild_level(
    segments: Sequence[SegmentUsage], tail_count: int, purge: bool, first_level: int = 0
) -> int | None:
    """Return the level L such that one new segment should replace `segments[L:]` and the tail, or None."""
    max_dead_share = 0 if purge else _MAX_DEAD_SHARE
    is_stale = [
        is_outdated or stored - live > max_dead_share * stored for stored, live, is_outdated in segments
    ]
    if not any(is_stale[first_level:]) and not _is_tail_due(segments, tail_count):
        return None
    level = [*is_stale, True].index(True, first_level)
    row_count = tail_count + sum(segment.live_count for segment in segments[level:])
    while level > first_level and segments[level - 1].live_count <= max(
        _MERGE_RATIO * row_count, _MIN_SEGMENT_ROWS
    ):
        level -= 1
        row_count += segments[level].live_count
    return level
