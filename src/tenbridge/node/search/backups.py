"""Tied requests: the backup copy of a search waits here until the node with the first copy cancels it."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.search import CANCEL_BACKUP, Tie
from tenbridge.transport.network import IncomingCall, Network

# Bounds the started backups that are remembered, and the cancellations that overtook their request.
MAX_RECENT_TIES = 1_024

# The gateway's name, and the id of the tie.
_Key = tuple[str, int]


class BackupRequests:
    def __init__(self, network: Network) -> None:
        self._site = network.get_site(network.identity.site)
        self._update_peers()
        self._site.watch_placement(self._update_peers)
        self._held: dict[_Key, tuple[IncomingCall, asyncio.TimerHandle]] = {}
        # The call of a backup that has started, or None after a cancellation without a request.
        self._recent_ties: OrderedDict[_Key, IncomingCall | None] = OrderedDict()
        network.register_callback(CANCEL_BACKUP, self._discard_backup)

    def _update_peers(self) -> None:
        self._peers = {peer.name: peer for peer in self._site.peers}

    def hold_backup(
        self,
        call: IncomingCall,
        tie: Tie,
        delay_s: float,
        start: Callable[[], None],
        on_drop: Callable[[], None],
    ) -> None:
        """Unless the partner answers within `delay_s`, call `start`, or `on_drop` if `call` has ended."""
        key = (call.caller.name, tie.id)
        if key in self._held or tie.partner not in self._peers:
            raise InvalidRequestError(f"tie={tie} is in use, or names no node of this site")
        if key in self._recent_ties:
            call.discard()
            return
        delay_s += self._peers[tie.partner].round_trip_s
        self._held[key] = (
            call,
            asyncio.get_running_loop().call_later(delay_s, self._start_backup, key, start, on_drop),
        )

    def cancel_backup(self, call: IncomingCall, tie: Tie) -> None:
        """Tell the partner that `call` is answered."""
        if peer := self._peers.get(tie.partner):
            peer.notify(CANCEL_BACKUP, (call.caller.name, tie.id))

    def _start_backup(self, key: _Key, start: Callable[[], None], on_drop: Callable[[], None]) -> None:
        call, _ = self._held.pop(key)
        if call.is_open:
            self._remember_tie(key, call)
            call.run_handler(start)
        else:
            call.run_handler(on_drop)

    def _discard_backup(self, _: IncomingCall, key: _Key) -> None:
        if held := self._held.pop(key, None):
            call, timer = held
            timer.cancel()
            call.discard()
        elif started_call := self._recent_ties.pop(key, None):
            started_call.discard()
            started_call.report_cancellation()
        else:
            self._remember_tie(key, None)

    def _remember_tie(self, key: _Key, call: IncomingCall | None) -> None:
        self._recent_ties[key] = call
        if len(self._recent_ties) > MAX_RECENT_TIES:
            self._recent_ties.popitem(last=False)
