"""Compares a shard's records with a model, through puts, deletes, retries, log replay and snapshots."""

import random

import msgspec
import pytest

from tenbridge.errors import ConflictError
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.chunk_ids import get_record_chunk_id
from tenbridge.protocol.document_limits import create_record
from tenbridge.protocol.documents import TrainingPair, compute_digest_shard, compute_shard, hash_document_id
from tenbridge.storage.commands import (
    AddPairsCommand,
    DeleteCommand,
    DeleteRecordRowsCommand,
    DeleteRecordsCommand,
    DeleteRowsCommand,
    LinkChunksCommand,
    PutRecordsCommand,
    SplitEntryCommand,
    UnlinkChunksCommand,
)
from tenbridge.storage.records import read_effects
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents

IDS = ["a", "a#2", "b", "b#chunk=", "ä/1"]


def create_put(key, lines, **fields):
    documents = [each for line in lines for each in create_record(line)]
    return PutRecordsCommand(
        key,
        [each.id.encode() for each in documents],
        [
            msgspec.msgpack.encode(msgspec.structs.replace(each, private=bool(each.private)))
            for each in documents
        ],
        {"digest-1": b""},
        [index for index, each in enumerate(documents) if each.private],
        [index for index, each in enumerate(documents) if each.private is None],
        removes_pairs=True,
        **fields,
    )


def read_documents(state):
    rows = state.store.rows.find_live_rows().tolist()
    documents = state.store.open_reader().read_documents(rows)
    assert [each.private for each in documents] == [not state.store.shared_rows.is_live(row) for row in rows]
    return {each.id: (each.text, each.private) for each in documents}


def list_paired_ids(state):
    return {pair.document_id for _, pair in state.store.scan_pairs(b"")}


class RecordModel:
    """Each method changes the expected state, and returns the command that must have the same effect."""

    def __init__(self, generator):
        self.records, self._pairs, self._generator = {}, set(), generator

    def list_documents(self):
        return {
            get_record_chunk_id(record_id, index): (text, is_private)
            for record_id, (texts, is_private) in self.records.items()
            for index, text in enumerate(texts)
        }

    def put_records(self, key, state):
        generator, lines = self._generator, []
        for record_id in generator.sample(IDS, generator.randint(1, 3)):
            texts = generator.choices("xy", k=generator.choice([1, 1, 2, 3, 4, 9, 17]))
            lines.append(
                DocumentLine(record_id, private=generator.choice([None, None, True, False]), chunks=texts)
            )
        if generator.random() < 0.2 and lines[0].id in self.records:
            return create_put(key, lines, if_exists={lines[0].id: False})
        for line in lines:
            was_private = self.records.get(line.id, ([], False))[1]
            self.records[line.id] = (line.chunks, was_private if line.private is None else line.private)
        self._remove_records([])
        return create_put(key, lines)

    def delete_records(self, key, state):
        ids = self._generator.choices(IDS, k=2)
        self._remove_records(ids)
        return DeleteRecordsCommand(key, [each.encode() for each in ids])

    def delete_rows(self, key, state):
        """Any chunk selects its whole record."""
        record_id = self._generator.choice(IDS)
        chunk_count = len(self.records.get(record_id, ["x"])[0])
        chunk_id = get_record_chunk_id(record_id, self._generator.randrange(chunk_count))
        self._remove_records([record_id])
        return DeleteRecordRowsCommand(key, list(state.store.find_rows([chunk_id]).values()))

    def add_pairs(self, key, state):
        documents = self.list_documents()
        ids = self._generator.sample(sorted(documents), min(2, len(documents)))
        self._pairs |= {(each, documents[each][0]) for each in ids}
        return AddPairsCommand(key, [TrainingPair(documents[each][0], each) for each in ids])

    def _remove_records(self, ids):
        for record_id in ids:
            self.records.pop(record_id, None)
        documents = self.list_documents()
        self._pairs = {(chunk_id, text) for chunk_id, text in self._pairs if chunk_id in documents}

    def list_paired_ids(self):
        """A pair counts while its chunk has the text that it was saved for."""
        documents = self.list_documents()
        return {chunk_id for chunk_id, text in self._pairs if documents[chunk_id][0] == text}


@pytest.mark.parametrize("seed", range(12))
def test_shard_equals_the_model(tmp_path, seed):
    generator = random.Random(seed)
    model, state, log = RecordModel(generator), create_state(tmp_path / "0"), []
    operations = [*[model.put_records] * 3, model.delete_records, model.delete_rows, model.add_pairs]
    snapshot_directories = []
    for step in range(1, 61):
        if (draw := generator.random()) < 0.05:
            snapshot_directories.append(tmp_path / f"snapshot-{step}")
            state.create_snapshot(snapshot_directories[-1])
        elif draw < 0.1:
            # Another replica starts empty or from a snapshot, and replays the rest of the log.
            state = create_state(tmp_path / str(step))
            if snapshot_directories:
                state.install_snapshot(snapshot_directories.pop())
            for command in log[state.applied_index - 1 :]:
                apply_command(state, command)
        else:
            is_retry = draw < 0.2 and log
            log.append(
                generator.choice(log) if is_retry else generator.choice(operations)(b"%d" % step, state)
            )
            apply_command(state, log[-1])
        assert read_documents(state) == model.list_documents()
        assert list_paired_ids(state) == model.list_paired_ids()


def test_chunks_and_their_tombstones_belong_to_the_shard_of_the_record():
    for shard_count in (2, 3, 8):
        for record_id in map(str, range(50)):
            chunk_id, shard = f"{record_id}#chunk=7", compute_shard(record_id, shard_count)
            assert compute_shard(chunk_id, shard_count) == shard
            assert compute_digest_shard(hash_document_id(chunk_id.encode()), shard_count) == shard
    assert hash_document_id(b"a#chunk=2") != hash_document_id(b"a")
    assert len({compute_shard(f"INV#{number}", 8) for number in range(100)}) == 8


def test_failed_condition_and_cancellation_change_no_chunk(tmp_path):
    state = create_state(tmp_path)
    apply_command(state, create_put(b"1", [DocumentLine("a", chunks=["x", "y"])]))
    expected, lines = read_documents(state), [DocumentLine("a", "z", private=True)]
    assert isinstance(apply_command(state, create_put(b"2", lines, if_exists={"a": 2})), ConflictError)
    apply_command(state, DeleteRecordsCommand(b"cancellation", []))
    assert apply_command(state, create_put(b"3", lines, cancellation_key=b"cancellation")) is None
    assert read_documents(state) == expected


@pytest.mark.parametrize("is_put", [False, True])
def test_entry_that_would_remove_too_many_chunks_is_split_also_in_a_retry(tmp_path, is_put):
    state = create_state(tmp_path)
    for record_id in "ab":
        apply_command(state, create_put(record_id.encode(), [DocumentLine(record_id, chunks=["x"] * 2_100)]))
    lines = [DocumentLine(each, "y") for each in "ab"]
    command = create_put(b"both", lines) if is_put else DeleteRecordsCommand(b"both", [b"a", b"b"])
    apply_command(state, command)
    assert state.store.rows.live_count == 4_200
    apply_command(state, DeleteRecordsCommand(b"half", [b"a"]))
    apply_command(state, command)
    assert state.store.rows.live_count == 2_100 and read_effects(state.store, 1, b"both").needs_split


def test_only_a_put_that_removes_a_chunk_needs_a_barrier(tmp_path):
    state = create_state(tmp_path)
    for key, chunk_count in ((b"1", 2), (b"2", 2), (b"3", 3), (b"4", 1)):
        apply_command(state, create_put(key, [DocumentLine("a", chunks=["x"] * chunk_count)]))
    effects = [read_effects(state.store, 1, key).has_removed_chunks for key in (b"1", b"2", b"3", b"4")]
    assert effects == [False, False, False, True]


@pytest.mark.parametrize(
    ("command_type", "stays"), [(DeleteRowsCommand, False), (DeleteRecordRowsCommand, True)]
)
def test_own_case_of_a_legacy_row_counts_only_in_old_entries(tmp_path, command_type, stays):
    state = create_state(tmp_path)
    apply_command(state, create_put(b"1", [DocumentLine("a", "x", {"case_id": "a"})]))
    apply_command(
        state, create_put(b"2", [DocumentLine("a", "y", {"case_id": "a"}, source="row", chunk_count=2)])
    )
    apply_command(state, command_type(b"3", [0], [b"a"], b"request", ["a"]))
    assert bool(read_documents(state)) == stays


def list_linked_ids(state, command):
    apply_command(state, command)
    return [command.ids[index] for index in read_effects(state.store, 1, command.key).linked_indexes]


def test_shard_without_legacy_rows_links_only_announced_ids(tmp_path):
    state, lines = create_state(tmp_path), [DocumentLine(each, "x") for each in "ab"]
    assert list_linked_ids(state, create_put(b"1", lines)) == []
    assert list_linked_ids(state, DeleteRecordsCommand(b"2", [b"a", b"unknown"])) == []
    apply_command(state, LinkChunksCommand([hash_document_id(b"b")]))
    apply_command(state, UnlinkChunksCommand([hash_document_id(b"b")]))
    assert list_linked_ids(state, create_put(b"3", lines)) == [b"b"]


def test_replaced_legacy_row_stays_linked_until_its_chunks_are_deleted(tmp_path):
    state, ids = create_state(tmp_path), ["old", "deleted", "new"]
    put_documents(state, b"old put", [("old", "x"), ("deleted", "x")])
    apply_command(state, DeleteCommand(b"old delete", [b"deleted"]))
    lines = [DocumentLine(each, "y") for each in ids]
    for key in (b"1", b"2"):
        assert list_linked_ids(state, create_put(key, lines)) == [b"old", b"deleted"]
    apply_command(state, UnlinkChunksCommand([hash_document_id(each.encode()) for each in ids]))
    assert list_linked_ids(state, create_put(b"3", lines)) == []
    assert list_linked_ids(state, DeleteRecordsCommand(b"4", [b"old", b"unknown"])) == [b"unknown"]


def test_repetition_with_other_documents_is_not_acknowledged(tmp_path):
    """Another release may have cut the same body into other entries."""
    state = create_state(tmp_path)
    lines = [DocumentLine("a", "x"), DocumentLine("b", "x"), DocumentLine("c", "x")]
    assert apply_command(state, create_put(b"key", lines)) == 0
    apply_command(state, DeleteRecordsCommand(b"delete", [b"b"]))
    for _ in range(2):
        for covered_lines in (lines, lines[1:]):
            assert apply_command(state, create_put(b"key", covered_lines)) == 0
        for line in (DocumentLine("d", "x"), DocumentLine("a", "y"), DocumentLine("a", "x", private=True)):
            assert isinstance(apply_command(state, create_put(b"key", [*lines[1:], line])), ConflictError)
        state.store.erase_ids([1])


@pytest.mark.parametrize("is_applied", [False, True])
def test_split_takes_effect_only_before_the_put_and_then_refuses_every_repetition(tmp_path, is_applied):
    state = create_state(tmp_path)
    put = create_put(b"key", [DocumentLine(id=each, text="text") for each in "ab"])
    if is_applied:
        apply_command(state, put)
    for _ in range(2):
        assert apply_command(state, SplitEntryCommand(b"key")) != is_applied
        assert apply_command(state, put) == (0 if is_applied else None)
        assert read_effects(state.store, state.control.key_epoch, b"key").needs_split != is_applied
    assert state.store.rows.live_count == 2 * is_applied
