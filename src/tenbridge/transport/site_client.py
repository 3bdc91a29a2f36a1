"""Idempotent calls to a site, with failover between its nodes."""

import asyncio
import random
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from typing import Any, NamedTuple

from tenbridge.clock import read_clock
from tenbridge.config import SiteEntry
from tenbridge.errors import (
    DeadlineExceededError,
    OverloadedError,
    RecoveryPendingError,
    SendQueueFullError,
    TenbridgeError,
    UnreachableError,
    UnsupportedMethodError,
)
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.forwarding import FORWARD_CALL, PING_NODE, PROBE_LEADER, ForwardRequest
from tenbridge.protocol.method import Empty, Method, ReplyT, RequestT
from tenbridge.protocol.placement import SitePlacement, create_placement
from tenbridge.service import TaskSet
from tenbridge.transport.peer import PING_TIMEOUT_S, Peer

# A node that does not reply in this time keeps its attempt, and the next node is asked as well.
HEDGE_DELAY_S = 0.5
# After its first attempt, a larger request for a leader goes only to a node that has answered `PROBE_LEADER`.
MAX_UNPROBED_BYTES = 4 * 1024
# Without probes, each further node that is asked must decode the request, so a large one is hedged later.
DELAY_S_PER_BYTE, MAX_SIZE_DELAY_S = 1e-5, 2.5
MIN_RETRY_DELAY_S = 0.02
MAX_RETRY_DELAY_S = 0.2
# A shard accepts writes within this time of its site's reopening. Otherwise it waits for an administrator.
RECOVERY_TIMEOUT_S = 3.0


class _Route(NamedTuple):
    """With `is_forwarded`, `peer` passes the request on to the leader."""

    peer: Peer
    is_forwarded: bool = False


class SiteClient:
    """`entry`, `placement` and `peers` follow the moves of replicas. `serving_peers` omits spares."""

    def __init__(
        self, entry: SiteEntry, peers: Sequence[Peer], placement: SitePlacement | None = None
    ) -> None:
        self._callbacks: list[Callable[[], None]] = []
        # Each list starts with the node that answered last. Calls in progress see its changes.
        self._any_order: defaultdict[int, list[Peer]] = defaultdict(list)
        self._leader_order: defaultdict[int, list[Peer]] = defaultdict(list)
        self._site_order: list[Peer] = []
        self._placement: SitePlacement | None
        self._set_nodes(entry, peers, placement)

    @property
    def placement(self) -> SitePlacement:
        self._placement = self._placement or create_placement(self.entry)
        return self._placement

    def update_nodes(self, entry: SiteEntry, peers: list[Peer], placement: SitePlacement) -> None:
        is_changed = (peers, placement) != (self.peers, self.placement)
        self._set_nodes(entry, peers, placement)
        for callback in self._callbacks if is_changed else ():
            callback()

    def _set_nodes(self, entry: SiteEntry, peers: Sequence[Peer], placement: SitePlacement | None) -> None:
        self.entry, self.peers, self._placement = entry, list(peers), placement
        shards_by_peer = {peer: node.shards for peer, node in zip(peers, entry.nodes, strict=True)}
        self.serving_peers = [peer for peer in peers if shards_by_peer[peer]]
        _update_order(self._site_order, random.sample(self.serving_peers, len(self.serving_peers)))
        for shard in range(entry.shard_count):
            voters = [peer for peer in peers if shard in shards_by_peer[peer]]
            _update_order(self._any_order[shard], voters)
            # A learner can lead before the next placement arrives, and a former voter until it has resigned.
            learner_names = placement.list_learners(shard) if placement else []
            _update_order(
                self._leader_order[shard],
                voters + [peer for peer in peers if learner_names and peer.name in learner_names],
            )

    def watch_placement(self, callback: Callable[[], None]) -> None:
        """Call `callback` after each change of `placement` or `peers`."""
        self._callbacks.append(callback)

    def run_for_each_peer(self, tasks: TaskSet, start_tasks: Callable[[Peer, TaskSet], object]) -> None:
        """Call `start_tasks` for each present and future node, and end its tasks when it is removed."""

        async def serve_peer(peer: Peer) -> None:
            peer_tasks = TaskSet(tasks)
            try:
                start_tasks(peer, peer_tasks)
                await asyncio.Event().wait()
            finally:
                await peer_tasks.close()

        def update_tasks() -> None:
            for peer in running.keys() - self.peers:
                running.pop(peer).cancel()
            for peer in self.peers:
                if peer not in running:
                    running[peer] = tasks.spawn(serve_peer(peer), f"serve {peer.name}")

        running: dict[Peer, asyncio.Task[None]] = {}
        update_tasks()
        self.watch_placement(update_tasks)

    def find_peer(self, name: str) -> Peer | None:
        return next((peer for peer in self.peers if peer.name == name), None)

    def list_replica_peers(self, shard: int) -> list[Peer]:
        return [peer for peer, node in zip(self.peers, self.entry.nodes, strict=True) if shard in node.shards]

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

    async def list_unreachable_nodes(self, names: Sequence[str]) -> list[str]:
        """Return those of `names` that answer no ping within `PING_TIMEOUT_S`."""

        async def ping_node(peer: Peer) -> str | None:
            with suppress(TenbridgeError):
                await _call_with_failover([peer], PING_NODE, Empty(), PING_TIMEOUT_S)
                return peer.name
            return None

        reachable = await asyncio.gather(*(ping_node(peer) for peer in self.peers if peer.name in names))
        return [name for name in names if name not in reachable]

    async def call_any(
        self, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float, shard: int | None = None
    ) -> ReplyT:
        """Return the first reply of any node, or of any node of `shard`."""
        order = self._site_order if shard is None else self._any_order[shard]
        return await _call_with_failover(order, method, request, timeout_s)

    def rotate_nodes(self) -> None:
        """Make the next `call_any` without a shard ask the node that answered it last after all others."""
        self._site_order.append(self._site_order.pop(0))

    async def call_leader(
        self, shard: int, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
    ) -> ReplyT:
        """Return the reply of the shard's leader, waiting through an election.

        If the leader is unreachable or silent, a follower that names it forwards the request.
        """
        order = self._leader_order[shard]
        return await _call_with_failover(order, method, request, timeout_s, probed_shard=shard)

    async def call_replicas(
        self, shard: int, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
    ) -> ReplyT:
        """Ask all nodes of `shard` at once and return the first success, so a paused node adds no delay."""
        return await _call_with_failover(
            self._any_order[shard], method, request, timeout_s, is_concurrent=True
        )


def _update_order(order: list[Peer], peers: list[Peer]) -> None:
    order[:] = [*(peer for peer in order if peer in peers), *(peer for peer in peers if peer not in order)]


async def _call_with_failover(
    order: list[Peer],
    method: Method[RequestT, ReplyT],
    request: RequestT,
    timeout_s: float,
    *,
    is_concurrent: bool = False,
    probed_shard: int | None = None,
) -> ReplyT:
    deadline = read_clock() + timeout_s
    body = encode_message(request)
    uses_probes = probed_shard is not None and len(body) > MAX_UNPROBED_BYTES
    probing_routes: set[_Route] = set()
    results: asyncio.Queue[tuple[_Route, ReplyT | TenbridgeError]] = asyncio.Queue()
    attempts: dict[_Route, int] = {}
    unreachable_routes: set[_Route] = set()
    candidates = list(order)
    retry_delay_s = MIN_RETRY_DELAY_S
    last_error: TenbridgeError | None = None
    leader: Peer | None = None
    recovery_deadline = deadline

    def start_attempt(route: _Route, sent_method: Method[Any, Any], sent_body: bytes) -> None:
        attempts[route] = route.peer.start_call(
            sent_method, sent_body, deadline - read_clock(), lambda each: results.put_nowait((route, each))
        )

    def forward_if_needed(follower: Peer, leader: Peer) -> None:
        if any(route.is_forwarded for route in attempts):
            return
        if leader.detect_silence() if _Route(leader) in attempts else _Route(leader) in unreachable_routes:
            forward_method: Method[Any, Any] = copy(FORWARD_CALL)
            forward_method.decode_reply = method.decode_reply
            forward_body = encode_message(ForwardRequest(leader.name, method.code, body))
            start_attempt(_Route(follower, is_forwarded=True), forward_method, forward_body)

    try:
        while (remaining_s := deadline - read_clock()) > 0:
            size_delay_s = 0 if uses_probes else min(len(body) * DELAY_S_PER_BYTE, MAX_SIZE_DELAY_S)
            if candidates:
                for _ in range(len(candidates) if is_concurrent else 1):
                    route = _Route(candidates.pop(0))
                    if uses_probes and (attempts or last_error):
                        probing_routes.add(route)
                        start_attempt(route, PROBE_LEADER, encode_message(probed_shard))
                    else:
                        start_attempt(route, method, body)
                wait_s = HEDGE_DELAY_S + size_delay_s
            else:
                wait_s, retry_delay_s = retry_delay_s, min(2 * retry_delay_s, MAX_RETRY_DELAY_S)
                if uses_probes and leader is not None and _Route(leader) in attempts:
                    wait_s = HEDGE_DELAY_S
                elif attempts:
                    wait_s += size_delay_s
            try:
                async with asyncio.timeout(min(wait_s, remaining_s)):
                    route, result = await results.get()
            except TimeoutError:
                candidates = candidates or [peer for peer in order if _Route(peer) not in attempts]
                continue
            del attempts[route]
            if route in probing_routes:
                probing_routes.remove(route)
                if isinstance(result, UnsupportedMethodError):
                    uses_probes, candidates = False, []
                    continue
                if isinstance(result, Empty):
                    start_attempt(route, method, body)
                    continue
            if not isinstance(result, TenbridgeError):
                if not route.is_forwarded and not is_concurrent and route.peer in order:
                    order.remove(route.peer)
                    order.insert(0, route.peer)
                return result
            may_fail_over = is_concurrent or (
                isinstance(result, SendQueueFullError) and (uses_probes or len(body) <= MAX_UNPROBED_BYTES)
            )
            if not result.retryable or (isinstance(result, OverloadedError) and not may_fail_over):
                raise result
            if isinstance(result, RecoveryPendingError):
                recovery_deadline = min(recovery_deadline, read_clock() + RECOVERY_TIMEOUT_S)
                if read_clock() >= recovery_deadline:
                    raise result
            if last_error is None or not isinstance(result, UnreachableError):
                last_error = result
            if isinstance(result, UnreachableError):
                unreachable_routes.add(route)
            else:
                unreachable_routes.discard(route)
            leader = next((peer for peer in order if peer.name == result.fields.get("leader")), None)
            if leader is not None and not route.is_forwarded:
                forward_if_needed(route.peer, leader)
            candidates.sort(key=lambda candidate: candidate is not leader)
    finally:
        for route, call_id in attempts.items():
            route.peer.cancel_call(call_id)
    if attempts or last_error is None:
        message = f"no node completed method={method.name} in timeout_s={timeout_s:.3g}"
        raise DeadlineExceededError(f"{message}; last error: {last_error}" if last_error else message)
    raise last_error
