"""The checker of listings accepts concurrent writes, and reports each violation."""

import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.example_history import ExampleHistory


def list_messages(history, *pages, site="b"):
    for index, ids in enumerate(pages):
        documents = [{"id": each.rstrip("!"), "revision": 2, "private": each.endswith("!")} for each in ids]
        response = {"documents": documents, "next_cursor": "next" if index + 1 < len(pages) else None}
        history.add("listing", 50 + 2 * index, {"walk": 0}, response, site=site)
    return history.list_messages(CHECKERS["listings"])


def test_concurrent_writes_may_be_omitted(tmp_path):
    history = ExampleHistory(tmp_path)
    history.add_put(51, "b/new", "fifth", revision=3)
    history.add("delete", 51, {"key": "concurrent", "texts": {"b/2": None}}, {}, site="b")
    assert list_messages(history, ["b/1"], []) == []


@pytest.mark.parametrize(
    ("site", "pages", "expected_message"),
    [
        ("b", [["b/1"], []], "no page of a listing has ids=['b/2']"),
        ("b", [["b/1", "b/2"], ["b/1"]], "id=b/1 is listed again without a newer revision"),
        ("b", [["b/1", "b/2!"]], "id=b/2 is deleted, of another site or has a wrong flag"),
        ("c", [["c/1", "c/deleted"]], "id=c/deleted is deleted, of another site or has a wrong flag"),
        ("c", [["c/1", "b/1"]], "id=b/1 is deleted, of another site or has a wrong flag"),
    ],
)
def test_violation_is_reported(tmp_path, site, pages, expected_message):
    assert list_messages(ExampleHistory(tmp_path), *pages, site=site) == [expected_message]
