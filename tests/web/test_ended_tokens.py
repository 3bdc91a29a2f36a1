"""A token that ends while its request is in progress."""

import asyncio
import itertools
from contextlib import asynccontextmanager, closing
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from tenbridge.config import Principal
from tenbridge.errors import AuthenticationError
from tenbridge.gateway.routes.search import SearchRoute
from tenbridge.gateway.search.queries import DEFAULT_TIMEOUT_MS
from tenbridge.gateway.search.turns import TurnQueue
from tenbridge.gateway.writes.bodies import ByteBudget, WriteAdmission
from tenbridge.web import prefetch
from tenbridge.web.authorization import UNKNOWN_TIMEOUT_S
from tenbridge.web.routes import Route, create_application, read_body
from tests.audit.support import open_log, read_records


class FullCoverage(msgspec.Struct, frozen=True):
    fraction: float = 1.0


class EmptySearchResponse(msgspec.Struct):
    hits: tuple = ()
    identifier_hits: tuple = ()
    model_version: int = 1
    took_ms: float = 0.0
    coverage: FullCoverage = FullCoverage()


class RevocableAuthenticator:
    is_revoked = False

    async def authenticate(self, secret, allowed_roles):
        if self.is_revoked:
            raise AuthenticationError("the token is revoked")
        return Principal(name="ana", role="loader")


@pytest.fixture
def authenticator():
    return RevocableAuthenticator()


def fetch_status(authenticator, method, handler, audit=None, body=b"{}", **route_options):
    async def exchange_request():
        routes = [Route(method, "/", handler, "", ["loader"], **route_options)]
        application = create_application(routes, authenticator, "test", audit)
        async with TestClient(TestServer(application)) as client:
            return (
                await client.request(method, "/", data=body, headers={"Authorization": "Bearer a"})
            ).status

    return asyncio.run(exchange_request())


def test_body_that_follows_the_revocation_is_refused(authenticator):
    async def handle_write(request):
        authenticator.is_revoked = True
        return web.Response(body=await read_body(request))

    assert fetch_status(authenticator, "POST", handle_write) == 401


def test_revocation_during_the_wait_for_memory_stops_a_write(authenticator, monkeypatch):
    async def acquire_bytes(budget, size):
        authenticator.is_revoked = True

    async def handle_write(request):
        async with WriteAdmission().read_request(request, "/"):
            return web.Response()

    monkeypatch.setattr(ByteBudget, "acquire_bytes", acquire_bytes)
    assert fetch_status(authenticator, "POST", handle_write) == 401


@pytest.mark.parametrize(("method", "expected_status"), [("GET", 401), ("DELETE", 200)])
def test_revocation_withholds_a_read_but_not_the_outcome_of_a_write(authenticator, method, expected_status):
    async def handle_request(request):
        authenticator.is_revoked = True
        return web.Response()

    assert fetch_status(authenticator, method, handle_request) == expected_status


def test_revocation_during_the_audit_write_withholds_a_read(authenticator, tmp_path, monkeypatch):
    def revoke_token(callback):
        authenticator.is_revoked = True
        callback(None)

    async def handle_read(request):
        return web.Response()

    audit = open_log(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(audit, "start_flush", revoke_token)
        assert fetch_status(authenticator, "GET", handle_read, audit) == 401
    asyncio.run(audit.flush())
    assert len(read_records(tmp_path, kind="response_withheld")) == 1


@pytest.mark.parametrize("stalled_check_index", [0, 1, 2], ids=["arrival", "after_body", "before_response"])
@pytest.mark.parametrize(
    ("route_index", "body"),
    [(0, b'{"query":"a","timeout_ms":1}'), (1, b'{"searches":[{"query":"a","timeout_ms":1}]}')],
    ids=["single", "batch"],
)
def test_token_check_ends_at_the_search_deadline(route_index, body, stalled_check_index):
    check_indexes = itertools.count()

    async def authenticate_token(secret, allowed_roles):
        if next(check_indexes) == stalled_check_index:
            await asyncio.sleep(1)
        return Principal(name="ana", role="loader")

    engine, auditor = AsyncMock(turns=TurnQueue()), Mock(**{"describe_query.return_value": {}})
    engine.search.return_value = EmptySearchResponse()
    route = SearchRoute(engine, Mock(), auditor).list_routes()[route_index]
    authenticator = Mock(authenticate=authenticate_token)
    options = {"is_read_only": True, "decode_timeout": route.decode_timeout}
    assert fetch_status(authenticator, "POST", route.handler, body=body, **options) == 503


@asynccontextmanager
async def open_client(routes, authenticate_token):
    server = TestServer(create_application(routes, Mock(authenticate=authenticate_token), "test"))
    await server.start_server(auto_decompress=False)
    async with TestClient(server, headers={"Authorization": "Bearer a"}) as client, asyncio.timeout(30):
        yield client


BODY_OPTIONS = [{}, {"compress": "gzip"}, {"compress": "deflate"}, {"chunked": True}]


def fetch_status_during_stalled_check(options, padding_bytes, timeout_s):
    is_finished = asyncio.Event()

    async def authenticate_token(secret, allowed_roles):
        await is_finished.wait()
        raise AuthenticationError("unknown token")

    async def exchange_request():
        routes = SearchRoute(Mock(), Mock(), Mock()).list_routes()
        async with open_client(routes, authenticate_token) as client:
            body = b'{"query": "a",%b"timeout_ms": 1}' % (b" " * padding_bytes)
            try:
                async with asyncio.timeout(timeout_s):
                    return (await client.post("/v1/search", data=body, **options)).status
            finally:
                # The server's shutdown waits for a running handler.
                is_finished.set()

    return asyncio.run(exchange_request())


@pytest.mark.parametrize("padding_bytes", [0, 1_000_000])
@pytest.mark.parametrize("options", BODY_OPTIONS, ids=str)
def test_first_token_check_finds_the_timeout_of_any_body(options, padding_bytes):
    assert fetch_status_during_stalled_check(options, padding_bytes, timeout_s=5) == 503


UNREAD_BODIES = pytest.mark.parametrize(
    ("options", "padding_bytes"), [({"expect100": True}, 0), ({}, 1_000_000)], ids=["unsent", "beyond_budget"]
)


@UNREAD_BODIES
def test_search_with_an_unread_body_ends_at_the_default_timeout(monkeypatch, options, padding_bytes):
    monkeypatch.setattr(prefetch, "PREFETCH_BUDGET_BYTES", 0)
    assert UNKNOWN_TIMEOUT_S == DEFAULT_TIMEOUT_MS / 1000
    assert fetch_status_during_stalled_check(options, padding_bytes, timeout_s=2) == 503


@pytest.mark.xfail(reason="`timeout_ms` is in the unread body", raises=TimeoutError, strict=True)
@UNREAD_BODIES
def test_search_with_an_unread_body_ends_at_a_shorter_timeout(monkeypatch, options, padding_bytes):
    monkeypatch.setattr(prefetch, "PREFETCH_BUDGET_BYTES", 0)
    assert fetch_status_during_stalled_check(options, padding_bytes, timeout_s=0.5) == 503


@pytest.mark.parametrize(("role", "expected_status"), [("analyst", 100), ("loader", 403), (None, 401)])
def test_100_continue_follows_the_acceptance_of_a_slowly_checked_token(role, expected_status):
    async def authenticate_token(secret, allowed_roles):
        await asyncio.sleep(0.5)
        if role is None:
            raise AuthenticationError("unknown token")
        return Principal(name="ana", role=role)

    async def read_first_status():
        routes = SearchRoute(Mock(), Mock(), Mock()).list_routes()
        async with open_client(routes, authenticate_token) as client:
            reader, writer = await asyncio.open_connection(client.host, client.port)
            with closing(writer):
                writer.write(
                    b"POST /v1/search HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer a\r\n"
                    b"Expect: 100-continue\r\nContent-Length: 20\r\n\r\n"
                )
                return int((await reader.readline()).split()[1])

    assert asyncio.run(read_first_status()) == expected_status


@pytest.mark.parametrize("budget_bytes", [0, prefetch.PREFETCH_BUDGET_BYTES])
@pytest.mark.parametrize("body_delay_s", [0, 0.5], ids=["complete", "partial"])
@pytest.mark.parametrize("options", [{"compress": "gzip"}, {"expect100": True}], ids=str)
def test_handler_gets_the_whole_body_after_a_slow_token_check(
    monkeypatch, options, body_delay_s, budget_bytes
):
    parts, decode_timeout = [b"a" * 400_000, b"b" * 400_000], Mock(return_value=60)
    monkeypatch.setattr(prefetch, "PREFETCH_BUDGET_BYTES", budget_bytes)
    check_delays_s = iter([0.3])

    async def authenticate_token(secret, allowed_roles):
        if delay_s := next(check_delays_s, 0):
            await asyncio.sleep(delay_s)
        return Principal(name="ana", role="loader")

    async def echo_body(request):
        return web.Response(body=await read_body(request))

    async def generate_parts():
        for part in parts:
            yield part
            await asyncio.sleep(body_delay_s)

    async def exchange_request():
        route = Route("POST", "/", echo_body, "", ["loader"], decode_timeout=decode_timeout)
        async with open_client([route], authenticate_token) as client:
            return await (await client.post("/", data=generate_parts(), **options)).read()

    assert asyncio.run(exchange_request()) == b"".join(parts)
    assert budget_bytes or not decode_timeout.called
