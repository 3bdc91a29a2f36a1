"""Planted violations for `ranking` and `matched_terms`."""

import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.example_history import ExampleHistory
from tests.faults.test_feature_checkers import add_fault, change_policy

TWO_NODES = ("a-node-0", "a-node-1")
LONG_QUERY = " ".join(["first", *(f"word{index}" for index in range(16))])


@pytest.fixture
def history(tmp_path):
    return ExampleHistory(tmp_path)


def get_hit(history, document_id, query="first fourth", start=50):
    return next(hit for hit in history.add_search(start, query).response["hits"] if hit["id"] == document_id)


def withhold_terms(history, search_start=50):
    change_policy(history, 49, 2, ["kind", "change_1"], release_matched_terms=False)
    return get_hit(history, "c/1", start=search_start)


def search_densely(history, score_name="dense_score", matched_terms=()):
    record = history.add_search(50, "first")
    record.request["ranking"] = record.response["ranking"] = "dense"
    record.response["hits"][0]["matched_terms"] = list(matched_terms)
    for hit in record.response["hits"]:
        hit["score"] = hit[score_name]
    return record


def search_densely_after_fault(history, start, end, *names):
    add_fault(history, start, end, list(names))
    record = search_densely(history)
    del record.request["ranking"]
    history.parameters.gateway_names = {record.url: "a-gateway-0"}


def ignore_requested_ranking_after_fault(history):
    search_densely_after_fault(history, 40, 55, *TWO_NODES)
    history.find("search", 50).request["ranking"] = "hybrid"


def search_densely_after_separate_faults(history):
    add_fault(history, 22, 22.5, ["a-node-0"])
    search_densely_after_fault(history, 36, 36.5, "a-node-1")


VIOLATIONS = [
    ("ranking", "expected hybrid", lambda history: search_densely_after_fault(history, 40, 55, *TWO_NODES)),
    (
        "ranking",
        "expected hybrid",
        lambda history: search_densely_after_fault(history, 40, 49, "a-gateway-0"),
    ),
    ("ranking", "expected hybrid", ignore_requested_ranking_after_fault),
    ("ranking", "expected hybrid", search_densely_after_separate_faults),
    ("ranking", "expected hybrid", lambda history: search_densely_after_fault(history, 40, 55, "b-node-0")),
    ("ranking", "expected hybrid", lambda history: search_densely_after_fault(history, 45, 55, *TWO_NODES)),
    ("ranking", "expected hybrid", lambda history: search_densely_after_fault(history, 40, 55, "a-node-0")),
    (
        "ranking",
        "expected hybrid",
        lambda history: search_densely_after_fault(history, 40, 55, "a-gateway-1"),
    ),
    ("ranking", "expected hybrid", lambda history: search_densely_after_fault(history, 10, 30, *TWO_NODES)),
    ("ranking", "not the common words", lambda history: get_hit(history, "a/1").update(matched_terms=[])),
    (
        "ranking",
        "not the common words",
        lambda history: get_hit(history, "a/1")["matched_terms"].append("fourth"),
    ),
    (
        "ranking",
        "not the common words",
        lambda history: get_hit(history, "a/1")["matched_terms"].append("first"),
    ),
    # A word of another site's document that the query lacks would be a leak of text.
    (
        "ranking",
        "not the common words",
        lambda history: get_hit(history, "b/1")["matched_terms"].append("second"),
    ),
    ("ranking", "not the common words", lambda history: search_densely(history, matched_terms=["first"])),
    ("ranking", "site=a lack", lambda history: get_hit(history, "a/1").pop("matched_terms")),
    ("ranking", "site=c lack", lambda history: get_hit(history, "c/1").pop("matched_terms")),
    ("ranking", "site=c disclose", withhold_terms),
    ("ranking", "expected hybrid", lambda history: search_densely(history).request.pop("ranking")),
    ("P4", "matches no write", lambda history: search_densely(history).response.update(ranking="hybrid")),
    ("P4", "matches no write", lambda history: search_densely(history, score_name="score")),
]
ALLOWED_CHANGES = {
    "dense ranking": search_densely,
    "withheld terms": lambda history: withhold_terms(history).pop("matched_terms"),
    "search concurrent with the policy change": lambda history: withhold_terms(history, 49.05),
    "inflection": lambda history: get_hit(history, "b/1", "seconds").update(matched_terms=["seconds"]),
    "unscored word": lambda history: get_hit(history, "a/1", LONG_QUERY).update(matched_terms=[]),
}


@pytest.mark.parametrize(("checker_name", "expected_message", "change"), VIOLATIONS)
def test_violation_is_reported(history, checker_name, expected_message, change):
    change(history)
    messages = history.list_messages(CHECKERS[checker_name])
    assert any(expected_message in message for message in messages), messages


@pytest.mark.parametrize("change_name", ALLOWED_CHANGES)
def test_allowed_behaviour_is_accepted(history, change_name):
    ALLOWED_CHANGES[change_name](history)
    assert [message for checker in CHECKERS.values() for message in history.list_messages(checker)] == []
