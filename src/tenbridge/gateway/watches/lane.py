"""Polls one site for one lane of watches.

A new watch first gets its *baseline*: the records that already match it. It then joins the lane, whose
position is not ahead of that baseline. So each row is scanned for the baseline, by a poll, or by both.
The users' baselines take turns, and polls have a `Bypass`, so that one user's broad watches delay no other's.
"""

import asyncio
import hashlib
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from typing import NamedTuple, get_args

import msgspec
from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import (
    OverloadedError,
    PermissionDeniedError,
    TenbridgeError,
    UnavailableError,
    UnsupportedMethodError,
)
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.gateway.watches.bypass import Bypass
from tenbridge.gateway.watches.clock_offset import ClockOffset
from tenbridge.limits import MAX_ENTRY_BYTES, MAX_ENTRY_ITEMS
from tenbridge.protocol.api import MissingReason
from tenbridge.protocol.watch_api import DelayReason
from tenbridge.protocol.watches import (
    CLOCK_MARGIN_S,
    MAX_BASELINE_MATCHES,
    SCAN_SITE,
    UPDATE_LANE,
    WATCHES_PER_PAGE,
    LaneProgress,
    LaneReport,
    LaneUpdate,
    Match,
    PagedReply,
    QueryPages,
    SiteScan,
    SiteScanRequest,
    StoredWatch,
    call_with_pages,
    compute_poll_interval,
    encode_baseline,
    hash_record,
)
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 10.0
# Replaces it while no node of the site is connected, so that an outage shows soon.
CONNECT_TIMEOUT_S = 1.5
# A new poller repeats the scans since the last commit.
POSITION_COMMIT_INTERVAL_S = 30.0

_REASONS_BY_CODE: dict[str, DelayReason] = {reason: reason for reason in get_args(MissingReason)} | {
    PermissionDeniedError.code: "refused",
    UnsupportedMethodError.code: "incompatible",
    OverloadedError.code: "overloaded",
}


class CompiledWatch(NamedTuple):
    stored: StoredWatch
    query: msgspec.Raw
    digest: bytes


# By digest, a function that encodes the page. All lanes share the queries, so none keeps an encoded copy.
_Pages = dict[bytes, Callable[[], bytes]]


@dataclass
class PollerContext:
    """`leader_offset` is that of the clock of the leader of shard 0."""

    network: Network
    versions: VersionTracker
    session_id: str
    on_failure_change: Callable[[], None]
    leader_offset: ClockOffset = field(default_factory=ClockOffset)


@dataclass
class _Baseline:
    """A scan in progress. `time_ms` is the site's time.

    `lane_position` is one that the lane had by the scan's start, after `poll_count` polls.
    """

    watches: dict[int, CompiledWatch]
    page: _Pages
    start_times_ms: dict[int, int]
    lane_position: bytes
    poll_count: int
    position: bytes = b""
    time_ms: int = 0
    is_complete: bool = False
    digests: defaultdict[int, set[bytes]] = field(default_factory=lambda: defaultdict(set))
    broad_numbers: set[int] = field(default_factory=set)
    new_matches: list[Match] = field(default_factory=list)


def _create_page(watches: Collection[CompiledWatch]) -> _Pages:
    digest = hashlib.sha256(b"".join([watch.digest for watch in watches])).digest()
    return {digest: partial(msgspec.msgpack.encode, [watch.query for watch in watches])}


class LanePoller:
    def __init__(self, context: PollerContext, progress: LaneProgress) -> None:
        self.report = LaneReport(progress.lane, progress.checked_at)
        self._context = context
        self._progress = progress
        # The watches without a baseline: by ascending number, and by owner, in the order of their turns.
        self._pending: dict[int, CompiledWatch] = {}
        self._pending_by_owner: dict[str, dict[int, CompiledWatch]] = {}
        self._stop_number = progress.next_number
        # The watches that have joined, by page index and number, and the unchanged pages.
        self._joined: dict[int, dict[int, CompiledWatch]] = {}
        self._pages: dict[int, _Pages] = {}
        self._baselines: dict[str, _Baseline] = {}
        self._poll_count = 0
        self._bypass = Bypass()
        self._site_offset = ClockOffset()
        self._commit_time = self._poll_time = self._baseline_time = -math.inf
        # When the unfinished poll began. It is infinite without one, and None if that is unknown.
        self._scan_start_time: float | None = None if progress.position else math.inf
        self._has_new_watch = asyncio.Event()

    def add_watch(self, watch: CompiledWatch) -> None:
        """Numbers must ascend."""
        number = watch.stored.number
        if number >= self._progress.next_number:
            self._pending[number] = self._pending_by_owner.setdefault(watch.stored.owner, {})[number] = watch
            self._stop_number = number + 1
            self._has_new_watch.set()
        else:
            self._add_joined_watch(watch)

    def _add_joined_watch(self, watch: CompiledWatch) -> None:
        if (number := watch.stored.number) not in self._progress.broad_numbers:
            index = number // WATCHES_PER_PAGE
            self._joined.setdefault(index, {})[number] = watch
            self._pages.pop(index, None)

    def _pop_pending_watch(self, number: int) -> CompiledWatch | None:
        if (watch := self._pending.pop(number, None)) is not None:
            del self._pending_by_owner[owner := watch.stored.owner][number]
            if not self._pending_by_owner[owner]:
                del self._pending_by_owner[owner]
                self._baselines.pop(owner, None)
        return watch

    def _find_next_number(self, joining_numbers: Collection[int] = ()) -> int:
        """A watch that has joined beyond this number gets another baseline from the next poller."""
        return next((number for number in self._pending if number not in joining_numbers), self._stop_number)

    def _has_baseline_work(self) -> bool:
        return bool(self._pending) or self._progress.next_number < self._stop_number

    def remove_watch(self, number: int) -> None:
        self._pop_pending_watch(number)
        if number in self._progress.broad_numbers:
            self._progress = replace(self._progress, broad_numbers=self._progress.broad_numbers - {number})
        index = number // WATCHES_PER_PAGE
        if self._joined.get(index, {}).pop(number, None):
            self._pages.pop(index, None)
            if not self._joined[index]:
                del self._joined[index]

    async def run(self) -> None:
        """Alternate between baselines and polls, so that neither delays the other for long."""
        while True:
            self._has_new_watch.clear()
            if self._has_baseline_work() and read_clock() >= self._baseline_time:
                failure = await self._run_step(self._advance_baseline)
                self._baseline_time = read_clock() + self._get_interval() if failure else -math.inf
                self._report_failures(self.report.failure if failure or self._joined else None, failure)
            if self._joined and read_clock() >= self._poll_time:
                if failure := await self._run_step(self._poll_site):
                    self._poll_time = read_clock() + self._get_interval()
                self._report_failures(failure, self.report.baseline_failure if self._pending else None)
            due_time = min(
                self._baseline_time if self._has_baseline_work() else math.inf,
                self._poll_time if self._joined else math.inf,
            )
            if (delay_s := due_time - read_clock()) > 0:
                with suppress(TimeoutError):
                    async with asyncio.timeout(None if delay_s == math.inf else delay_s):
                        await self._has_new_watch.wait()

    async def _run_step(self, step: Callable[[], Awaitable[None]]) -> DelayReason | None:
        try:
            await step()
        except TenbridgeError as error:
            logger.debug("polling site=%s failed: %s", self.report.lane.site, error)
            self._site_offset = ClockOffset()
            return _REASONS_BY_CODE.get(error.code, "incomplete")
        return None

    def _report_failures(self, failure: DelayReason | None, baseline_failure: DelayReason | None) -> None:
        if (failure, baseline_failure) != (self.report.failure, self.report.baseline_failure):
            self.report = replace(self.report, failure=failure, baseline_failure=baseline_failure)
            self._context.on_failure_change()

    def _get_interval(self) -> float:
        return compute_poll_interval(len(self._context.network.consortium.sites))

    async def _poll_site(self) -> None:
        start_time = read_clock()
        contents: _Pages = {}
        for index, watches in sorted(self._joined.items()):
            if index not in self._pages:
                self._pages[index] = _create_page([watches[number] for number in sorted(watches)])
            contents |= self._pages[index]
        scan = await self._scan_site(contents, self._progress.position)
        await self._commit_matches(scan.matches)
        self._progress = replace(self._progress, position=scan.position)
        self._poll_count += 1
        if self._scan_start_time is not None:
            self._scan_start_time = min(self._scan_start_time, start_time)
            if scan.is_complete:
                self._record_check(self._scan_start_time)
                self._poll_time = self._scan_start_time + self._get_interval()
        if scan.is_complete:
            self._scan_start_time, self._bypass = math.inf, Bypass()
        else:
            await self._advance_bypass(scan)
        if read_clock() >= self._commit_time + POSITION_COMMIT_INTERVAL_S:
            await self._commit_update(self._progress)
            self._commit_time = read_clock()

    async def _advance_bypass(self, lane_scan: SiteScan) -> None:
        """Scan one step for the watches whose owners have taken little of the unfinished poll."""
        bypass, start_time = self._bypass, read_clock()
        bypass.count_reply(self._list_pending_owners(lane_scan))
        if not (busy_owners := bypass.busy_owners) or start_time < bypass.poll_time:
            return
        contents: _Pages = {}
        for _, watches in sorted(self._joined.items()):
            if numbers := [key for key, each in watches.items() if each.stored.owner not in busy_owners]:
                contents |= _create_page([watches[number] for number in sorted(numbers)])
        bypass.poll_time = start_time + self._get_interval()
        # Its failure, such as a refusal of the further pages, must not delay the lane.
        with suppress(TenbridgeError):
            if contents:
                scan = await self._scan_site(contents, bypass.position or self._progress.position)
                await self._commit_matches(scan.matches)
                bypass.position = scan.position
                if not scan.is_complete:
                    bypass.count_reply(self._list_pending_owners(scan))
                    bypass.poll_time = start_time

    def _list_pending_owners(self, scan: SiteScan) -> list[str]:
        """Release 0.2.0 names no pending watch, so its last match stands in."""
        numbers = scan.pending_numbers or [each.number for each in scan.matches[-1:]]
        watches = (self._joined.get(number // WATCHES_PER_PAGE, {}).get(number) for number in numbers)
        return [watch.stored.owner for watch in watches if watch is not None]

    async def _advance_baseline(self) -> None:
        """Scan one step for the owner whose turn it is."""
        if (next_number := self._find_next_number()) > self._progress.next_number:
            await self._commit_update(replace(self._progress, next_number=next_number))
            self._progress = replace(self._progress, next_number=next_number)
        if (owner := next(iter(self._pending_by_owner), None)) is None:
            return
        pending = self._pending_by_owner[owner] = self._pending_by_owner.pop(owner)
        if (baseline := self._baselines.get(owner)) is None:
            baseline = await self._create_baseline(pending)
        if not baseline.is_complete:
            start_times_ms = {
                number: baseline.start_times_ms[number]
                for number in baseline.watches
                if number not in baseline.broad_numbers
            }
            scan = await self._scan_site(baseline.page, baseline.position, start_times_ms)
            _extend_baseline(baseline, scan, list(start_times_ms), self.report.lane.site)
            if owner in self._pending_by_owner:
                self._baselines[owner] = baseline
        await self._commit_matches(baseline.new_matches)
        baseline.new_matches = []
        if baseline.is_complete:
            await self._join_lane(baseline)
            self._baselines.pop(owner, None)

    async def _create_baseline(self, pending: dict[int, CompiledWatch]) -> _Baseline:
        """The start times use the bounds that make them early, so that no delay can lose an event."""
        stop_number = next(iter(pending)) + WATCHES_PER_PAGE
        watches = dict(takewhile(lambda item: item[0] < stop_number, pending.items()))
        page = _create_page(watches.values())
        if not (self._joined or self._baselines):
            self._progress = replace(self._progress, position=(await self._scan_site(page, b"", {})).position)
            self._scan_start_time = None
        if self._site_offset.uncertainty_s > CLOCK_MARGIN_S:
            await self._scan_site({}, b"")
        offset_s = self._site_offset.min_s - self._context.leader_offset.max_s - CLOCK_MARGIN_S
        site = self.report.lane.site
        start_times_ms = {
            number: max(0, round((stored.creation_time + stored.get_baseline_wait(site) + offset_s) * 1000))
            for number, (stored, _, _) in watches.items()
        }
        return _Baseline(watches, page, start_times_ms, self._progress.position, self._poll_count)

    async def _join_lane(self, baseline: _Baseline) -> None:
        """Polls may have passed the baseline's rows meanwhile, so the lane returns to `lane_position`."""
        baselines: dict[int, bytes] = {}
        for number, digests in baseline.digests.items():
            if sum(map(len, baselines.values())) >= MAX_ENTRY_BYTES // 2:
                await self._commit_update(self._progress, baselines=baselines)
                baselines = {}
            baselines[number] = encode_baseline(baseline.time_ms, digests)
        progress = replace(
            self._progress,
            position=baseline.lane_position,
            next_number=self._find_next_number(baseline.watches),
            broad_numbers=self._progress.broad_numbers | baseline.broad_numbers,
        )
        await self._commit_update(progress, baselines=baselines)
        if baseline.lane_position != self._progress.position:
            self._scan_start_time = None
        self._progress, self._poll_count = progress, baseline.poll_count
        self._bypass.position = b""
        for other in self._baselines.values():
            if other.poll_count > baseline.poll_count:
                other.lane_position, other.poll_count = baseline.lane_position, baseline.poll_count
        for watch in filter(None, map(self._pop_pending_watch, baseline.watches)):
            self._add_joined_watch(watch)

    def _record_check(self, start_time: float) -> None:
        checked_at = start_time + self._context.leader_offset.min_s
        self._progress = replace(self._progress, checked_at=checked_at)
        self.report = replace(self.report, checked_at=checked_at)

    async def _scan_site(
        self, contents: _Pages, position: bytes, start_times_ms: dict[int, int] | None = None
    ) -> SiteScan:
        name, record = self.report.lane.site, self._context.versions.record
        if record is None:
            raise UnavailableError("the gateway has not yet received a rollout record")
        site, min_revision = self._context.network.get_site(name), record.get_closure_revision(name)

        async def call_site(pages: QueryPages) -> PagedReply[SiteScan]:
            request = SiteScanRequest(pages, position, start_times_ms, min_revision)
            is_connected = any(peer.is_connected for peer in site.serving_peers)
            send_time = read_clock()
            reply = await site.call_any(
                SCAN_SITE, request, CALL_TIMEOUT_S if is_connected else CONNECT_TIMEOUT_S
            )
            if reply.result is not None:
                self._site_offset.add_reading(reply.result.time, send_time, read_clock())
            return reply

        scan = await call_with_pages(call_site, contents)
        self.report = replace(self.report, released_fields=scan.released_fields)
        return scan

    async def _commit_matches(self, matches: list[Match]) -> None:
        for start in range(0, len(matches), MAX_ENTRY_ITEMS):
            await self._commit_update(self._progress, matches=matches[start : start + MAX_ENTRY_ITEMS])

    async def _commit_update(
        self,
        progress: LaneProgress,
        matches: list[Match] | None = None,
        baselines: dict[int, bytes] | None = None,
    ) -> None:
        network = self._context.network
        update = LaneUpdate(self._context.session_id, progress, matches or [], baselines or {})
        await network.get_site(network.identity.site).call_leader(0, UPDATE_LANE, update, CALL_TIMEOUT_S)


def _extend_baseline(baseline: _Baseline, scan: SiteScan, numbers: list[int], site: str) -> None:
    """`numbers` are the watches that the scan was asked for. All matches of a later member are new."""
    older_numbers = {key for key, each in baseline.watches.items() if each.stored.precedes_member(site)}
    if refused_numbers := numbers[max(1, len(numbers) - scan.refused_count) :]:
        baseline.watches = {key: each for key, each in baseline.watches.items() if key < refused_numbers[0]}
    for match in scan.matches:
        if match.is_new or match.number in older_numbers:
            baseline.new_matches.append(match)
        else:
            baseline.digests[match.number].add(hash_record(match.document_id))
    for number in [
        number for number, digests in baseline.digests.items() if len(digests) > MAX_BASELINE_MATCHES
    ]:
        baseline.broad_numbers.add(number)
        del baseline.digests[number]
    baseline.time_ms = baseline.time_ms or scan.scan_time_ms
    baseline.position, baseline.is_complete = scan.position, scan.is_complete
