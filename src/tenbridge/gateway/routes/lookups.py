"""The routes that look up many ids of the own site at once."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping

import msgspec
from aiohttp import web

from tenbridge.gateway.routes.id_lists import parse_id_list
from tenbridge.gateway.writes.bodies import WriteAdmission
from tenbridge.protocol.api import ChunkIdsResponse, DocumentReadResponse, IdListRequest
from tenbridge.protocol.documents import FIND_CHUNK_IDS, READ_DOCUMENTS, LookupRequest, compute_shard
from tenbridge.protocol.method import Method, ReplyT
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response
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
            ),
            Route(
                "POST",
                "/v1/document-reads",
                self._read_documents,
                "Read documents of this site",
                ("loader",),
                IdListRequest,
                DocumentReadResponse,
            ),
        ]

    async def _find_chunk_ids(self, request: web.Request) -> web.Response:
        """The chunks of a row are spread over all shards."""
        ids = await self._read_ids(request)
        annotate_request(request, id_count=len(ids))
        replies = await self._call_shards(
            FIND_CHUNK_IDS, dict.fromkeys(range(self._site.entry.shard_count), ids)
        )
        return create_json_response(ChunkIdsResponse([each for reply in replies for each in reply]))

    async def _read_documents(self, request: web.Request) -> web.Response:
        ids_by_shard = defaultdict(list)
        for document_id in await self._read_ids(request):
            ids_by_shard[compute_shard(document_id, self._site.entry.shard_count)].append(document_id)
        replies = await self._call_shards(READ_DOCUMENTS, ids_by_shard)
        documents = [
            msgspec.structs.asdict(document) | {"metadata": msgspec.Raw(document.metadata)}
            for reply in replies
            for document in reply.documents
        ]
        annotate_request(request, ids=[document["id"] for document in documents])
        unread_ids = [document_id for reply in replies for document_id in reply.unread_ids]
        return create_json_response({"documents": documents, "unread_ids": unread_ids})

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
