"""Messages of watches.

Shard 0 of the asking site stores the watches. One of its gateways, the *poller*, asks every site for the
matches among the rows that follow a position. A *lane* is the watches that share such a position.

Unless noted, a time is a site's steady time (`node/state/steady_clock.py`).
"""

import hashlib
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Annotated, Generic, TypeVar

from msgspec import Meta, Struct

from tenbridge.errors import UnavailableError
from tenbridge.limits import MAX_QUERY_BYTES
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.chunk_ids import get_record_id
from tenbridge.protocol.feature_levels import gate_field
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.policy import ShareFilter, SitePolicy, is_stated_purpose
from tenbridge.protocol.search import Selection
from tenbridge.protocol.watch_api import DelayReason, OwnedEvent

ResultT = TypeVar("ResultT")

WATCHES_PER_PAGE = 256
QUERY_BYTES_PER_NUMBER = 16 * 1024
# Each page of a lane holds a watch.
MAX_PAGE_COUNT = MAX_WATCHES = 50_000
# Every watched node keeps these in memory. A name takes about 8 KB.
MAX_TOTAL_QUERY_BYTES = 96 * 1024 * 1024
# The documents of one site that may already match a new watch.
MAX_BASELINE_MATCHES = 50_000
BASELINE_TIME_BYTES = RECORD_DIGEST_BYTES = 8
# How long a creation waits for the baseline of a site, and for that of a site which is known to fail.
BASELINE_WAIT_S, FAILING_BASELINE_WAIT_S = 4.0, 0.5
# A later baseline takes the writes from this long before the end of that wait as new. It covers the errors of
# the conversion between the sites' clocks.
CLOCK_MARGIN_S = 0.25
# Each site then receives about four polls a second, whatever the size of the consortium.
POLL_INTERVAL_S_PER_MEMBER = 0.25
MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S = 1.0, 15.0
MEMBER_DIGEST_BYTES = 4
_MAX_UPLOAD_BYTES = 4 * 1024 * 1024

_Number = Annotated[int, Meta(ge=0, le=2**62)]


def compute_poll_interval(member_count: int) -> float:
    return min(max(POLL_INTERVAL_S_PER_MEMBER * member_count, MIN_POLL_INTERVAL_S), MAX_POLL_INTERVAL_S)


def hash_member(site: str) -> bytes:
    return hashlib.blake2b(site.encode(), digest_size=MEMBER_DIGEST_BYTES).digest()


def hash_record(document_id: str) -> bytes:
    """All chunks of a record have one digest, so a record gives one event."""
    return hashlib.blake2b(get_record_id(document_id).encode(), digest_size=RECORD_DIGEST_BYTES).digest()


def encode_baseline(time_ms: int, digests: Iterable[bytes]) -> bytes:
    """`digests` are the `hash_record` values of the records that matched at the site's `time_ms`."""
    return time_ms.to_bytes(BASELINE_TIME_BYTES) + b"".join(sorted(digests))


class Lane(Struct, frozen=True, array_like=True, gc=False):
    """A site may refuse the watches without a purpose, which must not delay the others."""

    site: str
    has_purpose: bool


class StoredWatch(Struct, frozen=True, kw_only=True, gc=False):
    """`search` is JSON. `sites` is None for all members. `filter_fields` are the metadata fields it tests.

    `query_bytes` is the size of its `WatchQuery`. The shard assigns ascending numbers, and skips some after
    a large query, which bounds the size of a page. `created_at` is a Unix time. At feature level 1 it is
    the steady time too. `member_digests` joins the `hash_member` values of the members at that time.
    """

    watch_id: str
    owner: str
    search: bytes
    origin: QueryOrigin
    sites: frozenset[str] | None
    filter_fields: frozenset[str]
    query_bytes: int = 0
    number: int = 0
    created_at: float = 0.0
    failing_sites: frozenset[str] = frozenset()
    steady_created_at: Annotated[float | None, gate_field(2)] = None
    member_digests: Annotated[bytes | None, gate_field(2)] = None

    @property
    def creation_time(self) -> float:
        return self.created_at if self.steady_created_at is None else self.steady_created_at

    @property
    def has_purpose(self) -> bool:
        return is_stated_purpose(self.origin.purpose)

    def get_baseline_wait(self, site: str) -> float:
        return FAILING_BASELINE_WAIT_S if site in self.failing_sites else BASELINE_WAIT_S

    def precedes_member(self, site: str) -> bool:
        """Return whether `site` is known to have joined the consortium after the creation."""
        digest, digests = hash_member(site), self.member_digests
        return digests is not None and not any(
            digests.startswith(digest, start) for start in range(0, len(digests), MEMBER_DIGEST_BYTES)
        )

    def is_in_lane(self, lane: Lane) -> bool:
        return lane.has_purpose == self.has_purpose and (self.sites is None or lane.site in self.sites)


class LaneProgress(Struct, frozen=True):
    """The lane's watches below `next_number` have a baseline, or are among `broad_numbers`.

    Every match of theirs that precedes `position` is recorded, as is each from before `checked_at`.
    """

    lane: Lane
    position: bytes = b""
    next_number: int = 0
    checked_at: float = 0.0
    broad_numbers: frozenset[int] = frozenset()


class LaneReport(Struct, frozen=True):
    """What the poller has last observed. `released_fields` is None if the site shows all, or is unknown."""

    lane: Lane
    checked_at: float
    failure: DelayReason | None = None
    baseline_failure: DelayReason | None = None
    released_fields: frozenset[str] | None = None


class Match(Struct, frozen=True, array_like=True, gc=False):
    """A record that is not `is_new` has matched since before its watch's start time, and joins the baseline.

    `start_time_ms` is the site's time at which it matched again after a write had ended that, or 0.
    """

    number: int
    document_id: str
    is_new: bool = True
    start_time_ms: int = 0


class LaneUpdate(Struct, frozen=True):
    """`baselines` has the result of `encode_baseline` for each new watch that has matches."""

    session_id: str
    progress: LaneProgress
    matches: list[Match] = []
    baselines: dict[int, bytes] = {}


class PollerRequest(Struct, frozen=True):
    """`session_id` is empty unless the gateway is the poller. It knows the watches below `next_number`."""

    session_id: str = ""
    next_number: int = 0
    deletion_count: int = 0
    reports: list[LaneReport] = []
    has_webhook: bool = False


class PollerReply(Struct, frozen=True, kw_only=True):
    """`session_id` is empty unless the caller is the poller. A new one invalidates what the caller knows.

    `watches` are the next unknown ones, and `progress` is sent with a new session. `live_numbers` is set
    after a deletion. `time` is that of the node `leader`.
    """

    leader: str
    time: float
    next_number: int
    is_idle: bool = False
    session_id: str = ""
    watches: list[StoredWatch] = []
    progress: list[LaneProgress] = []
    deletion_count: int = 0
    live_numbers: set[int] | None = None
    has_undelivered_events: bool = False


class WatchPageQuery(Struct, frozen=True):
    owner: str
    start_number: int


class WatchPage(Struct, frozen=True):
    """`next_number` is None on the last page. `time` is that of the answering node."""

    watches: list[StoredWatch]
    next_number: int | None
    progress: list[LaneProgress]
    reports: list[LaneReport]
    time: float


class WatchDeletionRequest(Struct, frozen=True):
    """An administrator's request has an empty `owner`, which the leader fills in."""

    watch_id: str
    owner: str
    key: bytes


class EventPageQuery(Struct, frozen=True):
    """Without `owner`, it selects every user's events that the webhook has not acknowledged."""

    owner: str | None
    after_sequence: int
    limit: int


class WatchQuery(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What a watched site receives. A match satisfies `selection`, and has one of `identifiers`, if any."""

    number: _Number
    selection: Selection
    identifiers: Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(max_length=MAX_QUERY_BYTES)]
    origin: QueryOrigin


class QueryPages(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Names encoded lists of `WatchQuery`, with ascending numbers. The receiver keeps them in memory."""

    digests: Annotated[list[Annotated[bytes, Meta(max_length=32)]], Meta(max_length=MAX_PAGE_COUNT)]
    contents: dict[bytes, bytes] = {}


class PagedReply(Struct, Generic[ResultT], frozen=True, array_like=True):
    """There is no `result` while the receiver lacks a page."""

    result: ResultT | None
    missing_digests: list[bytes] = []


class SiteScanRequest(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """`position` is empty for the first row, or from an earlier reply. Without pages, nothing is scanned.

    `start_times_ms` makes it the scan for a baseline. It names the watches to scan, and the time of each
    one's creation by the watched site's clock. If it is empty, the reply's position follows the last row.
    `min_policy_revision` is as in `SiteRequest`.
    """

    pages: QueryPages
    position: bytes = b""
    start_times_ms: Annotated[dict[_Number, _Number], Meta(max_length=WATCHES_PER_PAGE)] | None = None
    min_policy_revision: int = 0


class SiteScan(Struct, frozen=True, array_like=True):
    """Unless it `is_complete`, rows that exist already follow `position`.

    The last `refused_count` watches of a new baseline exceed the caller's quota, and were not scanned. For a
    baseline, no put that the scan has seen is later than `scan_time_ms`. `pending_numbers` are the watches
    at which the unfinished shards have stopped.
    """

    time: float
    released_fields: frozenset[str] | None
    matches: list[Match] = []
    position: bytes = b""
    is_complete: bool = True
    refused_count: int = 0
    scan_time_ms: int = 0
    pending_numbers: Annotated[tuple[int, ...], gate_field(2, is_ignorable=True)] = ()


class ShardCursor(Struct, frozen=True, array_like=True, gc=False):
    """The rows below `start_row` are scanned. A scan of those up to `stop_row` continues with the watch
    `number`, at `next_row`.
    """

    generation: int = 0
    start_row: int = 0
    stop_row: int = 0
    number: int = 0
    next_row: int = 0

    @property
    def is_complete(self) -> bool:
        return self.start_row == self.stop_row


class Visibility(Struct, frozen=True, array_like=True):
    """What a foreign member may see of the shared documents."""

    released_fields: frozenset[str]
    share_filter: ShareFilter


class PastVisibility(Struct, frozen=True, array_like=True):
    """The policy `end_revision` replaced `visibility` at `end_time_ms`."""

    since_level = 2

    visibility: Visibility
    end_revision: int
    end_time_ms: int


class VisibilityHistory(Struct, frozen=True, array_like=True):
    """`changes` are oldest first. What was visible before `start_time_ms` is forgotten."""

    since_level = 2

    changes: tuple[PastVisibility, ...] = ()
    start_time_ms: int = 0


class ShardScanRequest(Struct, frozen=True, array_like=True):
    """`visibility` is None for the own site, and `history` has the earlier ones since `history_start_ms`.

    The caller knows the matches below `known_row_count` that match under all `known_visibilities`.
    """

    pages: QueryPages
    shard: int
    calling_site: str
    visibility: Visibility | None
    cursor: ShardCursor
    start_times_ms: dict[int, int] | None
    max_match_count: int
    history: Annotated[tuple[PastVisibility, ...], gate_field(2)] = ()
    known_visibilities: Annotated[tuple[Visibility, ...], gate_field(2)] = ()
    known_row_count: Annotated[int, gate_field(2)] = 0
    history_start_ms: Annotated[int, gate_field(2)] = 0


class ShardMatches(Struct, frozen=True, array_like=True):
    matches: list[Match]
    cursor: ShardCursor
    scan_time_ms: int = 0


class SiteScope(Struct, frozen=True):
    """`secret` encrypts positions, whose row numbers would reveal how many documents the site has."""

    policy: SitePolicy
    secret: str
    has_history: Annotated[bool, gate_field(2, is_ignorable=True)] = False


async def call_with_pages(
    call: Callable[[QueryPages], Awaitable[PagedReply[ResultT]]],
    contents: Mapping[bytes, Callable[[], bytes]],
) -> ResultT:
    """Repeat `call` with the pages that the receiver lacks. `contents` encodes each page by its digest."""
    upload: dict[bytes, bytes] = {}
    # A failover starts the upload again.
    for _ in range(2 * len(contents) + 2):
        reply = await call(QueryPages(list(contents), upload))
        if reply.result is not None:
            return reply.result
        upload, size = {}, 0
        for digest in reply.missing_digests:
            if digest in contents and size < _MAX_UPLOAD_BYTES:
                upload[digest] = contents[digest]()
                size += len(upload[digest])
    raise UnavailableError(f"no node has kept all page_count={len(contents)} pages of watches")


# Served by the leader of shard 0.
ADD_WATCH = Method("add_watch", StoredWatch, WatchPage, Caller.OWN_GATEWAY)
DELETE_WATCH = Method("delete_watch", WatchDeletionRequest, Empty, Caller.OWN_GATEWAY)
LIST_WATCHES = Method("list_watches", WatchPageQuery, WatchPage, Caller.OWN_GATEWAY, bulk=True)
LIST_WATCH_EVENTS = Method(
    "list_watch_events", EventPageQuery, list[tuple[int, OwnedEvent]], Caller.OWN_GATEWAY, bulk=True
)
SYNC_POLLER = Method("sync_poller", PollerRequest, PollerReply, Caller.OWN_GATEWAY, bulk=True)
# Served by any replica of shard 0. Returns once it has a watch with at least the given number.
AWAIT_WATCH = Method("await_watch", int, Empty, Caller.OWN_GATEWAY)
UPDATE_LANE = Method("update_lane", LaneUpdate, Empty, Caller.OWN_GATEWAY, bulk=True)
# Takes the sequence of the last event that the webhook has received.
ACKNOWLEDGE_EVENTS = Method("acknowledge_events", int, Empty, Caller.OWN_GATEWAY)

# Served by a watched site.
SCAN_SITE = Method(
    "scan_watched_site",
    SiteScanRequest,
    PagedReply[SiteScan],
    Caller.OWN_GATEWAY | Caller.FOREIGN_GATEWAY,
    bulk=True,
)
SCAN_SHARD = Method(
    "scan_watched_shard", ShardScanRequest, PagedReply[ShardMatches], Caller.OWN_NODE, bulk=True
)
READ_SITE_SCOPE = Method("read_site_scope", Empty, SiteScope, Caller.OWN_NODE)
# Takes a member, and the revision of a `SiteScope`'s policy, which must still be current.
READ_VISIBILITY_HISTORY = Method(
    "read_visibility_history", tuple[str, int], VisibilityHistory, Caller.OWN_NODE, since_level=2
)
