"""An erasure leaves the watches time to read the versions that it removes."""

import asyncio
from types import SimpleNamespace

import pytest

from tenbridge.node.maintenance import erasure_delay
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time
from tests.storage.test_put_history import put_texts
from tests.storage.test_put_history import store as store

NOW_MS = 1_000_000


@pytest.fixture(autouse=True)
def use_virtual_clock(monkeypatch):
    async def call_inline(function, *arguments):
        return function(*arguments)

    monkeypatch.setattr(erasure_delay, "read_clock", read_time)
    monkeypatch.setattr(asyncio, "to_thread", call_inline)


def measure_delay(store, interval_s=43_200, request_delay_s=1_000):
    shards = SimpleNamespace(
        replicas={0: SimpleNamespace(state=SimpleNamespace(store=store))},
        clock=SimpleNamespace(read_time_ms=lambda: NOW_MS),
    )

    async def wait():
        start_time = read_time()
        await erasure_delay.wait_for_watches(
            shards, 40, interval_s, lambda: read_time() >= start_time + request_delay_s
        )
        return read_time() - start_time

    return run_in_virtual_time(wait())


@pytest.mark.parametrize(
    ("age_s", "options", "expected_s"),
    [
        (0, {}, 60),
        (45, {}, 15),
        (61, {}, 0),
        (-3_600, {}, 60),
        (0, {"interval_s": 8}, 2),
        (5, {"request_delay_s": 0}, 15),
        (0, {"request_delay_s": 30}, 30),
    ],
)
def test_pass_waits_until_the_last_overwrite_is_old_enough(store, age_s, options, expected_s):
    put_texts(store, {"a": "first"})
    put_texts(store, {"a": "second"}, NOW_MS - 1_000 * age_s)
    put_texts(store, {"b": "new"}, NOW_MS + 1_000 * max(0, -age_s))
    assert measure_delay(store, **options) == pytest.approx(expected_s, abs=0.11)
