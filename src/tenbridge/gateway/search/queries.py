"""A search request in the form in which it is batched and sent."""

import asyncio
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tenbridge.encoder.lexical import LexicalQuery
from tenbridge.gateway.search.admission import AdmissionController
from tenbridge.gateway.search.outcome import Outcome
from tenbridge.gateway.search.paging import Page
from tenbridge.protocol.api import Ranking, SearchRequest
from tenbridge.protocol.audit import QueryOrigin
from tenbridge.protocol.filter_keys import SITE_KEY
from tenbridge.protocol.search import (
    MAX_SHORT_IDENTIFIERS,
    MAX_SHORT_K,
    CostClass,
    SearchOptions,
    Selection,
    count_identifiers,
)
from tenbridge.terms.filters import create_selection, read_site_filter
from tenbridge.terms.text import find_identifiers

DEFAULT_TIMEOUT_MS = 1_000
DEFAULT_EXACT_TIMEOUT_MS = 60_000
# A partial answer must reach the client before its deadline, so the fan-out ends this much earlier. The time
# to respond does not depend on the timeout, so only a short timeout gets less than the whole margin.
DEADLINE_MARGIN_FRACTION = 0.15
MAX_DEADLINE_MARGIN_S = 0.05
# The part of that margin in which documents may be fetched. With a shorter timeout than the default, they
# come with the scan.
FETCH_MARGIN_S = 0.035
# A transformer reads all of a query, so a longer one would delay the others of its batch.
MAX_BATCHED_QUERY_CHARACTERS = 2_048
MAX_SMALL_SELECTION_BYTES = 1_024
# A request with more hashes of names and listed hits would delay the others on its connection.
MAX_SMALL_HASH_BYTES = 64 * 1024


def get_timeout(request: SearchRequest) -> float:
    return (request.timeout_ms or (DEFAULT_EXACT_TIMEOUT_MS if request.exact else DEFAULT_TIMEOUT_MS)) / 1000


def is_large_request(request: SearchRequest) -> bool:
    """Whether creating its `Query` can take milliseconds."""
    conditions = request.terms, request.filter, request.exclude_terms, request.identifiers, request.cursor
    return (
        len(request.query) > MAX_BATCHED_QUERY_CHARACTERS
        or (request.names is not None and len(request.names) > 1)
        or (any(conditions) and len(msgspec.json.encode(conditions)) > MAX_SMALL_SELECTION_BYTES)
    )


def classify_request(request: SearchRequest) -> CostClass:
    """Return the class for admission, which precedes the parsing of the query, the terms and the filter."""
    if request.exact:
        return CostClass.EXACT
    is_long = (
        request.terms
        or request.group_by
        or request.exclude_terms
        or request.names
        or request.identifiers
        or request.cursor
        or (request.filter and request.filter.keys() != {SITE_KEY})
        or request.k > MAX_SHORT_K
        or len(request.query) > MAX_BATCHED_QUERY_CHARACTERS
    )
    return CostClass.LONG if is_long else CostClass.SHORT


class Scope(NamedTuple):
    """Only queries with equal scopes share a batch. `sites` is None for all members."""

    options: SearchOptions
    sites: frozenset[str] | None = None
    min_coverage: float | None = None
    ranking: Ranking | None = None
    waits_for_sites: bool = False


class Query:
    """`future` gets the outcome of the query's batch and its index there, or None if it must be repeated."""

    __slots__ = (
        "admission",
        "arrival_time",
        "deadline",
        "future",
        "identifiers",
        "input_wait_s",
        "lexical",
        "origin",
        "page",
        "read_time",
        "request",
        "rerun_count",
        "scope",
    )

    # The controller that is told the queueing delay of the query's batch.
    admission: AdmissionController
    future: "asyncio.Future[tuple[Outcome, int] | None]"

    def __init__(self, request: SearchRequest, origin: QueryOrigin, arrival_time: float) -> None:
        """Raises InvalidRequestError."""
        self.request = request
        self.origin = origin
        self.arrival_time = self.read_time = arrival_time
        # The wait for the body, the token check and the model version, which is no congestion.
        self.input_wait_s = 0.0
        timeout_s = get_timeout(request)
        margin_s = min(DEADLINE_MARGIN_FRACTION * timeout_s, MAX_DEADLINE_MARGIN_S)
        self.deadline = arrival_time + timeout_s - margin_s
        selection = create_selection(request)
        self.page = None if request.cursor is None else Page(request, request.cursor)
        options = SearchOptions(request.exact, selection)
        if selection is not None or self.page is not None:
            selection = selection or Selection()
            is_bulk = len(selection.names) + len(request.cursor or "") > MAX_SMALL_HASH_BYTES
            options = SearchOptions(request.exact, selection, is_bulk)
        elif timeout_s >= DEFAULT_TIMEOUT_MS / 1000:
            options = replace(options, defers_documents=True)
        self.scope = Scope(options, read_site_filter(request), request.min_coverage, request.ranking)
        self.identifiers = find_identifiers(request.query)
        self.rerun_count = 0
        # The scored terms under the version of the latest attempt, or None if that ranks densely.
        self.lexical: LexicalQuery | None = None

    @property
    def can_share_batch(self) -> bool:
        """False for a query that could delay or fail the others of its batch."""
        options = self.scope.options
        return not (
            self.request.k > MAX_SHORT_K
            or self._count_identifiers() > MAX_SHORT_IDENTIFIERS
            or len(self.request.query) > MAX_BATCHED_QUERY_CHARACTERS
            or options.is_bulk
            or self.page is not None
            or (options.selection is not None and options.selection.needs_documents)
        )

    def classify_cost(self) -> CostClass:
        return self.scope.options.classify_cost(self.request.k, self._count_identifiers())

    def mark_as_bulk(self) -> None:
        self.scope = self.scope._replace(
            options=replace(self.scope.options, is_bulk=True, defers_documents=False)
        )

    def _count_identifiers(self) -> int:
        return count_identifiers(self.identifiers.hashes, self.identifiers.possible_hashes)
