from itertools import pairwise

from tenbridge.node import backfill


def test_small_blocks_are_followed_by_large_ones_without_a_gap():
    ranges = [backfill.compute_block_range(block) for block in range(50)]
    assert ranges[0][0] == 0
    assert all(first[1] == second[0] for first, second in pairwise(ranges))
    assert [stop - start for start, stop in ranges] == [1_024] * 48 + [4_096] * 2
