"""Site a requests `b/1` at time 50. Each case continues from there with (time, action, arguments)."""

import pytest

from tests.faults.checkers import CHECKERS
from tests.faults.example_history import ExampleHistory
from tests.faults.history import NO_RESPONSE

EXCERPT = {"text": "sec", "is_excerpt": True, "metadata": {}}


class AccessHistory(ExampleHistory):
    def send_request(self, start, request_id="r", document_id="b/1", status=200):
        view = {"request_id": request_id, "document_id": document_id, "state": "pending"}
        self.add("access_request", start, {"key": document_id, "id": document_id}, view, status)

    def approve_request(self, start, status=200):
        choice = {"reviewed_text": "second", "excerpt": "sec", "metadata_fields": []}
        self.add("access_approval", start, {"key": "approval", "request_id": "r"} | choice, {}, status, "b")

    def decline_request(self, start):
        self.add("access_denial", start, {"key": "denial", "request_id": "r"}, {}, site="b")

    def write_document(self, start, text):
        self.add("put" if text else "delete", start, {"key": "write", "texts": {"b/1": text}}, {}, site="b")

    def read_request(self, start, state, content=None, site="a", note=None):
        view = {"request_id": "r", "state": state, "content": content, "note": note}
        self.add("access_read", start, {"request_id": "r"}, view, 200 if state else 404, site)

    def list_request(self, start, state, content):
        view = {"request_id": "r", "state": state, "content": content}
        self.add("access_list", start, {}, {"requests": [view]})


def list_messages(tmp_path, steps):
    history = AccessHistory(tmp_path)
    actions = {
        "request": history.send_request,
        "approve": history.approve_request,
        "decline": history.decline_request,
        "write": history.write_document,
        "read": history.read_request,
        "list": history.list_request,
    }
    for start, action, *arguments in [(50, "request"), *steps]:
        actions[action](start, *arguments)
    return history.list_messages(CHECKERS["access"])


@pytest.mark.parametrize(
    "steps",
    [
        [(51, "read", "pending"), (51, "read", None, None, "c")],
        [(51, "approve"), (99, "read", "approved", EXCERPT)],
        [(51, "approve", NO_RESPONSE), (52, "read", "approved", EXCERPT), (53, "approve")],
        [(51, "approve"), (52, "decline"), (52.05, "read", "approved", EXCERPT), (99, "read", "declined")],
        [(51, "approve"), (52, "write", "changed"), (53, "read", "ended")],
        [(51, "approve"), (52, "write", "section"), (99, "read", "approved", EXCERPT)],
        [(51, "write", "changed"), (52, "approve", 409), (99, "read", "pending")],
        [(51, "decline"), (52, "approve", 409), (53, "write", "changed"), (99, "read", "declined")],
        [(51, "request", None, "c/deleted", 404)],
    ],
)
def test_allowed_behaviour_is_accepted(tmp_path, steps):
    assert list_messages(tmp_path, steps) == []


@pytest.mark.parametrize(
    ("expected_message", "steps"),
    [
        ("without a current approval", [(51, "read", "pending", EXCERPT)]),
        ("without a current approval", [(51, "read", "approved", EXCERPT), (52, "approve")]),
        ("without a current approval", [(51, "decline"), (52, "approve"), (53, "read", "approved", EXCERPT)]),
        ("without a current approval", [(51, "approve"), (52, "decline"), (53, "read", "approved", EXCERPT)]),
        ("without a current", [(51, "approve"), (52, "write", None), (53, "read", "approved", EXCERPT)]),
        ("without a current", [(51, "approve"), (52, "write", "new"), (53, "read", "approved", EXCERPT)]),
        (
            "that its approver chose",
            [(51, "approve"), (52, "read", "approved", EXCERPT | {"text": "second"})],
        ),
        ("that its approver chose", [(51, "approve"), (52, "read", "approved")]),
        ("content in a list", [(51, "approve"), (52, "list", "approved", EXCERPT)]),
        ("state=None", [(99, "read", None)]),
        ("state=pending", [(51, "approve"), (99, "read", "pending")]),
        ("state=pending", [(51, "decline"), (99, "list", "pending", None)]),
        ("state=ended", [(51, "read", "ended")]),
        ("state=ended", [(51, "approve"), (52, "write", "section"), (53, "read", "ended")]),
        ("keeps its justification or note", [(51, "write", None), (52, "read", "ended", None, "a", "note")]),
        ("was read at site=c", [(51, "read", "pending", None, "c")]),
        ("status=200, not 409", [(51, "write", "changed"), (52, "approve")]),
        ("status=409, not 200", [(51, "approve", 409)]),
        ("its idempotency key", [(51, "request", "another")]),
        ("id=c/deleted got status=200", [(51, "request", "another", "c/deleted")]),
        ("id=b/2 got status=404", [(51, "request", None, "b/2", 404)]),
    ],
)
def test_violation_is_reported(tmp_path, expected_message, steps):
    messages = list_messages(tmp_path, steps)
    assert any(expected_message in message for message in messages), messages
