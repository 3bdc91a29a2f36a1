"""Sends searches to a site's gateways by the SDK's rules, without the CPU time of its HTTP library."""

import asyncio
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from benchmarks.http_client import ConnectionPool, Request
from tenbridge.client.hedging import SearchHedger, ServerOrder


class Attempt(NamedTuple):
    """One attempt of each search `is_result`. `send_time` is in `time.monotonic`."""

    send_time: float
    status: int
    body: bytes
    is_hedge: bool
    is_result: bool


class HedgedClient:
    """As with `tenbridge.Client`, the slower attempt runs to its end.

    Unlike the SDK, it repeats no search that has failed, because the benchmarks count a refusal as a miss.
    """

    def __init__(self, pools: Sequence[ConnectionPool], preferred_index: int = 0) -> None:
        self.open_attempt_count = 0
        self._pools = pools
        self._order = ServerOrder(len(pools), preferred_index)
        self._hedger = SearchHedger(self._order)

    def send_search(
        self, format_message: Callable[[int], bytes], deadline: float, callback: Callable[[Attempt], None]
    ) -> None:
        """`format_message` gets the index of a pool. `callback` gets every attempt, when it ends."""
        indexes, start_time = self._order.list_indexes(), time.monotonic()
        open_count, has_result, timer = 0, False, None

        def send_attempt(index: int) -> None:
            nonlocal open_count
            open_count += 1
            self.open_attempt_count += 1
            on_reply = partial(finish_attempt, index, time.monotonic())
            self._pools[index].send_request(Request(format_message(index), deadline, on_reply))

        def send_hedge() -> None:
            if self._hedger.request_hedge(indexes[0]):
                send_attempt(indexes[1])

        def finish_attempt(index: int, send_time: float, status: int, body: bytes) -> None:
            nonlocal open_count, has_result
            open_count -= 1
            self.open_attempt_count -= 1
            if timer is not None:
                timer.cancel()
            if is_result := not has_result and (status == 200 or not open_count):
                has_result = True
                if status == 200:
                    self._order.record_answer(index, indexes[0])
                    self._hedger.record_search(time.monotonic() - start_time)
                else:
                    # The SDK's failover would move its later searches.
                    self._order.record_late_search(indexes[0])
            callback(Attempt(send_time, status, body, index != indexes[0], is_result))

        send_attempt(indexes[0])
        if indexes[1:]:
            timer = asyncio.get_running_loop().call_later(self._hedger.compute_delay(), send_hedge)


def create_clients(pools: Sequence[ConnectionPool]) -> list[HedgedClient]:
    """Each client starts at another gateway, and one gateway is spare."""
    return [HedgedClient(pools, index) for index in range(max(len(pools) - 1, 1))]
