"""A training pair lasts as long as the text that it was saved for."""

import hashlib

import msgspec
import pytest

from tenbridge.protocol.backup import SECTIONS
from tenbridge.protocol.documents import Document, TrainingPair
from tenbridge.storage.commands import (
    AddPairsCommand,
    DeleteCommand,
    DeleteRowsCommand,
    EraseReferencesCommand,
    PutKeepingFlagsCommand,
    RestoreReferencesCommand,
)
from tenbridge.storage.document_store import PAIRS_PER_ERASURE_PAGE
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents


def put_document(state, document, removes_pairs=True):
    key, record = b"%d" % state.applied_index, msgspec.msgpack.encode(document)
    command = PutKeepingFlagsCommand(key, [b"a"], [record], {"digest-1": b""}, removes_pairs=removes_pairs)
    apply_command(state, command)


def erase_references(state, log_index=None):
    log_index, start_key = log_index or state.applied_index, b""
    while start_key is not None:
        start_key = apply_command(state, EraseReferencesCommand(log_index, start_key))


def list_queries(state):
    return [pair.query for _, pair in state.store.scan_pairs(b"")]


def add_pair_of_earlier_release(state, pair):
    hashes = [
        hashlib.blake2b(each.encode(), digest_size=16).digest() for each in (pair.document_id, pair.query)
    ]
    state.store.write_entry(b"".join([b"p", *hashes]), msgspec.msgpack.encode(pair))
    state.apply_entry(state.applied_index + 1, 1, b"")


@pytest.fixture(params=["current_release", "earlier_release"])
def state(request, tmp_path):
    state, pair = create_state(tmp_path), TrainingPair("old query", "a")
    put_documents(state, b"put", [("a", "old text")])
    if request.param == "current_release":
        apply_command(state, AddPairsCommand(b"pairs", [pair]))
    else:
        add_pair_of_earlier_release(state, pair)
    return state


def test_new_text_removes_the_pairs_and_a_restore_skips_them(state):
    backup = [pair for _, pair in state.store.scan_pairs(b"")]
    put_document(state, Document("a", "redacted"))
    assert list_queries(state) == []
    apply_command(state, RestoreReferencesCommand(backup, []))
    assert list_queries(state) == []


def test_only_the_last_record_of_an_id_counts(state):
    records = [msgspec.msgpack.encode(Document("a", text)) for text in ("draft", "old text")]
    apply_command(
        state, PutKeepingFlagsCommand(b"key", [b"a"] * 2, records, {"digest-1": b""}, removes_pairs=True)
    )
    erase_references(state)
    assert list_queries(state) == ["old query"]


def test_each_text_gets_its_own_pairs_back(state):
    put_document(state, Document("a", "draft"))
    apply_command(
        state, AddPairsCommand(b"key", [TrainingPair(each, "a") for each in ("old query", "other")])
    )
    put_document(state, Document("a", "old text"))
    assert list_queries(state) == ["old query"]
    put_document(state, Document("a", "draft"))
    assert sorted(list_queries(state)) == ["old query", "other"]


@pytest.mark.parametrize("removal", ["erasure", "delete"])
def test_removed_pairs_do_not_return_with_their_text(state, removal):
    put_document(state, Document("a", "redacted"))
    if removal == "erasure":
        erase_references(state)
    else:
        apply_command(state, DeleteCommand(b"delete", [b"a"]))
        put_document(state, Document("a", "other text"))
    put_document(state, Document("a", "old text"))
    assert list_queries(state) == []


def test_late_erasure_keeps_the_pairs_that_were_outdated_after_its_log_index(state):
    for text in ("draft", "old text"):
        put_document(state, Document("a", text))
    log_index = state.applied_index
    put_document(state, Document("a", "draft"))
    erase_references(state, log_index)
    put_document(state, Document("a", "old text"))
    assert list_queries(state) == ["old query"]


def test_erasure_removes_every_page_of_outdated_pairs_and_requires_a_compaction(state):
    pairs = [TrainingPair(f"query {index}", "a") for index in range(2 * PAIRS_PER_ERASURE_PAGE)]
    apply_command(state, AddPairsCommand(b"key", pairs))
    put_document(state, Document("a", "redacted"))
    log_index = state.applied_index
    assert (state.store.has_outdated_pairs(log_index), state.store.has_removals(log_index + 1)) == (
        True,
        False,
    )
    erase_references(state)
    assert (state.store.has_outdated_pairs(log_index), state.store.has_removals(log_index + 1)) == (
        False,
        True,
    )


def test_backup_omits_outdated_pairs(state):
    put_document(state, Document("a", "redacted"))
    export = state.store.open_export()
    assert not any(
        b"old query" in value for each in SECTIONS for _, value in export.read_page(each, b"").entries
    )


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
