"""Refuses excess requests before they are parsed, at a fraction of the cost of their handler."""

import asyncio
import math
import re
from functools import lru_cache
from http import HTTPStatus

from aiohttp import hdrs, web
from aiohttp.helpers import rfc822_formatted_time

from tenbridge.clock import read_clock
from tenbridge.config import Principal
from tenbridge.errors import OverloadedError
from tenbridge.security.tokens import Authenticator, parse_authorization
from tenbridge.web.problems import PROBLEM_MEDIA_TYPE, encode_problem, get_problem_headers
from tenbridge.web.record_waits import RecordWaits
from tenbridge.web.request_ids import REQUEST_ID_HEADER, create_request_id
from tenbridge.web.route import Route

# Requests are screened for this long after a refusal, and a token is recognized for at most twice as long.
SCREENING_DURATION_S = 5.0
MAX_SCREENED_BYTES = 16 * 1024
MAX_KNOWN_TOKENS = 4_096
_CACHED_RESPONSE_COUNT = 64

# Matches only headers that leave no doubt about the body's bytes and the connection's next request.
_HEADERS_PATTERN = rb"""
    (?i:(?:
        authorization:\ (?(1)(?!))([ -~]+)
      | content-length:\ (?(2)(?!))([0-9]{1,5})
      | connection:\ keep-alive
      | (?!(?:authorization|content-length|(?:content|transfer)-encoding):)
        (?!(?:(?:proxy-)?connection|upgrade|expect):)
        [a-z0-9-]+:[ -~]*
    )\r\n)+\r\n
"""


class RequestScreen:
    """Applies one route's `screen_request`, to the tokens that the route has accepted during an overload.

    It only refuses. Any request that it passes or cannot judge gets all checks of the route's handler.
    """

    def __init__(self, route: Route, waits: RecordWaits, authenticator: Authenticator) -> None:
        self._authenticator = authenticator
        self.call_after_records = waits.call_after_records
        self.end_time = -math.inf
        self._screen_request = route.screen_request
        self._route_name = f"{route.method} {route.template}"
        request_line = re.escape(f"{route.method} {route.path} HTTP/1.1\r\n".encode())
        self._match_head = re.compile(request_line + _HEADERS_PATTERN, re.VERBOSE).match
        self._audit = waits.audit
        # The secret and its user, by Authorization header.
        self._tokens: dict[bytes, tuple[str, Principal]] = {}

    def record_request(self, request: web.Request, token: Principal, is_refused: bool) -> None:
        """Call this when the handler of an authorized request has ended."""
        if is_refused:
            self.end_time = read_clock() + SCREENING_DURATION_S
        if read_clock() < self.end_time and len(self._tokens) < MAX_KNOWN_TOKENS:
            if not self._tokens:
                asyncio.get_running_loop().call_later(2 * SCREENING_DURATION_S, self._tokens.clear)
            header = request.headers[hdrs.AUTHORIZATION]
            self._tokens[header.encode(errors="surrogateescape")] = parse_authorization(header), token

    def screen_input(self, data: bytes, address: str | None) -> bytes | None:
        """If `data` is exactly one request, which is refused, record it and return its HTTP response."""
        if (
            len(data) > MAX_SCREENED_BYTES
            or (head := self._match_head(data)) is None
            or int(head[2] or -1) != len(data) - head.end()
            or (known_token := self._tokens.get(head[1])) is None
            or not self._authenticator.is_still_valid(known_token[0])
            or self._screen_request is None
            or not self._audit.is_writable
        ):
            return None
        token, request_id = known_token[1], create_request_id()
        if (refusal := self._screen_request(token, request_id, data[head.end() :])) is None:
            return None
        error, fields = refusal
        self.end_time = read_clock() + SCREENING_DURATION_S
        fields.update(route=self._route_name, status=error.http_status, code=error.code, address=address)
        self._audit.record_event("request", token, request_id, **fields)
        return request_id.encode().join(_format_response(error.detail, rfc822_formatted_time()))


SCREEN_KEY = web.AppKey("screen", RequestScreen)


@lru_cache(_CACHED_RESPONSE_COUNT)
def _format_response(detail: str, date: str) -> tuple[bytes, bytes]:
    """Return the bytes before and after the request id."""
    error = OverloadedError(detail)
    body, status = encode_problem(error), HTTPStatus(error.http_status)
    headers = "".join([f"{name}: {value}\r\n" for name, value in get_problem_headers(error).items()])
    head = (
        f"HTTP/1.1 {status.value} {status.phrase}\r\nContent-Type: {PROBLEM_MEDIA_TYPE}\r\n{headers}"
        f"Content-Length: {len(body)}\r\nDate: {date}\r\n{REQUEST_ID_HEADER}: "
    )
    return head.encode(), b"\r\n\r\n" + body
