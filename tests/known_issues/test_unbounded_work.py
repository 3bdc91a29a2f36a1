"""Work that is bounded by a count, although its cost follows another quantity."""

from unittest.mock import Mock

import pytest

from tenbridge.client.pacing import BatchPacer
from tenbridge.gateway.writes.writer import BULK_WRITE_TIMEOUT_S
from tenbridge.protocol.documents import Document, TrainingPair
from tenbridge.security.quotas import QuotaLedger
from tenbridge.storage import document_store
from tenbridge.storage.commands import AddPairsCommand
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.search.test_overload import simulate_scans
from tests.storage.support import apply_command
from tests.storage.test_shard_state import create_state, put_documents
from tests.storage.test_training_pairs import put_document


@pytest.mark.xfail(reason="one entry rewrites every pair of its ids", raises=KnownIssueError, strict=True)
def test_work_of_a_put_does_not_grow_with_the_pairs_of_its_document(tmp_path, monkeypatch):
    def count_decoded_pairs(pair_count):
        state = create_state(tmp_path / str(pair_count))
        put_documents(state, b"put", [("a", "old text")])
        pairs = [TrainingPair(f"query {index}", "a") for index in range(pair_count)]
        apply_command(state, AddPairsCommand(b"pairs", pairs))
        decode_pair.reset_mock()
        put_document(state, Document("a", "new text"))
        return decode_pair.call_count

    monkeypatch.setattr(
        document_store, "_decode_pair", decode_pair := Mock(wraps=document_store._decode_pair)
    )
    small_count, large_count = count_decoded_pairs(5_000), count_decoded_pairs(10_000)
    with detect_known_issue():
        assert large_count <= small_count


@pytest.mark.xfail(reason="the batch keeps over half of the thread", raises=KnownIssueError, strict=True)
def test_scan_that_needs_under_half_of_its_timeout_survives_another_users_batch(monkeypatch):
    results = simulate_scans(monkeypatch, [0] * 9, step_count=120, users=[b"batch"] * 8 + [b"other"])
    with detect_known_issue():
        assert b"other" in [result for result, _ in results]


@pytest.mark.xfail(reason="each node has a bucket of its own", raises=KnownIssueError, strict=True)
def test_burst_at_three_nodes_stays_within_the_quota():
    quota, ledgers = 100, [QuotaLedger(f"node-{index}") for index in range(3)]
    admitted_count = sum(ledger.admit_queries("member", quota, quota, now=0) for ledger in ledgers)
    with detect_known_issue():
        assert admitted_count <= quota


@pytest.mark.xfail(reason="batches follow the previous model's speed", raises=KnownIssueError, strict=True)
def test_batch_after_a_fast_model_fits_the_timeout_with_a_transformer():
    """The hashed encoder saves a batch in 20 ms. A small transformer needs 3 s for as much text."""
    pacer = BatchPacer()
    initial_cost = pacer.cost_limit
    pacer.record_success(initial_cost, 0.02)
    with detect_known_issue():
        assert 3 * pacer.cost_limit / initial_cost < BULK_WRITE_TIMEOUT_S
