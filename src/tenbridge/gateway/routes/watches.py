"""The routes by which an analyst keeps watches and reads their events."""

import asyncio
import reprlib
from functools import partial

import msgspec
from aiohttp import web
from msgspec.structs import replace

from tenbridge.audit.origins import SearchAuditor
from tenbridge.clock import read_clock
from tenbridge.errors import InvalidRequestError, NotFoundError, PermissionDeniedError
from tenbridge.gateway.search.engine import SearchEngine
from tenbridge.gateway.search.responses import ResponseBudget
from tenbridge.gateway.watches.notices import list_notices, reject_wildcards
from tenbridge.gateway.watches.queries import encode_query
from tenbridge.gateway.watches.status import describe_watches
from tenbridge.gateway.writes.bodies import WriteAdmission
from tenbridge.gateway.writes.calls import commit_request
from tenbridge.limits import MAX_ID_BYTES, MAX_QUERY_BYTES
from tenbridge.protocol import watches as methods
from tenbridge.protocol.document_limits import check_size
from tenbridge.protocol.watch_api import (
    EventQuery,
    NewWatch,
    Watch,
    WatchDeletion,
    WatchEvent,
    WatchEventPage,
    WatchList,
    WatchListQuery,
)
from tenbridge.protocol.watches import (
    EventPageQuery,
    StoredWatch,
    WatchDeletionRequest,
    WatchPage,
    WatchPageQuery,
)
from tenbridge.terms.filters import list_conditions, read_site_filter
from tenbridge.transport.network import Network
from tenbridge.web.json import create_json_response, decode_json, decode_query
from tenbridge.web.routes import Route, annotate_request, get_request_id, get_token

CALL_TIMEOUT_S = 10.0
MAX_BODY_BYTES = 64 * 1024


class WatchRoutes:
    def __init__(self, network: Network, engine: SearchEngine, auditor: SearchAuditor) -> None:
        self._engine = engine
        self._network = network
        self._site = network.get_site(network.identity.site)
        self._auditor = auditor
        self._admission = WriteAdmission()

    def list_routes(self) -> list[Route]:
        route = partial(Route, roles=("analyst",))
        write_route = partial(route, accepts_idempotency_key=True)
        return [
            write_route(
                "POST",
                "/v1/watches",
                self._create_watch,
                "Get an event for each document that starts to match a search",
                request_type=NewWatch,
                response_type=Watch,
                status=201,
            ),
            route(
                "GET",
                "/v1/watches",
                self._list_watches,
                "List your watches, or as admin those of a user",
                roles=("analyst", "admin"),
                query_type=WatchListQuery,
                response_type=WatchList,
            ),
            write_route(
                "DELETE",
                "/v1/watches/{watch_id}",
                self._delete_watch,
                "Delete your watch, or as admin any user's",
                roles=("analyst", "admin"),
                response_type=WatchDeletion,
            ),
            route(
                "GET",
                "/v1/watch-events",
                self._list_events,
                "List the events of your watches",
                query_type=EventQuery,
                response_type=WatchEventPage,
            ),
        ]

    async def _create_watch(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path, MAX_BODY_BYTES) as write:
            search = decode_json(write.body, NewWatch).search
        check_size("search.query", search.query, MAX_QUERY_BYTES)
        reject_wildcards(search)
        owner, sites = get_token(request).name, read_site_filter(search)
        if unknown_sites := sorted((sites or frozenset()) - set(self._list_sites())):
            raise InvalidRequestError(
                f"filter.site names {reprlib.repr(unknown_sites)}, which are no members"
            )
        watch = StoredWatch(
            watch_id=write.derive_watch_id(),
            owner=owner,
            # The search is listed as it was sent, also with fields that have their default.
            search=bytes(decode_json(write.body, dict[str, msgspec.Raw])["search"]),
            origin=self._auditor.create_origin(get_request_id(request), owner, search.purpose),
            sites=sites,
            filter_fields=frozenset(name for name, _ in list_conditions(search)),
        )
        annotate_request(
            request,
            watch_id=watch.watch_id,
            **self._auditor.describe_query(watch.origin, search.query, search),
        )
        watch = replace(watch, query_bytes=len(await asyncio.to_thread(encode_query, watch)))
        page = await commit_request(self._site, 0, methods.ADD_WATCH, watch, CALL_TIMEOUT_S)
        notices = await list_notices(
            search, lambda each: self._engine.search(each, watch.origin, read_clock(), ResponseBudget())
        )
        (created,) = describe_watches(page, self._list_sites())
        return create_json_response(replace(created, notices=notices), status=201)

    async def _list_watches(self, request: web.Request) -> web.Response:
        owner = decode_query(request, WatchListQuery).user or get_token(request).name
        if owner != get_token(request).name:
            annotate_request(request, owner=owner)
            if not _is_admin(request):
                raise PermissionDeniedError("only an admin may list the watches of another user")
        watches: list[msgspec.Raw] = []
        start_number: int | None = 0
        while start_number is not None:
            query = WatchPageQuery(owner, start_number)
            page = await self._site.call_leader(0, methods.LIST_WATCHES, query, CALL_TIMEOUT_S)
            watches += await asyncio.to_thread(_encode_watches, page, self._list_sites())
            start_number = page.next_number
        return create_json_response({"watches": watches})

    async def _delete_watch(self, request: web.Request) -> web.Response:
        watch_id = request.match_info["watch_id"][:MAX_ID_BYTES].encode(errors="replace").decode()
        async with self._admission.read_request(request, "/v1/watches", MAX_BODY_BYTES) as write:
            deletion = WatchDeletionRequest(watch_id, get_token(request).name, write.digest)
        commit_deletion = partial(commit_request, self._site, 0, methods.DELETE_WATCH)
        try:
            await commit_deletion(deletion, CALL_TIMEOUT_S)
        except NotFoundError:
            if not _is_admin(request):
                raise
            await commit_deletion(replace(deletion, owner=""), CALL_TIMEOUT_S)
        return create_json_response(WatchDeletion(watch_id))

    async def _list_events(self, request: web.Request) -> web.Response:
        query = decode_query(request, EventQuery)
        sequence = int(query.cursor or 0)
        page_query = EventPageQuery(get_token(request).name, sequence, query.limit + 1)
        found = await self._site.call_leader(0, methods.LIST_WATCH_EVENTS, page_query, CALL_TIMEOUT_S)
        page = found[: query.limit]
        events = [
            WatchEvent(each.event_id, each.watch_id, each.site, each.id, each.detected_at) for _, each in page
        ]
        annotate_request(request, event_count=len(events))
        next_cursor = str(page[-1][0] if page else sequence)
        return create_json_response(WatchEventPage(events, next_cursor, len(found) > query.limit))

    def _list_sites(self) -> list[str]:
        return [site.name for site in self._network.consortium.sites]


def _is_admin(request: web.Request) -> bool:
    return "admin" in get_token(request).list_roles()


def _encode_watches(page: WatchPage, sites: list[str]) -> list[msgspec.Raw]:
    return [msgspec.Raw(msgspec.json.encode(watch)) for watch in describe_watches(page, sites)]
