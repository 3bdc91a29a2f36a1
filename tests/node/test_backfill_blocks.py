from itertools import pairwise

from tenbridge.node.builds import backfill


def test_blocks_have_equal_sizes_and_no_gap():
    ranges = [backfill.compute_block_range(block) for block in range(50)]
    assert ranges[0][0] == 0
    assert all(first[1] == second[0] for first, second in pairwise(ranges))
    assert [stop - start for start, stop in ranges] == [backfill.BLOCK_ROWS] * 50
