"""Repeats the authorization of a request that is in progress."""

from collections.abc import Awaitable, Callable

from aiohttp import web

_AUTHORIZE_KEY: web.RequestKey[Callable[[], Awaitable[object]]] = web.RequestKey("authorize")


def set_authorization_check(request: web.Request, authorize: Callable[[], Awaitable[object]]) -> None:
    request[_AUTHORIZE_KEY] = authorize


async def confirm_authorization(request: web.Request) -> None:
    """Raise unless the request's token is still valid. It may have ended during any wait."""
    if (authorize := request.get(_AUTHORIZE_KEY)) is not None:
        await authorize()
