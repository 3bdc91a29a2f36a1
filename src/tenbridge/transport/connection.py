"""One authenticated TLS connection. Frames queued in one event-loop turn leave in one write.

TLS runs on memory buffers over a plain transport: the event loop's own TLS layer costs half as much again
per exchange (journal/transport-cost.md).
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from typing import Any, cast

import msgspec

from tenbridge.errors import AuthenticationError, TenbridgeError
from tenbridge.protocol.method import Identity
from tenbridge.security.tls import TrustStore
from tenbridge.transport.flushing import Flusher
from tenbridge.transport.frames import WIRE_PROTOCOL, FrameParser
from tenbridge.transport.paced_reader import PacedReader

logger = logging.getLogger(__name__)

MAX_QUEUED_BYTES = 32 * 1024 * 1024
HANDSHAKE_TIMEOUT_S = 20.0
# A read of this size returns a whole TLS record.
_RECORD_BYTES = 16 * 1024
# A memory buffer never shrinks, so large writes pass through it in pieces.
_WRITE_PIECE_BYTES = 256 * 1024

# Without these, a connection across a partition would stay in retransmission backoff long after it heals.
_SOCKET_OPTIONS = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2),
    (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5_000),
)


class Connection(asyncio.Protocol):
    """Subclasses implement one direction: outgoing calls or incoming calls."""

    def __init__(self, trust_store: TrustStore, context: ssl.SSLContext, flusher: Flusher) -> None:
        self.is_open = False
        self.is_congested = False
        self.close_reason = "the connection was closed"
        self._trust_store = trust_store
        self._loop = asyncio.get_running_loop()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, server_side=context.protocol == ssl.PROTOCOL_TLS_SERVER
        )
        self._parser = FrameParser(self.handle_frame)
        self._queue: list[bytes] = []
        self._flusher = flusher
        self.store_bytes: Callable[[bytes | memoryview], object] = self._incoming.write
        self.unhandled_frames: list[Any] = []
        self._paced_reader: PacedReader | None = None

    def accept_identity(self, identity: Identity) -> None:
        """Raise AuthenticationError to refuse the other end."""
        raise NotImplementedError

    def handle_frame(
        self, kind: int, method_code: int, call_id: int, timeout_s: float, clock: float, body: bytes
    ) -> None:
        raise NotImplementedError

    def finish_reading(self) -> None:
        """Handle `unhandled_frames`, after all frames that arrived together were parsed."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.write_bytes: Callable[[bytes], None] = self._transport.write
        self._transport.set_write_buffer_limits(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES // 2)
        self._handshake_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self.close)
        for option in _SOCKET_OPTIONS:
            transport.get_extra_info("socket").setsockopt(*option)
        self.data_received(b"")

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self._handshake_timer.cancel()
        self._leave_paced_reader()

    def pause_writing(self) -> None:
        self.is_congested = True

    def resume_writing(self) -> None:
        self.is_congested = False

    def data_received(self, data: bytes) -> None:
        self.store_bytes(data)
        with self._flusher:
            self.handle_plaintext(self.decrypt_bytes(len(data)))

    def decrypt_bytes(self, byte_count: int) -> bytes:
        """Return the plaintext of all complete records, of which `byte_count` bytes were just stored."""
        parts = []
        # OpenSSL allocates the requested size, and most messages are much smaller than a full record.
        size = min(byte_count, _RECORD_BYTES) or 1
        try:
            if not self.is_open:
                self._continue_handshake()
            while self.is_open:
                parts.append(part := self._tls.read(size))
                if not part:
                    self.close()
                elif len(part) < size and not self._incoming.pending:
                    break
                size = _RECORD_BYTES
        except ssl.SSLWantReadError:
            pass
        except (ssl.SSLError, TenbridgeError) as error:
            self._close_with_error(error)
        return b"".join(parts)

    def handle_plaintext(self, plaintext: bytes) -> None:
        try:
            self._parser.feed_bytes(plaintext)
        except (TenbridgeError, msgspec.DecodeError) as error:
            self._close_with_error(error)
        if self.unhandled_frames:
            self.finish_reading()

    def send_frame(self, header: bytes, body: bytes) -> None:
        if not self._queue:
            self._flusher.add_sender(self)
        self._queue += (header, body)

    def encrypt_queue(self) -> bytes:
        """Empty the queue, and return the records that remain to be written."""
        plaintext = b"".join(self._queue)
        self._queue.clear()
        if not self.is_open:
            return b""
        if len(plaintext) <= _WRITE_PIECE_BYTES:
            self._tls.write(plaintext)
            return self._outgoing.read()
        for offset in range(0, len(plaintext), _WRITE_PIECE_BYTES):
            self._tls.write(plaintext[offset : offset + _WRITE_PIECE_BYTES])
            self.write_bytes(self._outgoing.read())
        return b""

    def close(self) -> None:
        self.is_open = False
        self._leave_paced_reader()
        self._transport.abort()

    def pace_reading(self, reader: PacedReader) -> None:
        """Let `reader` do all further reading. The transport still writes."""
        self._transport.pause_reading()
        self._descriptor = reader.add_socket(self._transport.get_extra_info("socket").fileno(), self)
        self._paced_reader = reader

    def _leave_paced_reader(self) -> None:
        if self._paced_reader is not None:
            self._paced_reader.remove_socket(self._descriptor)
            self._paced_reader = None

    def _continue_handshake(self) -> None:
        try:
            self._tls.do_handshake()
        finally:
            # Also after a failure: the alert tells the other end why.
            if self._outgoing.pending:
                self._transport.write(self._outgoing.read())
        self._handshake_timer.cancel()
        if self._tls.selected_alpn_protocol() != WIRE_PROTOCOL:
            raise AuthenticationError(f"the other end does not speak protocol={WIRE_PROTOCOL!r}")
        self.certificate = self._tls.getpeercert(binary_form=True) or b""
        self.remote_identity = self._trust_store.verify_certificate(self.certificate)
        self.accept_identity(self.remote_identity)
        self.is_open = True

    def _close_with_error(self, error: Exception) -> None:
        self.close_reason = str(error)
        logger.warning("closed the connection to %s: %s", self._transport.get_extra_info("peername"), error)
        self.close()
