"""Clients on connections that are slow, damaged or abandoned."""

import asyncio
import gc
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import ThreadingHTTPServer

import pytest

from tenbridge import AsyncClient, Client
from tenbridge.errors import ConfigurationError

DELETED = (200, {"acknowledged": 1})


@pytest.fixture(autouse=True)
def enlarge_listen_backlog(monkeypatch):
    monkeypatch.setattr(ThreadingHTTPServer, "request_queue_size", 1_024)


def test_damaged_tls_record_causes_a_failover(start_server, create_client):
    damaged, intact = start_server(), start_server(DELETED)

    class DamagingHandler(damaged.RequestHandlerClass):
        def do_DELETE(self):  # noqa: N802
            os.write(self.connection.fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))

    damaged.RequestHandlerClass = DamagingHandler
    create_client(damaged, intact).delete_document("a")
    assert len(intact.requests) == 1


def test_steady_upload_may_outlast_the_timeout(start_server, create_client):
    server = start_server((200, {"id": "a", "revision": 1}))

    class SlowHandler(server.RequestHandlerClass):
        def do_PUT(self):  # noqa: N802
            remaining_bytes = int(self.headers["Content-Length"])
            for _ in range(40):
                remaining_bytes -= len(self.rfile.read(2**20))
                time.sleep(0.1)
            self.headers.replace_header("Content-Length", str(remaining_bytes))
            self.handle_request()

    server.RequestHandlerClass = SlowHandler
    client = create_client(server, timeout_s=3, write_retry_timeout_s=0)
    assert client.put_document("a", "x" * 80 * 2**20).revision == 1


def test_cancelled_calls_leave_the_connections_usable(start_server, credentials):
    """Each call is cancelled after another number of event-loop turns, while its connection is opened."""
    server = start_server(*[DELETED] * 2_000)
    server.socket.do_handshake_on_connect = False

    async def cancel_calls():
        async with AsyncClient(server.url, "t", credentials / "ca.pem", timeout_s=20) as client:
            for turn_count in range(1, 6):
                tasks = [asyncio.create_task(client.delete_document("cancelled")) for _ in range(300)]
                for _ in range(turn_count):
                    await asyncio.sleep(0)
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)
            await asyncio.wait_for(client.delete_document("last"), 20)

    asyncio.run(cancel_calls())
    assert "/v1/documents/last" in [request.path for request in server.requests]


def test_threads_never_queue_for_a_connection(start_server, credentials):
    thread_count = 110
    barrier = threading.Barrier(thread_count, timeout=60)
    server = start_server(*[lambda: (barrier.wait(), DELETED)[1]] * thread_count)
    with (
        Client(server.url, "t", credentials / "ca.pem", write_retry_timeout_s=0) as client,
        ThreadPoolExecutor(thread_count) as executor,
    ):
        list(executor.map(client.delete_document, ["a"] * thread_count))
    assert len(server.requests) == thread_count


def test_wait_in_the_client_queue_does_not_count_against_the_timeout(start_server, credentials, monkeypatch):
    monkeypatch.setattr("tenbridge.client.drivers.MAX_CONCURRENT_CALLS", 1)
    server = start_server(*[lambda: (time.sleep(0.2), DELETED)[1]] * 30)

    async def run_calls():
        options = {"timeout_s": 5, "write_retry_timeout_s": 0}
        async with AsyncClient(server.url, "t", credentials / "ca.pem", **options) as client:
            await asyncio.gather(*map(client.delete_document, ["a"] * 30))

    start_time = time.monotonic()
    asyncio.run(run_calls())
    assert len(server.requests) == 30 and time.monotonic() - start_time > 5


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_asynchronous_client_works_in_consecutive_event_loops(start_server, credentials):
    server = start_server(DELETED, DELETED)

    class KeepAliveHandler(server.RequestHandlerClass):
        protocol_version = "HTTP/1.1"

    server.RequestHandlerClass = KeepAliveHandler
    client = AsyncClient(server.url, "t", credentials / "ca.pem")
    for _ in range(2):
        asyncio.run(client.delete_document("a"))
    asyncio.run(client.close())
    gc.collect()
    assert len(server.requests) == 2


def test_closed_client_raises_an_error_of_the_sdk(start_server, credentials):
    async def use_asynchronous_client():
        async with AsyncClient(*arguments) as client:
            pass
        await client.get_status()

    arguments = start_server().url, "token", credentials / "ca.pem"
    (client := Client(*arguments)).close()
    for call in (client.get_status, lambda: asyncio.run(use_asynchronous_client())):
        with pytest.raises(ConfigurationError, match="closed"):
            call()
