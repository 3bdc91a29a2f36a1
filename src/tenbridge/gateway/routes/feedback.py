"""The route by which an analyst marks a hit of the own site as relevant or not."""

from aiohttp import web

from tenbridge.audit.origins import SearchAuditor
from tenbridge.errors import NotFoundError
from tenbridge.gateway.parsing import check_query
from tenbridge.gateway.writes.bodies import MAX_SMALL_BODY_BYTES, WriteAdmission
from tenbridge.gateway.writes.calls import commit_request
from tenbridge.protocol.document_limits import check_id
from tenbridge.protocol.documents import ADD_FEEDBACK, FeedbackRequest, TrainingPair, compute_shard
from tenbridge.protocol.feedback_api import Feedback, FeedbackResponse
from tenbridge.transport.network import SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, annotate_request, get_request_id, get_token

CALL_TIMEOUT_S = 8.0


class FeedbackRoute:
    def __init__(self, site: SiteClient, auditor: SearchAuditor) -> None:
        self._site = site
        self._auditor = auditor
        self._admission = WriteAdmission()

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                "/v1/feedback",
                self._add_feedback,
                "Mark a hit of this site as relevant or not, for training",
                ("analyst",),
                Feedback,
                FeedbackResponse,
                accepts_idempotency_key=True,
            )
        ]

    async def _add_feedback(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path, MAX_SMALL_BODY_BYTES) as write:
            body = decode_json(write.body, Feedback)
        check_query(body.query)
        check_id(body.id)
        origin = self._auditor.create_origin(get_request_id(request), get_token(request).name, None)
        annotate_request(
            request,
            document_id=body.id,
            relevant=body.relevant,
            **self._auditor.describe_query(origin, body.query),
        )
        shard = compute_shard(body.id, self._site.entry.shard_count)
        feedback = FeedbackRequest(
            shard,
            write.derive_key(shard, 0),
            TrainingPair(body.query, body.id),
            body.relevant,
            write.create_origin(self._site.entry.shard_count),
        )
        if (await commit_request(self._site, shard, ADD_FEEDBACK, feedback, CALL_TIMEOUT_S)).unknown_indexes:
            raise NotFoundError(
                f"id={body.id!r} names no document of this site; other sites' hits take no feedback"
            )
        return create_json_response(FeedbackResponse(body.id, body.relevant))
