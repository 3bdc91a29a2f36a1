"""One authenticated TLS connection. Frames queued in one event-loop turn leave in one write."""

import asyncio
import logging
import socket
from typing import cast

import msgspec

from tenbridge.errors import AuthenticationError, TenbridgeError
from tenbridge.protocol.method import Identity
from tenbridge.security.tls import TrustStore
from tenbridge.transport.frames import WIRE_PROTOCOL, FrameParser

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


class Connection(asyncio.Protocol):
    """Subclasses implement one direction: outgoing calls or incoming calls."""

    def __init__(self, trust_store: TrustStore) -> None:
        self.is_open = False
        self.is_congested = False
        self._trust_store = trust_store
        self._call_soon = asyncio.get_running_loop().call_soon
        self._transport: asyncio.Transport | None = None
        self._parser = FrameParser(self.handle_frame)
        self._queue: list[bytes] = []

    def accept_identity(self, identity: Identity) -> None:
        """Raise AuthenticationError to refuse the other end."""
        raise NotImplementedError

    def handle_frame(
        self, kind: int, method_code: int, call_id: int, timeout_s: float, clock: float, body: bytes
    ) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        tls = transport.get_extra_info("ssl_object")
        try:
            if tls.selected_alpn_protocol() != WIRE_PROTOCOL:
                raise AuthenticationError(f"the other end does not speak protocol={WIRE_PROTOCOL!r}")
            self.accept_identity(self._trust_store.verify_certificate(tls.getpeercert(binary_form=True)))
            for option in _SOCKET_OPTIONS:
                transport.get_extra_info("socket").setsockopt(*option)
        except (AuthenticationError, OSError) as error:
            logger.warning("refused a connection with %s: %s", transport.get_extra_info("peername"), error)
            self.close()
            return
        self._transport.set_write_buffer_limits(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES // 2)
        self.is_open = True

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False

    def pause_writing(self) -> None:
        self.is_congested = True

    def resume_writing(self) -> None:
        self.is_congested = False

    def data_received(self, data: bytes) -> None:
        if not self.is_open:
            return
        try:
            self._parser.feed_bytes(data)
        except (TenbridgeError, msgspec.DecodeError) as error:
            logger.warning("closed a connection after a malformed frame: %s", error)
            self.close()

    def send_frame(self, header: bytes, body: bytes) -> None:
        if not self._queue:
            self._call_soon(self._flush_queue)
        self._queue += (header, body)

    def close(self) -> None:
        self.is_open = False
        if self._transport is not None:
            self._transport.abort()

    def _flush_queue(self) -> None:
        queue, self._queue = self._queue, []
        if self.is_open and self._transport is not None:
            self._transport.write(b"".join(queue))
