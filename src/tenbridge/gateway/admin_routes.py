"""The routes that read and change the site's policy and its named tokens."""

import asyncio
import logging
import random
import time
from collections.abc import Collection
from datetime import UTC, datetime

import msgspec
from aiohttp import web
from msgspec import UNSET

from tenbridge.audit.log import AuditLog
from tenbridge.config import GatewayConfig
from tenbridge.errors import ConflictError, InvalidRequestError, NotFoundError
from tenbridge.gateway.authentication import READ_TIMEOUT_S, NamedTokens
from tenbridge.protocol.admin_api import (
    PolicyChange,
    PolicyResponse,
    TokenList,
    TokenRequest,
    TokenResponse,
    TokenSummary,
)
from tenbridge.protocol.method import Empty
from tenbridge.protocol.policy import (
    ADD_TOKEN,
    COMMIT_POLICY,
    READ_POLICY,
    REVOKE_TOKEN,
    SitePolicy,
    StoredToken,
)
from tenbridge.security.tokens import NAMED_PREFIX, create_secret, hash_token
from tenbridge.transport.network import Network, SiteClient
from tenbridge.web.json import create_json_response, decode_json
from tenbridge.web.routes import Route, get_request_id, get_token, read_body

logger = logging.getLogger(__name__)

MAX_BODY_BYTES = 1024 * 1024
MAX_COMMIT_ATTEMPTS = 10
MAX_CONFLICT_DELAY_S = 0.1
# A barrier waits for the lease of a silent replica, possibly after an election.
COMMIT_TIMEOUT_LEASES = 4


def apply_change(policy: SitePolicy, change: PolicyChange) -> SitePolicy:
    """Return the next revision of `policy`."""
    if change.if_revision not in (None, policy.revision):
        raise ConflictError(f"if_revision={change.if_revision} differs from revision={policy.revision}")
    fields = change.released_fields
    return SitePolicy(
        revision=policy.revision + 1,
        released_fields=policy.released_fields if fields is UNSET else frozenset(fields),
        serve_foreign=policy.serve_foreign if change.serve_foreign is UNSET else change.serve_foreign,
        blocked_sites=policy.blocked_sites.difference(change.unblock_sites).union(change.block_sites),
        default_quota=policy.default_quota if change.default_quota is UNSET else change.default_quota,
        quotas={site: quota for site, quota in {**policy.quotas, **change.quotas}.items() if quota},
    )


def _check_site_names(change: PolicyChange, policy: SitePolicy, other_sites: Collection[str]) -> None:
    """A misspelt name would leave the intended member served. A former member can still be removed."""
    known_sites = {*other_sites, *policy.blocked_sites, *policy.quotas}
    for parameter in ("block_sites", "unblock_sites", "quotas"):
        for site in getattr(change, parameter):
            if site not in known_sites:
                raise InvalidRequestError(f"{parameter} names site={site!r}, which is not another member")


def _describe_policy(policy: SitePolicy) -> PolicyResponse:
    return msgspec.convert(msgspec.to_builtins(policy, order="deterministic"), PolicyResponse)


def _describe_token(token: StoredToken) -> TokenSummary:
    return TokenSummary(
        name=token.name,
        role=token.role,
        state="revoked" if token.is_revoked else "expired" if token.expires_at <= time.time() else "valid",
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
        audit: AuditLog,
    ) -> None:
        self._site = site
        self._tokens = tokens
        self._audit = audit
        self._bootstrap_names = {entry.name for entry in config.tokens}
        self._network = network
        self._commit_timeout_s = COMMIT_TIMEOUT_LEASES * network.consortium.settings.lease_duration_s

    def list_routes(self) -> list[Route]:
        readers, admin = ("admin", "auditor"), ("admin",)
        return [
            Route("GET", "/v1/policy", self._get_policy, "Read the policy", readers, None, PolicyResponse),
            Route(
                "PATCH",
                "/v1/policy",
                self._change_policy,
                "Change the policy",
                admin,
                PolicyChange,
                PolicyResponse,
            ),
            Route("GET", "/v1/tokens", self._list_tokens, "List the named tokens", readers, None, TokenList),
            Route(
                "POST",
                "/v1/tokens",
                self._create_token,
                "Create a named token",
                admin,
                TokenRequest,
                TokenResponse,
                201,
            ),
            Route(
                "DELETE",
                "/v1/tokens/{name}",
                self._revoke_token,
                "Revoke a named token",
                admin,
                None,
                TokenSummary,
            ),
        ]

    async def _get_policy(self, request: web.Request) -> web.Response:
        return create_json_response(_describe_policy(await self._read_policy()))

    async def _change_policy(self, request: web.Request) -> web.Response:
        change = decode_json(await read_body(request, MAX_BODY_BYTES), PolicyChange)
        await self._record_change("policy_change", request, change=msgspec.to_builtins(change))
        for _ in range(MAX_COMMIT_ATTEMPTS):
            current_policy = await self._read_policy()
            _check_site_names(change, current_policy, set(self._network.list_foreign_sites()))
            policy = apply_change(current_policy, change)
            try:
                await self._site.call_leader(0, COMMIT_POLICY, policy, self._commit_timeout_s)
            except ConflictError:
                await asyncio.sleep(random.uniform(0, MAX_CONFLICT_DELAY_S))
            else:
                return create_json_response(_describe_policy(policy))
        raise ConflictError(f"the policy changed concurrently in each of {MAX_COMMIT_ATTEMPTS} attempts")

    async def _list_tokens(self, request: web.Request) -> web.Response:
        return create_json_response(TokenList(list(map(_describe_token, await self._tokens.read_tokens()))))

    async def _create_token(self, request: web.Request) -> web.Response:
        body = decode_json(await read_body(request, MAX_BODY_BYTES), TokenRequest)
        if body.name in self._bootstrap_names:
            raise ConflictError(f"name={body.name!r} belongs to a token of the configuration file")
        secret, now = create_secret(NAMED_PREFIX), time.time()
        token = StoredToken(
            name=body.name,
            role=body.role,
            sha256=hash_token(secret),
            created_at=now,
            expires_at=now + body.lifetime_s,
            created_by=get_token(request).name,
        )
        await self._record_change("token_creation", request, **msgspec.structs.asdict(body))
        await self._site.call_leader(0, ADD_TOKEN, token, self._commit_timeout_s)
        response = TokenResponse(**msgspec.structs.asdict(_describe_token(token)), secret=secret)
        return create_json_response(response, 201)

    async def _revoke_token(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        if name in self._bootstrap_names:
            raise ConflictError(f"name={name!r} is a bootstrap token; remove it from the configuration file")
        tokens = [token for token in await self._tokens.read_tokens() if token.name == name]
        if not tokens:
            raise NotFoundError(f"name={name!r} names no token of this site")
        # Only the newest token of a name can be valid.
        await self._record_change("token_revocation", request, name=name)
        await self._site.call_leader(0, REVOKE_TOKEN, tokens[-1].sha256, self._commit_timeout_s)
        await self._tokens.read_tokens()
        return create_json_response(_describe_token(msgspec.structs.replace(tokens[-1], is_revoked=True)))

    async def _read_policy(self) -> SitePolicy:
        return await self._site.call_any(READ_POLICY, Empty(), READ_TIMEOUT_S, 0)

    async def _record_change(self, kind: str, request: web.Request, /, **fields: object) -> None:
        """The record is durable before the change is attempted. The `request` record holds the outcome."""
        self._audit.record_event(kind, get_token(request), get_request_id(request), **fields)
        try:
            await self._audit.flush()
        except OSError as error:
            # A full disk must not keep an administrator from blocking a member or revoking a token.
            logger.error("the audit record of kind=%s is not durable yet: %s", kind, error)
