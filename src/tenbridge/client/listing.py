"""Lists the own site's records."""

from collections.abc import AsyncIterator, Iterator
from typing import TYPE_CHECKING
from urllib.parse import urlencode

from tenbridge.client.session import Operation, Session, create_write
from tenbridge.protocol.listing import DEFAULT_LIST_LIMIT, MAX_LIST_LIMIT, DocumentPage, ListedDocument

if TYPE_CHECKING:
    from tenbridge.client.gateway import AsyncClient, Client


def list_documents(
    session: Session,
    /,
    cursor: str | None = None,
    limit: int = DEFAULT_LIST_LIMIT,
    *,
    private_only: bool = False,
) -> Operation[DocumentPage]:
    """Return one page of the records' ids, revisions and flags. Retries as long as a write."""
    options = {"cursor": cursor, "private_only": private_only and "true"}
    query = urlencode({"limit": limit} | {name: value for name, value in options.items() if value})
    return session.fetch_json(create_write("GET", f"/v1/documents?{query}"), DocumentPage)


def iterate_documents(client: "Client", /, *, private_only: bool = False) -> Iterator[ListedDocument]:
    """Yield every record. One that is written meanwhile may appear again, with its newer revision."""
    cursor: str | None = ""
    while cursor is not None:
        page = client.list_documents(cursor, MAX_LIST_LIMIT, private_only=private_only)
        yield from page.documents
        cursor = page.next_cursor


async def iterate_documents_async(
    client: "AsyncClient", /, *, private_only: bool = False
) -> AsyncIterator[ListedDocument]:
    """Like `Client.iterate_documents`."""
    cursor: str | None = ""
    while cursor is not None:
        page = await client.list_documents(cursor, MAX_LIST_LIMIT, private_only=private_only)
        for document in page.documents:
            yield document
        cursor = page.next_cursor
