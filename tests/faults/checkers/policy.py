"""A policy change applies at most once, and blocks are obeyed. Released fields belong to the P9 checker."""

from tests.faults.conditions import list_searched_sites
from tests.faults.policies import find_change_field, list_policy_observations
from tests.faults.registers import pair_with_highest_predecessor


def check_policies(analysis):
    for site in analysis.parameters.site_names:
        yield from check_policy_revisions(analysis, site)
    refusal_count = 0
    for record, owner, is_refused in list_foreign_outcomes(analysis):
        refusal_count += is_refused
        policies = analysis.policy_timelines[owner].list_possible(record)
        if all((record.site in policy.blocked_sites) != is_refused for policy in policies):
            outcome = "refused the unblocked" if is_refused else "served the blocked"
            yield f"site={owner} {outcome} member={record.site}", [record]
    analysis.figures["refusals_of_blocked_members"] = refusal_count


def list_foreign_outcomes(analysis):
    """Yield (record, other site, whether it refused) for each site that served or refused a request."""
    for record in analysis.history.select("search"):
        if record.status == 200 or record.response.get("code") == "insufficient_coverage":
            reasons = {entry["site"]: entry["reason"] for entry in record.response["missing_sites"]}
            for site in list_searched_sites(analysis.parameters, record.request):
                if reasons.get(site) in (None, "refused"):
                    yield record, site, site in reasons
    owners = {}
    for record in analysis.history.select("access_request", statuses=(200, 403)):
        owners[record.response.get("request_id")] = record.request["site"]
        yield record, record.request["site"], record.status == 403
    for record in analysis.history.select("access_read", statuses=(200, 403)):
        yield record, owners[record.request["request_id"]], record.status == 403


def check_policy_revisions(analysis, site):
    policies = analysis.policy_timelines[site].policies
    observations = list_policy_observations(analysis.history, site)
    first_by_field, first_by_revision = {}, {}
    for record in observations:
        response = record.response
        name, revision = find_change_field(response), response["revision"]
        policy = policies.get(name)
        if (
            not policy
            or policy.start > record.end
            or policy.released_fields != set(response["released_fields"])
            or policy.blocked_sites != set(response["blocked_sites"])
        ):
            yield f"revision={revision} of site={site} matches no accepted change", [record]
        if (first := first_by_field.setdefault(name, record)).response["revision"] != revision:
            yield f"the change {name} of site={site} was applied twice", [first, record]
        if find_change_field((first := first_by_revision.setdefault(revision, record)).response) != name:
            yield f"revision={revision} of site={site} has two policies", [first, record]
        if record.request.get("if_revision", revision - 1) != revision - 1:
            yield f"if_revision={record.request['if_revision']} produced revision={revision}", [record]
        change_count = sum(each.start <= record.end for each in policies.values()) - 1
        if revision - observations[0].response["revision"] > change_count:
            yield f"site={site} has revision={revision} after only {change_count} changes", [record]
    revisions = [(record, record.response["revision"]) for record in observations]
    for (record, revision), (earlier_record, earlier_revision) in pair_with_highest_predecessor(revisions):
        if revision < earlier_revision + (record.kind == "policy_change"):
            yield f"site={site} has revision={revision} after {earlier_revision}", [earlier_record, record]
