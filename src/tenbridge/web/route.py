"""The description of one HTTP route."""

import re
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler

from tenbridge.config import Principal
from tenbridge.errors import OverloadedError, TenbridgeError
from tenbridge.web.json import JSON_MEDIA_TYPE

# Matches `{name}` and aiohttp's `{name:pattern}`.
PATH_PARAMETER = re.compile(r"\{(\w+)[^}]*\}")

Refusal = tuple[OverloadedError, dict[str, Any]]

# The paths whose routes all change nothing, whatever their method.
READ_ONLY_PATHS_KEY: web.AppKey[frozenset[str]] = web.AppKey("read_only_paths", frozenset)


@dataclass(frozen=True)
class Route:
    """Drives routing, authorization and the OpenAPI document.

    Empty `roles` make the route public. The types only document the route: `handler` decodes and encodes.
    A route with `is_audit_deferrable` stays available while the audit log cannot be written.
    Any other is answered only after its record is durable, or with a retryable error.
    The response of a GET, or of a route with `is_read_only`, is withheld if the token has ended meanwhile.
    `decode_timeout` returns the timeout in seconds that a body states, or raises InvalidRequestError.
    `count_refusal` receives the errors that precede `handler`: those of the audit log and of authorization.
    `screen_request` takes a token, a request id and a body. If `handler` would refuse the request because of
    overload, it returns that error and the fields of the audit record. One route may have it.
    """

    method: str
    path: str
    handler: Handler
    summary: str
    roles: Collection[str]
    request_type: Any = None
    response_type: Any = None
    status: int = 200
    request_media_type: str = JSON_MEDIA_TYPE
    response_media_type: str = JSON_MEDIA_TYPE
    accepts_idempotency_key: bool = False
    query_type: Any = None
    is_audit_deferrable: bool = False
    count_refusal: Callable[[TenbridgeError], None] | None = None
    is_read_only: bool = False
    decode_timeout: Callable[[bytes], float] | None = None
    screen_request: Callable[[Principal, str, bytes], Refusal | None] | None = None

    @property
    def template(self) -> str:
        """The path without the patterns of its parameters."""
        return PATH_PARAMETER.sub(r"{\1}", self.path)
