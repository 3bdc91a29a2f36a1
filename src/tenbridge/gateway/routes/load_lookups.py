"""The routes of `protocol.load_lookups`."""

import asyncio
import hashlib

from aiohttp import web

from tenbridge.errors import InvalidRequestError
from tenbridge.limits import MAX_JSON_VALUES, MAX_LOOKUP_BODY_BYTES
from tenbridge.protocol.load_lookups import (
    COUNT_PRIVATE_DOCUMENTS,
    LIST_FILE_DOCUMENTS,
    FileDocumentsRequest,
    FileDocumentsResponse,
    FileIdsRequest,
    FileIdsResponse,
    FileListReply,
    FileListRequest,
    PrivateCountResponse,
)
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import READ_POLICY
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, annotate_request, read_body

LOOKUP_TIMEOUT_S = 30.0
FILE_ID_BYTES = 16


class LoadLookupRoutes:
    def __init__(self, site: SiteClient, pseudonym_key: str) -> None:
        self._site = site
        self._key = hashlib.sha256(pseudonym_key.encode()).digest()

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                "/v1/file-ids",
                self._derive_file_ids,
                "Derive opaque ids for text files",
                ("loader",),
                FileIdsRequest,
                FileIdsResponse,
                is_read_only=True,
            ),
            Route(
                "POST",
                "/v1/file-documents",
                self._list_file_documents,
                "List the documents of the text files with these paths",
                ("loader",),
                FileDocumentsRequest,
                FileDocumentsResponse,
                is_read_only=True,
            ),
            Route(
                "GET",
                "/v1/private-count",
                self._count_private_documents,
                "Count the private documents of this site",
                ("loader",),
                None,
                PrivateCountResponse,
                is_read_only=True,
            ),
        ]

    async def _derive_file_ids(self, request: web.Request) -> web.Response:
        sources = decode_json(
            await read_body(request, MAX_LOOKUP_BODY_BYTES), FileIdsRequest, MAX_JSON_VALUES
        ).sources
        annotate_request(request, id_count=len(sources))
        digests = (
            hashlib.blake2b(source.encode(), digest_size=FILE_ID_BYTES, key=self._key, person=b"file")
            for source in sources
        )
        return create_json_response(FileIdsResponse([f"file-{each.hexdigest()}" for each in digests]))

    async def _list_file_documents(self, request: web.Request) -> web.Response:
        """The cursor holds the next row of each shard, or None for a shard that has no more."""
        query = decode_json(
            await read_body(request, MAX_LOOKUP_BODY_BYTES), FileDocumentsRequest, MAX_JSON_VALUES
        )
        annotate_request(request, id_count=len(query.paths))
        shard_count = self._site.entry.shard_count
        if query.cursor is not None and len(query.cursor) != shard_count:
            raise InvalidRequestError(f"cursor has {len(query.cursor)} values; expected {shard_count}")

        async def list_page(shard: int) -> FileListReply:
            if (start_row := query.cursor[shard] if query.cursor else 0) is None or not query.paths:
                return FileListReply([], None)
            page_request = FileListRequest(shard, query.paths, start_row)
            return await self._site.call_leader(shard, LIST_FILE_DOCUMENTS, page_request, LOOKUP_TIMEOUT_S)

        replies = await asyncio.gather(*map(list_page, range(shard_count)))
        documents = [document for reply in replies for document in reply.documents]
        cursor = [reply.next_row for reply in replies]
        return create_json_response(FileDocumentsResponse(documents, cursor if any(cursor) else None))

    async def _count_private_documents(self, request: web.Request) -> web.Response:
        calls = (
            self._site.call_leader(shard, COUNT_PRIVATE_DOCUMENTS, shard, LOOKUP_TIMEOUT_S)
            for shard in range(self._site.entry.shard_count)
        )
        document_count = sum(await asyncio.gather(*calls))
        policy = await self._site.call_any(READ_POLICY, Empty(), LOOKUP_TIMEOUT_S, 0)
        return create_json_response(PrivateCountResponse(document_count, policy.default_private))
