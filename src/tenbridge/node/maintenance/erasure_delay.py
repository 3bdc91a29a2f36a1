"""Delays an erasure pass, so that the watches can still read the versions that recent puts have replaced."""

import asyncio
from collections.abc import Callable

from tenbridge.clock import read_clock
from tenbridge.limits import MAX_EVENT_DELAY_S
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.watches import compute_poll_interval
from tenbridge.storage.put_history import find_last_overwrite_time

CHECK_INTERVAL_S = 0.1


async def wait_for_watches(
    shards: LocalShards, member_count: int, pass_interval_s: float, is_requested: Callable[[], bool]
) -> None:
    """No replica knows who watches it, because a poll may go to any of them. So only the time counts.

    An administrator who waits for a receipt is delayed by at most two polls.
    """
    max_age_s = min(MAX_EVENT_DELAY_S, pass_interval_s / 4)
    requested_age_s = min(max_age_s, 2 * compute_poll_interval(member_count))
    start_time, time_ms = read_clock(), shards.clock.read_time_ms()
    min_time_ms = max(0, time_ms - round(1_000 * max_age_s))
    last_time_ms = min_time_ms
    for replica in list(shards.replicas.values()):
        last_time_ms = await asyncio.to_thread(find_last_overwrite_time, replica.state.store, last_time_ms)
    overwrite_time = start_time - max(0, time_ms - last_time_ms) / 1_000
    while last_time_ms > min_time_ms and (
        read_clock() - overwrite_time < (requested_age_s if is_requested() else max_age_s)
    ):
        await asyncio.sleep(CHECK_INTERVAL_S)
