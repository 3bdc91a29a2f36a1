"""`ranking` and `matched_terms`. The scores of both rankings belong to the P4 checker."""

from tests.faults.checkers.boundaries import list_all_hits
from tests.faults.history import get_ranking


def check_ranking(analysis):
    withheld_count = 0
    for record in analysis.history.select_successes("search"):
        # No workload turns `send_terms` off or sets `lexical_weight=0`.
        ranking, expected_ranking = get_ranking(record), record.request.get("ranking", "hybrid")
        if ranking != expected_ranking:
            yield f"ranking={ranking}, expected {expected_ranking}", [record]
        for site, is_released in {(hit["site"], "matched_terms" in hit) for hit in list_all_hits(record)}:
            withheld_count += not is_released
            if is_released not in list_possible_releases(analysis, record, site):
                outcome = "disclose" if is_released else "lack"
                yield f"the hits of site={site} {outcome} matched_terms", [record]
    analysis.figures["withheld_matched_terms"] = withheld_count
    for record, hit in analysis.list_hits("wrong_terms"):
        yield f"matched_terms={hit['matched_terms']} of id={hit['id']} are not the common words", [record]


def list_possible_releases(analysis, record, site):
    """Return the values of `release_matched_terms` that may apply to the hits of `site`."""
    if site == record.site:
        return [True]
    return [policy.releases_matched_terms for policy in analysis.policy_timelines[site].list_possible(record)]
