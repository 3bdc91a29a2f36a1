"""Each answered request has its audit records, with the ids that were disclosed, also after crashes."""

from collections import Counter, defaultdict
from typing import NamedTuple

from tests.faults.conditions import list_searched_sites
from tests.faults.registers import WRITE_KINDS

# A crash may lose the unwritten records of the last second, and of two block writes.
LOSS_WINDOW_S = 5
# The outcome of a write, or a restriction of access, waits at least this long for a disk that has not failed.
RECORD_WAIT_S = 1.9
# A fault's record starts slightly before its delay of fsync calls, and ends slightly after it.
DELAY_MARGIN_S = 0.5
SEARCH_KINDS = ("search", "page", "sharing_search", "sharing_page")
READ_KINDS = ("get", "listing", "access_review")
ALL_WRITE_KINDS = (*WRITE_KINDS, "sharing_write", "watch_write")
CHANGE_ENTRY_KINDS = {
    "policy": "policy_change",
    "policy_change": "policy_change",
    "sharing_policy": "policy_change",
    "watch_policy": "policy_change",
    "resize": "resize",
    "token_creation": "token_creation",
    "token_revocation": "token_revocation",
}


class Obligation(NamedTuple):
    """Entries of `kind` must exist in the logs of the processes whose names start with `prefix`."""

    prefix: str
    kind: str
    # The entries must be durable before the response, whatever that costs.
    is_durable: bool = False
    ids: frozenset = frozenset()


def check_audit_trail(analysis):
    history, figures = analysis.history, Counter()
    if not (logs := history.select("audit_log")):
        return
    entries = defaultdict(list)
    for log in logs:
        name = log.request["process"]
        if "damage" in log.response:
            yield f"the audit log of process={name} is damaged: {log.response['damage']}", []
        if lines := log.response["lines_with_text"]:
            yield f"the audit log of process={name} holds a text or query: {lines[0]}", []
        for entry in log.response["entries"]:
            entries[entry["request_id"], entry["kind"]].append((name, entry))
    faults = history.select("fault")
    figures["crashes_after_a_response"] = sum(
        each.request["type"] == "crash_after_response" for each in faults
    )
    figures["records_lost_in_crashes"] = 0
    loss_windows = _list_loss_windows(history)
    full_disks = [fault for fault in faults if fault.request["type"] == "fill_disk"]
    delays = [fault for fault in faults if fault.request["type"] == "delay_disk_syncs"]
    for record in history.records:
        for obligation in _list_obligations(analysis.parameters, record):
            found = [
                (name, entry)
                for name, entry in entries[record.request_id, obligation.kind]
                if name.startswith(obligation.prefix)
            ]
            figures["durable_records" if obligation.is_durable else "other_records"] += 1
            figures["disclosed_ids"] += len(obligation.ids)
            yield from _check_fields(record, found)
            if found and obligation.ids <= {each for _, entry in found for each in _list_ids(entry)}:
                if obligation.is_durable:
                    yield from _check_sync(record, found, delays, figures)
            elif _has_waited_for_entry(record, obligation, full_disks) or not any(
                start < record.end and record.start < end and name.startswith(obligation.prefix)
                for name, start, end in loss_windows
            ):
                ids = sorted(obligation.ids)[:5]
                yield f"process={obligation.prefix} has no kind={obligation.kind} with ids={ids}", [record]
            else:
                figures["records_lost_in_crashes"] += 1
    yield from _check_watch_events(history, logs, figures)
    analysis.figures["audit_trail"] = dict(figures)
    if not figures["disclosed_ids"]:
        yield "the run has no hit or event to audit", []


def _list_obligations(parameters, record):
    if record.status not in (200, 201) or record.url not in parameters.gateway_names:
        return
    gateway, response = parameters.gateway_names[record.url], record.response
    if record.kind in SEARCH_KINDS:
        ids = defaultdict(set)
        for hit in (*response["hits"], *response.get("identifier_hits", ())):
            ids[hit["site"]].add(hit["id"])
        yield Obligation(gateway, "request", True, frozenset(ids[record.site]))
        missing_sites = {entry["site"] for entry in response["missing_sites"]}
        for site in set(list_searched_sites(parameters, record.request)) - missing_sites - {record.site}:
            yield Obligation(f"{site}-node", "foreign_search", True, frozenset(ids[site]))
    elif record.kind in ("access_read", "sharing_read") and response["content"]:
        yield Obligation(gateway, "access_content_read", is_durable=True)
        yield Obligation(f"{response['site']}-node", "access_content_served", is_durable=True)
    else:
        yield Obligation(gateway, "request", is_durable=record.kind in READ_KINDS)
        if record.kind in ALL_WRITE_KINDS:
            yield Obligation(gateway, "write_attempt", is_durable=True)
        if record.kind in CHANGE_ENTRY_KINDS:
            # A gateway whose log fails still blocks members and revokes tokens.
            is_urgent = record.kind == "token_revocation" or "block_sites" in record.request
            yield Obligation(gateway, CHANGE_ENTRY_KINDS[record.kind], is_durable=not is_urgent)


def _list_ids(entry):
    fields = entry["fields"]
    searches = fields.get("searches", [fields])
    return [*fields.get("hit_ids", ()), *(each for search in searches for each in search.get("own_ids", ()))]


def _check_fields(record, found):
    for name, entry in found:
        fields = entry["fields"]
        if entry["kind"] == "request" and fields["status"] != record.status:
            yield f"process={name} has recorded status={fields['status']}", [record]
        if entry["kind"] == "foreign_search":
            has_purpose = record.is_batch_entry or fields["purpose"] == record.request.get("purpose")
            if fields["site"] != record.site or not has_purpose or entry["user"] == "analyst":
                yield f"process={name} has a wrong site, purpose or pseudonym in entry={entry}", [record]


def _check_sync(record, found, delays, figures):
    """A response that is faster than the delay of each fsync cannot have waited for one."""
    delay_ms = min(
        sum(
            fault.response["delay_ms"]
            for fault in delays
            if name in fault.response["names"]
            and fault.start + DELAY_MARGIN_S < record.start
            and record.end < fault.end - DELAY_MARGIN_S
        )
        for name, _ in found
    )
    figures["durable_records_on_slow_disks"] += delay_ms > 0
    if 1000 * (record.end - record.start) < delay_ms:
        yield f"kind={record.kind} was answered before an fsync of delay_ms={delay_ms}", [record]


def _list_loss_windows(history):
    """Return (process name, start, end) of the intervals whose records a crash may have lost."""
    kills = [
        (name, kill.start, kill.end) for kill in history.select("kill") for name in kill.response["names"]
    ]
    windows = list(kills)
    for fault in history.select("fault"):
        fault_type = fault.request["type"]
        for name in fault.response["names"]:
            is_killed = any(
                each == name and fault.start < start < fault.end + LOSS_WINDOW_S for each, start, _ in kills
            )
            if fault_type == "kill_gateway_child":
                windows.append((name, fault.start, fault.start + LOSS_WINDOW_S))
            elif is_killed and fault_type in ("fill_disk", "delay_disk_syncs"):
                windows.append((name, fault.start, fault.end))
    return [(name, start - LOSS_WINDOW_S, end) for name, start, end in windows]


def _has_waited_for_entry(record, obligation, full_disks):
    has_failed_disk = any(
        obligation.prefix in fault.response["names"]
        and fault.start < record.end
        and record.start < fault.end + LOSS_WINDOW_S
        for fault in full_disks
    )
    return obligation.is_durable or (record.end - record.start < RECORD_WAIT_S and not has_failed_disk)


def _check_watch_events(history, logs, figures):
    disclosures = {
        (entry["fields"]["site"], log.site, document_id)
        for log in logs
        for entry in log.response["entries"]
        if entry["kind"] == "foreign_watch"
        for document_id in entry["fields"]["hit_ids"]
    }
    for record in history.select_successes("watch_events"):
        for event in record.response["events"]:
            if event["site"] != record.site:
                figures["disclosed_ids"] += 1
                if (record.site, event["site"], event["id"]) not in disclosures:
                    yield f"site={event['site']} has no kind=foreign_watch with id={event['id']}", [record]
