"""Runs a fan-out on the event loop and the transport."""

import asyncio
import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import Generic

from tenbridge.clock import read_clock
from tenbridge.config import SiteEntry
from tenbridge.errors import TenbridgeError, UnreachableError
from tenbridge.fanout.routing import HedgePolicy, Route, Target
from tenbridge.fanout.state import Attempt, Fanout, Subrequest, UnitT, classify_error
from tenbridge.loop_lag import TIMER_RESOLUTION_S
from tenbridge.protocol.feature_levels import encode_message
from tenbridge.protocol.method import Empty, Method, ReplyT, RequestT
from tenbridge.protocol.search import PING_SEARCH, PingReply
from tenbridge.transport.network import Network, Peer

_LATE_TIMER_S = 3 * TIMER_RESOLUTION_S
_PING_TIMEOUT_S = 60.0


class FanoutDriver(Fanout[UnitT], Generic[UnitT, ReplyT]):
    """Calls `report_result` once: when `is_complete`, or at `deadline`. It does not after `stop_fanout`."""

    def __init__(
        self,
        network: Network,
        subrequests: Iterable[Subrequest[UnitT]],
        relative_cost: float,
        deadline: float,
    ) -> None:
        super().__init__(subrequests, relative_cost)
        self.deadline = deadline
        # The longest time by which the event loop has delayed a timer of this fan-out.
        self.timer_lag_s = 0.0
        self._network = network
        self._timer: asyncio.TimerHandle | None = None

    def record_reply(self, attempt: Attempt[UnitT], reply: ReplyT, now: float) -> None:
        """Call `record_success` or `record_failure`."""
        raise NotImplementedError

    def is_complete(self, now: float) -> bool:
        """Return whether the result is decided, although subrequests are pending."""
        raise NotImplementedError

    def is_out_of_time(self, now: float) -> bool:
        return now >= self.deadline

    def report_result(self) -> None:
        raise NotImplementedError

    def start_fanout(self, now: float) -> None:
        self.send_first_attempts(now)
        if self.has_pending():
            self._schedule_timer(now)
        else:
            self.report_result()

    def resume_fanout(self, start_time: float, due_time: float) -> None:
        """Take over first attempts that have run since `start_time`, in a timer for `due_time`."""
        self.send_first_attempts(start_time)
        self._handle_timer(due_time)

    def stop_fanout(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self.has_pending():
            self.cancel_pending(read_clock())

    def call_target(
        self, attempt: Attempt[UnitT], method: Method[RequestT, ReplyT], request: RequestT
    ) -> Callable[[], object]:
        """Implement `send_attempt` for a remote target."""
        return self.send_body(attempt, method, encode_message(request))

    def send_body(
        self, attempt: Attempt[UnitT], method: Method[RequestT, ReplyT], body: bytes
    ) -> Callable[[], object]:
        peer = self._network.get_peer(attempt.target.name)
        timeout_s = self.deadline - attempt.send_time
        attempt.call_id = peer.start_call(method, body, timeout_s, partial(self.handle_result, attempt))
        return partial(peer.cancel_call, attempt.call_id)

    def handle_result(self, attempt: Attempt[UnitT], result: ReplyT | TenbridgeError) -> None:
        now = read_clock()
        if isinstance(result, TenbridgeError):
            # A stopping node keeps its connections until its running searches have ended.
            attempt.target.is_catching_up |= isinstance(result, UnreachableError)
            self.record_failure(attempt, classify_error(result), now)
        else:
            self.record_reply(attempt, result, now)
        if not self.has_pending() or self.is_complete(now):
            self.finish_fanout()

    def finish_fanout(self) -> None:
        self.stop_fanout()
        self.report_result()

    def _schedule_timer(self, now: float) -> None:
        due_time = min(self.deadline, *self.list_due_times())
        delay_s = max(due_time - now, TIMER_RESOLUTION_S)
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer, now + delay_s)

    def _handle_timer(self, due_time: float) -> None:
        now = read_clock()
        if now - due_time > _LATE_TIMER_S:
            self.timer_lag_s = max(self.timer_lag_s, now - due_time)
            # After a pause of this process, timers run before the sockets with the replies are read.
            self._timer = asyncio.get_running_loop().call_later(
                TIMER_RESOLUTION_S, self._handle_timer, math.inf
            )
        elif self.is_complete(now) or self.is_out_of_time(now):
            self.finish_fanout()
        else:
            self.send_hedges(now)
            self._schedule_timer(now)


def create_peer_target(peer: Peer) -> Target:
    """Return a target that keeps at most one ping outstanding."""
    is_ping_outstanding = False

    def finish_ping(result: object) -> None:
        nonlocal is_ping_outstanding
        is_ping_outstanding = False
        if isinstance(result, PingReply):
            target.is_catching_up = result.is_catching_up

    def send_ping() -> None:
        nonlocal is_ping_outstanding
        if not is_ping_outstanding:
            is_ping_outstanding = True
            peer.start_call(PING_SEARCH, encode_message(Empty()), _PING_TIMEOUT_S, finish_ping)

    target = Target(peer.name, peer, send_ping)
    return target


def create_shard_routes(
    network: Network, site: SiteEntry, policy: HedgePolicy, local_target: Target | None = None
) -> list[tuple[tuple[int, ...], Route]]:
    """Return a route for each group of shards that have the same replica nodes, that of shard 0 first."""
    targets = {peer.name: create_peer_target(peer) for peer in network.get_site(site.name).peers}
    if local_target is not None:
        targets[local_target.name] = local_target
    groups: dict[tuple[Target, ...], tuple[int, ...]] = {}
    for shard in range(site.shard_count):
        group = tuple(targets[node.name] for node in site.get_replica_nodes(shard))
        groups[group] = (*groups.get(group, ()), shard)
    return [(shards, Route(group, policy, local_target)) for group, shards in groups.items()]
