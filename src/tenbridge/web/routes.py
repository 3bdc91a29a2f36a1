"""Builds an application from routes: authorization, `/livez`, `/metrics` and `/openapi.json`."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import cache, partial
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from tenbridge.audit.log import DEFERRABLE_TIMEOUT_S, WRITE_TIMEOUT_S, AuditRecorder
from tenbridge.clock import read_clock
from tenbridge.config import Principal
from tenbridge.errors import InvalidRequestError, OverloadedError, PermissionDeniedError, TenbridgeError
from tenbridge.security.tokens import Authenticator, MissingRoleError, parse_authorization
from tenbridge.web.authorization import (
    PrefetchBody,
    confirm_authorization,
    get_deadline,
    start_authorization,
)
from tenbridge.web.bodies import defer_continue, read_body
from tenbridge.web.json import create_json_response
from tenbridge.web.openapi import create_openapi_document
from tenbridge.web.prefetch import PrefetchBudget
from tenbridge.web.problems import problem_middleware
from tenbridge.web.record_waits import REFUSAL_TIMEOUT_S, RecordWaits
from tenbridge.web.request_ids import add_request_id_header, get_request_id
from tenbridge.web.route import READ_ONLY_PATHS_KEY, Route
from tenbridge.web.screening import SCREEN_KEY, RequestScreen

__all__ = [
    "Route",
    "annotate_request",
    "create_application",
    "create_metrics_route",
    "get_request_id",
    "get_token",
    "read_body",
]

# How long a write, or an error without a timeout, waits for a record. A client then tries another gateway.
RECORD_TIMEOUT_S = 3.0
# The part of a search's timeout that is reserved for sending its response.
RESPONSE_MARGIN_S = 0.01

_WAITS_KEY = web.RequestKey("record_waits", RecordWaits)
_HAS_ATTEMPT_RECORD_KEY = web.RequestKey("has_attempt_record", bool)
_TOKEN_KEY = web.RequestKey("token", Principal)
_AUDIT_FIELDS_KEY: web.RequestKey[dict[str, Any]] = web.RequestKey("audit_fields", dict)


def annotate_request(request: web.Request, **fields: Any) -> None:
    """Add `fields` to the request's audit record, on a route that has roles."""
    request[_AUDIT_FIELDS_KEY].update(fields)


async def record_write_attempt(request: web.Request) -> None:
    """Record the request's fields so far. A write can commit although its gateway crashes meanwhile."""
    if (waits := request.get(_WAITS_KEY)) is None:
        return
    fields = request[_AUDIT_FIELDS_KEY] | _describe_path(request) | {"address": request.remote}
    del fields["status"]
    waits.audit.record_event("write_attempt", get_token(request), get_request_id(request), **fields)
    await waits.require_records(read_clock() + RECORD_TIMEOUT_S)
    request[_HAS_ATTEMPT_RECORD_KEY] = True
    await confirm_authorization(request)


def get_token(request: web.Request) -> Principal:
    """Return the caller's token, on a route that has roles."""
    return request[_TOKEN_KEY]


def create_metrics_route(registry: CollectorRegistry) -> Route:
    async def get_metrics(request: web.Request) -> web.Response:
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    return Route("GET", "/metrics", get_metrics, "Prometheus metrics", (), response_media_type="text/plain")


def create_application(
    routes: Sequence[Route], authenticator: Authenticator, title: str, audit: AuditRecorder | None = None
) -> web.Application:
    @cache
    def describe_routes() -> object:
        return create_openapi_document(all_routes, title)

    async def get_liveness(request: web.Request) -> web.Response:
        return create_json_response({"live": True})

    async def get_openapi_document(request: web.Request) -> web.Response:
        return create_json_response(await asyncio.to_thread(describe_routes))

    all_routes = [
        *routes,
        Route("GET", "/livez", get_liveness, "Succeeds while the process runs", ()),
        Route("GET", "/openapi.json", get_openapi_document, "This document", ()),
    ]
    application = web.Application(middlewares=[problem_middleware])
    application.on_response_prepare.append(add_request_id_header)
    head_routes = [replace(route, method="HEAD") for route in all_routes if route.method == "GET"]
    write_paths = {route.path for route in routes if not _is_read_only(route)}
    application[READ_ONLY_PATHS_KEY] = frozenset({route.path for route in routes} - write_paths)
    budget = PrefetchBudget()
    waits = None if audit is None else RecordWaits(audit)
    for route in all_routes + head_routes:
        screen = None
        if route.screen_request is not None and waits is not None:
            screen = application[SCREEN_KEY] = RequestScreen(route, waits, authenticator)
        handler = _require_role(route, authenticator, audit, budget, screen) if route.roles else route.handler
        if route.roles and waits is not None:
            handler = _add_record_wait(handler, route, waits)
        application.router.add_route(route.method, route.path, handler, expect_handler=defer_continue)
    return application


def _require_role(
    route: Route,
    authenticator: Authenticator,
    audit: AuditRecorder | None,
    budget: PrefetchBudget,
    screen: RequestScreen | None,
) -> Handler:
    """A request that the audit log admits leaves one record, also when it fails or its client disconnects."""
    route_name = f"{route.method} {route.template}"
    is_read_only = _is_read_only(route)

    async def handle_request(request: web.Request) -> web.StreamResponse:
        with budget.open_prefetch(request) as prefetch_body:
            return await run_handler(request, prefetch_body)

    async def run_handler(request: web.Request, prefetch_body: PrefetchBody) -> web.StreamResponse:
        token, is_admitted, is_authorized = None, False, False
        refused_user: str | None = None
        fields = request[_AUDIT_FIELDS_KEY] = {"route": route_name, "status": None}
        try:
            if audit is not None:
                audit.admit_request(route.is_audit_deferrable)
            is_admitted = True
            secret = parse_authorization(request.headers.get("Authorization"))
            authorize = partial(authenticator.authenticate, secret, route.roles)
            token = request[_TOKEN_KEY] = await start_authorization(
                request, authorize, route.decode_timeout, prefetch_body
            )
            if token.role not in route.roles:
                raise PermissionDeniedError(
                    f"role={token.role!r} may not call {route_name}; "
                    f"allowed roles: {', '.join(sorted(route.roles))}"
                )
            is_authorized = True
            if route.query_type is None and request.query_string:
                raise InvalidRequestError(f"{route_name} takes no query parameters; a '?' in an id is %3F")
            if not (is_read_only or route.is_audit_deferrable):
                await record_write_attempt(request)
            response = await route.handler(request)
            if is_read_only:
                await confirm_authorization(request)
            fields["status"] = response.status
            return response
        except TenbridgeError as error:
            fields.update(status=error.http_status, code=error.code)
            if isinstance(error, MissingRoleError):
                refused_user = error.fields["user"]
            if not is_authorized and route.count_refusal is not None:
                route.count_refusal(error)
            raise
        finally:
            if screen is not None and token is not None and is_authorized:
                screen.record_request(request, token, fields.get("code") == OverloadedError.code)
            if audit is not None and is_admitted:
                if token is not None:
                    fields.update(_describe_path(request))
                audit.record_event(
                    "request",
                    token or refused_user,
                    get_request_id(request),
                    address=request.remote,
                    **fields,
                )

    return handle_request


def _is_read_only(route: Route) -> bool:
    return route.is_read_only or route.method in ("GET", "HEAD")


def _describe_path(request: web.Request) -> dict[str, str]:
    return {"path": request.rel_url.raw_path.encode(errors="replace").decode()} if request.match_info else {}


def _add_record_wait(handler: Handler, route: Route, waits: RecordWaits) -> Handler:
    """Only a retryable error, or a response of a deferrable route, is sent without a durable record."""

    async def wait_for_record(request: web.Request, start_time: float, timeout_s: float) -> None:
        now = read_clock()
        if route.is_audit_deferrable:
            await waits.wait_for_records(max(start_time + DEFERRABLE_TIMEOUT_S, now + REFUSAL_TIMEOUT_S))
        elif _HAS_ATTEMPT_RECORD_KEY in request:
            # An error would not undo the write.
            await waits.wait_for_records(now + RECORD_TIMEOUT_S)
        elif (deadline := get_deadline(request)) is None:
            await waits.require_records(now + timeout_s)
        else:
            await waits.require_records(min(deadline - RESPONSE_MARGIN_S, now + timeout_s))

    async def wait_after_refusal(request: web.Request) -> None:
        deadline = read_clock() + REFUSAL_TIMEOUT_S
        if route.decode_timeout is not None:
            # A timeout that has not been decoded counts as 0.
            deadline = min(deadline, (get_deadline(request) or 0.0) - REFUSAL_TIMEOUT_S / 2)
        await waits.wait_for_records(deadline)

    async def handle_request(request: web.Request) -> web.StreamResponse:
        request[_WAITS_KEY], start_time = waits, read_clock()
        try:
            response = await handler(request)
        except TenbridgeError as error:
            if error.retryable:
                await wait_after_refusal(request)
            else:
                with _record_withholding(request, waits.audit):
                    await wait_for_record(request, start_time, RECORD_TIMEOUT_S)
            raise
        with _record_withholding(request, waits.audit):
            await wait_for_record(request, start_time, WRITE_TIMEOUT_S)
            if _is_read_only(route) and not route.is_audit_deferrable:
                await confirm_authorization(request)
        return response

    return handle_request


@contextmanager
def _record_withholding(request: web.Request, audit: AuditRecorder) -> Iterator[None]:
    """The first record cannot be withdrawn, since its write may still succeed."""
    try:
        yield
    except TenbridgeError:
        audit.record_event("response_withheld", request.get(_TOKEN_KEY), get_request_id(request))
        raise
