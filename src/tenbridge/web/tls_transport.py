"""The server's end of a client's TLS connection.

The event loop's own TLS transport computes handshakes in the loop, and cannot write after a half-close.
"""

import asyncio
import socket
import ssl
import struct
from collections.abc import Callable, Iterable
from concurrent.futures import Executor, Future
from contextlib import suppress
from typing import Any, TypeAlias, cast

from tenbridge.security.tls_session import TlsSession

# The time for which a closed connection waits for its client to read the rest, and to close too.
CLOSE_TIMEOUT_S = 30.0
# The default timeout of a search.
DEFERRED_CLOSE_S = 1.0
# An encrypted record, alone or after ChangeCipherSpec. In a handshake, that is the Finished message of a
# TLS 1.3 client. It needs no key exchange, and the client's first request may arrive with it.
_FINISHED_PREFIXES = (b"\x17", b"\x14\x03\x03\x00\x01\x01\x17")
# `tcpi_last_data_recv`, in milliseconds before now, and `tcpi_bytes_acked` of `struct tcp_info`.
_TCP_INFO = struct.Struct("52xI64xQ")

_Buffer: TypeAlias = "bytes | bytearray | memoryview[Any]"


class TlsTransport(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of `protocol`.

    `protocol.eof_received` follows a FIN, and must lead to `close` or `abort`. A close_notify alert closes
    the connection, because some clients abandon a request with nothing else. If `may_defer_close` returns
    true, the alert counts as a FIN for `DEFERRED_CLOSE_S`.
    """

    _transport: asyncio.Transport
    _socket: socket.socket
    _executor: Executor

    def __init__(self, context: ssl.SSLContext, protocol: asyncio.Protocol) -> None:
        asyncio.Transport.__init__(self)
        self._loop = asyncio.get_running_loop()
        self._context = context
        self._protocol: asyncio.Protocol | None = protocol
        self._records: list[bytes] = []
        self._tls = TlsSession(context, self._records.append, server_side=True)
        self._key_exchange: Future[bool] | None = None
        self._handshake_ended = asyncio.Event()
        self._is_established = False
        self._is_closing = self._has_fin = False
        self._close_timer: asyncio.TimerHandle | None = None
        # The bytes that `write_ahead` has sent, and which the next write therefore omits.
        self.early_byte_count = 0
        self.may_defer_close: Callable[[], bool] = lambda: False

    async def accept_socket(self, client_socket: socket.socket, executor: Executor) -> None:
        """Return once the handshake has connected the protocol. Closes the socket if it raises.

        The key exchange runs in `executor`, and the rest in callbacks: each turn of a busy loop is long.
        """
        self._socket, self._executor = client_socket, executor
        await self._loop.connect_accepted_socket(lambda: self, client_socket)
        try:
            await self._handshake_ended.wait()
        except BaseException:
            self.abort()
            raise
        if not self._is_established:
            raise ConnectionResetError("the connection ended during the TLS handshake")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closing = True
        if self._close_timer is not None:
            self._close_timer.cancel()
        protocol, self._protocol, self.may_defer_close = self._protocol, None, lambda: False
        self._handshake_ended.set()
        if self._key_exchange is not None:
            self._key_exchange.cancel()
        if self._is_established and protocol is not None:
            protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._is_closing or self._tls.is_ended:
            return
        self._tls.store_bytes(data)
        if self._is_established:
            self._deliver_plaintext(len(data))
        elif data.startswith(_FINISHED_PREFIXES):
            self._end_handshake_step(self._tls.continue_handshake)
        else:
            self._transport.pause_reading()
            self._key_exchange = self._executor.submit(self._tls.continue_handshake)
            self._key_exchange.add_done_callback(self._report_key_exchange)

    def eof_received(self) -> bool:
        self._has_fin = True
        if not self._is_established or self._is_closing:
            return False
        if not self._tls.is_ended:
            cast(asyncio.Protocol, self._protocol).eof_received()
        return True

    def pause_writing(self) -> None:
        cast(asyncio.Protocol, self._protocol).pause_writing()

    def resume_writing(self) -> None:
        cast(asyncio.Protocol, self._protocol).resume_writing()

    def write(self, data: _Buffer) -> None:
        if self.early_byte_count:
            data, self.early_byte_count = data[self.early_byte_count :], 0
        self._write_plaintext(data)

    def writelines(self, list_of_data: Iterable[_Buffer]) -> None:
        self.write(b"".join(list_of_data))

    def write_ahead(self, data: bytes) -> None:
        """Send bytes with which the data of the next `write` will start."""
        self.early_byte_count += len(data)
        self._write_plaintext(data)

    def detect_reset(self) -> bool:
        """After a FIN the socket is not read, so nothing else reports a reset before the next write."""
        return bool(self.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))

    def measure_input_age(self) -> float:
        """Return the time since the latest input reached this host, to within a tick of the kernel."""
        return self._read_tcp_info()[0] / 1000

    def count_delivered_bytes(self) -> int:
        """Return how many bytes the client's host has acknowledged."""
        return self._read_tcp_info()[1]

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._context if name == "sslcontext" else self._transport.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def pause_reading(self) -> None:
        if not self.is_closing():
            self._transport.pause_reading()

    def resume_reading(self) -> None:
        if not (self._has_fin or self._transport.is_closing()):
            self._transport.resume_reading()

    def is_closing(self) -> bool:
        return self._is_closing or self._transport.is_closing()

    def close(self) -> None:
        """Input is discarded until the client closes, because a reset could destroy the last response."""
        if self.is_closing():
            return
        self._is_closing = True
        self._close_timer = self._loop.call_later(CLOSE_TIMEOUT_S, self._transport.abort)
        self._tls.send_close_notify()
        self._write_records()
        if self._has_fin or self._tls.is_ended:
            self._transport.close()
        elif not self._transport.is_closing():
            self.resume_reading()
            self._transport.write_eof()

    def abort(self) -> None:
        self._is_closing = True
        self._transport.abort()

    def _read_tcp_info(self) -> tuple[int, ...]:
        if self._transport.is_closing():
            return 0, 0
        return _TCP_INFO.unpack(self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))

    def _report_key_exchange(self, key_exchange: "Future[bool]") -> None:
        # The event loop raises RuntimeError once it is closed.
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._end_handshake_step, key_exchange.result)

    def _end_handshake_step(self, is_complete: Callable[[], bool]) -> None:
        self._key_exchange = None
        if self.is_closing():
            return
        try:
            self._is_established = is_complete()
        except ssl.SSLError:
            self._write_records()
            self._transport.close()
            return
        self._write_records()
        self.resume_reading()
        if self._is_established:
            self._handshake_ended.set()
            cast(asyncio.Protocol, self._protocol).connection_made(self)
            self._deliver_plaintext()

    def _deliver_plaintext(self, *expected_bytes: int) -> None:
        if plaintext := self._tls.decrypt_bytes(*expected_bytes):
            cast(asyncio.Protocol, self._protocol).data_received(plaintext)
        if self._tls.error is not None:
            self.abort()
        elif self._tls.is_ended and self.may_defer_close():
            self._loop.call_later(DEFERRED_CLOSE_S, self.close)
            cast(asyncio.Protocol, self._protocol).eof_received()
        elif self._tls.is_ended:
            self.close()

    def _write_plaintext(self, data: _Buffer) -> None:
        if data and not self.is_closing():
            self._records.append(self._tls.encrypt_bytes(data))
            self._write_records()

    def _write_records(self) -> None:
        for records in self._records:
            if not self._transport.is_closing():
                self._transport.write(records)
        self._records.clear()
