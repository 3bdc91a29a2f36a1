"""Builds an application from routes: authorization, `/livez`, `/metrics` and `/openapi.json`."""

from collections.abc import Sequence
from functools import cache

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from tenbridge.config import Principal
from tenbridge.errors import PermissionDeniedError, RequestTooLargeError
from tenbridge.limits import MAX_BODY_BYTES
from tenbridge.security.tokens import TokenVerifier
from tenbridge.web.json import create_json_response
from tenbridge.web.openapi import create_openapi_document
from tenbridge.web.problems import problem_middleware
from tenbridge.web.request_ids import get_request_id
from tenbridge.web.route import Route

__all__ = ["Route", "create_application", "create_metrics_route", "get_request_id", "get_token", "read_body"]

_TOKEN_KEY = web.RequestKey("token", Principal)


def get_token(request: web.Request) -> Principal:
    """Return the caller's token, on a route that has roles."""
    return request[_TOKEN_KEY]


async def read_body(request: web.Request, max_bytes: int = MAX_BODY_BYTES) -> bytes:
    """Read the body. `max_bytes` is inclusive; a larger Content-Length is refused before anything is read."""
    chunks: list[bytes] = []
    declared_bytes = request.content_length or 0
    received_bytes = 0
    while max(declared_bytes, received_bytes) <= max_bytes:
        chunk = await request.content.readany()
        if not chunk:
            return b"".join(chunks)
        chunks.append(chunk)
        received_bytes += len(chunk)
    raise RequestTooLargeError(f"request body exceeds the limit of {max_bytes} bytes")


def create_metrics_route(registry: CollectorRegistry) -> Route:
    async def get_metrics(request: web.Request) -> web.Response:
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    return Route("GET", "/metrics", get_metrics, "Prometheus metrics", (), response_media_type="text/plain")


def create_application(routes: Sequence[Route], token_verifier: TokenVerifier, title: str) -> web.Application:
    @cache
    def describe_routes() -> object:
        return create_openapi_document(all_routes, title)

    async def get_liveness(request: web.Request) -> web.Response:
        return create_json_response({"live": True})

    async def get_openapi_document(request: web.Request) -> web.Response:
        return create_json_response(describe_routes())

    all_routes = [
        *routes,
        Route("GET", "/livez", get_liveness, "Succeeds while the process runs", ()),
        Route("GET", "/openapi.json", get_openapi_document, "This document", ()),
    ]
    application = web.Application(middlewares=[problem_middleware], client_max_size=MAX_BODY_BYTES)
    for route in all_routes:
        handler = _require_role(route, token_verifier) if route.roles else route.handler
        application.router.add_route(route.method, route.path, handler)
    return application


def _require_role(route: Route, token_verifier: TokenVerifier) -> Handler:
    async def handle_request(request: web.Request) -> web.StreamResponse:
        token = token_verifier.authenticate(request.headers.get("Authorization"))
        if token.role not in route.roles:
            raise PermissionDeniedError(
                f"role={token.role!r} may not call {route.method} {route.path}; "
                f"allowed roles: {', '.join(sorted(route.roles))}"
            )
        request[_TOKEN_KEY] = token
        return await route.handler(request)

    return handle_request
