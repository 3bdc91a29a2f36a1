"""Commands that ask for foreign documents and decide other sites' requests."""

import time
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from tenbridge.cli.connection import Connection, JsonFlag, add_connection_options
from tenbridge.cli.output import print_json, print_table, print_text

if TYPE_CHECKING:
    from tenbridge.protocol.access_api import AccessRequest, AccessRequestPage

app = typer.Typer(help="Ask for foreign documents, and decide other sites' requests.", no_args_is_help=True)

RequestId = Annotated[str, typer.Argument(metavar="REQUEST_ID")]
Note = Annotated[str | None, typer.Option(help="A message to the requester.")]
Limit = Annotated[int, typer.Option(help="Requests per page.")]
Cursor = Annotated[str | None, typer.Option(help="Continue after the previous page.")]
Member = Annotated[str | None, typer.Option(help="List only the requests between you and this site.")]
OldestFirst = Annotated[bool, typer.Option("--oldest-first", help="Reverse the order.")]
# The gateway validates the value and names the valid ones.
State = Annotated[
    Any, typer.Option(parser=str, metavar="STATE", help="pending, approved, declined or ended.")
]


@app.command("request")
@add_connection_options
def request_access(
    connection: Connection,
    owner: Annotated[str, typer.Argument(help="The site of the hit.")],
    document_id: Annotated[str, typer.Argument(metavar="ID")],
    justification: Annotated[str, typer.Option(help="Why you need it; the owner's approver reads this.")],
    as_json: JsonFlag = False,
) -> None:
    """Ask another site for a document."""
    with connection.open_gateway("analyst") as client:
        _print_request(client.request_access(owner, document_id, justification), as_json)


@app.command("list")
@add_connection_options
def list_requests(
    connection: Connection,
    state: State = None,
    limit: Limit = 50,
    cursor: Cursor = None,
    member: Member = None,
    oldest_first: OldestFirst = False,
    as_json: JsonFlag = False,
) -> None:
    """List your own requests, newest first. The exit code is 1 if a site does not list its own."""
    with connection.open_gateway("analyst") as client:
        _print_page(
            client.list_access_requests(
                state, limit=limit, cursor=cursor, site=member, order="oldest" if oldest_first else "newest"
            ),
            as_json,
        )


@app.command("show")
@add_connection_options
def show_request(connection: Connection, request_id: RequestId, as_json: JsonFlag = False) -> None:
    """Print one of your requests, with the content that the owner released."""
    with connection.open_gateway("analyst") as client:
        _print_request(client.get_access_request(request_id), as_json)


@app.command("inbox")
@add_connection_options
def list_inbox(
    connection: Connection,
    state: State = None,
    limit: Limit = 50,
    cursor: Cursor = None,
    member: Member = None,
    oldest_first: OldestFirst = False,
    as_json: JsonFlag = False,
) -> None:
    """List the requests for your site's documents, newest first."""
    with connection.open_gateway("approver") as client:
        _print_page(
            client.list_access_inbox(
                state, limit=limit, cursor=cursor, site=member, order="oldest" if oldest_first else "newest"
            ),
            as_json,
        )


@app.command("review")
@add_connection_options
def review_request(connection: Connection, request_id: RequestId, as_json: JsonFlag = False) -> None:
    """Print a request of the inbox and the document that it asks for."""
    with connection.open_gateway("approver") as client:
        review = client.review_access_request(request_id)
    if as_json:
        print_json(review)
        return
    _print_request(review.request, as_json=False)
    if review.is_requester_blocked:
        print_text(f"BLOCKED: {review.request.requester_site} can read approved content once its block ends")
    if (document := review.document) is not None:
        _print_content(f"Document, revision {document.revision}", document.metadata, document.text)


@app.command("approve")
@add_connection_options
def approve_request(
    connection: Connection,
    request_id: RequestId,
    revision: Annotated[int, typer.Option(help="The revision that `review` printed.")],
    full_text: Annotated[bool, typer.Option("--full-text", help="Release the whole text.")] = False,
    excerpt: Annotated[
        list[str] | None, typer.Option(help="Release this passage of the text instead.")
    ] = None,
    field: Annotated[list[str] | None, typer.Option(help="Release this metadata field. Repeatable.")] = None,
    note: Note = None,
    as_json: JsonFlag = False,
) -> None:
    """Release chosen content to the requester."""
    if excerpt and len(excerpt) > 1:
        raise typer.BadParameter(
            "expected one passage; write [redacted] for omissions", param_hint="--excerpt"
        )
    with connection.open_gateway("approver") as client:
        request = client.approve_access_request(
            request_id,
            revision,
            full_text=full_text,
            excerpt=excerpt[0] if excerpt else None,
            metadata_fields=field or (),
            note=note,
        )
    _print_request(request, as_json)


@app.command("decline")
@add_connection_options
def decline_request(
    connection: Connection,
    request_id: RequestId,
    note: Note = None,
    if_state: Annotated[
        Any,
        typer.Option(
            parser=str, metavar="STATE", help="Fail unless the request is in this state: pending or approved."
        ),
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Decline a request, or withdraw its approval. Another user's approval needs --if-state approved."""
    with connection.open_gateway("approver") as client:
        _print_request(client.decline_access_request(request_id, note, if_state=if_state), as_json)


def _print_rows(requests: "list[AccessRequest]") -> None:
    rows = [
        (
            request.request_id,
            f"{request.state} ({request.end_reason or 'withdrawn'})"
            if request.end_reason or request.withdrawn
            else request.state,
            time.strftime("%Y-%m-%d %H:%M", time.gmtime(request.created_at)),
            f"{request.requester}@{request.requester_site}",
            request.document_id,
            request.justification,
        )
        for request in requests
    ]
    print_table(("request id", "state", "created (UTC)", "requester", "document", "justification"), rows)


def _print_page(page: "AccessRequestPage", as_json: bool) -> None:
    """Exit with 1 if the page lacks the requests of a site."""
    if as_json:
        print_json(page)
    else:
        _print_page_text(page)
    if page.missing_sites:
        raise typer.Exit(1)


def _print_page_text(page: "AccessRequestPage") -> None:
    _print_rows(page.requests)
    if page.site_counts:
        print_text(
            "By member: " + ", ".join(f"{site} {count:,}" for site, count in sorted(page.site_counts.items()))
        )
    if page.next_cursor is not None:
        print_text(f"More: --cursor {page.next_cursor}")
    for missing in page.missing_sites:
        print_text(f"NOT LISTED: {missing.site} ({missing.reason})")


def _print_request(request: "AccessRequest", as_json: bool) -> None:
    if as_json:
        print_json(request)
        return
    _print_rows([request])
    if request.note:
        print_text(f"\nNote: {request.note}")
    if (content := request.content) is not None:
        _print_content(
            "Released excerpt" if content.is_excerpt else "Released", content.metadata, content.text
        )


def _print_content(title: str, metadata: dict[str, Any], text: str | None) -> None:
    fields = f" {msgspec.json.encode(metadata).decode()}" if metadata else ""
    print_text(f"\n{title}:{fields}\n{text or ''}")
