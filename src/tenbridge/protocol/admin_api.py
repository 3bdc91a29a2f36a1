"""JSON bodies of the policy, token and audit routes, described in docs/how-to/access-control.md."""

from datetime import datetime
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field, json

from tenbridge.config import TokenRole
from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.api import RequestBody
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.policy import Quota, ShareFilter

DEFAULT_TOKEN_LIFETIME_S = 90 * 86_400
MAX_TOKEN_LIFETIME_S = 3_650 * 86_400

TokenState = Literal["valid", "expired", "revoked", "suspended"]
FieldNames = Annotated[list[Annotated[str, Meta(min_length=1, max_length=256)]], Meta(max_length=256)]
SiteNames = Annotated[list[str], Meta(max_length=1024)]
# By member, or "*" for every other: a filter as in a search, or several that must all hold.
ShareFilters = dict[str, dict[str, Any] | list[dict[str, Any]]]


def encode_share_filters(share_filters: ShareFilters) -> dict[str, ShareFilter]:
    return {
        site: tuple(
            json.encode(each, order="sorted").decode()
            for each in (filters if isinstance(filters, list) else [filters])
            if each
        )
        for site, filters in sorted(share_filters.items())
    }


def describe_share_filters(share_filters: dict[str, ShareFilter]) -> ShareFilters:
    return {
        site: list(map(json.decode, texts)) if len(texts) > 1 else json.decode(texts[0] if texts else "{}")
        for site, texts in share_filters.items()
    }


class PolicyChange(RequestBody, frozen=True, kw_only=True):
    """Absent members change nothing. Quotas are in queries per minute, and null removes one.

    With `if_revision`, the change applies only to that revision. `reopen` ends the closure that follows a
    loss of data. With `if_closure_id`, it is refused if a further loss has closed the site.
    It is also refused while a lost delete, private flag or withdrawal is undone, unless `accept_revived`.
    `share_filters` replaces all filters.
    """

    released_fields: FieldNames | UnsetType = UNSET
    serve_foreign: bool | UnsetType = UNSET
    block_sites: SiteNames = field(default_factory=list)
    unblock_sites: SiteNames = field(default_factory=list)
    default_quota: Quota | UnsetType | None = UNSET
    quotas: dict[str, Quota | None] = field(default_factory=dict)
    train: bool | UnsetType = UNSET
    excluded_terms: list[str] | UnsetType = UNSET
    send_terms: bool | UnsetType = UNSET
    release_matched_terms: bool | UnsetType = UNSET
    require_purpose: bool | UnsetType = UNSET
    default_private: bool | UnsetType = UNSET
    share_filters: ShareFilters | UnsetType | None = UNSET
    reopen: bool = False
    if_revision: Annotated[int, Meta(ge=-(1 << 62), le=1 << 62)] | None = None
    if_closure_id: Annotated[int, Meta(ge=0, le=1 << 62)] | None = None
    accept_revived: Annotated[bool, gate_field(2)] = False


class PolicyResponse(Struct, frozen=True, kw_only=True):
    """Quotas are in queries per minute. `default_quota` applies to each member that is not in `quotas`.

    While `closed_reason` is not null, the site refuses all other members and does not train.
    `closure_id` then changes with each further loss of data.
    Without `send_terms`, the site's own searches rank densely and send no hashes of scored words.
    """

    revision: int
    released_fields: list[str]
    serve_foreign: bool
    blocked_sites: list[str]
    default_quota: int | None
    quotas: dict[str, int]
    train: bool
    excluded_terms: list[str]
    send_terms: bool
    release_matched_terms: bool
    closed_reason: str | None
    closure_id: int | None = None
    require_purpose: bool = False
    default_private: bool = False
    share_filters: ShareFilters = {}


class TokenRequest(RequestBody, frozen=True):
    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._@+-]{0,127}(?![\s\S])")]
    role: TokenRole
    lifetime_s: Annotated[float, Meta(ge=1, le=MAX_TOKEN_LIFETIME_S)] = DEFAULT_TOKEN_LIFETIME_S


class TokenSummary(Struct, frozen=True, kw_only=True):
    name: str
    role: TokenRole
    state: TokenState
    created_at: datetime
    expires_at: datetime
    created_by: str


class TokenResponse(TokenSummary, frozen=True, kw_only=True):
    """`secret` is shown this once; the site stores only its digest."""

    secret: str


class TokenList(Struct, frozen=True):
    tokens: list[TokenSummary]


class AuditRecord(Struct, frozen=True, kw_only=True, gc=False):
    """For a search from another member, `user` is a pseudonym. `block` is the block's sequence number."""

    time: datetime
    process: str
    block: int
    kind: str
    request_id: str | None
    user: str | None
    role: str | None
    fields: dict[str, Any]


class AuditQuery(RequestBody, frozen=True, kw_only=True):
    """`since` is inclusive and `until` exclusive. `cursor` continues an earlier query with the same filters.

    A page ends with the block in which a log reaches `limit` records, so it can be longer. A very large block
    spans several pages.
    """

    request_id: Annotated[str, Meta(pattern=r"^[0-9a-f]{32}(?![\s\S])")] | None = None
    kind: str | None = None
    user: str | None = None
    since: Annotated[datetime, Meta(tz=True)] | None = None
    until: Annotated[datetime, Meta(tz=True)] | None = None
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 1_000
    include_nodes: bool = True
    cursor: dict[str, Annotated[int, Meta(ge=0, lt=1 << 62)]] | None = None

    def __post_init__(self) -> None:
        if self.since and self.until and self.since.tzinfo and self.until.tzinfo and self.since > self.until:
            raise InvalidRequestError(f"since={self.since} is after until={self.until}")


class AuditPage(Struct, frozen=True, kw_only=True):
    """Records of this gateway and the site's nodes. `cursor` is null on the last page.

    `problems` names each process whose log could not be read, with the cause.
    With `include_nodes`, the first page lists the site's `other_gateways`, which serve their own logs.
    """

    records: list[AuditRecord]
    cursor: dict[str, int] | None
    problems: dict[str, str]
    gateway: str = ""
    other_gateways: list[str] = []
