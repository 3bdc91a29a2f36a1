"""Damage anywhere in a database is either harmless or reported, and never changes an answer."""

import random
import shutil

import pytest

from tenbridge.errors import DatabaseCorruptionError
from tenbridge.protocol.documents import TrainingPair
from tenbridge.storage.commands import AddPairsCommand, DeleteCommand
from tenbridge.storage.shard_state import ShardState
from tests.storage.test_shard_state import apply_command, create_state, put_documents, read_all_documents

DOCUMENTS = sorted((f"case-{index}", random.Random(index).randbytes(40).hex()) for index in range(600))


@pytest.fixture
def database_directory(tmp_path):
    state = create_state(tmp_path / "original")
    put_documents(state, b"1", DOCUMENTS)
    state.flush()
    return tmp_path / "original"


def put_each_document(state):
    for document in DOCUMENTS:
        put_documents(state, document[1].encode(), [document])


def copy_with_flipped_byte(database_directory, file_name, offset):
    directory = shutil.copytree(database_directory, database_directory.with_name(f"{file_name}-{offset}"))
    content = bytearray((directory / "0" / file_name).read_bytes())
    content[offset] ^= 0xFF
    (directory / "0" / file_name).write_bytes(content)
    return directory


def test_flipped_byte_in_any_file_is_harmless_or_leads_to_an_empty_replica(database_directory):
    late_error_count = 0
    for path in sorted((database_directory / "0").iterdir()):
        size = path.stat().st_size
        for offset in range(size - 1, -1, -max(size // (40 if path.suffix == ".sst" else 8), 1)):
            directory = copy_with_flipped_byte(database_directory, path.name, offset)
            state = ShardState(directory, is_replicated=True)
            try:
                assert read_all_documents(state) == (DOCUMENTS if state.applied_index == 2 else [])
            except DatabaseCorruptionError:
                late_error_count += 1
                assert state.directory.is_marked_corrupt()
                reopened = ShardState(directory, is_replicated=True)
                assert reopened.applied_index == 0
                assert reopened.directory.has_quarantined_database
    assert late_error_count > 0


def delete_all_documents(state):
    apply_command(state, DeleteCommand(b"2", [document_id.encode() for document_id, _ in DOCUMENTS]))


@pytest.mark.parametrize("operation", ["snapshot", "put", "delete"])
def test_operation_on_a_damaged_block_marks_the_database(database_directory, tmp_path, operation):
    if operation != "snapshot":
        # A put reads only its idempotency key and a delete its pairs, which must fill several blocks.
        database_directory = tmp_path / operation
        state = create_state(database_directory)
        if operation == "put":
            put_each_document(state)
        else:
            put_documents(state, b"1", DOCUMENTS)
            apply_command(
                state, AddPairsCommand(b"3", [TrainingPair(text, each) for each, text in DOCUMENTS])
            )
        state.flush()
    path = max(database_directory.glob("0/*.sst"))
    operations = {
        "snapshot": lambda state, offset: state.create_snapshot(tmp_path / f"snapshot-{offset}"),
        "put": lambda state, offset: put_each_document(state),
        "delete": lambda state, offset: delete_all_documents(state),
    }
    marked_count = 0
    for offset in range(0, 16_000, 1_000):
        state = ShardState(copy_with_flipped_byte(database_directory, path.name, offset), is_replicated=True)
        if state.directory.has_quarantined_database:
            continue
        try:
            operations[operation](state, offset)
        except DatabaseCorruptionError:
            assert state.directory.is_marked_corrupt()
            marked_count += 1
        else:
            assert operation != "snapshot", f"a snapshot copied the flipped byte at offset={offset}"
            # The puts repeat their idempotency keys, so they must add no row.
            expected_live_count = len(DOCUMENTS) if operation == "put" else 0
            rows = state.store.rows
            assert (rows.row_count, rows.live_count) == (len(DOCUMENTS), expected_live_count)
    assert marked_count > 0


@pytest.mark.parametrize("operation", ["overwrite", "delete"])
def test_write_to_a_damaged_database_replaces_every_old_row(database_directory, operation):
    path = max(database_directory.glob("0/*.sst"))
    expected_documents = [(document_id, "new") for document_id, _ in DOCUMENTS if operation == "overwrite"]
    checked_count = 0
    for offset in range(0, path.stat().st_size, path.stat().st_size // 8):
        state = ShardState(copy_with_flipped_byte(database_directory, path.name, offset), is_replicated=True)
        if state.directory.has_quarantined_database:
            continue
        try:
            if operation == "overwrite":
                put_documents(state, b"2", expected_documents)
            else:
                delete_all_documents(state)
            assert read_all_documents(state) == expected_documents
            checked_count += 1
        except DatabaseCorruptionError:
            assert state.directory.is_marked_corrupt()
    assert checked_count > 0
