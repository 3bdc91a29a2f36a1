"""Data that returns after a delete, or remains after an erasure."""

import pytest

from tenbridge.errors import ConfigurationError
from tenbridge.node.state.reserved_ids import check_reserved_ids
from tenbridge.protocol.documents import Document, TrainingPair, hash_document_id
from tenbridge.storage.commands import AddPairsCommand
from tenbridge.terms.conditions import encode_case_ranges
from tests.erasure.test_erasure import find_files
from tests.erasure.test_references import read_erasure_state, save_draft, schedule_pass
from tests.known_issues.support import SETTINGS, SINGLE_NODE, KnownIssueError, detect_known_issue
from tests.node.test_reserved_ids import create_shard
from tests.process.support import create_texts, get_data_directory
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents
from tests.storage.test_training_pairs import (
    add_pair_of_earlier_release,
    erase_references,
    list_queries,
    put_document,
)
from tests.support import wait_until
from tests.support.commands import run_command
from tests.terms.support import TermShard
from tests.watches.support import create_watch, list_events

NODE, GATEWAY = "site-00-node-0", "site-00-gateway-0"
MARKER = "Qz7Xk2Wv9Jm4Rp8Yt3Hb6Nf"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)


def find_marker_after_erasure(cluster):
    cluster.create_client(role="admin").erase_deleted_documents()
    cluster.terminate(GATEWAY)
    lines = run_command("audit", "export", get_data_directory(cluster, GATEWAY)).stdout.splitlines()
    return [line for line in lines if MARKER in line]


@pytest.mark.xfail(reason="audit logs keep ids", raises=KnownIssueError, strict=True)
def test_erasure_removes_the_id_of_a_deleted_document(cluster):
    loader = cluster.create_client(role="loader")
    loader.put_document(MARKER, "forged payslips")
    loader.delete_document(MARKER)
    records = find_marker_after_erasure(cluster)
    with detect_known_issue():
        assert records == []


@pytest.mark.xfail(reason="an event stays for 90 days", raises=KnownIssueError, strict=True)
def test_erasure_removes_the_id_from_watch_events(cluster):
    analyst, loader = cluster.create_client(), cluster.create_client(role="loader")
    watch = create_watch(analyst, terms=["payslips"])
    loader.put_document(MARKER, "forged payslips")
    wait_until(lambda: list_events(analyst, watch))
    loader.delete_document(MARKER)
    cluster.create_client(role="admin").erase_deleted_documents()
    events = list_events(analyst, watch)
    with detect_known_issue():
        assert ("site-00", MARKER) not in events


@pytest.mark.xfail(reason="a delete leaves a tombstone", raises=KnownIssueError, strict=True)
def test_erasure_removes_the_digest_of_a_deleted_id(cluster):
    loader = cluster.create_client(role="loader")
    loader.put_document(MARKER, "forged payslips")
    loader.delete_document(MARKER)
    cluster.create_client(role="admin").erase_deleted_documents()
    paths = find_files(cluster, hash_document_id(MARKER.encode()))
    with detect_known_issue():
        assert paths == []


@pytest.mark.xfail(
    reason="an earlier release's pair does not name its text", raises=KnownIssueError, strict=True
)
def test_erasure_removes_the_pairs_of_a_text_that_an_earlier_release_overwrote(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"first", [("a", "old text")])
    add_pair_of_earlier_release(state, TrainingPair("old query", "a"))
    put_documents(state, b"second", [("a", "redacted")])
    erase_references(state)
    with detect_known_issue():
        assert list_queries(state) == []


@pytest.mark.xfail(reason="row numbers are never reused", raises=KnownIssueError, strict=True)
def test_row_table_does_not_grow_with_unchanged_puts(tmp_path):
    state = create_state(tmp_path)

    def measure_table_bytes(put_count):
        for _ in range(put_count):
            put_documents(state, b"%d" % state.applied_index, create_texts("case", 200).items())
            list(state.store.release_dead_ids())
        return state.store.rows.id_offsets.nbytes

    initial_bytes, final_bytes = measure_table_bytes(1), measure_table_bytes(20)
    with detect_known_issue():
        assert final_bytes <= 2 * initial_bytes


@pytest.mark.xfail(reason="the draft equals a redaction", raises=KnownIssueError, strict=True)
def test_forced_erasure_between_two_puts_of_a_reload_keeps_the_pairs(tmp_path):
    state = create_state(tmp_path)
    put_documents(state, b"load", [("a", "final text")])
    apply_command(state, AddPairsCommand(b"pairs", [TrainingPair("query", "a")]))
    put_document(state, Document("a", "draft"))
    erase_references(state)
    put_document(state, Document("a", "final text"))
    with detect_known_issue():
        assert list_queries(state) == ["query"]


@pytest.mark.xfail(reason="an erasure does not wait for later puts", raises=KnownIssueError, strict=True)
def test_erasure_between_a_draft_and_the_earlier_text_keeps_the_pairs(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    loader = cluster.create_client(role="loader")
    save_draft(loader)
    start_time = schedule_pass(cluster, NODE, 0)
    wait_until(lambda: read_erasure_state(cluster, NODE)["covered_at"] > start_time)
    loader.put_document("report", "final")
    pair_count = cluster.create_client(role="admin").create_backup(tmp_path / "backup").pair_count
    with detect_known_issue():
        assert pair_count == 1


@pytest.mark.xfail(reason="the term index has no key for its case", raises=KnownIssueError, strict=True)
def test_stored_record_with_the_reserved_source_is_found_by_its_case(tmp_path):
    shard = TermShard(tmp_path)
    shard.put_documents([Document("note-1", "text", b'{"case_id":"case-81"}', source="row")])
    with detect_known_issue():
        assert shard.find_ids(encode_case_ranges(["case-81"])) == {"note-1"}


@pytest.mark.xfail(reason="the suffix is reserved for chunks", raises=ConfigurationError, strict=True)
def test_node_upgrades_a_shard_with_an_id_that_ends_like_a_chunk(tmp_path):
    create_shard(tmp_path, 2, ["report#chunk=2"])
    check_reserved_ids(tmp_path)
