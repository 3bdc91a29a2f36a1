"""The server's end of a client's TLS connection.

The event loop's own TLS transport computes handshakes in the loop, and cannot write after a half-close.
"""

import asyncio
import socket
import ssl
from collections.abc import Iterable
from concurrent.futures import Executor
from typing import Any, TypeAlias, cast

from tenbridge.security.tls_session import TlsSession

# The time for which a closed connection waits for its client to read the rest, and to close too.
CLOSE_TIMEOUT_S = 30.0

_Buffer: TypeAlias = "bytes | bytearray | memoryview[Any]"


class TlsTransport(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of `protocol`.

    `protocol.eof_received` follows a FIN, and must lead to `close` or `abort`. A close_notify alert closes
    the connection, because some clients abandon a request with nothing else.
    """

    _transport: asyncio.Transport

    def __init__(self, context: ssl.SSLContext, protocol: asyncio.Protocol) -> None:
        asyncio.Transport.__init__(self)
        self._loop = asyncio.get_running_loop()
        self._context = context
        self._protocol: asyncio.Protocol | None = protocol
        self._records: list[bytes] = []
        self._tls = TlsSession(context, self._records.append, server_side=True)
        # It gets b"" when the connection ends. None once the handshake is complete.
        self._handshake_input: asyncio.Queue[bytes] | None = asyncio.Queue()
        self._is_closing = self._has_fin = False
        self._close_timer: asyncio.TimerHandle | None = None
        # The bytes that `write_ahead` has sent, and which the next write therefore omits.
        self.early_byte_count = 0

    async def accept_socket(self, client_socket: socket.socket, executor: Executor) -> None:
        """Run the handshake in `executor`, and then connect the protocol. Closes the socket if it raises."""
        await self._loop.connect_accepted_socket(lambda: self, client_socket)
        try:
            await self._run_handshake(executor)
        except ssl.SSLError:
            self._write_records()
            self._transport.close()
            raise
        except BaseException:
            self._transport.abort()
            raise
        self._handshake_input = None
        cast(asyncio.Protocol, self._protocol).connection_made(self)
        self._deliver_plaintext()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closing = True
        if self._close_timer is not None:
            self._close_timer.cancel()
        protocol, self._protocol = self._protocol, None
        if self._handshake_input is not None:
            self._handshake_input.put_nowait(b"")
        elif protocol is not None:
            protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._handshake_input is not None:
            self._transport.pause_reading()
            self._handshake_input.put_nowait(data)
        elif not self._is_closing:
            self._tls.store_bytes(data)
            self._deliver_plaintext(len(data))

    def eof_received(self) -> bool:
        self._has_fin = True
        if self._handshake_input is not None or self._is_closing:
            return False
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

    async def _run_handshake(self, executor: Executor) -> None:
        is_complete = False
        while not is_complete:
            if data := await cast("asyncio.Queue[bytes]", self._handshake_input).get():
                self._tls.store_bytes(data)
                is_complete = await self._loop.run_in_executor(executor, self._tls.continue_handshake)
                self._write_records()
            if self.is_closing():
                raise ConnectionResetError("the connection was closed during the TLS handshake")
            self._transport.resume_reading()

    def _deliver_plaintext(self, *expected_bytes: int) -> None:
        if plaintext := self._tls.decrypt_bytes(*expected_bytes):
            cast(asyncio.Protocol, self._protocol).data_received(plaintext)
        if self._tls.error is not None:
            self.abort()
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
