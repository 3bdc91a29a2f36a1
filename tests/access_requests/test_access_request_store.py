"""The limits and the persistence of a shard's access requests."""

from types import SimpleNamespace

import msgspec
import pytest

from tenbridge.errors import LimitExceededError
from tenbridge.protocol.access_api import AccessRequest, Approval, Denial, PageQuery
from tenbridge.protocol.access_requests import Decision
from tenbridge.protocol.documents import Document
from tenbridge.storage import access_requests
from tenbridge.storage.commands import (
    AddAccessRequestCommand,
    DecideAccessRequestCommand,
    DeleteCommand,
    DeleteRowsCommand,
    PutCommand,
    PutKeepingFlagsCommand,
)
from tenbridge.storage.shard_state import ShardState
from tests.storage.support import apply_command


@pytest.fixture
def state(tmp_path, monkeypatch):
    monkeypatch.setattr(access_requests, "MAX_PENDING_REQUESTS", 2)
    monkeypatch.setattr(access_requests, "MAX_STORED_REQUESTS", 3)
    state = ShardState(tmp_path / "shard", is_replicated=False)
    state.store.put_documents([b"a"], [msgspec.msgpack.encode(Document("a", "text"))])
    state.store.commit(0, 0)
    return state


def add_request(state, number, site="south", document_id="a", keeps_approvals=True):
    request = AccessRequest(
        request_id=str(number),
        site="north",
        document_id=document_id,
        requester_site=site,
        requester="maria",
        state="pending",
        created_at=number,
        justification="reason",
    )
    return apply_command(state, AddAccessRequestCommand(request, keeps_approvals))


def decide_request(state, number, **choice):
    return apply_command(state, DecideAccessRequestCommand(Decision(str(number), 0, **choice)))


def list_states(state):
    return {each.request_id: each.state for each in state.access_requests.list_requests(None, PageQuery())}


def test_pending_limit_is_per_member_and_reveals_nothing_about_the_document(state):
    assert [add_request(state, number) for number in (1, 2, 2)] == [None] * 3
    assert isinstance(add_request(state, 3), LimitExceededError)
    assert isinstance(add_request(state, 3, document_id="unknown"), LimitExceededError)
    assert add_request(state, 4, site="east") is None
    decide_request(state, 1, denial=Denial())
    assert add_request(state, 3) is None


def test_oldest_declined_request_is_evicted_and_approvals_never_are(state):
    add_request(state, 1)
    for number in range(2, 7):
        add_request(state, number)
        decide_request(state, number, approval=Approval(1, full_text=True))
    for number in range(7, 11):
        add_request(state, number)
        decide_request(state, number, denial=Denial(f"note {number}"))
    expected_states = {
        "1": "pending",
        **dict.fromkeys("23456", "approved"),
        "9": "declined",
        "10": "declined",
    }
    assert list_states(state) == expected_states
    assert not any(b"note 7" in value for value in state.store.scan_entries(b""))

    for number in range(2, 7):
        decide_request(state, number, denial=Denial())
    add_request(state, 11)
    assert list_states(state) == {"1": "pending", "10": "declined", "11": "pending"}


def test_entries_of_release_0_1_replay_with_their_evictions_and_excerpts(state):
    add_request(state, 1, keeps_approvals=False)
    for number in (2, 3, 4):
        add_request(state, number, keeps_approvals=False)
        decide_request(state, number, approval=Approval(1, excerpt=f"excerpt {number}"))
    assert list_states(state) == {"1": "pending", "3": "approved", "4": "approved"}
    assert not any(b"excerpt 2" in value for value in state.store.scan_entries(b""))


def test_earlier_approval_of_a_part_of_a_number_replays(state):
    state.record = SimpleNamespace(active=SimpleNamespace(sha256="digest"))
    old_record, new_record = (msgspec.msgpack.encode(Document("a", text)) for text in ("148", "1489"))
    apply_command(state, PutKeepingFlagsCommand(b"old", [b"a"], [old_record], {"digest": b""}))
    add_request(state, 1)
    decide_request(state, 1, approval=Approval(2, excerpt="48"), approver="ana")
    apply_command(state, PutKeepingFlagsCommand(b"new", [b"a"], [new_record], {"digest": b""}))
    assert list_states(state) == {"1": "approved"}


@pytest.mark.parametrize(
    ("put_type", "expected_state"), [(PutCommand, "ended"), (PutKeepingFlagsCommand, "approved")]
)
def test_only_a_put_of_release_0_1_ends_its_approval_for_an_unreleased_field(state, put_type, expected_state):
    add_request(state, 1, keeps_approvals=False)
    decide_request(state, 1, approval=Approval(1, excerpt="a summary"))
    state.record = SimpleNamespace(active=SimpleNamespace(sha256="digest"))
    record = msgspec.msgpack.encode(Document("a", "text", b'{"status":"closed"}'))
    apply_command(state, put_type(b"key", [b"a"], [record], {"digest": b""}))
    assert list_states(state) == {"1": expected_state}


@pytest.mark.parametrize(("ids", "expected_state"), [([b"a"], "ended"), ([], "approved")])
def test_case_deletion_ends_the_request_of_an_overwritten_row(state, ids, expected_state):
    add_request(state, 1)
    decide_request(state, 1, approval=Approval(1, full_text=True))
    state.record = SimpleNamespace(active=SimpleNamespace(sha256="digest"))
    record = msgspec.msgpack.encode(Document("a", "text"))
    apply_command(state, PutKeepingFlagsCommand(b"put", [b"a"], [record], {"digest": b""}))
    apply_command(state, DeleteRowsCommand(b"delete", [0], ids))
    assert list_states(state) == {"1": expected_state}


def test_replica_from_a_snapshot_ends_the_same_requests(state, tmp_path):
    add_request(state, 1)
    add_request(state, 2)
    decide_request(state, 2, approval=Approval(1, full_text=True))
    state.create_snapshot(tmp_path / "snapshot")
    copy = ShardState(tmp_path / "copy", is_replicated=True)
    copy.install_snapshot(tmp_path / "snapshot")
    assert copy.access_requests.read_request("2").content.text == "text"
    for replica in (state, copy):
        apply_command(replica, DeleteCommand(b"key", [b"a"]))
        assert list_states(replica) == {"1": "ended", "2": "ended"}
    assert list(copy.store.scan_entries(b"")) == list(state.store.scan_entries(b""))
