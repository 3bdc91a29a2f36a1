"""Decides which term segments to merge. journal/term-segments.md has the measurements.

Every search pays for each segment, and every merge for each byte. A segment is merged with its successors
once it is at most `size_ratio` times their size. So a row is rewritten about `size_ratio` times per level.
"""

from collections.abc import Sequence

from tenbridge.terms.segment import MAX_SEGMENT_ROWS, Segment

# During a bulk load, four segments of equal size become one.
MIN_SIZE_RATIO = 1 / 3
MAX_SIZE_RATIO = 64.0
# Between those limits, each level of a shard rewrites about this many rows per second.
MERGED_ROWS_PER_S = 1_000


def compute_size_ratio(rows_per_s: float) -> float:
    return max(MERGED_ROWS_PER_S / max(rows_per_s, MERGED_ROWS_PER_S / MAX_SIZE_RATIO), MIN_SIZE_RATIO)


def select_merged_segments(
    segments: Sequence[Segment], size_ratio: float, max_bytes: float
) -> Sequence[Segment]:
    """Return the longest suffix of consecutive `segments` that is due for a merge, or the last one."""
    first_index, later_size = len(segments) - 1, len(segments[-1].content)
    for index in reversed(range(first_index)):
        size = len(segments[index].content)
        if later_size + size > max_bytes or segments[-1].stop - segments[index].start > MAX_SEGMENT_ROWS:
            break
        if size <= size_ratio * later_size:
            first_index = index
        later_size += size
    return segments[first_index:]
