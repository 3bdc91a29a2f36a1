"""A token that ends while its request is in progress."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from tenbridge.config import Principal
from tenbridge.errors import AuthenticationError
from tenbridge.gateway.writes.bodies import ByteBudget, WriteAdmission
from tenbridge.web.routes import Route, create_application, read_body


class RevocableAuthenticator:
    is_revoked = False

    async def authenticate(self, secret, allowed_roles):
        if self.is_revoked:
            raise AuthenticationError("the token is revoked")
        return Principal(name="ana", role="loader")


@pytest.fixture
def authenticator():
    return RevocableAuthenticator()


def fetch_status(authenticator, method, handler):
    async def exchange_request():
        application = create_application([Route(method, "/", handler, "", ["loader"])], authenticator, "test")
        async with TestClient(TestServer(application)) as client:
            return (
                await client.request(method, "/", data=b"{}", headers={"Authorization": "Bearer a"})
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
