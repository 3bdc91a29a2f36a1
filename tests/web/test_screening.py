"""During an overload, searches are refused without their handler, and otherwise as it would refuse them."""

import asyncio
import gc
import gzip
import re
from contextlib import asynccontextmanager
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from prometheus_client import CollectorRegistry

from tenbridge.audit.log import AuditRecorder
from tenbridge.audit.origins import SearchAuditor
from tenbridge.errors import AuthenticationError, OverloadedError
from tenbridge.gateway import authentication
from tenbridge.gateway.routes.search import SearchRoute
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.turns import TurnQueue
from tenbridge.protocol.api import Coverage, SearchResponse
from tenbridge.protocol.audit import Event
from tenbridge.security.tokens import TokenVerifier, hash_token
from tenbridge.service import TaskSet
from tenbridge.web import record_waits
from tests.support.async_waiting import wait_until
from tests.web.support import format_request, run_on_uvloop, start_server
from tests.web.test_half_close import send_input

PATH = "/v1/search"
BODY = b'{"query": "cash", "purpose": "case 7"}'


class MemoryAudit(AuditRecorder):
    def __init__(self):
        super().__init__("gateway")
        self.events, self.flush_tasks, self.disk_available = [], [], asyncio.Event()
        self.disk_available.set()

    def append_records(self, content):
        self.events.append(msgspec.msgpack.decode(content, type=Event))

    def start_flush(self, callback):
        self.flush_tasks.append(task := asyncio.create_task(self.disk_available.wait()))
        task.add_done_callback(lambda task: task.cancelled() or callback(None))


class FakeEngine:
    def __init__(self):
        self.turns, self.is_overloaded, self.search_count = TurnQueue(), True, 0

    def check_capacity(self, request, user):
        if self.is_overloaded:
            raise OverloadedError("busy")

    async def search(self, request, *_):
        self.search_count += 1
        self.check_capacity(request, b"")
        return SearchResponse(1, [], Coverage(1, 1, 1), [], 1.0)


@asynccontextmanager
async def start_overloaded_server(directory):
    """Yield the state after one refusal by the handler."""
    engine, audit, registry = FakeEngine(), MemoryAudit(), CollectorRegistry()
    auditor = SearchAuditor(SimpleNamespace(pseudonym_key="key", record_query_text=False))
    route = SearchRoute(engine, SearchMetrics(registry), auditor).list_routes()[0]
    async with start_server(directory, audit, [replace(route, roles=["loader"], is_read_only=True)]) as state:
        state.engine, state.audit, state.registry, state.client = (
            engine,
            audit,
            registry,
            await state.open_client(),
        )
        state.first_response = await state.client.send_request("POST", PATH, BODY)
        yield state


def read_headers(response):
    return dict(re.findall(r"\n([\w-]+): (.*)\r", response.headers))


@run_on_uvloop
async def test_screened_refusal_equals_that_of_the_handler(tmp_path):
    async with start_overloaded_server(tmp_path) as state:
        responses = [await state.client.send_request("POST", PATH, BODY) for _ in range(100)]
        assert state.engine.search_count == 1
        expected_headers, events = read_headers(state.first_response), state.audit.events
        for response, event in zip(responses, events[1:], strict=True):
            headers = read_headers(response)
            assert (response.status, response.problem) == (429, state.first_response.problem)
            assert all(headers[name] == expected_headers[name] for name in ("Retry-After", "Content-Type"))
            assert headers["X-Request-Id"] == event.request_id
            assert (event.user, event.role, event.fields) == (
                events[0].user,
                events[0].role,
                events[0].fields,
            )
        assert state.registry.get_sample_value("tenbridge_search_errors_total", {"code": "overloaded"}) == 101
        state.engine.is_overloaded = False
        assert (await state.client.send_request("POST", PATH, BODY)).status == 200


@run_on_uvloop
async def test_token_that_has_ended_is_left_to_the_handler(tmp_path, monkeypatch):
    async with start_overloaded_server(tmp_path) as state:
        monkeypatch.setattr(TokenVerifier, "is_still_valid", lambda *_: False, raising=False)
        monkeypatch.setattr(
            TokenVerifier, "authenticate", AsyncMock(side_effect=AuthenticationError("revoked"))
        )
        assert (await state.client.send_request("POST", PATH, BODY)).status == 401


@pytest.mark.parametrize("change", ["revocation", "expiry", "outdated_copy"])
@run_on_uvloop
async def test_named_token_is_screened_only_while_the_handler_would_accept_it(monkeypatch, change):
    token = SimpleNamespace(
        name="ana", role="analyst", sha256=hash_token("a"), expires_at=2, is_revoked=False, is_suspended=False
    )
    site = Mock(call_any=AsyncMock(return_value=SimpleNamespace(tokens=[token], token_revision=1)))
    monkeypatch.setattr(authentication, "SiteClock", lambda _: Mock(measure_offsets=AsyncMock()))
    monkeypatch.setattr(authentication, "read_clock", lambda: now)
    tokens, now = authentication.NamedTokens(site, TaskSet()), 0.0
    tokens.clock.read_latest_time.return_value = 1
    await tokens.authenticate("a", ["analyst"])
    assert tokens.is_still_valid("a")
    token.is_revoked, token.expires_at = change == "revocation", 1 if change == "expiry" else 2
    now = 3.1 if change == "outdated_copy" else now
    assert not tokens.is_still_valid("a")


@run_on_uvloop
async def test_request_that_cannot_be_screened_gets_the_response_of_the_handler(tmp_path):
    async with start_overloaded_server(tmp_path) as state:
        client = state.client
        assert (await client.send_request("POST", PATH, BODY, Authorization="Bearer other")).status == 401
        assert (await client.send_request("POST", PATH, b'{"query": 1}')).status == 400
        assert (await client.send_request("POST", "/echo", BODY)).body == BODY
        await client.send_request("POST", PATH, gzip.compress(BODY), Content_Encoding="gzip")
        state.audit.write_failure = "disk full"
        assert (await client.send_request("POST", PATH, BODY)).status == 503
        state.audit.write_failure = None
        await client.send_request("POST", PATH, BODY, Connection="close")
        assert (state.engine.search_count, await client.read_until_closed()) == (3, b"")


@pytest.mark.parametrize(
    "header",
    [
        "Content-Length: 0",
        "Transfer-Encoding: chunked",
        "Authorization: Bearer other",
        "Bad Name: 1",
        "A: b\nc",
    ],
)
@run_on_uvloop
async def test_request_with_ambiguous_headers_is_left_to_the_parser(tmp_path, header):
    async with start_overloaded_server(tmp_path) as state:
        request = format_request("POST", PATH, BODY)
        screen = state.server._screen
        assert screen.screen_input(request, None).startswith(b"HTTP/1.1 429")
        assert screen.screen_input(request.replace(b"Host:", header.encode() + b"\r\nHost:"), None) is None
        assert [screen.screen_input(data, None) for data in (request[:-1], request + b"G")] == [None, None]


@run_on_uvloop
async def test_body_that_looks_like_a_search_is_not_screened(tmp_path):
    async with start_overloaded_server(tmp_path) as state:
        client, body = state.client, format_request("POST", PATH, BODY)
        client.writer.write(format_request("POST", "/write", body)[: -len(body)])
        await wait_until(lambda: state.started_count)
        client.writer.write(body)
        assert (await client.read_response()).body == body


@pytest.mark.parametrize("is_overloaded", [False, True])
@run_on_uvloop
async def test_request_is_freed_without_a_garbage_collection(tmp_path, is_overloaded):
    async with start_overloaded_server(tmp_path) as state:
        state.engine.is_overloaded = is_overloaded
        gc.collect()
        gc.disable()
        try:
            earlier_count = sum(type(each) is web.Request for each in gc.get_objects())
            for _ in range(20):
                await state.client.send_request("POST", PATH, gzip.compress(BODY), Content_Encoding="gzip")
            # A connection keeps its latest request.
            assert sum(type(each) is web.Request for each in gc.get_objects()) <= earlier_count + 1
        finally:
            gc.enable()


@pytest.mark.parametrize("next_input", [format_request("GET", "/livez"), b"malformed\r\n\r\n", None])
@run_on_uvloop
async def test_further_input_does_not_release_a_refusal_before_its_record(tmp_path, monkeypatch, next_input):
    monkeypatch.setattr(record_waits, "REFUSAL_TIMEOUT_S", 60)
    async with start_overloaded_server(tmp_path) as state:
        state.audit.disk_available.clear()
        client = await send_input(state, format_request("POST", PATH, BODY))
        await wait_until(lambda: len(state.audit.events) == 2)
        if next_input is None:
            client.transport.write_eof()
        else:
            client.transport.write(client.tls.encrypt_bytes(next_input))
        for _ in range(3):
            await state.client.send_request("GET", "/livez")
        assert client.output == b""
        state.audit.disk_available.set()
        await wait_until(lambda: client.is_closed or b'"live"' in client.output)
        assert client.output.startswith(b"HTTP/1.1 429")
        assert client.output.count(b"HTTP/1.") == (1 if next_input is None else 2)


@run_on_uvloop
async def test_refusal_waits_for_its_record_and_precedes_the_next_response(tmp_path):
    async with start_overloaded_server(tmp_path) as state:
        client, audit = state.client, state.audit
        audit.disk_available.clear()
        client.writer.write(format_request("POST", PATH, BODY))
        await wait_until(lambda: len(audit.events) == 2)
        first_response = asyncio.create_task(client.read_response())
        assert not (await asyncio.wait([first_response], timeout=0.05))[0]
        client.writer.write(format_request("GET", "/livez") + format_request("POST", PATH, BODY))
        assert [(await first_response).status, (await client.read_response()).status] == [429, 200]
        audit.disk_available.set()
        assert (await client.read_response()).status == 429
        assert (await client.send_request("GET", "/livez")).status == 200
