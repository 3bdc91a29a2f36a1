"""The routes that read and change the site's policy and its named tokens."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

import msgspec
from aiohttp import web

from tenbridge.audit.log import AuditRecorder
from tenbridge.config import GatewayConfig
from tenbridge.errors import ConflictError, UnavailableError, UnsupportedMethodError, restore_error
from tenbridge.gateway.authentication import READ_TIMEOUT_S, NamedTokens
from tenbridge.gateway.removal_witness import find_revived_items
from tenbridge.gateway.search.term_policy import PROPAGATION_DELAY_S
from tenbridge.gateway.writes.bodies import WriteAdmission, WriteRequest
from tenbridge.gateway.writes.calls import commit_request
from tenbridge.protocol.admin_api import (
    PolicyChange,
    PolicyResponse,
    TokenList,
    TokenRequest,
    TokenResponse,
    TokenState,
    TokenSummary,
)
from tenbridge.protocol.administration import (
    COMMIT_ADMIN_ACTION,
    DESCRIBE_POLICY,
    AdminAction,
    AdminOutcome,
    AdminRequest,
    PolicyUpdate,
    TokenCreation,
    TokenRevocation,
)
from tenbridge.protocol.method import Empty
from tenbridge.protocol.placement import (
    RESIZE_SITE,
    RESIZE_SITE_ONCE,
    KeyedResize,
    ResizeRequest,
    SitePlacement,
)
from tenbridge.protocol.policy import ADOPT_SHARING_RULES, READ_POLICY, ShardPolicy, SitePolicy, StoredToken
from tenbridge.security.tokens import NAMED_PREFIX, create_secret, hash_token
from tenbridge.terms.sharing import check_share_filters
from tenbridge.transport.network import Network, SiteClient
from tenbridge.web.authorization import confirm_authorization
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, get_request_id, get_token

MAX_BODY_BYTES = 1024 * 1024
# A barrier waits for the lease of a silent replica, possibly after an election.
COMMIT_TIMEOUT_LEASES = 4


def _get_token_state(token: StoredToken, now: float) -> TokenState:
    if token.is_revoked:
        return "revoked"
    return "expired" if token.expires_at <= now else "suspended" if token.is_suspended else "valid"


def _describe_token(token: StoredToken, now: float) -> TokenSummary:
    return TokenSummary(
        name=token.name,
        role=token.role,
        state=_get_token_state(token, now),
        created_at=datetime.fromtimestamp(token.created_at, UTC),
        expires_at=datetime.fromtimestamp(token.expires_at, UTC),
        created_by=token.created_by,
    )


class AdminRoutes:
    def __init__(
        self,
        config: GatewayConfig,
        network: Network,
        site: SiteClient,
        tokens: NamedTokens,
        expire_tokens: Callable[[], Awaitable[None]],
        save_policy_copy: Callable[[], Awaitable[None]],
        audit: AuditRecorder,
    ) -> None:
        self._site = site
        self._tokens = tokens
        self._expire_tokens = expire_tokens
        self._save_policy_copy = save_policy_copy
        self._audit = audit
        self._bootstrap_names = {entry.name for entry in config.tokens}
        self._network = network
        self._admission = WriteAdmission()
        self._commit_timeout_s = COMMIT_TIMEOUT_LEASES * network.consortium.settings.lease_duration_s

    def list_routes(self) -> list[Route]:
        readers = ("admin", "auditor")
        change_route = partial(Route, roles=("admin",), accepts_idempotency_key=True)
        return [
            Route("GET", "/v1/policy", self._get_policy, "Read the policy", readers, None, PolicyResponse),
            change_route(
                "PATCH",
                "/v1/policy",
                self._change_policy,
                "Change the policy",
                request_type=PolicyChange,
                response_type=PolicyResponse,
                is_audit_deferrable=True,
            ),
            change_route(
                "PUT",
                "/v1/nodes",
                self._resize_site,
                "Start to move the replicas to these nodes",
                request_type=ResizeRequest,
                response_type=SitePlacement,
            ),
            Route("GET", "/v1/tokens", self._list_tokens, "List the named tokens", readers, None, TokenList),
            change_route(
                "POST",
                "/v1/tokens",
                self._create_token,
                "Create a named token",
                request_type=TokenRequest,
                response_type=TokenResponse,
                status=201,
            ),
            change_route(
                "DELETE",
                "/v1/tokens/{name}",
                self._revoke_token,
                "Revoke a named token",
                response_type=TokenSummary,
                is_audit_deferrable=True,
            ),
        ]

    async def _get_policy(self, request: web.Request) -> web.Response:
        return create_json_response(await self._site.call_any(DESCRIBE_POLICY, Empty(), READ_TIMEOUT_S, 0))

    async def _change_policy(self, request: web.Request) -> web.Response:
        write = await self._read_write(request)
        change = decode_json(write.body, PolicyChange)
        if change.share_filters:
            check_share_filters(change.share_filters)
        block = PolicyChange(
            block_sites=change.block_sites, serve_foreign=change.serve_foreign, if_revision=change.if_revision
        )
        is_deferrable = change == block and change.serve_foreign is not True
        self._audit.admit_request(is_deferrable)
        # Excluded terms are customers' names, and erasure cannot remove them from an audit log.
        recorded = msgspec.to_builtins(change)
        if "excluded_terms" in recorded:
            recorded["excluded_term_count"] = len(recorded.pop("excluded_terms"))
        await self._record_change("policy_change", request, is_deferrable=is_deferrable, change=recorded)
        if change.reopen:
            change = await self._check_reopening(change)
        change = msgspec.structs.replace(change, accept_revived=False)
        outcome = await self._commit_action(write, PolicyUpdate(change, self._network.list_foreign_sites()))
        await self._save_policy_copy()
        if change.default_private is not msgspec.UNSET or change.share_filters is not msgspec.UNSET:
            await self._spread_sharing_rules(await self._read_policy())
        if change.send_terms is not msgspec.UNSET:
            await asyncio.sleep(PROPAGATION_DELAY_S)
        return create_json_response(outcome.policy)

    async def _check_reopening(self, change: PolicyChange) -> PolicyChange:
        """Return `change` for the present closure only, because a further loss may revive other items."""
        policy = await self._read_policy()
        if change.if_closure_id is None:
            change = msgspec.structs.replace(change, if_closure_id=policy.closure_revision)
        if policy.closed_reason:
            is_reviewed = change.if_closure_id == policy.closure_revision
            await self._require_repeated_removals(change.accept_revived and is_reviewed)
        return change

    async def _require_repeated_removals(self, accept_revived: bool) -> None:
        # The copy has the revocations, which must apply before the suspension of the tokens ends.
        await self._save_policy_copy()
        if accept_revived:
            # A gateway whose disk has failed can still reopen the site.
            with suppress(UnavailableError):
                await find_revived_items(self._site, True)
        elif (report := await find_revived_items(self._site, False)).item_count:
            first_item = report.items[0]
            raise ConflictError(
                f"the loss of data has undone {report.item_count} deletes, private flags or withdrawals, "
                f"such as kind={first_item.kind} id={first_item.id!r}. After `tenbridge backup restore` or "
                "`backup accept-loss`, give each record its present state in your source: it may have been "
                "saved again later, and a shortened one needs a put. Or pass --accept-revived",
                revived_count=report.item_count,
                revived=msgspec.to_builtins(report.items),
            )

    async def reinstate_sharing_rules(self) -> None:
        """Call it before shards that have lost data accept writes, which `default_private` may govern."""
        await self._save_policy_copy()
        if (policy := await self._read_policy()).default_private:
            await self._spread_sharing_rules(policy)

    async def _read_policy(self) -> SitePolicy:
        return await self._site.call_any(READ_POLICY, Empty(), READ_TIMEOUT_S, 0)

    async def _spread_sharing_rules(self, policy: SitePolicy) -> None:
        await asyncio.gather(
            *(
                commit_request(
                    self._site, shard, ADOPT_SHARING_RULES, ShardPolicy(shard, policy), self._commit_timeout_s
                )
                for shard in range(self._site.entry.shard_count)
            )
        )

    async def _resize_site(self, request: web.Request) -> web.Response:
        write = await self._read_write(request)
        resize = decode_json(write.body, ResizeRequest)
        await self._record_change("resize", request, is_deferrable=False, change=msgspec.to_builtins(resize))
        keyed_resize, timeout_s = KeyedResize(write.derive_key(0, 0), resize), self._commit_timeout_s
        try:
            placement = await commit_request(self._site, 0, RESIZE_SITE_ONCE, keyed_resize, timeout_s)
        except UnsupportedMethodError:
            # A node of feature level 1 has answered.
            placement = await commit_request(self._site, 0, RESIZE_SITE, resize, timeout_s)
        return create_json_response(placement)

    async def _list_tokens(self, request: web.Request) -> web.Response:
        tokens, now = await self._tokens.read_tokens(), self._tokens.clock.read_latest_time()
        return create_json_response(TokenList([_describe_token(token, now) for token in tokens]))

    async def _create_token(self, request: web.Request) -> web.Response:
        write = await self._read_write(request)
        body = decode_json(write.body, TokenRequest)
        if body.name in self._bootstrap_names:
            raise ConflictError(f"name={body.name!r} belongs to a token of the configuration file")
        # The read also measures the nodes' clocks.
        await self._tokens.read_tokens()
        secret, now = create_secret(NAMED_PREFIX), self._tokens.clock.read_earliest_time()
        token = StoredToken(
            name=body.name,
            role=body.role,
            sha256=hash_token(secret),
            created_at=now,
            expires_at=now + body.lifetime_s,
            created_by=get_token(request).name,
        )
        await self._record_change(
            "token_creation", request, is_deferrable=False, **msgspec.structs.asdict(body)
        )
        if (await self._commit_action(write, TokenCreation(token, keeps_expired=True))).token != token:
            raise ConflictError(
                f"an earlier attempt of this request created name={body.name!r}, and its secret is not "
                "stored; revoke that token and create another"
            )
        # The commit may have waited for an election. A caller that was revoked meanwhile gets no secret.
        await confirm_authorization(request)
        response = TokenResponse(**msgspec.structs.asdict(_describe_token(token, now)), secret=secret)
        return create_json_response(response, 201)

    async def _revoke_token(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if name in self._bootstrap_names:
            raise ConflictError(f"name={name!r} is a bootstrap token; remove it from the configuration file")
        write = await self._read_write(request)
        await self._record_change("token_revocation", request, is_deferrable=True, name=name)
        outcome = await self._commit_action(write, TokenRevocation(name))
        await self._expire_tokens()
        try:
            await self._save_policy_copy()
        except UnavailableError:
            # A silent parent fails the audit log too, which must not stop a revocation. It copies that later.
            if self._audit.is_writable:
                raise
        now = self._tokens.clock.read_latest_time()
        return create_json_response(outcome.token and _describe_token(outcome.token, now))

    async def _read_write(self, request: web.Request) -> WriteRequest:
        async with self._admission.read_request(request, request.path, MAX_BODY_BYTES) as write:
            return write

    async def _commit_action(self, write: WriteRequest, action: AdminAction) -> AdminOutcome:
        request = AdminRequest(
            write.derive_key(0, 0), action, write.create_origin(self._site.entry.shard_count)
        )
        outcome = await commit_request(self._site, 0, COMMIT_ADMIN_ACTION, request, self._commit_timeout_s)
        if outcome.refusal is not None:
            raise restore_error(*outcome.refusal, {})
        return outcome

    async def _record_change(
        self, kind: str, request: web.Request, /, *, is_deferrable: bool, **fields: object
    ) -> None:
        """The record is durable before the change is attempted. The `request` record holds the outcome.

        A failed disk must not prevent a block or a revocation, so those have `is_deferrable`.
        """
        self._audit.record_event(kind, get_token(request), get_request_id(request), **fields)
        await self._audit.persist_records(is_deferrable)
        await confirm_authorization(request)
