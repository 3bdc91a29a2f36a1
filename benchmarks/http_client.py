"""A minimal keep-alive HTTPS client for the measured load: one request per connection at a time."""

import asyncio
import re
import ssl
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple
from urllib.parse import urlsplit

from tenbridge.security.tls_session import TlsSession

# The status that a callback receives after a timeout or a lost connection.
NO_RESPONSE = 0

_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
_CONNECTION_CLOSE = re.compile(rb"\r\nconnection: *close", re.IGNORECASE)
_MAX_CONCURRENT_HANDSHAKES = 8
_RECONNECT_DELAY_S = 0.1
_HANDSHAKE_TIMEOUT_S = 60


class Request(NamedTuple):
    """`callback` runs exactly once, with the status and the body. `deadline` is in `time.monotonic`."""

    message: bytes
    deadline: float
    callback: Callable[[int, bytes], None]


def format_request(method: str, path: str, headers: bytes, body: bytes = b"") -> bytes:
    return b"%b %b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n%b" % (
        method.encode(),
        path.encode(),
        headers,
        len(body),
        body,
    )


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, pool: "ConnectionPool", context: ssl.SSLContext | None) -> None:
        self.established: asyncio.Future[None] = asyncio.Future()
        self.request: Request | None = None
        # How long `request` waited for a connection.
        self.queue_time_s = 0.0
        self._pool = pool
        self._buffer = b""
        self._context = context

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self._tls = self._context and TlsSession(
            self._context, transport.write, server_side=False, server_hostname=self._pool.address.hostname
        )
        self._continue_handshake()

    def send_message(self, message: bytes) -> None:
        self.transport.write(message if self._tls is None else self._tls.encrypt_bytes(message))

    def data_received(self, data: bytes) -> None:
        if self._tls is not None:
            self._tls.store_bytes(data)
            if not self.established.done():
                self._continue_handshake()
            data = self._tls.decrypt_bytes()
            if self._tls.is_ended:
                self.transport.abort()
        data = self._buffer = self._buffer + data
        header_end = data.find(b"\r\n\r\n")
        if header_end < 0:
            return
        length = _CONTENT_LENGTH.search(data, 0, header_end)
        if length is None or self.request is None:
            self.transport.abort()
        elif len(data) >= header_end + 4 + int(length[1]):
            request, self.request, self._buffer = self.request, None, b""
            if _CONNECTION_CLOSE.search(data, 0, header_end):
                self.transport.abort()
            else:
                self._pool.release_connection(self)
            request.callback(int(data[9:12]), data[header_end + 4 :])

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.established.done():
            self.established.set_exception(exc or ConnectionResetError("closed during the TLS handshake"))
        self._pool.connections.discard(self)
        request, self.request = self.request, None
        if request is not None:
            request.callback(NO_RESPONSE, b"")

    def _continue_handshake(self) -> None:
        try:
            if self._tls is not None and not self._tls.continue_handshake():
                return
        except ssl.SSLError as error:
            self.established.set_exception(error)
            return
        self.established.set_result(None)
        self._pool.connections.add(self)
        self._pool.release_connection(self)


class ConnectionPool:
    """Connections to one server. A request that finds none idle waits while the pool grows to `max_size`."""

    def __init__(self, url: str, context: ssl.SSLContext | None, max_size: int) -> None:
        self.address = urlsplit(url)
        self.connections: set[_Connection] = set()
        self._context = context
        self._max_size = max_size
        self._idle: list[_Connection] = []
        self._waiting: deque[tuple[Request, float]] = deque()
        self._handshakes: set[asyncio.Task[None]] = set()

    async def open_connections(self, count: int) -> None:
        for _ in range(count):
            transport, connection = await asyncio.get_running_loop().create_connection(
                lambda: _Connection(self, self._context), self.address.hostname, self.address.port
            )
            try:
                await asyncio.wait_for(connection.established, _HANDSHAKE_TIMEOUT_S)
            except BaseException:
                transport.abort()
                raise

    def send_request(self, request: Request, queue_time_s: float = 0.0) -> None:
        while self._idle:
            connection = self._idle.pop()
            if not connection.transport.is_closing():
                connection.request, connection.queue_time_s = request, queue_time_s
                connection.send_message(request.message)
                return
        self._waiting.append((request, time.monotonic()))
        self._grow_pool()

    def release_connection(self, connection: _Connection) -> None:
        self._idle.append(connection)
        if self._waiting:
            request, start_time = self._waiting.popleft()
            self.send_request(request, time.monotonic() - start_time)

    def expire_requests(self) -> None:
        """Fail the requests that are past their deadline. The owner calls this periodically.

        A connection is closed only after a whole timeout without a response. Otherwise a backlog in this pool
        would close each new connection before its first response, and never clear.
        """
        now = time.monotonic()
        for connection in list(self.connections):
            if (request := connection.request) is None or request.deadline >= now:
                continue
            if (close_time := request.deadline + connection.queue_time_s) < now:
                connection.transport.abort()
            else:
                connection.request, connection.queue_time_s = Request(b"", close_time, lambda *_: None), 0.0
                request.callback(NO_RESPONSE, b"")
        if not self._waiting:
            return
        expired = [request for request, _ in self._waiting if request.deadline < now]
        self._waiting = deque(each for each in self._waiting if each[0].deadline >= now)
        for request in expired:
            request.callback(NO_RESPONSE, b"")
        if self._waiting:
            self._grow_pool()

    def close(self) -> None:
        for task in self._handshakes:
            task.cancel()
        for connection in list(self.connections):
            connection.transport.abort()

    def _grow_pool(self) -> None:
        pending = len(self._handshakes)
        if pending < _MAX_CONCURRENT_HANDSHAKES and len(self.connections) + pending < self._max_size:
            task = asyncio.create_task(self._add_connection())
            self._handshakes.add(task)
            task.add_done_callback(self._handshakes.discard)

    async def _add_connection(self) -> None:
        try:
            await self.open_connections(1)
        except OSError:
            # Waiting requests expire at their deadlines, so the failure is counted there.
            await asyncio.sleep(_RECONNECT_DELAY_S)
