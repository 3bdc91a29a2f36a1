"""Checks a request's token, on arrival and after each wait, within the request's own timeout."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from aiohttp import web

from tenbridge.clock import read_clock
from tenbridge.config import Principal
from tenbridge.errors import DeadlineExceededError, TenbridgeError
from tenbridge.web.tls_transport import TlsTransport

# A response that is ready only at its deadline may still need one read of the named tokens.
MIN_CHECK_TIMEOUT_S = 0.1
# While the body that states a search's timeout is unsent or unread, this default applies to the check.
UNKNOWN_TIMEOUT_S = 1.0
# A shorter wait in the kernel's buffer is within the resolution of the kernel's clock.
MIN_READ_DELAY_S = 0.015

# The request holds this function. If that held the request, each one would wait for a garbage collection.
PrefetchBody = Callable[[web.Request], Awaitable[bytes]]


@dataclass(slots=True)
class _Authorization:
    authorize: Callable[[], Awaitable[Principal]]
    decode_timeout: Callable[[bytes], float] | None
    prefetch_body: PrefetchBody
    arrival_time: float
    read_delay_s: float
    start_time: float
    deadline: float = math.inf


_AUTHORIZATION_KEY = web.RequestKey("authorization", _Authorization)


async def start_authorization(
    request: web.Request,
    authorize: Callable[[], Awaitable[Principal]],
    decode_timeout: Callable[[bytes], float] | None,
    prefetch_body: PrefetchBody,
) -> Principal:
    # `HttpProtocol` knows when the request was read, which a busy event loop did long before this call.
    now, transport, delay_s = read_clock(), request.transport, 0.0
    read_time = getattr(request.protocol, "arrival_time", None) or now
    if decode_timeout is not None and isinstance(transport, TlsTransport):
        delay_s = transport.measure_input_age() - (now - read_time)
        delay_s = delay_s if delay_s > MIN_READ_DELAY_S else 0.0
    request[_AUTHORIZATION_KEY] = _Authorization(
        authorize, decode_timeout, prefetch_body, read_time - delay_s, delay_s, now
    )
    return await _check_token(request, None)


async def confirm_authorization(request: web.Request, body: bytes | None = None) -> None:
    """Raise unless the request's token is still valid. It may have ended during any wait.

    `body` has been read, but not decoded yet.
    """
    if _AUTHORIZATION_KEY in request:
        await _check_token(request, body)


def get_arrival_time(request: web.Request) -> float:
    return request[_AUTHORIZATION_KEY].arrival_time


def get_read_delay(request: web.Request) -> float:
    """Return how long a request with a timeout has waited in the kernel for the event loop."""
    return request[_AUTHORIZATION_KEY].read_delay_s


def measure_input_wait(request: web.Request) -> float:
    """Return how long a request whose body has just been read has waited for that and for its token check."""
    return read_clock() - request[_AUTHORIZATION_KEY].start_time


def set_authorization_deadline(request: web.Request, deadline: float) -> None:
    state = request[_AUTHORIZATION_KEY]
    state.deadline, state.decode_timeout = deadline, None


def get_deadline(request: web.Request) -> float | None:
    """Return None unless the request has a timeout, which has been decoded."""
    state = request.get(_AUTHORIZATION_KEY)
    return None if state is None or state.deadline == math.inf else state.deadline


async def _check_token(request: web.Request, body: bytes | None) -> Principal:
    state = request[_AUTHORIZATION_KEY]
    if state.decode_timeout is None and state.deadline == math.inf:
        return await state.authorize()
    try:
        async with asyncio.timeout(None) as timeout:
            timer = _DeadlineTimer(request, body, timeout)
            try:
                return await state.authorize()
            finally:
                if (task := timer.cancel_timer()) is not None:
                    # The body's stream allows one reader at a time.
                    await asyncio.wait([task])
    except TimeoutError:
        raise DeadlineExceededError("timeout_ms elapsed while named tokens or OIDC keys were read") from None


class _DeadlineTimer:
    """Applies the request's deadline to `timeout` after `MIN_CHECK_TIMEOUT_S`, or once it is known."""

    def __init__(self, request: web.Request, body: bytes | None, timeout: asyncio.Timeout) -> None:
        self._request, self._body, self._timeout = request, body, timeout
        self._loop = asyncio.get_running_loop()
        # Most checks never wait, and a timer costs several times as much as this callback.
        self._timer: asyncio.Handle = self._loop.call_soon(self._start_timer)
        self._task: asyncio.Task[None] | None = None

    def cancel_timer(self) -> "asyncio.Task[None] | None":
        """Return the task that was reading the body, if it has yet to end."""
        self._timer.cancel()
        return self._task if self._task is not None and self._task.cancel() else None

    def _start_timer(self) -> None:
        self._timer = self._loop.call_later(MIN_CHECK_TIMEOUT_S, self._start_task)

    def _start_task(self) -> None:
        self._task = self._loop.create_task(self._apply_deadline())

    async def _apply_deadline(self) -> None:
        state = self._request[_AUTHORIZATION_KEY]
        if state.decode_timeout is not None:
            self._set_deadline(state.arrival_time + UNKNOWN_TIMEOUT_S)
            # The handler reports an invalid body, after the token has been accepted.
            with suppress(TenbridgeError, OSError, web.RequestPayloadError):
                body = await state.prefetch_body(self._request) if self._body is None else self._body
                set_authorization_deadline(self._request, state.arrival_time + state.decode_timeout(body))
        if state.deadline < math.inf:
            self._set_deadline(state.deadline)

    def _set_deadline(self, deadline: float) -> None:
        if not self._timeout.expired():
            self._timeout.reschedule(self._loop.time() + deadline - read_clock())
