"""Keeps a node from trusting its read leases after its host was paused together with its clock.

Another bank's request reveals that pause by its clock, but a caller of the own site may share the host.
So its search waits for a peer's answer to a probe, whose clock revokes all leases if need be.
"""

from collections.abc import Callable
from functools import partial

from tenbridge.clock import read_clock
from tenbridge.node.state.shards import LocalShards
from tenbridge.transport.network import IncomingCall

# Starts a search, and returns the function that cancels it, unless it has ended.
StartSearch = Callable[[], Callable[[], object] | None]


def start_after_clock_check(shards: LocalShards, call: IncomingCall, start: StartSearch) -> None:
    """One replica's probe checks the clock for all. Replicas without a lease confirm each read anyway."""
    now = read_clock()
    for replica in shards.replicas.values():
        if replica.log.has_lease(now):
            replica.log.call_after_probe(partial(call.run_handler, _handle_probe_result, shards, call, start))
            return
    call.on_cancel = start()


def _handle_probe_result(
    shards: LocalShards, call: IncomingCall, start: StartSearch, is_answered: bool
) -> None:
    if not call.is_open:
        return
    if is_answered:
        call.on_cancel = start()
    else:
        start_after_clock_check(shards, call, start)
