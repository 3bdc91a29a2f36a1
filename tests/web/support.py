"""A real HTTPS server on the loopback interface, and a client that sends raw bytes."""

import asyncio
import json
import re
import ssl
from contextlib import asynccontextmanager
from functools import wraps
from types import SimpleNamespace

import uvloop
from aiohttp import web

from tenbridge.gateway.writes.bodies import WriteAdmission
from tenbridge.security.tokens import TokenVerifier, create_token
from tenbridge.web.routes import Route, create_application, read_body
from tenbridge.web.server import start_https_server
from tests.web.certificates import write_certificates

SECRET, TOKEN = create_token("loader", "loader")
MAX_ECHO_BYTES = 1024 * 1024
LARGE_BODY = bytes(range(256)) * (128 * 1024)


def run_on_uvloop(test):
    @wraps(test)
    def run_test(*arguments, **options):
        uvloop.run(asyncio.wait_for(test(*arguments, **options), 60))

    return run_test


def format_request(method, path, body=b"", **headers):
    """Underscores in `headers` become hyphens. None omits a default header."""
    defaults = {"Host": "localhost", "Authorization": f"Bearer {SECRET}"}
    if "Transfer_Encoding" not in headers:
        defaults["Content_Length"] = len(body)
    lines = [f"{method} {path} HTTP/1.1"]
    lines += [
        f"{name.replace('_', '-')}: {value}"
        for name, value in (defaults | headers).items()
        if value is not None
    ]
    return "\r\n".join([*lines, "", ""]).encode() + body


class RawClient:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def read_response(self, has_body=True):
        headers = (await self.reader.readuntil(b"\r\n\r\n")).decode()
        length = re.search(r"Content-Length: (\d+)", headers)
        body = await self.reader.readexactly(int(length[1])) if length and has_body else b""
        problem = json.loads(body) if body and "application/problem+json" in headers else None
        return SimpleNamespace(status=int(headers.split()[1]), headers=headers, body=body, problem=problem)

    async def send_request(self, method, path, body=b"", **headers):
        self.writer.write(format_request(method, path, body, **headers))
        return await self.read_response(has_body=method != "HEAD")

    async def read_until_closed(self):
        chunks = []
        try:
            while chunk := await self.reader.read(1 << 20):
                chunks.append(chunk)
        except ConnectionError:
            pass
        return b"".join(chunks)


@asynccontextmanager
async def start_server(directory, audit=None, extra_routes=()):
    state = SimpleNamespace(started_count=0, cancelled_count=0, release=asyncio.Event())
    admission = WriteAdmission()

    async def echo_body(request):
        return web.Response(body=await read_body(request, MAX_ECHO_BYTES))

    async def echo_write(request):
        state.started_count += 1
        async with admission.read_request(request, request.path) as write:
            return web.Response(body=write.body)

    async def get_large_body(request):
        state.started_count += 1
        return web.Response(body=LARGE_BODY)

    async def wait_for_release(request):
        state.started_count += 1
        try:
            await state.release.wait()
        except asyncio.CancelledError:
            state.cancelled_count += 1
            raise
        return web.Response(body=b"released")

    async def open_client(data=b"", uses_tls=True):
        context = ssl.create_default_context(cafile=files.ca_file) if uses_tls else None
        client = RawClient(*await asyncio.open_connection("127.0.0.1", port, ssl=context))
        clients.append(client)
        client.writer.write(data)
        return client

    routes = [
        Route("POST", "/echo", echo_body, "", ["loader"]),
        Route("POST", "/write", echo_write, "", ["loader"]),
        Route("GET", "/large", get_large_body, "", ()),
        Route("GET", "/blocked", wait_for_release, "", ()),
        *extra_routes,
    ]
    application = create_application(routes, TokenVerifier([TOKEN]), "test", audit)
    files, clients = write_certificates(directory), []
    server = await start_https_server(application, "127.0.0.1:0", files.certificate_file, files.key_file)
    port = server.addresses[0][1]
    state.server, state.open_client, state.ca_file = server, open_client, files.ca_file
    try:
        yield state
    finally:
        for client in clients:
            client.writer.transport.abort()
        await server.cleanup()
