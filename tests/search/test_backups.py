"""A backup does not add to an overload, but replaces a partner that has stopped."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from tenbridge.node.search.backups import REQUIRED_PROMPT_ANSWERS, BackupRequests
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


@pytest.mark.parametrize(
    ("is_short", "has_idle_thread", "partner", "expected_count"),
    [
        (True, True, PARTNER, REQUIRED_PROMPT_ANSWERS),
        (False, True, PARTNER, 0),
        (True, False, PARTNER, 0),
        (True, True, OTHER_NODE, 0),
    ],
)
def test_backups_start_at_once_until_a_late_partner_is_prompt_again(
    is_short, has_idle_thread, partner, expected_count
):
    """`PARTNER` misses one timer. Then `partner` cancels ten backups in time."""

    async def count_early_starts():
        network = FakeNetwork(Identity("site-00", "node", "site-00-node-0"), 1, lambda _: None)
        loop, timers, starts, stops = asyncio.get_running_loop(), [], [], []
        backups = BackupRequests(network, lambda: has_idle_thread)

        def set_timer(delay_s, *callback):
            timers.append(partial(*callback))
            return SimpleNamespace(cancel=timers.pop)

        def hold_backup(tie):
            def start_search():
                starts.append(tie.id)
                call.on_cancel = partial(stops.append, tie.id)

            call = FakeCall(Identity("site-01", "gateway", "gateway"), 0, loop.create_future())
            backups.hold_backup(call, tie, 0.01, start_search, pytest.fail, is_short or not tie.id)

        loop.call_later = set_timer
        hold_backup(Tie(0, PARTNER, True))
        timers.pop()()
        notification = SimpleNamespace(caller=Identity("site-00", "node", partner))
        for tie_id in range(1, 11):
            hold_backup(Tie(tie_id, partner, True))
            network.handlers[CANCEL_BACKUP](notification, ("gateway", tie_id))
        assert (starts, timers) == ([0, *stops], [])
        return len(stops)

    assert asyncio.run(count_early_starts()) == expected_count
