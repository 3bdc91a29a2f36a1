"""Search messages. The unit of fan-out is a batch of queries under one model version."""

from typing import Annotated

from msgspec import Meta, Struct

from tenbridge.limits import MAX_FILTER_FIELDS, MAX_K, MAX_QUERY_BYTES, MAX_TERM_WORDS
from tenbridge.protocol.api import MissingReason
from tenbridge.protocol.documents import Document, EncodedDocument
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.versions import Signed

MAX_BATCH_QUERIES = 64
# A query with identifiers takes two rows.
MAX_BATCH_ROWS = 2 * MAX_BATCH_QUERIES
# A purpose has at most 1,024 characters of up to four bytes.
MAX_ORIGINS_BYTES = MAX_BATCH_QUERIES * (4 * 1024 + 64)

_Row = Annotated[int, Meta(ge=0, lt=2**32)]
_Hashes = Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(max_length=MAX_QUERY_BYTES // 4)]


class Selection(Struct, frozen=True, array_like=True, gc=False):
    """The documents that may be hits: those that contain all `phrases` and match all `clauses`.

    A phrase is the hashes of its words. A clause is alternative key ranges (`terms/conditions.py`).
    """

    phrases: Annotated[tuple[_Hashes, ...], Meta(max_length=MAX_TERM_WORDS)] = ()
    clauses: Annotated[tuple[bytes, ...], Meta(max_length=3 * MAX_FILTER_FIELDS)] = ()
    group_by_case: bool = False

    @property
    def needs_documents(self) -> bool:
        return self.group_by_case or any(len(phrase) > 1 for phrase in self.phrases)


class SearchOptions(Struct, frozen=True, array_like=True, gc=False):
    """What all queries of a batch have in common. Queries with different options never share a batch."""

    exact: bool = False
    selection: Selection | None = None


class QueryBatch(Struct, frozen=True, array_like=True, gc=False):
    """`vectors` holds one float32 row per element of `limits`, which are the queries' k.

    The last `len(identifiers)` rows repeat the queries that hold identifiers. Their hits contain one of them.

    Between a site's nodes, `floors` may hold a float32 per row, below which a hit cannot survive the merge.

    A batch without queries is a version probe. It succeeds at a site that has not retired `version`.
    """

    version: int
    sha256: str
    vectors: bytes
    limits: Annotated[tuple[Annotated[int, Meta(ge=1, le=MAX_K)], ...], Meta(max_length=MAX_BATCH_ROWS)]
    options: SearchOptions
    identifiers: tuple[_Hashes, ...] = ()
    floors: bytes = b""

    @property
    def query_count(self) -> int:
        return len(self.limits) - len(self.identifiers)

    def slice_floors(self, start: int, stop: int) -> bytes:
        return self.floors[4 * start : 4 * stop]


class SiteRequest(Struct, frozen=True, array_like=True, gc=False):
    """`record` is attached until the site reports that `batch.version` is active there.

    `origins` is an encoded list of `audit.QueryOrigin`, one per query. With `omits_documents`, the own site
    sends hits only, and the gateway uses `READ_ROWS` for those that survive its merge.
    """

    batch: QueryBatch
    record: Signed | None = None
    origins: Annotated[bytes, Meta(max_length=MAX_ORIGINS_BYTES)] = b""
    omits_documents: bool = False


class SiteReply(Struct, frozen=True, array_like=True, gc=False):
    """The site has retired every version below `active_version`.

    Without a `failure`, every shard answered and `block` is the merged hit block. `record` is set when it
    supersedes the requested version. The site's own gateways get whole `documents`, which may omit some hits
    when they are very large. Other sites get them without text, if any metadata field is released.
    `is_withheld` means that there are no hits because the filter needs a field that is not released.
    `utilization` is the number of cores that the node recently used or waited for.
    While a node `is_catching_up`, it still answers, but the site's other nodes do so faster.
    """

    active_version: int
    block: bytes = b""
    documents: list[Document] = []
    failure: MissingReason | None = None
    record: Signed | None = None
    is_withheld: bool = False
    utilization: float = 0.0
    is_catching_up: bool = False


class PingReply(Struct, frozen=True):
    is_catching_up: bool = False


class ShardRequest(Struct, frozen=True, array_like=True, gc=False):
    """A replica without a read lease reports `needs_lease`, unless `wait_for_lease` is set.

    `policy_revision` is set for another member's search, which only a node with that revision may serve.
    `is_own_site` includes private rows and, unless `omits_documents` is set, the hits' whole documents.
    """

    batch: QueryBatch
    shards: list[int]
    is_own_site: bool
    is_hedge: bool = False
    wait_for_lease: bool = False
    policy_revision: int | None = None
    omits_documents: bool = False


class ShardResult(Struct, frozen=True, array_like=True, gc=False):
    """The common outcome of some of a request's shards. The other fields are as in `SiteReply`."""

    shards: list[int]
    block: bytes = b""
    documents: list[EncodedDocument] = []
    failure: MissingReason | None = None
    record: Signed | None = None
    needs_lease: bool = False
    is_withheld: bool = False
    # Only a scan that saw every live row clears it, so it is set in a failure.
    skips_private_rows: bool = True


class SearchCounters(Struct):
    """A node's totals since its start. A scan is one query on one shard."""

    shard_scans: int = 0
    hedged_shard_scans: int = 0
    shard_hedges: int = 0
    shard_failovers: int = 0
    injected_stalls: int = 0


_GATEWAYS = Caller.OWN_GATEWAY | Caller.FOREIGN_GATEWAY
SEARCH_SITE = Method("search_site", SiteRequest, SiteReply, _GATEWAYS)
# Like `SEARCH_SITE`, for the shards that the node hosts. The node fails over, and the gateway hedges.
SEARCH_GROUP = Method("search_group", SiteRequest, SiteReply, Caller.OWN_GATEWAY)
SEARCH_SHARDS = Method("search_shards", ShardRequest, list[ShardResult], Caller.OWN_NODE)
# Takes rows by shard. The reply lacks rows that are not live at a caught-up replica, or beyond its size.
READ_ROWS = Method("read_rows", dict[int, list[_Row]], list[Document], Caller.OWN_GATEWAY)
# Returns a silent or recovered node to the rotation without risking a query on it.
PING_SEARCH = Method("ping_search", Empty, PingReply, _GATEWAYS | Caller.OWN_NODE)
GET_SEARCH_COUNTERS = Method("get_search_counters", Empty, SearchCounters, Caller.OWN_GATEWAY)
