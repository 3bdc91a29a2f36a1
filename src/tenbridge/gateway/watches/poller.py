"""Follows the site's watches, and polls the members for them while this gateway is the poller."""

import asyncio
import hashlib
import logging
from contextlib import suppress

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import InvalidRequestError, TenbridgeError
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.gateway.watches.lane import CompiledWatch, LanePoller, PollerContext
from tenbridge.gateway.watches.queries import encode_query
from tenbridge.gateway.watches.webhook import WebhookSender
from tenbridge.protocol.watches import (
    AWAIT_WATCH,
    SYNC_POLLER,
    WATCHES_PER_PAGE,
    Lane,
    LaneProgress,
    PollerReply,
    PollerRequest,
    StoredWatch,
)
from tenbridge.service import TaskSet
from tenbridge.transport.network import Network

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 5.0
SYNC_INTERVAL_S = 1.0
# A site without watches costs two calls in this interval. Its first watch ends the wait.
IDLE_INTERVAL_S = 20.0
RETRY_INTERVAL_S = 0.5


def _compile_watches(watches: list[StoredWatch]) -> list[CompiledWatch]:
    """A search that this release refuses must not stop the other watches."""
    compiled = []
    for watch in watches:
        try:
            query = encode_query(watch)
            compiled.append(CompiledWatch(watch, msgspec.Raw(query), hashlib.sha256(query).digest()))
        except (InvalidRequestError, msgspec.ValidationError) as error:
            logger.error("skipping watch_id=%s: %s", watch.watch_id, type(error).__name__)
    return compiled


class _Session:
    """What the poller knows. The log refuses the updates of a session that another has replaced."""

    def __init__(self, context: PollerContext, progress: list[LaneProgress], tasks: TaskSet) -> None:
        self.context = context
        self.next_number = self.deletion_count = 0
        self._progress = {each.lane: each for each in progress}
        self._tasks = tasks
        self._watches: dict[int, CompiledWatch] = {}
        self._lanes: dict[Lane, tuple[LanePoller, asyncio.Task[None]]] = {}

    def create_request(self, has_webhook: bool) -> PollerRequest:
        reports = [lane.report for lane, _ in self._lanes.values()]
        return PollerRequest(
            self.context.session_id, self.next_number, self.deletion_count, reports, has_webhook
        )

    async def apply_reply(self, reply: PollerReply, send_time: float) -> None:
        self.context.leader_offset.add_reading(reply.time, send_time, read_clock())
        for watch in await asyncio.to_thread(_compile_watches, reply.watches) if reply.watches else ():
            self._watches[watch.stored.number] = watch
            for lane, (poller, _) in self._lanes.items():
                if watch.stored.is_in_lane(lane):
                    poller.add_watch(watch)
        is_loaded = len(reply.watches) < WATCHES_PER_PAGE
        self.next_number = reply.next_number if is_loaded else reply.watches[-1].number + 1
        self.deletion_count = reply.deletion_count
        if reply.live_numbers is not None:
            for number in self._watches.keys() - reply.live_numbers:
                del self._watches[number]
                for poller, _ in self._lanes.values():
                    poller.remove_watch(number)
        # A poll without all watches of its lane would move the position past their matches.
        if is_loaded:
            await self._update_lanes()

    def close(self) -> None:
        for _, task in self._lanes.values():
            task.cancel()

    async def _update_lanes(self) -> None:
        """The lane of a former member stays, and reports that site as unreachable."""
        for site in self.context.network.consortium.sites:
            for lane in (Lane(site.name, False), Lane(site.name, True)):
                if lane in self._lanes:
                    if self._lanes[lane][1].done():
                        raise TenbridgeError(f"the task that polls site={site.name!r} has ended")
                    continue
                poller = LanePoller(self.context, self._progress.get(lane) or LaneProgress(lane))
                for watch in self._watches.values():
                    if watch.stored.is_in_lane(lane):
                        poller.add_watch(watch)
                self._lanes[lane] = poller, self._tasks.spawn(poller.run(), f"poll site={site.name}")
                await asyncio.sleep(0)


class WatchPoller:
    def __init__(
        self, network: Network, versions: VersionTracker, webhook: WebhookSender, tasks: TaskSet
    ) -> None:
        self._network = network
        self._site = network.get_site(network.identity.site)
        self._versions = versions
        self._webhook = webhook
        self._tasks = tasks
        self._session: _Session | None = None
        self._wake_event = asyncio.Event()
        tasks.run_periodically(self._sync_watches, 0, "follow the watches", retry_s=RETRY_INTERVAL_S)

    async def _sync_watches(self) -> None:
        self._wake_event.clear()
        session, has_webhook = self._session, self._webhook.is_configured
        request = session.create_request(has_webhook) if session else PollerRequest(has_webhook=has_webhook)
        send_time = read_clock()
        reply = await self._site.call_leader(0, SYNC_POLLER, request, CALL_TIMEOUT_S)
        if reply.session_id != request.session_id:
            self._end_session()
            if reply.session_id:
                context = PollerContext(self._network, self._versions, reply.session_id, self._wake_event.set)
                self._session = _Session(context, reply.progress, self._tasks)
        next_number = reply.next_number
        if self._session is not None:
            try:
                await self._session.apply_reply(reply, send_time)
            except BaseException:
                self._end_session()
                raise
            next_number = self._session.next_number
            if reply.has_undelivered_events:
                self._webhook.deliver_events()
        if next_number == reply.next_number:
            await self._wait_for_change(reply)

    async def _wait_for_change(self, reply: PollerReply) -> None:
        """Return when a watch is added, when a lane's failure changes, or after the interval."""
        interval_s = IDLE_INTERVAL_S if reply.is_idle else SYNC_INTERVAL_S

        async def wait_for_watch() -> None:
            with suppress(TenbridgeError):
                if leader := self._site.find_peer(reply.leader):
                    await leader.call(AWAIT_WATCH, reply.next_number, interval_s)
                    self._wake_event.set()
            await asyncio.sleep(RETRY_INTERVAL_S)
            self._wake_event.set()

        task = asyncio.create_task(wait_for_watch())
        try:
            await self._wake_event.wait()
        finally:
            task.cancel()

    def _end_session(self) -> None:
        if self._session is not None:
            self._session.close()
            self._session = None
