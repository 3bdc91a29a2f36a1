import os

import pytest

from tenbridge.errors import ConflictError, UnavailableError
from tenbridge.storage.document_store import DocumentStore
from tests.erasure.test_compaction import is_on_disk, run_compaction

CANARY = os.urandom(64)


@pytest.fixture
def store(tmp_path):
    store = DocumentStore(tmp_path)
    store.put_documents([b"a", b"b"], [CANARY, b"kept"])
    store.commit(1, 1)
    store.flush()
    return store


def delete_document(store, document_id):
    store.delete_documents([document_id])
    store.commit(store.applied_index + 1, 1)


def test_revoked_reader_refuses_only_the_rows_removed_since_it_was_opened(store, tmp_path):
    older_reader = store.open_reader()
    delete_document(store, b"a")
    compaction, newer_reader = store.create_compaction(), store.open_reader()
    assert older_reader.read_records([0, 1]) == [CANARY, b"kept"]

    store.snapshots.revoke_older_snapshots(compaction.sequence)
    assert older_reader.read_records([1]) == [b"kept"]
    with pytest.raises(UnavailableError, match="erasure"):
        older_reader.read_records([0])
    delete_document(store, b"b")
    run_compaction(compaction)
    assert not is_on_disk(tmp_path, CANARY)
    assert newer_reader.read_records([1]) == [b"kept"]


def test_closed_export_keeps_no_file(store, tmp_path):
    export = store.open_export()
    delete_document(store, b"a")
    run_compaction(store.create_compaction())
    assert is_on_disk(tmp_path, CANARY)
    export.close()
    assert not is_on_disk(tmp_path, CANARY)
    with pytest.raises(ConflictError, match="closed"):
        export.read_page("documents", b"")
