"""A search with a site filter needs only its sites, and a quorum that confirms its version."""

from collections import defaultdict

from tests.faults.checkers.boundaries import list_all_hits
from tests.faults.checkers.deadlines import MIN_SAMPLE_SIZE, is_site_affected

# A fault's record ends when its processes have started, which is before they have caught up.
RECOVERY_MARGIN_S = 5
# A site without a fault can still be late on a shared machine, or lack the index of a new version.
MAX_FAILED_FRACTION = 0.05


def check_confirmations(analysis):
    members = set(analysis.parameters.site_names)
    required_count = analysis.parameters.required_site_count
    quorum_size = analysis.parameters.confirmation_count
    for record in analysis.history.select("search"):
        if record.response.get("code") != "version_unconfirmed":
            continue
        sites = [entry["site"] for entry in record.response.get("unconfirmed_sites", [])]
        if record.status != 503 or list_all_hits(record) or "site" not in record.request.get("filter", {}):
            yield "version_unconfirmed needs status=503, a site filter and no hits", [record]
        if len(members.intersection(sites)) < len(sites) or len(members) - len(sites) >= quorum_size:
            yield (
                f"unconfirmed_sites={sites} does not explain a refusal with quorum_size={quorum_size}",
                [record],
            )
    samples = defaultdict(list)
    for record, reachable_count in list_answerable_searches(analysis, quorum_size):
        samples["below min_coverage" if reachable_count < required_count else "at min_coverage"].append(
            record
        )
    figures = analysis.figures["answerable_filtered_searches_and_failures"] = {}
    for name, records in samples.items():
        failures = [record for record in records if record.status != 200]
        figures[name] = (len(records), len(failures))
        if len(records) >= MIN_SAMPLE_SIZE and len(failures) > MAX_FAILED_FRACTION * len(records):
            yield f"{len(failures)} of {len(records)} searches of reachable sites failed {name}", failures[:5]


def list_answerable_searches(analysis, quorum_size):
    """Yield (record, count of reachable sites) where a quorum and the filter's sites serve the sender."""
    # The times of external faults are unknown.
    if not (faults := analysis.history.select("fault", "skipped_fault")):
        return

    def list_reachable_sites(record, margin_s):
        active = [
            fault for fault in faults if fault.start < record.end and record.start < fault.end + margin_s
        ]
        return {
            site
            for site in analysis.parameters.site_names
            if not any(is_site_affected(fault, site, record.site) for fault in active)
        }

    for record in analysis.history.select("search"):
        if named_sites := record.request.get("filter", {}).get("site"):
            reachable_sites = list_reachable_sites(record, RECOVERY_MARGIN_S)
            may_be_blocked = any(
                record.site in policy.blocked_sites
                for site in named_sites
                for policy in analysis.policy_timelines[site].list_possible(record)
            )
            if (
                len(reachable_sites) >= quorum_size
                and reachable_sites >= set(named_sites)
                and not may_be_blocked
            ):
                yield record, len(list_reachable_sites(record, 0))
