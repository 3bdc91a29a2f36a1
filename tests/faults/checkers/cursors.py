"""A cursor lists every hit once, under one version, and expires only at a cutover."""

from collections import Counter, defaultdict

from tests.faults.conditions import list_searched_sites, matches_conditions, split_words
from tests.faults.corpus import get_owner
from tests.faults.registers import pair_with_highest_predecessor


def check_cursors(analysis):
    walks, figures = defaultdict(list), Counter()
    for record in analysis.history.select("page"):
        walks[record.request["walk"]].append(record)
    observations = [
        (record, record.response["model_version"])
        for record in analysis.history.select_successes("search", "page")
    ]
    for (record, version), (earlier_record, earlier_version) in pair_with_highest_predecessor(observations):
        if record.kind == "page" and version < earlier_version:
            yield f"a page has version={version} after version={earlier_version}", [earlier_record, record]
    for records in walks.values():
        pages = [record for record in records if record.status == 200]
        versions = {page.response["model_version"] for page in pages}
        if len(versions) > 1:
            yield f"the pages of one search have versions={sorted(versions)}", pages
        if records[-1].status in (400, 409) and not _is_expiry(records[-1], versions, observations):
            yield f"a cursor was refused with status={records[-1].status} without a cutover", records[-1:]
        figures["expired_cursors"] += records[-1].status == 409
        figures["pages"] += len(pages)
        figures["pages_without_a_site"] += sum(bool(page.response["missing_sites"]) for page in pages)
        yield from _check_hits(analysis, pages)
        if pages and pages[-1].response["next_cursor"] is None:
            expected_ids = set(_list_certain_hits(analysis, pages))
            figures.update(complete_walks=1, required_hits=len(expected_ids))
            if ids := expected_ids - {hit["id"] for page in pages for hit in page.response["hits"]}:
                yield f"no page lists ids={sorted(ids)[:5]}", [pages[0], pages[-1]]
    if walks:
        analysis.figures["cursors"] = dict(figures)
        if not figures["required_hits"]:
            yield "no complete walk had a document that it had to list", []


def _is_expiry(refusal, page_versions, observations):
    """The cutover must precede `refusal`, so no later search may have the version of the pages."""
    if refusal.status != 409 or refusal.response.get("code") != "cursor_expired" or not page_versions:
        return False
    newer = [version > max(page_versions) for _, version in observations]
    return any(newer) and all(
        is_newer or record.start <= refusal.end
        for is_newer, (record, _) in zip(newer, observations, strict=True)
    )


def _check_hits(analysis, pages):
    first_pages = {}
    for page in pages:
        missing_sites = {entry["site"] for entry in page.response["missing_sites"]}
        for hit in page.response["hits"]:
            if hit["id"] in first_pages:
                yield f"id={hit['id']} is listed twice", [first_pages[hit["id"]], page]
            first_pages[hit["id"]] = page
            writes = _list_visible_writes(analysis, hit["id"], page, page)
            if hit["site"] in missing_sites or not any(_is_hit(page, write) for write in writes):
                yield f"id={hit['id']} is deleted, private, of a missing site or no match", [page]


def _list_certain_hits(analysis, pages):
    """Yield the ids whose value was searchable from the first page to the last, which covers their site."""
    first, last = pages[0], pages[-1]
    sites = set(list_searched_sites(analysis.parameters, last.request))
    sites -= {entry["site"] for entry in last.response["missing_sites"]}
    for document_id in analysis.registers:
        if get_owner(document_id) in sites:
            writes = _list_visible_writes(analysis, document_id, first, last)
            if len(writes) == 1 and _is_hit(last, writes[0]):
                yield document_id


def _list_visible_writes(analysis, document_id, first, last):
    writes = analysis.registers.get(document_id, [])
    return [write for write in writes if write.is_visible(first.start, last.end, analysis.staleness_s)]


def _is_hit(page, write):
    request, text = page.request, write.text
    return (
        text is not None
        and (get_owner(write.document_id) == page.site or write.is_shared(page.start))
        and all(term.split()[0] in text for term in request.get("terms", ()))
        and matches_conditions(request, text)
        and not any(matches_conditions({"terms": [term]}, text) for term in request.get("exclude_terms", ()))
        and all(_holds_name(text, name) for name in request.get("names", ()))
    )


def _holds_name(text, name):
    """The names have two words of random letters, so no other word is one edit from them."""
    if not all(word in text for word in name.split()):
        return False
    words = split_words(text)
    start, end = sorted(map(words.index, name.split()))
    return end - start == 1 or (end - start == 2 and words[start + 1].isalpha())
