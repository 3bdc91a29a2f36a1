"""Replaced versions stay readable for watches only, and only until they expire or are erased."""

import msgspec
import pytest

from tenbridge.protocol.documents import Document, decode_document
from tenbridge.storage import put_history
from tenbridge.storage.document_store import DocumentStore
from tenbridge.storage.put_history import RecordPut, find_last_time, find_record_put, record_put


@pytest.fixture
def store(tmp_path):
    return DocumentStore(tmp_path)


def put_texts(store, texts, time_ms=0):
    ids = [each.encode() for each in texts]
    records = [msgspec.msgpack.encode(Document(*each)) for each in texts.items()]
    record_put(store, ids, [], time_ms, records)
    store.put_documents(ids, records)
    store.commit(store.applied_index + 1, 1)


def test_replaced_version_is_neither_live_nor_exported_and_is_erased(store):
    put_texts(store, {"a": "kept", "b": "old", "b#chunk=2": "old", "c": "kept"}, 7)
    put_texts(store, {"d": "new", "b": "new", "b#chunk=2": "new"}, 5)
    assert [find_record_put(store, row) for row in (1, 4, 5)] == [RecordPut(7, []), (5, []), (5, [1, 2])]
    assert (find_last_time(store, 6), find_last_time(store, 8)) == (7, 8)
    assert [decode_document(each).text for each in store.read_stored_records([1, 2])] == ["old", "old"]

    assert store.read_live_records([1, 2]) == [None, None]
    entries = store.open_export().read_page("documents", b"").entries
    assert [decode_document(record).text for _, record in entries] == ["kept"] * 2 + ["new"] * 3
    store.erase_ids([1, 2])
    assert store.read_stored_records([1, 2]) == [None, None]


def test_retained_versions_are_bounded(store, monkeypatch):
    monkeypatch.setattr(put_history, "RETAINED_ROW_COUNT", 20)
    monkeypatch.setattr(put_history, "EXPIRY_INTERVAL_ROWS", 4)
    for _ in range(100):
        put_texts(store, {"a": "text"})
    assert [bool(each) for each in store.read_stored_records(range(100))] == [False] * 78 + [True] * 22
    assert (find_record_put(store, 78), find_record_put(store, 79)) == (None, (0, [78]))


@pytest.mark.parametrize("text_bytes", [1_000, 10_000])
def test_retained_versions_are_bounded_by_their_bytes_from_level_2_on(store, monkeypatch, text_bytes):
    monkeypatch.setattr(put_history, "PERIOD_BYTES", 10_000)
    monkeypatch.setattr(put_history, "EXPIRY_INTERVAL_ROWS", 1)
    store.raise_feature_level(2)
    for _ in range(400):
        put_texts(store, {"a": "x" * text_bytes})
    retained_bytes = sum(map(len, filter(None, store.read_stored_records(range(400)))))
    assert 0.9 < retained_bytes / (put_history.PERIOD_COUNT * 10_000) < 1.3
