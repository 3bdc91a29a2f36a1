"""Reads the sockets between gateways and other sites' nodes together, at most once per interval.

A process that wakes for each message runs with cold caches, which costs several times the work itself
(journal/merged-batches.md). These sockets are therefore in an epoll set of their own, which the event loop
does not watch between two reads. Timers and all other sockets are served as usual.
"""

import asyncio
import logging
import os
from typing import Protocol

from tenbridge.clock import read_clock
from tenbridge.transport.socket_set import SocketSet

logger = logging.getLogger(__name__)

_READ_BYTES = 64 * 1024
# The event loop's timers count whole milliseconds.
_MIN_PAUSE_S = 0.001


class Receiver(Protocol):
    """Each step runs for all sockets before the next, so that its code stays in the CPU's caches."""

    def store_bytes(self, data: memoryview, /) -> object: ...

    def decrypt_bytes(self, byte_count: int) -> bytes: ...

    def handle_plaintext(self, plaintext: bytes) -> None: ...

    def close(self) -> None: ...


class PacedReader:
    """With an `interval_s` of zero, data is read as it arrives."""

    def __init__(self) -> None:
        self.interval_s = 0.0
        self._receivers: dict[int, Receiver] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._is_backlogged = False
        self._buffer = memoryview(bytearray(_READ_BYTES))

    def add_socket(self, descriptor: int, receiver: Receiver) -> int:
        """Return a descriptor for `remove_socket`, which `receiver.close` must call.

        It is a duplicate, because a transport closes its own descriptor before it reports an error.
        """
        descriptor = os.dup(descriptor)
        if not self._receivers:
            self._sockets = SocketSet(self._handle_readiness)
        self._receivers[descriptor] = receiver
        self._sockets.add_socket(descriptor)
        return descriptor

    def remove_socket(self, descriptor: int) -> None:
        if len(self._receivers) == 1:
            self.resume_reading()
        del self._receivers[descriptor]
        self._sockets.remove_socket(descriptor)
        os.close(descriptor)
        if not self._receivers:
            self._sockets.close()

    def pause_reading(self, duration_s: float) -> None:
        """Read next after `duration_s`."""
        if not self._receivers:
            return
        if self._timer is None:
            self._sockets.pause_events()
        else:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(
            max(duration_s, _MIN_PAUSE_S), self._read_and_pause
        )

    def resume_reading(self) -> None:
        """Read next as soon as there is data."""
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
            self._sockets.resume_events()

    def read_sockets(self) -> bool:
        """Read now, and return whether there was any data."""
        receivers, buffer = self._receivers, self._buffer
        events = self._sockets.poll_sockets(0, len(receivers)) if receivers else []
        buffers, byte_counts, plaintexts = (buffer,), {}, {}
        for descriptor, _ in events:
            receiver = receivers[descriptor]
            try:
                byte_count = os.readv(descriptor, buffers)
            except BlockingIOError:
                continue
            except OSError:
                byte_count = 0
            if not byte_count:
                receiver.close()
                continue
            receiver.store_bytes(buffer[:byte_count])
            byte_counts[receiver] = byte_count
            if byte_count == _READ_BYTES:
                self._is_backlogged = True
        for receiver, byte_count in byte_counts.items():
            plaintexts[receiver] = receiver.decrypt_bytes(byte_count)
        for receiver, plaintext in plaintexts.items():
            try:
                receiver.handle_plaintext(plaintext)
            except Exception:
                # As an asyncio transport does. Raising here would lose the other sockets' frames.
                logger.exception("closing a connection whose frame could not be handled")
                receiver.close()
        return bool(events)

    def _handle_readiness(self) -> None:
        # The loop may have collected this event before a pause began.
        if self._timer is None:
            self._read_and_pause()

    def _read_and_pause(self) -> None:
        start_time, timer, self._is_backlogged = read_clock(), self._timer, False
        has_data = self.read_sockets()
        if self._timer is not timer:
            return  # A receiver has decided when to read next.
        if has_data and not self._is_backlogged and self.interval_s >= _MIN_PAUSE_S:
            self.pause_reading(start_time + self.interval_s - read_clock())
        else:
            self.resume_reading()
