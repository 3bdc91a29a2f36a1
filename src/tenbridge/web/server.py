"""The HTTPS listener."""

import asyncio
import ssl
from pathlib import Path
from typing import cast

from aiohttp import web, web_fileresponse
from aiohttp.typedefs import Handler

from tenbridge.clock import read_clock
from tenbridge.config import split_address
from tenbridge.errors import ConfigurationError
from tenbridge.web.connection import ClientConnection

KEEPALIVE_TIMEOUT_S = 300.0
DRAIN_TIMEOUT_S = 7.0
# A busy client sends its next request within this time, and is then told to close its connection.
DRAIN_IDLE_PERIOD_S = 0.25
SHUTDOWN_TIMEOUT_S = 2.0
CONNECTION_BACKLOG = 2048
# The parser refuses a longer URL or header in plain text. Its default of 8,190 bytes is below the size of an
# OIDC token with many groups.
MAX_LINE_BYTES = 64 * 1024

# Files must pass through `ClientConnection`, which encrypts them. AIOHTTP_NOSENDFILE sets this too.
web_fileresponse.NOSENDFILE = True  # type: ignore[misc]


def get_connection(request: web.Request) -> ClientConnection:
    if (transport := request.transport) is None:
        raise ConnectionResetError("the client has disconnected")
    return cast(ClientConnection, transport)


class _TlsSite(web.BaseSite):
    def __init__(self, server: "HttpsServer", address: str) -> None:
        super().__init__(server, ssl_context=server.context)
        self._context = server.context
        self._address = address

    @property
    def name(self) -> str:
        return f"https://{self._address}"

    async def start(self) -> None:
        await super().start()
        create_protocol = cast(web.Server, self._runner.server)
        self._server = await asyncio.get_running_loop().create_server(
            lambda: ClientConnection(self._context, create_protocol()),
            *split_address(self._address),
            backlog=CONNECTION_BACKLOG,
        )


class HttpsServer(web.AppRunner):
    """A handler is cancelled when its client disconnects. There is no access log: paths hold document ids."""

    def __init__(self, application: web.Application) -> None:
        super().__init__(
            application,
            access_log=None,
            handler_cancellation=True,
            keepalive_timeout=KEEPALIVE_TIMEOUT_S,
            shutdown_timeout=SHUTDOWN_TIMEOUT_S,
            max_line_size=MAX_LINE_BYTES,
            max_field_size=MAX_LINE_BYTES,
        )
        self.context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        self._request_count = 0
        self._is_draining = False

        @web.middleware
        async def track_request(request: web.Request, handler: Handler) -> web.StreamResponse:
            connection = get_connection(request)
            connection.next_reader = None
            if not request.content.is_eof():
                connection.set_reader(None)
            self._request_count += 1
            try:
                response = await handler(request)
            finally:
                self._request_count -= 1
                # The timeout of a pipelined request starts here.
                connection.arrival_time = read_clock()
                connection.set_reader(connection.next_reader)
            if self._is_draining:
                response.force_close()
            return response

        application.middlewares.insert(0, track_request)

    def load_certificate(self, certificate_file: Path, key_file: Path) -> None:
        """Present this certificate to new connections."""
        try:
            # A failed load would leave `context` with a certificate that its key does not match.
            for context in (ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.context):
                context.load_cert_chain(certificate_file, key_file)
        except OSError as error:
            raise ConfigurationError(
                f"cannot load certificate_file={certificate_file} with key_file={key_file}: {error}"
            ) from error

    async def drain_requests(self) -> None:
        """Stop listening, and keep serving the open connections until they are idle."""
        self._is_draining = True
        for site in self.sites:
            await site.stop()
        deadline = read_clock() + DRAIN_TIMEOUT_S
        while self.server is not None and self.server.connections and read_clock() < deadline:
            await asyncio.sleep(DRAIN_IDLE_PERIOD_S)
            if not self._request_count:
                return


async def start_https_server(
    application: web.Application, address: str, certificate_file: Path, key_file: Path
) -> HttpsServer:
    """Listen on `address` until `cleanup` is called on the result."""
    server = HttpsServer(application)
    server.load_certificate(certificate_file, key_file)
    await server.setup()
    try:
        await _TlsSite(server, address).start()
    except OSError as error:
        await server.cleanup()
        raise ConfigurationError(f"cannot listen on https_address={address!r}: {error}") from error
    return server
