"""One authenticated TLS connection. Frames queued in one event-loop turn leave in one write."""

import asyncio
import logging
import socket
import ssl
from typing import cast

import msgspec

from tenbridge._native import framing
from tenbridge.errors import TenbridgeError
from tenbridge.protocol.method import Identity
from tenbridge.security.tls import TrustStore
from tenbridge.security.tls_session import TlsSession
from tenbridge.transport.flushing import Flusher
from tenbridge.transport.frames import get_wire_version

logger = logging.getLogger(__name__)

MAX_QUEUED_BYTES = 32 * 1024 * 1024
HANDSHAKE_TIMEOUT_S = 20.0

# Without these, a connection across a partition would stay in retransmission backoff long after it heals.
_SOCKET_OPTIONS = (
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2),
    (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5_000),
)


class Connection(framing.FrameStream, asyncio.Protocol):
    """Subclasses implement one direction: outgoing calls or incoming calls."""

    # The interpreter does not specialise the access to the dictionary of a native type's subclass.
    __slots__ = (
        "_context", "_handshake_timer", "_loop", "_tls", "_transport", "_trust_store", "certificate",
        "close_error", "close_reason", "is_congested", "remote_identity", "wire_version",
    )  # fmt: skip

    def __init__(self, trust_store: TrustStore, context: ssl.SSLContext, flusher: Flusher) -> None:
        super().__init__(flusher)
        self.is_congested = False
        self.close_reason = "the connection was closed"
        self.close_error: Exception | None = None
        self._trust_store = trust_store
        self._loop = asyncio.get_running_loop()
        self._context = context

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
        is_server = self._context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = TlsSession(self._context, self._transport.write, server_side=is_server)
        self.attach_session(self._tls, self._transport.write)
        self._transport.set_write_buffer_limits(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES // 2)
        self._handshake_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self.close)
        for option in _SOCKET_OPTIONS:
            transport.get_extra_info("socket").setsockopt(*option)
        self.data_received(b"")

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self._handshake_timer.cancel()

    def pause_writing(self) -> None:
        self.is_congested = True

    def resume_writing(self) -> None:
        self.is_congested = False

    def handle_read_error(self, error: BaseException) -> None:
        if not isinstance(error, ssl.SSLError | TenbridgeError | msgspec.DecodeError):
            raise error
        self._close_with_error(error)

    def close(self) -> None:
        self.is_open = False
        self._transport.abort()

    def continue_handshake(self) -> None:
        try:
            if self._tls.continue_handshake():
                self._authenticate_peer()
        except (ssl.SSLError, TenbridgeError) as error:
            self._close_with_error(error)

    def _authenticate_peer(self) -> None:
        self._handshake_timer.cancel()
        self.certificate = self._tls.ssl_object.getpeercert(binary_form=True) or b""
        self.remote_identity = self._trust_store.verify_certificate(self.certificate)
        self.wire_version = get_wire_version(self._tls.ssl_object.selected_alpn_protocol())
        self.accept_identity(self.remote_identity)
        self.is_open = True

    def _close_with_error(self, error: Exception) -> None:
        self.close_reason, self.close_error = str(error), error
        logger.warning("closed the connection to %s: %s", self._transport.get_extra_info("peername"), error)
        self.close()
