"""The event-loop and transport parts that both levels of fan-out share."""

import asyncio
from collections.abc import Callable

import msgspec

from tenbridge.clock import read_clock
from tenbridge.protocol.method import Empty
from tenbridge.protocol.search import PING_SEARCH, PingReply
from tenbridge.search.routing import Target
from tenbridge.transport.peer import Peer

_TIMER_RESOLUTION_S = 0.001
_LATE_TIMER_S = 0.005
_PING_TIMEOUT_S = 60.0
_PING_BODY = msgspec.msgpack.encode(Empty())


def _ignore_time(now: float) -> None:
    pass


class FanoutTimer:
    """The one timer of a batch. `callback` receives the current time.

    `read_replies` runs first, so that a reply that waits in a paced socket does not count as late.
    """

    __slots__ = ("_callback", "_handle", "_read_replies")

    def __init__(
        self, callback: Callable[[float], None], read_replies: Callable[[], object] | None = None
    ) -> None:
        self._callback = callback
        self._read_replies = read_replies
        self._handle: asyncio.TimerHandle | None = None

    def schedule(self, due_time: float, now: float) -> None:
        delay_s = max(due_time - now, _TIMER_RESOLUTION_S)
        self._handle = asyncio.get_running_loop().call_later(delay_s, self._expire, now + delay_s)

    def cancel(self) -> None:
        """Also drops the callback, whose owner would otherwise be left to the cycle collector."""
        self._callback = _ignore_time
        if self._handle is not None:
            self._handle.cancel()
            self._handle = None

    def _expire(self, due_time: float) -> None:
        if read_clock() - due_time < _LATE_TIMER_S:
            self._run_callback()
            return
        # This process was the slow one. Let it read the replies that are waiting before it judges its peers.
        self._handle = asyncio.get_running_loop().call_later(_TIMER_RESOLUTION_S, self._run_callback)

    def _run_callback(self) -> None:
        if self._read_replies is not None:
            self._read_replies()
        self._callback(read_clock())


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
            peer.start_call(PING_SEARCH, _PING_BODY, _PING_TIMEOUT_S, finish_ping)

    target = Target(peer.name, peer, send_ping)
    return target
