"""Decides which of this node's replicas may serve a request, and what the caller may see of them."""

from dataclasses import dataclass, field
from operator import attrgetter

from tenbridge.clock import read_clock
from tenbridge.fanout.state import combine_failures
from tenbridge.node.search.short_scans import ShortScan
from tenbridge.node.state.snapshot import NodeSnapshot
from tenbridge.protocol.policy import ShareFilter
from tenbridge.protocol.search import Failure, QueryBatch, ShardRequest
from tenbridge.protocol.versions import Signed
from tenbridge.replication.leases import ReadLease
from tenbridge.terms.release import restrict_selection
from tenbridge.terms.scan import ShardScan

MAX_CACHED_PLANS = 256

_get_expiry = attrgetter("expiry")


@dataclass(slots=True)
class SearchPlan:
    """`shards` can serve now, `unconfirmed_shards` must confirm their log first, and the rest have `failure`.

    `scan` is None for a version probe. `released_fields` is None for whole documents.
    `short_scan` caches the variant of `scan` that is one native call.
    """

    shards: tuple[int, ...] = ()
    unconfirmed_shards: tuple[int, ...] = ()
    failure: Failure | None = None
    needs_lease: bool = False
    superseding_record: Signed | None = None
    scan: ShardScan | None = None
    short_scan: ShortScan | None = None
    released_fields: frozenset[str] | None = None
    share_filter: ShareFilter = ()
    leases: list[ReadLease] = field(default_factory=list)


def plan_search(node: NodeSnapshot, request: ShardRequest, confirmed_shards: tuple[int, ...]) -> SearchPlan:
    """Leases are checked after the request arrived and before the liveness bitmaps are read (P3).

    A plan is cached on the snapshot if every shard holds its lease, as all do during a cutover's fence.
    """
    batch = request.batch
    if batch.options.selection is not None:
        return _create_plan(node, request, confirmed_shards)
    key = (
        batch.version,
        batch.sha256,
        batch.options.exact,
        not batch.limits,
        _needs_terms(batch),
        request.policy_revision,
        node.current_policy.get_share_filter(request.calling_site),
        request.shards,
        confirmed_shards,
    )
    plan = node.plans.get(key)
    if isinstance(plan, SearchPlan) and read_clock() < min(map(_get_expiry, plan.leases)):
        return plan
    plan = _create_plan(node, request, confirmed_shards)
    if 0 < len(plan.leases) == len(request.shards) and len(node.plans) < MAX_CACHED_PLANS:
        node.plans[key] = plan
    return plan


def _create_plan(node: NodeSnapshot, request: ShardRequest, confirmed_shards: tuple[int, ...]) -> SearchPlan:
    batch, now = request.batch, read_clock()
    if node.record is not None and node.record.active.version > batch.version:
        return SearchPlan(failure="version_not_ready", superseding_record=node.signed_record)
    plan = SearchPlan()
    if request.policy_revision is not None:
        if node.current_policy.revision != request.policy_revision:
            return SearchPlan(failure="incomplete")
        plan.released_fields = node.current_policy.released_fields
        plan.share_filter = node.current_policy.get_share_filter(request.calling_site)
    for shard in request.shards:
        replica = node.replicas[shard]
        has_lease = replica.log.has_lease(now)
        if shard in confirmed_shards or (has_lease and batch.version >= replica.fenced_below):
            if failure := _check_replica(node, shard, batch, plan):
                plan.failure = combine_failures(failure, plan.failure)
            else:
                plan.shards += (shard,)
                plan.leases.append(replica.log.lease)
        elif has_lease:
            plan.unconfirmed_shards += (shard,)
            plan.leases.append(replica.log.lease)
        # A lease that was dropped as a precaution returns in one round trip. After a backlog the peers have
        # dropped theirs too, and a failover would sustain it (journal/overload-collapse.md).
        elif request.wait_for_lease or now < replica.log.lease.granted_expiry:
            plan.unconfirmed_shards += (shard,)
        else:
            plan.failure, plan.needs_lease = combine_failures("incomplete", plan.failure), True
    if plan.shards and batch.limits and not plan.unconfirmed_shards:
        plan.scan = _create_scan(node, batch, plan)
    return plan


def _check_replica(node: NodeSnapshot, shard: int, batch: QueryBatch, plan: SearchPlan) -> Failure | None:
    replica = node.replicas[shard]
    record, index = replica.record, node.indexes.get(batch.sha256)
    if batch.is_version_probe:
        # A shard that has lost state may have forgotten that it retired the version.
        if record is None or record.active.version > batch.version or replica.is_witness_recovering:
            return "version_not_ready"
        return None if replica.verify_history() else "incomplete"
    if (
        record is None
        or not any(each.version == batch.version and each.sha256 == batch.sha256 for each in record.models)
        or index is None
        or not index.is_complete(shard, replica.rows)
    ):
        return "version_not_ready"
    if not replica.verify_history():
        return "incomplete"
    needs_terms = plan.share_filter or _needs_terms(batch)
    return "incomplete" if needs_terms and not replica.term_view.is_searchable else None


def _needs_terms(batch: QueryBatch) -> bool:
    options = batch.options
    return bool(options.selection or options.checks_readiness or batch.identifiers or batch.scored_terms)


def _create_scan(node: NodeSnapshot, batch: QueryBatch, plan: SearchPlan) -> ShardScan:
    replicas = {shard: node.replicas[shard] for shard in plan.shards}
    index, exact, selection = node.indexes[batch.sha256], batch.options.exact, batch.options.selection
    if plan.released_fields is None:
        snapshots = {shard: replica.rows for shard, replica in replicas.items()}
    else:
        snapshots = {shard: replica.shared_rows for shard, replica in replicas.items()}
        selection = selection and restrict_selection(selection, plan.released_fields)
    needs_readers = plan.released_fields != frozenset() or (selection and selection.needs_documents)
    return ShardScan(
        index,
        index.prepare_scan(snapshots, exact),
        exact,
        selection,
        snapshots,
        {
            shard: replica.term_view
            for shard, replica in replicas.items()
            if plan.share_filter or _needs_terms(batch)
        },
        {shard: replica.open_reader() for shard, replica in replicas.items() if needs_readers},
        plan.released_fields,
        plan.share_filter,
    )
