"""The routes by which an analyst asks for a foreign document, and its owner's approver decides."""

import asyncio
import hashlib
import reprlib
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
from aiohttp import web

from tenbridge.audit.completion import run_to_completion
from tenbridge.audit.log import AuditRecorder
from tenbridge.clock import read_clock
from tenbridge.errors import (
    InvalidRequestError,
    PermissionDeniedError,
    TenbridgeError,
    UnavailableError,
    UnsupportedMethodError,
)
from tenbridge.gateway.parsing import MAX_LINE_BYTES
from tenbridge.gateway.removal_witness import RemovalCopier
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.gateway.writes.bodies import MAX_SMALL_BODY_BYTES, WriteAdmission
from tenbridge.gateway.writes.calls import commit_request
from tenbridge.limits import MAX_TEXT_BYTES
from tenbridge.protocol import access_requests as methods
from tenbridge.protocol.access_api import (
    REDACTION_MARKER,
    AccessRequest,
    AccessRequestPage,
    AccessReview,
    Approval,
    Denial,
    NewAccessRequest,
    PageQuery,
)
from tenbridge.protocol.access_requests import (
    Decision,
    OwnPageQuery,
    OwnRequestQuery,
    ShardPageQuery,
    Submission,
    create_unknown_request_error,
    parse_request_id,
    select_page,
)
from tenbridge.protocol.api import MissingSite
from tenbridge.protocol.document_limits import check_id, check_size
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import READ_POLICY
from tenbridge.transport.network import Network
from tenbridge.web.authorization import confirm_authorization
from tenbridge.web.json import create_json_response, decode_json, decode_query
from tenbridge.web.routes import Route, annotate_request, get_request_id, get_token

CALL_TIMEOUT_S = 8.0
# A list waits this long for a site that is down, and then names it as missing.
LIST_TIMEOUT_S = 2.0


class AccessRequestRoutes:
    def __init__(
        self, network: Network, audit: AuditRecorder, versions: VersionTracker, copy_removals: RemovalCopier
    ) -> None:
        self._copy_removals = copy_removals
        self._versions = versions
        self._network = network
        self._audit = audit
        self._site = network.get_site(network.identity.site)
        self._admission = WriteAdmission()

    @property
    def _foreign_names(self) -> list[str]:
        return self._network.list_foreign_sites()

    def _require_member(self, site: str) -> str:
        if site not in self._foreign_names:
            raise InvalidRequestError(f"site={reprlib.repr(site)} is not another member of the consortium")
        return site

    def list_routes(self) -> list[Route]:
        analyst_route = partial(Route, roles=("analyst",), response_type=AccessRequest)
        approver_route = partial(Route, roles=("approver",), response_type=AccessRequest)
        page_types: dict[str, Any] = {"query_type": PageQuery, "response_type": AccessRequestPage}
        own_path, inbox_path = "/v1/access-requests", "/v1/access-inbox"
        return [
            analyst_route(
                "POST",
                own_path,
                self._submit_request,
                "Ask another site for a document",
                request_type=NewAccessRequest,
                accepts_idempotency_key=True,
            ),
            analyst_route("GET", own_path, self._list_own_requests, "List your requests", **page_types),
            analyst_route(
                "GET", own_path + "/{request_id}", self._read_own_request, "Read your request and its content"
            ),
            approver_route("GET", inbox_path, self._list_inbox, "List other sites' requests", **page_types),
            approver_route(
                "GET",
                inbox_path + "/{request_id}",
                self._review_request,
                "Read a request and the document that it asks for",
                response_type=AccessReview,
            ),
            approver_route(
                "POST",
                inbox_path + "/{request_id}/approval",
                self._approve_request,
                "Release chosen content",
                request_type=Approval,
                accepts_idempotency_key=True,
            ),
            approver_route(
                "POST",
                inbox_path + "/{request_id}/denial",
                self._decline_request,
                "Decline a request, or withdraw its approval",
                request_type=Denial,
                accepts_idempotency_key=True,
                is_audit_deferrable=True,
            ),
        ]

    async def _submit_request(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path) as write:
            body = decode_json(write.body, NewAccessRequest)
        check_id(body.id)
        if not body.justification.strip():
            raise InvalidRequestError(f"justification={reprlib.repr(body.justification)} must not be blank")
        self._require_member(body.site)
        key = write.digest
        if body.request_key is not None:
            key = hashlib.sha256(msgspec.json.encode((body.id, body.request_key))).digest()
        submission = Submission(
            get_token(request).name, get_request_id(request), key, body.id, body.justification
        )
        owner = self._network.get_site(body.site)
        # After a timeout, only the `request` record shows what the owner may have received.
        annotate_request(request, site=body.site, document_id=body.id)

        async def send_submission() -> AccessRequest:
            created = await owner.call_any(methods.SUBMIT_ACCESS_REQUEST, submission, CALL_TIMEOUT_S)
            self._record_event("access_requested", request, created, site=created.site)
            return created

        return create_json_response(await run_to_completion(send_submission()))

    async def _read_own_request(self, request: web.Request) -> web.Response:
        request_id = request.match_info["request_id"]
        site_name, _ = parse_request_id(request_id)
        if site_name not in self._foreign_names:
            raise create_unknown_request_error(request_id)
        owner, user = self._network.get_site(site_name), get_token(request).name
        deadline = read_clock() + CALL_TIMEOUT_S

        async def read_at_owner(requester: str | None) -> AccessRequest:
            if (record := self._versions.record) is None:
                raise UnavailableError("the gateway has not yet received a rollout record")
            revision = record.get_closure_revision(site_name)
            query = OwnRequestQuery(requester, get_request_id(request), request_id, revision)
            reply = await owner.call_any(methods.READ_OWN_ACCESS_REQUEST, query, deadline - read_clock())
            return msgspec.json.decode(reply, type=AccessRequest)

        # Only a site that already has the user's name receives it.
        found = await read_at_owner(None)
        if found.requester != user:
            raise create_unknown_request_error(request_id)
        if found.state == "approved":
            found = await read_at_owner(user)
        if found.content is not None:
            self._record_event("access_content_read", request, found, site=found.site)
        return create_json_response(found)

    async def _list_own_requests(self, request: web.Request) -> web.Response:
        query = OwnPageQuery(get_token(request).name, decode_query(request, PageQuery))
        deadline = read_clock() + LIST_TIMEOUT_S
        missing_sites = []

        async def list_at_site(name: str) -> list[AccessRequest]:
            try:
                owner = self._network.get_site(name)
                # Only a site that already has the user's name receives it.
                requesters = await owner.call_any(methods.LIST_OWN_REQUESTERS, Empty(), LIST_TIMEOUT_S)
                if query.requester not in requesters:
                    return []
                return await owner.call_any(methods.LIST_OWN_ACCESS_REQUESTS, query, deadline - read_clock())
            except TenbridgeError as error:
                is_refused = isinstance(error, PermissionDeniedError)
                missing_sites.append(MissingSite(name, "refused" if is_refused else "unreachable"))
                return []

        names = self._foreign_names if query.page.site is None else [self._require_member(query.page.site)]
        site_lists = await asyncio.gather(*map(list_at_site, names))
        return _create_page_response(
            site_lists, query.page, sorted(missing_sites, key=lambda each: each.site)
        )

    async def _list_inbox(self, request: web.Request) -> web.Response:
        page = decode_query(request, PageQuery)
        shard_pages = await asyncio.gather(
            *(
                self._site.call_any(
                    methods.LIST_ACCESS_REQUESTS, ShardPageQuery(shard, None, page), CALL_TIMEOUT_S, shard
                )
                for shard in range(self._site.entry.shard_count)
            )
        )
        site_counts = sum((Counter(each.site_counts) for each in shard_pages), Counter[str]())
        # A former member may still have requests.
        if page.site is not None and page.site not in site_counts:
            self._require_member(page.site)
        return _create_page_response([each.requests for each in shard_pages], page, [], dict(site_counts))

    async def _review_request(self, request: web.Request) -> web.Response:
        request_id, shard = self._locate_inbox_request(request)
        policy = None
        # The document's shard suffices for a review. It is read last, so that a delete cannot intervene.
        with suppress(TenbridgeError):
            policy = await self._site.call_any(READ_POLICY, Empty(), LIST_TIMEOUT_S, 0)
        reply = await self._site.call_any(methods.REVIEW_ACCESS_REQUEST, request_id, CALL_TIMEOUT_S, shard)
        review = msgspec.json.decode(reply, type=AccessReview)
        if policy is not None:
            is_blocked = not policy.is_serving(review.request.requester_site)
            review = msgspec.structs.replace(review, is_requester_blocked=is_blocked)
        self._record_event("access_reviewed", request, review.request, site=review.request.requester_site)
        return create_json_response(review)

    async def _approve_request(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path, MAX_LINE_BYTES) as write:
            approval = decode_json(write.body, Approval)
        if approval.full_text and approval.excerpt is not None:
            raise InvalidRequestError("full_text=true and excerpt exclude each other")
        passages = (approval.excerpt or "").replace(REDACTION_MARKER, "").strip()
        if not (approval.full_text or passages or approval.metadata_fields):
            raise InvalidRequestError(
                "the approval releases nothing: set full_text, excerpt or metadata_fields"
            )
        check_size("excerpt", approval.excerpt or "", MAX_TEXT_BYTES)
        return await self._decide_request(
            request,
            write.digest,
            approval,
            None,
            revision=approval.revision,
            full_text=approval.full_text,
            excerpt_length=len(approval.excerpt or ""),
            metadata_fields=approval.metadata_fields,
        )

    async def _decline_request(self, request: web.Request) -> web.Response:
        async with self._admission.read_request(request, request.path, MAX_SMALL_BODY_BYTES) as write:
            denial = decode_json(write.body or b"{}", Denial)
        return await self._decide_request(request, write.digest, None, denial)

    async def _decide_request(
        self,
        request: web.Request,
        request_digest: bytes,
        approval: Approval | None,
        denial: Denial | None,
        **audit_fields: Any,
    ) -> web.Response:
        """A decision can commit after a timeout or a crash, so the record of its attempt is durable first."""
        request_id, shard = self._locate_inbox_request(request)
        self._audit.record_event(
            "access_decision",
            get_token(request),
            get_request_id(request),
            access_request_id=request_id,
            decision="denial" if approval is None else "approval",
            **audit_fields,
        )
        await self._audit.persist_records(is_deferrable=approval is None)
        await confirm_authorization(request)
        decision = Decision(
            request_id, time.time(), approval, denial, get_token(request).name, keeps_numbers=True
        )

        async def commit_decision() -> AccessRequest:
            try:
                cancellable = methods.CancellableDecision(decision, request_digest)
                reply = await commit_request(
                    self._site, shard, methods.DECIDE_UNLESS_CANCELLED, cancellable, CALL_TIMEOUT_S
                )
            except UnsupportedMethodError:
                # The leader has release 0.2.0.
                reply = await commit_request(
                    self._site, shard, methods.DECIDE_ACCESS_REQUEST, decision, CALL_TIMEOUT_S
                )
            decided = msgspec.json.decode(reply, type=AccessRequest)
            kind = "access_declined" if approval is None else "access_approved"
            self._record_event(kind, request, decided, site=decided.requester_site, **audit_fields)
            await self._audit.persist_records(is_deferrable=True)
            if decided.withdrawn:
                await self._copy_removals(shard)
            return decided

        return create_json_response(await run_to_completion(commit_decision()))

    def _locate_inbox_request(self, request: web.Request) -> tuple[str, int]:
        request_id = request.match_info["request_id"]
        site_name, shard = parse_request_id(request_id)
        if site_name != self._site.entry.name or shard >= self._site.entry.shard_count:
            raise create_unknown_request_error(request_id)
        return request_id, shard

    def _record_event(self, kind: str, request: web.Request, subject: AccessRequest, **fields: Any) -> None:
        self._audit.record_event(
            kind,
            get_token(request),
            get_request_id(request),
            access_request_id=subject.request_id,
            document_id=subject.document_id,
            **fields,
        )


def _create_page_response(
    lists: Iterable[list[AccessRequest]],
    page: PageQuery,
    missing_sites: list[MissingSite],
    site_counts: dict[str, int] | None = None,
) -> web.Response:
    selected = select_page((each for requests in lists for each in requests), page)
    next_cursor = selected[page.limit - 1].cursor if len(selected) > page.limit else None
    return create_json_response(
        AccessRequestPage(selected[: page.limit], next_cursor, missing_sites, site_counts)
    )
