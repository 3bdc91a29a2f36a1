"""A client's TLS connection, whose reads can be delayed until the end of a batch window.

A search waits for that time anyway, and a process that wakes for each request runs with cold caches
(journal/gateway-cost.md). The event loop's own TLS transport cannot be read on demand.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
import struct
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, cast

from tenbridge.clock import read_clock
from tenbridge.security.tls_session import TlsSession
from tenbridge.transport.socket_set import SocketSet

logger = logging.getLogger(__name__)

HANDSHAKE_TIMEOUT_S = 60.0
# Bounds the time for which a closed connection waits for its client to read the last response.
CLOSE_TIMEOUT_S = 30.0

_READ_BYTES = 64 * 1024
# The event loop's timers count whole milliseconds.
_MIN_DELAY_S = 0.001
# Linux's option and control message for receive timestamps, which the socket module does not name.
_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("@ll")
_CONTROL_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)


class DelayedReader:
    """Reads all of its connections `get_delay()` seconds after the first of them became readable."""

    def __init__(self, get_delay: Callable[[], float]) -> None:
        self._get_delay = get_delay
        self._loop = asyncio.get_running_loop()
        self._connections: dict[int, ClientConnection] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._buffer = memoryview(bytearray(_READ_BYTES))
        self._sockets = SocketSet(self.schedule_read)

    def add_connection(self, descriptor: int, connection: "ClientConnection") -> None:
        self._sockets.add_socket(descriptor)
        self._connections[descriptor] = connection

    def remove_connection(self, descriptor: int) -> None:
        del self._connections[descriptor]
        self._sockets.remove_socket(descriptor)

    def schedule_read(self, advance_s: float = 0.0) -> None:
        """Start the delay, shortened by `advance_s`, unless it is running."""
        if self._timer is not None:
            return
        if (delay_s := self._get_delay() - advance_s) < _MIN_DELAY_S:
            self._read_connections(is_delayed=False)
        else:
            self._sockets.pause_events()
            self._timer = self._loop.call_later(delay_s, self._end_delay)

    def _end_delay(self) -> None:
        self._timer = None
        try:
            self._read_connections(is_delayed=True)
        finally:
            self._sockets.resume_events()

    def _read_connections(self, is_delayed: bool) -> None:
        """Each step runs for all connections before the next, so that its code stays in the CPU's caches."""
        events = self._sockets.poll_sockets(0, len(self._connections) or 1)
        connections = [self._connections[descriptor] for descriptor, _ in events]
        for connection in connections:
            connection.read_socket(self._buffer, is_delayed)
        for connection in connections:
            connection.deliver_plaintext()


class ClientConnection(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of `http_protocol`.

    `arrival_time` is when the latest bytes arrived, and `was_delayed` says whether a reader held them back.
    A handler sets `next_reader` to the reader for the connection's next request.
    """

    def __init__(self, context: ssl.SSLContext, http_protocol: asyncio.Protocol) -> None:
        asyncio.Transport.__init__(self)
        self.arrival_time = 0.0
        self.was_delayed = False
        self.next_reader: DelayedReader | None = None
        self._context = context
        self._protocol = http_protocol
        self._reader: DelayedReader | None = None
        self._is_established = False
        self._is_closing = False
        self._is_paused = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # A bound method would form a cycle, which keeps a closed connection's buffers.
        self._write_records = partial(_write_unless_closing, self._transport)
        self._tls = TlsSession(self._context, self._write_records, server_side=True)
        self._abort_timer = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_S, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closing = True
        self._abort_timer.cancel()
        self.set_reader(None)
        if self._is_established:
            self._protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        self.arrival_time, self.was_delayed = read_clock(), False
        self._tls.store_bytes(data)
        self.deliver_plaintext()

    def eof_received(self) -> None:
        self.close()

    def pause_writing(self) -> None:
        if self._is_established:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._is_established:
            self._protocol.resume_writing()

    def set_reader(self, reader: DelayedReader | None) -> None:
        """Let `reader` do the reading. With None, the TCP transport reads data as it arrives."""
        if reader is self._reader:
            return
        if self._reader is not None:
            self._reader.remove_connection(self._socket.fileno())
            self._socket.close()
            self._reader = None
        if self._is_paused or self.is_closing():
            return
        if reader is not None:
            # At the limit of open files, the connection does without the delay.
            with contextlib.suppress(OSError):
                # A duplicate, because a transport closes its own descriptor before it reports an error.
                self._socket: socket.socket = self._transport.get_extra_info("socket").dup()
                self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
                reader.add_connection(self._socket.fileno(), self)
                self._reader = reader
        if self._reader is None:
            self._transport.resume_reading()
        else:
            self._transport.pause_reading()

    def read_socket(self, buffer: memoryview, is_delayed: bool) -> None:
        try:
            byte_count, control, _, _ = self._socket.recvmsg_into(
                (buffer,), _CONTROL_BYTES, socket.MSG_DONTWAIT
            )
        except BlockingIOError:
            return
        except OSError:
            self.abort()
            return
        if not byte_count:
            self.close()
            return
        arrival_time = read_clock()
        if control:
            seconds, nanoseconds = _TIMESPEC.unpack(control[0][2])
            # The timestamp is on the wall clock, which can jump.
            age_s = time.time() - seconds - nanoseconds * 1e-9
            if 0 < age_s < arrival_time - self.arrival_time:
                arrival_time -= age_s
        self.arrival_time, self.was_delayed = arrival_time, is_delayed
        self._tls.store_bytes(buffer[:byte_count])

    def deliver_plaintext(self) -> None:
        if self._is_closing or not (self._is_established or self._continue_handshake()):
            return
        plaintext = self._tls.decrypt_bytes()
        if self._tls.needs_bytes:
            # The rest of an incomplete record must not wait for another delay.
            self.set_reader(None)
        if self._tls.outgoing.pending:
            self._write_records(self._tls.outgoing.read())
        try:
            if plaintext:
                self._protocol.data_received(plaintext)
        except Exception:
            # As an asyncio transport does. Raising here would lose the other connections' requests.
            logger.exception("closing a connection whose request could not be parsed")
            self.abort()
        if self._tls.is_ended:
            self.close()

    def write(self, data: "bytes | bytearray | memoryview[Any]") -> None:
        if data and not self._is_closing:
            self._write_records(self._tls.encrypt_bytes(data))

    def writelines(self, list_of_data: "Iterable[bytes | bytearray | memoryview[Any]]") -> None:
        self.write(b"".join(list_of_data))

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._context if name == "sslcontext" else self._transport.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def pause_reading(self) -> None:
        self._is_paused = True
        self.set_reader(None)
        if not self.is_closing():
            self._transport.pause_reading()

    def resume_reading(self) -> None:
        if self._is_paused and not self.is_closing():
            self._is_paused = False
            self._transport.resume_reading()

    def is_closing(self) -> bool:
        return self._is_closing or self._transport.is_closing()

    def close(self) -> None:
        """Send the buffered data and a close_notify alert, without waiting for the client's alert."""
        if self._is_closing:
            return
        self._is_closing = True
        self.set_reader(None)
        self._tls.send_close_notify()
        self._abort_timer.cancel()
        self._abort_timer = asyncio.get_running_loop().call_later(CLOSE_TIMEOUT_S, self.abort)
        self._transport.close()

    def abort(self) -> None:
        self._is_closing = True
        self.set_reader(None)
        self._transport.abort()

    def _continue_handshake(self) -> bool:
        """Return whether the connection is now established."""
        try:
            self._is_established = self._tls.continue_handshake()
        except ssl.SSLError:
            self.close()
        if self._is_established:
            self._abort_timer.cancel()
            self._protocol.connection_made(self)
        return self._is_established


def _write_unless_closing(transport: asyncio.Transport, records: bytes) -> None:
    if not transport.is_closing():
        transport.write(records)
