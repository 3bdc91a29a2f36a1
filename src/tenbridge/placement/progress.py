"""Describes the progress of a site's moves. No I/O."""

from collections.abc import Mapping

from tenbridge.protocol.placement import (
    MoveStage,
    PlacementReport,
    PlacementStatus,
    ReplicaMove,
    ReplicaReport,
    SitePlacement,
)

# The share of a move's duration that precedes each stage, and that the stage takes (journal/placement.md).
_STAGE_SHARES: dict[MoveStage, tuple[float, float]] = {
    "waiting": (0.0, 0.0),
    "documents": (0.0, 0.5),
    "vectors": (0.5, 0.2),
    "terms": (0.7, 0.1),
    "segments": (0.8, 0.15),
    "models": (0.95, 0.0),
    "ready": (0.95, 0.0),
}
# A voter at one of these stages does not count as serving, so its peers neither restart nor leave.
_STAGE_ACTIVITIES: dict[MoveStage, str] = {
    "documents": "catching up on",
    "vectors": "filling in the vectors of",
    "terms": "building the term index of",
    "segments": "building the vector index of",
    "models": "loading the model for",
}
# The former nodes still have to restart, and to delete their files.
_MAX_RUNNING_FRACTION = 0.99
# Below this, the elapsed time is mostly the new node's restart.
_MIN_ESTIMATED_FRACTION = 0.05


def describe_placement(
    placement: SitePlacement, reports: Mapping[str, PlacementReport], is_closed: bool, now: float
) -> PlacementStatus:
    """`reports` has the nodes that answer, and `now` is the Unix time."""
    moves = []
    for node in placement.nodes:
        replicas = reports[node.name].replicas if node.name in reports else {}
        for shard in sorted(set(node.target_shards).difference(node.shards)):
            replica = replicas.get(shard, ReplicaReport("waiting"))
            start, share = _STAGE_SHARES[replica.stage]
            moves.append(ReplicaMove(shard, node.name, replica.stage, start + share * replica.fraction))
    blockers = _list_blockers(placement, reports, is_closed) if placement.is_moving else []
    fraction, remaining_s = 1.0, 0.0 if not placement.is_moving else None
    if _count_missing_targets(placement):
        fraction = 0.0
    elif placement.is_moving:
        pending_count = sum(1 - move.fraction for move in moves)
        fraction = min(1 - pending_count / max(placement.move_count, len(moves), 1), _MAX_RUNNING_FRACTION)
        # The first moves have no `start_time` until their targets are chosen.
        if fraction >= _MIN_ESTIMATED_FRACTION and placement.start_time:
            remaining_s = max(now - placement.start_time, 0) * (1 - fraction) / fraction
    return PlacementStatus(
        revision=placement.revision,
        nodes=placement.nodes,
        is_moving=placement.is_moving,
        fraction=fraction,
        estimated_remaining_s=remaining_s,
        moves=moves,
        blockers=blockers,
    )


def _count_missing_targets(placement: SitePlacement) -> int:
    kept_count = sum(bool(node.target_shards) and not node.is_leaving for node in placement.nodes)
    return abs(placement.active_count - kept_count)


def _list_blockers(
    placement: SitePlacement, reports: Mapping[str, PlacementReport], is_closed: bool
) -> list[str]:
    blockers = ["the site is closed"] if is_closed else []
    if any(report.is_erasing for report in reports.values()):
        blockers.append("an erasure is running")
    for node in placement.nodes:
        report = reports.get(node.name)
        if report is None:
            if node.shards or node.target_shards or node.is_leaving or _count_missing_targets(placement):
                blockers.append(f"{node.name} does not answer")
            continue
        if report.activity and node.hosted_shards != node.target_shards:
            blockers.append(f"{node.name} is {report.activity}")
        if report.has_leftover_files:
            blockers.append(f"{node.name} has not deleted its former shards")
        stages = {shard: report.replicas[shard].stage for shard in node.shards if shard in report.replicas}
        for stage, activity in _STAGE_ACTIVITIES.items():
            if shards := [shard for shard in stages if stages[shard] == stage]:
                blockers.append(f"{node.name} is {activity} shards {shards}")
    return blockers
