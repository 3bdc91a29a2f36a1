"""The checker of pages and watch events under share filters reports each violation."""

from types import SimpleNamespace

import pytest

from tests.faults.checkers.shared_lists import check_shared_lists
from tests.faults.history import History, Parameters, Record
from tests.faults.test_sharing_checker import RECORDS, create_change, create_search


def list_messages(records):
    history = History([*RECORDS, *records], Parameters(["owner", "member"], 1, 1, 0), None)
    analysis = SimpleNamespace(history=history, parameters=history.parameters, figures={}, staleness_s=30)
    return {message for message, _ in check_shared_lists(analysis)}


@pytest.mark.parametrize(
    ("pages", "event_ids", "expected_message"),
    [
        ([["high"], []], ["high"], None),
        ([["high"]], ["low", "high#chunk=2"], None),
        ([["high"], ["high"]], ["high"], "id=high is listed twice"),
        ([["high"], ["low"]], ["high"], "the hidden id=low is on a page"),
        ([[]], ["high"], "the shared id=high is on no page"),
        ([["high"]], ["high", "new"], "the hidden id=new of site=owner has an event"),
        ([["high"]], ["high", "high#chunk=2"], "id=high of site=owner has a second event"),
        ([["high"]], [], "site=member has no event of the shared id=high of site=owner"),
    ],
)
def test_history_is_checked(pages, event_ids, expected_message):
    """`low` is shared until time 50, and `new` is private."""
    events = {"events": [{"site": "owner", "id": each} for each in event_ids]}
    records = [Record("sharing_watch"), Record("watch_events", 110, 111, "member", "", 200, {}, events)]
    for index, ids in enumerate(pages):
        cursor = "next" if index + 1 < len(pages) else None
        page = {"hits": [{"id": each} for each in ids], "next_cursor": cursor, "missing_sites": []}
        request = {"owner": "owner", "walk": 0}
        records.append(Record("sharing_page", 100 + index, 101 + index, "member", "", 200, request, page))
    assert list_messages(records) == {expected_message} - {None}


@pytest.mark.parametrize(
    ("time", "ids", "is_accepted"),
    [
        (215, ["high"], True),
        (290, ["high", "high#chunk=2"], True),
        (290, ["high"], False),
        (290, ["high#chunk=2"], False),
        (302, ["high", "high#chunk=2"], False),
    ],
)
def test_chunks_are_checked(time, ids, is_accepted):
    writes = [
        create_change("sharing_write", start, id="high", tier="high", private=False, chunk_count=count)
        for start, count in ((200, 2), (300, 1))
    ]
    messages = list_messages([Record("sharing_watch"), *writes, create_search(time, *ids)])
    assert ("the hits have a removed chunk or a part of id=high" not in messages) == is_accepted
