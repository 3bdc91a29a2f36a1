"""Tied requests: the backup copy of a search waits here until the node with the first copy cancels it."""

import asyncio
from collections import Counter, OrderedDict
from collections.abc import Callable

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.search import CANCEL_BACKUP, Tie
from tenbridge.transport.network import IncomingCall, Network

# Bounds the started backups that are remembered, and the cancellations that overtook their request.
MAX_RECENT_TIES = 1_024

# The gateway's name, and the id of the tie.
_Key = tuple[str, int]
_Action = Callable[[], None]


class BackupRequests:
    def __init__(self, network: Network, has_idle_thread: Callable[[], bool]) -> None:
        self._has_idle_thread = has_idle_thread
        # The number of cancellations from each peer, which shows that it is answering searches.
        self._cancellation_counts: Counter[str] = Counter()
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
        start: _Action,
        on_drop: _Action,
    ) -> None:
        """Unless the partner answers within `delay_s`, call `start`, or `on_drop` if `call` has ended."""
        key = (call.caller.name, tie.id)
        if key in self._held or tie.partner not in self._peers:
            raise InvalidRequestError(f"tie={tie} is in use, or names no node of this site")
        if key in self._recent_ties:
            call.discard()
            return
        self._set_timer(
            key, call, tie.partner, delay_s + self._peers[tie.partner].round_trip_s, start, on_drop
        )

    def _set_timer(
        self, key: _Key, call: IncomingCall, partner: str, delay_s: float, start: _Action, on_drop: _Action
    ) -> None:
        arguments = (key, partner, self._cancellation_counts[partner], delay_s, start, on_drop)
        self._held[key] = call, asyncio.get_running_loop().call_later(delay_s, self._start_backup, *arguments)

    def cancel_backup(self, call: IncomingCall, tie: Tie) -> None:
        """Tell the partner that `call` is answered."""
        if peer := self._peers.get(tie.partner):
            peer.notify(CANCEL_BACKUP, (call.caller.name, tie.id))

    def _start_backup(
        self,
        key: _Key,
        partner: str,
        cancellation_count: int,
        delay_s: float,
        start: _Action,
        on_drop: _Action,
    ) -> None:
        """If both nodes are working, but behind, a second scan would only add to the site's overload."""
        call, _ = self._held.pop(key)
        if not call.is_open:
            call.run_handler(on_drop)
        elif self._cancellation_counts[partner] > cancellation_count and not self._has_idle_thread():
            self._set_timer(key, call, partner, 2 * delay_s, start, on_drop)
        else:
            self._remember_tie(key, call)
            call.run_handler(start)

    def _discard_backup(self, notification: IncomingCall, key: _Key) -> None:
        self._cancellation_counts[notification.caller.name] += 1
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
