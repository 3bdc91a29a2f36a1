import asyncio

import pytest

from tenbridge import loop_lag
from tenbridge.loop_lag import SAMPLE_INTERVAL_S, TIMER_RESOLUTION_S, LoopLagMeter
from tests.support.async_waiting import wait_until


@pytest.mark.parametrize(("busy_share", "expected_backlog_s"), [(0, 0), (1 / 6, 0.1), (1 / 3, 0.2), (1, 0.2)])
def test_only_the_lag_of_a_busy_loop_is_a_backlog(monkeypatch, busy_share, expected_backlog_s):
    async def measure_lag():
        now = 100.0
        monkeypatch.setattr(loop_lag, "read_clock", lambda: now)
        monkeypatch.setattr(loop_lag, "read_runnable_seconds", lambda: busy_share * now)
        meter = LoopLagMeter()
        meter.read_lag(now)
        now += SAMPLE_INTERVAL_S + TIMER_RESOLUTION_S + 0.2
        await wait_until(lambda: meter.read_lag(now))
        assert meter.read_lag(now) == pytest.approx(0.2)
        assert meter.backlog_s == pytest.approx(expected_backlog_s)

    asyncio.run(measure_lag())
