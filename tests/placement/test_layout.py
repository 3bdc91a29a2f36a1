from itertools import combinations

import pytest

from tenbridge.errors import ConfigurationError
from tenbridge.placement.layout import place_shards


@pytest.mark.parametrize("node_count", range(3, 25))
def test_placement_is_complete_balanced_and_spread(node_count):
    placement = place_shards(8, 3, node_count)
    assert [sum(shard in shards for shards in placement) for shard in range(8)] == [3] * 8
    assert max(map(len, placement)) - min(map(len, placement)) <= 1
    if node_count % 3 == 0:
        assert len(set(placement)) == node_count // 3
    else:
        max_shared_count = max(len(set(first) & set(second)) for first, second in combinations(placement, 2))
        assert max_shared_count <= {4: 4, 5: 3, 7: 2}.get(node_count, 1)


@pytest.mark.parametrize("node_count", [2, 25])
def test_impossible_node_count_is_refused(node_count):
    with pytest.raises(ConfigurationError, match=f"node_count={node_count}"):
        place_shards(8, 3, node_count)
