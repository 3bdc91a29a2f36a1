"""Matches members' watches against this site's documents, under its policy, quotas and audit."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice

from msgspec.structs import replace

from tenbridge.audit.log import AuditLog
from tenbridge.clock import read_clock
from tenbridge.errors import PermissionDeniedError, UnavailableError
from tenbridge.limits import MAX_K
from tenbridge.node.state.policy import PolicyService
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.watches.pages import CachedPage, PageCache
from tenbridge.node.watches.positions import PositionCodec
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.watches import (
    READ_SITE_SCOPE,
    SCAN_SHARD,
    SCAN_SITE,
    Match,
    PagedReply,
    QueryPages,
    ShardCursor,
    ShardMatches,
    ShardScanRequest,
    SiteScan,
    SiteScanRequest,
    SiteScope,
    Visibility,
    call_with_pages,
)
from tenbridge.storage.put_history import find_last_time
from tenbridge.terms.watch_scan import WatchScan
from tenbridge.transport.network import Network

# The caller's own deadline normally ends a call sooner.
CALL_TIMEOUT_S = 10.0
# All members share the scan thread, so each scan of a shard returns after about this long.
SCAN_TIME_LIMIT_S = 0.1


class WatchScanService:
    def __init__(self, network: Network, shards: LocalShards, policy: PolicyService, audit: AuditLog) -> None:
        self._site = network.get_site(network.identity.site)
        self._shards = shards
        self._policy = policy
        self._audit = audit
        self._pages = PageCache()
        self._executor = ThreadPoolExecutor(1, "watch")
        network.register(SCAN_SITE, self._scan_site)
        network.register(SCAN_SHARD, self._scan_shard)
        network.register(READ_SITE_SCOPE, self._read_scope)

    async def _scan_site(self, caller: Identity, request: SiteScanRequest) -> PagedReply[SiteScan]:
        """A new watch costs one query of the quota, as does each later reply that has matches."""
        scope = await self._read_permitted_scope(caller, request)
        pages, missing_digests = await self._pages.load_pages(caller.site, request.pages)
        if missing_digests:
            return PagedReply(None, missing_digests)
        visibility = self._get_visibility(caller, scope, pages.values())
        released_fields = None if visibility is None else visibility.released_fields
        if not pages:
            return PagedReply(SiteScan(time.time(), released_fields))
        codec = PositionCodec(scope.secret, caller.site, self._shards.shard_count, visibility)
        cursors, start_times_ms, refused_count = (
            codec.decode_position(request.position),
            request.start_times_ms,
            0,
        )
        new_numbers: list[int] = []
        if visibility is not None and start_times_ms and cursors is None:
            new_numbers = list(islice(start_times_ms, self._charge_quota(caller, len(start_times_ms))))
            refused_count = len(start_times_ms) - len(new_numbers)
            start_times_ms = {number: start_times_ms[number] for number in new_numbers}
        results = await self._scan_shards(caller.site, pages, visibility, cursors, start_times_ms)
        matches = [match for result in results for match in result.matches]
        # The scan may have waited for a shard whose recovery closed the site.
        if matches and await self._read_permitted_scope(caller, request) != scope:
            raise UnavailableError("the policy changed during the scan")
        if visibility is not None and (matches or new_numbers):
            if not new_numbers:
                self._charge_quota(caller, 1)
            await self._record_matches(caller, pages.values(), new_numbers, matches)
        cursors = [result.cursor for result in results]
        is_complete = all(cursor.is_complete for cursor in cursors)
        position, time_ms = codec.encode_position(cursors), max(result.scan_time_ms for result in results)
        return PagedReply(
            SiteScan(time.time(), released_fields, matches, position, is_complete, refused_count, time_ms)
        )

    async def _read_permitted_scope(self, caller: Identity, request: SiteScanRequest) -> SiteScope:
        scope = await self._site.call_any(READ_SITE_SCOPE, Empty(), CALL_TIMEOUT_S, 0)
        policy, name = scope.policy, self._site.entry.name
        is_serving = policy.closed_reason is None if caller.site == name else policy.is_serving(caller.site)
        if not is_serving or policy.revision < request.min_policy_revision:
            raise PermissionDeniedError(f"site={name!r} does not serve site={caller.site!r}")
        self._shards.learn_policy(policy)
        return scope

    def _get_visibility(
        self, caller: Identity, scope: SiteScope, pages: Iterable[CachedPage]
    ) -> Visibility | None:
        if caller.site == self._site.entry.name:
            return None
        if not all(scope.policy.admits_purpose(purpose) for page in pages for purpose in page.purposes):
            raise PermissionDeniedError(f"site={self._site.entry.name!r} requires a purpose")
        return Visibility(scope.policy.released_fields, scope.policy.get_share_filter(caller.site))

    def _charge_quota(self, caller: Identity, query_count: int) -> int:
        """Return how many queries are admitted. What cannot be recorded uses none of the quota."""
        self._audit.admit_request()
        if admitted_count := self._policy.charge_quota(caller.site, query_count):
            return admitted_count
        raise PermissionDeniedError(f"site={caller.site!r} has used up its quota")

    async def _scan_shards(
        self,
        calling_site: str,
        pages: Mapping[bytes, CachedPage],
        visibility: Visibility | None,
        cursors: list[ShardCursor] | None,
        start_times_ms: dict[int, int] | None,
    ) -> list[ShardMatches]:
        contents = {digest: page.encode_page for digest, page in pages.items()}
        # A baseline ends with the rows that its first scan saw.
        shard_cursors = {
            shard: cursor
            for shard, cursor in enumerate(cursors or [ShardCursor()] * self._shards.shard_count)
            if not (cursors and start_times_ms is not None and cursor.is_complete)
        }

        async def call_shard(shard: int, sent_pages: QueryPages) -> PagedReply[ShardMatches]:
            max_count = MAX_K // len(shard_cursors)
            request = ShardScanRequest(
                sent_pages, shard, calling_site, visibility, shard_cursors[shard], start_times_ms, max_count
            )
            return await self._site.call_any(SCAN_SHARD, request, CALL_TIMEOUT_S, shard)

        async def scan_shard(shard: int) -> ShardMatches:
            if cursors and shard not in shard_cursors:
                return ShardMatches([], cursors[shard])
            return await call_with_pages(partial(call_shard, shard), contents)

        return await asyncio.gather(*map(scan_shard, range(self._shards.shard_count)))

    async def _record_matches(
        self, caller: Identity, pages: Iterable[CachedPage], new_numbers: list[int], matches: list[Match]
    ) -> None:
        hit_ids: defaultdict[int, list[str]] = defaultdict(list, {number: [] for number in new_numbers})
        for match in matches:
            hit_ids[match.number].append(match.document_id)
        origins = {
            query.number: query.origin
            for each in pages
            for query in each.page.queries
            if query.number in hit_ids
        }
        for number, origin in origins.items():
            self._audit.record_event(
                "foreign_watch",
                origin.pseudonym.hex(),
                origin.request_id.hex(),
                site=caller.site,
                gateway=caller.name,
                purpose=origin.purpose,
                hit_ids=hit_ids[number],
            )
        await self._audit.persist_records()

    async def _scan_shard(self, caller: Identity, request: ShardScanRequest) -> PagedReply[ShardMatches]:
        pages, missing_digests = await self._pages.load_pages(request.calling_site, request.pages)
        if missing_digests:
            return PagedReply(None, missing_digests)
        replica = self._shards.get_replica(request.shard)
        # Under a lease alone, an acknowledged put could be absent from a baseline.
        if request.start_times_ms is not None or not replica.log.has_lease(read_clock()):
            await replica.log.confirm_read()
        replica.require_recorded_losses()
        cursor, generation = request.cursor, self._shards.get_generation(request.shard)
        if cursor.generation != generation:
            cursor = ShardCursor(generation)
        scan = _create_scan(replica, request)
        if not scan.view.is_searchable or scan.rows.row_count < cursor.stop_row:
            raise UnavailableError(f"this replica of shard={request.shard} is catching up")
        if cursor.is_complete and cursor.stop_row == scan.rows.row_count:
            return PagedReply(ShardMatches([], cursor))
        query_pages, time_ms = [each.page for each in pages.values()], time.time_ns() // 1_000_000

        def find_matches() -> ShardMatches:
            last_time_ms = 0 if scan.start_times_ms is None else find_last_time(scan.store, time_ms)
            result = scan.find_matches(query_pages, cursor, request.max_match_count, SCAN_TIME_LIMIT_S)
            return replace(result, scan_time_ms=last_time_ms)

        return PagedReply(await asyncio.get_running_loop().run_in_executor(self._executor, find_matches))

    async def _read_scope(self, caller: Identity, request: Empty) -> SiteScope:
        replica = self._shards.get_replica(0)
        if not replica.log.has_lease(read_clock()):
            await replica.log.confirm_read()
        replica.require_recorded_losses()
        access = replica.state.control.access
        if not access.site_id:
            raise UnavailableError("not every shard has received a model yet")
        return SiteScope(access.policy, access.site_id)


def _create_scan(replica: ShardReplica, request: ShardScanRequest) -> WatchScan:
    rows = replica.rows if request.visibility is None else replica.shared_rows
    view, reader = replica.terms.get_view(), replica.open_reader()
    return WatchScan(replica.state.store, rows, view, reader, request.visibility, request.start_times_ms)
