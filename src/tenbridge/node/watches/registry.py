"""Serves the site's own watches and events from the leader of shard 0, and chooses the poller."""

import asyncio
import secrets
from collections import Counter
from contextlib import suppress
from itertools import islice

from msgspec.structs import replace

from tenbridge.clock import read_clock
from tenbridge.errors import ConflictError, LimitExceededError
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.write_keys import commit_unless_cancelled
from tenbridge.node.watches.expiry import expire_events
from tenbridge.node.watches.selection import PollerFailures
from tenbridge.protocol import watches as methods
from tenbridge.protocol.clocks import EXCHANGE_CLOCKS
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.watch_api import OwnedEvent
from tenbridge.protocol.watches import (
    MAX_BASELINE_MATCHES,
    WATCHES_PER_PAGE,
    EventPageQuery,
    Lane,
    LaneReport,
    LaneUpdate,
    PollerReply,
    PollerRequest,
    StoredWatch,
    WatchDeletionRequest,
    WatchPage,
    WatchPageQuery,
    hash_member,
)
from tenbridge.service import TaskSet
from tenbridge.storage.commands import (
    AcknowledgeEventsCommand,
    AddWatchCommand,
    DeleteWatchCommand,
    StartPollerCommand,
    UpdateLaneCommand,
    WatchCommand,
)
from tenbridge.storage.watches import WatchStore
from tenbridge.transport.network import Network

# Another gateway takes over from a poller that has been silent for this long.
POLLER_TIMEOUT_S = 8.0
WATCHES_PER_LIST_PAGE = 2_000
SEARCH_BYTES_PER_LIST_PAGE = 2 * 1024 * 1024
EXPIRY_INTERVAL_S = 60.0


class WatchRegistry:
    def __init__(self, network: Network, shards: LocalShards, tasks: TaskSet) -> None:
        self._network = network
        self._shards = shards
        self._reports: dict[Lane, LaneReport] = {}
        # The term in which this node last heard from the poller, or else began to wait for it, and when.
        self._poller_contact = (-1, 0.0)
        self._poller_failures = PollerFailures()
        # The ids of the watches whose creation may still be refused, with the number of waiting requests.
        self._undecided_ids: Counter[str] = Counter()
        self._changed = asyncio.Event()
        if 0 in shards.replicas:
            # An idle poller may still wait at a former leader.
            shards.replicas[0].state.on_watch_change = self._notify_waiters
            tasks.run_periodically(self._expire_events, EXPIRY_INTERVAL_S, "expire watch events")
        network.register(methods.ADD_WATCH, self._add_watch)
        network.register(methods.DELETE_WATCH, self._delete_watch)
        network.register(methods.LIST_WATCHES, self._list_watches)
        network.register(methods.LIST_WATCH_EVENTS, self._list_events)
        network.register(methods.SYNC_POLLER, self._sync_poller)
        network.register(methods.AWAIT_WATCH, self._await_watch)
        network.register(methods.UPDATE_LANE, self._update_lane)
        network.register(methods.ACKNOWLEDGE_EVENTS, self._acknowledge_events)

    @property
    def _replica(self) -> ShardReplica:
        return self._shards.get_replica(0)

    @property
    def _store(self) -> WatchStore:
        return self._replica.state.watches

    async def _add_watch(self, caller: Identity, watch: StoredWatch) -> WatchPage:
        self._undecided_ids += Counter([watch.watch_id])
        try:
            return await self._decide_creation(caller, watch)
        finally:
            self._undecided_ids -= Counter([watch.watch_id])
            self._notify_waiters()

    async def _decide_creation(self, caller: Identity, watch: StoredWatch) -> WatchPage:
        """Return once every site has the baseline, or will tell the later writes by their times."""
        lanes = [Lane(site.name, watch.has_purpose) for site in self._network.consortium.sites]
        lanes = list(filter(watch.is_in_lane, lanes))
        failing_sites = frozenset(lane.site for lane in lanes if self._is_failing(lane))
        clock = self._shards.clock
        watch = replace(watch, created_at=clock.read_wall_time(), failing_sites=failing_sites)
        if self._replica.state.store.feature_level >= EXCHANGE_CLOCKS.since_level:
            # Searches omit a joining bank until the record lists it, although the consortium file does.
            record = self._replica.record
            member_digests = b"".join(map(hash_member, record.members)) if record else None
            watch = replace(watch, steady_created_at=clock.read_time(), member_digests=member_digests)
        number = await self._commit_command(caller, AddWatchCommand(watch), watch.watch_id.encode())
        # A retry waits as long as the first attempt would have.
        watch, start_time = self._store.watches.get(number, watch), read_clock()
        while pending := [lane for lane in lanes if self._store.get_progress(lane).next_number <= number]:
            wait_s = max(watch.get_baseline_wait(lane.site) for lane in pending)
            if (remaining_s := start_time + wait_s - read_clock()) <= 0:
                break
            with suppress(TimeoutError):
                await asyncio.wait_for(self._changed.wait(), remaining_s)
        if sites := [lane.site for lane in lanes if number in self._store.get_progress(lane).broad_numbers]:
            await self._delete_watch(caller, WatchDeletionRequest(watch.watch_id, watch.owner, b""))
            raise LimitExceededError(
                f"more than {MAX_BASELINE_MATCHES} documents of sites={sites} match already; "
                "add a term, or a filter such as a date"
            )
        if (stored := self._store.watches.get(number)) is None:
            raise ConflictError(f"watch_id={watch.watch_id!r} was deleted meanwhile")
        return self._create_page([stored], None)

    def _is_failing(self, lane: Lane) -> bool:
        report = self._reports.get(lane)
        return report is not None and bool(report.failure or report.baseline_failure)

    async def _delete_watch(self, caller: Identity, request: WatchDeletionRequest) -> Empty:
        if not request.owner:
            await self._confirm_state(caller)
            request = replace(request, owner=self._store.find_owner(request.watch_id))
        await self._commit_command(caller, DeleteWatchCommand(request), request.key)
        return Empty()

    async def _update_lane(self, caller: Identity, update: LaneUpdate) -> Empty:
        """A watch gives no event while its creation may be refused."""
        watches = filter(None, map(self._store.watches.get, {match.number for match in update.matches}))
        watch_ids = {watch.watch_id for watch in watches}
        while not watch_ids.isdisjoint(self._undecided_ids):
            await self._changed.wait()
        await self._commit_command(caller, UpdateLaneCommand(update, self._shards.clock.read_wall_time()))
        return Empty()

    async def _acknowledge_events(self, caller: Identity, sequence: int) -> Empty:
        await self._commit_command(caller, AcknowledgeEventsCommand(sequence))
        return Empty()

    async def _list_watches(self, caller: Identity, query: WatchPageQuery) -> WatchPage:
        await self._confirm_state(caller)
        store = self._store
        owned = (
            each
            for each in store.watches.values()
            if each.number >= query.start_number and each.owner == query.owner
        )
        watches: list[StoredWatch] = []
        size = 0
        for watch in owned:
            if len(watches) == WATCHES_PER_LIST_PAGE or size >= SEARCH_BYTES_PER_LIST_PAGE:
                return self._create_page(watches, watch.number)
            watches.append(watch)
            size += len(watch.search)
        return self._create_page(watches, None)

    def _create_page(self, watches: list[StoredWatch], next_number: int | None) -> WatchPage:
        progress, reports = [*self._store.progress.values()], [*self._reports.values()]
        return WatchPage(watches, next_number, progress, reports, self._shards.clock.read_time())

    async def _list_events(self, caller: Identity, query: EventPageQuery) -> list[tuple[int, OwnedEvent]]:
        await self._confirm_state(caller)
        await self._expire_events()
        sequence = self._store.header.delivered_sequence if query.owner is None else query.after_sequence
        return self._store.list_events(query.owner, sequence, query.limit)

    async def _expire_events(self) -> None:
        if self._replica.log.is_leader:
            await expire_events(self._replica, self._shards.clock)

    async def _await_watch(self, caller: Identity, number: int) -> Empty:
        while self._store.header.next_number <= number:
            await self._changed.wait()
        return Empty()

    async def _sync_poller(self, caller: Identity, request: PollerRequest) -> PollerReply:
        self._replica.require_leadership()
        header, name = self._store.header, self._network.identity.name
        if not self._store.watches and (
            not request.has_webhook or header.delivered_sequence == header.last_sequence
        ):
            # A restore may yet import watches, which would not end the caller's wait.
            is_idle = self._replica.record is not None and not self._replica.state.recovery.refuses_writes
            return PollerReply(
                leader=name,
                time=self._shards.clock.read_time(),
                next_number=header.next_number,
                is_idle=is_idle,
            )
        await self._confirm_state(caller)
        is_new_session = not request.session_id or request.session_id != self._store.session_id
        if is_new_session and not self._may_take_over(caller.name, request.has_webhook):
            return PollerReply(
                leader=name, time=self._shards.clock.read_time(), next_number=self._store.header.next_number
            )
        self._poller_contact = (self._replica.state.applied_term, read_clock())
        if is_new_session:
            request = PollerRequest(secrets.token_hex(8))
            await self._commit_command(caller, StartPollerCommand(caller.name, request.session_id))
        self._reports = {report.lane: report for report in request.reports}
        store, header = self._store, self._store.header
        self._poller_failures.record_reports(
            caller.name, request.reports, header.delivered_sequence, header.last_sequence, read_clock()
        )
        numbers = range(max(request.next_number, next(iter(store.watches), 0)), header.next_number)
        return PollerReply(
            leader=name,
            time=self._shards.clock.read_time(),
            next_number=header.next_number,
            session_id=request.session_id,
            watches=list(islice(filter(None, map(store.watches.get, numbers)), WATCHES_PER_PAGE)),
            progress=[*store.progress.values()] if is_new_session else [],
            deletion_count=header.deletion_count,
            live_numbers=None if request.deletion_count == header.deletion_count else set(store.watches),
            has_undelivered_events=header.delivered_sequence < header.last_sequence,
        )

    def _may_take_over(self, gateway: str, has_webhook: bool) -> bool:
        if not self._store.session_id or self._store.header.poller == gateway:
            return True
        if self._poller_contact[0] != self._replica.state.applied_term:
            self._poller_contact = (self._replica.state.applied_term, read_clock())
            return False
        is_silent = read_clock() - self._poller_contact[1] > POLLER_TIMEOUT_S
        return is_silent or self._poller_failures.may_do_better(gateway, has_webhook, read_clock())

    def _require_intact_state(self, caller: Identity) -> None:
        """A shard that awaits its restore may lack watches, so it refuses reads too."""
        self._replica.require_leadership()
        self._replica.require_witnessed_entries(caller.name)
        self._replica.require_writable()

    async def _confirm_state(self, caller: Identity) -> None:
        self._replica.require_leadership()
        await self._replica.log.confirm_read()
        self._require_intact_state(caller)

    async def _commit_command(
        self, caller: Identity, command: WatchCommand, request_digest: bytes = b""
    ) -> int:
        """A user's command has the `request_digest` under which it can be cancelled."""
        self._require_intact_state(caller)
        result: int = await (
            commit_unless_cancelled(self._replica, command, request_digest)
            if request_digest
            else self._replica.commit_command(command)
        )
        return result

    def _notify_waiters(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
