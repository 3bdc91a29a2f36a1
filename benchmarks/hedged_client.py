"""Sends searches to a site's gateways by the SDK's rules, without the CPU time of its HTTP library."""

import asyncio
import re
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from benchmarks.http_client import ConnectionPool, Request
from tenbridge.client.hedging import SearchHedger, ServerOrder

# The SDK of release 0.2.0 asks for a hedge once, and ignores `took_ms`.
_IS_CURRENT_SDK = hasattr(SearchHedger, "record_overhead")
# The field follows the hits, which take much longer to decode.
_TOOK_FIELD = b'"took_ms":'
_NUMBER = re.compile(rb"[0-9.eE+-]+")


def read_took_s(body: bytes) -> float | None:
    """A trace, which follows the response's own field, has further fields of that name."""
    offset = body.find(_TOOK_FIELD, max(body.rfind(b'"missing_sites":'), 0))
    match = _NUMBER.match(body, offset + len(_TOOK_FIELD)) if offset >= 0 else None
    return match and float(match[0]) / 1000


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
            nonlocal timer
            if self._hedger.request_hedge(indexes[0]):
                send_attempt(indexes[1])
            elif _IS_CURRENT_SDK:
                timer = asyncio.get_running_loop().call_later(delay_s, send_hedge)

        def finish_attempt(index: int, send_time: float, status: int, body: bytes) -> None:
            nonlocal open_count, has_result
            open_count -= 1
            self.open_attempt_count -= 1
            if timer is not None:
                timer.cancel()
            if is_result := not has_result and (status == 200 or not open_count):
                has_result = True
                if status == 200:
                    self._hedger.record_search(latency_s := time.monotonic() - start_time)
                    if _IS_CURRENT_SDK and index == indexes[0] and (took_s := read_took_s(body)) is not None:
                        self._hedger.record_overhead(index, latency_s - took_s)
                    self._order.record_answer(index, indexes[0])
                else:
                    # The SDK's failover would move its later searches.
                    self._order.record_late_search(indexes[0])
            callback(Attempt(send_time, status, body, index != indexes[0], is_result))

        send_attempt(indexes[0])
        if indexes[1:]:
            delay_s = self._hedger.compute_delay()
            timer = asyncio.get_running_loop().call_later(delay_s, send_hedge)


def create_clients(pools: Sequence[ConnectionPool]) -> list[HedgedClient]:
    """Each client starts at another gateway, and one gateway is spare."""
    return [HedgedClient(pools, index) for index in range(max(len(pools) - 1, 1))]
