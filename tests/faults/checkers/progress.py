"""A cluster that refuses requests violates no safety property, so it has to fail here."""

from collections import Counter

from tests.faults.corpus import FEATURE_GROUPS
from tests.faults.history import NO_RESPONSE, is_feature_search
from tests.faults.registers import WRITE_KINDS, get_write_intervals

MIN_SUCCESS_FRACTION = 0.5
# Successes per second and site while faults are injected: a small share of the offered load.
MIN_SUCCESS_RATES = {"search": 2, "get": 1, "put": 0.5, "delete": 0.1, "bulk_put": 0.05, "site_status": 0.2}
GENERAL_STATUSES = {NO_RESPONSE, 200, 202, 429, 503}
OTHER_STATUSES = {
    "get": {404},
    "page": {409},
    "round": {404},
    "start_round": {409},
    "finalize": {409},
    "notice": {403, 404, 409},
    "policy_change": {409},
    "policy_duplicate": {409},
    "token_creation": {201},
    "token_use": {401},
    "access_request": {403, 404},
    "access_read": {403, 404},
    "access_approval": {409},
    "access_denial": {409},
}
# A shorter run could miss one of these results by chance, so it is not required to have them.
MIN_LONG_RUN_DURATION_S = 300


def check_recovery(analysis):
    """After healing, the cluster finishes every write, trains, cuts over and serves everything again."""
    for name in ("faults", "recovery", "audit"):
        stage = analysis.stages.get(name)
        if stage and stage.response["is_complete"]:
            analysis.figures[f"{name}_duration_s"] = round(stage.end - stage.start, 1)
        else:
            yield f"stage={name} did not complete", [stage] if stage else []
    for record in analysis.history.select("unexpected_exit"):
        yield f"names={record.response['names']} exited without a fault", [record]
    for record in analysis.history.select("fault"):
        if "start_error" in record.response:
            yield f"names={record.response['names']} did not start after the fault", [record]


def check_progress(analysis):
    """Enough operations of each kind succeed under faults, and errors have a documented status."""
    history, figures = analysis.history, analysis.figures
    requests = [record for record in history.records if record.url]
    faults = history.select("fault")
    figures["requests"] = count_sorted(f"{record.kind} {record.status}" for record in requests)
    figures["faults"] = count_sorted(record.request["type"] for record in faults)
    figures["coordinator_crashes"] = count_sorted(
        record.response["phase"] or "other" for record in faults if "phase" in record.response
    )
    figures["repeated_write_attempts"] = len(history.select(*WRITE_KINDS)) - len(get_write_intervals(history))
    for record in requests:
        if record.status not in GENERAL_STATUSES | OTHER_STATUSES.get(record.kind, set()):
            yield f"kind={record.kind} has the undocumented status={record.status}", [record]
        if record.status >= 400 and record.response.get("code") in (None, "invalid_json"):
            yield f"kind={record.kind} has status={record.status} without a problem's code", [record]
        if record.status in (429, 503) and not (record.retry_after or record.is_batch_entry):
            yield f"kind={record.kind} has status={record.status} without Retry-After", [record]
    figures["search_errors"] = count_sorted(
        str(record.response.get("code")) for record in history.select("search") if record.status != 200
    )

    search_lists = analysis.searches_by_version.values()
    figures["cutovers"] = sum(not all(map(is_feature_search, searches)) for searches in search_lists) - 1
    if figures["cutovers"] < analysis.parameters.min_cutovers:
        yield f"cutovers={figures['cutovers']} is below min_cutovers={analysis.parameters.min_cutovers}", []
    probes = [search.record for search in analysis.scored_searches if search.has_verified_probe]
    if all(map(is_feature_search, probes)):
        yield "no search has verified that a document is searchable", []
    if stage := analysis.stages.get("faults"):
        for site in analysis.parameters.site_names:
            yield from check_success_counts(history, site, stage)
        if stage.end - stage.start >= MIN_LONG_RUN_DURATION_S:
            yield from check_feature_successes(history, stage)


def check_feature_successes(history, stage):
    records = history.select_successes("search", "access_read")
    records = [record for record in records if stage.start <= record.start < stage.end]
    for request_field, response_field in (
        ("terms", "hits"),
        ("filter", "hits"),
        ("group_by", "hits"),
        ("query", "identifier_sites"),
        ("request_id", "content"),
    ):
        if not any(
            request_field in record.request and record.response.get(response_field) for record in records
        ):
            yield f"no request with {request_field} was answered with {response_field} under faults", []
    for kind in ("case_delete", "policy_change", "erasure_request"):
        if not any(
            stage.start <= record.start < stage.end for record in history.select(kind, statuses=(200,))
        ):
            yield f"no request of kind={kind} was completed under faults", []


def is_counted(record):
    """Bursts, and the requests of the workloads of single features, do not help to reach a minimum."""
    ids = record.request.get("texts") or [record.request.get("id", "")]
    has_feature_id = any(f"/{group}-" in document_id for group in FEATURE_GROUPS for document_id in ids)
    return not (record.is_batch_entry or has_feature_id or is_feature_search(record))


def check_success_counts(history, site, stage):
    for kind, min_rate in MIN_SUCCESS_RATES.items():
        records = [
            record
            for record in history.select(kind)
            if record.site == site and stage.start <= record.start < stage.end and is_counted(record)
        ]
        success_count = sum(record.status in (200, 404) for record in records)
        min_count = min_rate * (stage.end - stage.start)
        if kind == "search":
            min_count = max(min_count, MIN_SUCCESS_FRACTION * len(records))
        if success_count < min_count:
            yield (
                f"site={site} answered {success_count} requests of kind={kind}, min_count={min_count:.0f}",
                [],
            )


def count_sorted(values):
    return dict(sorted(Counter(values).items()))
