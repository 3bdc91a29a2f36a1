"""Idempotent calls to a site, with failover between its nodes."""

import asyncio
import random
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from tenbridge.clock import read_clock
from tenbridge.config import SiteEntry
from tenbridge.errors import DeadlineExceededError, OverloadedError, TenbridgeError, UnreachableError
from tenbridge.protocol.method import Method, ReplyT, RequestT
from tenbridge.transport.peer import Peer

# A node that does not reply in this time keeps its attempt, and the next node is asked as well.
HEDGE_DELAY_S = 0.5
# A large request waits behind others like it, and each further node that is asked must decode it.
DELAY_S_PER_BYTE, MAX_SIZE_DELAY_S = 1e-5, 2.5
MIN_RETRY_DELAY_S = 0.02
MAX_RETRY_DELAY_S = 0.2


class SiteClient:
    def __init__(self, entry: SiteEntry, peers: Sequence[Peer]) -> None:
        self.entry = entry
        self.peers = list(peers)
        # Each list starts with the node that answered last.
        self._any_order = {
            shard: [peer for peer, node in zip(peers, entry.nodes, strict=True) if shard in node.shards]
            for shard in range(entry.shard_count)
        }
        self._leader_order = {shard: list(order) for shard, order in self._any_order.items()}
        self._site_order = random.sample(self.peers, len(self.peers))

    async def call_all(
        self, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
    ) -> dict[str, ReplyT]:
        """Return the replies of the nodes that answer, by name."""
        replies = {}

        async def call_node(peer: Peer) -> None:
            with suppress(TenbridgeError):
                replies[peer.name] = await peer.call(method, request, timeout_s)

        await asyncio.gather(*map(call_node, self.peers))
        return replies

    async def call_any(
        self, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float, shard: int | None = None
    ) -> ReplyT:
        """Return the first reply of any node, or of any node of `shard`."""
        order = self._site_order if shard is None else self._any_order[shard]
        return await _call_with_failover(order, method, request, timeout_s)

    async def call_leader(
        self, shard: int, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
    ) -> ReplyT:
        """Return the reply of the shard's leader, waiting through an election."""
        return await _call_with_failover(self._leader_order[shard], method, request, timeout_s)

    async def call_replicas(
        self, shard: int, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
    ) -> ReplyT:
        """Ask all nodes of `shard` at once and return the first success, so a paused node adds no delay."""
        order = list(self._any_order[shard])
        return await _call_with_failover(order, method, request, timeout_s, is_concurrent=True)


async def _call_with_failover(
    order: list[Peer],
    method: Method[RequestT, ReplyT],
    request: RequestT,
    timeout_s: float,
    *,
    is_concurrent: bool = False,
) -> ReplyT:
    deadline = read_clock() + timeout_s
    body = msgspec.msgpack.encode(request)
    size_delay_s = min(len(body) * DELAY_S_PER_BYTE, MAX_SIZE_DELAY_S)
    results: asyncio.Queue[tuple[Peer, ReplyT | TenbridgeError]] = asyncio.Queue()
    attempts: dict[Peer, int] = {}
    candidates = list(order)
    retry_delay_s = MIN_RETRY_DELAY_S
    last_error: TenbridgeError | None = None

    def start_attempt(peer: Peer) -> None:
        attempts[peer] = peer.start_call(
            method, body, deadline - read_clock(), lambda result: results.put_nowait((peer, result))
        )

    try:
        while (remaining_s := deadline - read_clock()) > 0:
            if candidates:
                for _ in range(len(candidates) if is_concurrent else 1):
                    start_attempt(candidates.pop(0))
                wait_s = HEDGE_DELAY_S + size_delay_s
            else:
                wait_s, retry_delay_s = retry_delay_s, min(2 * retry_delay_s, MAX_RETRY_DELAY_S)
                if attempts:
                    wait_s += size_delay_s
            try:
                async with asyncio.timeout(min(wait_s, remaining_s)):
                    peer, result = await results.get()
            except TimeoutError:
                candidates = candidates or [peer for peer in order if peer not in attempts]
                continue
            del attempts[peer]
            if not isinstance(result, TenbridgeError):
                order.remove(peer)
                order.insert(0, peer)
                return result
            if not result.retryable or (isinstance(result, OverloadedError) and not is_concurrent):
                raise result
            if last_error is None or not isinstance(result, UnreachableError):
                last_error = result
            leader = result.fields.get("leader")
            candidates.sort(key=lambda candidate: candidate.name != leader)
    finally:
        for peer, call_id in attempts.items():
            peer.cancel_call(call_id)
    if attempts or last_error is None:
        message = f"no node completed method={method.name} in timeout_s={timeout_s:.3g}"
        raise DeadlineExceededError(f"{message}; last error: {last_error}" if last_error else message)
    raise last_error
