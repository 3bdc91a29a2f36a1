"""A client that ends its input gets its responses, and one that has gone has its request cancelled."""

import asyncio
import re
import socket
import ssl
from contextlib import suppress

import pytest
from aiohttp import web

from tenbridge.gateway.writes.bodies import WriteAdmission
from tenbridge.security.tls_session import TlsSession
from tenbridge.web import tls_transport
from tenbridge.web.routes import Route
from tests.support.async_waiting import wait_until
from tests.web.support import LARGE_BODY, format_request, run_on_uvloop, start_server


class HalfClosingClient(asyncio.Protocol):
    def __init__(self, context):
        self.context, self.output = context, bytearray()
        self.is_established = self.is_closed = False

    def connection_made(self, transport):
        self.transport = transport
        self.tls = TlsSession(self.context, transport.write, server_side=False, server_hostname="127.0.0.1")
        self.data_received(b"")

    def data_received(self, data):
        self.tls.store_bytes(data)
        self.is_established = self.is_established or self.tls.continue_handshake()
        if self.is_established:
            self.output += self.tls.decrypt_bytes()

    def connection_lost(self, error):
        self.is_closed = True


async def send_input(state, data, address=None):
    context = ssl.create_default_context(cafile=state.ca_file)
    _, client = await asyncio.get_running_loop().create_connection(
        lambda: HalfClosingClient(context), *(address or state.server.addresses[0])
    )
    await wait_until(lambda: client.is_established)
    client.transport.write(client.tls.encrypt_bytes(data))
    return client


@run_on_uvloop
async def test_slow_and_pipelined_requests_are_answered_after_a_half_close(tmp_path):
    async with start_server(tmp_path) as state:
        client = await send_input(state, format_request("GET", "/blocked"))
        client.transport.write_eof()
        await wait_until(lambda: len(client.output) > 2)
        state.release.set()
        await wait_until(lambda: client.is_closed)
        assert re.fullmatch(rb"HTTP/1.1 200 OK\r\n.*released", client.output, re.DOTALL)

        bodies = [b"<%d>" % index + bytes(size) for index, size in enumerate([0, 500_000, 0, 0, 0, 9])]
        client = await send_input(state, b"".join(format_request("POST", "/echo", each) for each in bodies))
        client.transport.write_eof()
        await wait_until(lambda: client.is_closed)
        assert re.split(rb"HTTP/1.1 200 OK\r\n.*?\r\n\r\n", client.output, flags=re.DOTALL) == [b"", *bodies]


@run_on_uvloop
async def test_half_close_during_a_response_does_not_change_it(tmp_path):
    async with start_server(tmp_path) as state:
        client = await send_input(state, format_request("GET", "/large"))
        await wait_until(lambda: client.output)
        client.transport.write_eof()
        await wait_until(lambda: client.is_closed)
        assert client.output.partition(b"\r\n\r\n")[2] == LARGE_BODY


@pytest.mark.parametrize("data", [b"", b"GET /liv", format_request("POST", "/write", b"body")[:-1]])
@run_on_uvloop
async def test_half_close_without_a_complete_request_ends_the_connection(tmp_path, data):
    async with start_server(tmp_path) as state:
        client = await send_input(state, data)
        client.transport.write_eof()
        await wait_until(lambda: client.is_closed and not state.server._connections)
        assert client.output == b""


@pytest.mark.parametrize("sends_fin", [False, True])
@pytest.mark.parametrize("method", ["GET", "POST"])
@run_on_uvloop
async def test_read_is_answered_after_close_notify(tmp_path, monkeypatch, method, sends_fin):
    async def answer_later(request):
        await state.release.wait()
        return web.Response(body=b"released")

    monkeypatch.setattr(tls_transport, "DEFERRED_CLOSE_S", 60)
    routes = [Route(method, "/read", answer_later, "", (), is_read_only=method == "POST")]
    async with start_server(tmp_path, extra_routes=routes) as state:
        client = await send_input(state, format_request(method, "/read"))
        client.tls.send_close_notify()
        if sends_fin:
            client.transport.write_eof()
        await wait_until(lambda: client.is_closed or client.output)
        state.release.set()
        await wait_until(lambda: client.is_closed)
        assert re.fullmatch(rb"HTTP/1.1 200 OK\r\n.*released", client.output, re.DOTALL)


@run_on_uvloop
async def test_close_notify_cancels_a_long_read(tmp_path):
    async with start_server(tmp_path) as state:
        client = await send_input(state, format_request("GET", "/blocked"))
        await wait_until(lambda: state.started_count)
        client.tls.send_close_notify()
        await wait_until(lambda: state.cancelled_count)


@pytest.mark.parametrize("uses_proxy", [False, True])
@run_on_uvloop
async def test_closed_socket_cancels_the_handler(tmp_path, uses_proxy):
    async def copy_bytes(reader, writer):
        with suppress(OSError, RuntimeError):
            while data := await reader.read(65_536):
                writer.write(data)
                await writer.drain()
            writer.write_eof()

    async def forward_connection(reader, writer):
        server_reader, server_writer = await asyncio.open_connection(*state.server.addresses[0])
        await asyncio.gather(copy_bytes(reader, server_writer), copy_bytes(server_reader, writer))
        writer.close()
        server_writer.close()

    proxy = await asyncio.start_server(forward_connection, "127.0.0.1", 0, family=socket.AF_INET)
    async with proxy, start_server(tmp_path) as state:
        address = proxy.sockets[0].getsockname() if uses_proxy else None
        client = await send_input(state, format_request("GET", "/blocked"), address)
        await wait_until(lambda: state.started_count)
        client.transport.close()
        await wait_until(lambda: state.cancelled_count)


@run_on_uvloop
async def test_write_that_was_abandoned_before_its_arrival_is_not_started(tmp_path):
    """The server reads nothing between the request and the close, like a paused process."""
    admission, events = WriteAdmission(), []

    async def apply_write(request):
        try:
            async with admission.read_request(request, request.path):
                events.append("applied")
        except asyncio.CancelledError:
            events.append("cancelled")
            raise
        return web.Response()

    routes = [Route("POST", "/apply", apply_write, "", ["loader"])]
    async with start_server(tmp_path, extra_routes=routes) as state:
        context = ssl.create_default_context(cafile=state.ca_file)
        with socket.create_connection(state.server.addresses[0]) as connection:
            client = await asyncio.to_thread(context.wrap_socket, connection, server_hostname="127.0.0.1")
        with client:
            await asyncio.to_thread(client.sendall, format_request("GET", "/livez"))
            await asyncio.to_thread(client.recv, 4_096)
            client.sendall(format_request("POST", "/apply", b"body"))
        await wait_until(lambda: events)
        assert events == ["cancelled"]


@run_on_uvloop
async def test_complete_request_is_answered_before_a_partial_one(tmp_path):
    async with start_server(tmp_path) as state:
        data = format_request("GET", "/blocked") + format_request("POST", "/echo", b"partial")[:-2]
        client = await send_input(state, data)
        client.transport.write_eof()
        await wait_until(lambda: len(client.output) > 2 or client.is_closed)
        state.release.set()
        await wait_until(lambda: client.is_closed)
        assert re.fullmatch(rb"HTTP/1.1 200 OK\r\n.*released", client.output, re.DOTALL)
