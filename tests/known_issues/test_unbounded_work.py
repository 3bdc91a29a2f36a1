"""Work that is bounded by a count, although its cost follows another quantity."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import pytest
from aiohttp import web

from tenbridge.background_budget import BackgroundBudget
from tenbridge.client.pacing import BatchPacer
from tenbridge.gateway.watches import lane
from tenbridge.gateway.writes.writer import BULK_WRITE_TIMEOUT_S
from tenbridge.limits import MAX_ENTRY_BYTES
from tenbridge.node.documents import case_deletion
from tenbridge.node.documents.lookups import DocumentLookupService
from tenbridge.protocol.documents import DeleteCasesRequest, LookupRequest, TrainingPair
from tenbridge.protocol.watches import MAX_BASELINE_MATCHES, Match, SiteScan, hash_member
from tenbridge.security.quotas import QuotaLedger
from tenbridge.storage import pair_updates
from tenbridge.storage.access_requests import AccessRequestStore
from tenbridge.storage.commands import AddPairsCommand, RaiseFeatureLevelCommand
from tenbridge.web.routes import Route
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.search.test_overload import count_answers_beside_long_scans, simulate_scans
from tests.storage.support import apply_command
from tests.storage.test_pair_updates import create_leader, create_text_put
from tests.storage.test_shard_state import create_state, put_documents
from tests.watches.test_lane import create_watch
from tests.web.support import format_request, run_on_uvloop, start_server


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


@pytest.mark.xfail(reason="a user's scans take turns", raises=KnownIssueError, strict=True)
def test_short_scan_is_answered_behind_twenty_long_ones_of_its_user(monkeypatch):
    assert count_answers_beside_long_scans(monkeypatch, [b"batch"] * 20, 0.05) == 20
    answer_count = count_answers_beside_long_scans(monkeypatch, [b"other"] * 20, 0.05)
    with detect_known_issue():
        assert answer_count == 20


def create_paired_state(directory, ids, pairs_per_id, feature_level=2):
    state = create_state(directory)
    if feature_level > 1:
        apply_command(state, RaiseFeatureLevelCommand(feature_level))
    apply_command(state, create_text_put(b"put", dict.fromkeys(ids, "old")))
    pairs = [TrainingPair(f"query {index}", each) for each in ids for index in range(pairs_per_id)]
    apply_command(state, AddPairsCommand(b"pairs", pairs))
    return state


@pytest.mark.xfail(reason="one entry seeks the pairs of every id", raises=KnownIssueError, strict=True)
def test_seeks_of_one_entry_do_not_grow_with_its_paired_documents(tmp_path, monkeypatch):
    """Beside long texts, each seek takes about 0.1 ms of the event loop's turn."""

    def count_seeks(id_count):
        ids = list(map(str, range(id_count)))
        state = create_paired_state(tmp_path / str(id_count), ids, pairs_per_id=1)
        scan_prefix.reset_mock()
        apply_command(state, create_text_put(b"new", dict.fromkeys(ids, "new")))
        return scan_prefix.call_count

    monkeypatch.setattr(pair_updates, "scan_prefix", scan_prefix := Mock(wraps=pair_updates.scan_prefix))
    small_count, large_count = count_seeks(512), count_seeks(1_024)
    with detect_known_issue():
        assert large_count <= small_count


@pytest.mark.xfail(reason="it finishes every update of the shard", raises=KnownIssueError, strict=True)
def test_case_deletion_does_not_wait_for_the_pairs_of_another_document(tmp_path, monkeypatch):
    state = create_paired_state(tmp_path, ["other"], pairs_per_id=2 * pair_updates.PAIRS_PER_ENTRY)
    apply_command(state, create_text_put(b"new", {"other": "new"}))
    assert state.store.pairs.unfinished_updates
    leader = create_leader(state)
    commit_command = leader.commit_command
    leader.commit_command = lambda command, barrier=False: commit_command(command)
    monkeypatch.setattr(case_deletion, "prepare_key", AsyncMock())
    monkeypatch.setattr(case_deletion, "_delete_candidates", AsyncMock(return_value=0))
    shards = Mock(get_replica=lambda _: leader, shard_count=1)
    service = case_deletion.CaseDeletionService(Mock(), shards, AsyncMock())
    assert asyncio.run(service._delete_cases(Mock(), DeleteCasesRequest(0, b"key", ["case"], []))) == 0
    with detect_known_issue():
        assert state.store.pairs.unfinished_updates


@pytest.mark.xfail(reason="the lookup has no pages", raises=KnownIssueError, strict=True)
def test_reply_with_chunk_ids_is_no_larger_than_a_page_of_documents(tmp_path):
    state, parent_id = create_state(tmp_path), "x" * 480
    for page in range(5):
        documents = [(f"{parent_id}#{2 + 1_000 * page + index}", "text") for index in range(1_000)]
        put_documents(state, b"%d" % page, documents)
    service = DocumentLookupService(Mock(), Mock(get_replica=lambda _: create_leader(state)))
    reply = asyncio.run(service._find_chunk_ids(Mock(), LookupRequest(0, [parent_id])))
    with detect_known_issue():
        assert len(msgspec.msgpack.encode(reply)) <= 2 * MAX_ENTRY_BYTES


@pytest.mark.xfail(reason="only requests are counted", raises=KnownIssueError, strict=True)
@run_on_uvloop
async def test_unread_responses_have_a_byte_limit(tmp_path):
    body, status_lines = bytes(15 * 1024**2), []

    async def get_response(request):
        return web.Response(body=body)

    async with start_server(tmp_path, extra_routes=[Route("GET", "/hits", get_response, "", ())]) as state:
        for _ in range(20):
            client = await state.open_client(format_request("GET", "/hits"))
            status_lines.append(await client.reader.readline())
    with detect_known_issue():
        assert status_lines.count(b"HTTP/1.1 200 OK\r\n") * len(body) <= 256 * 1024**2


@pytest.mark.parametrize(
    "site",
    [
        "founding",
        pytest.param(
            "joining",
            marks=pytest.mark.xfail(reason="only old matches count", raises=KnownIssueError, strict=True),
        ),
    ],
)
def test_watch_with_too_many_existing_matches_is_too_broad(site):
    stored = msgspec.structs.replace(create_watch(0, "ana").stored, member_digests=hash_member("founding"))
    baseline = SimpleNamespace(
        watches={0: Mock(stored=stored)},
        new_matches=[],
        digests=defaultdict(set),
        broad_numbers=set(),
        time_ms=0,
    )
    matches = [Match(0, str(index), is_new=False) for index in range(MAX_BASELINE_MATCHES + 1)]
    lane._extend_baseline(baseline, SiteScan(0.0, None, matches), [0], site)
    with detect_known_issue():
        assert baseline.broad_numbers == {0}
