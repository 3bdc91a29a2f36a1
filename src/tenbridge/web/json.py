"""JSON request and response bodies."""

from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from tenbridge.errors import InvalidRequestError, LimitExceededError
from tenbridge.validation import describe_validation_error

T = TypeVar("T")

JSON_MEDIA_TYPE = "application/json"
# Quoting the offending value needs a second, untyped decoding, which takes up to 30 times the body's memory.
MAX_QUOTED_BODY_BYTES = 128 * 1024
MAX_DETAIL_CHARACTERS = 500

_encode_json = msgspec.json.Encoder().encode


@cache
def _get_decoder(target_type: Any, float_hook: Callable[[str], Any] | None) -> msgspec.json.Decoder[Any]:
    return msgspec.json.Decoder(target_type, float_hook=float_hook)


def decode_json(
    body: bytes,
    target_type: type[T],
    max_value_count: int | None = None,
    *,
    float_hook: Callable[[str], Any] | None = None,
) -> T:
    """Decode `body`, or raise InvalidRequestError naming the offending field and value.

    Decoding costs time and memory per value, so `max_value_count` is checked first.
    `float_hook` converts the untyped literals that have a fraction or an exponent, or raises ValueError.
    """
    if max_value_count is not None and len(body) > max_value_count:
        _check_value_count(body, max_value_count)
    try:
        try:
            value: T = _get_decoder(target_type, float_hook).decode(body)  # type: ignore[arg-type]
        except msgspec.ValidationError as error:
            if len(body) > MAX_QUOTED_BODY_BYTES:
                raise InvalidRequestError(str(error)[:MAX_DETAIL_CHARACTERS]) from error
            raise InvalidRequestError(describe_validation_error(error, msgspec.json.decode(body))) from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidRequestError(f"invalid JSON: {error}") from error
    except RecursionError as error:
        raise InvalidRequestError("invalid JSON: the nesting depth exceeds the limit") from error
    return value


def _check_value_count(body: bytes, max_value_count: int) -> None:
    """Each member of an array or object follows a comma or an opening bracket that is outside all strings."""
    # Counting inside the strings too gives an upper bound, at a fraction of the cost.
    if sum(map(body.count, b",[{")) <= max_value_count:
        return
    # A member has at most four quotes. A body with more has too many members before the unsplit remainder.
    parts = body.replace(b"\\\\", b"").replace(b'\\"', b"").split(b'"', 4 * (max_value_count + 1))
    structure = b"".join(parts[::2])
    if sum(map(structure.count, b",[{")) > max_value_count:
        raise LimitExceededError(f"request body exceeds the limit of {max_value_count} JSON values")


def decode_query(request: web.Request, target_type: type[T]) -> T:
    """Convert the query parameters, or raise InvalidRequestError naming the offending one."""
    parameters = dict(request.query)
    try:
        return msgspec.convert(parameters, target_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(describe_validation_error(error, parameters)) from error


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=_encode_json(value), status=status, content_type=JSON_MEDIA_TYPE)
