"""JSON bodies of the gateway's HTTP API, shared with the SDK and described in docs/reference/api.md.

Requests refuse unknown fields. Responses ignore them, so that an older client works with a newer gateway.
"""

import re
from typing import Annotated, Any, Literal, NamedTuple

from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr

from tenbridge.limits import (
    MAX_BATCH_SEARCHES,
    MAX_BODY_BYTES,
    MAX_CANCELLED_ITEMS,
    MAX_CASE_IDS,
    MAX_K,
    MAX_LOOKUP_IDS,
    MAX_RECORD_CHUNKS,
    MAX_SUBJECTS,
    MAX_TIMEOUT_MS,
)
from tenbridge.protocol.documents import CaseDocument
from tenbridge.protocol.placement import PlacementStatus
from tenbridge.protocol.status import BuildProgress, ReplicaStatus

MissingReason = Literal[
    "unreachable", "timeout", "incomplete", "version_not_ready", "overloaded", "refused", "incompatible"
]
Ranking = Literal["hybrid", "dense"]
NameMatchKind = Literal["exact", "variant", "fuzzy"]
Chunks = Annotated[list[str], Meta(min_length=1, max_length=MAX_RECORD_CHUNKS)]
DOCUMENT_PATH_PREFIX = "/v1/documents/"
WATCHES_PATH = "/v1/watches"
CANCELLABLE_PATHS = ("/v1/documents", "/v1/training-pairs", "/v1/deletions")
# What a search without `ranking` uses, unless the model version or the policy prevents it.
DEFAULT_RANKING: Ranking = "hybrid"

_LETTERS = re.compile(r'[^\s\d"*-]+')


class RequestBody(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Base of all request bodies and NDJSON lines."""


class SearchRequest(RequestBody, frozen=True):
    """`min_coverage` can only raise the consortium's minimum. `exact` scans every vector.

    Every hit contains all `terms`, which are words or phrases, and matches `filter`, which maps `site` or a
    metadata field to a value, a list of values, or bounds such as `{"gte": 5, "lt": 9}`. With `group_by`, a
    case has only its best hit. Hybrid `ranking` adds BM25 to the inner product. A requested ranking is used
    or refused; without one, a search is hybrid where it can be.

    No hit contains one of `exclude_terms`. With `names` or `identifiers`, every hit holds at least one of
    them, and `query` is optional. `cursor` is the `next_cursor` of the same search's previous page.
    """

    query: str = ""
    k: Annotated[int, Meta(ge=1, le=MAX_K)] = 10
    min_coverage: Annotated[float, Meta(ge=0, le=1)] | None = None
    min_version: Annotated[int, Meta(ge=0)] | None = None
    timeout_ms: Annotated[float, Meta(gt=0, le=MAX_TIMEOUT_MS)] | None = None
    exact: bool = False
    purpose: Annotated[str, Meta(max_length=1024)] | None = None
    terms: list[str] | None = None
    filter: dict[str, Any] | None = None
    group_by: Literal["case_id"] | None = None
    trace: bool = False
    ranking: Ranking | None = None
    exclude_terms: list[str] | None = None
    names: Annotated[list[str], Meta(max_length=MAX_SUBJECTS)] | None = None
    identifiers: Annotated[list[str], Meta(max_length=MAX_SUBJECTS)] | None = None
    cursor: str | None = None

    def __post_init__(self) -> None:
        if not self.query and (self.names or self.identifiers):
            # Digits would add `identifier_hits`, and punctuation notices.
            words = _LETTERS.findall(" ".join(self.names or ()))
            force_setattr(self, "query", " ".join(words).lower() or "identifier")


class Hit(Struct, frozen=True, omit_defaults=True, gc=False):
    """Only hits of the caller's own site carry `text`. `dense_score` is the inner product.

    `matched_terms` lists the query's scored words that the document contains, in any inflection. It is
    absent if the owner withholds it. `matched_names` and `matched_identifiers` have those of the request's
    `names` and `identifiers` that it holds, and `name_match` is the closest match of a name.
    """

    site: str
    id: str
    score: float
    metadata: dict[str, Any]
    text: str | None = None
    dense_score: float | None = None
    matched_terms: list[str] | None = None
    name_match: NameMatchKind | None = None
    matched_names: dict[str, NameMatchKind] | None = None
    matched_identifiers: list[str] | None = None


class Coverage(Struct, frozen=True, gc=False):
    """The member sites, or those that the filter names, whose every shard answered."""

    fraction: float
    covered_site_count: int
    site_count: int


class MissingSite(Struct, frozen=True, gc=False):
    site: str
    reason: MissingReason


class IdentifierSite(Struct, frozen=True, gc=False):
    """`document_count` counts the documents with any of the query's identifiers that the caller could get."""

    site: str
    document_count: int


class Notice(Struct, frozen=True, gc=False):
    """A part of the request that could not match as typed, or had no effect."""

    code: str
    detail: str


class SiteTrace(Struct, frozen=True, gc=False):
    """`took_ms` counts from the first request. `queue_delay_ms` is null for a site that did not answer."""

    site: str
    took_ms: float
    attempt_count: int
    round_trip_ms: float
    queue_delay_ms: float | None


class SearchTrace(Struct, frozen=True):
    """The stages add up to the response's `took_ms`. `batch_ms` includes any earlier runs of the search."""

    batch_ms: float
    encode_ms: float
    scatter_ms: float
    merge_ms: float
    respond_ms: float
    rerun_count: int
    sites: list[SiteTrace]


def _create_list() -> list[Any]:
    """A default that `omit_defaults` does not recognise, so that an empty list is encoded too."""
    return []


class SearchResponse(Struct, frozen=True, omit_defaults=True):
    """All hits are scored under `model_version`, and ordered by score descending, then site, then id.

    `identifier_hits` is present if the query holds `identifiers`, and lists documents that contain one.
    `identifier_sites` lists every searched site that has such a document, whatever k is.
    `withheld_sites` have no hits because they do not release a field that the filter needs.
    `ranking` is dense if the request, the model version or the site's policy says so.
    `next_cursor` continues both lists, and is null after the last page.
    """

    model_version: int
    hits: list[Hit]
    coverage: Coverage
    missing_sites: list[MissingSite]
    took_ms: float
    request_id: str = ""
    identifier_hits: list[Hit] | None = None
    withheld_sites: list[str] = []
    identifiers: list[str] = field(default_factory=_create_list)
    identifier_sites: list[IdentifierSite] = field(default_factory=_create_list)
    notices: list[Notice] = []
    trace: SearchTrace | None = None
    ranking: Ranking | None = None
    # Unlike a plain default, this one is encoded.
    next_cursor: str | None = field(default_factory=lambda: None)


class BatchSearchRequest(RequestBody, frozen=True):
    searches: Annotated[list[SearchRequest], Meta(max_length=MAX_BATCH_SEARCHES)]


class SearchError(Struct, frozen=True):
    """What `POST /v1/search` would have reported. `fields` holds the further members of that problem."""

    code: str
    detail: str
    retryable: bool
    fields: dict[str, Any]


class BatchSearchResult(Struct, frozen=True, omit_defaults=True):
    """Either a `response` or an `error`."""

    response: SearchResponse | None = None
    error: SearchError | None = None


class BatchSearchResponse(Struct, frozen=True):
    """One result per search, in order. Each names its own model version and coverage."""

    results: list[BatchSearchResult]


class DocumentLine(RequestBody, frozen=True):
    """One line of `POST /v1/documents`: a record with either `text` or `chunks`. It replaces all old chunks.

    `chunks` are stored as the documents `ID`, `ID#chunk=2` and so on, with the same metadata and flag.
    Other sites and training never see a `private` record. Without `private`, a live record keeps its flag,
    and a new one follows the policy. `source` tells `tenbridge load` which input the record came from. With
    `if_exists`, the request fails with 409 unless a record with this id is live (true) or absent (false),
    and with `if_revision`, unless its first chunk has that revision.

    `is_chunk` says that the separate document `ID#N` continues the text of `ID`, so that a later put or
    delete of `ID` deletes it. A put with `chunk_count` keeps those up to that N. Neither is atomic.
    """

    id: str
    text: str | None = None
    metadata: dict[str, Any] | None = None
    private: bool | None = None
    is_chunk: bool = False
    source: Annotated[str, Meta(max_length=64)] | None = None
    if_exists: bool | None = None
    if_revision: Annotated[int, Meta(ge=1, le=1 << 62)] | None = None
    chunk_count: Annotated[int, Meta(ge=1, le=2**31)] | None = None
    chunks: Chunks | None = None


class TrainingPairLine(RequestBody, frozen=True):
    """One line of `POST /v1/training-pairs`."""

    query: str
    document_id: str


class LineError(Struct, frozen=True):
    """`line` counts from 1. `id` is null when the line has no readable id."""

    line: int
    id: str | None
    code: str
    detail: str


class BulkResponse(Struct, frozen=True):
    """Every non-blank line that is not in `errors` is saved."""

    acknowledged: int
    errors: list[LineError]


class PutDocumentRequest(RequestBody, frozen=True):
    """Either `text` or `chunks`. An absent `private` is resolved as in `DocumentLine`."""

    text: str | None = None
    metadata: dict[str, Any] | None = None
    private: bool | None = None
    chunks: Chunks | None = None


class PutDocumentResponse(Struct, frozen=True):
    id: str
    revision: int


class DocumentResponse(Struct, frozen=True, omit_defaults=True):
    """One chunk. `chunk_count` is present if its record has several."""

    id: str
    text: str
    metadata: dict[str, Any]
    revision: int
    private: bool = False
    chunk_count: int | None = None


class IdListRequest(RequestBody, frozen=True):
    ids: Annotated[list[str], Meta(max_length=MAX_LOOKUP_IDS)]


class ChunkIdsResponse(Struct, frozen=True):
    """The live documents whose id is a requested one followed by `#` and digits, in no particular order."""

    ids: list[str]


class PaddedIdsResponse(Struct, frozen=True):
    """The live documents whose id is a requested one with padding, in no particular order."""

    ids: list[str]


class StoredDocument(Struct, frozen=True, gc=False):
    """`is_chunk` is null for a document that was stored before that field existed."""

    id: str
    text: str
    metadata: dict[str, Any]
    private: bool
    is_chunk: bool | None
    source: str | None = None
    revision: int = 0
    chunk_count: int | None = None


class DocumentReadResponse(Struct, frozen=True):
    """Unknown ids are left out. `unread_ids` did not fit into this response, and must be requested again."""

    documents: list[StoredDocument]
    unread_ids: list[str]


class CaseDocumentsRequest(RequestBody, frozen=True):
    """Lists the documents whose `metadata.case_id` is in `case_ids`. `cursor` is from the previous page.

    With `ignore_padding`, it may differ from one of them in the spaces at its ends.
    """

    case_ids: Annotated[list[str], Meta(max_length=MAX_LOOKUP_IDS)]
    private_only: bool = False
    cursor: list[Annotated[int, Meta(ge=0, le=2**53)] | None] | None = None
    ignore_padding: bool = False


class CaseDocumentsResponse(Struct, frozen=True):
    """`cursor` is null on the last page. A document that is overwritten meanwhile may be on two pages."""

    documents: list[CaseDocument]
    cursor: list[int | None] | None


class WriteKind(NamedTuple):
    """Writes to one `subject` can undo each other. `roles` may send a write with `methods`, and cancel it."""

    subject: Literal["documents", "site", "feedback", "watches", "decisions"]
    methods: tuple[str, ...]
    roles: tuple[str, ...]


def find_write_kind(path: str) -> WriteKind | None:
    """Return None unless a write to `path` can be cancelled."""
    return next((kind for pattern, kind in _WRITE_KINDS if pattern.fullmatch(path)), None)


def is_cancellable_path(path: str) -> bool:
    return find_write_kind(path) is not None


_WRITE_KINDS = [
    (re.compile(pattern, re.DOTALL), kind)
    for pattern, kind in {
        "|".join(CANCELLABLE_PATHS): WriteKind("documents", ("POST",), ("loader",)),
        f"{DOCUMENT_PATH_PREFIX}.*": WriteKind("documents", ("PUT", "DELETE"), ("loader",)),
        "/v1/policy": WriteKind("site", ("PATCH",), ("admin",)),
        "/v1/tokens": WriteKind("site", ("POST",), ("admin",)),
        "/v1/tokens/.*": WriteKind("site", ("DELETE",), ("admin",)),
        "/v1/nodes": WriteKind("site", ("PUT",), ("admin",)),
        "/v1/feedback": WriteKind("feedback", ("POST",), ("analyst",)),
        WATCHES_PATH: WriteKind("watches", ("POST",), ("analyst",)),
        f"{WATCHES_PATH}/.*": WriteKind("watches", ("DELETE",), ("analyst", "admin")),
        "/v1/access-inbox/[^/]*/(approval|denial)": WriteKind("decisions", ("POST",), ("approver",)),
    }.items()
]


class CancellationRequest(RequestBody, frozen=True):
    """Identifies a write whose outcome is unknown. `item_count` is at least the number of its lines or ids.

    `path` is percent-encoded, as in that request.
    """

    idempotency_key: Annotated[str, Meta(min_length=1)]
    path: str
    body_sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    body_bytes: Annotated[int, Meta(ge=0, le=MAX_BODY_BYTES)]
    item_count: Annotated[int, Meta(ge=0, le=MAX_CANCELLED_ITEMS)]

    def __post_init__(self) -> None:
        if not is_cancellable_path(self.path):
            patterns = ", ".join(pattern.pattern for pattern, _ in _WRITE_KINDS)
            raise ValueError(f"path must match one of {patterns}")


class CancellationResponse(Struct, frozen=True):
    """`cancelled_key` is the request's `idempotency_key`."""

    cancelled_key: str


class DeletionRequest(RequestBody, frozen=True):
    """Deletes `ids`, and the documents whose `metadata.case_id` is in `case_ids`, other than `except_ids`.

    `dry_run` only counts the documents that `case_ids` would delete.
    """

    ids: list[str] | None = None
    case_ids: Annotated[list[str | int], Meta(max_length=MAX_CASE_IDS)] | None = None
    except_ids: list[str] = []
    dry_run: bool = False


class DeletionResponse(Struct, frozen=True, omit_defaults=True):
    """`acknowledged` counts the ids and case ids of the request, unknown ones included.

    `document_count` is the result of a `dry_run`.
    """

    acknowledged: int
    document_count: int | None = None


class NodeSummary(Struct, frozen=True, kw_only=True):
    """`replicas` is empty for a node that is not `reachable`.

    `embedded_row_count` counts the rows that the node has embedded for backfills since its start, and
    `backbone_row_count` those of them on which it ran a frozen backbone, for lack of stored features.
    `closed_reason` and `policy_revision` are those of the node's copy of the policy.
    """

    name: str
    reachable: bool
    replicas: list[ReplicaStatus]
    embedded_row_count: int = 0
    backbone_row_count: int = 0
    closed_reason: str | None = None
    policy_revision: int = 0
    software_version: str | None = None


class StatusResponse(Struct, frozen=True, kw_only=True):
    """`active_version` is null when it cannot be confirmed, `document_count` when no node answers.

    `healthy` is `replicas_healthy`, that no process reports a problem with its data or its audit disk, and
    that enough sites would answer a search. `problems` says why not.
    """

    site: str
    active_version: int | None
    index_versions: list[int]
    document_count: int | None
    healthy: bool
    replicas_healthy: bool = False
    software_version: str | None = None
    feature_level: int = 1
    supported_feature_level: int = 1
    builds: list[BuildProgress]
    problems: list[str]
    nodes: list[NodeSummary]
    placement: PlacementStatus | None = None


class ReadinessResponse(Struct, frozen=True):
    ready: bool
