import asyncio
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tenbridge.background_budget import BackgroundBudget
from tenbridge.errors import NotLeaderError, OverloadedError
from tenbridge.node.documents import service as document_service
from tenbridge.node.state import backlog
from tenbridge.protocol.documents import Document, PutRequest
from tenbridge.protocol.write_keys import WriteOrigin
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time
from tests.support.async_waiting import wait_until
from tests.terms.support import TermShard
from tests.training.test_vocabulary import create_random_words


def test_puts_wait_for_the_term_index_up_to_a_size_limit(monkeypatch):
    monkeypatch.setattr(document_service, "MAX_WAITING_CHARACTERS", 150)
    service = document_service.DocumentService(
        Mock(), Mock(), Mock(), Mock(), Mock(), BackgroundBudget(), Mock()
    )
    is_falling_behind = Mock(return_value=True)
    replica = Mock(terms=SimpleNamespace(is_falling_behind=is_falling_behind))

    async def start_waiting():
        task = asyncio.create_task(service.wait_for_term_index(replica, [Document("a", "x" * 100)]))
        await asyncio.sleep(3 * document_service.BACKPRESSURE_DELAY_S)
        return task

    async def run_puts():
        first, second, third = [await start_waiting() for _ in range(3)]
        with pytest.raises(OverloadedError):
            await third
        second.cancel()
        await asyncio.sleep(0)
        fourth = await start_waiting()
        assert not first.done() and not fourth.done()
        is_falling_behind.return_value = False
        await asyncio.wait_for(asyncio.gather(first, fourth), 10)

    asyncio.run(run_puts())


def test_backlog_limit_covers_all_shards_and_the_puts_in_flight(monkeypatch):
    monkeypatch.setattr(backlog, "MAX_NODE_BACKLOG_BYTES", 100)
    monkeypatch.setattr(backlog, "MAX_BACKLOG_WAIT_S", 600)
    replica, admitted_indexes = Mock(), []
    replica.terms.count_backlog_bytes.return_value = 25
    limiter = backlog.BacklogLimiter(Mock(replicas=dict.fromkeys(range(4), replica)), BackgroundBudget())

    async def run_put(index):
        async with limiter.reserve_bytes(60, Mock()):
            admitted_indexes.append(index)
            await asyncio.Event().wait()

    async def check_admissions(expected_count):
        await wait_until(lambda: len(admitted_indexes) >= expected_count)
        await asyncio.sleep(10 * backlog.POLL_INTERVAL_S)
        assert admitted_indexes == list(range(expected_count))

    async def run_puts():
        tasks = [asyncio.create_task(run_put(index)) for index in range(3)]
        await check_admissions(0)
        replica.terms.count_backlog_bytes.return_value = 0
        await check_admissions(2)
        tasks[0].cancel()
        await check_admissions(3)
        monkeypatch.setattr(backlog, "MAX_BACKLOG_WAIT_S", 0.01)
        tasks.append(asyncio.create_task(run_put(3)))
        await check_admissions(4)

    asyncio.run(run_puts())


def test_backlog_limit_is_lower_while_searches_arrive(monkeypatch):
    monkeypatch.setattr(backlog, "MAX_BACKLOG_WAIT_S", 600)
    replica, budget = Mock(), Mock(acquire_bytes=AsyncMock())
    replica.terms.count_backlog_bytes.return_value = backlog.MAX_BUSY_BACKLOG_BYTES
    budget.estimate_search_rate.return_value = backlog.MIN_BUSY_SEARCH_RATE
    limiter = backlog.BacklogLimiter(Mock(replicas={0: replica}, record=None), budget)

    async def run_put(require_leadership):
        async with limiter.reserve_bytes(1, require_leadership):
            pass

    async def run_puts():
        put = asyncio.create_task(run_put(require_leadership := Mock()))
        await wait_until(lambda: require_leadership.call_count > 1)
        assert not put.done()
        budget.estimate_search_rate.return_value = 1
        await asyncio.wait_for(put, 60)

    asyncio.run(run_puts())


def test_only_bulk_puts_wait_for_the_backlog_of_another_shard(monkeypatch):
    monkeypatch.setattr(backlog, "MAX_BACKLOG_WAIT_S", 600)
    replica, other_replica = Mock(commit_command=AsyncMock()), Mock()
    replica.terms.is_falling_behind.return_value = False
    other_replica.terms.count_backlog_bytes.return_value = backlog.MAX_NODE_BACKLOG_BYTES
    shards = Mock(replicas={1: other_replica}, get_replica=lambda _: replica, shard_count=1)
    service = document_service.DocumentService(
        Mock(), shards, Mock(), Mock(), Mock(), BackgroundBudget(), Mock()
    )
    service._create_put_command = AsyncMock()
    monkeypatch.setattr(document_service, "prepare_key", AsyncMock())
    replica.state.store.read_result.return_value = None
    replica.state.store.list_unfinished_ids.return_value = []
    replica.state.is_key_applied = b"applied".__eq__

    async def run_puts():
        documents = [Document("a", "text"), Document("b", "text")]
        bulk_put = asyncio.create_task(service._put_documents(Mock(), PutRequest(0, b"1", documents)))
        await asyncio.sleep(10 * backlog.POLL_INTERVAL_S)
        await asyncio.wait_for(service._put_documents(Mock(), PutRequest(0, b"2", documents[:1])), 60)
        assert replica.commit_command.await_count == 1
        other_replica.terms.count_backlog_bytes.return_value = 0
        await asyncio.wait_for(bulk_put, 60)

    asyncio.run(run_puts())


def test_waiting_put_fails_once_the_leader_has_resigned():
    replica = Mock()
    replica.terms.count_backlog_bytes.return_value = backlog.MAX_NODE_BACKLOG_BYTES
    limiter = backlog.BacklogLimiter(Mock(replicas={0: replica}), BackgroundBudget())

    async def run_put():
        async with limiter.reserve_bytes(1, Mock(side_effect=[None, NotLeaderError("resigned")])):
            pass

    with pytest.raises(NotLeaderError):
        asyncio.run(run_put())


def test_node_stays_disk_bound_while_its_backlog_oscillates(monkeypatch):
    monkeypatch.setattr(backlog, "read_clock", Mock(side_effect=range(7)))
    monkeypatch.setattr(backlog, "measure_write_seconds", Mock(side_effect=[0, 1, 2, 3, 4, 4, 5]))
    replica, states = Mock(), []
    monitor = backlog.BacklogMonitor(Mock(replicas={0: replica}))
    for fill_ratio in (0, 1, 0, 1, 1, 0):
        replica.terms.count_backlog_bytes.return_value = fill_ratio * backlog.MAX_NODE_BACKLOG_BYTES
        monitor.take_sample()
        states.append(monitor.is_disk_bound)
    assert states == [False, True, True, True, False, False]


def test_bulk_puts_wait_for_the_background_budget_until_their_timeout(monkeypatch):
    budget = Mock(acquire_bytes=AsyncMock(), estimate_search_rate=lambda: 0)
    limiter = backlog.BacklogLimiter(Mock(replicas={}), budget)

    async def run_put():
        async with limiter.reserve_bytes(100, Mock()):
            return True

    async def wait_forever(byte_count, deadline):
        await asyncio.Event().wait()

    async def run_puts():
        assert await run_put()
        assert budget.acquire_bytes.call_args.args[0] == 100 * backlog.BUDGET_BYTES_PER_PUT_BYTE
        budget.acquire_bytes = wait_forever
        task = asyncio.create_task(run_put())
        await asyncio.sleep(10 * backlog.POLL_INTERVAL_S)
        assert not task.done()
        monkeypatch.setattr(backlog, "MAX_BACKLOG_WAIT_S", 0.01)
        assert await run_put()
        task.cancel()

    asyncio.run(run_puts())


@pytest.mark.parametrize(
    ("search_rate", "tail_row_count", "is_paced"),
    [(0, 10**7, False), (1, 10**7, True), (1, 10**6, False), (500, 10**5, True), (10**4, 10**4, False)],
)
def test_tail_that_bulk_puts_may_leave_depends_on_the_search_rate(search_rate, tail_row_count, is_paced):
    shards = Mock(replicas={})
    shards.get_index().measure_tail.return_value = tail_row_count, tail_row_count * 1e-8
    limiter = backlog.BacklogLimiter(shards, Mock(estimate_search_rate=lambda: search_rate))
    assert limiter._is_tail_too_long() == is_paced


@pytest.mark.parametrize(
    ("text", "is_paced"),
    [
        ("x" * 250_000, True),
        ("12 " * 1_000, True),
        ("\u0661\u0662 " * 1_000, True),
        ("word " * 1_000, False),
        ("0a1b" * 2_000, False),
        ("\u8a9e" * 3_000, False),
    ],
    ids="abcdef",
)
def test_single_put_is_paced_by_its_cost(monkeypatch, text, is_paced):
    service, _ = run_mocked_put(monkeypatch, PutRequest(0, b"key", [Document("a", text)]))
    assert service._backlog_limiter.reserve_bytes.called == is_paced


@pytest.mark.parametrize(
    ("word", "ids", "level", "needs_split"),
    [
        ("12 ", "ab", 2, True),
        ("ab ", "ab", 2, False),
        ("12 ", "ab", 1, False),
        ("12 ", ["a", "a#chunk=2"], 2, False),
    ],
)
def test_costly_put_of_several_records_is_split(monkeypatch, word, ids, level, needs_split):
    documents = [Document(each, word * 80_000) for each in ids]
    request = PutRequest(0, b"key", documents, origin=WriteOrigin(b"request", b"user", 1))
    assert run_mocked_put(monkeypatch, request, level)[1].needs_split == needs_split


def test_repeated_put_is_not_paced_again(monkeypatch):
    service, _ = run_mocked_put(monkeypatch, PutRequest(0, b"applied", [Document("a", "x" * 250_000)]))
    assert not service._backlog_limiter.reserve_bytes.called


def run_mocked_put(monkeypatch, request, level=2):
    replica = Mock(commit_command=AsyncMock())
    replica.state.store.feature_level = level
    replica.terms.is_falling_behind.return_value = False
    replica.state.store.read_result.return_value = None
    replica.state.store.list_unfinished_ids.return_value = []
    replica.state.is_key_applied = b"applied".__eq__
    shards = Mock(get_replica=lambda _: replica, shard_count=1)
    service = document_service.DocumentService(
        Mock(), shards, Mock(), Mock(), Mock(), BackgroundBudget(), Mock()
    )
    service._create_put_command, service._backlog_limiter = AsyncMock(), MagicMock()
    monkeypatch.setattr(document_service, "prepare_key", AsyncMock())
    return service, asyncio.run(service._put_documents(Mock(), request))


def measure_admission_times(monkeypatch, byte_counts, duration_s, search_rate):
    """Each put holds its reservation for `duration_s` of virtual time."""
    monkeypatch.setattr(backlog, "read_clock", read_time)
    monkeypatch.setattr(backlog, "POLL_INTERVAL_S", 0.1)
    budget = Mock(acquire_bytes=AsyncMock(), estimate_search_rate=lambda: search_rate)
    limiter = backlog.BacklogLimiter(Mock(replicas={}, record=None), budget)

    async def run_put(byte_count):
        start_time = read_time()
        async with limiter.reserve_bytes(byte_count, lambda: None):
            wait_s = read_time() - start_time
            await asyncio.sleep(duration_s)
        return wait_s

    async def run_puts():
        return await asyncio.gather(*map(run_put, byte_counts))

    return run_in_virtual_time(run_puts())


def test_short_put_does_not_queue_behind_long_ones(monkeypatch):
    times = measure_admission_times(monkeypatch, [10**6] * 10 + [20_000], duration_s=1, search_rate=10)
    assert times[-1] < times[3]


@pytest.mark.parametrize(
    ("duration_s", "search_rate", "is_held"), [(1, 10, True), (1, 0, False), (1_000, 10, False)]
)
def test_overdue_puts_pass_together_only_without_searches_or_progress(
    monkeypatch, duration_s, search_rate, is_held
):
    byte_counts = [backlog.MAX_NODE_BACKLOG_BYTES] * 25
    times = measure_admission_times(monkeypatch, byte_counts, duration_s, search_rate)
    assert max(times) >= 24 if is_held else max(times) < backlog.MAX_BACKLOG_WAIT_S + 1


def test_admitted_backlog_of_numbers_needs_no_more_indexing_than_one_of_prose(tmp_path):
    """A term search first indexes the backlog of all the node's shards."""

    def measure_index_bytes(name, words):
        shard, generator = TermShard(tmp_path / name), random.Random(1)
        while shard.terms.count_backlog_bytes() < backlog.MAX_BUSY_BACKLOG_BYTES:
            shard.put_text(" ".join(generator.choices(words, k=250)), document_id=str(shard.rows.row_count))
        return sum(map(len, shard.terms.get_view().get_segments()))

    prose_bytes = measure_index_bytes("prose", create_random_words(30_000, seed=1))
    number_bytes = measure_index_bytes("numbers", list(map(str, range(100_000))))
    assert number_bytes <= 2 * prose_bytes


def test_deletions_wait_for_their_barriers_together_but_not_for_their_turn():
    limiter, applied_keys, admitted_keys = backlog.DeletionLimiter(), set(), []
    replica = Mock(state=SimpleNamespace(is_key_applied=applied_keys.__contains__))

    async def run_deletion(key):
        async with limiter.admit_deletion(replica, key):
            admitted_keys.append(key)
            await asyncio.Event().wait()

    async def run_deletions():
        tasks = [asyncio.create_task(run_deletion(key)) for key in range(64)]
        await asyncio.sleep(1)
        assert len(admitted_keys) == backlog.MAX_UNAPPLIED_DELETIONS
        tasks[0].cancel()
        await asyncio.sleep(1)
        assert len(admitted_keys) == backlog.MAX_UNAPPLIED_DELETIONS + 1
        applied_keys.update(range(64))
        await asyncio.sleep(1)
        assert admitted_keys == list(range(64))

    run_in_virtual_time(run_deletions())
