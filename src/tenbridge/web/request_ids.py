"""Request ids, which join responses, log lines and the audit records of all sites."""

import os

from aiohttp import web

REQUEST_ID_HEADER = "X-Request-Id"

_REQUEST_ID_KEY = web.RequestKey("request_id", str)


def create_request_id() -> str:
    """Return 32 hexadecimal digits. The server chooses them, so a client cannot reuse another's id."""
    return os.urandom(16).hex()


def get_request_id(request: web.Request) -> str:
    request_id = request.get(_REQUEST_ID_KEY)
    if request_id is None:
        request_id = request[_REQUEST_ID_KEY] = create_request_id()
    return request_id


async def add_request_id_header(request: web.Request, response: web.StreamResponse) -> None:
    response.headers[REQUEST_ID_HEADER] = get_request_id(request)
