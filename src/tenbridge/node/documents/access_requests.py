"""Serves access requests: to other sites' gateways for the whole site, and within the site per shard."""

import asyncio
import hashlib
import time
from functools import partial

import msgspec

from tenbridge.audit.completion import run_to_completion
from tenbridge.audit.log import AuditLog
from tenbridge.errors import NotFoundError, PermissionDeniedError, TenbridgeError, UnavailableError
from tenbridge.limits import MAX_ID_BYTES
from tenbridge.node.state.data_loss import DataLossGuard
from tenbridge.node.state.shards import LocalShards, ShardReplica
from tenbridge.node.state.sharing import require_current_rules, update_sharing_rules
from tenbridge.node.state.write_keys import cancel_command, commit_unless_cancelled
from tenbridge.protocol import access_requests as methods
from tenbridge.protocol.access_api import AccessRequest, AccessReview
from tenbridge.protocol.access_requests import (
    Decision,
    OwnPageQuery,
    OwnRequestQuery,
    RequesterQuery,
    ShardPage,
    ShardPageQuery,
    Submission,
    create_unknown_request_error,
    format_request_id,
    parse_request_id,
    select_page,
)
from tenbridge.protocol.api import DocumentResponse
from tenbridge.protocol.documents import compute_shard
from tenbridge.protocol.method import Empty, Identity
from tenbridge.protocol.policy import READ_POLICY
from tenbridge.protocol.write_keys import CANCEL_COMMAND
from tenbridge.storage.commands import AddAccessRequestCommand, DecideAccessRequestCommand
from tenbridge.transport.network import Network

# The caller's own deadline normally ends a call sooner.
CALL_TIMEOUT_S = 10.0


class ForeignAccessService:
    """A member sees only its own users' requests, and nothing while the policy suspends it."""

    def __init__(self, network: Network, audit: AuditLog) -> None:
        self._site = network.get_site(network.identity.site)
        self._audit = audit
        network.register(methods.SUBMIT_ACCESS_REQUEST, self._submit_request)
        network.register(methods.READ_OWN_ACCESS_REQUEST, self._read_request)
        network.register(methods.LIST_OWN_ACCESS_REQUESTS, self._list_requests)
        network.register(methods.LIST_OWN_REQUESTERS, self._list_requesters)

    async def _submit_request(self, caller: Identity, submission: Submission) -> AccessRequest:
        self._audit.admit_request()
        entry = self._site.entry
        shard = compute_shard(submission.document_id, entry.shard_count)
        identity = (caller.site, submission.requester, submission.key)
        request = AccessRequest(
            request_id=format_request_id(
                entry.name, shard, hashlib.sha256(msgspec.msgpack.encode(identity)).digest()
            ),
            site=entry.name,
            document_id=submission.document_id,
            requester_site=caller.site,
            requester=submission.requester,
            state="pending",
            created_at=time.time(),
            justification=submission.justification,
        )
        try:
            await self._require_service(caller)
        except TenbridgeError as error:
            self._record_event("access_request_refused", submission.audit_id, request, code=error.code)
            await self._audit.persist_records()
            raise
        return await run_to_completion(self._add_request(shard, request, submission.audit_id))

    async def _add_request(self, shard: int, request: AccessRequest, audit_id: str) -> AccessRequest:
        try:
            request = await self._site.call_leader(shard, methods.ADD_ACCESS_REQUEST, request, CALL_TIMEOUT_S)
        except TenbridgeError as error:
            # After a retryable error, the request may still commit.
            kind = "access_request_unconfirmed" if error.retryable else "access_request_refused"
            self._record_event(kind, audit_id, request, code=error.code)
            await self._audit.persist_records()
            raise
        self._record_event("access_request_received", audit_id, request)
        await self._audit.persist_records()
        return request

    async def _read_request(self, caller: Identity, query: OwnRequestQuery) -> bytes:
        self._audit.admit_request()
        try:
            return await self._serve_request(caller, query)
        except (NotFoundError, PermissionDeniedError) as error:
            self._audit.record_event(
                "access_read_refused",
                None,
                query.audit_id,
                access_request_id=query.request_id[:MAX_ID_BYTES],
                site=caller.site,
                code=error.code,
            )
            await self._audit.persist_records()
            raise

    async def _serve_request(self, caller: Identity, query: OwnRequestQuery) -> bytes:
        await self._require_service(caller, query.min_policy_revision)
        request, reply = await self._read_permitted_request(caller, query)
        if request.content is None:
            return reply
        self._record_event("access_content_served", query.audit_id, request)
        is_served = False
        try:
            await self._audit.persist_records()
            # The approval or the member's service may have ended during that wait.
            request, reply = await self._read_permitted_request(caller, query)
            is_served = request.content is not None
            return reply
        finally:
            if not is_served:
                # The first record cannot be withdrawn, since its write may still succeed.
                self._record_event("access_content_withheld", query.audit_id, request)

    async def _read_permitted_request(
        self, caller: Identity, query: OwnRequestQuery
    ) -> tuple[AccessRequest, bytes]:
        """Return what `caller` may see of the request now, and its JSON encoding."""
        _, shard = parse_request_id(query.request_id)
        if shard >= self._site.entry.shard_count:
            raise create_unknown_request_error(query.request_id)
        reply = await self._site.call_any(
            methods.READ_ACCESS_REQUEST, query.request_id, CALL_TIMEOUT_S, shard
        )
        request = msgspec.json.decode(reply, type=AccessRequest)
        if request.requester_site != caller.site or query.requester not in (None, request.requester):
            raise create_unknown_request_error(query.request_id)
        if query.requester is None:
            request = msgspec.structs.replace(request, content=None)
            return request, msgspec.json.encode(request)
        if request.content is not None:
            # The read may have waited for a shard whose recovery closed the site.
            await self._require_service(caller)
        return request, reply

    async def _list_requests(self, caller: Identity, query: OwnPageQuery) -> list[AccessRequest]:
        await self._require_service(caller)
        requester = (caller.site, query.requester)
        shard_lists = await asyncio.gather(
            *(
                self._site.call_any(
                    methods.LIST_ACCESS_REQUESTS,
                    ShardPageQuery(shard, requester, query.page),
                    CALL_TIMEOUT_S,
                    shard,
                )
                for shard in range(self._site.entry.shard_count)
            )
        )
        # A read may have waited for a shard whose recovery closed the site.
        await self._require_service(caller)
        return select_page((each for shard_page in shard_lists for each in shard_page.requests), query.page)

    async def _list_requesters(self, caller: Identity, request: Empty) -> set[str]:
        await self._require_service(caller)
        shard_sets = await asyncio.gather(
            *(
                self._site.call_any(
                    methods.LIST_REQUESTERS, RequesterQuery(shard, caller.site), CALL_TIMEOUT_S, shard
                )
                for shard in range(self._site.entry.shard_count)
            )
        )
        await self._require_service(caller)
        return set().union(*shard_sets)

    async def _require_service(self, caller: Identity, min_policy_revision: int = 0) -> None:
        policy = await self._site.call_any(READ_POLICY, Empty(), CALL_TIMEOUT_S, 0)
        if not policy.is_serving(caller.site) or policy.revision < min_policy_revision:
            raise _create_service_error(self._site.entry.name, caller.site)

    def _record_event(self, kind: str, audit_id: str, request: AccessRequest, **fields: str) -> None:
        self._audit.record_event(
            kind,
            None,
            audit_id,
            access_request_id=request.request_id,
            site=request.requester_site,
            requester=request.requester,
            document_id=request.document_id[:MAX_ID_BYTES],
            **fields,
        )


class ShardAccessService:
    """Reads confirm the log, so none returns content after its document's delete was acknowledged."""

    def __init__(self, network: Network, shards: LocalShards, loss_guard: DataLossGuard) -> None:
        self._shards = shards
        self._loss_guard = loss_guard
        network.register(methods.ADD_ACCESS_REQUEST, self._add_request)
        network.register(methods.DECIDE_ACCESS_REQUEST, self._decide_request)
        network.register(methods.DECIDE_UNLESS_CANCELLED, self._decide_unless_cancelled)
        network.register(CANCEL_COMMAND, partial(cancel_command, shards))
        network.register(methods.READ_ACCESS_REQUEST, self._read_request)
        network.register(methods.REVIEW_ACCESS_REQUEST, self._review_request)
        network.register(methods.LIST_ACCESS_REQUESTS, self._list_requests)
        network.register(methods.LIST_REQUESTERS, self._list_requesters)

    async def _add_request(self, caller: Identity, request: AccessRequest) -> AccessRequest:
        replica = self._get_replica(request.request_id)
        # The caller has read the policy before it waited for this shard, whose recovery can close the site.
        replica.require_leadership()
        await replica.log.confirm_read()
        _require_rollout_record(replica)
        if await self._loss_guard.read_closed_reason(replica):
            raise _create_service_error(request.site, request.requester_site)
        await update_sharing_rules(self._shards, replica)
        await replica.commit_command(AddAccessRequestCommand(request, keeps_approvals=True))
        # A repeated request may already be approved. Content leaves only through an audited read.
        return msgspec.structs.replace(
            replica.state.access_requests.read_request(request.request_id), content=None
        )

    async def _decide_unless_cancelled(self, caller: Identity, request: methods.CancellableDecision) -> bytes:
        return await self._decide_request(caller, request.decision, request.request_digest)

    async def _decide_request(
        self, caller: Identity, decision: Decision, request_digest: bytes = b""
    ) -> bytes:
        replica = self._get_replica(decision.request_id)
        # A closed site accepts denials, because lost withdrawals are repeated before it reopens.
        if decision.approval is not None:
            replica.require_leadership()
            # A new leader may not yet have applied the entry that starts its generation.
            await replica.log.confirm_read()
            await self._loss_guard.require_open_site(replica)
        await commit_unless_cancelled(replica, DecideAccessRequestCommand(decision), request_digest)
        return msgspec.json.encode(replica.state.access_requests.read_request(decision.request_id))

    async def _read_request(self, caller: Identity, request_id: str) -> bytes:
        replica = self._get_replica(request_id)
        await replica.log.confirm_read()
        _require_rollout_record(replica)
        require_current_rules(self._shards, replica)
        return msgspec.json.encode(replica.state.access_requests.read_request(request_id))

    async def _review_request(self, caller: Identity, request_id: str) -> bytes:
        replica = self._get_replica(request_id)
        await replica.log.confirm_read()
        await self._loss_guard.require_open_site(replica)
        request = replica.state.access_requests.read_request(request_id)
        found = replica.state.access_requests.find_document(request.document_id)
        if found is None or request.state in ("declined", "ended"):
            return msgspec.json.encode(AccessReview(request, None))
        document, revision = found
        response = DocumentResponse(
            document.id, document.text, msgspec.json.decode(document.metadata), revision
        )
        return msgspec.json.encode(AccessReview(request, response))

    async def _list_requests(self, caller: Identity, query: ShardPageQuery) -> ShardPage:
        replica = self._shards.get_replica(query.shard)
        await replica.log.confirm_read()
        replica.require_verified_history()
        if query.requester is not None:
            _require_rollout_record(replica)
        store = replica.state.access_requests
        site_counts = store.count_requests(query.page.state) if query.requester is None else {}
        return ShardPage(store.list_requests(query.requester, query.page), site_counts)

    async def _list_requesters(self, caller: Identity, query: RequesterQuery) -> set[str]:
        replica = self._shards.get_replica(query.shard)
        await replica.log.confirm_read()
        replica.require_verified_history()
        _require_rollout_record(replica)
        return replica.state.access_requests.list_requesters(query.requester_site)

    def _get_replica(self, request_id: str) -> ShardReplica:
        replica = self._shards.get_replica(parse_request_id(request_id)[1])
        replica.require_verified_history()
        return replica


def _create_service_error(site: str, requester_site: str) -> PermissionDeniedError:
    return PermissionDeniedError(f"site={site!r} does not serve site={requester_site!r}")


def _require_rollout_record(replica: ShardReplica) -> None:
    if replica.record is None:
        raise UnavailableError(f"shard={replica.shard} has no rollout record, so it may have lost data")
