"""Which policies of a site a request may meet, given the recorded changes and revisions."""

import bisect
import itertools
import math
from dataclasses import dataclass

from tests.faults.conditions import get_field_filter, list_searched_sites
from tests.faults.registers import get_suffix_minima

# Each change also releases a field of its own, which no document has and which identifies the change.
CHANGE_FIELD_PREFIX = "change_"


@dataclass(frozen=True, slots=True)
class Policy:
    released_fields: frozenset
    blocked_sites: frozenset = frozenset()
    start: float = -math.inf
    releases_matched_terms: bool = True


def find_change_field(body):
    return next((name for name in body["released_fields"] if name.startswith(CHANGE_FIELD_PREFIX)), None)


def list_policy_observations(history, site):
    records = history.select_successes("policy_change", "policy_read")
    return sorted((record for record in records if record.site == site), key=lambda record: record.start)


class PolicyTimeline:
    """Every change sets the whole policy of `site`. A 409 or 429 has no effect."""

    def __init__(self, history, site):
        changes = [
            record
            for record in history.select("policy_change")
            if record.site == site and record.status not in (409, 429)
        ]
        self.policies = {None: Policy(frozenset(history.parameters.released_fields.get(site, ())))}
        for record in changes:
            self.policies[find_change_field(record.request)] = Policy(
                frozenset(record.request["released_fields"]),
                frozenset(record.request["block_sites"]),
                record.start,
                record.request.get("release_matched_terms", True),
            )
        observations = list_policy_observations(history, site)
        fields = {record.response["revision"]: find_change_field(record.response) for record in observations}
        fields = fields or {0: None}
        unobserved = [policy for name, policy in self.policies.items() if name not in fields.values()]
        # A revision that no response has shown may belong to any change that no response has shown.
        self._candidates = {
            revision: [self.policies[name]]
            if (name := fields.get(revision, "")) in self.policies
            else unobserved
            for revision in range(min(fields), max(fields) + 2)
        }
        self._observation_starts = [record.start for record in observations]
        self._max_revisions = get_suffix_minima(
            [*(record.response["revision"] for record in observations), max(fields) + 1]
        )
        acknowledged = sorted((each.end, each.response["revision"]) for each in changes if each.status == 200)
        self._acknowledgement_times = [end for end, _ in acknowledged]
        self._min_revisions = list(
            itertools.accumulate((revision for _, revision in acknowledged), max, initial=min(fields))
        )

    def list_possible(self, record):
        """Return the policies from the last acknowledged before `record` to the first read after it."""
        min_revision = self._min_revisions[bisect.bisect_left(self._acknowledgement_times, record.start)]
        max_revision = self._max_revisions[bisect.bisect_right(self._observation_starts, record.end)]
        return [
            policy
            for revision in range(min_revision, max(min_revision, max_revision) + 1)
            for policy in self._candidates[revision]
            if policy.start <= record.end
        ]


def list_withholding_sites(parameters, timelines, record, quantifier):
    """Return the searched sites at which `any` or `all` possible policies lack a field of the filter."""
    field_names = get_field_filter(record.request).keys()
    return [
        site
        for site in list_searched_sites(parameters, record.request)
        if field_names
        and site != record.site
        and quantifier(
            field_names - policy.released_fields for policy in timelines[site].list_possible(record)
        )
    ]
