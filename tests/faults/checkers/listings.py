"""A finished listing has every document that exists throughout, and no page has a deleted one."""

from collections import Counter, defaultdict

from tests.faults.corpus import get_owner


def check_listings(analysis):
    walks, figures = defaultdict(list), Counter()
    for record in analysis.history.select_successes("listing"):
        walks[record.request["walk"]].append(record)
    for pages in walks.values():
        first, last, revisions = pages[0], pages[-1], {}
        for page in pages:
            for entry in page.response["documents"]:
                document_id = entry["id"]
                flags = {
                    each.is_private for each in _list_writes(analysis, document_id, page, page) if each.text
                }
                if get_owner(document_id) != page.site or entry["private"] not in flags:
                    yield f"id={document_id} is deleted, of another site or has a wrong flag", [page]
                if entry["revision"] <= revisions.get(document_id, 0):
                    yield f"id={document_id} is listed again without a newer revision", [page]
                revisions[document_id] = entry["revision"]
        if last.response["next_cursor"] is None:
            expected_ids = {
                each
                for each in analysis.registers
                if get_owner(each) == last.site
                and all(write.text for write in _list_writes(analysis, each, first, last))
            }
            figures.update(complete_listings=1, required_ids=len(expected_ids))
            if ids := expected_ids - revisions.keys():
                yield f"no page of a listing has ids={sorted(ids)[:5]}", [first, last]
    if analysis.history.select("listing"):
        analysis.figures["listings"] = dict(figures)
        if not figures["required_ids"]:
            yield "no listing was finished", []


def _list_writes(analysis, document_id, first, last):
    return [
        each for each in analysis.registers.get(document_id, []) if each.is_visible(first.start, last.end)
    ]
