import asyncio

import pytest

from tenbridge.errors import OverloadedError
from tenbridge.node import loop_load
from tenbridge.node.loop_load import MAX_INLINE_S, MAX_TURN_S, MIN_INLINE_S, LoopLoad


@pytest.fixture
def clocks(monkeypatch):
    clocks = {"wall": 0.0, "cpu": 0.0}
    monkeypatch.setattr(loop_load, "read_clock", lambda: clocks["wall"])
    monkeypatch.setattr(loop_load.time, "thread_time", lambda: clocks["cpu"])
    return clocks


def test_long_turn_refuses_searches_until_the_next_turn(clocks):
    async def run():
        load = LoopLoad()
        load.admit_search()
        clocks["wall"] += 2 * MAX_TURN_S
        with pytest.raises(OverloadedError):
            load.admit_search()
        await asyncio.sleep(0)
        load.admit_search()

    asyncio.run(run())


def test_inline_limit_follows_the_utilization(clocks):
    async def run():
        load = LoopLoad()
        for utilization, expected_limit_s in ((0.9, MIN_INLINE_S), (0.2, MAX_INLINE_S)):
            for _ in range(100):
                clocks["wall"] += 1
                clocks["cpu"] += utilization
                load.admit_search()
                await asyncio.sleep(0)
            assert load.inline_limit_s == expected_limit_s

    asyncio.run(run())
