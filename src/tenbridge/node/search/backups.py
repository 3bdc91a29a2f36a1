"""Tied requests: the backup copy of a search waits here until the node with the first copy cancels it."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.search import CANCEL_BACKUP, Tie
from tenbridge.transport.network import IncomingCall, Network

# A cancellation may overtake its request. One that has no request, because the backup ran, ages out.
MAX_EARLY_CANCELLATIONS = 1_024

# The gateway's name, and the id of the tie.
_Key = tuple[str, int]


class BackupRequests:
    def __init__(self, network: Network) -> None:
        self._peers = {peer.name: peer for peer in network.get_site(network.identity.site).peers}
        self._held: dict[_Key, tuple[IncomingCall, asyncio.TimerHandle]] = {}
        self._early_cancellations: OrderedDict[_Key, None] = OrderedDict()
        network.register_callback(CANCEL_BACKUP, self._discard_backup)

    def hold_backup(self, call: IncomingCall, tie: Tie, delay_s: float, start: Callable[[], None]) -> None:
        """Call `start`, unless the partner has answered within `delay_s`."""
        key = (call.caller.name, tie.id)
        if key in self._held or tie.partner not in self._peers:
            raise InvalidRequestError(f"tie={tie} is in use, or names no node of this site")
        if key in self._early_cancellations:
            call.discard()
            return
        delay_s += self._peers[tie.partner].round_trip_s
        self._held[key] = (
            call,
            asyncio.get_running_loop().call_later(delay_s, self._start_backup, key, start),
        )

    def cancel_backup(self, call: IncomingCall, tie: Tie) -> None:
        """Tell the partner that `call` is answered."""
        if peer := self._peers.get(tie.partner):
            peer.notify(CANCEL_BACKUP, (call.caller.name, tie.id))

    def _start_backup(self, key: _Key, start: Callable[[], None]) -> None:
        call, _ = self._held.pop(key)
        if call.is_open:
            call.run_handler(start)

    def _discard_backup(self, _: IncomingCall, key: _Key) -> None:
        if held := self._held.pop(key, None):
            call, timer = held
            timer.cancel()
            call.discard()
        else:
            self._early_cancellations[key] = None
            if len(self._early_cancellations) > MAX_EARLY_CANCELLATIONS:
                self._early_cancellations.popitem(last=False)
