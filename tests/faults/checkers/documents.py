"""P1, P2 and P3: what reads return after acknowledged writes."""

from collections import Counter, defaultdict

from tests.faults.client import format_content
from tests.faults.corpus import ACCESS_GROUP, get_owner, is_private
from tests.faults.history import SEARCH_AFTER_PUT
from tests.faults.registers import get_write_intervals, pair_with_highest_predecessor


def list_own_site_gets(analysis):
    gets = analysis.history.select("get", statuses=(200, 404))
    return [record for record in gets if get_owner(record.request["id"]) == record.site]


def list_matching_writes(analysis, record):
    """Return the writes whose value the get returned. A 404 matches the deletes."""
    text = record.response["text"] if record.status == 200 else None
    return [write for write in analysis.registers.get(record.request["id"], []) if write.text == text]


def check_durability(analysis):
    """A get sees every acknowledged write, and each write takes effect once."""
    gets = list_own_site_gets(analysis)
    analysis.figures["gets_checked"] = len(gets)
    for record in gets:
        document_id = record.request["id"]
        if record.status == 404 and document_id not in analysis.registers:
            continue
        if not any(
            write.is_visible(record.start, record.end) for write in list_matching_writes(analysis, record)
        ):
            yield f"id={document_id} does not have the value of its latest acknowledged write", [record]
        elif (
            record.status == 200
            and record.response["metadata"] != format_content(record.response["text"])["metadata"]
        ):
            yield f"id={document_id} has the metadata of another write", [record]
        elif record.status == 200 and record.response.get("private", False) != is_private(
            document_id, record.response["text"]
        ):
            yield f"id={document_id} has the private flag of another write", [record]
    for record in analysis.history.select_successes("bulk_put"):
        if record.response["errors"] or record.response["acknowledged"] != len(record.request["texts"]):
            yield "a bulk load of valid lines was not acknowledged in full", [record]
    yield from check_revisions(analysis, gets)
    yield from check_document_counts(analysis, gets)


def check_revisions(analysis, gets):
    """A put has one revision in all attempts and gets, and revisions follow real-time order."""
    intervals = get_write_intervals(analysis.history)
    observations = defaultdict(list)
    first_records = {}
    for record in analysis.history.select_successes("put") + [get for get in gets if get.status == 200]:
        document_id, revision = record.response["id"], record.response["revision"]
        text = record.response["text"] if record.kind == "get" else record.request["texts"][document_id]
        first_record = first_records.setdefault((document_id, text), record)
        if first_record.response["revision"] != revision:
            yield f"one put of id={document_id} has two revisions", [first_record, record]
        if record.kind == "get" or intervals[record.request["key"]][0] is record:
            observations[document_id].append((record, revision))
    for document_id, revisions in observations.items():
        for (record, revision), (earlier_record, earlier_revision) in pair_with_highest_predecessor(
            revisions
        ):
            if revision < earlier_revision + (record.kind == "put"):
                yield (
                    f"id={document_id} has revision={revision} after {earlier_revision}",
                    [earlier_record, record],
                )


def check_document_counts(analysis, gets):
    audit = analysis.stages.get("audit")
    if not audit or not audit.response["is_complete"]:
        return
    present_ids = {get.request["id"] for get in gets if get.start >= audit.start and get.status == 200}
    for record in analysis.history.select_successes("site_status"):
        if record.start >= audit.start and record.response["replicas_healthy"]:
            expected_count = sum(get_owner(document_id) == record.site for document_id in present_ids)
            if record.response["document_count"] != expected_count:
                yield f"document_count of site={record.site} is not {expected_count}", [record]


def check_searchability(analysis):
    """30 s after a put, its text finds it, and no search returns the value that it replaced."""
    analysis.figures["probes_found"] = sum(search.has_verified_probe for search in analysis.scored_searches)
    analysis.figures["searches_after_put"] = count_searches_after_put(analysis)
    for search in analysis.scored_searches:
        for document_id in search.missed_probes:
            yield f"id={document_id} is not found by its own text", [search.record]
    for record, hit in analysis.list_hits("stale"):
        yield f"id={hit['id']} was overwritten more than {analysis.staleness_s} s earlier", [record]


def count_searches_after_put(analysis):
    """Count how often a search missed the put that its client had just made. A miss is not a violation."""
    puts = {
        write.text.rpartition(" ")[0]: write
        for document_id, writes in analysis.registers.items()
        for write in writes
        if write.text and ACCESS_GROUP in document_id
    }
    faults, counts = analysis.history.select("fault"), Counter()
    for record in analysis.history.select_successes("search"):
        if record.request.get("purpose") == SEARCH_AFTER_PUT:
            put = puts[record.request["query"].rpartition(" ")[0]]
            if all(entry["site"] != get_owner(put.document_id) for entry in record.response["missing_sites"]):
                is_found = any(hit["id"] == put.document_id for hit in record.response["hits"])
                has_fault = any(fault.start < record.end and put.start < fault.end for fault in faults)
                counts[("found" if is_found else "missed") + ("_during_fault" if has_fault else "")] += 1
    return dict(sorted(counts.items()))


def check_deletes(analysis):
    """No search or get that is sent after a delete's acknowledgement returns the deleted value."""
    for record, hit in analysis.list_hits("deleted"):
        yield f"a search returned the deleted id={hit['id']}", [record]
    for record in list_own_site_gets(analysis):
        writes = list_matching_writes(analysis, record) if record.status == 200 else []
        if any(write.deleted_at < record.start for write in writes):
            yield f"a get returned the deleted id={record.request['id']}", [record]
