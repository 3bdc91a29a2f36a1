"""`ranking` and `matched_terms`. The scores of both rankings belong to the P4 checker."""

from tests.faults.checkers.boundaries import list_all_hits
from tests.faults.checkers.deadlines import is_site_affected
from tests.faults.history import get_ranking

# A gateway's copy of `send_terms` is valid for 9.5 s, and may be 2.5 s old when a fault starts.
MIN_POLICY_OUTAGE_S = 7
# After a fault, a site's processes have this long to start, reconnect and elect a leader.
RECOVERY_TIMEOUT_S = 15


def check_ranking(analysis):
    faults = analysis.history.select("fault", "skipped_fault")
    withheld_count = expired_policy_count = 0
    for record in analysis.history.select_successes("search"):
        # No workload turns `send_terms` off or sets `lexical_weight=0`.
        ranking, expected_ranking = get_ranking(record), record.request.get("ranking", "hybrid")
        if ranking != expected_ranking:
            if ranking == "dense" and may_policy_be_expired(faults, record):
                expired_policy_count += 1
            else:
                yield f"ranking={ranking}, expected {expected_ranking}", [record]
        for site, is_released in {(hit["site"], "matched_terms" in hit) for hit in list_all_hits(record)}:
            withheld_count += not is_released
            if is_released not in list_possible_releases(analysis, record, site):
                outcome = "disclose" if is_released else "lack"
                yield f"the hits of site={site} {outcome} matched_terms", [record]
    analysis.figures["withheld_matched_terms"] = withheld_count
    analysis.figures["dense_with_expired_policy"] = expired_policy_count
    for record, hit in analysis.list_hits("wrong_terms"):
        yield f"matched_terms={hit['matched_terms']} of id={hit['id']} are not the common words", [record]


def may_policy_be_expired(faults, record):
    """Whether the gateway itself had a fault, or its site had one for long enough."""
    if not faults:
        # The times of external faults are unknown, but a site that answered can also confirm its policy.
        is_missing = any(entry["site"] == record.site for entry in record.response["missing_sites"])
        return is_missing or record.site not in record.request.get("filter", {}).get("site", [record.site])

    def list_site_faults(start, end):
        return [
            fault
            for fault in faults
            if fault.start < end
            and start < fault.end + RECOVERY_TIMEOUT_S
            and is_site_affected(fault, record.site)
        ]

    current_faults = list_site_faults(record.start, record.end)
    names = [name for fault in current_faults for name in fault.response["names"]]
    earlier_faults = list_site_faults(record.start - MIN_POLICY_OUTAGE_S, record.end - MIN_POLICY_OUTAGE_S)
    return any(name.startswith(f"{record.site}-gateway") for name in names) or bool(
        current_faults and earlier_faults
    )


def list_possible_releases(analysis, record, site):
    """Return the values of `release_matched_terms` that may apply to the hits of `site`."""
    if site == record.site:
        return [True]
    return [policy.releases_matched_terms for policy in analysis.policy_timelines[site].list_possible(record)]
