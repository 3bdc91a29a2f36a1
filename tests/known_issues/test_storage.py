"""Data that returns after a delete, or remains after an erasure."""

import pytest

from tenbridge.protocol.documents import TrainingPair
from tenbridge.storage.commands import (
    AddPairsCommand,
    AdvanceKeyEpochCommand,
    DeleteCommand,
    DeleteRowsCommand,
)
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.process.support import create_texts, get_data_directory, put_texts
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents, read_all_documents

NODE = "site-00-node-0"
# It has no repetitions, so block compression keeps it as a literal.
MARKER = "Qz7Xk2Wv9Jm4Rp8Yt3Hb6Nf"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)


def find_marker_after_erasure(cluster):
    cluster.create_client(role="admin").erase_deleted_documents()
    cluster.kill(NODE)
    paths = (get_data_directory(cluster, NODE) / "documents").rglob("*")
    return [path.name for path in paths if path.is_file() and MARKER.encode() in path.read_bytes()]


@pytest.mark.xfail(reason="idempotency keys last two epochs", raises=KnownIssueError, strict=True)
def test_retry_with_an_expired_key_does_not_undo_a_delete(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"put", [("a", "text")])
    apply_command(state, DeleteCommand(b"delete", [b"a"]))
    for epoch in (2, 3):
        apply_command(state, AdvanceKeyEpochCommand(epoch))
    put_documents(state, b"put", [("a", "text")])
    documents = read_all_documents(state)
    with detect_known_issue():
        assert documents == []


@pytest.mark.xfail(reason="pairs are keyed by id, not by row", raises=KnownIssueError, strict=True)
def test_case_deletion_removes_the_pairs_of_an_overwritten_row(tmp_path):
    state = create_state(tmp_path)
    selected_row = put_documents(state, b"first", [("a", "old text")])
    apply_command(state, AddPairsCommand(b"pairs", [TrainingPair(query="old query", document_id="a")]))
    put_documents(state, b"second", [("a", "new text")])
    apply_command(state, DeleteRowsCommand(b"delete", [selected_row], ends_all_requests=True))
    with detect_known_issue():
        assert list(state.store.scan_pairs(b"")) == []


@pytest.mark.xfail(reason="a put keeps the pairs of its id", raises=KnownIssueError, strict=True)
def test_erasure_removes_the_training_query_of_an_overwritten_document(cluster):
    loader = cluster.create_client(role="loader")
    loader.put_document("case", "original text")
    assert loader.put_training_pairs([{"query": MARKER, "document_id": "case"}]).errors == []
    loader.put_document("case", "redacted")
    paths = find_marker_after_erasure(cluster)
    with detect_known_issue():
        assert paths == []


@pytest.mark.xfail(reason="tombstones and the row table keep ids", raises=KnownIssueError, strict=True)
def test_erasure_removes_the_id_of_a_deleted_document(cluster):
    loader = cluster.create_client(role="loader")
    loader.put_document(MARKER, "forged payslips")
    loader.delete_document(MARKER)
    paths = find_marker_after_erasure(cluster)
    with detect_known_issue():
        assert paths == []


@pytest.mark.xfail(reason="erased rows stay allocated", raises=KnownIssueError, strict=True)
def test_index_size_does_not_grow_with_unchanged_puts(cluster):
    def measure_index_bytes(put_count):
        cluster.start()
        for _ in range(put_count):
            put_texts(cluster, create_texts("case", 2_000))
        cluster.create_client(role="admin").erase_deleted_documents()
        cluster.terminate(NODE)
        paths = (get_data_directory(cluster, NODE) / "indexes").rglob("*")
        return sum(path.stat().st_blocks * 512 for path in paths)

    initial_bytes, final_bytes = measure_index_bytes(1), measure_index_bytes(20)
    with detect_known_issue():
        assert final_bytes <= 2 * initial_bytes
