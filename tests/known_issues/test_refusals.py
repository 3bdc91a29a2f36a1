"""Requests that get no response."""

import asyncio

import pytest

from tenbridge.web.tls_transport import DEFERRED_CLOSE_S
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.support.async_waiting import wait_until
from tests.web.support import format_request, run_on_uvloop, start_server
from tests.web.test_half_close import send_input


@pytest.mark.xfail(reason="a client's close sends the same alert", raises=KnownIssueError, strict=True)
@run_on_uvloop
async def test_write_is_answered_after_close_notify(tmp_path):
    async with start_server(tmp_path) as state:
        client = await send_input(state, format_request("POST", "/write", b"body"))
        client.tls.send_close_notify()
        await wait_until(lambda: client.is_closed)
    with detect_known_issue():
        assert client.output.endswith(b"body")


@pytest.mark.xfail(reason="a client's close sends the same alert", raises=KnownIssueError, strict=True)
@run_on_uvloop
async def test_slow_read_is_answered_after_close_notify(tmp_path):
    async with start_server(tmp_path) as state:
        client = await send_input(state, format_request("GET", "/blocked"))
        await wait_until(lambda: state.started_count)
        client.tls.send_close_notify()
        # The first probe follows the alert, so the server's timer in this event loop precedes the next one.
        await wait_until(lambda: client.is_closed or client.output)
        await asyncio.sleep(DEFERRED_CLOSE_S + 0.1)
        state.release.set()
        await wait_until(lambda: client.is_closed)
    with detect_known_issue():
        assert client.output.endswith(b"released")
