"""An upgrade completes, levels only rise, and a rolling upgrade without faults fails no search."""

import math

from tests.faults.history import NO_RESPONSE
from tests.support.next_release import NEXT_LEVEL


def check_upgrades(analysis):
    history = analysis.history
    if not (finalisations := history.select("finalize")):
        return
    for site in [*analysis.parameters.site_names, None]:
        yield from _check_levels(history, site, [each for each in finalisations if each.site == site])
    restarts = [each for each in history.select("fault") if each.request["type"].startswith("rolling_")]
    if restarts:
        searches = [each for each in history.select("search") if each.end > restarts[0].start]
        failures = [each for each in searches if _is_failure(each, restarts, analysis.parameters)]
        analysis.figures["upgrade"] = {"searches": len(searches), "failed_or_partial_searches": len(failures)}
        if failures:
            yield f"{len(failures)} searches failed or were partial during a rolling upgrade", failures[:3]


def _check_levels(history, site, finalisations):
    """`site` is None for the consortium."""
    successes = [each for each in finalisations if each.response.get("feature_level") == NEXT_LEVEL]
    if not successes:
        yield f"site={site} has not finalised level={NEXT_LEVEL}", finalisations[-1:]
    # A request that was refused for a blocker has changed nothing.
    start_time = min((each.start for each in finalisations if each.status != 409), default=math.inf)
    end_time = min((each.end for each in successes), default=math.inf)
    for record in history.select_successes("site_status" if site else "coordinator_status", "notice"):
        if record.site != site:
            continue
        if record.kind == "notice":
            level = NEXT_LEVEL
        elif site is None:
            level = record.response["record"]["feature_level"]
        elif record.response["replicas_healthy"]:
            level = record.response["feature_level"]
        else:
            continue
        if level == NEXT_LEVEL and record.end < start_time:
            yield f"site={site} used level={level} before its finalisation", [record]
        if level < NEXT_LEVEL and record.start > end_time:
            yield f"site={site} returned to level={level}", [record]


def _is_failure(search, restarts, parameters):
    """This client does not fail over, as the SDK would when a gateway is restarting."""
    if search.status == NO_RESPONSE:
        name = parameters.gateway_names[search.url]
        return not any(
            name in each.response["names"] and each.start < search.end and search.start < each.end
            for each in restarts
        )
    if search.response.get("code") == "version_not_ready" and search.request["query"].startswith("recovery "):
        # After the upgrade, `wait_for_recovery` polls with the `min_version` of a running build.
        return False
    return search.status != 200 or bool(search.response["missing_sites"])
