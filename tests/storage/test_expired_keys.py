"""A request with an expired idempotency key neither applies again nor is acknowledged without effect."""

import msgspec
import pytest

from tenbridge.errors import ConflictError
from tenbridge.protocol.documents import TrainingPair
from tenbridge.storage.commands import AddPairsCommand, AdvanceKeyEpochCommand, DeleteCommand
from tests.process.support import Gateway, apply_patches
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents, read_all_documents
from tests.support import wait_until


def advance_epochs(state, epoch_count):
    for _ in range(epoch_count):
        apply_command(state, AdvanceKeyEpochCommand(state.control.key_epoch + 1, keeps_keys=True))


@pytest.mark.parametrize("earlier_epoch_count", [0, 1, 5])
def test_late_retry_of_a_put_does_not_undo_a_delete(tmp_path, earlier_epoch_count):
    state = create_state(tmp_path / "state")
    advance_epochs(state, earlier_epoch_count)
    put_documents(state, b"put", [("a", "text")])
    apply_command(state, DeleteCommand(b"delete", [b"a"]))
    advance_epochs(state, 1)
    assert put_documents(state, b"put", [("a", "text")]) == 0
    for epoch_count in (1, 100):
        advance_epochs(state, epoch_count)
        state.create_snapshot(tmp_path / "copy")
        state.install_snapshot(tmp_path / "copy")
        assert isinstance(put_documents(state, b"put", [("a", "text")]), ConflictError)
    assert read_all_documents(state) == []


def test_late_retries_succeed_only_while_their_effect_lasts(tmp_path):
    state = create_state(tmp_path)

    def send_writes():
        return [
            put_documents(state, b"put", [("a", "first"), ("a", "second")]),
            apply_command(state, AddPairsCommand(b"pairs", [TrainingPair("q", "a"), TrainingPair("q", "c")])),
            apply_command(state, DeleteCommand(b"delete", [b"b"])),
        ]

    results = send_writes()
    advance_epochs(state, 3)
    assert send_writes() == results == [0, [1], None]
    apply_command(state, DeleteCommand(b"later delete", [b"a"]))
    put_documents(state, b"later put", [("a", "new"), ("b", "new")])
    assert list(map(type, send_writes())) == [ConflictError] * 3
    assert read_all_documents(state) == [("a", "new"), ("b", "new")]
    # A cancellation is an empty deletion under the key of the write.
    assert apply_command(state, DeleteCommand(b"put", [])) == 0


def test_late_retry_of_feedback_fails_after_the_opposite_mark(tmp_path):
    state, pairs = create_state(tmp_path), [TrainingPair("q", "a")]
    put_documents(state, b"put", [("a", "text")])
    for key, is_relevant in ((b"first", False), (b"second", True)):
        apply_command(state, AddPairsCommand(key, pairs, is_relevant))
    advance_epochs(state, 2)
    assert isinstance(apply_command(state, AddPairsCommand(b"first", pairs, False)), ConflictError)
    assert apply_command(state, AddPairsCommand(b"second", pairs, True)) == []


def test_keys_of_an_earlier_release_are_kept(tmp_path):
    state = create_state(tmp_path)
    for epoch in (1, 2):
        state.store.write_entry(b"k" + epoch.to_bytes(8) + b"put-%d" % epoch, msgspec.msgpack.encode(7))
    apply_command(state, AdvanceKeyEpochCommand(2))
    advance_epochs(state, 1)
    assert isinstance(put_documents(state, b"put-1", [("a", "text")]), ConflictError)
    assert put_documents(state, b"put-2", [("a", "text")]) == 7
    assert read_all_documents(state) == []


def test_gateway_refuses_late_retries_that_would_undo_later_writes(start_cluster):
    with apply_patches("shorten_key_epochs"):
        cluster = start_cluster(settings={"encoder_buckets": 4096}, sites=1, shards=1)
    gateway, loader = Gateway(cluster), cluster.create_client(role="loader")
    requests = [
        ("PUT", "/v1/documents/unchanged", {"text": "text"}),
        ("PUT", "/v1/documents/deleted", {"text": "text"}),
        ("DELETE", "/v1/documents/saved", None),
        ("POST", "/v1/deletions", {"case_ids": ["case"]}),
        ("POST", "/v1/deletions", {"case_ids": ["empty"]}),
    ]

    def send_requests():
        return [
            gateway.send(method, path, "loader", body, "key").status_code for method, path, body in requests
        ]

    assert send_requests() == [200] * 5
    loader.delete_document("deleted")
    loader.put_document("saved", "text", {"case_id": "case"})
    wait_until(lambda: send_requests() == [200, 409, 409, 409, 200])
    responses = [gateway.send("GET", f"/v1/documents/{each}", "loader") for each in ("deleted", "saved")]
    assert [response.status_code for response in responses] == [404, 200]
