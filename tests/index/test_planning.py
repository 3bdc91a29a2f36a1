import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.index.bitmaps import count_set_bits, find_set_bits
from tenbridge.index.planning import SegmentUsage, choose_rebuild_level, compute_tail_limit


@pytest.mark.parametrize(("rows_per_step", "max_builds_per_row"), [(500, 25), (1_000_000, 8)])
def test_growth_keeps_few_segments_at_amortized_cost(rows_per_step, max_builds_per_row):
    segments, tail_count, built_count = [], 0, 0
    for row_count in range(rows_per_step, 30_000_001, rows_per_step):
        tail_count += rows_per_step
        level = choose_rebuild_level(segments, tail_count, purge=False)
        if level is not None:
            size = tail_count + sum(segment.live_count for segment in segments[level:])
            segments[level:] = [SegmentUsage(size, size)]
            tail_count, built_count = 0, built_count + size
        assert len(segments) <= 6
        assert tail_count < compute_tail_limit(row_count)
    assert built_count / 30_000_000 <= max_builds_per_row


def test_segment_with_many_dead_rows_is_rebuilt():
    large = SegmentUsage(1_000_000, 900_000)
    assert choose_rebuild_level([large, SegmentUsage(10_000, 9_000)], 0, purge=False) is None
    assert choose_rebuild_level([large, SegmentUsage(10_000, 7_000)], 0, purge=False) == 1
    assert choose_rebuild_level([large, SegmentUsage(10_000, 10_000)], 0, purge=True) == 0


@settings(deadline=None)
@given(st.binary(max_size=40), st.data())
def test_bit_ranges_match_reference(content, data):
    bitmap = np.frombuffer(content, np.uint8)
    start, stop = (data.draw(st.integers(0, 8 * len(content))) for _ in range(2))
    expected = [index for index in range(start, stop) if content[index >> 3] >> (index & 7) & 1]
    assert find_set_bits(bitmap, start, stop).tolist() == expected
    assert count_set_bits(bitmap, start, stop) == len(expected)
