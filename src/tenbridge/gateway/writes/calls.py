"""Sends a write to the leader of its shard."""

import asyncio

from tenbridge.clock import read_clock
from tenbridge.errors import OverloadedError, UnavailableError
from tenbridge.protocol.method import Method, ReplyT, RequestT
from tenbridge.transport.network import SiteClient

OVERLOAD_RETRY_DELAY_S = 0.05


async def commit_request(
    site: SiteClient, shard: int, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
) -> ReplyT:
    """Wait out a shard's overload. It never becomes a 429, which would claim that nothing was written."""
    deadline = read_clock() + timeout_s
    while (remaining_s := deadline - read_clock()) > 0:
        try:
            return await site.call_leader(shard, method, request, remaining_s)
        except OverloadedError:
            await asyncio.sleep(OVERLOAD_RETRY_DELAY_S)
    raise UnavailableError(f"shard={shard} was overloaded for timeout_s={timeout_s:g}")
