"""`POST /v1/search` and `POST /v1/search/batch`."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress

from aiohttp import web

from tenbridge.audit.origins import SearchAuditor
from tenbridge.config import Principal
from tenbridge.errors import LimitExceededError, OverloadedError, RequestTooLargeError, TenbridgeError
from tenbridge.executor import MAX_WAIT_FRACTION
from tenbridge.gateway.parsing import check_query
from tenbridge.gateway.search.bodies import SearchBodyBudget
from tenbridge.gateway.search.engine import SearchEngine
from tenbridge.gateway.search.metrics import SearchMetrics
from tenbridge.gateway.search.queries import get_timeout
from tenbridge.gateway.search.responses import ResponseBudget
from tenbridge.gateway.search.turns import create_wait_error
from tenbridge.limits import MAX_BATCH_BODY_BYTES, MAX_BATCH_K, MAX_JSON_VALUES
from tenbridge.protocol.api import (
    BatchSearchRequest,
    BatchSearchResponse,
    BatchSearchResult,
    SearchError,
    SearchRequest,
    SearchResponse,
)
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.web.authorization import (
    get_arrival_time,
    get_read_delay,
    measure_input_wait,
    set_authorization_deadline,
)
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.route import Refusal
from tenbridge.web.routes import Route, annotate_request, get_request_id, get_token, read_body

MAX_SEARCH_BODY_BYTES = 1024 * 1024
# It is a header, so that a gateway of release 0.2.0 behind the same address ignores it.
WAIT_PREFERENCE = "wait-for-sites"

_INPUT_WAIT_KEY = web.RequestKey("input_wait_s", float)


class SearchRoute:
    def __init__(self, engine: SearchEngine, metrics: SearchMetrics, auditor: SearchAuditor) -> None:
        self._auditor = auditor
        self._engine = engine
        self._body_budget = SearchBodyBudget()
        self._metrics = metrics

    def list_routes(self) -> list[Route]:
        roles = ("analyst",)
        return [
            Route(
                "POST",
                "/v1/search",
                self._search,
                "Search all sites",
                roles,
                SearchRequest,
                SearchResponse,
                decode_timeout=_decode_search_timeout,
                screen_request=self._screen_search,
            ),
            Route(
                "POST",
                "/v1/search/batch",
                self._search_batch,
                "Run several searches, each with its own result or error",
                roles,
                BatchSearchRequest,
                BatchSearchResponse,
                decode_timeout=_decode_batch_timeout,
            ),
        ]

    def _screen_search(self, token: Principal, request_id: str, body: bytes) -> Refusal | None:
        try:
            search = decode_json(body, SearchRequest, MAX_JSON_VALUES)
        except TenbridgeError:
            return None
        origin = self._auditor.create_origin(request_id, token.name, search.purpose)
        try:
            self._engine.check_capacity(search, origin.pseudonym)
        except OverloadedError as error:
            self._metrics.overload_errors.inc()
            return error.with_traceback(None), self._auditor.describe_query(origin, search.query, search)
        self._engine.turns.announce_request(origin.pseudonym)
        return None

    async def _search(self, request: web.Request) -> web.Response:
        arrival_time = get_arrival_time(request)
        try:
            with self._body_budget.open_reservation(get_token(request).name) as reserve_memory:
                search = _decode_search(await _read_search_body(request, reserve_memory))
                set_authorization_deadline(request, arrival_time + get_timeout(search))
                check_query(search.query)
                origin = self._create_origin(request, search)
                annotate_request(request, **self._auditor.describe_query(origin, search.query, search))
                await self._wait_for_turn(origin.pseudonym, [search])
                response = await self._create_response(request, search, origin, ResponseBudget())
        except TenbridgeError as error:
            self._metrics.errors.labels(error.code).inc()
            raise
        annotate_request(request, **_describe_response(response))
        return create_json_response(response)

    async def _search_batch(self, request: web.Request) -> web.Response:
        arrival_time = get_arrival_time(request)
        with self._body_budget.open_reservation(get_token(request).name) as reserve_memory:
            batch = decode_json(
                await _read_search_body(request, reserve_memory),
                BatchSearchRequest,
                MAX_JSON_VALUES,
            )
            return await self._run_searches(request, batch.searches, arrival_time)

    async def _run_searches(
        self, request: web.Request, searches: list[SearchRequest], arrival_time: float
    ) -> web.Response:
        if (total_k := sum(search.k for search in searches)) > MAX_BATCH_K:
            raise LimitExceededError(f"the searches' k add up to {total_k}, above the limit of {MAX_BATCH_K}")
        audit_entries: list[dict[str, object]] = [{} for _ in searches]
        annotate_request(request, searches=audit_entries)
        results, budget, wait_s = [BatchSearchResult()] * len(searches), ResponseBudget(), math.inf
        # Each search then gets its own refusal.
        with suppress(OverloadedError):
            user = self._auditor.get_pseudonym(get_token(request).name)
            wait_s = await self._wait_for_turn(user, searches)

        def record_error(index: int, error: TenbridgeError) -> None:
            self._metrics.errors.labels(error.code).inc()
            audit_entries[index]["code"] = error.code
            results[index] = BatchSearchResult(
                error=SearchError(error.code, error.detail, error.retryable, error.fields)
            )

        async def run_search(index: int, origin: QueryOrigin) -> None:
            try:
                response = await self._create_response(request, searches[index], origin, budget)
            except TenbridgeError as error:
                record_error(index, error)
            else:
                audit_entries[index].update(_describe_response(response))
                results[index] = BatchSearchResult(response)

        # A task costs more than the rest of a refusal, so only the admitted searches get one.
        runs = []
        for index, search in enumerate(searches):
            try:
                check_query(search.query)
                origin = self._create_origin(request, search)
                audit_entries[index].update(self._auditor.describe_query(origin, search.query, search))
                if wait_s > MAX_WAIT_FRACTION * get_timeout(search):
                    raise create_wait_error(MAX_WAIT_FRACTION * get_timeout(search))
                runs.append(run_search(index, origin))
            except TenbridgeError as error:
                record_error(index, error)
        await asyncio.gather(*runs)
        set_authorization_deadline(request, arrival_time + max(map(get_timeout, searches), default=0))
        return create_json_response(BatchSearchResponse(results))

    async def _wait_for_turn(self, user: bytes, searches: list[SearchRequest]) -> float:
        turns, timeout_s = self._engine.turns, MAX_WAIT_FRACTION * max(map(get_timeout, searches), default=0)
        turns.check_capacity(user, timeout_s)
        return await turns.wait_for_turn(user, len(searches), timeout_s)

    def _create_origin(self, request: web.Request, search: SearchRequest) -> QueryOrigin:
        return self._auditor.create_origin(get_request_id(request), get_token(request).name, search.purpose)

    async def _create_response(
        self, request: web.Request, search: SearchRequest, origin: QueryOrigin, budget: ResponseBudget
    ) -> SearchResponse:
        waits_for_sites = WAIT_PREFERENCE in request.headers.get("Prefer", "")
        response = await self._engine.search(
            search,
            origin,
            get_arrival_time(request),
            budget,
            waits_for_sites,
            get_read_delay(request),
            request[_INPUT_WAIT_KEY],
        )
        self._metrics.latency.observe(response.took_ms / 1000)
        self._metrics.coverage.observe(response.coverage.fraction)
        return response


async def _read_search_body(request: web.Request, reserve_memory: Callable[[int], Awaitable[None]]) -> bytes:
    body = await read_body(request, MAX_BATCH_BODY_BYTES, reserve_memory)
    request[_INPUT_WAIT_KEY] = measure_input_wait(request)
    return body


def _decode_search(body: bytes) -> SearchRequest:
    search = decode_json(body, SearchRequest, MAX_JSON_VALUES)
    if len(body) - len(search.cursor or "") > MAX_SEARCH_BODY_BYTES:
        raise RequestTooLargeError(
            f"request body exceeds the limit of {MAX_SEARCH_BODY_BYTES} bytes besides its cursor"
        )
    return search


def _decode_search_timeout(body: bytes) -> float:
    return get_timeout(decode_json(body, SearchRequest, MAX_JSON_VALUES))


def _decode_batch_timeout(body: bytes) -> float:
    return max(map(get_timeout, decode_json(body, BatchSearchRequest, MAX_JSON_VALUES).searches), default=0)


def _describe_response(response: SearchResponse) -> dict[str, object]:
    hits = response.hits + response.identifier_hits if response.identifier_hits else response.hits
    own_ids = [hit.id for hit in hits if hit.text is not None]
    return {"model_version": response.model_version, "hit_count": len(hits), "own_ids": own_ids}
