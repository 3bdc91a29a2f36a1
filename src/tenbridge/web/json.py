"""JSON request and response bodies."""

from functools import cache
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from tenbridge.errors import InvalidRequestError
from tenbridge.validation import describe_validation_error

T = TypeVar("T")

JSON_MEDIA_TYPE = "application/json"
# Quoting the offending value needs a second, untyped decoding, which takes up to 30 times the body's memory.
MAX_QUOTED_BODY_BYTES = 128 * 1024
MAX_DETAIL_CHARACTERS = 500

_encode_json = msgspec.json.Encoder().encode


@cache
def _get_decoder(target_type: Any) -> msgspec.json.Decoder[Any]:
    return msgspec.json.Decoder(target_type)


def decode_json(body: bytes, target_type: type[T]) -> T:
    """Decode `body`, or raise InvalidRequestError naming the offending field and value."""
    try:
        try:
            value: T = _get_decoder(target_type).decode(body)  # type: ignore[arg-type]
        except msgspec.ValidationError as error:
            if len(body) > MAX_QUOTED_BODY_BYTES:
                raise InvalidRequestError(str(error)[:MAX_DETAIL_CHARACTERS]) from error
            raise InvalidRequestError(describe_validation_error(error, msgspec.json.decode(body))) from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidRequestError(f"invalid JSON: {error}") from error
    except RecursionError as error:
        raise InvalidRequestError("invalid JSON: the nesting depth exceeds the limit") from error
    return value


def decode_query(request: web.Request, target_type: type[T]) -> T:
    """Convert the query parameters, or raise InvalidRequestError naming the offending one."""
    parameters = dict(request.query)
    try:
        return msgspec.convert(parameters, target_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(describe_validation_error(error, parameters)) from error


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=_encode_json(value), status=status, content_type=JSON_MEDIA_TYPE)
