"""The order in which a lane scans its baselines."""

import asyncio
from types import SimpleNamespace

import msgspec

from tenbridge.clock import read_clock
from tenbridge.gateway.watches.lane import CompiledWatch, LanePoller, PollerContext
from tenbridge.protocol.watches import Lane, LaneProgress, PagedReply, SiteScan, StoredWatch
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


def test_long_baseline_does_not_delay_the_watch_of_another_user():
    async def scenario():
        site = ScriptedSite()
        network = SimpleNamespace(
            get_site=lambda name: site,
            identity=SimpleNamespace(site="own"),
            consortium=SimpleNamespace(sites=["own", "north"]),
        )
        versions = SimpleNamespace(record=SimpleNamespace(get_closure_revision=lambda name: 0))
        context = PollerContext(network, versions, "session", lambda: None)
        context.leader_offset.add_reading(read_clock(), read_clock(), read_clock())
        poller = LanePoller(context, LaneProgress(Lane("north", False)))
        poller.add_watch(create_watch(1, "broad"))
        poller.add_watch(create_watch(2, "narrow"))
        task = asyncio.create_task(poller.run())
        await wait_until(lambda: task.done() or any(update.progress.checked_at for update in site.updates))
        assert not task.done()
        task.cancel()
        # The next poller must still scan the first baseline.
        assert max(update.progress.next_number for update in site.updates) == 1

    asyncio.run(scenario())
