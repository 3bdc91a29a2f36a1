"""Access requests between sites. A request is stored only at the owner, in its document's shard."""

import re
import reprlib
from collections.abc import Iterable

from msgspec import Struct

from tenbridge.errors import NotFoundError
from tenbridge.protocol.access_api import AccessRequest, Approval, Denial, PageQuery
from tenbridge.protocol.method import Caller, Empty, Method

_REQUEST_ID = re.compile(r"([a-z0-9-]{1,63})\.([0-9]{1,2})\.[0-9a-f]{32}")


def format_request_id(site: str, shard: int, digest: bytes) -> str:
    return f"{site}.{shard}.{digest[:16].hex()}"


def parse_request_id(request_id: str) -> tuple[str, int]:
    """Return the owning site and the shard."""
    if (match := _REQUEST_ID.fullmatch(request_id)) is None:
        raise create_unknown_request_error(request_id)
    return match[1], int(match[2])


def create_unknown_request_error(request_id: str) -> NotFoundError:
    return NotFoundError(f"request_id={reprlib.repr(request_id)} names no access request that you may read")


def select_page(requests: Iterable[AccessRequest], page: PageQuery) -> list[AccessRequest]:
    """Return one request more than `page.limit`, which tells that another page exists."""
    return sorted(requests, key=lambda request: request.cursor, reverse=page.order == "newest")[
        : page.limit + 1
    ]


class Submission(Struct, frozen=True):
    """Equal `key`s from one user name one request. `audit_id` is the id of the HTTP request."""

    requester: str
    audit_id: str
    key: bytes
    document_id: str
    justification: str


class OwnRequestQuery(Struct, frozen=True):
    """Without `requester`, it reads the request of any user of the calling site, but not its content."""

    requester: str | None
    audit_id: str
    request_id: str
    # The owner's closure revision in the caller's rollout record.
    min_policy_revision: int = 0


class OwnPageQuery(Struct, frozen=True):
    requester: str
    page: PageQuery


class ShardPageQuery(Struct, frozen=True):
    """`requester` is a site and a user name; None selects everyone's requests."""

    shard: int
    requester: tuple[str, str] | None
    page: PageQuery


class ShardPage(Struct, frozen=True):
    """`site_counts` is as in `AccessRequestPage`, and empty for one requester's list."""

    requests: list[AccessRequest]
    site_counts: dict[str, int]


class RequesterQuery(Struct, frozen=True):
    shard: int
    requester_site: str


class Decision(Struct, frozen=True):
    """Exactly one of `approval` and `denial` is set. Only log entries of release 0.1 lack `approver`.

    Earlier releases lack `keeps_numbers`, so their excerpts may start or end inside a number.
    """

    request_id: str
    decided_at: float
    approval: Approval | None = None
    denial: Denial | None = None
    approver: str | None = None
    keeps_numbers: bool = False


class CancellableDecision(Struct, frozen=True):
    """`request_digest` is that of the HTTP request."""

    since_level = 2

    decision: Decision
    request_digest: bytes


_FOREIGN, _OWN = Caller.FOREIGN_GATEWAY, Caller.OWN_GATEWAY | Caller.OWN_NODE

# A `bytes` reply is an `AccessRequest` or `AccessReview` in JSON: MessagePack cannot hold every number that
# metadata may contain.

# Served by any node, which takes the requesting site from the caller's certificate.
SUBMIT_ACCESS_REQUEST = Method("submit_access_request", Submission, AccessRequest, _FOREIGN)
READ_OWN_ACCESS_REQUEST = Method("read_own_access_request", OwnRequestQuery, bytes, _FOREIGN)
LIST_OWN_ACCESS_REQUESTS = Method("list_own_access_requests", OwnPageQuery, list[AccessRequest], _FOREIGN)
# Returns the names of the calling site's users that have a request here.
LIST_OWN_REQUESTERS = Method("list_own_requesters", Empty, set[str], _FOREIGN)

# Served by the replicas of one shard. A list holds up to `page.limit + 1` requests.
ADD_ACCESS_REQUEST = Method("add_access_request", AccessRequest, AccessRequest, Caller.OWN_NODE)
READ_ACCESS_REQUEST = Method("read_access_request", str, bytes, Caller.OWN_NODE)
REVIEW_ACCESS_REQUEST = Method("review_access_request", str, bytes, Caller.OWN_GATEWAY)
DECIDE_ACCESS_REQUEST = Method("decide_access_request", Decision, bytes, Caller.OWN_GATEWAY)
DECIDE_UNLESS_CANCELLED = Method(
    "decide_unless_cancelled", CancellableDecision, bytes, Caller.OWN_GATEWAY, since_level=2
)
LIST_ACCESS_REQUESTS = Method("list_access_requests", ShardPageQuery, ShardPage, _OWN)
LIST_REQUESTERS = Method("list_requesters", RequesterQuery, set[str], Caller.OWN_NODE)
