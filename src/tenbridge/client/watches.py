"""The SDK's operations on watches."""

from collections.abc import Mapping
from typing import Any
from urllib.parse import quote, urlencode

from tenbridge.client.batching import encode_json
from tenbridge.client.session import Call, Operation, Session, create_write
from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.watch_api import MAX_EVENT_PAGE_SIZE, Watch, WatchDeletion, WatchEventPage, WatchList

_PATH = "/v1/watches"


def create_watch(session: Session, /, query: str = "", **options: Any) -> Operation[Watch]:
    """Get one event for each document that starts to match. `options` are arguments of `search`.

    The search needs `terms`, `names`, or an identifier in `query`. Check the result's `notices`.
    """
    search: Mapping[str, Any] = {"query": query or None, **options}
    body = encode_json({"search": {name: value for name, value in search.items() if value is not None}})
    return session.fetch_json(create_write("POST", _PATH, body), Watch)


def list_watches(session: Session, /, *, user: str | None = None) -> Operation[list[Watch]]:
    """Return your watches, or as `admin` those of `user`, oldest first.

    Check `delays`: the events of those sites come later.
    """
    path = _PATH if user is None else f"{_PATH}?{urlencode({'user': user})}"
    return (yield from session.fetch_json(Call("GET", path), WatchList)).watches


def delete_watch(session: Session, /, watch_id: str) -> Operation[None]:
    """End one of your watches, or as `admin` any user's. Its events stay."""
    if not watch_id.isalnum():
        raise InvalidRequestError(f"watch_id={watch_id!r} must consist of letters and digits")
    yield from session.fetch_json(create_write("DELETE", f"{_PATH}/{quote(watch_id)}"), WatchDeletion)


def list_watch_events(
    session: Session, /, cursor: str | None = None, *, limit: int = MAX_EVENT_PAGE_SIZE
) -> Operation[WatchEventPage]:
    """Return the events of your watches after `cursor`, oldest first. Keep its `next_cursor`."""
    query = urlencode({"cursor": cursor or "", "limit": limit})
    return session.fetch_json(Call("GET", f"/v1/watch-events?{query}"), WatchEventPage)
