"""The SDK's operations on access requests."""

from collections.abc import Sequence
from urllib.parse import urlencode

import msgspec

from tenbridge.client.batching import encode_json
from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.protocol.access_api import (
    AccessRequest,
    AccessRequestPage,
    AccessRequestState,
    AccessReview,
    Approval,
    DeniableState,
    Denial,
    NewAccessRequest,
    PageOrder,
    PageQuery,
)
from tenbridge.protocol.access_requests import parse_request_id

_OWN_PATH = "/v1/access-requests"
_INBOX_PATH = "/v1/access-inbox"


def request_access(
    session: Session, /, site: str, document_id: str, justification: str
) -> Operation[AccessRequest]:
    """Ask `site` for the document of a hit. Its approver reads your user name and `justification`."""
    body = encode_json(NewAccessRequest(site, document_id, justification))
    return session.fetch_json(create_write("POST", _OWN_PATH, body), AccessRequest)


def list_access_requests(
    session: Session,
    /,
    state: AccessRequestState | None = None,
    *,
    limit: int = 50,
    cursor: str | None = None,
    site: str | None = None,
    order: PageOrder = "newest",
) -> Operation[AccessRequestPage]:
    """Return a page of your own requests, to all sites or to `site`, without their content."""
    return _fetch_page(session, _OWN_PATH, PageQuery(state, limit, cursor, site, order))


def get_access_request(session: Session, /, request_id: str) -> Operation[AccessRequest]:
    """Return one of your own requests. Once it is approved, `content` holds what the owner released."""
    return session.fetch_json(Call("GET", _get_request_path(_OWN_PATH, request_id)), AccessRequest)


def list_access_inbox(
    session: Session,
    /,
    state: AccessRequestState | None = None,
    *,
    limit: int = 50,
    cursor: str | None = None,
    site: str | None = None,
    order: PageOrder = "newest",
) -> Operation[AccessRequestPage]:
    """Return a page of the requests for this site's documents, from all sites or from `site`."""
    return _fetch_page(session, _INBOX_PATH, PageQuery(state, limit, cursor, site, order))


def review_access_request(session: Session, /, request_id: str) -> Operation[AccessReview]:
    """Return a request of the inbox with the current revision of its document."""
    return session.fetch_json(Call("GET", _get_request_path(_INBOX_PATH, request_id)), AccessReview)


def approve_access_request(
    session: Session,
    /,
    request_id: str,
    revision: int,
    *,
    full_text: bool = False,
    excerpt: str | None = None,
    metadata_fields: Sequence[str] = (),
    note: str | None = None,
) -> Operation[AccessRequest]:
    """Release the chosen content. Raises ConflictError unless the document still has `revision`."""
    body = encode_json(Approval(revision, full_text, excerpt, tuple(metadata_fields), note))
    path = f"{_get_request_path(_INBOX_PATH, request_id)}/approval"
    return session.fetch_json(create_write("POST", path, body), AccessRequest)


def decline_access_request(
    session: Session, /, request_id: str, note: str | None = None, *, if_state: DeniableState | None = None
) -> Operation[AccessRequest]:
    """Decline a pending request, or withdraw the content of an approved one.

    Raises ConflictError unless the request has `if_state`. Without it, only your own approval is withdrawn.
    """
    path = f"{_get_request_path(_INBOX_PATH, request_id)}/denial"
    return session.fetch_json(create_write("POST", path, encode_json(Denial(note, if_state))), AccessRequest)


def _fetch_page(session: Session, path: str, page: PageQuery) -> Operation[AccessRequestPage]:
    return session.fetch_json(
        Call("GET", f"{path}?{urlencode(msgspec.to_builtins(page))}"), AccessRequestPage
    )


def _get_request_path(collection_path: str, request_id: str) -> str:
    # A well-formed id needs no escaping, and any other could select a different route.
    parse_request_id(request_id)
    return f"{collection_path}/{request_id}"
