"""Pages and watch events obey share filters and private flags, and no search sees a part of a record."""

import math
from collections import Counter, defaultdict

from tests.faults.checkers.progress import GENERAL_STATUSES
from tests.faults.checkers.sharing import Change, SharingHistory, select_changes
from tests.faults.history import Record


def check_shared_lists(analysis):
    if not analysis.history.select("sharing_watch"):
        return
    history, figures = SharingHistory(analysis.history), Counter()
    for record in analysis.history.select("sharing_page", "watch_events"):
        if record.status not in GENERAL_STATUSES and record.response.get("code") != "cursor_expired":
            yield f"kind={record.kind} has the undocumented status={record.status}", [record]
    yield from _check_pages(analysis, history, figures)
    yield from _check_events(analysis, history, figures)
    yield from _check_chunks(analysis, history, figures)
    analysis.figures["shared_lists"] = dict(figures)
    for name in ("pages", "required_events"):
        if not figures[name]:
            yield f"the run has no {name}", []


def _create_interval(member, owner, start, end):
    return Record("interval", start, end, member, request={"owner": owner})


def _check_pages(analysis, history, figures):
    walks = defaultdict(list)
    for record in analysis.history.select_successes("sharing_page"):
        walks[record.request["walk"]].append(record)
    for pages in walks.values():
        first, last, owner, listed_ids = pages[0], pages[-1], pages[0].request["owner"], set()
        figures["pages"] += len(pages)
        for page in pages:
            for hit in page.response["hits"]:
                if hit["id"] in listed_ids:
                    yield f"id={hit['id']} is listed twice", [page]
                if True not in history.list_outcomes(page, hit["id"].partition("#")[0]):
                    yield f"the hidden id={hit['id']} is on a page", [page]
                listed_ids.add(hit["id"])
        if last.response["next_cursor"] is None and not last.response["missing_sites"]:
            walk = _create_interval(last.site, owner, first.start, last.end)
            for (site, document_id), writes in history.writes.items():
                is_unchanged = site == owner and writes[-1].end < walk.start
                if is_unchanged and history.list_outcomes(walk, document_id, analysis.staleness_s) == {True}:
                    figures["required_page_hits"] += 1
                    if document_id not in listed_ids:
                        yield f"the shared id={document_id} is on no page", [first, last]


def _check_events(analysis, history, figures):
    events = set()
    for record in analysis.history.select_successes("watch_events"):
        for event in record.response["events"]:
            key = member, owner, document_id = record.site, event["site"], event["id"].partition("#")[0]
            if key in events:
                yield f"id={document_id} of site={owner} has a second event", [record]
            events.add(key)
            if not _was_shared(history, member, owner, document_id, record.end):
                yield f"the hidden id={document_id} of site={owner} has an event", [record]
    for owner, document_id in history.writes:
        for member in set(analysis.parameters.site_names) - {owner}:
            figures["forbidden_events"] += not _was_shared(history, member, owner, document_id, math.inf)
            if history.list_outcomes(_create_interval(member, owner, math.inf, math.inf), document_id) == {
                True
            }:
                figures["required_events"] += 1
                if (member, owner, document_id) not in events:
                    yield f"site={member} has no event of the shared id={document_id} of site={owner}", []


def _check_chunks(analysis, history, figures):
    """A removed chunk has the guarantees of a delete, and an added one may be late like any put."""
    for record in analysis.history.select_successes("sharing_search"):
        ids = {hit["id"] for hit in record.response["identifier_hits"]}
        for document_id in {each.partition("#")[0] for each in ids}:
            writes = history.writes.get((record.request["owner"], document_id), [Change({})])
            has_second_chunk = f"{document_id}#chunk=2" in ids
            start = record.start - (0 if has_second_chunk else analysis.staleness_s)
            counts = {each.request.get("chunk_count") for each in select_changes(writes, start, record.end)}
            figures["records_with_two_chunks"] += has_second_chunk
            if document_id not in ids or 1 + has_second_chunk not in counts:
                yield f"the hits have a removed chunk or a part of id={document_id}", [record]


def _was_shared(history, member, owner, document_id, end):
    """Each write is tried only with the policies of its own lifetime."""
    writes = history.writes.get((owner, document_id), [])
    ends = [write.end for write in writes[1:]] + [math.inf]
    return any(
        True
        in history.list_outcomes(
            _create_interval(member, owner, write.start, min(end, write_end)), document_id
        )
        for write, write_end in zip(writes, ends, strict=False)
        if write.flags and write.start <= end
    )
