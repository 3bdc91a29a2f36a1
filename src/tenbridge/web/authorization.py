"""Repeats the authorization of a request that is in progress."""

import asyncio
from collections.abc import Awaitable, Callable

from aiohttp import web

from tenbridge.clock import read_clock
from tenbridge.errors import DeadlineExceededError

# A response that is ready only at its deadline may still need one read of the named tokens.
MIN_CHECK_TIMEOUT_S = 0.1

_DEADLINE_KEY = web.RequestKey("authorization_deadline", float)
_AUTHORIZE_KEY: web.RequestKey[Callable[[], Awaitable[object]]] = web.RequestKey("authorize")


def set_authorization_check(request: web.Request, authorize: Callable[[], Awaitable[object]]) -> None:
    request[_AUTHORIZE_KEY] = authorize


def set_authorization_deadline(request: web.Request, deadline: float) -> None:
    request[_DEADLINE_KEY] = deadline


async def confirm_authorization(request: web.Request) -> None:
    """Raise unless the request's token is still valid. It may have ended during any wait."""
    if (authorize := request.get(_AUTHORIZE_KEY)) is None:
        return
    deadline = request.get(_DEADLINE_KEY)
    timeout_s = None if deadline is None else max(deadline - read_clock(), MIN_CHECK_TIMEOUT_S)
    try:
        async with asyncio.timeout(timeout_s):
            await authorize()
    except TimeoutError:
        raise DeadlineExceededError("timeout_ms elapsed before the token could be checked again") from None
