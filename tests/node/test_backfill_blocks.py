from itertools import pairwise

from tenbridge.node import backfill


def test_small_blocks_are_followed_by_large_ones_without_a_gap():
    starts = [backfill.compute_block_start(block) for block in range(51)]
    assert starts[0] == 0
    assert [stop - start for start, stop in pairwise(starts)] == [1_024] * 48 + [4_096] * 2
