"""Keeps a node from trusting its read leases after its host was paused together with its clock.

Another bank's request reveals that pause by its clock, but a caller of the own site may share the host.
So its reply waits for a peer's answer to a probe, whose clock revokes all leases if need be.
"""

from collections.abc import Callable
from functools import partial

from tenbridge.clock import read_clock
from tenbridge.node.state.shards import LocalShards
from tenbridge.protocol.search import ShardReply
from tenbridge.transport.network import IncomingCall

SendReply = Callable[[ShardReply], None]
# Starts a search, and returns the function that cancels it, unless it has ended.
StartSearch = Callable[[SendReply], Callable[[], object] | None]


def start_with_clock_check(
    shards: LocalShards, call: IncomingCall, start: StartSearch, send_reply: SendReply
) -> None:
    """One replica's probe checks the clock for all. Replicas without a lease confirm each read anyway."""
    now = read_clock()
    for replica in shards.replicas.values():
        if replica.log.has_lease(now):
            search = _UncheckedSearch(shards, call, start, send_reply)
            replica.log.call_after_probe(partial(call.run_handler, search.handle_probe_result))
            call.on_cancel = start(search.handle_reply)
            return
    call.on_cancel = start(send_reply)


class _UncheckedSearch:
    """Scans while the probe is in flight, because a round trip between busy nodes takes as long."""

    __slots__ = ("_call", "_is_checked", "_reply", "_send_reply", "_shards", "_start")

    def __init__(
        self, shards: LocalShards, call: IncomingCall, start: StartSearch, send_reply: SendReply
    ) -> None:
        self._shards, self._call, self._start, self._send_reply = shards, call, start, send_reply
        self._reply: ShardReply | None = None
        self._is_checked = False

    def handle_reply(self, reply: ShardReply) -> None:
        if self._is_checked:
            self._send_reply(reply)
        else:
            self._reply = reply

    def handle_probe_result(self, is_answered: bool) -> None:
        if not self._call.is_open:
            return
        self._is_checked = is_answered
        if not is_answered:
            if self._reply is None:
                self._call.report_cancellation()
            start_with_clock_check(self._shards, self._call, self._start, self._send_reply)
        elif self._reply is not None:
            self._send_reply(self._reply)
