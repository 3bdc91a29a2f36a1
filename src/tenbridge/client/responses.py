"""Distinguishes a server's own responses from those of a proxy or another service."""

from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import Any, TypeVar

import httpx
import msgspec

from tenbridge.errors import (
    DeadlineExceededError,
    TenbridgeError,
    UnavailableError,
    UnexpectedResponseError,
    restore_error,
)

T = TypeVar("T")

_TEMPORARY_STATUSES = (429, 502, 503, 504)
# The decoder also raises these for invalid UTF-8 and for deep nesting.
_DECODING_ERRORS = (ValueError, RecursionError)


class _Problem(msgspec.Struct):
    """Every error of a gateway or coordinator has these members. Other services use `code` too."""

    type: str
    title: str
    status: int
    code: str
    detail: str


def decode_content(content: bytes, response_type: type[T], matches_request: Callable[[T], bool] | None) -> T:
    """Raise ValueError unless `content` is the response of a route with `response_type` to this request."""
    value = msgspec.json.decode(content, type=response_type)
    if matches_request is not None and not matches_request(value):
        raise ValueError("its id or count differs from that of the request")
    return value


def decode_response(response: httpx.Response, decode: Callable[[bytes], T]) -> T | TenbridgeError:
    """Return the result of `decode` for a status of 2xx, and otherwise the error that `response` reports."""
    try:
        if response.is_success:
            return decode(response.content)
        error = _restore_problem(response)
    except _DECODING_ERRORS as cause:
        error = _create_foreign_error(response, cause)
    if (retry_after := response.headers.get("Retry-After", "")).isdecimal():
        error.fields["retry_after_s"] = int(retry_after)
    if request_id := response.headers.get("X-Request-Id"):
        error.fields["request_id"] = request_id
    if response.status_code == HTTPStatus.REQUEST_TIMEOUT:
        return DeadlineExceededError(error.detail, **error.fields)
    # Only the status tells whether to retry a proxy's error, or a code that is newer than this client.
    if error.fields.get("status") in _TEMPORARY_STATUSES:
        return UnavailableError(error.detail, **error.fields)
    return error


def is_body_too_large(error: TenbridgeError) -> bool:
    is_foreign = isinstance(error, UnexpectedResponseError)
    return is_foreign and error.fields.get("status") == HTTPStatus.REQUEST_ENTITY_TOO_LARGE


def _restore_problem(response: httpx.Response) -> TenbridgeError:
    members = msgspec.json.decode(response.content, type=dict[str, Any])
    problem = msgspec.convert(members, _Problem)
    if problem.status != response.status_code:
        raise ValueError(f"the body has status={problem.status}")
    fields = {name: value for name, value in members.items() if name not in _Problem.__struct_fields__}
    if "unknown_path" in fields:
        # This 404 says nothing about a document or version: the URL is wrong, or a proxy changed the path.
        return UnexpectedResponseError(
            f"{problem.detail} at server={response.url.netloc.decode()}; check the URL and release",
            status=problem.status,
        )
    error = restore_error(problem.code, problem.detail, fields)
    if type(error) is TenbridgeError:
        error.fields |= {"code": problem.code, "status": problem.status}
    return error


def _create_foreign_error(response: httpx.Response, cause: Exception) -> UnexpectedResponseError:
    return UnexpectedResponseError(
        f"server={response.url.netloc.decode()} answered status={response.status_code} with "
        f"content_type={response.headers.get('Content-Type')!r}, which is not the response of a gateway or "
        f"coordinator ({cause}); check the URL and any proxy in between",
        status=response.status_code,
    )


def is_refused_search(fields: Mapping[str, Any]) -> bool:
    """Return whether an error's `fields` show that refusals alone prevent the required coverage."""
    if "required_site_count" not in fields:
        return False
    refused_count = sum(each["reason"] == "refused" for each in fields["missing_sites"])
    return bool(fields["coverage"]["site_count"] - refused_count < fields["required_site_count"])
