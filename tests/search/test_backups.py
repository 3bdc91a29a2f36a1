"""A backup does not add to an overload, but replaces a partner that has stopped."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from tenbridge.node.search.backups import BackupRequests
from tenbridge.protocol.method import Identity
from tenbridge.protocol.search import CANCEL_BACKUP, Tie
from tests.search.support import FakeCall, FakeNetwork

PARTNER, OTHER_NODE = "site-00-node-1", "site-00-node-2"


@pytest.mark.parametrize(
    ("has_idle_thread", "senders", "expected_timer_count"),
    [(True, [PARTNER], 1), (False, [], 1), (False, [OTHER_NODE], 1), (False, [PARTNER, PARTNER], 3)],
)
def test_busy_node_postpones_a_backup_while_its_partner_answers_others(
    has_idle_thread, senders, expected_timer_count
):
    """One of `senders` cancels another backup before each expiry of the timer."""

    async def count_timers():
        network = FakeNetwork(Identity("site-00", "node", "site-00-node-0"), 1, lambda _: None)
        loop, timers, starts = asyncio.get_running_loop(), [], []
        loop.call_later = lambda _, *callback: timers.append(partial(*callback))
        call = FakeCall(Identity("site-01", "gateway", "gateway"), 0, loop.create_future())
        backups = BackupRequests(network, lambda: has_idle_thread)
        backups.hold_backup(call, Tie(1, PARTNER, True), 0.01, partial(starts.append, True), pytest.fail)
        for index, timer in enumerate(timers):
            for sender in senders[index : index + 1]:
                notification = SimpleNamespace(caller=Identity("site-00", "node", sender))
                network.handlers[CANCEL_BACKUP](notification, ("gateway", 100 + index))
            timer()
        assert starts == [True]
        return len(timers)

    assert asyncio.run(count_timers()) == expected_timer_count
