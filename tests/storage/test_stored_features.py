"""A row's backbone features are stored and removed with it."""

import pytest

from tenbridge.storage.document_store import DocumentStore

FIRST, SECOND, THIRD = "aa" * 8, "bb" * 8, "cc" * 8


@pytest.fixture
def store(tmp_path):
    store = DocumentStore(tmp_path / "original")
    store.put_documents([b"a", b"b", b"a"], [b"old", b"b", b"new"], features={FIRST: b"001122"})
    store.commit(1, 1)
    return store


def test_put_stores_the_features_of_its_live_rows(store):
    assert store.read_features(FIRST, range(4)) == [None, b"11", b"22", None]
    assert store.read_features(SECOND, range(3)) == [None] * 3


def test_late_features_of_a_deleted_or_unknown_row_are_dropped(store):
    store.delete_documents([b"b"])
    store.commit(2, 1)
    store.write_features([1, 2, 3], {SECOND: b"xyz"})
    store.commit(3, 1)
    assert store.read_features(SECOND, [1, 2, 3]) == [None, b"y", None]


def test_copy_removes_the_features_of_every_backbone_with_their_row(store, tmp_path):
    store.write_features([1, 2], {SECOND: b"xy"})
    store.commit(2, 1)
    store.create_snapshot(tmp_path / "copy")
    copy = DocumentStore(tmp_path / "copy")
    assert copy.read_features(SECOND, [1, 2]) == [b"x", b"y"]
    copy.delete_documents([b"b"])
    copy.commit(3, 1)
    copy.put_documents([b"a"], [b"without features"])
    copy.commit(4, 1)
    assert copy.read_features(FIRST, range(4)) == copy.read_features(SECOND, range(4)) == [None] * 4


def test_third_backbone_replaces_the_one_that_was_written_longest_ago(store):
    store.write_features([1], {SECOND: b"x"})
    store.commit(2, 1)
    store.put_documents([b"c"], [b"c"], features={THIRD: b"t", FIRST: b"33"})
    store.commit(3, 1)
    assert store.read_features(FIRST, [1, 3]) == [b"11", b"33"]
    assert store.read_features(SECOND, [1, 3]) == [None, None]
    assert store.read_features(THIRD, [1, 3]) == [None, b"t"]
