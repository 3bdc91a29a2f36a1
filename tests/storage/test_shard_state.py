import shutil

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenbridge.errors import CorruptionError, VersionNotReadyError
from tenbridge.protocol.backup import CONTROL_KEY
from tenbridge.protocol.documents import Document, TrainingPair
from tenbridge.protocol.versions import Manifest, ModelReference, RolloutRecord, Signed, StoreModelRequest
from tenbridge.storage.commands import (
    AddPairsCommand,
    AdoptRecordCommand,
    AdvanceKeyEpochCommand,
    DeleteCommand,
    PutCommand,
    StoreManifestCommand,
)
from tenbridge.storage.shard_state import ShardState
from tests.storage.support import apply_command


def adopt_version(state, version, sequence):
    record = RolloutRecord(
        sequence=sequence,
        active=ModelReference(version, f"digest-{version}", 4),
        building=None,
        members=("a",),
        required=1,
        retirement_complete=True,
    )
    apply_command(state, AdoptRecordCommand(Signed(msgspec.msgpack.encode(record), b"")))


def create_state(directory):
    state = ShardState(directory, is_replicated=True)
    adopt_version(state, 1, 1)
    return state


def put_documents(state, key, documents):
    records = [msgspec.msgpack.encode(Document(*document)) for document in documents]
    ids = [document_id.encode() for document_id, _ in documents]
    return apply_command(state, PutCommand(key, ids, records, {"digest-1": b""}))


def read_all_documents(state):
    snapshot = state.store.rows
    rows = snapshot.find_live_rows().tolist()
    documents = state.store.open_reader().read_documents(rows)
    assert snapshot.live_count == len(rows)
    for row, document in zip(rows, documents, strict=True):
        assert bytes(snapshot.id_bytes[snapshot.id_offsets[row] : snapshot.id_offsets[row + 1]]) == (
            document.id.encode()
        )
        assert state.store.find_row(document.id) == row
    return sorted((document.id, document.text) for document in documents)


IDS = st.sampled_from(["a", "b", "ä/1", "a" * 512, *map(str, range(12))])
OPERATIONS = st.one_of(
    st.tuples(st.just("put"), st.lists(st.tuples(IDS, st.text(max_size=5)), min_size=1, max_size=40)),
    st.tuples(st.just("delete"), st.lists(IDS, max_size=5)),
    st.tuples(st.sampled_from(["restart", "snapshot"]), st.none()),
)


@settings(max_examples=40, deadline=None)
@given(st.lists(OPERATIONS, max_size=20))
def test_operations_match_a_dictionary(tmp_path_factory, operations):
    directory = tmp_path_factory.mktemp("shard")
    state = create_state(directory / "state")
    expected = {}
    for number, (kind, argument) in enumerate(operations):
        if kind == "put":
            put_documents(state, b"%d" % number, argument)
            expected.update(argument)
        elif kind == "delete":
            apply_command(state, DeleteCommand(b"%d" % number, [item.encode() for item in argument]))
            expected = {key: value for key, value in expected.items() if key not in argument}
        elif kind == "restart":
            state.flush()
            del state
            state = ShardState(directory / "state", is_replicated=True)
        else:
            assert state.create_snapshot(directory / "copy") == (state.applied_index, 1)
            state.install_snapshot(directory / "copy")
        assert read_all_documents(state) == sorted(expected.items())
    del state
    shutil.rmtree(directory, ignore_errors=True)


def test_duplicate_put_does_not_revive_a_deleted_document(tmp_path):
    state = create_state(tmp_path)
    first_row = put_documents(state, b"put", [("a", "text")])
    apply_command(state, DeleteCommand(b"delete", [b"a"]))
    apply_command(state, AdvanceKeyEpochCommand(2))
    assert put_documents(state, b"put", [("a", "text")]) == first_row
    assert read_all_documents(state) == []


def test_duplicate_delete_spares_a_newer_document(tmp_path):
    state = create_state(tmp_path)
    apply_command(state, DeleteCommand(b"delete", [b"a"]))
    put_documents(state, b"put", [("a", "text")])
    apply_command(state, DeleteCommand(b"delete", [b"a"]))
    assert read_all_documents(state) == [("a", "text")]


def test_key_expires_after_two_epochs_but_not_after_a_repeated_advance(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"put", [("a", "text")])
    for epoch, expected_row in [(2, 0), (2, 0), (3, 1)]:
        apply_command(state, AdvanceKeyEpochCommand(epoch))
        assert put_documents(state, b"put", [("a", "text")]) == expected_row


def test_put_without_the_active_vector_is_refused(tmp_path):
    state = create_state(tmp_path)
    adopt_version(state, 2, 2)
    assert isinstance(put_documents(state, b"put", [("a", "text")]), VersionNotReadyError)
    assert read_all_documents(state) == []


def test_active_version_never_decreases(tmp_path):
    state = create_state(tmp_path)
    adopt_version(state, 3, 2)
    adopt_version(state, 2, 9)
    assert state.record.active.version == 3


def test_snapshot_and_reader_keep_an_overwritten_row(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"1", [("a", "old")])
    snapshot, reader = state.store.rows, state.store.open_reader()
    put_documents(state, b"2", [("a", "new")])
    assert snapshot.find_live_rows().tolist() == [0]
    assert reader.read_documents([0])[0].text == "old"


def test_delete_removes_training_pairs(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"1", [("a", "x"), ("b", "y")])
    pairs = [TrainingPair("q", "a"), TrainingPair("q", "unknown"), TrainingPair("q", "b")]
    assert apply_command(state, AddPairsCommand(b"2", pairs)) == [1]
    apply_command(state, DeleteCommand(b"3", [b"a"]))
    assert [(pair.query, pair.document_id) for _, pair in state.store.scan_pairs(b"")] == [("q", "b")]


def test_corrupt_database_is_quarantined_only_when_peers_hold_a_copy(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"1", [("a", "x")])
    state.flush()
    del state
    for path in tmp_path.glob("0/*.sst"):
        path.write_bytes(b"\0" * path.stat().st_size)
    with pytest.raises(CorruptionError):
        ShardState(tmp_path, is_replicated=False)
    assert ShardState(tmp_path, is_replicated=True).applied_index == 0
    assert list(tmp_path.glob("corrupt-0/*.sst"))


def test_manifests_survive_a_snapshot_and_stay_out_of_the_control_value(tmp_path):
    def copy_state(state, name):
        state.create_snapshot(tmp_path / f"{name}-snapshot")
        copy = ShardState(tmp_path / name, is_replicated=True)
        copy.install_snapshot(tmp_path / f"{name}-snapshot")
        return copy

    manifests = {
        version: Signed(
            msgspec.msgpack.encode(Manifest(model=ModelReference(version, "digest", 4), encoder={})), b""
        )
        for version in range(1, 51)
    }
    # A restore writes manifests into the control value.
    restored = create_state(tmp_path / "restored")
    restored.control.witness.manifests[1] = manifests[1]
    restored.store.write_value("control", restored.control)
    restored.apply_entry(restored.applied_index + 1, 1, b"")

    state, control_sizes = copy_state(restored, "first"), set()
    for version in range(2, 51):
        apply_command(state, StoreManifestCommand(StoreModelRequest(1, manifests[version])))
        control_sizes.add(len(state.store.read_entry(CONTROL_KEY)))
    assert len(control_sizes) == 1
    assert copy_state(state, "second").control.witness.manifests == manifests
