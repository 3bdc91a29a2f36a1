"""Delayed reads, back pressure and disconnections on a real TLS listener."""

import asyncio
import io
import os
import ssl
from contextlib import asynccontextmanager
from types import SimpleNamespace

import aiohttp
import pytest
import uvloop
from aiohttp import web

from tenbridge.clock import read_clock
from tenbridge.web.connection import DelayedReader
from tenbridge.web.server import get_connection, start_https_server
from tests.support.async_waiting import wait_until
from tests.web.certificates import write_certificates

DELAY_S = 0.5


@asynccontextmanager
async def start_server(directory):
    """`/delayed` and `/blocked` delay their connection's next request, and `/prompt` does not."""
    state = SimpleNamespace(delay_s=DELAY_S, started=asyncio.Event(), cancelled=asyncio.Event())
    reader = DelayedReader(lambda: state.delay_s)

    async def describe_request(request):
        connection, now = get_connection(request), read_clock()
        description = {"time": now, "age_s": now - connection.arrival_time, "delayed": connection.was_delayed}
        if request.path != "/prompt":
            connection.next_reader = reader
        if request.path == "/blocked":
            state.started.set()
            try:
                await asyncio.Event().wait()
            finally:
                state.cancelled.set()
        return web.json_response(description)

    async def echo_body(request):
        await asyncio.sleep(0.1)
        return web.Response(body=await request.read())

    application = web.Application(client_max_size=1 << 26)
    application.router.add_post("/echo", echo_body)
    application.router.add_get("/{name}", describe_request)
    files = write_certificates(directory)
    server = await start_https_server(application, "127.0.0.1:0", files.certificate_file, files.key_file)
    state.port = server.addresses[0][1]
    state.client_context = ssl.create_default_context(cafile=files.ca_file)
    connector = aiohttp.TCPConnector(ssl=state.client_context)
    try:
        async with aiohttp.ClientSession(f"https://127.0.0.1:{state.port}", connector=connector) as session:
            yield session, state
    finally:
        await server.cleanup()


async def get_json(session, path, delay_s=0.0):
    await asyncio.sleep(delay_s)
    async with session.get(path) as response:
        return await response.json()


def test_delayed_requests_are_read_together_and_keep_their_arrival_times(tmp_path):
    async def run():
        async with start_server(tmp_path) as (session, _):
            replies = await asyncio.gather(get_json(session, "/delayed"), get_json(session, "/delayed"))
            assert not any(reply["delayed"] for reply in replies)
            first, second = await asyncio.gather(
                get_json(session, "/delayed", 0.1), get_json(session, "/delayed", 0.1 + DELAY_S / 2)
            )
            assert first["delayed"]
            assert second["delayed"]
            assert second["time"] == pytest.approx(first["time"], abs=DELAY_S / 5)
            assert first["age_s"] > 0.9 * DELAY_S
            assert DELAY_S / 10 < second["age_s"] < first["age_s"] - DELAY_S / 5

    uvloop.run(run())


def test_only_the_request_after_a_delaying_route_is_delayed(tmp_path):
    async def run():
        async with start_server(tmp_path) as (session, state):
            paths = ["/delayed", "/prompt", "/prompt", "/delayed"]
            assert [(await get_json(session, path))["delayed"] for path in paths] == [0, 1, 0, 0]
            state.delay_s = 0
            assert not (await get_json(session, "/delayed"))["delayed"]

    uvloop.run(run())


def test_a_large_body_on_a_delayed_connection_waits_once(tmp_path):
    async def run():
        async with start_server(tmp_path) as (session, _):
            await get_json(session, "/delayed")
            body = os.urandom(16 << 20)
            async with (
                asyncio.timeout(20 * DELAY_S),
                session.post("/echo", data=io.BytesIO(body)) as response,
            ):
                assert await response.read() == body

    uvloop.run(run())


def test_a_disconnection_cancels_the_handler_of_a_delayed_connection(tmp_path):
    async def run():
        async with start_server(tmp_path) as (session, state), asyncio.timeout(20):
            await get_json(session, "/delayed")
            request = asyncio.create_task(get_json(session, "/blocked"))
            await state.started.wait()
            assert not state.cancelled.is_set()
            request.cancel()
            await state.cancelled.wait()

    uvloop.run(run())


def test_a_plaintext_client_is_disconnected_without_a_response(tmp_path):
    async def run():
        async with start_server(tmp_path) as (session, state), asyncio.timeout(20):
            reader, writer = await asyncio.open_connection("127.0.0.1", state.port)
            writer.write(b"GET /prompt HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert b"HTTP" not in await reader.read()
            writer.close()
            assert not (await get_json(session, "/prompt"))["delayed"]

    uvloop.run(run())


@pytest.mark.parametrize("ending", ["close", "abort"])
def test_pipelined_and_abandoned_requests_leave_no_descriptor_open(tmp_path, ending):
    request = b"GET /delayed HTTP/1.1\r\nHost: localhost\r\n\r\n"

    async def run_client(state):
        reader, writer = await asyncio.open_connection("127.0.0.1", state.port, ssl=state.client_context)
        for request_count in (1, 3):
            writer.write(request * request_count)
            for _ in range(request_count):
                assert (await reader.readuntil(b"}")).startswith(b"HTTP/1.1 200")
        writer.write(request)
        getattr(writer.transport, ending)()

    async def run():
        async with start_server(tmp_path) as (_, state), asyncio.timeout(20):
            state.delay_s = 0.02
            descriptor_count = len(os.listdir("/proc/self/fd"))
            await asyncio.gather(*(run_client(state) for _ in range(20)))
            await wait_until(lambda: len(os.listdir("/proc/self/fd")) <= descriptor_count)

    uvloop.run(run())
