"""Restore entries and marks in the encoding of commit 308960d still apply."""

import math

import msgspec
import pytest

from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.document_limits import create_document
from tenbridge.storage import restore_marks
from tenbridge.storage.commands import PutCommand
from tests.storage.test_shard_state import create_state


def create_put(state, key, private):
    record = msgspec.msgpack.encode(create_document("report", "text", {}, private))
    return PutCommand(key, [b"report"], [record], {state.record.active.sha256: b""}, [0] if private else [])


@pytest.mark.parametrize("fields", [[], [["case"]], [["case"], 1_000.5], [["case"], math.inf]])
def test_earlier_restore_entries_apply(tmp_path, fields):
    state = create_state(tmp_path)
    entries = [
        [32, create_put(state, b"restore", False), *fields],
        [43, 0, create_put(state, b"flag", True)],
        [32, create_put(state, b"repetition", False), *fields],
    ]
    for index, entry in enumerate(entries, state.applied_index + 1):
        state.apply_entry(index, 1, msgspec.msgpack.encode(entry))
    assert state.store.find_row("report") == 1
    assert state.store.find_private_ids([b"report"]) == {b"report"}


def test_flag_mark_without_an_origin_counts_for_every_backup(tmp_path):
    store = create_state(tmp_path).store
    store.write_entry(b"U" + restore_marks._hash_id(b"report"), b"")
    store.commit(store.applied_index + 1, 1)
    assert restore_marks.has_assumed_flag(store, b"report", BackupPosition(0, 1))
