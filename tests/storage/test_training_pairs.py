"""A training pair lasts as long as the text that it was saved for."""

import hashlib

import msgspec
import pytest

from tenbridge.protocol.documents import Document, TrainingPair
from tenbridge.storage.commands import (
    AddPairsCommand,
    DeleteRowsCommand,
    PutKeepingFlagsCommand,
    RestoreReferencesCommand,
)
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents


def put_document(state, document, removes_pairs=True):
    key, record = b"%d" % state.applied_index, msgspec.msgpack.encode(document)
    command = PutKeepingFlagsCommand(key, [b"a"], [record], {"digest-1": b""}, removes_pairs=removes_pairs)
    apply_command(state, command)


def list_queries(state):
    return [pair.query for _, pair in state.store.scan_pairs(b"")]


@pytest.fixture(params=["current_release", "earlier_release"])
def state(request, tmp_path):
    state, pair = create_state(tmp_path), TrainingPair("old query", "a")
    put_documents(state, b"put", [("a", "old text")])
    if request.param == "current_release":
        apply_command(state, AddPairsCommand(b"pairs", [pair]))
    else:
        hashes = [hashlib.blake2b(each, digest_size=16).digest() for each in (b"a", b"old query")]
        state.store.write_entry(b"".join([b"p", *hashes]), msgspec.msgpack.encode(pair))
        state.apply_entry(state.applied_index + 1, 1, b"")
    return state


def test_new_text_removes_the_pairs_and_a_restore_skips_them(state):
    backup = [pair for _, pair in state.store.scan_pairs(b"")]
    put_document(state, Document("a", "redacted"))
    assert list_queries(state) == []
    apply_command(state, RestoreReferencesCommand(backup, []))
    assert list_queries(state) == []


def test_put_of_the_same_text_keeps_the_pairs(state):
    put_document(state, Document("a", "old text", b'{"status":"closed"}'))
    assert list_queries(state) == ["old query"]


def test_put_in_the_log_of_an_earlier_release_keeps_the_pairs(state):
    put_document(state, Document("a", "new text"), removes_pairs=False)
    assert list_queries(state) == ["old query"]


def test_case_deletion_removes_only_the_earlier_pairs_of_an_overwritten_row(state):
    put_document(state, Document("a", "old text"))
    apply_command(state, AddPairsCommand(b"later pairs", [TrainingPair("new query", "a")]))
    apply_command(state, DeleteRowsCommand(b"delete", [0], [b"a"]))
    assert list_queries(state) == ["new query"]
