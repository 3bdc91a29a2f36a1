"""Turns a search's merged (site, id, score) lists into hits with their documents."""

import msgspec

from tenbridge.protocol.api import Hit, SearchRequest
from tenbridge.search.document_fetch import FETCH_GRACE_S
from tenbridge.search.engine import SearchResult
from tenbridge.search.scatter import Outcome, RankedId
from tenbridge.search.sites import SiteRoutes
from tenbridge.terms.conditions import get_case_id

_decode_metadata = msgspec.json.Decoder(dict).decode


async def fetch_own_documents(routes: SiteRoutes, own_site: str, result: SearchResult) -> bool:
    """Add the scored revisions that the own site's reply omitted to the outcome, for the whole batch.

    Returns False if one of this query's is missing, as after an overwrite or a delete since the scan.
    """
    outcome = result.outcome
    hits = result.hits + result.identifier_hits if result.identifier_hits else result.hits
    if not (omitted_ids := outcome.find_omitted_ids(own_site, hits)):
        return True
    if (fetch := outcome.start_document_fetch(routes, own_site)) is not None:
        await fetch.wait(result.deadline + FETCH_GRACE_S)
    return omitted_ids <= outcome.documents.get(own_site, {}).keys()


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
