"""The checker of named tokens accepts either result during a revocation, and reports each violation."""

from types import SimpleNamespace

import pytest

from tests.faults.checkers.tokens import check_tokens
from tests.faults.history import History, Record


def create_record(kind, start, status, url="first", name="maria"):
    response = {"name": name, "roles": ["analyst"]}
    return Record(f"token_{kind}", start, start + 0.1, "a", url, status, {"name": "maria"}, response)


@pytest.mark.parametrize(
    ("record", "expected_message"),
    [
        (create_record("use", 12, 200, url="second"), None),
        (create_record("use", 10, 401), None),
        (create_record("use", 5, 401), "the valid token name=maria was refused"),
        (create_record("use", 11, 200), "the revoked token name=maria was accepted"),
        (create_record("use", 14, 200, url="second"), "the revoked token name=maria was accepted"),
        (create_record("use", 5, 200, name="jan"), "the token name=maria has another identity"),
        (create_record("revocation", 9, 404), "the acknowledged token name=maria is unknown"),
    ],
)
def test_history_is_checked(record, expected_message):
    events = [("creation", 1, 201), ("use", 2, 200), ("revocation", 10, 200), ("use", 20, 401)]
    history = History([record, *(create_record(*each) for each in events)], None, None)
    violations = check_tokens(SimpleNamespace(history=history, figures={}))
    assert {message for message, _ in violations} == {expected_message} - {None}
