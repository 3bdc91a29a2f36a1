"""A search's answer, partial if need be, is sent before its `timeout_ms` has elapsed."""

from tests.faults.history import DEFAULT_TIMEOUT_MS, is_feature_search

# A gateway shares the machine's cores with all other processes, so a single answer can be late.
SCHEDULING_MARGIN_MS = 1000
MAX_MISSED_FRACTION = 0.15
MIN_SAMPLE_SIZE = 20
# Refusals that are documented whatever time the gateway has left.
REFUSAL_CODES = {"insufficient_coverage", "version_not_ready", "version_unconfirmed", "overloaded"}


def check_deadlines(analysis):
    """Searches that wait for another site still end in time, and with the own site's hits."""
    waiting = []
    for record in list_searches_of_intact_sites(analysis):
        if record.response.get("took_ms", 0) > get_timeout_ms(record) + SCHEDULING_MARGIN_MS:
            yield f"took_ms={record.response['took_ms']} with timeout_ms={get_timeout_ms(record)}", [record]
        if record.response.get("code") == "TimeoutError":
            yield f"no response in {record.end - record.start:.1f} s at an intact site", [record]
        if has_waited(record) and not is_feature_search(record):
            waiting.append(record)
    missed = [record for record in waiting if not is_timely_answer(record)]
    analysis.figures["searches_that_waited"] = len(waiting)
    analysis.figures["searches_that_waited_and_were_late_or_failed"] = len(missed)
    if len(waiting) >= MIN_SAMPLE_SIZE and len(missed) > MAX_MISSED_FRACTION * len(waiting):
        yield f"{len(missed)} of {len(waiting)} searches that waited were late or failed", missed[:5]


def list_searches_of_intact_sites(analysis):
    """Return the searches during which no fault held or separated a process of the asking site."""
    faults = analysis.history.select("fault", "skipped_fault")
    if not faults:
        # The times of external faults are unknown.
        return []
    faults_by_site = {
        site: [fault for fault in faults if is_site_affected(fault, site)]
        for site in analysis.parameters.site_names
    }
    return [
        record
        for record in analysis.history.select("search")
        if not any(
            fault.start < record.end and record.start < fault.end for fault in faults_by_site[record.site]
        )
    ]


def is_site_affected(fault, *sites):
    """Whether `fault` holds a process of `sites`, or separates two of their processes."""
    prefixes = tuple(f"{site}-" for site in sites)

    def has_site(names):
        return any(name.startswith(prefixes) for name in names)

    sides = fault.response.get("sides", [[]])
    return has_site(fault.response["names"]) or all(map(has_site, sides))


def get_timeout_ms(record):
    return record.request.get("timeout_ms", DEFAULT_TIMEOUT_MS)


def has_waited(record):
    """Whether the search used over half of its timeout, and then gave a partial answer or failed."""
    min_duration_ms = get_timeout_ms(record) / 2
    if record.status == 200:
        return bool(record.response["missing_sites"]) and record.response["took_ms"] > min_duration_ms
    duration_ms = 1000 * (record.end - record.start)
    return record.response.get("code") not in REFUSAL_CODES and duration_ms > min_duration_ms


def is_timely_answer(record):
    return (
        record.status == 200
        and record.response["took_ms"] <= get_timeout_ms(record)
        and all(entry["site"] != record.site for entry in record.response["missing_sites"])
    )
