"""Searches of the replicas that this node hosts."""

import asyncio
import logging
import math
import os
import random
from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial

from tenbridge.clock import read_clock
from tenbridge.errors import (
    ConfigurationError,
    InvalidRequestError,
    LimitExceededError,
    OverloadedError,
    TenbridgeError,
)
from tenbridge.index.version_index import PreparedScan
from tenbridge.node.hit_documents import DOCUMENT_READ_S, NO_FIELDS, collect_documents, select_probable_hits
from tenbridge.node.loop_load import LoopLoad
from tenbridge.node.scan_pool import ScanPool
from tenbridge.node.shards import LocalShards
from tenbridge.protocol.search import QueryBatch, SearchCounters, ShardRequest, ShardResult
from tenbridge.replication.leases import ReadLease
from tenbridge.search.hedging import classify_error
from tenbridge.storage.document_store import DocumentReader
from tenbridge.storage.rows import RowSnapshot
from tenbridge.terms.release import NO_ROWS, restrict_selection
from tenbridge.terms.scan import MAX_RESIDENT_ROWS, TermScan

logger = logging.getLogger(__name__)

MAX_CACHED_PLANS = 256
MAX_SCAN_THREADS = 16
SCAN_THREADS_PER_CORE = 0.5
MAX_QUEUE_DELAY_S = 0.25
MAX_EXACT_QUEUE_DELAY_S = 30.0

STALL_VARIABLE = "TENBRIDGE_STALL_FRACTION"
STALL_S = 0.2

Reporter = Callable[[ShardResult], None]


def read_stall_fraction() -> float:
    """Stall injection measures hedging (journal/search-fan-out.md). It only adds latency, so it is off unless
    a benchmark sets the variable in the node's environment.
    """
    value = os.environ.get(STALL_VARIABLE, "0")
    try:
        fraction = float(value)
    except ValueError as error:
        raise ConfigurationError(f"{STALL_VARIABLE}={value!r} is not a number") from error
    if not 0 <= fraction <= 1:
        raise ConfigurationError(f"{STALL_VARIABLE}={value!r} is not between 0 and 1")
    return fraction


@dataclass(slots=True)
class SearchPlan:
    """The shards of a request, by what each can do at this moment.

    `released_fields` is None for whole documents. `terms` is set if the batch needs the term index.
    """

    released_fields: frozenset[str] | None
    shard_count: int
    skips_private_rows: bool = False
    may_read_disk: bool = False
    scan: PreparedScan | None = None
    terms: TermScan | None = None
    leases: list[ReadLease] = field(default_factory=list)
    snapshots: dict[int, RowSnapshot] = field(default_factory=dict)
    readers: dict[int, DocumentReader] = field(default_factory=dict)
    unconfirmed_shards: list[int] = field(default_factory=list)
    failures: list[ShardResult] = field(default_factory=list)


class LocalSearcher:
    def __init__(self, shards: LocalShards, counters: SearchCounters) -> None:
        self._shards = shards
        self._counters = counters
        self.loop_load = LoopLoad()
        # The estimate for the latest ordinary scan.
        self.seconds_per_query = 0.0
        self._stall_fraction = read_stall_fraction()
        # Each further thread also competes with the event loop for the GIL (journal/site-profile.md).
        thread_count = min(math.ceil(SCAN_THREADS_PER_CORE * len(os.sched_getaffinity(0))), MAX_SCAN_THREADS)
        self._pool = ScanPool(thread_count, MAX_QUEUE_DELAY_S)
        self._exact_pool = ScanPool(max(thread_count // 2, 1), MAX_EXACT_QUEUE_DELAY_S)

    def draw_stalls(self, shards: Iterable[int]) -> Collection[int]:
        """Return the shards on which one attempt is delayed. There are none outside benchmarks."""
        if not self._stall_fraction:
            return ()
        stalled_shards = [shard for shard in shards if random.random() < self._stall_fraction]
        self._counters.injected_stalls += len(stalled_shards)
        return stalled_shards

    def find_ready_plan(self, request: ShardRequest, shards: Sequence[int]) -> SearchPlan | None:
        """Return a plan for `start_scan` if every one of `shards` can serve now.

        A plan stays valid, but for its leases, and cached, until the node applies an entry.
        """
        batch, cache = request.batch, self._shards.search_cache
        if not shards or not batch.limits or batch.options.selection is not None:
            return None
        key = (
            batch.version,
            batch.sha256,
            batch.options.exact,
            bool(batch.identifiers),
            request.is_own_site,
            request.omits_documents,
            request.policy_revision,
            *shards,
        )
        plan: SearchPlan | None = cache.get(key)
        if plan is None:
            plan = self._plan_search(request, shards, is_confirmed=False)
            if len(plan.snapshots) < len(shards):
                return None
            if plan.scan is not None and not batch.options.exact:
                self.seconds_per_query = plan.scan.seconds_per_query
            if len(cache) < MAX_CACHED_PLANS:
                cache[key] = plan
        now = read_clock()
        for lease in plan.leases:
            if now >= lease.expiry:
                return None
        return plan

    def start_scan(
        self, request: ShardRequest, plan: SearchPlan, report: Reporter
    ) -> Callable[[], None] | None:
        """Call `report` in the event loop. For a scan in the pool, return a function that dequeues it."""
        scan = self._submit_plan(request, plan)
        if isinstance(scan, ShardResult):
            report(scan)
            return None
        loop = asyncio.get_running_loop()

        def report_result(future: Future[ShardResult]) -> None:
            if not future.cancelled() and not loop.is_closed():
                loop.call_soon_threadsafe(report, future.result())

        def cancel_scan() -> None:
            scan.cancel()

        scan.add_done_callback(report_result)
        return cancel_scan

    async def search(self, request: ShardRequest, stalled_shards: Collection[int], report: Reporter) -> None:
        """Report each shard exactly once, so that a waiting shard does not delay the others."""
        async with asyncio.TaskGroup() as group:
            if stalled_shards:
                group.create_task(self._search_after_stall(request, list(stalled_shards), report))
            shards = [shard for shard in request.shards if shard not in stalled_shards]
            await self._search_shards(request, shards, report, is_confirmed=False)

    async def _search_shards(
        self, request: ShardRequest, shards: list[int], report: Reporter, is_confirmed: bool
    ) -> None:
        plan = None if is_confirmed else self.find_ready_plan(request, shards)
        plan = plan or self._plan_search(request, shards, is_confirmed)
        async with asyncio.TaskGroup() as group:
            for shard in plan.unconfirmed_shards:
                group.create_task(self._search_after_confirmation(request, shard, report))
            for failure in plan.failures:
                report(failure)
            if plan.snapshots:
                scan = self._submit_plan(request, plan)
                report(scan if isinstance(scan, ShardResult) else await asyncio.wrap_future(scan))

    async def _search_after_confirmation(self, request: ShardRequest, shard: int, report: Reporter) -> None:
        try:
            await self._shards.replicas[shard].log.confirm_read()
        except TenbridgeError as error:
            report(ShardResult([shard], failure=classify_error(error)))
        else:
            await self._search_shards(request, [shard], report, is_confirmed=True)

    async def _search_after_stall(self, request: ShardRequest, shards: list[int], report: Reporter) -> None:
        await asyncio.sleep(STALL_S)
        await self._search_shards(request, shards, report, is_confirmed=False)

    def _plan_search(self, request: ShardRequest, shards: Sequence[int], is_confirmed: bool) -> SearchPlan:
        """The lease is checked after the request arrived and before the liveness bitmap is read (P3)."""
        batch, local = request.batch, self._shards
        version = batch.version
        plan = SearchPlan(None if request.is_own_site else local.policy.released_fields, local.shard_count)
        selection = batch.options.selection
        if selection is not None and plan.released_fields is not None:
            selection = restrict_selection(selection, plan.released_fields)
        if request.omits_documents:
            plan.released_fields = NO_FIELDS
        needs_terms = selection is not None or bool(batch.identifiers)
        needs_readers = plan.released_fields != NO_FIELDS or (
            selection is not None and selection.needs_documents
        )
        term_views = {}
        index = local.get_index(batch.sha256)
        if local.record is not None and local.record.active.version > version:
            plan.failures.append(
                ShardResult(list(shards), failure="version_not_ready", record=local.signed_record)
            )
            return plan
        if request.policy_revision is not None and request.policy_revision != local.policy.revision:
            plan.failures.append(ShardResult(list(shards), failure="incomplete"))
            return plan
        now = read_clock()
        for shard in shards:
            replica = local.replicas[shard]
            if not is_confirmed:
                has_lease = replica.log.has_lease(now)
                if not has_lease and not request.wait_for_lease:
                    plan.failures.append(ShardResult([shard], failure="incomplete", needs_lease=True))
                    continue
                if not has_lease or version < replica.fenced_below:
                    plan.unconfirmed_shards.append(shard)
                    continue
            record, rows = replica.record, replica.rows
            if not batch.limits:
                can_serve = record is None or record.active.version <= version
            else:
                can_serve = (
                    record is not None
                    and any(each.version == version and each.sha256 == batch.sha256 for each in record.models)
                    and index is not None
                    and index.is_complete(shard, rows)
                )
            if not can_serve:
                plan.failures.append(ShardResult([shard], failure="version_not_ready"))
                continue
            if needs_terms:
                if not (term_view := replica.terms.get_view()).is_searchable:
                    plan.failures.append(ShardResult([shard], failure="incomplete"))
                    continue
                term_views[shard] = term_view
            plan.snapshots[shard] = rows if request.is_own_site else replica.shared_rows
            plan.skips_private_rows |= plan.snapshots[shard] is not rows
            plan.leases.append(replica.log.lease)
            if needs_readers:
                plan.readers[shard] = replica.open_reader()
        if index is not None and plan.snapshots and batch.limits:
            row_count = sum([rows.row_count for rows in plan.snapshots.values()])
            plan.may_read_disk = (needs_terms or needs_readers) and row_count > MAX_RESIDENT_ROWS
            plan.scan = index.prepare_scan(plan.snapshots, batch.options.exact)
            if needs_terms:
                plan.terms = TermScan(
                    index, plan.scan, batch.options.exact, selection, plan.snapshots, term_views, plan.readers
                )
        return plan

    def _count_scans(self, request: ShardRequest, plan: SearchPlan) -> None:
        scan_count = len(plan.snapshots) * len(request.batch.limits)
        self._counters.shard_scans += scan_count
        if request.is_hedge:
            self._counters.hedged_shard_scans += scan_count

    def _submit_plan(self, request: ShardRequest, plan: SearchPlan) -> ShardResult | Future[ShardResult]:
        self._count_scans(request, plan)
        estimated_s = _estimate_seconds(request.batch, plan)
        if estimated_s <= self.loop_load.inline_limit_s and not plan.may_read_disk:
            return _scan_shards(request.batch, plan)
        pool = self._exact_pool if request.batch.options.exact else self._pool
        try:
            return pool.submit_scan(partial(_scan_shards, plan=plan), request, estimated_s)
        except OverloadedError:
            return ShardResult(list(plan.snapshots), failure="overloaded")


def _estimate_seconds(batch: QueryBatch, plan: SearchPlan) -> float:
    # The estimate for segments allows for the low k-th score of a few shards, which floors replace.
    segment_factor = len(plan.snapshots) / plan.shard_count if batch.floors else 1.0
    scan_s = 0.0 if plan.scan is None else plan.scan.estimate_seconds(batch.limits, segment_factor)
    if plan.terms is not None:
        scan_s += plan.terms.estimate_seconds(batch)
    return scan_s + DOCUMENT_READ_S * sum(batch.limits) if plan.readers else scan_s


def _scan_shards(batch: QueryBatch, plan: SearchPlan) -> ShardResult:
    """Thread-safe. A local failure becomes a failed result, so that another replica answers."""
    shards = list(plan.snapshots)
    if plan.scan is None:
        return ShardResult(shards)
    try:
        if plan.terms is None:
            block = plan.scan.search(batch.vectors, batch.limits, batch.floors)
        else:
            block = plan.terms.search(batch)
        read_block = block
        if plan.released_fields is None and batch.options.selection is None:
            read_block = select_probable_hits(block, batch.limits, len(shards) / plan.shard_count)
        documents = collect_documents(read_block, plan.readers, plan.released_fields) if plan.readers else []
    except LimitExceededError:
        return ShardResult(shards, failure="incomplete")
    except InvalidRequestError:
        return ShardResult(shards, failure="refused")
    except Exception:
        logger.exception("search failed: shards=%s version=%d", shards, batch.version)
        return ShardResult(shards, failure="incomplete")
    is_withheld = plan.terms is not None and plan.terms.selection is NO_ROWS
    return ShardResult(
        shards, block, documents, is_withheld=is_withheld, skips_private_rows=plan.skips_private_rows
    )
