"""The routes that look up many ids of the own site at once."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping

import msgspec
from aiohttp import web

from tenbridge.errors import InvalidRequestError
from tenbridge.gateway.routes.id_lists import parse_id_list
from tenbridge.gateway.writes.bodies import WriteAdmission
from tenbridge.limits import MAX_JSON_VALUES, MAX_LOOKUP_BODY_BYTES
from tenbridge.protocol.api import (
    CaseDocumentsRequest,
    CaseDocumentsResponse,
    ChunkIdsResponse,
    DocumentReadResponse,
    IdListRequest,
    PaddedIdsResponse,
)
from tenbridge.protocol.document_limits import check_case_id
from tenbridge.protocol.documents import (
    FIND_CHUNK_IDS,
    FIND_PADDED_IDS,
    LIST_CASE_DOCUMENTS,
    READ_DOCUMENTS,
    CaseListReply,
    CaseListRequest,
    LookupRequest,
    compute_shard,
)
from tenbridge.protocol.method import Method, ReplyT
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, annotate_request

LOOKUP_TIMEOUT_S = 30.0
# Bounds the memory of the replies.
MAX_CONCURRENT_LOOKUPS = 8


class LookupRoutes:
    def __init__(self, site: SiteClient, admission: WriteAdmission) -> None:
        self._site = site
        self._admission = admission
        self._lookup_slots = asyncio.Semaphore(MAX_CONCURRENT_LOOKUPS)

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                "/v1/chunk-ids",
                self._find_chunk_ids,
                "List the stored ids that may be chunks of these",
                ("loader",),
                IdListRequest,
                ChunkIdsResponse,
                is_read_only=True,
            ),
            Route(
                "POST",
                "/v1/padded-ids",
                self._find_padded_ids,
                "List the stored ids that are these with padding",
                ("loader",),
                IdListRequest,
                PaddedIdsResponse,
                is_read_only=True,
            ),
            Route(
                "POST",
                "/v1/document-reads",
                self._read_documents,
                "Read documents of this site",
                ("loader",),
                IdListRequest,
                DocumentReadResponse,
                is_read_only=True,
            ),
            Route(
                "POST",
                "/v1/case-documents",
                self._list_case_documents,
                "List the documents of these cases",
                ("loader",),
                CaseDocumentsRequest,
                CaseDocumentsResponse,
                is_read_only=True,
            ),
        ]

    async def _find_chunk_ids(self, request: web.Request) -> web.Response:
        return create_json_response(ChunkIdsResponse(await self._find_ids(request, FIND_CHUNK_IDS)))

    async def _find_padded_ids(self, request: web.Request) -> web.Response:
        return create_json_response(PaddedIdsResponse(await self._find_ids(request, FIND_PADDED_IDS)))

    async def _find_ids(self, request: web.Request, method: Method[LookupRequest, list[str]]) -> list[str]:
        """The chunks and the spellings of an id are spread over all shards."""
        ids = await self._read_ids(request)
        annotate_request(request, id_count=len(ids))
        replies = await self._call_shards(method, dict.fromkeys(range(self._site.entry.shard_count), ids))
        return [each for reply in replies for each in reply]

    async def _read_documents(self, request: web.Request) -> web.Response:
        ids_by_shard = defaultdict(list)
        for document_id in await self._read_ids(request):
            ids_by_shard[compute_shard(document_id, self._site.entry.shard_count)].append(document_id)
        replies = await self._call_shards(READ_DOCUMENTS, ids_by_shard)
        documents = [
            msgspec.structs.asdict(document)
            | {"metadata": msgspec.Raw(document.metadata), "revision": revision}
            for reply in replies
            for document, revision in zip(reply.documents, reply.revisions, strict=True)
        ]
        annotate_request(request, ids=[document["id"] for document in documents])
        unread_ids = [document_id for reply in replies for document_id in reply.unread_ids]
        return create_json_response({"documents": documents, "unread_ids": unread_ids})

    async def _list_case_documents(self, request: web.Request) -> web.Response:
        """The cursor holds the next row of each shard, or None for a shard that has no more."""
        async with self._admission.read_request(request, request.path, MAX_LOOKUP_BODY_BYTES) as admitted:
            query = decode_json(admitted.body, CaseDocumentsRequest, MAX_JSON_VALUES)
        for index, case_id in enumerate(query.case_ids):
            check_case_id(case_id, f"case_ids[{index}]")
        annotate_request(request, id_count=len(query.case_ids))
        shard_count = self._site.entry.shard_count
        if query.cursor is not None and len(query.cursor) != shard_count:
            raise InvalidRequestError(f"cursor has {len(query.cursor)} values; expected {shard_count}")

        async def list_page(shard: int) -> CaseListReply:
            if (start_row := query.cursor[shard] if query.cursor else 0) is None or not query.case_ids:
                return CaseListReply([], None)
            page_request = CaseListRequest(
                shard, query.case_ids, query.private_only, start_row, query.ignore_padding
            )
            return await self._site.call_leader(shard, LIST_CASE_DOCUMENTS, page_request, LOOKUP_TIMEOUT_S)

        async with self._lookup_slots:
            replies = await asyncio.gather(*map(list_page, range(shard_count)))
        documents = [document for reply in replies for document in reply.documents]
        cursor = [reply.next_row for reply in replies]
        return create_json_response(CaseDocumentsResponse(documents, cursor if any(cursor) else None))

    async def _read_ids(self, request: web.Request) -> list[str]:
        async with self._admission.read_request(request, request.path) as admitted:
            return await parse_id_list(admitted.body)

    async def _call_shards(
        self, method: Method[LookupRequest, ReplyT], ids_by_shard: Mapping[int, list[str]]
    ) -> list[ReplyT]:
        """Ask the leaders, so that only they build a chunk index."""
        calls = (
            self._site.call_leader(shard, method, LookupRequest(shard, ids), LOOKUP_TIMEOUT_S)
            for shard, ids in ids_by_shard.items()
        )
        async with self._lookup_slots:
            return await asyncio.gather(*calls)
