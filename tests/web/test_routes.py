import asyncio

import pytest
from aiohttp.test_utils import TestClient, TestServer
from msgspec import Struct

from tenbridge.errors import InvalidRequestError, OverloadedError
from tenbridge.security.tokens import TokenVerifier, create_token
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, create_application, get_token, read_body

MAX_BYTES = 32
TOKENS = {role: create_token(f"{role}-name", role) for role in ("analyst", "loader")}


class Item(Struct):
    count: int


async def echo_item(request):
    item = decode_json(await read_body(request, MAX_BYTES), Item)
    return create_json_response({"count": item.count, "caller": get_token(request).name})


async def raise_error(request):
    raise (
        OverloadedError("busy", queue_length=3)
        if request.match_info["kind"] == "busy"
        else KeyError("secret")
    )


def send_request(method, path, role=None, **options):
    routes = [
        Route("POST", "/items", echo_item, "Echo", ["loader"], request_type=Item, response_type=Item),
        Route("GET", "/errors/{kind:.+}", raise_error, "Fail", ()),
    ]
    headers = {"Authorization": f"Bearer {TOKENS[role][0]}"} if role else {}

    async def exchange_request():
        application = create_application(routes, TokenVerifier(entry for _, entry in TOKENS.values()), "test")
        async with TestClient(TestServer(application)) as client:
            response = await client.request(method, path, headers=headers, **options)
            return response, await response.json(content_type=None)

    return asyncio.run(exchange_request())


async def generate_chunks():
    for _ in range(MAX_BYTES + 1):
        yield b" "


def test_handler_gets_the_token_and_a_body_at_the_limit():
    _, body = send_request("POST", "/items", "loader", data=b'{"count": 2}'.ljust(MAX_BYTES))
    assert body == {"count": 2, "caller": "loader-name"}


@pytest.mark.parametrize(
    ("method", "path", "role", "data", "expected_status", "expected_code"),
    [
        ("POST", "/items", None, None, 401, "unauthenticated"),
        ("POST", "/items", "analyst", None, 403, "permission_denied"),
        ("GET", "/absent", None, None, 404, "not_found"),
        ("GET", "/items", None, None, 405, "method_not_allowed"),
        ("POST", "/items", "loader", bytes(MAX_BYTES + 1), 413, "request_too_large"),
        ("POST", "/items", "loader", generate_chunks(), 413, "request_too_large"),
        ("GET", "/errors/bug", None, None, 500, "internal_error"),
    ],
)
def test_failures_are_problem_details(method, path, role, data, expected_status, expected_code):
    response, problem = send_request(method, path, role, data=data)
    assert response.content_type == "application/problem+json"
    assert (response.status, problem["status"], problem["code"]) == (
        expected_status,
        expected_status,
        expected_code,
    )
    assert "secret" not in problem["detail"]


def test_retryable_problem_carries_its_fields_and_retry_after():
    response, problem = send_request("GET", "/errors/busy")
    assert (response.status, response.headers["Retry-After"], problem["queue_length"]) == (429, "1", 3)


def test_openapi_document_describes_parameters_bodies_and_security():
    _, document = send_request("GET", "/openapi.json")
    operation = document["paths"]["/items"]["post"]
    schema = operation["requestBody"]["content"]["application/json"]["schema"]
    assert (schema, operation["security"]) == ({"$ref": "#/components/schemas/Item"}, [{"bearer": []}])
    assert document["paths"]["/errors/{kind}"]["get"]["parameters"][0]["name"] == "kind"


@pytest.mark.parametrize(
    ("body", "expected_message"),
    [
        (b'{"count": "two"}', "count='two'"),
        (b"{}", "missing required field `count`"),
        (b'{"count": "two", ', "invalid JSON"),
        (b'{"count": "\xff"}', "invalid JSON"),
        (b'{"count": 1e999}', "out of range"),
        (b"", "invalid JSON"),
        (b"[" * 100_000, "nesting"),
    ],
    ids=range(7),
)
def test_decoding_errors_name_the_cause(body, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        decode_json(body, Item)
