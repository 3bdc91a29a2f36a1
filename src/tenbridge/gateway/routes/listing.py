"""The route that lists the own site's records. A cursor is a shard, its loss generation and a row."""

import re
import reprlib
from functools import partial

from aiohttp import web

from tenbridge.errors import ConflictError, InvalidRequestError
from tenbridge.gateway.routes.lookups import LOOKUP_TIMEOUT_S
from tenbridge.protocol.listing import (
    LIST_RECORDS,
    DocumentListQuery,
    DocumentPage,
    ListedDocument,
    ShardListRequest,
)
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response, decode_query
from tenbridge.web.routes import Route, annotate_request

_CURSOR = re.compile(r"([0-9]{1,3})-([0-9]{1,18})-([0-9]{1,10})")


def create_listing_route(site: SiteClient) -> Route:
    return Route(
        "GET",
        "/v1/documents",
        partial(_list_documents, site),
        "List the records of this site",
        ("loader",),
        response_type=DocumentPage,
        query_type=DocumentListQuery,
    )


async def _list_documents(site: SiteClient, request: web.Request) -> web.Response:
    page = await _read_page(site, decode_query(request, DocumentListQuery))
    annotate_request(request, id_count=len(page.documents))
    return create_json_response(page)


async def _read_page(site: SiteClient, query: DocumentListQuery) -> DocumentPage:
    first_shard, generation, start_row = 0, None, 0
    if query.cursor:
        if (match := _CURSOR.fullmatch(query.cursor)) is None or int(match[1]) >= site.entry.shard_count:
            raise InvalidRequestError(f"cursor={reprlib.repr(query.cursor)} is no next_cursor of this site")
        first_shard, generation, start_row = map(int, match.groups())
    documents: list[ListedDocument] = []
    for shard in range(first_shard, site.entry.shard_count):
        shard_request = ShardListRequest(shard, start_row, query.limit - len(documents), query.private_only)
        reply = await site.call_leader(shard, LIST_RECORDS, shard_request, LOOKUP_TIMEOUT_S)
        if generation not in (None, reply.loss_generation):
            raise ConflictError(
                f"shard={shard} has lost data since the previous page; list again without a cursor"
            )
        # A node of release 0.2.0 ignores `private_only`.
        documents += [each for each in reply.documents if each.private or not query.private_only]
        if reply.next_row is not None:
            return DocumentPage(documents, f"{shard}-{reply.loss_generation}-{reply.next_row}")
        generation, start_row = None, 0
    return DocumentPage(documents, None)
