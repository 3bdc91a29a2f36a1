"""The HTTPS listener."""

import ssl
from pathlib import Path

from aiohttp import web

from tenbridge.config import split_address
from tenbridge.errors import ConfigurationError

KEEPALIVE_TIMEOUT_S = 300.0
SHUTDOWN_TIMEOUT_S = 2.0
CONNECTION_BACKLOG = 2048


async def start_https_server(
    application: web.Application, address: str, certificate_file: Path, key_file: Path
) -> web.AppRunner:
    """Listen on `address` until `cleanup` is called on the result.

    A handler is cancelled when its client disconnects. There is no access log, since paths hold document ids.
    """
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_file, key_file)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load certificate_file={certificate_file} with key_file={key_file}: {error}"
        ) from error
    runner = web.AppRunner(
        application,
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=KEEPALIVE_TIMEOUT_S,
        shutdown_timeout=SHUTDOWN_TIMEOUT_S,
    )
    await runner.setup()
    host, port = split_address(address)
    try:
        await web.TCPSite(runner, host, port, ssl_context=context, backlog=CONNECTION_BACKLOG).start()
    except OSError as error:
        await runner.cleanup()
        raise ConfigurationError(f"cannot listen on https_address={address!r}: {error}") from error
    return runner
