"""Tells of each hit which of the request's names and identifiers it holds."""

from msgspec.structs import replace

from tenbridge.gateway.search.outcome import Outcome
from tenbridge.protocol.api import Hit, NameMatchKind, SearchRequest
from tenbridge.protocol.search import SubjectMatches
from tenbridge.terms.names import NameMatch

_KINDS: dict[int, NameMatchKind] = {
    NameMatch.EXACT: "exact",
    NameMatch.VARIANT: "variant",
    NameMatch.FUZZY: "fuzzy",
}


def add_subject_matches(request: SearchRequest, outcome: Outcome, hits: list[Hit]) -> list[Hit]:
    site_matches = {
        site: each.subject_matches or {}
        for site, each in zip(outcome.covered_sites, outcome.site_hits, strict=True)
    }
    return [_describe_hit(request, hit, site_matches[hit.site].get(hit.id, SubjectMatches())) for hit in hits]


def _describe_hit(request: SearchRequest, hit: Hit, matches: SubjectMatches) -> Hit:
    identifiers = request.identifiers or []
    names = zip(request.names or (), matches.names, strict=False)
    return replace(
        hit,
        name_match=_KINDS.get(max(matches.names, default=0)),
        matched_names={name: _KINDS[value] for name, value in names if value in _KINDS} or None,
        matched_identifiers=[identifiers[each] for each in matches.identifiers if each < len(identifiers)]
        or None,
    )
