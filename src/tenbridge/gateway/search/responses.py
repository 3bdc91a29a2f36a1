"""Turns one query's part of an outcome into its response."""

from typing import Any, cast

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import LimitExceededError
from tenbridge.gateway.search.coverage import describe_read_limit, list_limited_sites, list_missing_sites
from tenbridge.gateway.search.outcome import Outcome
from tenbridge.gateway.search.paging import create_next_cursor
from tenbridge.gateway.search.queries import Query
from tenbridge.gateway.search.subjects import add_subject_matches
from tenbridge.gateway.search.tracing import create_trace
from tenbridge.index.hits import DetailedHit
from tenbridge.limits import MAX_RESPONSE_DOCUMENT_BYTES
from tenbridge.protocol.api import Hit, IdentifierSite, Notice, SearchResponse
from tenbridge.protocol.documents import decode_document
from tenbridge.protocol.method import Empty
from tenbridge.storage.cases import get_group
from tenbridge.terms.notices import (
    explain_identifiers,
    explain_possible_matches,
    explain_search,
    explain_unmatched_identifiers,
    explain_unscored_query,
)

# Larger metadata is only validated, because creating its containers could hold the event loop for a second.
MAX_DECODED_METADATA_BYTES = 128

_decode_object = msgspec.json.Decoder(dict[str, Any]).decode
_validate_object = msgspec.json.Decoder(Empty).decode


def _decode_metadata(metadata: bytes) -> dict[str, Any]:
    """The result serves only to encode the response."""
    if len(metadata) <= MAX_DECODED_METADATA_BYTES:
        return _decode_object(metadata)
    _validate_object(metadata.decode())
    return cast(dict[str, Any], msgspec.Raw(metadata))


class DocumentOmittedError(Exception):
    """A site's reply had no room for the document of a hit."""


class ReducedDocumentsError(Exception):
    """The own site's reply has only the `case_id` of the grouped hits with `document_ids`."""

    def __init__(self, document_ids: list[str]) -> None:
        super().__init__()
        self.document_ids = document_ids


class SharedSizeLimitError(LimitExceededError):
    """Other searches of the batch have taken a part of the limit, so a smaller request can succeed."""

    retryable = True


def create_size_error() -> LimitExceededError:
    return LimitExceededError(
        f"the hits' texts and metadata exceed the limit of {MAX_RESPONSE_DOCUMENT_BYTES} bytes per response; "
        "lower k",
        max_response_bytes=MAX_RESPONSE_DOCUMENT_BYTES,
    )


class ResponseBudget:
    """The document bytes that one HTTP response may still take. The searches of a batch request share it."""

    def __init__(self) -> None:
        self.remaining_bytes = MAX_RESPONSE_DOCUMENT_BYTES

    def create_error(self) -> LimitExceededError:
        if self.remaining_bytes == MAX_RESPONSE_DOCUMENT_BYTES:
            return create_size_error()
        return SharedSizeLimitError(f"{create_size_error().detail}, or repeat this search in a smaller batch")


class ResponseBuilder:
    def __init__(self, own_site: str, min_coverage: float) -> None:
        self._own_site = own_site
        self._min_coverage = min_coverage

    def create_response(
        self, query: Query, outcome: Outcome, index: int, budget: ResponseBudget
    ) -> SearchResponse:
        """DocumentOmittedError, ReducedDocumentsError and LimitExceededError leave `budget` unchanged."""
        request, remaining_bytes = query.request, budget.remaining_bytes
        hits, remaining_bytes = self._create_hits(
            query, outcome, outcome.rankings[index], budget, remaining_bytes
        )
        identifier_hits, identifier_sites = None, []
        if query.identifiers.hashes:
            ranking = outcome.identifier_rankings[index]
            identifier_hits, remaining_bytes = self._create_hits(
                query, outcome, ranking, budget, remaining_bytes
            )
            identifier_sites = [
                IdentifierSite(site, count)
                for site, site_hits in zip(outcome.covered_sites, outcome.site_hits, strict=True)
                if (count := site_hits.identifier_counts[index])
            ]
        budget.remaining_bytes = remaining_bytes
        # Only a selection can be withheld, ungrouped or empty.
        selected = {}
        if query.scope.options.selection is not None:
            site_hit_pairs = zip(outcome.covered_sites, outcome.site_hits, strict=True)
            selected = {site: each for site, each in site_hit_pairs if site not in outcome.failures}
        withheld_sites = [site for site, each in selected.items() if each.is_withheld]
        notices = explain_search(
            request,
            min_coverage=self._min_coverage,
            field_kinds={site: each.field_kinds for site, each in selected.items() if each.field_kinds},
            ungrouped_sites=sorted(
                {hit.site for hit in hits + (identifier_hits or []) if selected[hit.site].is_ungrouped}
            )
            if selected
            else [],
            searched_sites=[site for site, each in selected.items() if not each.is_withheld],
            has_hits=bool(hits or query.page),
        )
        notices += explain_identifiers(query.identifiers, bool(identifier_sites))
        if request.identifiers and query.page is None and len(hits) < request.k:
            notices += explain_unmatched_identifiers(request.identifiers, hits)
        if selected or query.identifiers.possible_hashes:
            holder_sites = [
                site
                for site, site_hits in zip(outcome.covered_sites, outcome.site_hits, strict=True)
                if any(site_hits.has_possible_holders[index : index + 1])
            ]
            conditions = {site: each.possible_conditions for site, each in selected.items()}
            notices += explain_possible_matches(request, query.identifiers, holder_sites, conditions)
        if query.lexical is not None and not query.lexical.content:
            notices += explain_unscored_query(request)
        if limited_sites := list_limited_sites(outcome):
            notices.append(Notice("read_limit", describe_read_limit(limited_sites)))
        if outcome.failures.get(self._own_site) == "refused":
            detail = (
                f"{self._own_site} has lost data and may hold deleted documents, so it is not searched until "
                "it is reopened. `tenbridge status` gives the cause."
            )
            notices.append(Notice("data_loss", detail))
        next_cursor = create_next_cursor(request, query.page, outcome, hits, identifier_hits)
        now = read_clock()
        return SearchResponse(
            outcome.record.active.version,
            hits,
            outcome.coverage,
            list_missing_sites(outcome.failures),
            round(1000 * (now - query.arrival_time), 2),
            query.origin.request_id.hex(),
            identifier_hits,
            withheld_sites,
            list(query.identifiers.spellings),
            identifier_sites,
            notices,
            create_trace(query, outcome, now) if request.trace else None,
            "dense" if query.lexical is None else "hybrid",
            next_cursor,
        )

    def _create_hits(
        self,
        query: Query,
        outcome: Outcome,
        ranking: list[DetailedHit],
        budget: ResponseBudget,
        remaining_bytes: int,
    ) -> tuple[list[Hit], int]:
        """With `group_by`, keep each case's best hit. A hit without a visible `case_id` stands alone."""
        request, words = query.request, query.lexical.words if query.lexical else ()
        hits: list[Hit] = []
        listed_cases = set()
        reduced_ids: list[str] = []
        for site_index, document_id, score, dense_score, term_mask in ranking:
            if len(hits) == request.k:
                break
            site, site_hits = outcome.covered_sites[site_index], outcome.site_hits[site_index]
            terms = (
                None
                if site_hits.withholds_matched_terms
                else [word for bit, word in words if bit & term_mask]
            )
            if (documents := site_hits.documents) is None:
                hits.append(Hit(site, document_id, score, {}, None, dense_score, terms))
                continue
            if (record := documents.get(document_id)) is None:
                raise DocumentOmittedError
            document = decode_document(record)
            if request.group_by is not None and (group := get_group(document)) is not None:
                if (site, group) in listed_cases:
                    continue
                listed_cases.add((site, group))
            if request.group_by is None or document.id:
                remaining_bytes -= len(document.text.encode()) + len(document.metadata)
            elif site == self._own_site:
                reduced_ids.append(document_id)
            else:
                raise DocumentOmittedError
            if remaining_bytes < 0:
                raise budget.create_error()
            text = document.text if site == self._own_site else None
            hits.append(
                Hit(site, document_id, score, _decode_metadata(document.metadata), text, dense_score, terms)
            )
        if reduced_ids:
            raise ReducedDocumentsError(reduced_ids)
        if request.names or request.identifiers:
            hits = add_subject_matches(request, outcome, hits)
        return hits, remaining_bytes
