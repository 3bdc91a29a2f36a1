"""The HTTPS listener, and the limits that its connections share."""

import asyncio
import logging
import random
import resource
import socket
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast

from aiohttp import web

from tenbridge.clock import read_clock
from tenbridge.config import split_address
from tenbridge.errors import ConfigurationError
from tenbridge.service import TaskSet
from tenbridge.web.protocol import HttpProtocol
from tenbridge.web.route import READ_ONLY_PATHS_KEY
from tenbridge.web.screening import SCREEN_KEY

logger = logging.getLogger(__name__)

DRAIN_TIMEOUT_S = 7.0
# A busy client sends its next request within this time, and is then told to close its connection.
DRAIN_IDLE_PERIOD_S = 0.25
SHUTDOWN_TIMEOUT_S = 2.0
CONNECTION_BACKLOG = 2048
MAX_CONNECTIONS = 4096
# For the audit log and the connections to nodes.
RESERVED_DESCRIPTORS = 1024
MAX_ACCEPTS_PER_TURN = 16
# A TLS handshake computes for 0.4 to 3 ms, depending on the key exchange, and does not hold the GIL.
HANDSHAKE_THREAD_COUNT = 2
CHECK_INTERVAL_S = 1.0
# Spreads the TLS handshakes of the clients that are asked to reconnect.
RECONNECTIONS_PER_S = 400
# The limit on the buffers of all connections that made no progress between two checks.
MAX_STALLED_BYTES = 128 * 1024 * 1024


def _get_connection_limit() -> int:
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(MAX_CONNECTIONS, max(descriptor_limit - RESERVED_DESCRIPTORS, descriptor_limit // 2))


class HttpsServer:
    """A handler is cancelled when its client disconnects.

    The server accepts sockets itself, so that `dispatch_connection` can pass them to other processes.
    """

    def __init__(self, application: web.Application) -> None:
        self.context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        self._runner = web.AppRunner(
            application, handler_cancellation=True, shutdown_timeout=SHUTDOWN_TIMEOUT_S
        )
        self._screen = application.get(SCREEN_KEY)
        self._read_only_paths = application.get(READ_ONLY_PATHS_KEY, frozenset())
        self._loop = asyncio.get_running_loop()
        self._listeners: list[socket.socket] = []
        # An insertion-ordered set, so that the oldest of equally stalled connections is evicted.
        self._connections: dict[HttpProtocol, None] = {}
        self._handshake_executor = ThreadPoolExecutor(HANDSHAKE_THREAD_COUNT, "handshake")
        self._tasks = TaskSet()
        # Receives each accepted socket.
        self.dispatch_connection: Callable[[socket.socket], None] = self.serve_connection

    @property
    def addresses(self) -> list[Any]:
        return [listener.getsockname() for listener in self._listeners]

    def load_certificate(self, certificate_file: Path, key_file: Path) -> None:
        """Present this certificate to new connections."""
        # A context keeps one certificate per key type, and that of a failed load.
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            context.load_cert_chain(certificate_file, key_file)
        except OSError as error:
            raise ConfigurationError(
                f"cannot load certificate_file={certificate_file} with key_file={key_file}: {error}"
            ) from error
        self.context = context

    async def start_serving(self) -> None:
        await self._runner.setup()
        self._tasks.run_periodically(self._check_connections, CHECK_INTERVAL_S, "check HTTP connections")

    async def start_listening(self, address: str) -> None:
        try:
            binding = await self._loop.create_server(
                asyncio.Protocol, *split_address(address), start_serving=False
            )
            async with binding:
                self._listeners = [bound_socket.dup() for bound_socket in binding.sockets]
            for listener in self._listeners:
                listener.setblocking(False)
                listener.listen(CONNECTION_BACKLOG)
                self._watch_listener(listener)
        except OSError as error:
            await self.cleanup()
            raise ConfigurationError(f"cannot listen on https_address={address!r}: {error}") from error

    def serve_connection(self, client_socket: socket.socket) -> None:
        if len(self._connections) >= _get_connection_limit() and not self._evict_connection():
            client_socket.close()
            return
        connection = HttpProtocol(
            cast(web.Server, self._runner.server),
            self._remove_connection,
            self._screen,
            self._read_only_paths,
        )
        self._connections[connection] = None
        connection.start_handshake(client_socket, self.context, self._handshake_executor)

    def release_connections(self) -> None:
        """End each open connection with a `Connection: close` response, so that no request fails."""
        for index, connection in enumerate(random.sample(list(self._connections), len(self._connections))):
            self._loop.call_later(index / RECONNECTIONS_PER_S, setattr, connection, "is_draining", True)

    async def drain_requests(self) -> None:
        """Stop listening, and keep serving the open connections until they are idle."""
        self._stop_listening()
        for connection in self._connections:
            connection.is_draining = True
        deadline = read_clock() + DRAIN_TIMEOUT_S
        while self._connections and read_clock() < deadline:
            await asyncio.sleep(DRAIN_IDLE_PERIOD_S)
            if not any(connection.is_handling_request for connection in self._connections):
                return

    async def cleanup(self) -> None:
        self._stop_listening()
        for connection in self._connections:
            connection.cancel_handshake()
        await self._tasks.close()
        await self._runner.cleanup()
        self._handshake_executor.shutdown(wait=False)

    def _watch_listener(self, listener: socket.socket) -> None:
        if listener in self._listeners:
            self._loop.add_reader(listener, self._accept_connections, listener)

    def _stop_listening(self) -> None:
        for listener in self._listeners:
            self._loop.remove_reader(listener)
            listener.close()
        self._listeners.clear()

    def _accept_connections(self, listener: socket.socket) -> None:
        for _ in range(MAX_ACCEPTS_PER_TURN):
            try:
                client_socket, _ = listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                # At the limit of open files, the listener stays readable.
                logger.warning("cannot accept a connection: %s", error)
                self._loop.remove_reader(listener)
                self._loop.call_later(CHECK_INTERVAL_S, self._watch_listener, listener)
                return
            self.dispatch_connection(client_socket)

    def _remove_connection(self, connection: HttpProtocol) -> None:
        self._connections.pop(connection, None)

    def _evict_connection(self) -> bool:
        """Abort the connection that has waited longest for its client. Return False if none waits."""
        candidates = [connection for connection in self._connections if connection.is_waiting_for_client]
        if candidates:
            max(candidates, key=lambda each: (each.stall_s, not each.is_handling_request)).abort_connection()
        return bool(candidates)

    async def _check_connections(self) -> None:
        for connection in list(self._connections):
            connection.check_progress(CHECK_INTERVAL_S)
        stalled = [each for each in self._connections if each.stall_s and each.buffered_bytes]
        total_bytes = 0
        for connection in sorted(stalled, key=lambda each: each.buffered_bytes):
            # One connection may exceed the limit, since a model upload can be larger than it.
            is_over_limit = total_bytes >= MAX_STALLED_BYTES
            total_bytes += connection.buffered_bytes
            if is_over_limit:
                connection.abort_connection()


async def start_https_server(
    application: web.Application, address: str, certificate_file: Path, key_file: Path
) -> HttpsServer:
    """Listen on `address` until `cleanup` is called on the result."""
    server = HttpsServer(application)
    server.load_certificate(certificate_file, key_file)
    await server.start_serving()
    await server.start_listening(address)
    return server
