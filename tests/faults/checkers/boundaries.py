"""P8 and P9: what a response says about other sites, and what crosses a site boundary."""

import math

from tests.faults.checkers.recall import check_recall
from tests.faults.client import format_content
from tests.faults.conditions import list_searched_sites, selects_rows
from tests.faults.corpus import find_identifier, get_owner, is_private, is_restricted
from tests.faults.history import count_required_sites

MISSING_REASONS = {"unreachable", "timeout", "incomplete", "version_not_ready", "overloaded", "refused"}
FOREIGN_HIT_FIELDS = {"site", "id", "score", "dense_score", "matched_terms", "metadata"}


def check_coverage(analysis):
    """Coverage is stated correctly and enforced, and a site that is not listed has answered in full."""
    for record in analysis.history.select("search"):
        if record.status == 200 or record.response.get("code") == "insufficient_coverage":
            for message in (*list_coverage_errors(analysis.parameters, record), *list_hit_errors(record)):
                yield message, [record]
    for record, hit in analysis.list_hits("no_identifier"):
        yield f"the identifier hit id={hit['id']} does not contain the query's identifier", [record]
    analysis.figures["identifier_lists"] = sum(bool(each.identifier) for each in analysis.scored_searches)
    approximate_searches = []
    for search in analysis.scored_searches:
        if search.omissions and len(search.hits) < search.record.request["k"]:
            yield f"a list of fewer than k hits omits ids={list(search.omissions)[:5]}", [search.record]
        is_exact = analysis.parameters.has_full_recall or search.record.request.get("exact")
        if not is_exact and not search.identifier and not selects_rows(search.record.request):
            approximate_searches.append(search)
        elif search.omissions:
            yield f"an exact search omits ids={list(search.omissions)[:5]} of covered sites", [search.record]
    yield from check_recall(analysis, approximate_searches)
    analysis.figures["partial_responses"] = sum(
        bool(record.response["missing_sites"]) for record in analysis.history.select_successes("search")
    )


def list_coverage_errors(parameters, record):
    coverage, missing = record.response["coverage"], record.response["missing_sites"]
    hits = list_all_hits(record)
    searched_sites = list_searched_sites(parameters, record.request)
    site_count = len(searched_sites)
    covered_sites = set(searched_sites) - {entry["site"] for entry in missing}
    min_coverage = max(parameters.min_coverage, record.request.get("min_coverage", 0))
    required_count = count_required_sites(site_count, min_coverage)
    if (
        (coverage["site_count"], coverage["covered_site_count"]) != (site_count, len(covered_sites))
        or len(covered_sites) + len(missing) != site_count
        or not math.isclose(coverage["fraction"], len(covered_sites) / site_count, abs_tol=0.001)
        or any(entry["reason"] not in MISSING_REASONS for entry in missing)
    ):
        yield f"coverage={coverage} does not agree with missing_sites={missing}"
    if (record.status == 200) != (len(covered_sites) >= required_count):
        yield f"status={record.status} with {len(covered_sites)} covered sites, required={required_count}"
    if any(record.status != 200 or hit["site"] not in covered_sites for hit in hits):
        yield "a refused search or a missing site has hits"


def list_all_hits(record):
    return record.response.get("hits", []) + record.response.get("identifier_hits", [])


def list_hit_errors(record):
    has_identifier = bool(find_identifier(record.request["query"]))
    if record.status == 200 and ("identifier_hits" in record.response) != has_identifier:
        yield f"the presence of identifier_hits does not agree with has_identifier={has_identifier}"
    for hit in list_all_hits(record):
        if hit["site"] == record.site and not has_complete_content(hit):
            yield f"the own site's hit id={hit['id']} lacks its text or that text's metadata"
    for name in ("hits", "identifier_hits"):
        hits = record.response.get(name, [])
        order = [(-hit["score"], hit["site"], hit["id"]) for hit in hits]
        if (
            order != sorted(order)
            or len({hit["id"] for hit in hits}) < len(hits)
            or len(hits) > record.request["k"]
        ):
            yield f"the {name} are out of order, repeated or more than k"


def has_complete_content(hit):
    return bool(hit.get("text")) and hit["metadata"] == format_content(hit["text"])["metadata"]


def has_unreleased_content(analysis, record, hit):
    policies = analysis.policy_timelines[hit["site"]].list_possible(record)
    is_released = any(hit["metadata"].keys() <= policy.released_fields for policy in policies)
    return bool(hit.keys() - FOREIGN_HIT_FIELDS) or not is_released


def check_site_boundaries(analysis):
    """No response and no file outside a site holds its text, unreleased metadata or documents' vectors."""
    history = analysis.history
    analysis.figures["own_private_hits"] = 0
    for record in history.select_successes("search"):
        for hit in list_all_hits(record):
            if hit["site"] == record.site:
                analysis.figures["own_private_hits"] += is_private(hit["id"], hit.get("text", ""))
            elif is_restricted(hit["id"]):
                yield f"the private id={hit['id']} is a hit at site={record.site}", [record]
            if hit["site"] != record.site and has_unreleased_content(analysis, record, hit):
                yield f"the hit id={hit['id']} discloses content to site={record.site}", [record]
    for record, hit in analysis.list_hits("private"):
        yield f"id={hit['id']} is a hit at site={record.site} although it has been saved as private", [record]
    for record, hit in analysis.list_hits("wrong_metadata"):
        yield f"the hit id={hit['id']} does not have the released fields of the scored write", [record]
    for record in history.select_successes("get"):
        if get_owner(record.request["id"]) != record.site:
            yield f"id={record.request['id']} was read at site={record.site}", [record]
    own_matches = set()
    for record in history.select("contents"):
        for match in record.response["matches"]:
            if match["owner"] == record.site:
                own_matches.add((record.site, match["content"]))
            else:
                yield f"path={match['path']} holds {match['content']} of site={match['owner']}", [record]
    # A pattern that is not found at its own site could not have been found elsewhere either.
    for content in ("text", "vector"):
        analysis.figures[f"sites_whose_{content}_was_recognised"] = sum(
            kind == content for _, kind in own_matches
        )
