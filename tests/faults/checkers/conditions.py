"""Terms, filters and `group_by` decide which documents are hits. The P8 checker reports the omitted ones."""

from tests.faults.conditions import list_searched_sites, selects_rows
from tests.faults.policies import list_withholding_sites
from tests.faults.scoring import get_hit_case


def check_conditions(analysis):
    """Each hit satisfies the conditions, and exactly the sites without the filter's fields withhold."""
    for record, hit in analysis.list_hits("excluded"):
        yield f"the hit id={hit['id']} does not satisfy the terms, the filter or its site's policy", [record]
    for record in analysis.history.select_successes("search"):
        missing_sites = {entry["site"] for entry in record.response["missing_sites"]}
        expected_sites, allowed_sites = (
            set(list_withholding_sites(analysis.parameters, analysis.policy_timelines, record, quantifier))
            for quantifier in (all, any)
        )
        withheld_sites = set(record.response.get("withheld_sites", ()))
        if not expected_sites - missing_sites <= withheld_sites <= allowed_sites:
            yield f"withheld_sites={sorted(withheld_sites)}, expected {sorted(expected_sites)}", [record]
    grouped = [search for search in analysis.scored_searches if "group_by" in search.record.request]
    for search in grouped:
        cases = [case for hit in search.hits if (case := get_hit_case(hit))]
        if len(set(cases)) < len(cases):
            yield "a list with group_by has two hits of one case", [search.record]
    searches = [search for search in analysis.scored_searches if not search.identifier]
    selective = [search for search in searches if selects_rows(search.record.request)]
    analysis.figures["conditions"] = {
        "searches_with_terms_or_fields": len(selective),
        "grouped_lists": len(grouped),
        "hits_with_terms_or_fields": sum(len(search.hits) for search in selective),
        "searches_with_site_filter": sum(
            list_searched_sites(analysis.parameters, search.record.request) != analysis.parameters.site_names
            for search in searches
        ),
    }
