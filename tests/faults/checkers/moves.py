"""Replicas move under faults, and every shard has three serving nodes in every placement."""

from collections import Counter, defaultdict
from itertools import pairwise

REPLICA_COUNT = 3


def check_moves(analysis):
    """The recovery stage ends only after all moves have."""
    if not (resizes := analysis.history.select("resize")):
        return
    replicas_by_site = defaultdict(dict)
    for record in analysis.history.select_successes("site_status"):
        if placement := record.response.get("placement"):
            replicas = {(node["name"], shard) for node in placement["nodes"] for shard in node["shards"]}
            if set(Counter(shard for _, shard in replicas).values()) != {REPLICA_COUNT}:
                yield f"a shard of site={record.site} does not have {REPLICA_COUNT} serving nodes", [record]
            replicas_by_site[record.site][placement["revision"]] = replicas
    moved_count = sum(
        len(later - earlier)
        for replicas in replicas_by_site.values()
        for earlier, later in pairwise(replicas[revision] for revision in sorted(replicas))
    )
    analysis.figures["moves"] = {
        "resizes": sum(each.status == 200 for each in resizes),
        "replicas": moved_count,
    }
    if not moved_count:
        yield "no replica has moved", resizes[:3]
