"""Refuses excess requests as soon as they are parsed, at a fraction of the cost of their handler."""

import asyncio
import math
from collections.abc import Callable
from http import HTTPStatus

from aiohttp import HttpVersion11, hdrs, web
from aiohttp.helpers import rfc822_formatted_time
from aiohttp.http import RawRequestMessage

from tenbridge.audit.log import AuditRecorder
from tenbridge.clock import read_clock
from tenbridge.config import Principal
from tenbridge.errors import TenbridgeError
from tenbridge.web.problems import PROBLEM_MEDIA_TYPE, encode_problem, get_problem_headers
from tenbridge.web.request_ids import REQUEST_ID_HEADER, create_request_id
from tenbridge.web.route import Route

# Requests are screened for this long after a refusal, and a token is recognized for at most twice as long.
SCREENING_DURATION_S = 5.0
MAX_SCREENED_BODY_BYTES = 8 * 1024
MAX_KNOWN_TOKENS = 4_096


class RequestScreen:
    """Applies one route's `screen_request`, to the tokens that the route has accepted during an overload.

    It only refuses. Any request that it passes or cannot judge gets all checks of the route's handler.
    """

    def __init__(self, route: Route, audit: AuditRecorder) -> None:
        self.end_time = -math.inf
        self._route = route
        self._route_name = f"{route.method} {route.template}"
        self._audit = audit
        # By Authorization header.
        self._tokens: dict[str, Principal] = {}
        self._waiting_callbacks: list[Callable[[], None]] = []
        self._tasks: set[asyncio.Task[None]] = set()

    def record_request(self, request: web.Request, token: Principal, is_refused: bool) -> None:
        """Call this when the handler of an authorized request has ended."""
        if is_refused:
            self.end_time = read_clock() + SCREENING_DURATION_S
        if read_clock() < self.end_time and len(self._tokens) < MAX_KNOWN_TOKENS:
            if not self._tokens:
                asyncio.get_running_loop().call_later(2 * SCREENING_DURATION_S, self._tokens.clear)
            self._tokens[request.headers[hdrs.AUTHORIZATION]] = token

    def screen_message(self, message: RawRequestMessage, body: bytes, address: str | None) -> bytes | None:
        """Return the HTTP response of a request that is refused, and record it."""
        route = self._route
        if (
            (message.method, message.path, message.version) != (route.method, route.path, HttpVersion11)
            or message.should_close
            or message.upgrade
            or hdrs.CONTENT_ENCODING in message.headers
            or (token := self._tokens.get(message.headers.get(hdrs.AUTHORIZATION, ""))) is None
            or route.screen_request is None
            or not self._audit.is_writable
        ):
            return None
        request_id = create_request_id()
        if (refusal := route.screen_request(token, request_id, body)) is None:
            return None
        error, fields = refusal
        self.end_time = read_clock() + SCREENING_DURATION_S
        fields.update(route=self._route_name, status=error.http_status, code=error.code, address=address)
        self._audit.record_event("request", token, request_id, **fields)
        return _format_response(error, request_id)

    def call_after_records(self, callback: Callable[[], None]) -> None:
        """The refusals of one turn of the event loop share their wait for the audit log."""
        if not self._waiting_callbacks:
            task = asyncio.create_task(self._wait_for_records(), name="send refusals")
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        self._waiting_callbacks.append(callback)

    async def _wait_for_records(self) -> None:
        callbacks, self._waiting_callbacks = self._waiting_callbacks, []
        await self._audit.wait_for_records()
        for callback in callbacks:
            callback()


SCREEN_KEY = web.AppKey("screen", RequestScreen)


def _format_response(error: TenbridgeError, request_id: str) -> bytes:
    body, status = encode_problem(error), HTTPStatus(error.http_status)
    headers = "".join([f"{name}: {value}\r\n" for name, value in get_problem_headers(error).items()])
    head = (
        f"HTTP/1.1 {status.value} {status.phrase}\r\nContent-Type: {PROBLEM_MEDIA_TYPE}\r\n{headers}"
        f"Content-Length: {len(body)}\r\nDate: {rfc822_formatted_time()}\r\n"
        f"{REQUEST_ID_HEADER}: {request_id}\r\n\r\n"
    )
    return head.encode() + body
