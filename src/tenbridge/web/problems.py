"""Errors as RFC 9457 problem details."""

import errno
import logging
from http import HTTPStatus

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from tenbridge.errors import (
    AuthenticationError,
    InvalidRequestError,
    NotFoundError,
    TenbridgeError,
    UnavailableError,
)
from tenbridge.web.request_ids import get_request_id

logger = logging.getLogger(__name__)

PROBLEM_MEDIA_TYPE = "application/problem+json"
DEFAULT_RETRY_AFTER_S = 1


class Problem(msgspec.Struct, frozen=True):
    """An error response. `code` is stable, and some codes add further members."""

    type: str
    title: str
    status: int
    code: str
    detail: str


class MethodNotAllowedError(InvalidRequestError):
    code = "method_not_allowed"
    http_status = 405


def encode_problem(error: TenbridgeError) -> bytes:
    """The fields of `error` become members of the problem."""
    status = HTTPStatus(error.http_status)
    problem = Problem("about:blank", status.phrase, status.value, error.code, error.detail)
    return msgspec.json.encode(error.fields | msgspec.structs.asdict(problem))


def get_problem_headers(error: TenbridgeError) -> dict[str, str]:
    headers = {}
    if error.retryable:
        headers["Retry-After"] = str(error.fields.get("retry_after_s", DEFAULT_RETRY_AFTER_S))
    if isinstance(error, AuthenticationError):
        headers["WWW-Authenticate"] = "Bearer"
    return headers


def create_problem_response(error: TenbridgeError) -> web.Response:
    return web.Response(
        body=encode_problem(error),
        status=error.http_status,
        headers=get_problem_headers(error),
        content_type=PROBLEM_MEDIA_TYPE,
    )


@web.middleware
async def problem_middleware(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Report every failure of routing or of a handler as a problem."""
    try:
        return await handler(request)
    except TenbridgeError as error:
        return create_problem_response(error)
    except web.HTTPNotFound:
        detail = f"path={request.path!r} matches no route"
        return create_problem_response(NotFoundError(detail, unknown_path=True))
    except web.HTTPMethodNotAllowed as error:
        detail = f"method={request.method} is not allowed for path={request.path!r}"
        response = create_problem_response(MethodNotAllowedError(detail))
        response.headers["Allow"] = error.headers["Allow"]
        return response
    except (web.HTTPException, ConnectionResetError):
        raise
    except Exception as error:
        logger.exception(
            "handler failed: route=%s",
            request.match_info.route.resource,
            extra={"request_id": get_request_id(request)},
        )
        if isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT):
            return create_problem_response(UnavailableError("the server's disk is full"))
        return create_problem_response(TenbridgeError("unexpected error; the server log has the details"))
