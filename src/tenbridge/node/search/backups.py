"""Tied requests: the backup copy of a search waits here until the node with the first copy cancels it."""

import asyncio
from collections import Counter, OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.search import CANCEL_BACKUP, Tie
from tenbridge.transport.network import IncomingCall, Network

# Bounds the started backups that are remembered, and the cancellations that overtook their request.
MAX_RECENT_TIES = 1_024

# After a late answer, a partner's backups start at once until it has answered this many requests in time.
REQUIRED_PROMPT_ANSWERS = 3

# The gateway's name, and the id of the tie.
_Key = tuple[str, int]
_Action = Callable[[], None]


@dataclass(slots=True)
class _Backup:
    """`start` is None once the backup has started. Its `timer` still shows whether the partner is late."""

    call: IncomingCall
    partner: str
    delay_s: float
    start: _Action | None
    on_drop: _Action
    is_short: bool
    timer: asyncio.TimerHandle = field(init=False)


class BackupRequests:
    def __init__(self, network: Network, has_idle_thread: Callable[[], bool]) -> None:
        self._has_idle_thread = has_idle_thread
        # The number of cancellations from each peer, which shows that it is answering searches.
        self._cancellation_counts: Counter[str] = Counter()
        self._missing_prompt_counts: Counter[str] = Counter()
        self._site = network.get_site(network.identity.site)
        self._update_peers()
        self._site.watch_placement(self._update_peers)
        self._held: dict[_Key, _Backup] = {}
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
        is_short: bool = False,
    ) -> None:
        """Unless the partner answers within `delay_s`, call `start`, or `on_drop` if `call` has ended.

        A stall outlasts many requests. So a search that `is_short` does not wait for a partner that was late.
        """
        key = (call.caller.name, tie.id)
        if key in self._held or tie.partner not in self._peers:
            raise InvalidRequestError(f"tie={tie} is in use, or names no node of this site")
        if key in self._recent_ties:
            call.discard()
            return
        delay_s += self._peers[tie.partner].round_trip_s
        backup = _Backup(call, tie.partner, delay_s, start, on_drop, is_short)
        self._set_timer(key, backup)
        if is_short and self._missing_prompt_counts[tie.partner] and self._has_idle_thread():
            backup.start = None
            start()

    def _set_timer(self, key: _Key, backup: _Backup) -> None:
        self._held[key], count = backup, self._cancellation_counts[backup.partner]
        backup.timer = asyncio.get_running_loop().call_later(backup.delay_s, self._handle_timer, key, count)

    def cancel_backup(self, call: IncomingCall, tie: Tie) -> None:
        """Tell the partner that `call` is answered."""
        if peer := self._peers.get(tie.partner):
            peer.notify(CANCEL_BACKUP, (call.caller.name, tie.id))

    def _handle_timer(self, key: _Key, cancellation_count: int) -> None:
        """If both nodes are working, but behind, a second scan would only add to the site's overload."""
        backup = self._held.pop(key)
        if backup.is_short:
            self._missing_prompt_counts[backup.partner] = REQUIRED_PROMPT_ANSWERS
        if backup.start is None:
            self._remember_tie(key, backup.call)
        elif not backup.call.is_open:
            backup.call.run_handler(backup.on_drop)
        elif self._cancellation_counts[backup.partner] > cancellation_count and not self._has_idle_thread():
            backup.delay_s *= 2
            self._set_timer(key, backup)
        else:
            self._remember_tie(key, backup.call)
            backup.call.run_handler(backup.start)

    def _discard_backup(self, notification: IncomingCall, key: _Key) -> None:
        partner = notification.caller.name
        self._cancellation_counts[partner] += 1
        if backup := self._held.pop(key, None):
            backup.timer.cancel()
            if self._missing_prompt_counts[partner]:
                self._missing_prompt_counts[partner] -= 1
        if call := backup.call if backup else self._recent_ties.pop(key, None):
            call.discard()
            call.report_cancellation()
        else:
            self._remember_tie(key, None)

    def _remember_tie(self, key: _Key, call: IncomingCall | None) -> None:
        self._recent_ties[key] = call
        if len(self._recent_ties) > MAX_RECENT_TIES:
            self._recent_ties.popitem(last=False)
