"""Access requests: their states follow the acknowledged operations, and only approved content is released."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from tests.faults.client import format_content
from tests.faults.history import Record
from tests.faults.registers import Write

ANSWER_STATUSES = (200, 404, 409)


@dataclass
class Operation:
    """All attempts of one request or decision. It takes effect before the `end` of the first answer."""

    start: float
    end: float
    record: Record


@dataclass
class Phase:
    """A state that a read may return from `start`, and that is current until `end` at the latest."""

    state: str | None
    start: float
    content: dict | None = None
    end: float = math.inf


def list_operations(history, *kinds):
    operations = {}
    for record in history.select(*kinds):
        operation = operations.setdefault(record.request["key"], Operation(record.start, math.inf, record))
        if record.status in ANSWER_STATUSES and record.end < operation.end:
            operation.end, operation.record = record.end, record
    return list(operations.values())


def get_approved_content(approval):
    content = format_content(approval["reviewed_text"])
    return {
        "text": approval.get("excerpt", content["text"]),
        "is_excerpt": "excerpt" in approval,
        "metadata": {name: content["metadata"][name] for name in approval["metadata_fields"]},
    }


def keeps_content(text, content):
    """Whether the document with `text` still has the approved `content`."""
    has_text = content["text"] in text if content["is_excerpt"] else content["text"] == text
    return has_text and content["metadata"].items() <= format_content(text)["metadata"].items()


def get_next_state(phase, text, operation):
    """Apply the states of docs/how-to/access-requests.md. `text` is the document's before `operation`."""
    state = phase.state
    if isinstance(operation, Write):
        if not operation.text or operation.is_private:
            return "ended"
        return "ended" if state == "approved" and not keeps_content(operation.text, phase.content) else state
    if operation.record.kind == "access_denial":
        return "ended" if state == "ended" else "declined"
    return "approved" if state == "pending" and operation.record.request["reviewed_text"] == text else state


def replay_request(creation, writes, decisions):
    """Yield the violations in the answers to one request's operations, and return its phases."""
    document = [write for write in writes if write.start < creation.start][-1]
    text, record = document.text, creation.record
    if (record.status != 404) != bool(text and not document.is_private):
        yield f"a request for id={document.document_id} got status={record.status}", [record]
    phases = [Phase(None, -math.inf, end=creation.end), Phase("pending", creation.start)]
    later_writes = [write for write in writes if write.start >= creation.start]
    for operation in sorted(later_writes + decisions, key=lambda operation: operation.start):
        state, content = phases[-1].state, None
        next_state = get_next_state(phases[-1], text, operation)
        if isinstance(operation, Write):
            text = operation.text
        else:
            record = operation.record
            expected_status = 200 if next_state != state else 409 if state == "pending" else record.status
            if operation.end < math.inf and record.status != expected_status:
                yield f"kind={record.kind} got status={record.status}, not {expected_status}", [record]
            content = get_approved_content(record.request) if next_state == "approved" else None
        if next_state != state:
            phases[-1].end = operation.end
            phases.append(Phase(next_state, operation.start, content))
    return phases


def list_views(history):
    """Yield (record, what it says about a request) for each answer to an analyst. A 404 has no state."""
    for record in history.select("access_read", statuses=(200, 404)):
        yield record, record.response if record.status == 200 else record.request
    for record in history.select_successes("access_request"):
        yield record, record.response
    for record in history.select_successes("access_list"):
        yield from ((record, view) for view in record.response["requests"])


def list_view_errors(record, view, phases, staleness_s):
    """A state may be as old as a search result. Content is never returned after its approval has ended."""
    state, content = view.get("state"), view.get("content")
    phase = next((phase for phase in phases if phase.state == state and phase.start <= record.end), None)
    if not phase or phase.end + staleness_s < record.start:
        yield f"has state={state}, which does not follow from the acknowledged operations"
    if content and (state != "approved" or not phase or phase.end < record.start):
        yield "released content without a current approval"
    elif phase and record.kind == "access_read" and content != phase.content:
        yield "does not have the content that its approver chose"
    if content and record.kind == "access_list":
        yield "has content in a list"
    if state == "ended" and (view.get("justification") or view.get("note")):
        yield "has ended and keeps its justification or note"


def check_access_requests(analysis):
    history = analysis.history
    decisions = defaultdict(list)
    for operation in list_operations(history, "access_approval", "access_denial"):
        decisions[operation.record.request["request_id"]].append(operation)
    requests, request_ids = {}, {}
    for creation in list_operations(history, "access_request"):
        if creation.end < math.inf:
            record, request_id = creation.record, creation.record.response.get("request_id")
            writes = analysis.registers[record.request["id"]]
            phases = yield from replay_request(creation, writes, decisions[request_id])
            request_ids[record.request["id"]] = request_id
            requests[request_id] = (record.site, phases)
    counts = Counter(requests=len(requests))
    for record, view in list_views(history):
        request_id = view["request_id"]
        if request_id not in requests:
            if view["document_id"] in request_ids:
                yield f"request_id={request_id} is not the answer to its idempotency key", [record]
            continue
        requester, phases = requests[request_id]
        if record.site != requester:
            counts["reads_by_other_sites"] += 1
            if record.status != 404:
                yield f"request_id={request_id} of site={requester} was read at site={record.site}", [record]
            continue
        for message in list_view_errors(record, view, phases, analysis.staleness_s):
            yield f"request_id={request_id} {message}", [record]
        if record.kind == "access_read":
            counts[f"reads_{view.get('state')}"] += 1
            counts["stale_reads"] += any(list_view_errors(record, view, phases, staleness_s=0))
    analysis.figures["access"] = dict(sorted(counts.items()))
