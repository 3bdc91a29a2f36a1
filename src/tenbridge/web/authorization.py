"""Checks a request's token, on arrival and after each wait, within the request's own timeout."""

import asyncio
import math
import zlib
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from dataclasses import dataclass

from aiohttp import hdrs, web

from tenbridge.clock import read_clock
from tenbridge.config import Principal
from tenbridge.errors import DeadlineExceededError, InvalidRequestError

# A response that is ready only at its deadline may still need one read of the named tokens.
MIN_CHECK_TIMEOUT_S = 0.1
# Bounds what a client without a valid token can have decompressed.
MAX_DECOMPRESSED_BYTES = 256 * 1024
# zlib's `wbits` for a stream with a gzip or a zlib header.
_ANY_HEADER_WINDOW_BITS = 32 + zlib.MAX_WBITS


@dataclass(slots=True)
class _Authorization:
    authorize: Callable[[], Awaitable[Principal]]
    decode_timeout: Callable[[bytes], float] | None
    arrival_time: float
    deadline: float = math.inf


_AUTHORIZATION_KEY = web.RequestKey("authorization", _Authorization)


async def start_authorization(
    request: web.Request,
    authorize: Callable[[], Awaitable[Principal]],
    decode_timeout: Callable[[bytes], float] | None,
) -> Principal:
    request[_AUTHORIZATION_KEY] = _Authorization(authorize, decode_timeout, read_clock())
    return await _check_token(request, None)


async def confirm_authorization(request: web.Request, body: bytes | None = None) -> None:
    """Raise unless the request's token is still valid. It may have ended during any wait.

    `body` has been read, but not decoded yet.
    """
    if _AUTHORIZATION_KEY in request:
        await _check_token(request, body)


def get_arrival_time(request: web.Request) -> float:
    return request[_AUTHORIZATION_KEY].arrival_time


def set_authorization_deadline(request: web.Request, deadline: float) -> None:
    state = request[_AUTHORIZATION_KEY]
    state.deadline, state.decode_timeout = deadline, None


def get_earliest_deadline(request: web.Request) -> float:
    """A timeout that has not been decoded counts as 0."""
    if _AUTHORIZATION_KEY not in request:
        return math.inf
    state = request[_AUTHORIZATION_KEY]
    return state.deadline if state.decode_timeout is None else state.arrival_time


async def _check_token(request: web.Request, body: bytes | None) -> Principal:
    state = request[_AUTHORIZATION_KEY]
    if state.decode_timeout is None and state.deadline == math.inf:
        return await state.authorize()
    try:
        async with asyncio.timeout(None) as timeout:
            with closing(_DeadlineTimer(request, body, timeout)):
                return await state.authorize()
    except TimeoutError:
        raise DeadlineExceededError("timeout_ms elapsed while named tokens or OIDC keys were read") from None


class _DeadlineTimer:
    """Applies the request's deadline to `timeout` after `MIN_CHECK_TIMEOUT_S`, or once it is known."""

    def __init__(self, request: web.Request, body: bytes | None, timeout: asyncio.Timeout) -> None:
        self._request, self._body, self._timeout = request, body, timeout
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(MIN_CHECK_TIMEOUT_S, self._apply_deadline)

    def close(self) -> None:
        self._timer.cancel()

    def _apply_deadline(self) -> None:
        request, state = self._request, self._request[_AUTHORIZATION_KEY]
        if state.decode_timeout is not None and not request.content.is_eof():
            self._timer = self._loop.call_later(MIN_CHECK_TIMEOUT_S, self._apply_deadline)
        elif state.decode_timeout is not None:
            with suppress(InvalidRequestError, zlib.error):
                timeout_s = state.decode_timeout(self._body or _peek_body(request))
                set_authorization_deadline(request, state.arrival_time + timeout_s)
        if state.deadline < math.inf:
            self._timeout.reschedule(self._loop.time() + state.deadline - read_clock())


def _peek_body(request: web.Request) -> bytes:
    """Return what aiohttp has buffered. Reading more would let anyone use the server's memory."""
    body = b"".join(getattr(request.content, "_buffer", ()))
    if request.headers.get(hdrs.CONTENT_ENCODING, "identity").lower() == "identity":
        return body
    return zlib.decompressobj(_ANY_HEADER_WINDOW_BITS).decompress(body, MAX_DECOMPRESSED_BYTES)
