"""Assignment of shard replicas to the nodes of a site."""

import random
from collections import Counter
from functools import cache
from itertools import combinations

from tenbridge.errors import ConfigurationError

_SWAP_ATTEMPTS = 3_000


@cache
def place_shards(shard_count: int, replica_count: int, node_count: int) -> tuple[tuple[int, ...], ...]:
    """Return the shards of each node, deterministically.

    Replica counts of nodes differ by at most one. If `replica_count` divides `node_count`, the nodes
    form groups with equal shards, so a search needs one node of each group (journal/consortium-runs.md).
    Otherwise two nodes share as few shards as possible, to spread a stalled node's load widely.
    """
    if not replica_count <= node_count <= shard_count * replica_count:
        raise ConfigurationError(
            f"node_count={node_count} must be between replica_count={replica_count} and "
            f"shard_count * replica_count={shard_count * replica_count}"
        )
    groups = [
        frozenset((shard * replica_count + replica) % node_count for replica in range(replica_count))
        for shard in range(shard_count)
    ]
    if node_count % replica_count:
        _spread_groups(groups)
    return tuple(
        tuple(shard for shard, group in enumerate(groups) if node in group) for node in range(node_count)
    )


def _spread_groups(groups: list[frozenset[int]]) -> None:
    """Swap nodes between groups, which preserves the balance, unless the swap increases the overlap."""
    generator = random.Random(0)
    overlap = _measure_overlap(groups)
    for _ in range(_SWAP_ATTEMPTS):
        first, second = generator.randrange(len(groups)), generator.randrange(len(groups))
        if overlap == 0 or groups[first] == groups[second]:
            continue
        swapped_nodes = {
            generator.choice(sorted(groups[first] - groups[second])),
            generator.choice(sorted(groups[second] - groups[first])),
        }
        candidate = list(groups)
        candidate[first] ^= swapped_nodes
        candidate[second] ^= swapped_nodes
        if (candidate_overlap := _measure_overlap(candidate)) <= overlap:
            groups[:], overlap = candidate, candidate_overlap


def _measure_overlap(groups: list[frozenset[int]]) -> int:
    """Return 0 when no two nodes share more than one shard, and grow quadratically from there."""
    shared_counts = Counter(pair for group in groups for pair in combinations(sorted(group), 2))
    return sum(count * (count - 1) for count in shared_counts.values())
