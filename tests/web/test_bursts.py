"""A burst of requests or handshakes adds no uncounted wait to a search, and its refusals are cheap."""

import asyncio
import json
import socket
import ssl
import threading
import time
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from prometheus_client import CollectorRegistry

from tenbridge.audit.origins import SearchAuditor
from tenbridge.clock import read_clock
from tenbridge.errors import OverloadedError
from tenbridge.gateway.routes.search import SearchRoute
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.turns import TurnQueue
from tenbridge.protocol.api import Coverage, SearchResponse
from tenbridge.security.tls_session import TlsSession
from tenbridge.web import routes
from tenbridge.web.server import HANDSHAKE_THREAD_COUNT
from tests.web.support import format_request, run_on_uvloop, start_server


class RecordingEngine:
    def __init__(self):
        self.turns, self.arrival_times, self.read_delays_s = TurnQueue(), [], []
        self.input_waits_s = []

    async def search(
        self, request, origin, arrival_time, budget, waits_for_sites, read_delay_s, input_wait_s
    ):
        self.input_waits_s.append(input_wait_s)
        self.read_delays_s.append(read_delay_s)
        self.arrival_times.append(arrival_time)
        return SearchResponse(1, [], Coverage(1, 1, 1), [], 1.0)


def list_search_routes(engine):
    auditor = SearchAuditor(SimpleNamespace(pseudonym_key="key", record_query_text=False))
    search_routes = SearchRoute(engine, SearchMetrics(CollectorRegistry()), auditor).list_routes()
    return [replace(route, roles=["loader"], is_read_only=True) for route in search_routes]


def connect_socket(context, address):
    return context.wrap_socket(socket.create_connection(address), server_hostname="127.0.0.1")


@run_on_uvloop
async def test_first_request_of_a_connection_does_not_wait_for_other_handshakes(tmp_path):
    async with start_server(tmp_path) as state:
        client, records, resume_event = await state.open_client(uses_tls=False), [], threading.Event()
        context = ssl.create_default_context(cafile=state.ca_file)
        session = TlsSession(context, records.append, server_side=False, server_hostname="127.0.0.1")
        while not session.continue_handshake():
            client.writer.write(b"".join(records))
            records.clear()
            session.store_bytes(await client.reader.read(65_536))
        try:
            for _ in range(HANDSHAKE_THREAD_COUNT):
                state.server._handshake_executor.submit(resume_event.wait)
            client.writer.write(b"".join(records) + session.encrypt_bytes(format_request("GET", "/livez")))
            while not (response := session.decrypt_bytes()):
                session.store_bytes(await asyncio.wait_for(client.reader.read(65_536), 20))
        finally:
            resume_event.set()
        assert response.startswith(b"HTTP/1.1 200")


@run_on_uvloop
async def test_timeout_counts_the_wait_in_the_kernel(tmp_path):
    engine = RecordingEngine()
    async with start_server(tmp_path, extra_routes=list_search_routes(engine)) as state:
        context = ssl.create_default_context(cafile=state.ca_file)
        with await asyncio.to_thread(connect_socket, context, state.server.addresses[0]) as client:
            await asyncio.to_thread(client.sendall, format_request("GET", "/livez"))
            await asyncio.to_thread(client.recv, 4_096)
            start_time = read_clock()
            client.sendall(format_request("POST", "/v1/search", b'{"query": "cash"}'))
            send_time = read_clock()
            # This blocks the server's event loop.
            time.sleep(0.5)
            assert (await asyncio.to_thread(client.recv, 4_096)).startswith(b"HTTP/1.1 200")
    assert start_time - 0.1 < engine.arrival_times[0] < send_time + 0.25
    assert engine.read_delays_s[0] > 0.25


@pytest.mark.parametrize(
    ("path", "body"),
    [("/v1/search", b'{"query": "cash"}'), ("/v1/search/batch", b'{"searches": [{"query": "cash"}]}')],
)
@run_on_uvloop
async def test_wait_for_the_body_is_reported_to_the_engine(tmp_path, monkeypatch, path, body):
    def read_body(*arguments):
        read_event.set()
        return routes.read_body(*arguments)

    engine, read_event, request = RecordingEngine(), asyncio.Event(), format_request("POST", path, body)
    monkeypatch.setattr("tenbridge.gateway.routes.search.read_body", read_body)
    async with start_server(tmp_path, extra_routes=list_search_routes(engine)) as state:
        client = await state.open_client()
        client.writer.write(request[:-1])
        await asyncio.wait_for(read_event.wait(), 20)
        await asyncio.sleep(0.2)
        client.writer.write(request[-1:])
        assert (await client.reader.readline()).startswith(b"HTTP/1.1 200")
    assert engine.input_waits_s[0] > 0.1


@run_on_uvloop
async def test_searches_of_a_refused_batch_get_no_tasks(tmp_path):
    def create_task(loop, coroutine, **options):
        coroutines.append(coroutine)
        return asyncio.Task(coroutine, loop=loop, **options)

    engine, coroutines, loop = RecordingEngine(), [], asyncio.get_running_loop()
    engine.turns.check_capacity = Mock(side_effect=OverloadedError("busy"))
    async with start_server(tmp_path, extra_routes=list_search_routes(engine)) as state:
        client, searches = await state.open_client(), [{"query": ""}] + [{"query": "cash"}] * 63
        loop.set_task_factory(create_task)
        response = await client.send_request(
            "POST", "/v1/search/batch", json.dumps({"searches": searches}).encode()
        )
    codes = [result["error"]["code"] for result in json.loads(response.body)["results"]]
    assert codes == ["invalid_request"] + ["overloaded"] * 63
    assert len(coroutines) < 16
