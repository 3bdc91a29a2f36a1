"""Matches members' watches against this site's documents, under its policy, quotas and audit."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from msgspec.structs import replace

from tenbridge.audit.log import AuditLog
from tenbridge.clock import read_clock
from tenbridge.errors import PermissionDeniedError, UnavailableError
from tenbridge.limits import MAX_K
from tenbridge.node.state.policy import PolicyService
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.watches.auditing import WatchAuditor
from tenbridge.node.watches.pages import CachedPage, PageCache
from tenbridge.node.watches.positions import Position, PositionCodec
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.watches import (
    READ_SITE_SCOPE,
    READ_VISIBILITY_HISTORY,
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
    VisibilityHistory,
    call_with_pages,
)
from tenbridge.storage.put_history import find_last_time
from tenbridge.storage.visibility_history import get_visibility, has_history, read_history
from tenbridge.terms.watch_history import WalkCache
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
        self._auditor = WatchAuditor(audit)
        # By member, with the policy's revision.
        self._histories: dict[str, tuple[int, VisibilityHistory]] = {}
        # By shard and generation.
        self._walks: defaultdict[tuple[int, int], WalkCache] = defaultdict(WalkCache)
        self._pages = PageCache()
        self._executor = ThreadPoolExecutor(1, "watch")
        network.register(SCAN_SITE, self._scan_site)
        network.register(SCAN_SHARD, self._scan_shard)
        network.register(READ_SITE_SCOPE, self._read_scope)
        network.register(READ_VISIBILITY_HISTORY, self._read_history)

    async def _scan_site(self, caller: Identity, request: SiteScanRequest) -> PagedReply[SiteScan]:
        """A new watch costs one query of the quota, as does each later reply that has matches."""
        scope = await self._read_permitted_scope(caller, request)
        pages, missing_digests = await self._pages.load_pages(caller.site, request.pages)
        if missing_digests:
            return PagedReply(None, missing_digests)
        visibility = (
            None if caller.site == self._site.entry.name else get_visibility(scope.policy, caller.site)
        )
        released_fields = None if visibility is None else visibility.released_fields
        if not pages:
            return PagedReply(SiteScan(self._shards.clock.read_time(), released_fields))
        history = VisibilityHistory()
        if visibility is not None:
            await self._check_purposes(caller, scope, pages.values(), request.start_times_ms is not None)
            history = await self._get_history(caller.site, scope)
        codec = PositionCodec(
            scope.secret, caller.site, self._shards.shard_count, visibility, history.changes
        )
        position, start_times_ms = codec.decode_position(request.position), request.start_times_ms
        new_numbers = list(start_times_ms or ()) if position is None else []
        if start_times_ms is not None and position is not None and position.is_outdated:
            position = None
        template = ShardScanRequest(
            QueryPages([]), 0, caller.site, visibility, ShardCursor(), start_times_ms, 0, history.changes
        )
        template = replace(template, history_start_ms=history.start_time_ms)
        if position is not None:
            template = replace(template, known_visibilities=codec.list_known_visibilities(position))
        results = await self._scan_shards(template, pages, position)
        matches, refused_count = [match for result in results for match in result.matches], 0
        # The scan may have waited for a shard whose recovery closed the site.
        if matches and await self._read_permitted_scope(caller, request) != scope:
            raise UnavailableError("the policy changed during the scan")
        if visibility is not None and (matches or new_numbers):
            matches, refused_count = await self._admit_matches(caller, pages.values(), new_numbers, matches)
        cursors = [result.cursor for result in results]
        return PagedReply(
            SiteScan(
                self._shards.clock.read_time(),
                released_fields,
                matches,
                codec.encode_position(_advance_position(position, cursors)),
                all(cursor.is_complete for cursor in cursors),
                refused_count,
                max(result.scan_time_ms for result in results),
                tuple(sorted({cursor.number for cursor in cursors if not cursor.is_complete})),
            )
        )

    async def _read_permitted_scope(self, caller: Identity, request: SiteScanRequest) -> SiteScope:
        scope = await self._site.call_any(READ_SITE_SCOPE, Empty(), CALL_TIMEOUT_S, 0)
        policy, name = scope.policy, self._site.entry.name
        is_serving = policy.closed_reason is None if caller.site == name else policy.is_serving(caller.site)
        if not is_serving or policy.revision < request.min_policy_revision:
            raise PermissionDeniedError(f"site={name!r} does not serve site={caller.site!r}")
        self._shards.learn_policy(policy)
        return scope

    async def _check_purposes(
        self, caller: Identity, scope: SiteScope, pages: Collection[CachedPage], is_baseline: bool
    ) -> None:
        if not all(scope.policy.admits_purpose(purpose) for page in pages for purpose in page.purposes):
            if is_baseline:
                numbers = [query.number for each in pages for query in each.page.queries]
                await self._auditor.record_scan(caller, pages, [], [], numbers)
            raise PermissionDeniedError(f"site={self._site.entry.name!r} requires a purpose")

    async def _get_history(self, site: str, scope: SiteScope) -> VisibilityHistory:
        if not scope.has_history:
            return VisibilityHistory()
        revision = scope.policy.revision
        if (cached := self._histories.get(site)) is None or cached[0] != revision:
            history = await self._site.call_any(READ_VISIBILITY_HISTORY, (site, revision), CALL_TIMEOUT_S, 0)
            cached = self._histories[site] = revision, history
        return cached[1]

    async def _admit_matches(
        self, caller: Identity, pages: Collection[CachedPage], new_numbers: list[int], matches: list[Match]
    ) -> tuple[list[Match], int]:
        """Return the matches that fit the quota, and how many of `new_numbers` exceed it.

        Only a scan that has succeeded and can be recorded is charged.
        """
        self._audit.admit_request()
        admitted_count = self._policy.charge_quota(caller.site, len(new_numbers) or 1)
        refused_numbers = set(new_numbers[admitted_count:])
        if not admitted_count:
            refused_numbers.update(match.number for match in matches)
        matches = [match for match in matches if match.number not in refused_numbers]
        await self._auditor.record_scan(caller, pages, new_numbers[:admitted_count], matches, refused_numbers)
        if not admitted_count:
            raise PermissionDeniedError(f"site={caller.site!r} has used up its quota")
        return matches, len(refused_numbers)

    async def _scan_shards(
        self, template: ShardScanRequest, pages: Mapping[bytes, CachedPage], position: Position | None
    ) -> list[ShardMatches]:
        contents = {digest: page.encode_page for digest, page in pages.items()}
        cursors = position.cursors if position else [ShardCursor()] * self._shards.shard_count
        # A baseline ends with the rows that its first scan saw.
        shards = [
            shard
            for shard, cursor in enumerate(cursors)
            if not (position and template.start_times_ms is not None and cursor.is_complete)
        ]

        async def call_shard(shard: int, sent_pages: QueryPages) -> PagedReply[ShardMatches]:
            request = replace(
                template,
                pages=sent_pages,
                shard=shard,
                cursor=cursors[shard],
                max_match_count=MAX_K // len(shards),
                known_row_count=position.known_row_counts[shard]
                if position and position.known_revision
                else 0,
            )
            return await self._site.call_any(SCAN_SHARD, request, CALL_TIMEOUT_S, shard)

        async def scan_shard(shard: int) -> ShardMatches:
            if shard not in shards:
                return ShardMatches([], cursors[shard])
            return await call_with_pages(partial(call_shard, shard), contents)

        return await asyncio.gather(*map(scan_shard, range(self._shards.shard_count)))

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
            cursor, request = ShardCursor(generation), replace(request, known_row_count=0)
        scan = _create_scan(replica, request, self._walks[request.shard, generation])
        if not scan.view.is_searchable or scan.rows.row_count < cursor.stop_row:
            raise UnavailableError(f"this replica of shard={request.shard} is catching up")
        if request.start_times_ms == {}:
            cursor = ShardCursor(generation, scan.rows.row_count, scan.rows.row_count)
        if cursor.is_complete and cursor.stop_row == scan.rows.row_count:
            return PagedReply(ShardMatches([], cursor))
        query_pages, time_ms = [each.page for each in pages.values()], self._shards.clock.read_time_ms()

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
        return SiteScope(access.policy, access.site_id, has_history(replica.state.store))

    async def _read_history(self, caller: Identity, request: tuple[str, int]) -> VisibilityHistory:
        site, revision = request
        if (policy := (await self._read_scope(caller, Empty())).policy).revision != revision:
            raise UnavailableError("the policy changed during the scan")
        return await asyncio.to_thread(read_history, self._shards.get_replica(0).state.store, policy, site)


def _advance_position(position: Position | None, cursors: list[ShardCursor]) -> Position:
    """A shard that has lost data numbers its rows again, so none of them is known."""
    if position is None:
        return Position(cursors)
    row_counts = [
        count if cursor.generation == previous.generation else 0
        for count, cursor, previous in zip(position.known_row_counts, cursors, position.cursors, strict=False)
    ]
    return Position(cursors, position.known_revision, row_counts)


def _create_scan(replica: ShardReplica, request: ShardScanRequest, walks: WalkCache) -> WatchScan:
    return WatchScan(
        replica.state.store,
        replica.rows if request.visibility is None else replica.shared_rows,
        replica.terms.get_view(),
        replica.open_reader(),
        request.visibility,
        request.start_times_ms,
        request.history,
        request.known_visibilities,
        request.known_row_count,
        request.history_start_ms,
        walks,
    )
