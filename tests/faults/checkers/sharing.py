"""A member gets a document only while its flag and the member's filter allow that, and then does get it."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise

from tests.faults.checkers.progress import GENERAL_STATUSES
from tests.faults.history import Record

DEFAULT_POLICY = {"share_filters": {}, "require_purpose": False, "default_private": False}
REQUIRED_FIGURES = ("required_hits", "forbidden_hits", "open_requests")


@dataclass
class Change:
    """All attempts of one change. `flags` has the values that a written document's `private` may have."""

    request: dict
    start: float = -math.inf
    end: float = -math.inf
    record: Record | None = None
    flags: frozenset = frozenset()


def list_changes(records, initial_request):
    changes = {None: Change(initial_request)}
    for record in records:
        change = changes.setdefault(
            record.request["key"], Change(record.request, record.start, math.inf, record)
        )
        if record.status == 200:
            change.end = record.end
    return list(changes.values())


def select_changes(changes, start, end):
    """Return those that may be in effect at some time from `start` to `end`."""
    next_ends = [change.end for change in changes[1:]] + [math.inf]
    return [
        each
        for each, next_end in zip(changes, next_ends, strict=True)
        if each.start <= end and next_end >= start
    ]


class SharingHistory:
    def __init__(self, history):
        policy_records, write_records = defaultdict(list), defaultdict(list)
        for record in history.select("sharing_policy"):
            policy_records[record.site].append(record)
        for record in history.select("sharing_write"):
            write_records[record.site, record.request["id"]].append(record)
        self.policies = {
            site: list_changes(policy_records[site], DEFAULT_POLICY) for site in history.parameters.site_names
        }
        self.writes = {key: list_changes(records, {}) for key, records in write_records.items()}
        for (site, _), writes in self.writes.items():
            for previous, write in pairwise(writes):
                if "tier" in write.request:
                    policies = select_changes(self.policies[site], write.start, write.end)
                    default_flags = frozenset(policy.request["default_private"] for policy in policies)
                    is_flagged = write.request["private"] is not None
                    write.flags = (
                        frozenset([write.request["private"]])
                        if is_flagged
                        else previous.flags or default_flags
                    )

    def list_policies(self, record):
        return select_changes(self.policies[record.request["owner"]], record.start, record.end)

    def list_outcomes(self, record, document_id, staleness_s=0.0):
        """Return whether `record.site` may see the document, in each state that the request may meet."""
        writes = self.writes.get((record.request["owner"], document_id), [Change({})])
        return {
            not is_private and passes_filter(write.request, policy.request["share_filters"], record.site)
            for write in select_changes(writes, record.start - staleness_s, record.end)
            for is_private in write.flags or [True]
            for policy in self.list_policies(record)
        }


def passes_filter(write, share_filters, member):
    share_filter = share_filters.get(member, share_filters.get("*"))
    return share_filter is None or write["tier"] in share_filter["tier"]


def check_sharing(analysis):
    history, figures = SharingHistory(analysis.history), Counter()
    yield from _check_responses(analysis, history, figures)
    for kind in ("sharing_search", "sharing_write", "sharing_policy", "sharing_request", "sharing_read"):
        statuses = GENERAL_STATUSES | ({404} if kind in ("sharing_request", "sharing_read") else set())
        for record in analysis.history.select(kind):
            if record.status not in statuses:
                yield f"kind={kind} has the undocumented status={record.status}", [record]
    for record in analysis.history.select("stage"):
        if not record.response["is_complete"]:
            yield f"stage={record.request['name']} did not complete", [record]
        if record.request["name"] == "faults":
            yield from _check_progress(analysis, history, record)
    for record in analysis.history.select("unexpected_exit"):
        yield f"names={record.response['names']} exited without a fault", [record]
    analysis.figures["sharing"] = dict(figures)
    for name in REQUIRED_FIGURES:
        if not figures[name]:
            yield f"the run has no {name}", []


def _check_progress(analysis, history, stage):
    """The fault-free end of a run must not excuse a cluster that answers nothing under faults."""
    figures = Counter()
    list(_check_responses(analysis, history, figures, stage.end))
    # No hit is required until a put is `staleness_s` old.
    is_long = stage.end - stage.start >= 2 * analysis.staleness_s
    for name in REQUIRED_FIGURES if is_long else ("forbidden_hits",):
        if not figures[name]:
            yield f"the run has no {name} under faults", [stage]


def _check_responses(analysis, history, figures, end_time=math.inf):
    for record in analysis.history.select_successes("sharing_search"):
        if record.start < end_time:
            yield from _check_search(history, record, analysis.staleness_s, figures)
    for record in analysis.history.select("sharing_request", "sharing_read", statuses=(200, 404)):
        if record.start < end_time:
            yield from _check_request(history, record, figures)


def _check_request(history, record, figures):
    outcomes = history.list_outcomes(record, record.request["id"])
    is_open = record.status == 200 and record.response["state"] != "ended"
    figures["open_requests" if is_open else "refused_or_ended_requests"] += 1
    if is_open and True not in outcomes:
        yield f"a request for the hidden id={record.request['id']} is open", [record]
    if record.status == 404 and (record.kind == "sharing_read" or False not in outcomes):
        yield f"a request for the shared id={record.request['id']} got 404", [record]


def _check_search(history, record, staleness_s, figures):
    owner, response = record.request["owner"], record.response
    hit_ids = {hit["id"] for hit in response["identifier_hits"]}
    for hit in (*response["hits"], *response["identifier_hits"]):
        hit_record = Record("hit", record.start, record.end, record.site, request={"owner": hit["site"]})
        if hit["site"] != record.site and True not in history.list_outcomes(
            hit_record, hit["id"].partition("#")[0]
        ):
            yield f"the hidden id={hit['id']} of site={hit['site']} is a hit", [record]
    if sum(each["document_count"] for each in response["identifier_sites"]) != len(hit_ids):
        yield "the count of an identifier's holders differs from its hits", [record]
    if any(each["site"] == owner for each in response["missing_sites"]):
        figures["searches_without_the_owner"] += 1
        return
    if "purpose" not in record.request and all(
        each.request["require_purpose"] for each in history.list_policies(record)
    ):
        yield f"site={owner} served a search without a purpose", [record]
    for site, document_id in history.writes:
        if site == owner:
            figures["forbidden_hits"] += True not in history.list_outcomes(record, document_id)
            if history.list_outcomes(record, document_id, staleness_s) == {True}:
                figures["required_hits"] += 1
                if document_id not in hit_ids:
                    yield f"the shared id={document_id} is no hit", [record]
