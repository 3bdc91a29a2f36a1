"""Search messages. The unit of fan-out is a batch of queries under one model version."""

import enum
from itertools import repeat
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from tenbridge.limits import (
    MAX_FILTER_FIELDS,
    MAX_K,
    MAX_NAME_TABLE_BYTES,
    MAX_QUERY_BYTES,
    MAX_SUBJECTS,
    MAX_TERM_WORDS,
)
from tenbridge.protocol.api import MissingReason
from tenbridge.protocol.method import Caller, Empty, Method
from tenbridge.protocol.versions import Signed

MAX_BATCH_QUERIES = 64
# A purpose has at most 1,024 characters of up to four bytes.
MAX_ORIGINS_BYTES = MAX_BATCH_QUERIES * (4 * 1024 + 64)
# Beyond either of these, a query costs as much as about ten at the default k.
MAX_SHORT_K = 250
MAX_SHORT_IDENTIFIERS = 64
# An identifier has about this many possible hashes at most.
_POSSIBLE_HASHES_PER_IDENTIFIER = 8

Failure = Literal[MissingReason, "limit_exceeded"]

# The marker of `_native/terms_source/queries.h`.
_ALTERNATIVE = 4

_Row = Annotated[int, Meta(ge=0, lt=2**32)]
_Hashes = Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(max_length=MAX_QUERY_BYTES)]
_MAX_BATCH_LENGTH = Meta(max_length=MAX_BATCH_QUERIES)


class CostClass(enum.IntEnum):
    """Each class has its own admission limit, hedge policy and scan threads, so none waits for another."""

    SHORT = 0
    LONG = 1
    EXACT = 2


def is_single_key(phrase: tuple[int, ...]) -> bool:
    """Return whether `phrase` is one hash and its alternatives, which the term index decides alone."""
    return all(value == _ALTERNATIVE for value in phrase[1::2])


def count_identifiers(hashes: tuple[int, ...], possible_hashes: tuple[int, ...]) -> int:
    """Return the number of identifiers by which a query's cost is classified."""
    return max(len(hashes), len(possible_hashes) // _POSSIBLE_HASHES_PER_IDENTIFIER)


class ListedHits(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """A site's hits on earlier pages: hashes of `_native/id_hashes.pyi`, and each `Group` of a case.

    From the consortium's feature level 2 on, `cases` also has results of `pack_case_hashes`.
    """

    id_hashes: bytes = b""
    cases: tuple[tuple[str, bool], ...] = ()


class Selection(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """The documents that may be hits: those that contain all `phrases` and match all `clauses`.

    A phrase is the hashes of its words. A clause is alternative key ranges (`terms/conditions.py`).

    `possible_phrases` and `possible_clauses` are empty, or hold the other readings of each phrase and clause,
    which never give a hit. A possible phrase includes the exact readings, and a possible clause does not.

    No hit contains one of `excluded_phrases`. With `names` (`terms/names.py`) or `identifiers`, a hit holds
    at least one of these *subjects*. `possible_identifiers` is empty, or has the other readings of each.
    """

    phrases: Annotated[tuple[_Hashes, ...], Meta(max_length=MAX_TERM_WORDS)] = ()
    clauses: Annotated[tuple[bytes, ...], Meta(max_length=3 * MAX_FILTER_FIELDS)] = ()
    group_by_case: bool = False
    possible_phrases: Annotated[tuple[_Hashes, ...], Meta(max_length=MAX_TERM_WORDS)] = ()
    possible_clauses: Annotated[tuple[bytes, ...], Meta(max_length=3 * MAX_FILTER_FIELDS)] = ()
    excluded_phrases: Annotated[tuple[_Hashes, ...], Meta(max_length=MAX_TERM_WORDS)] = ()
    names: Annotated[bytes, Meta(max_length=MAX_NAME_TABLE_BYTES)] = b""
    identifiers: Annotated[tuple[_Hashes, ...], Meta(max_length=MAX_SUBJECTS)] = ()
    possible_identifiers: Annotated[tuple[_Hashes, ...], Meta(max_length=MAX_SUBJECTS)] = ()
    listed_hits: ListedHits | None = None
    listed_identifier_hits: ListedHits | None = None

    @property
    def has_subjects(self) -> bool:
        return bool(self.names or self.identifiers)

    @property
    def needs_verification(self) -> bool:
        """Whether the term index selects only candidates, which their documents decide."""
        return bool(self.names) or not all(map(is_single_key, (*self.phrases, *self.excluded_phrases)))

    @property
    def needs_documents(self) -> bool:
        return (
            self.group_by_case
            or self.needs_verification
            or not all(map(is_single_key, self.possible_phrases))
        )


class SearchOptions(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What all queries of a batch have in common. Queries with different options never share a batch.

    `is_bulk` raises the size limit of the hits' documents, and moves the batch to the bulk connections.
    With `defers_documents`, the own site sends none, and the gateway uses `READ_ROWS` after its merge.
    A probe that `checks_readiness` fails wherever a search would: it asks every shard, and obeys the policy.
    """

    exact: bool = False
    selection: Selection | None = None
    is_bulk: bool = False
    defers_documents: bool = False
    checks_readiness: bool = False

    def classify_cost(self, k: int, identifier_count: int) -> CostClass:
        if self.exact:
            return CostClass.EXACT
        is_large = self.is_bulk or k > MAX_SHORT_K or identifier_count > MAX_SHORT_IDENTIFIERS
        return CostClass.LONG if is_large or self.selection is not None else CostClass.SHORT


class QueryBatch(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """`vectors` holds one float32 row per element of `limits`, which are the queries' k.

    `identifiers` is empty, or holds the identifier hashes of each query. `scored_terms` is empty for dense
    ranking, or holds those of each query (`_native/scored_terms.h`). `user` is the first query's pseudonym,
    by which nodes schedule long and exact scans. It is empty for a short batch. `possible_identifiers` is
    empty, or holds the hashes of each query's other readings, which never give a hit.

    A batch without queries is a probe. A version probe succeeds at a site that has not retired `version`.
    """

    version: int
    sha256: str
    vectors: bytes
    limits: Annotated[tuple[Annotated[int, Meta(ge=1, le=MAX_K)], ...], _MAX_BATCH_LENGTH]
    options: SearchOptions
    identifiers: Annotated[tuple[_Hashes, ...], _MAX_BATCH_LENGTH] = ()
    scored_terms: Annotated[tuple[bytes, ...], _MAX_BATCH_LENGTH] = ()
    user: Annotated[bytes, Meta(max_length=64)] = b""
    possible_identifiers: Annotated[tuple[_Hashes, ...], _MAX_BATCH_LENGTH] = ()

    @property
    def is_version_probe(self) -> bool:
        return not self.limits and not self.options.checks_readiness

    def classify_cost(self) -> CostClass:
        identifier_count = (
            max(map(count_identifiers, self.identifiers, self.possible_identifiers or repeat(())))
            if self.identifiers
            else 0
        )
        return self.options.classify_cost(max(self.limits) if self.limits else 0, identifier_count)

    def slice_queries(self, start: int, stop: int) -> "QueryBatch":
        row_size = len(self.vectors) // len(self.limits)
        return replace(
            self,
            vectors=self.vectors[start * row_size : stop * row_size],
            limits=self.limits[start:stop],
            identifiers=self.identifiers[start:stop],
            scored_terms=self.scored_terms[start:stop],
            possible_identifiers=self.possible_identifiers[start:stop],
        )

    def compute_merge_limits(self, shard_count: int) -> tuple[int, ...]:
        """Return how many hits of each query a merge must keep. A grouped case may repeat once per shard."""
        selection = self.options.selection
        if selection is None or not selection.group_by_case:
            return self.limits
        return tuple([limit * shard_count for limit in self.limits])


class SubjectMatches(Struct, frozen=True, array_like=True, gc=False):
    """Of a selection's subjects, each name's `NameMatch` in one hit, and the indexes of its identifiers."""

    names: bytes = b""
    identifiers: tuple[Annotated[int, Meta(ge=0)], ...] = ()


class BatchHits(Struct, frozen=True, array_like=True, gc=False):
    """What some shards of one site hold for a batch.

    `identifier_block` and `identifier_counts` are set if the batch has identifiers. They give each query's
    best hits among the documents that contain one of its identifiers, and the number of those documents.

    `documents` maps the hits' ids to encoded `Document`s, as far as the size limit allows: whole for the own
    site, and the released fields for others. It is None if no field is released.

    `field_kinds` says for each clause what the documents hold in its field (`terms/conditions.py`).
    The site's policy may forbid the filter, so that it `is_withheld`, or the grouping, so that it
    `is_ungrouped`, and may say that it `withholds_matched_terms`. A site `has_lost_data` from such a loss
    until it is reopened.

    `has_possible_holders` says for each query whether a further document has one of its
    `possible_identifiers`. `possible_conditions` has the indexes, among the selection's phrases, clauses,
    identifiers and names, of those that a document satisfies only in another reading.

    `subject_matches` is keyed by the hits' ids. `is_exhaustive` stays false, because it makes the cursors of
    release 0.2.0 drop hits.
    """

    block: bytes = b""
    documents: dict[str, bytes] | None = None
    identifier_block: bytes = b""
    identifier_counts: tuple[int, ...] = ()
    field_kinds: tuple[int, ...] = ()
    is_withheld: bool = False
    is_ungrouped: bool = False
    has_lost_data: bool = False
    withholds_matched_terms: bool = False
    has_possible_holders: tuple[bool, ...] = ()
    possible_conditions: tuple[int, ...] = ()
    is_exhaustive: bool = False
    subject_matches: dict[str, SubjectMatches] | None = None


class Tie(Struct, frozen=True, array_like=True, gc=False):
    """Links the two copies of a request that a gateway has sent to this node and to `partner`.

    The copy that `is_backup` runs only if the other is not answered promptly.
    """

    id: int
    partner: str
    is_backup: bool


# Marks a site hedge. It names no partner, so release 0.2.0 ignores it.
HEDGE_TIE = Tie(0, "", False)


class SiteRequest(Struct, frozen=True, array_like=True, gc=False):
    """`record` is attached until the site reports that `batch.version` is active there.

    `origins` is an encoded list of `audit.QueryOrigin`, one per query.
    `record_sequence` is that of the record from which the gateway took the members.
    `min_policy_revision` is the site's closure revision in that record.
    A request `is_urgent` if its reply is likely to be the batch's last, so that any wait delays the user.
    """

    batch: QueryBatch
    record: Signed | None = None
    origins: Annotated[bytes, Meta(max_length=MAX_ORIGINS_BYTES)] = b""
    tie: Tie | None = None
    record_sequence: int | None = None
    min_policy_revision: int = 0
    is_urgent: bool = False


class SiteReply(Struct, frozen=True, array_like=True, gc=False):
    """The site has retired every version below `active_version`.

    Without a `failure`, `hits` covers every shard. `record` is set when it supersedes the gateway's.
    `queue_delay_s` is the time that the batch waited for event loops and scan threads, and `loop_lag_s` the
    part of it that fewer messages would save at this node's event loop.
    While a node `is_catching_up`, it still answers, but the site's other nodes do so faster.
    The last `refused_count` queries exceed the caller's quota, and have no hits.
    """

    active_version: int
    hits: BatchHits = BatchHits()
    failure: Failure | None = None
    record: Signed | None = None
    queue_delay_s: Annotated[float, Meta(ge=0)] = 0.0
    is_catching_up: bool = False
    refused_count: Annotated[int, Meta(ge=0)] = 0
    loop_lag_s: Annotated[float, Meta(ge=0)] = 0.0


class PingReply(Struct, frozen=True):
    is_catching_up: bool = False


class ShardRequest(Struct, frozen=True, array_like=True, gc=False):
    """`policy_revision` is None for a search of the own site, which sees private rows and whole documents.
    For another `calling_site`, only a node with that revision may serve the search.

    A replica without a read lease reports `needs_lease`, unless `wait_for_lease` is set.
    """

    batch: QueryBatch
    shards: tuple[int, ...]
    calling_site: str
    policy_revision: int | None
    is_hedge: bool = False
    wait_for_lease: bool = False


class ShardReply(Struct, frozen=True, array_like=True, gc=False):
    """`hits` covers `shards`. The request's other shards have `failure`. See also `SiteReply`."""

    shards: tuple[int, ...] = ()
    hits: BatchHits = BatchHits()
    queue_delay_s: float = 0.0
    failure: Failure | None = None
    needs_lease: bool = False
    record: Signed | None = None


class SearchCounters(Struct):
    """A node's totals since its start. A scan is one query on one shard."""

    shard_scans: int = 0
    hedged_shard_scans: int = 0
    shard_hedges: int = 0
    shard_failovers: int = 0


_GATEWAYS = Caller.OWN_GATEWAY | Caller.FOREIGN_GATEWAY
SEARCH_SITE = Method("search_site", SiteRequest, SiteReply, _GATEWAYS)
SEARCH_SITE_BULK = Method("search_site_bulk", SiteRequest, SiteReply, _GATEWAYS, bulk=True)
SEARCH_SHARDS = Method("search_shards", ShardRequest, ShardReply, Caller.OWN_NODE)
SEARCH_SHARDS_BULK = Method("search_shards_bulk", ShardRequest, ShardReply, Caller.OWN_NODE, bulk=True)
# Takes (shard, row) pairs. The reply has their documents up to its size limit, and None for a dead row.
READ_ROWS = Method("read_rows", list[tuple[int, _Row]], list[bytes | None], Caller.OWN_GATEWAY)
# Takes the gateway's name and the id of a `Tie` whose request has been answered.
CANCEL_BACKUP = Method("cancel_backup", tuple[str, int], Empty, Caller.OWN_NODE)
# Returns a silent or recovered node to the rotation without risking a query on it.
PING_SEARCH = Method("ping_search", Empty, PingReply, _GATEWAYS | Caller.OWN_NODE)
GET_SEARCH_COUNTERS = Method("get_search_counters", Empty, SearchCounters, Caller.OWN_GATEWAY)
