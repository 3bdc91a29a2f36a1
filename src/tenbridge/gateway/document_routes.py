"""The routes that read and write the own site's documents."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from tenbridge.errors import InvalidRequestError, NotFoundError
from tenbridge.gateway.bodies import WriteAdmission, WriteRequest
from tenbridge.gateway.parsing import check_id, create_document, decode_path_id
from tenbridge.gateway.writes import SLICE_LINES, DocumentWriter
from tenbridge.protocol.api import (
    BulkResponse,
    DeletionRequest,
    DeletionResponse,
    DocumentLine,
    DocumentResponse,
    PutDocumentRequest,
    PutDocumentResponse,
    TrainingPairLine,
)
from tenbridge.protocol.documents import GET_DOCUMENT, GetRequest, compute_shard
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import JSON_MEDIA_TYPE, create_json_response, decode_json
from tenbridge.web.routes import Route, annotate_request

NDJSON_MEDIA_TYPE = "application/x-ndjson"
READ_TIMEOUT_S = 5.0
MAX_AUDITED_IDS = 1_000
# The id may hold slashes and line breaks.
_DOCUMENT_PATH = r"/v1/documents/{id:[\s\S]+}"


def _read_path_id(request: web.Request) -> str:
    # The router's own value is decoded in two steps and tolerates invalid UTF-8.
    return decode_path_id(request.rel_url.raw_path.split("/", 3)[3])


class DocumentRoutes:
    def __init__(self, site: SiteClient, lease_duration_s: float) -> None:
        self._site = site
        self._writer = DocumentWriter(site, lease_duration_s)
        self._admission = WriteAdmission()

    def list_routes(self) -> list[Route]:
        create_route = self._create_write_route
        return [
            create_route(
                "POST",
                "/v1/documents",
                self._put_documents,
                "Save documents, one per line",
                DocumentLine,
                BulkResponse,
                NDJSON_MEDIA_TYPE,
            ),
            create_route(
                "POST",
                "/v1/training-pairs",
                self._add_training_pairs,
                "Save training pairs, one per line",
                TrainingPairLine,
                BulkResponse,
                NDJSON_MEDIA_TYPE,
            ),
            create_route(
                "PUT",
                _DOCUMENT_PATH,
                self._put_document,
                "Save one document",
                PutDocumentRequest,
                PutDocumentResponse,
            ),
            create_route(
                "DELETE", _DOCUMENT_PATH, self._delete_document, "Delete one document", None, DeletionResponse
            ),
            create_route(
                "POST",
                "/v1/deletions",
                self._delete_documents,
                "Delete documents or whole cases",
                DeletionRequest,
                DeletionResponse,
            ),
            Route(
                "GET",
                _DOCUMENT_PATH,
                self._get_document,
                "Read a document of this site",
                ("analyst", "loader"),
                response_type=DocumentResponse,
            ),
        ]

    def _create_write_route(
        self,
        method: str,
        path: str,
        apply_write: Callable[[web.Request, WriteRequest], Awaitable[object]],
        summary: str,
        request_type: type | None,
        response_type: type,
        request_media_type: str = JSON_MEDIA_TYPE,
    ) -> Route:
        async def handle_write(request: web.Request) -> web.Response:
            # Two spellings of one id must lead to the same idempotency key.
            key_path = f"/v1/documents/{_read_path_id(request)}" if path == _DOCUMENT_PATH else path
            async with self._admission.read_request(request, key_path) as write:
                result = await apply_write(request, write)
            if isinstance(result, BulkResponse):
                annotate_request(request, acknowledged=result.acknowledged, error_count=len(result.errors))
            return create_json_response(result)

        return Route(
            method,
            path,
            handle_write,
            summary,
            ("loader",),
            request_type,
            response_type,
            request_media_type=request_media_type,
            accepts_idempotency_key=True,
        )

    async def _put_documents(self, request: web.Request, write: WriteRequest) -> BulkResponse:
        return await self._writer.put_documents(write)

    async def _add_training_pairs(self, request: web.Request, write: WriteRequest) -> BulkResponse:
        return await self._writer.add_training_pairs(write)

    async def _put_document(self, request: web.Request, write: WriteRequest) -> PutDocumentResponse:
        body = decode_json(write.body, PutDocumentRequest)
        document = create_document(_read_path_id(request), body.text, body.metadata, body.private)
        return PutDocumentResponse(document.id, await self._writer.put_document(write, document))

    async def _delete_document(self, request: web.Request, write: WriteRequest) -> DeletionResponse:
        await self._writer.delete_documents(write, [_read_path_id(request)])
        return DeletionResponse(1)

    async def _delete_documents(self, request: web.Request, write: WriteRequest) -> DeletionResponse:
        body = decode_json(write.body, DeletionRequest)
        if body.case_ids is None and (body.ids is None or body.except_ids):
            raise InvalidRequestError("expected ids or case_ids; except_ids needs case_ids")
        ids, case_ids = body.ids or [], body.case_ids or []
        for field_name, values in (("ids", ids), ("case_ids", case_ids), ("except_ids", body.except_ids)):
            for index, value in enumerate(values):
                check_id(value, f"{field_name}[{index}]")
                if index % SLICE_LINES == 0:
                    await asyncio.sleep(0)
        annotate_request(
            request,
            id_count=len(ids) + len(case_ids),
            ids=ids[:MAX_AUDITED_IDS],
            case_ids=case_ids[:MAX_AUDITED_IDS],
        )
        await self._writer.delete_documents(write, ids)
        if case_ids:
            await self._writer.delete_cases(write, case_ids, body.except_ids)
        return DeletionResponse(len(ids) + len(case_ids))

    async def _get_document(self, request: web.Request) -> web.Response:
        document_id = _read_path_id(request)
        shard = compute_shard(document_id, self._site.entry.shard_count)
        reply = await self._site.call_any(GET_DOCUMENT, GetRequest(shard, document_id), READ_TIMEOUT_S, shard)
        if reply.document is None:
            raise NotFoundError(f"id={document_id!r} names no document of this site")
        metadata = msgspec.json.decode(reply.document.metadata)
        return create_json_response(
            DocumentResponse(
                document_id, reply.document.text, metadata, reply.revision, bool(reply.document.private)
            )
        )
