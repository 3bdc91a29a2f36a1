"""The order in which a lane scans its users' watches."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from tenbridge.clock import read_clock
from tenbridge.gateway.watches import lane
from tenbridge.gateway.watches.lane import CompiledWatch, LanePoller, PollerContext
from tenbridge.protocol.watches import Lane, LaneProgress, Match, PagedReply, SiteScan, StoredWatch
from tests.support.async_waiting import wait_until
from tests.watches.test_scan import ORIGIN


class ScriptedSite:
    """The baseline of watch 1 never ends."""

    serving_peers = ()

    def __init__(self):
        self.updates = []

    async def call_any(self, method, request, timeout_s):
        await asyncio.sleep(0)
        is_complete = 1 not in (request.start_times_ms or ())
        return PagedReply(SiteScan(read_clock(), None, [], b"position", is_complete))

    async def call_leader(self, shard, method, update, timeout_s):
        self.updates.append(update)


def create_watch(number, owner):
    fields = {"sites": None, "filter_fields": frozenset(), "origin": ORIGIN}
    stored = StoredWatch(watch_id=str(number), owner=owner, search=b"", number=number, **fields)
    return CompiledWatch(stored, msgspec.Raw(b"\x90"), bytes([number]))


def create_poller(site, next_number=0):
    network = SimpleNamespace(
        get_site=lambda name: site,
        identity=SimpleNamespace(site="own"),
        consortium=SimpleNamespace(sites=["own", "north"]),
    )
    versions = SimpleNamespace(record=SimpleNamespace(get_closure_revision=lambda name: 0))
    context = PollerContext(network, versions, "session", lambda: None)
    context.leader_offset.add_reading(read_clock(), read_clock(), read_clock())
    return LanePoller(context, LaneProgress(Lane("north", False), next_number=next_number))


def test_long_baseline_does_not_delay_the_watch_of_another_user():
    async def scenario():
        site = ScriptedSite()
        poller = create_poller(site)
        poller.add_watch(create_watch(1, "broad"))
        poller.add_watch(create_watch(2, "narrow"))
        task = asyncio.create_task(poller.run())
        await wait_until(lambda: task.done() or any(update.progress.checked_at for update in site.updates))
        assert not task.done()
        task.cancel()
        # The next poller must still scan the first baseline.
        assert max(update.progress.next_number for update in site.updates) == 1

    asyncio.run(scenario())


class BackloggedSite(ScriptedSite):
    """The watches 1 and 2 have endless matches or scans, behind which watch 3 has a match."""

    has_matches = True

    async def call_any(self, method, request, timeout_s):
        await asyncio.sleep(0)
        numbers = self.numbers_by_digest[request.pages.digests[0]]
        if numbers[0] == 3:
            return PagedReply(SiteScan(read_clock(), None, [Match(3, "mule", True, 0)], b"end", True))
        if not self.has_matches:
            scan = SiteScan(read_clock(), None, [], b"backlog", False, pending_numbers=(numbers[0],))
            return PagedReply(scan)
        matches = [Match(numbers[0], str(index), True, 0) for index in range(500)]
        return PagedReply(SiteScan(read_clock(), None, matches, b"backlog", False))


@pytest.mark.parametrize("has_matches", [True, False])
def test_backlog_of_matches_does_not_delay_the_watch_of_another_user(has_matches):
    async def scenario():
        site = BackloggedSite()
        site.has_matches = has_matches
        poller = create_poller(site, next_number=4)
        watches = [create_watch(number, owner) for number, owner in enumerate(["ann", "bea", "bob"], 1)]
        site.numbers_by_digest = {
            next(iter(lane._create_page(watches[start:]))): range(start + 1, 4) for start in range(3)
        }
        for watch in watches:
            poller.add_watch(watch)
        task = asyncio.create_task(poller.run())
        await wait_until(
            lambda: task.done() or any(each.matches and each.matches[0].number == 3 for each in site.updates)
        )
        assert not task.done()
        task.cancel()
        # The next poller must still scan the backlog.
        assert {update.progress.position for update in site.updates} <= {b"", b"backlog"}

    asyncio.run(scenario())
