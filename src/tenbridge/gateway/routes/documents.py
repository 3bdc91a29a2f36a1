"""The routes that read and write the own site's documents."""

from collections.abc import Awaitable, Callable
from itertools import islice

import msgspec
from aiohttp import web

from tenbridge.errors import NotFoundError, PermissionDeniedError
from tenbridge.gateway.parsing import decode_path_id, parse_document_body
from tenbridge.gateway.removal_witness import RemovalCopier
from tenbridge.gateway.routes.id_lists import parse_deletion
from tenbridge.gateway.routes.listing import create_listing_route
from tenbridge.gateway.routes.lookups import LookupRoutes
from tenbridge.gateway.writes.bodies import Budget, WriteAdmission, WriteRequest, normalize_document_path
from tenbridge.gateway.writes.writer import DocumentWriter
from tenbridge.protocol.api import (
    BulkResponse,
    CancellationRequest,
    CancellationResponse,
    DeletionRequest,
    DeletionResponse,
    DocumentLine,
    DocumentResponse,
    PutDocumentRequest,
    PutDocumentResponse,
    RequestBody,
    TrainingPairLine,
    find_write_kind,
)
from tenbridge.protocol.document_limits import check_id, check_record_id
from tenbridge.protocol.documents import GET_DOCUMENT, GetRequest, compute_shard
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import JSON_MEDIA_TYPE, create_json_response, decode_json, decode_query
from tenbridge.web.routes import Route, annotate_request, get_token, record_write_attempt

NDJSON_MEDIA_TYPE = "application/x-ndjson"
READ_TIMEOUT_S = 5.0
MAX_AUDITED_IDS = 1_000
MAX_CANCELLATION_BYTES = 16 * 1024
# The id may hold slashes and line breaks.
_DOCUMENT_PATH = r"/v1/documents/{id:[\s\S]+}"


class DocumentQuery(RequestBody, frozen=True):
    id: str


def _read_path_id(request: web.Request) -> str:
    # The router's own value is decoded in two steps and tolerates invalid UTF-8.
    return decode_path_id(request.rel_url.raw_path.split("/", 3)[3])


class DocumentRoutes:
    def __init__(
        self,
        site: SiteClient,
        lease_duration_s: float,
        large_budget: Budget | None = None,
        copy_removals: RemovalCopier | None = None,
    ) -> None:
        self._site = site
        self._writer = DocumentWriter(site, lease_duration_s, copy_removals)
        self._admission = WriteAdmission(large_budget)

    def list_routes(self) -> list[Route]:
        create_route = self._create_write_route
        return [
            create_route(
                "POST",
                "/v1/documents",
                self._put_documents,
                "Save records, one per line",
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
                "Save one record, in place of all its chunks",
                PutDocumentRequest,
                PutDocumentResponse,
            ),
            create_route(
                "DELETE", _DOCUMENT_PATH, self._delete_document, "Delete one record", None, DeletionResponse
            ),
            create_route(
                "POST",
                "/v1/deletions",
                self._delete_documents,
                "Delete records or whole cases",
                DeletionRequest,
                DeletionResponse,
            ),
            Route(
                "POST",
                "/v1/cancellations",
                self._cancel_write,
                "Keep the rest of an unanswered write from being applied",
                ("loader", "admin", "analyst", "approver"),
                CancellationRequest,
                CancellationResponse,
                # A client sends it before a block or a revocation, which a failed disk must not prevent.
                is_audit_deferrable=True,
            ),
            Route(
                "GET",
                _DOCUMENT_PATH,
                self._get_document,
                "Read a document of this site",
                ("analyst", "loader"),
                response_type=DocumentResponse,
            ),
            Route(
                "GET",
                "/v1/document",
                self._get_document_by_query,
                "Read a document whose id a browser removes from a path",
                ("analyst", "loader"),
                query_type=DocumentQuery,
                response_type=DocumentResponse,
            ),
            create_listing_route(self._site),
            *LookupRoutes(self._site, self._admission).list_routes(),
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
            key_path = normalize_document_path(request.rel_url.raw_path) if path == _DOCUMENT_PATH else path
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
        record_id = _read_path_id(request)
        revision = await self._writer.put_record(write, parse_document_body(record_id, write.body))
        return PutDocumentResponse(record_id, revision)

    async def _delete_document(self, request: web.Request, write: WriteRequest) -> DeletionResponse:
        check_record_id(record_id := _read_path_id(request))
        await self._writer.refuse_file_paths(write, [record_id])
        await self._writer.delete_documents(write, [record_id])
        return DeletionResponse(1)

    async def _delete_documents(self, request: web.Request, write: WriteRequest) -> DeletionResponse:
        deletion = await parse_deletion(write.body)
        case_ids, dry_run = list(deletion.case_ids), deletion.dry_run
        id_count = deletion.ids.id_count + len(case_ids)
        annotate_request(
            request,
            id_count=id_count,
            ids=list(islice(deletion.ids, MAX_AUDITED_IDS)),
            case_ids=case_ids[:MAX_AUDITED_IDS],
            dry_run=dry_run,
        )
        if deletion.except_ids.id_count:
            except_ids = list(islice(deletion.except_ids, MAX_AUDITED_IDS))
            annotate_request(request, except_id_count=deletion.except_ids.id_count, except_ids=except_ids)
        await self._writer.refuse_file_paths(write, deletion.ids)
        await record_write_attempt(request)
        await self._writer.delete_documents(write, deletion.ids)
        document_count = 0
        if case_ids:
            document_count = await self._writer.delete_cases(
                write, case_ids, deletion.except_ids, dry_run=dry_run
            )
        return DeletionResponse(id_count, document_count if dry_run else None)

    async def _cancel_write(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path, MAX_CANCELLATION_BYTES) as admitted:
            cancellation = decode_json(admitted.body, CancellationRequest)
            kind = find_write_kind(cancellation.path)
            assert kind is not None, "the request has checked its path"
            if set(kind.roles).isdisjoint(get_token(request).list_roles()):
                raise PermissionDeniedError(f"only role={kind.roles[0]!r} may cancel a write to this path")
            await self._writer.cancel_write(cancellation, kind, admitted.user)
        return create_json_response(CancellationResponse(cancellation.idempotency_key))

    async def _get_document(self, request: web.Request) -> web.Response:
        return await self._read_document(request, _read_path_id(request))

    async def _get_document_by_query(self, request: web.Request) -> web.Response:
        document_id = decode_query(request, DocumentQuery).id
        check_id(document_id)
        annotate_request(request, document_id=document_id)
        return await self._read_document(request, document_id)

    async def _read_document(self, request: web.Request, document_id: str) -> web.Response:
        shard = compute_shard(document_id, self._site.entry.shard_count)
        # A loader must find the lost deletes of a closed site in order to repeat them.
        get_request = GetRequest(shard, document_id, requires_open_site=get_token(request).role != "loader")
        reply = await self._site.call_any(GET_DOCUMENT, get_request, READ_TIMEOUT_S, shard)
        if reply.document is None:
            raise NotFoundError(f"id={document_id!r} names no document of this site")
        metadata = msgspec.json.decode(reply.document.metadata)
        chunk_count = None if reply.document.chunk_count == 1 else reply.document.chunk_count
        return create_json_response(
            DocumentResponse(
                document_id,
                reply.document.text,
                metadata,
                reply.revision,
                bool(reply.document.private),
                chunk_count,
            )
        )
