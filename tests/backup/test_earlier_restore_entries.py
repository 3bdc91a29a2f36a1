"""Restore entries and marks in the encoding of commit 308960d still apply."""

import math

import msgspec
import pytest

from tenbridge.protocol.backup import BackupPosition
from tenbridge.protocol.document_limits import create_document
from tenbridge.storage import restore_marks
from tenbridge.storage.commands import PutCommand
from tenbridge.storage.shard_state import ShardState


def create_put(key, private):
    record = msgspec.msgpack.encode(create_document("report", "text", {}, private))
    return PutCommand(key, [b"report"], [record], {}, [0] if private else [])


@pytest.mark.parametrize("fields", [[], [["case"]], [["case"], 1_000.5], [["case"], math.inf]])
def test_earlier_restore_entries_apply(tmp_path, fields):
    state = ShardState(tmp_path, is_replicated=False)
    entries = [
        [32, create_put(b"restore", False), *fields],
        [43, 0, create_put(b"flag", True)],
        [32, create_put(b"repetition", False), *fields],
    ]
    for index, entry in enumerate(entries, 1):
        state.apply_entry(index, 1, msgspec.msgpack.encode(entry))
    assert state.store.find_row("report") == 1
    assert state.store.find_private_ids([b"report"]) == {b"report"}


def test_flag_mark_without_an_origin_counts_for_every_backup(tmp_path):
    store = ShardState(tmp_path, is_replicated=False).store
    store.write_entry(b"U" + restore_marks._hash_id(b"report"), b"")
    store.commit(1, 1)
    assert restore_marks.has_assumed_flag(store, b"report", BackupPosition(0, 1))
