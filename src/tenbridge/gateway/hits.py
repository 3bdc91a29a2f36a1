"""Turns a search's merged (site, id, score) lists into hits with their documents."""

import asyncio

import msgspec

from tenbridge.clock import read_clock
from tenbridge.errors import UnavailableError
from tenbridge.gateway.document_routes import fetch_document
from tenbridge.index.hits import list_hit_rows, select_hits
from tenbridge.protocol.api import Hit, SearchRequest
from tenbridge.search.engine import SearchResult
from tenbridge.search.scatter import Outcome, RankedId
from tenbridge.terms.conditions import get_case_id
from tenbridge.transport.network import SiteClient

MAX_CONCURRENT_FETCHES = 16

_decode_metadata = msgspec.json.Decoder(dict).decode


class DocumentChangedError(UnavailableError):
    """A hit's document was overwritten or deleted between the scan and its fetch."""


def list_omitted_ids(result: SearchResult, own_site: str) -> list[str]:
    """Return the own site's hits for whose documents its reply had no room."""
    sites, documents = result.outcome.covered_sites, result.outcome.documents.get(own_site, {})
    if own_site not in sites:
        return []
    own_index = sites.index(own_site)
    hits = result.hits + result.identifier_hits if result.identifier_hits else result.hits
    return [hit[1] for hit in hits if hit[0] == own_index and hit[1] not in documents]


async def fetch_omitted_documents(site: SiteClient, result: SearchResult, document_ids: list[str]) -> None:
    """Add the revisions that were scored to the outcome, or raise DocumentChangedError."""
    outcome = result.outcome
    documents = outcome.documents.setdefault(site.entry.name, {})
    # Both lists follow the block, in which an id and its row first appear together.
    scanned_ids = [hit[1] for hits in select_hits([outcome.own_block], outcome.limits) for hit in hits]
    rows = dict(zip(dict.fromkeys(scanned_ids), list_hit_rows(outcome.own_block), strict=True))
    for start in range(0, len(document_ids), MAX_CONCURRENT_FETCHES):
        ids = document_ids[start : start + MAX_CONCURRENT_FETCHES]
        replies = await asyncio.gather(
            *(fetch_document(site, each, result.deadline - read_clock()) for each in ids)
        )
        for document_id, reply in zip(ids, replies, strict=True):
            if reply.document is None or reply.revision != rows[document_id][1] + 1:
                raise DocumentChangedError(f"id={document_id!r} changed during the search")
            documents[document_id] = reply.document


def create_hits(
    request: SearchRequest, outcome: Outcome, ranking: list[RankedId], own_site: str
) -> list[Hit]:
    sites, documents = outcome.covered_sites, outcome.documents
    hits = []
    if request.group_by is not None:
        ranking = _select_case_leaders(outcome, ranking)[: request.k]
    for site_index, document_id, score in ranking:
        site = sites[site_index]
        if site in documents and (document := documents[site].get(document_id)) is not None:
            text = document.text if site == own_site else None
            hits.append(Hit(site, document_id, score, _decode_metadata(document.metadata), text))
        else:
            hits.append(Hit(site, document_id, score, {}))
    return hits


def _select_case_leaders(outcome: Outcome, ranking: list[RankedId]) -> list[RankedId]:
    """Keep each case's best hit. A hit without a visible `case_id` stands alone."""
    leaders: dict[object, RankedId] = {}
    for hit in ranking:
        document = outcome.documents.get(outcome.covered_sites[hit[0]], {}).get(hit[1])
        case_id = None if document is None else get_case_id(document.metadata)
        leaders.setdefault(hit if case_id is None else (hit[0], case_id), hit)
    return list(leaders.values())
