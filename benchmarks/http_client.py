"""A minimal keep-alive HTTPS client for the measured load: one request per connection at a time."""

import asyncio
import re
import ssl
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple
from urllib.parse import urlsplit

# The status that a callback receives after a timeout or a lost connection.
NO_RESPONSE = 0

_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
_MAX_CONCURRENT_HANDSHAKES = 8
_RECONNECT_DELAY_S = 0.1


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

    def __init__(self, pool: "ConnectionPool") -> None:
        self.request: Request | None = None
        self._pool = pool
        self._buffer = b""

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self._pool.connections.add(self)
        self._pool.release_connection(self)

    def data_received(self, data: bytes) -> None:
        data = self._buffer = self._buffer + data
        header_end = data.find(b"\r\n\r\n")
        if header_end < 0:
            return
        length = _CONTENT_LENGTH.search(data, 0, header_end)
        if length is None or self.request is None:
            self.transport.abort()
        elif len(data) >= header_end + 4 + int(length[1]):
            request, self.request, self._buffer = self.request, None, b""
            self._pool.release_connection(self)
            request.callback(int(data[9:12]), data[header_end + 4 :])

    def connection_lost(self, exc: Exception | None) -> None:
        self._pool.connections.discard(self)
        request, self.request = self.request, None
        if request is not None:
            request.callback(NO_RESPONSE, b"")


class ConnectionPool:
    """Connections to one server. A request that finds none idle waits while the pool grows to `max_size`."""

    def __init__(self, url: str, context: ssl.SSLContext | None, max_size: int) -> None:
        self.address = urlsplit(url)
        self.connections: set[_Connection] = set()
        self._context = context
        self._max_size = max_size
        self._idle: list[_Connection] = []
        self._waiting: deque[Request] = deque()
        self._handshakes: set[asyncio.Task[None]] = set()

    async def open_connections(self, count: int) -> None:
        for _ in range(count):
            await asyncio.get_running_loop().create_connection(
                lambda: _Connection(self), self.address.hostname, self.address.port, ssl=self._context
            )

    def send_request(self, request: Request) -> None:
        while self._idle:
            connection = self._idle.pop()
            if not connection.transport.is_closing():
                connection.request = request
                connection.transport.write(request.message)
                return
        self._waiting.append(request)
        self._grow_pool()

    def release_connection(self, connection: _Connection) -> None:
        self._idle.append(connection)
        if self._waiting:
            self.send_request(self._waiting.popleft())

    def expire_requests(self) -> None:
        """Fail the requests that are past their deadline. The owner calls this periodically."""
        now = time.monotonic()
        for connection in list(self.connections):
            if connection.request is not None and connection.request.deadline < now:
                connection.transport.abort()
        expired = [request for request in self._waiting if request.deadline < now]
        if expired:
            self._waiting = deque(request for request in self._waiting if request.deadline >= now)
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
