"""Reads the sockets between gateways and other sites' nodes together, at most once per interval.

A process that wakes for each message runs with cold caches, which costs several times the work itself
(journal/merged-batches.md). These sockets are therefore in an epoll set of their own, which the event loop
does not watch between two reads. Timers and all other sockets are served as usual.
"""

import asyncio
import logging
import os
import select
from typing import Protocol

from tenbridge.clock import read_clock

logger = logging.getLogger(__name__)

_READ_BYTES = 64 * 1024
# The event loop's timers count whole milliseconds.
_MIN_PAUSE_S = 0.001


class Receiver(Protocol):
    def data_received(self, data: bytes) -> None: ...

    def close(self) -> None: ...


class PacedReader:
    """With an `interval_s` of zero, data is read as it arrives."""

    def __init__(self) -> None:
        self.interval_s = 0.0
        self._epoll: select.epoll | None = None
        self._receivers: dict[int, Receiver] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_backlogged = False

    def add_socket(self, descriptor: int, receiver: Receiver) -> int:
        """Return a descriptor for `remove_socket`, which `receiver.close` must call.

        It is a duplicate, because a transport closes its own descriptor before it reports an error.
        """
        descriptor = os.dup(descriptor)
        if self._epoll is None:
            self._epoll = select.epoll()
            asyncio.get_running_loop().add_reader(self._epoll.fileno(), self._read_and_pause)
        self._receivers[descriptor] = receiver
        self._epoll.register(descriptor, select.EPOLLIN)
        return descriptor

    def remove_socket(self, descriptor: int) -> None:
        if self._epoll is None:
            return
        del self._receivers[descriptor]
        self._epoll.unregister(descriptor)
        os.close(descriptor)
        if not self._receivers:
            if self._timer is not None:
                self._timer.cancel()
            asyncio.get_running_loop().remove_reader(self._epoll.fileno())
            self._epoll.close()
            self._epoll = self._timer = None

    def read_sockets(self) -> bool:
        """Read now, and return whether there was any data."""
        events = [] if self._epoll is None else self._epoll.poll(0, len(self._receivers))
        for descriptor, _ in events:
            if (receiver := self._receivers.get(descriptor)) is not None:
                try:
                    data = os.read(descriptor, _READ_BYTES)
                except BlockingIOError:
                    continue
                except OSError:
                    data = b""
                if not data:
                    receiver.close()
                    continue
                try:
                    receiver.data_received(data)
                except Exception:
                    # As an asyncio transport does. Raising here would end the reading of all sockets.
                    logger.exception("closing the connection with descriptor=%d", descriptor)
                    receiver.close()
                if len(data) == _READ_BYTES:
                    self._is_backlogged = True
        return bool(events)

    def _read_and_pause(self) -> None:
        loop, start_time = asyncio.get_running_loop(), read_clock()
        was_watching, self._timer, self._is_backlogged = self._timer is None, None, False
        has_data = self.read_sockets()
        if self._epoll is None:
            return
        if has_data and not self._is_backlogged and self.interval_s >= _MIN_PAUSE_S:
            pause_s = max(start_time + self.interval_s - read_clock(), _MIN_PAUSE_S)
            self._timer = loop.call_later(pause_s, self._read_and_pause)
            if was_watching:
                loop.remove_reader(self._epoll.fileno())
        elif not was_watching:
            loop.add_reader(self._epoll.fileno(), self._read_and_pause)
