"""JSON bodies of the access request routes, described in docs/how-to/access-requests.md."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from tenbridge.protocol.api import DocumentResponse, MissingSite, RequestBody

MAX_PAGE_SIZE = 200
REDACTION_MARKER = "[redacted]"

AccessRequestState = Literal["pending", "approved", "declined", "ended"]
PageOrder = Literal["newest", "oldest"]
DeniableState = Literal["pending", "approved"]
EndReason = Literal["document_deleted", "document_private", "content_changed"]
Remark = Annotated[str, Meta(max_length=2_000)]


class NewAccessRequest(RequestBody, frozen=True):
    """`site` and `id` are those of a hit.

    A user's requests for one document with one `request_key` are the same, whatever their justifications.
    """

    site: str
    id: str
    justification: Remark
    request_key: Annotated[str, Meta(max_length=64)] | None = None


class Approval(RequestBody, frozen=True):
    """`revision` is that of the reviewed document. `full_text` and `excerpt` exclude each other.

    `excerpt` is a passage of the document, in which "[redacted]" may replace any text.
    """

    revision: Annotated[int, Meta(ge=1, le=2**62)]
    full_text: bool = False
    excerpt: str | None = None
    metadata_fields: Annotated[tuple[str, ...], Meta(max_length=1_000)] = ()
    note: Remark | None = None


class Denial(RequestBody, frozen=True):
    """`if_state` is the state that the approver saw. Withdrawing another user's approval requires it."""

    note: Remark | None = None
    if_state: DeniableState | None = None


class PageQuery(RequestBody, frozen=True):
    """`cursor` is the previous page's `next_cursor`. `site` selects the other side of the requests."""

    state: AccessRequestState | None = None
    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE_SIZE)] = 50
    cursor: Annotated[str, Meta(min_length=1, max_length=200)] | None = None
    site: Annotated[str, Meta(max_length=63)] | None = None
    order: PageOrder = "newest"


class ReleasedContent(Struct, frozen=True):
    text: str | None
    is_excerpt: bool
    metadata: dict[str, Any]


class AccessRequest(Struct, frozen=True, kw_only=True):
    """`site` owns the document. Times are in seconds since the epoch, by the owner's clocks.

    An `ended` request has an `end_reason`, and no `justification`, `note` or `content`. Lists omit `content`.
    `withdrawn` says that it was approved before it was declined, so its content may have been read.
    """

    request_id: str
    site: str
    document_id: str
    requester_site: str
    requester: str
    state: AccessRequestState
    created_at: float
    decided_at: float | None = None
    justification: str | None = None
    note: str | None = None
    content: ReleasedContent | None = None
    end_reason: EndReason | None = None
    withdrawn: bool = False

    @property
    def cursor(self) -> str:
        """Sorts requests by creation time."""
        return f"{round(self.created_at * 1e6):020d}-{self.request_id}"


class AccessRequestPage(Struct, frozen=True):
    """Requests to `missing_sites` are absent.

    In the inbox, `site_counts` has each member's number of requests in the selected state, on all pages.
    """

    requests: list[AccessRequest]
    next_cursor: str | None
    missing_sites: list[MissingSite]
    site_counts: dict[str, int] | None = None


class AccessReview(Struct, frozen=True):
    """`document` is the current revision, or null once the request is declined or has ended.

    `is_requester_blocked` says that the policy refuses the requester's site. It is null if that is unknown.
    """

    request: AccessRequest
    document: DocumentResponse | None
    is_requester_blocked: bool | None = None
