"""JSON bodies of the watch routes and of the webhook, described in docs/how-to/watches.md."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from tenbridge.protocol.api import MissingReason, Notice, RequestBody, SearchRequest

MAX_EVENT_PAGE_SIZE = 1_000

DelayReason = Literal[MissingReason, "catching_up", "too_broad", "withheld"]


class WatchedSearch(SearchRequest, frozen=True):
    """A search whose `query` is optional. Only its identifiers, conditions and `purpose` have an effect."""

    query: str = ""


class NewWatch(RequestBody, frozen=True):
    search: WatchedSearch


class WatchDelay(Struct, frozen=True, gc=False):
    """The documents that `site` has saved in the last `delay_s` seconds may still lack their events."""

    site: str
    reason: DelayReason
    delay_s: float


class Watch(Struct, frozen=True):
    """`created_at` is in seconds since the epoch. A watch is `delayed` while it has `delays`.

    The response to its creation has the `notices` of the same search. Later, one says why to replace it.
    """

    watch_id: str
    search: dict[str, Any]
    created_at: float
    status: Literal["current", "delayed"]
    delays: list[WatchDelay]
    notices: list[Notice] = []


class WatchListQuery(RequestBody, frozen=True):
    """An administrator names the `user` whose watches are listed."""

    user: str | None = None


class WatchList(Struct, frozen=True):
    """Oldest first."""

    watches: list[Watch]


class WatchDeletion(Struct, frozen=True):
    watch_id: str


class WatchEvent(Struct, frozen=True, gc=False):
    """`site` and `id` are those of a hit. `event_id` depends only on the watch and the document."""

    event_id: str
    watch_id: str
    site: str
    id: str
    detected_at: float


class EventQuery(RequestBody, frozen=True):
    """`cursor` is the previous page's `next_cursor`."""

    cursor: Annotated[str, Meta(pattern="^[0-9]{0,18}$")] = ""
    limit: Annotated[int, Meta(ge=1, le=MAX_EVENT_PAGE_SIZE)] = MAX_EVENT_PAGE_SIZE


class WatchEventPage(Struct, frozen=True):
    """Oldest first. `next_cursor` also returns the events that do not exist yet."""

    events: list[WatchEvent]
    next_cursor: str
    has_more: bool


class OwnedEvent(WatchEvent, frozen=True):
    """`user` owns the watch."""

    user: str


class WebhookBody(Struct, frozen=True):
    events: list[OwnedEvent]
