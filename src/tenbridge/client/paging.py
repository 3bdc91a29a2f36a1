"""Follows the cursors of a search."""

from collections.abc import AsyncIterator, Iterator
from typing import TYPE_CHECKING, Any

from tenbridge.errors import LimitExceededError
from tenbridge.limits import MAX_K
from tenbridge.protocol.api import SearchResponse

if TYPE_CHECKING:
    from tenbridge.client.gateway import AsyncClient, Client


def search_pages(
    client: "Client", /, query: str = "", k: int = MAX_K, **options: Any
) -> Iterator[SearchResponse]:
    """Yield each page of `search`. `k` is halved while a page's documents exceed the limit of a response.

    A site's hits are complete unless it is in the `missing_sites` of the last page.
    A cutover raises CursorExpiredError.
    """
    options = _copy_iterators(options)
    while True:
        try:
            response = client.search(query, k, **options)
        except LimitExceededError as error:
            k = _reduce_page_size(k, error)
            continue
        options["cursor"] = response.next_cursor
        yield response
        if options["cursor"] is None:
            return


async def search_pages_async(
    client: "AsyncClient", /, query: str = "", k: int = MAX_K, **options: Any
) -> AsyncIterator[SearchResponse]:
    """Like `Client.search_pages`."""
    options = _copy_iterators(options)
    while True:
        try:
            response = await client.search(query, k, **options)
        except LimitExceededError as error:
            k = _reduce_page_size(k, error)
            continue
        options["cursor"] = response.next_cursor
        yield response
        if options["cursor"] is None:
            return


def _copy_iterators(options: dict[str, Any]) -> dict[str, Any]:
    return {name: list(value) if isinstance(value, Iterator) else value for name, value in options.items()}


def _reduce_page_size(k: int, error: LimitExceededError) -> int:
    if k == 1 or "max_response_bytes" not in error.fields:
        raise error
    return k // 2
