"""The cursor checker accepts what a cursor may do, and reports each kind of violation."""

import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.example_history import ExampleHistory

FIRST_PAGE, LAST_PAGE = ExampleHistory.LIVE_TEXTS[:2], ExampleHistory.LIVE_TEXTS[2:]


def add_walk(history, first=FIRST_PAGE, last=LAST_PAGE, request=None, **last_options):
    pages = [
        history.add_search(50, "first", texts=first),
        history.add_search(52, "first", texts=last, **last_options),
    ]
    for page, cursor in zip(pages, ("cursor", None), strict=True):
        page.kind = "page"
        page.request |= {"walk": 0} | (request or {})
        page.response["next_cursor"] = cursor
    return pages


def expire_cursor(history, code="cursor_expired"):
    page = add_walk(history)[1]
    page.status, page.response = 409, {"code": code}


def expire_cursor_before_searches(history, versions, code="cursor_expired"):
    expire_cursor(history, code)
    history.write_weights(3, seed=3, document_count=100)
    for index, version in enumerate(versions):
        history.add_search(60 + 5 * index, "first", version=version)


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        (lambda history: add_walk(history, last=ExampleHistory.LIVE_TEXTS[1:]), "id=b/1 is listed twice"),
        (lambda history: add_walk(history, last=LAST_PAGE[1:]), "no page lists ids=['b/2']"),
        (lambda history: add_walk(history, last=[*LAST_PAGE, ("c/deleted", "deleted")]), "is deleted"),
        (lambda history: add_walk(history, request={"exclude_terms": ["third"]}), "id=b/2 is deleted"),
        (lambda history: add_walk(history, request={"names": ["no body"]}), "no complete walk"),
        (lambda history: add_walk(history, version=1), "have versions=[1, 2]"),
        (lambda history: add_walk(history, version=1), "version=1 after version=2"),
        (expire_cursor, "without a cutover"),
        (lambda history: expire_cursor_before_searches(history, [2, 3]), "without a cutover"),
        (lambda history: expire_cursor_before_searches(history, [3], "conflict"), "without a cutover"),
    ],
)
def test_violation_is_reported(tmp_path, change, expected_message):
    change(history := ExampleHistory(tmp_path))
    messages = history.list_messages(CHECKERS["cursors"])
    assert any(expected_message in message for message in messages), messages


def skip_overwritten_document(history):
    history.add_put(51, "b/2", "newer", revision=3)
    add_walk(history, last=LAST_PAGE[1:])


@pytest.mark.parametrize(
    "change", [add_walk, skip_overwritten_document, lambda history: add_walk(history, missing_sites=["c"])]
)
def test_allowed_behaviour_is_accepted(tmp_path, change):
    change(history := ExampleHistory(tmp_path))
    assert history.list_messages(CHECKERS["cursors"]) == []


def test_expiry_after_a_cutover_is_accepted(tmp_path):
    expire_cursor_before_searches(history := ExampleHistory(tmp_path), [3])
    assert not any("cutover" in message for message in history.list_messages(CHECKERS["cursors"]))
