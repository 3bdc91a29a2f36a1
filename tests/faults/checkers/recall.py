"""The recall of approximate searches over the covered sites, for each kind of query separately."""

from collections import defaultdict

from tests.faults.checkers.deadlines import MIN_SAMPLE_SIZE
from tests.faults.corpus import ACCESS_GROUP, CASE_GROUP, remove_site_marker
from tests.faults.history import is_feature_search

MIN_RECALL = 0.95
MIN_LARGE_K = 64
# By the group of the document whose text is the query.
TOPIC_KINDS = {ACCESS_GROUP: "rare topic", CASE_GROUP: "case text"}


def check_recall(analysis, searches):
    topic_kinds = {
        remove_site_marker(write.text): kind
        for document_id, writes in analysis.registers.items()
        for group, kind in TOPIC_KINDS.items()
        if f"/{group}-" in document_id
        for write in writes
        if write.text
    }
    searches_by_kind = defaultdict(list)
    for search in sorted(searches, key=lambda search: search.record.start):
        for kind in list_query_kinds(search.record, topic_kinds):
            searches_by_kind[kind].append(search)
    # Rare topics accumulate during a run, so a mean over all of it would hide a decline.
    if rare := searches_by_kind.get("rare topic"):
        searches_by_kind["rare topic, last quarter"] = rare[3 * len(rare) // 4 :]
    figures = analysis.figures["recall_and_search_count"] = {}
    for kind, sample in sorted(searches_by_kind.items()):
        recall = compute_recall(sample)
        figures[kind] = (round(recall, 4), len(sample))
        if recall < MIN_RECALL and (kind == "plain" or len(sample) >= MIN_SAMPLE_SIZE):
            examples = [search.record for search in sample if search.omissions][:3]
            yield f"recall={recall:.3f} of kind={kind!r} is below {MIN_RECALL}", examples


def list_query_kinds(record, topic_kinds):
    request = record.request
    if topic_kind := topic_kinds.get(remove_site_marker(request["query"])):
        yield topic_kind
    if "group_by" in request:
        yield "group_by"
    if "ranking" in request:
        yield request["ranking"]
    if sites := request.get("filter", {}).get("site"):
        yield "own site filter" if sites == [record.site] else "site filter"
    if not is_feature_search(record):
        yield "plain"
        yield "large k" if request["k"] >= MIN_LARGE_K else f"k={request['k']}"
    if record.is_batch_entry:
        yield "batch"


def compute_recall(searches):
    omission_count = sum(min(len(search.omissions), search.record.request["k"]) for search in searches)
    return 1 - omission_count / max(1, sum(len(search.verdicts) for search in searches))
