"""The recording client's timeout counts each delay of the server, and none of its own."""

import asyncio
import socket
import ssl
import threading
import time
from contextlib import nullcontext, suppress

import aiohttp
import pytest

from tests.faults.server_time import TimedConnector, limit_server_time
from tests.web.certificates import write_certificates

TIMEOUT_S = 3.0


def serve_request(listener, files, handshake_delay_s, response_delay_s, block_client):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(files.certificate_file, files.key_file)
    with listener.accept()[0] as connection, suppress(OSError):
        connection.recv(1, socket.MSG_PEEK)
        block_client("handshake")
        time.sleep(handshake_delay_s)
        with context.wrap_socket(connection, server_side=True) as stream:
            stream.recv(4_096)
            block_client("response")
            if response_delay_s is not None:
                time.sleep(response_delay_s)
                stream.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            stream.recv(1)


@pytest.mark.parametrize(
    ("handshake_delay_s", "response_delay_s", "blocked_steps", "is_late"),
    [
        (0, 0, ("handshake", "response"), False),
        (1.6, 1.6, (), True),
        (0, 3.1, ("response",), True),
        (0, None, (), True),
    ],
    ids=["blocked_client", "two_delays", "delay_while_the_client_is_blocked", "no_response"],
)
def test_only_the_servers_delays_count(tmp_path, handshake_delay_s, response_delay_s, blocked_steps, is_late):
    async def send_request(listener):
        def block_client(step):
            if step in blocked_steps:
                loop.call_soon_threadsafe(time.sleep, 1.2 * TIMEOUT_S)

        files, loop = write_certificates(tmp_path), asyncio.get_running_loop()
        arguments = (listener, files, handshake_delay_s, response_delay_s, block_client)
        threading.Thread(target=serve_request, args=arguments, daemon=True).start()
        connector = TimedConnector(ssl=ssl.create_default_context(cafile=files.ca_file))
        async with aiohttp.ClientSession(connector=connector) as session, limit_server_time(TIMEOUT_S):
            await session.get(f"https://127.0.0.1:{listener.getsockname()[1]}")

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        pytest.raises(TimeoutError) if is_late else nullcontext(),
    ):
        asyncio.run(send_request(listener))
