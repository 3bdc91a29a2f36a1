"""Work that is bounded by a count, although its cost follows another quantity."""

from unittest.mock import MagicMock, Mock

import pytest

from tenbridge.background_budget import BackgroundBudget
from tenbridge.client.pacing import BatchPacer
from tenbridge.gateway.writes.writer import BULK_WRITE_TIMEOUT_S
from tenbridge.security.quotas import QuotaLedger
from tenbridge.storage.access_requests import AccessRequestStore
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.search.test_overload import simulate_scans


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


@pytest.mark.xfail(reason="one entry checks every open request", raises=KnownIssueError, strict=True)
def test_work_of_a_share_filter_change_does_not_grow_with_the_approvals():
    def count_reads(request_count):
        store = MagicMock()
        requests = AccessRequestStore(store, lambda _, documents: [True for _ in documents])
        for index in range(request_count):
            request = Mock(
                request_id=str(index), document_id=str(index), requester_site="a", state="approved"
            )
            requests._index_header(Mock(request=request))
        store.open_reader = Mock(return_value=Mock(read_documents=lambda rows: rows))
        requests.end_filtered_requests()
        return store.open_reader.call_count

    small_count, large_count = count_reads(1_100), count_reads(2_200)
    with detect_known_issue():
        assert large_count <= small_count


@pytest.mark.xfail(reason="the budget has a minimum rate", raises=KnownIssueError, strict=True)
def test_bulk_load_keeps_slowing_while_searches_saturate_the_event_loop():
    budget, rates = BackgroundBudget(), [100e6]
    budget.record_search()
    for _ in range(10):
        budget._update_rate(rates[-1], loop_share=1.0)
        rates.append(budget.bytes_per_s)
    with detect_known_issue():
        assert rates[-1] < rates[-2]
