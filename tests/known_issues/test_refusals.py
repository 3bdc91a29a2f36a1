"""Requests that get the wrong refusal, an early one, or no response."""

import asyncio

import pytest

from tenbridge.errors import AuthenticationError
from tenbridge.security.tokens import TokenVerifier
from tenbridge.web import screening
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.support.async_waiting import wait_until
from tests.web.support import format_request, run_on_uvloop, start_server
from tests.web.test_half_close import send_input
from tests.web.test_screening import BODY, PATH, start_overloaded_server


@pytest.fixture(autouse=True)
def prolong_screening(monkeypatch):
    monkeypatch.setattr(screening, "SCREENING_DURATION_S", 600)


@pytest.mark.xfail(reason="the screen caches accepted tokens", raises=KnownIssueError, strict=True)
@run_on_uvloop
async def test_revoked_token_gets_401_during_an_overload(tmp_path, monkeypatch):
    async def refuse_token(*_):
        raise AuthenticationError("the token is revoked")

    async with start_overloaded_server(tmp_path) as state:
        monkeypatch.setattr(TokenVerifier, "authenticate", refuse_token)
        assert (await state.client.send_request("POST", "/echo", BODY)).status == 401
        response = await state.client.send_request("POST", PATH, BODY)
    with detect_known_issue():
        assert response.status == 401


@pytest.mark.xfail(reason="further input releases a waiting refusal", raises=KnownIssueError, strict=True)
@run_on_uvloop
async def test_refusal_of_a_pipelined_search_waits_for_its_record(tmp_path):
    async with start_overloaded_server(tmp_path) as state:
        state.audit.disk_available.clear()
        state.client.writer.write(format_request("POST", PATH, BODY))
        await wait_until(lambda: len(state.audit.events) == 2)
        state.client.writer.write(format_request("GET", "/livez"))
        responses, _ = await asyncio.wait([asyncio.create_task(state.client.read_response())], timeout=20)
        state.audit.disk_available.set()
    with detect_known_issue():
        assert [each.result().status for each in responses] != [429]


@pytest.mark.xfail(reason="a client's close sends the same alert", raises=KnownIssueError, strict=True)
@run_on_uvloop
async def test_request_is_answered_after_close_notify(tmp_path):
    async with start_server(tmp_path) as state:
        client = await send_input(state, format_request("GET", "/blocked"))
        await wait_until(lambda: state.started_count)
        client.tls.send_close_notify()
        await wait_until(lambda: client.is_closed or client.output)
        state.release.set()
        await wait_until(lambda: client.is_closed)
    with detect_known_issue():
        assert client.output.endswith(b"released")
