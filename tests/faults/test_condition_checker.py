"""Searches with terms and filters: the reference semantics, and what the checkers report."""

import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.conditions import get_fields, matches_conditions, matches_filter
from tests.faults.example_history import SITE_NAMES, ExampleHistory

TEXTS = dict(ExampleHistory.LIVE_TEXTS)
# Site c releases `kind`, and site b releases nothing.
KIND_FILTER = {"filter": {"kind": [get_fields(text)["kind"] for text in TEXTS.values()]}}
SITE_FILTER = {"filter": {"site": ["a", "c"]}}
TWO_SITES = {"coverage": {"fraction": 1.0, "covered_site_count": 2, "site_count": 2}}
B_WITHHOLDS = {"withheld_sites": ["b"]}


def add_search(history, conditions, ids, fields):
    record = history.add_search(50, "other", texts=[(name, TEXTS[name]) for name in ids])
    record.request |= conditions
    record.response |= fields
    return record


@pytest.mark.parametrize(
    ("term", "is_match"),
    [("LOPEZ", True), ("maria, lopez", True), ("lopez maria", False), ("lope", False), ("40000-07919", True)],
)
def test_term_semantics(term, is_match):
    assert matches_conditions({"terms": [term]}, "Maria Lopez 4000007919") == is_match


@pytest.mark.parametrize(
    ("entries", "is_match"),
    [
        ({"kind": 5.0, "tags": "south"}, True),
        ({"kind": ["5", None]}, False),
        ({"amount": {"gte": 0}}, False),
        ({"opened": {"gte": "2024-03-02", "lte": "2024-03-02"}}, True),
        ({"opened": {"gt": "2024-03-02"}}, False),
    ],
)
def test_filter_semantics(entries, is_match):
    fields = {"kind": 5, "tags": ["north", "south"], "opened": "2024-03-02T10:30:00Z"}
    assert matches_filter({"filter": entries}, fields) == is_match


@pytest.mark.parametrize(
    ("conditions", "ids", "fields"),
    [
        ({"terms": ["Second"]}, ["b/1"], {}),
        (KIND_FILTER, ["a/1", "c/1"], B_WITHHOLDS),
        (SITE_FILTER, ["a/1", "c/1"], TWO_SITES),
    ],
)
def test_correct_search_is_accepted(tmp_path, conditions, ids, fields):
    history = ExampleHistory(tmp_path)
    add_search(history, conditions, ids, fields)
    assert [message for checker in CHECKERS.values() for message in history.list_messages(checker)] == []


@pytest.mark.parametrize(
    ("checker_name", "expected_message", "conditions", "ids", "fields"),
    [
        ("conditions", "id=b/2 does not satisfy", {"terms": ["second"]}, ["b/1", "b/2"], {}),
        ("conditions", "id=a/1 does not satisfy", {"filter": {"kind": "other"}}, ["a/1"], B_WITHHOLDS),
        ("conditions", "id=b/1 does not satisfy", KIND_FILTER, ["a/1", "b/1", "c/1"], B_WITHHOLDS),
        ("conditions", "id=b/1 does not satisfy", SITE_FILTER, ["a/1", "b/1", "c/1"], TWO_SITES),
        ("conditions", "withheld_sites=[]", KIND_FILTER, ["a/1", "c/1"], {}),
        ("conditions", "withheld_sites=['b', 'c']", KIND_FILTER, ["a/1"], {"withheld_sites": ["b", "c"]}),
        ("P8", "exact search omits ids=['b/1']", {"terms": ["second"], "exact": False}, [], {}),
        ("P8", "exact search omits ids=['c/1']", KIND_FILTER, ["a/1"], B_WITHHOLDS),
        ("P8", "exact search omits ids=['c/1']", SITE_FILTER, ["a/1"], TWO_SITES),
        ("P8", "does not agree", SITE_FILTER, ["a/1", "c/1"], {}),
    ],
)
def test_violation_is_reported(tmp_path, checker_name, expected_message, conditions, ids, fields):
    history = ExampleHistory(tmp_path)
    add_search(history, conditions, ids, fields)
    messages = history.list_messages(CHECKERS[checker_name])
    assert any(expected_message in message for message in messages), messages


@pytest.mark.parametrize(
    ("metadata", "expected_message"),
    [({"kind": "other"}, "released fields"), ({}, "released fields"), (get_fields("fourth"), "discloses")],
)
def test_wrong_released_fields_are_reported(tmp_path, metadata, expected_message):
    history = ExampleHistory(tmp_path)
    add_search(history, {"terms": ["fourth"]}, ["c/1"], {}).response["hits"][0]["metadata"] = metadata
    assert any(expected_message in message for message in history.list_messages(CHECKERS["P9"]))


@pytest.mark.parametrize(
    ("status", "missing_sites", "expected_messages"),
    [
        (503, ["b", "c"], ["does not agree", "status=503 with 1"]),
        (503, ["b"], ["does not agree", "status=503 with 1"]),
        (503, [], ["status=503 with 1"]),
        (503, ["b", "c", "c"], ["does not agree", "status=503 with 1"]),
        (503, ["b", "c", "unknown"], ["does not agree", "status=503 with 1"]),
        (200, ["b", "c"], ["does not agree"]),
    ],
)
def test_coverage_refers_to_the_named_sites_only(tmp_path, status, missing_sites, expected_messages):
    """The filter names site a, which has answered."""
    history = ExampleHistory(tmp_path)
    fields = {
        "coverage": {"fraction": 1.0, "covered_site_count": 1, "site_count": 1},
        "missing_sites": [{"site": site, "reason": "timeout"} for site in missing_sites],
        "code": "insufficient_coverage",
    }
    add_search(history, {"filter": {"site": ["a"]}}, ["a/1"] if status == 200 else [], fields).status = status
    messages = history.list_messages(CHECKERS["P8"])
    assert all(expected in message for expected, message in zip(expected_messages, messages, strict=True))


@pytest.mark.parametrize(("search_count", "is_reported"), [(19, False), (20, True)])
def test_low_recall_with_site_filter_is_reported(tmp_path, search_count, is_reported):
    """Each search has its k=1 hit, but the worst one."""
    history = ExampleHistory(tmp_path)
    for _ in range(search_count):
        record = add_search(history, {"filter": {"site": SITE_NAMES}, "exact": False, "k": 1}, TEXTS, {})
        del record.response["hits"][:-1]
    expected_messages = ["recall=0.000 of kind='site filter' is below 0.95"] if is_reported else []
    assert history.list_messages(CHECKERS["P8"]) == expected_messages
