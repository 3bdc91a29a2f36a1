"""The revisions around `DocumentStore.hide_rows`."""

import random

from tenbridge.storage.document_store import DocumentStore
from tests.storage.test_put_history import put_texts


def test_every_change_of_a_document_raises_its_revision_and_no_other(tmp_path):
    generator, store, revisions = random.Random(1), DocumentStore(tmp_path / "store"), {}
    for _ in range(300):
        row = store.find_row(document_id := generator.choice("abc"))
        if row is not None and store.shared_rows.is_live(row) and generator.random() < 0.6:
            store.hide_rows([row])
            store.commit(store.applied_index + 1, 1)
        else:
            put_texts(store, {document_id: "text"})
        revision = store.get_revision(store.find_row(document_id))
        assert revision > revisions.get(document_id, 0)
        revisions[document_id] = revision
        assert {each: store.get_revision(store.find_row(each)) for each in revisions} == revisions
    store.create_snapshot(tmp_path / "copy")
    copy = DocumentStore(tmp_path / "copy")
    assert {each: copy.get_revision(copy.find_row(each)) for each in revisions} == revisions
    assert copy.shared_rows.live_count == store.shared_rows.live_count
