"""The choice among peers that host the same shards."""

import random
from collections import Counter
from types import SimpleNamespace

from tenbridge.config import NodeEntry, SiteEntry
from tenbridge.node.search_router import RANKING_INTERVAL_S, ShardRoutes
from tenbridge.search.routing import create_hedge_policy

SITE = SiteEntry(
    name="site",
    ca_certificate="",
    shard_count=2,
    nodes=tuple(NodeEntry(name=name, address="host:1", shards=(int(name > "c"),)) for name in "abcdef"),
)


def test_slow_peer_gets_few_requests_until_it_recovers():
    random.seed(1)
    network = SimpleNamespace(
        identity=SimpleNamespace(name="a"), get_peer=lambda name: SimpleNamespace(name=name)
    )
    routes, now = ShardRoutes(network, SITE, create_hedge_policy(2, 0.01, exact=False)), 0.0

    def count_requests(latencies_s):
        nonlocal now
        counts = Counter()
        for _ in range(3_000):
            now += 1.01 * RANKING_INTERVAL_S
            target = routes.get_routes(now)[1].targets[0]
            counts[target.name] += 1
            for _ in range(5):
                routes.ranking.record_latency(target, latencies_s[target.name])
        return counts

    counts = count_requests({"d": 0.03, "e": 0.01, "f": 0.01})
    assert counts["d"] < 300 and min(counts["e"], counts["f"]) > 1_200
    assert min(count_requests(dict.fromkeys("def", 0.01)).values()) > 850
