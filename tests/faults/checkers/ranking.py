"""`ranking` and `matched_terms`. The scores of both rankings belong to the P4 checker."""

from tests.faults.checkers.boundaries import list_all_hits
from tests.faults.history import NO_RESPONSE, get_ranking

# A gateway's copy of `send_terms` is valid for 9.5 s, and may be 2.5 s old when a fault starts.
MIN_POLICY_OUTAGE_S = 7
# After a fault, a site's processes have this long to start, reconnect and elect a leader.
RECOVERY_TIMEOUT_S = 5


def check_ranking(analysis):
    faults = analysis.history.select("fault", "skipped_fault")
    withheld_count = expired_policy_count = 0
    for record in analysis.history.select_successes("search"):
        # No workload turns `send_terms` off or sets `lexical_weight=0`.
        ranking, expected_ranking = get_ranking(record), record.request.get("ranking", "hybrid")
        if ranking != expected_ranking:
            is_default = ranking == "dense" and "ranking" not in record.request
            if is_default and may_policy_be_expired(analysis.history, faults, record):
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


def may_policy_be_expired(history, faults, record):
    """Whether the answering gateway had a fault, or may have lacked shard 0 for long enough."""
    if not faults:
        # The times of external faults are unknown, but a site that answered can also confirm its policy.
        if record.site in record.request.get("filter", {}).get("site", [record.site]):
            return lacks_own_site(record)
        return any(
            other.url == record.url
            and abs(other.end - record.end) < RECOVERY_TIMEOUT_S
            and lacks_own_site(other)
            for other in history.select("search")
        )
    gateway = history.parameters.gateway_names.get(record.url)

    def list_faults(age_s):
        start, end = record.start - age_s, record.end - age_s
        return [fault for fault in faults if fault.start < end and start < fault.end + RECOVERY_TIMEOUT_S]

    def count_lost_nodes(age_s):
        nodes = set().union(*(list_lost_nodes(fault, record.site, gateway) for fault in list_faults(age_s)))
        return len(nodes | list_waiting_nodes(history, record.site, record.start - age_s, nodes))

    return any(gateway in fault.response["names"] for fault in list_faults(0)) or all(
        count_lost_nodes(age_s) > 1 for age_s in range(MIN_POLICY_OUTAGE_S + 1)
    )


def list_waiting_nodes(history, site, time, lost_nodes):
    """Return the nodes whose restarted replica of shard 0 awaited one of `lost_nodes` around `time`.

    The fault that restarted such a node has ended, but the replica may not vote before that peer answers.
    """
    return {
        node["name"]
        for status in history.select_successes("site_status")
        if status.site == site and abs(status.start - time) < RECOVERY_TIMEOUT_S
        for node in status.response.get("nodes", ())
        for replica in node["replicas"]
        if replica["shard"] == 0 and lost_nodes.intersection(replica["awaited_peers"])
    }


def list_lost_nodes(fault, site, gateway):
    """Return the nodes that `fault` holds, or separates from `gateway` or from most of their peers."""
    sides = fault.response.get("sides", [[], []])
    node_sides = [select_nodes(side, site) for side in sides]
    nodes = select_nodes(fault.response["names"], site) | min(node_sides, key=len)
    return nodes.union(
        *(other for side, other in zip(sides, node_sides[::-1], strict=True) if gateway in side)
    )


def select_nodes(names, site):
    return {name for name in names if name.startswith(f"{site}-node-")}


def lacks_own_site(record):
    missing_sites = [entry["site"] for entry in record.response.get("missing_sites", ())]
    return record.status == NO_RESPONSE or record.site in missing_sites


def list_possible_releases(analysis, record, site):
    """Return the values of `release_matched_terms` that may apply to the hits of `site`."""
    if site == record.site:
        return [True]
    return [policy.releases_matched_terms for policy in analysis.policy_timelines[site].list_possible(record)]
