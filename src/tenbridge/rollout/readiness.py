"""Derives a site's health and readiness from the reports of its nodes. No I/O."""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from tenbridge.config import SiteEntry
from tenbridge.protocol.policy import SitePolicy
from tenbridge.protocol.status import BuildProgress, NodeStatus, ReplicaStatus, SiteProgress, SiteStatus
from tenbridge.protocol.versions import ModelReference, RolloutRecord
from tenbridge.rollout.signing import decode_signed


def summarize_site(site: SiteEntry, nodes: Sequence[NodeStatus]) -> SiteStatus:
    """`nodes` holds the reports of the nodes that answered."""
    signed_record, record = None, None
    for node in nodes:
        if node.record and (node_record := decode_signed(node.record, RolloutRecord)).supersedes(record):
            signed_record, record = node.record, node_record
    # After shard 0 has lost every copy, only other nodes hold the record. The coordinator must send it again.
    shard_0_records = [node.record for node in nodes if any(item.shard == 0 for item in node.replicas)]
    if shard_0_records and not any(shard_0_records):
        signed_record = None
    builds = [_assess_build(site, nodes, record.active)] if record else []
    if record and record.building:
        serving_nodes = _omit_refilling_replicas(site, nodes, record.active.version)
        builds.append(_assess_build(site, serving_nodes, record.building))
    newest_replicas: dict[int, ReplicaStatus] = {}
    for replica in sorted(
        (item for node in nodes for item in node.replicas), key=lambda r: (r.generation, r.applied_index)
    ):
        newest_replicas[replica.shard] = replica
    problems = _list_problems(site, nodes, record)
    document_count = sum(replica.document_count for replica in newest_replicas.values())
    return SiteStatus(
        progress=SiteProgress(
            site=site.name,
            record=signed_record,
            builds=builds,
            stored_version_count=max((node.stored_version_count for node in nodes), default=0),
            is_witness_recovering=any(node.is_witness_recovering for node in nodes),
            rounded_document_count=round(document_count, 1 - len(str(document_count))),
            lacks_majority=bool(_list_minority_shards(site, nodes)),
        ),
        document_count=document_count,
        healthy=not problems,
        problems=problems + [f"{node.name}: {problem}" for node in nodes for problem in node.problems],
        nodes=list(nodes),
    )


def describe_to_coordinator(
    progress: SiteProgress, policy: SitePolicy, includes_blocked_members: bool = False
) -> SiteProgress:
    """All members see the result. An exact ratio of row counts would give them the document count."""
    builds = [
        replace(
            build,
            fraction=math.floor(100 * build.fraction) / 100,
            estimated_remaining_s=build.estimated_remaining_s and float(f"{build.estimated_remaining_s:.1g}"),
        )
        for build in progress.builds
    ]
    members = decode_signed(progress.record, RolloutRecord).members if progress.record else ()
    blocked_members = policy.blocked_sites.intersection(members)
    return replace(
        progress,
        builds=builds,
        serves_members=policy.serve_foreign and not policy.closed_reason,
        blocks_members=bool(blocked_members),
        blocked_members=blocked_members if includes_blocked_members else frozenset(),
    )


def _list_minority_shards(site: SiteEntry, nodes: Sequence[NodeStatus]) -> list[int]:
    live_counts = Counter(replica.shard for node in nodes for replica in node.replicas if replica.caught_up)
    return [
        shard
        for shard in range(site.shard_count)
        if live_counts[shard] <= len(site.get_replica_nodes(shard)) // 2
    ]


def _list_problems(site: SiteEntry, nodes: Sequence[NodeStatus], record: RolloutRecord | None) -> list[str]:
    answered_names = {node.name for node in nodes}
    problems = [f"{node.name} does not answer" for node in site.nodes if node.name not in answered_names]
    problems += sorted(_describe_gateway_failures(nodes).values())
    if record is None:
        return [*problems, "the site has not yet received a model from the coordinator"]
    version = record.active.version
    for node in nodes:
        if version not in node.loaded_versions:
            problems.append(f"{node.name} has not loaded version {version}")
        problems += [f"{node.name} {stall}" for stall in node.stalls]
        problems += [
            f"{node.name} makes no progress in building version {stalled_version}"
            for stalled_version in node.stalled_versions
            if not _has_built(node, stalled_version)
        ]
        shards_by_problem: dict[str, list[int]] = {}
        for replica in node.replicas:
            if replica.awaited_peers:
                problem = f"waits for {', '.join(replica.awaited_peers)} before it recovers"
            elif not replica.caught_up:
                problem = "is catching up on"
            elif (
                not replica.is_voter and replica.configuration and node.name in replica.configuration.members
            ):
                problem = "does not vote yet in"
            elif replica.missing_vector_counts.get(version) != 0:
                problem = f"lacks vectors of version {version} in"
            elif not replica.has_term_index:
                problem = "is rebuilding the term index of"
            else:
                continue
            shards_by_problem.setdefault(problem, []).append(replica.shard)
        problems += [f"{node.name} {text} shards {shards}" for text, shards in shards_by_problem.items()]
    return problems


def _describe_gateway_failures(nodes: Sequence[NodeStatus]) -> dict[str, str]:
    return {
        name: f"{name} cannot store a model: {cause}"
        for node in nodes
        for name, cause in node.gateway_failures.items()
    }


def _list_gateway_blockers(nodes: Sequence[NodeStatus], model: ModelReference) -> list[str]:
    """A gateway that cannot store `model` is ignored only if another gateway of the site has loaded it."""
    gateways = {name for node in nodes for name in node.gateway_models}
    loaded_gateways = {
        name for node in nodes for name, digests in node.gateway_models.items() if model.sha256 in digests
    }
    failures = _describe_gateway_failures(nodes)
    return [
        failures.get(name, f"{name} is loading the model")
        for name in sorted(gateways - loaded_gateways)
        if name not in failures or not loaded_gateways
    ]


def _omit_refilling_replicas(site: SiteEntry, nodes: Sequence[NodeStatus], version: int) -> list[NodeStatus]:
    """A replica that lacks vectors of the active `version` serves nothing, so a cutover need not wait for it.

    It still counts where its shard has no serving majority, so that a late site reports its progress.
    """
    return _omit_replicas(
        site, nodes, lambda _, replica: replica.caught_up and replica.missing_vector_counts.get(version) == 0
    )


def _omit_replicas(
    site: SiteEntry, nodes: Sequence[NodeStatus], is_kept: Callable[[NodeStatus, ReplicaStatus], bool]
) -> list[NodeStatus]:
    """Omit the other replicas of each shard in which `is_kept` holds for a majority."""
    counts = Counter(replica.shard for node in nodes for replica in node.replicas if is_kept(node, replica))
    served_shards = {
        shard for shard, count in counts.items() if count > len(site.get_replica_nodes(shard)) // 2
    }
    return [
        replace(
            node,
            replicas=[
                each for each in node.replicas if is_kept(node, each) or each.shard not in served_shards
            ],
        )
        for node in nodes
    ]


def _has_built(node: NodeStatus, version: int) -> bool:
    has_vectors = all(replica.missing_vector_counts.get(version) == 0 for replica in node.replicas)
    return has_vectors and version in node.loaded_versions and version in node.indexed_versions


def _omit_stalled_replicas(site: SiteEntry, nodes: Sequence[NodeStatus], version: int) -> list[NodeStatus]:
    """A node whose build has stalled counts as a dead one, in the shards that have a majority without it."""
    stalled_names = {
        node.name for node in nodes if version in node.stalled_versions and not _has_built(node, version)
    }
    return _omit_replicas(site, nodes, lambda node, each: each.caught_up and node.name not in stalled_names)


def _assess_build(site: SiteEntry, nodes: Sequence[NodeStatus], model: ModelReference) -> BuildProgress:
    """A build is ready when it is complete on every replica that can serve, and on a majority per shard."""
    nodes = _omit_stalled_replicas(site, nodes, model.version)
    blockers: list[str] = []
    remaining_times: list[float | None] = []
    for node in nodes:
        replicas = [replica for replica in node.replicas if replica.caught_up]
        counts = [item.missing_vector_counts.get(model.version, item.document_count) for item in replicas]
        if any(counts):
            # The coordinator reads this, and must not learn a count that includes private documents.
            share = sum(counts) / max(sum(replica.document_count for replica in replicas), sum(counts))
            blockers.append(f"{node.name} lacks {max(share, 0.01):.0%} of its vectors")
            blockers += [f"{node.name}: {problem}" for problem in node.problems]
            rate = node.vector_rates.get(model.version, 0)
            indexing_s = node.indexing_times.get(model.version, 0)
            remaining_times.append(sum(counts) / rate + indexing_s if rate > 0 else None)
        elif replicas and (
            model.version not in node.loaded_versions
            or any(model.version not in replica.missing_vector_counts for replica in replicas)
        ):
            blockers.append(f"{node.name} is loading the model")
        elif replicas and model.version not in node.indexed_versions:
            blockers.append(f"{node.name} is indexing the vectors")
            remaining_times.append(node.indexing_times.get(model.version))
    if minority_shards := _list_minority_shards(site, nodes):
        blockers.append(f"shards {minority_shards} have no majority of live replicas")
    blockers += _list_gateway_blockers(nodes, model)
    # Without a quorum no replica counts as caught up, although its index may be complete.
    measured_replicas = [
        each for node in nodes for each in node.replicas if each.caught_up or each.shard in minority_shards
    ]
    total_rows = sum(each.document_count for each in measured_replicas)
    missing_rows = sum(
        each.missing_vector_counts.get(model.version, each.document_count) for each in measured_replicas
    )
    known_times = [seconds for seconds in remaining_times if seconds is not None]
    return BuildProgress(
        version=model.version,
        sha256=model.sha256,
        ready=not blockers,
        fraction=1 - missing_rows / total_rows if total_rows else float(not blockers),
        estimated_remaining_s=max(known_times, default=None if remaining_times or minority_shards else 0.0),
        blockers=blockers,
    )
