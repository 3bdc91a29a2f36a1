"""Operations on a site's policy, named tokens and audit logs."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from urllib.parse import quote

from msgspec import UNSET, UnsetType

from tenbridge.client.batching import encode_json
from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.config import TokenRole
from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.admin_api import (
    DEFAULT_TOKEN_LIFETIME_S,
    AuditPage,
    AuditQuery,
    PolicyChange,
    PolicyResponse,
    ShareFilters,
    TokenList,
    TokenRequest,
    TokenResponse,
    TokenSummary,
)
from tenbridge.protocol.placement import SitePlacement


def get_policy(session: Session, /) -> Operation[PolicyResponse]:
    """Return what the site gives to other members."""
    return session.fetch_json(Call("GET", "/v1/policy"), PolicyResponse)


def change_policy(
    session: Session,
    /,
    *,
    released_fields: Sequence[str] | UnsetType = UNSET,
    serve_foreign: bool | UnsetType = UNSET,
    block_sites: Sequence[str] = (),
    unblock_sites: Sequence[str] = (),
    default_quota: int | UnsetType | None = UNSET,
    quotas: Mapping[str, int | None] | None = None,
    train: bool | UnsetType = UNSET,
    excluded_terms: Sequence[str] | UnsetType = UNSET,
    send_terms: bool | UnsetType = UNSET,
    release_matched_terms: bool | UnsetType = UNSET,
    require_purpose: bool | UnsetType = UNSET,
    default_private: bool | UnsetType = UNSET,
    share_filters: ShareFilters | UnsetType | None = UNSET,
    reopen: bool = False,
    if_revision: int | None = None,
    if_closure_id: int | None = None,
    accept_revived: bool = False,
) -> Operation[PolicyResponse]:
    """Change the given settings. Every search that is sent after the return obeys them.

    Quotas are in queries per minute, and None removes one. `train` and `excluded_terms` apply from the next
    round on. `reopen` ends the closure that follows a restore or a loss of data. Without `send_terms`, the
    site's own searches rank densely. Without `release_matched_terms`, other members get no `matched_terms`.
    `share_filters` replaces all filters. Each limits one member, or with "*" every other, to the documents
    whose metadata passes it. `reopen` raises ConflictError while the loss has undone a delete, a private flag
    or a withdrawal, unless you pass `accept_revived`.
    """
    change = PolicyChange(
        released_fields=UNSET
        if released_fields is UNSET
        else _list_names("released_fields", released_fields),
        serve_foreign=serve_foreign,
        block_sites=_list_names("block_sites", block_sites),
        unblock_sites=_list_names("unblock_sites", unblock_sites),
        default_quota=default_quota,
        quotas=dict(quotas or {}),
        train=train,
        excluded_terms=UNSET if excluded_terms is UNSET else _list_names("excluded_terms", excluded_terms),
        send_terms=send_terms,
        release_matched_terms=release_matched_terms,
        require_purpose=require_purpose,
        default_private=default_private,
        share_filters=share_filters,
        reopen=reopen,
        if_revision=if_revision,
        if_closure_id=if_closure_id,
        accept_revived=accept_revived,
    )
    return session.fetch_json(create_write("PATCH", "/v1/policy", encode_json(change)), PolicyResponse)


def resize_site(
    session: Session, /, addresses: Mapping[str, str], spare_count: int = 0
) -> Operation[SitePlacement]:
    """Start to move the replicas to the nodes with these names and addresses, and remove all other nodes.

    `spare_count` of them hold no replica. `get_status().placement` has the progress.
    """
    nodes = [{"name": name, "address": address} for name, address in addresses.items()]
    body = encode_json({"nodes": nodes, "spare_count": spare_count})
    return session.fetch_json(create_write("PUT", "/v1/nodes", body), SitePlacement)


def create_token(
    session: Session, /, name: str, role: TokenRole, lifetime_s: float = DEFAULT_TOKEN_LIFETIME_S
) -> Operation[TokenResponse]:
    """Create a token for all of the site's gateways. If the reply is lost, revoke `name` and repeat."""
    body = encode_json(TokenRequest(name, role, lifetime_s))
    return session.fetch_json(create_write("POST", "/v1/tokens", body), TokenResponse)


def list_tokens(session: Session, /) -> Operation[list[TokenSummary]]:
    """Return the named tokens, oldest first."""
    return (yield from session.fetch_json(Call("GET", "/v1/tokens"), TokenList)).tokens


def revoke_token(session: Session, /, name: str) -> Operation[TokenSummary]:
    """Revoke a named token. No gateway accepts it more than three seconds after the return."""
    return session.fetch_json(create_write("DELETE", f"/v1/tokens/{quote(name, safe='')}"), TokenSummary)


def query_audit(
    session: Session,
    /,
    *,
    request_id: str | None = None,
    kind: str | None = None,
    user: str | None = None,
    since: datetime | None = None,
    until: datetime | None = None,
    limit: int = 1_000,
    include_nodes: bool = True,
    cursor: dict[str, int] | None = None,
) -> Operation[AuditPage]:
    """Return one page of the logs of one gateway and the site's nodes. Pass its `cursor` for the next."""
    query = AuditQuery(
        request_id=request_id,
        kind=kind,
        user=user,
        since=since,
        until=until,
        limit=limit,
        include_nodes=include_nodes,
        cursor=cursor,
    )
    return session.fetch_json(Call("POST", "/v1/audit/query", encode_json(query)), AuditPage)


def _list_names(parameter: str, names: Sequence[str]) -> list[str]:
    if isinstance(names, str):
        raise InvalidRequestError(f"{parameter}={names!r} must be a list of names, not one string")
    return list(names)
