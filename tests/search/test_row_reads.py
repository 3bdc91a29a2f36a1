"""Small reads by row share jobs while the threads are busy, and each caller gets only its own records."""

import asyncio
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tenbridge.clock import read_clock
from tenbridge.errors import OverloadedError, UnavailableError
from tenbridge.executor import ScanExecutor
from tenbridge.node.search import row_reads
from tenbridge.node.search.documents import MAX_REPLY_DOCUMENT_BYTES
from tenbridge.node.search.row_reads import MAX_SHARED_REQUEST_ROWS, RowReader
from tests.search.support import FakeCall

ROW_COUNT = 1_000
DEAD_ROW, LARGE_ROW, DAMAGED_ROW = 997, 998, 999


def create_record(shard, row):
    if row == DAMAGED_ROW:
        raise UnavailableError("the database is damaged")
    if row == LARGE_ROW:
        return bytes(MAX_REPLY_DOCUMENT_BYTES)
    return None if row == DEAD_ROW else b"%d/%d" % (shard, row)


class Node:
    """Its one thread reads nothing until `is_released` is set."""

    def __init__(self):
        self.is_released, self.read_count = threading.Event(), 0
        replicas = {shard: Mock(rows=SimpleNamespace(row_count=ROW_COUNT)) for shard in range(2)}
        for shard, replica in replicas.items():
            replica.state.store.read_live_records = lambda rows, shard=shard: self.read_records(shard, rows)
        self.reader = RowReader(Mock(replicas=replicas, get_replica=replicas.get), ScanExecutor(1), "site")
        self.start_read([(0, 0)])

    def read_records(self, shard, rows):
        assert self.is_released.wait(60)
        self.read_count += 1
        return [create_record(shard, row) for row in rows]

    def start_read(self, shard_rows):
        call = FakeCall(None, read_clock() + 600, asyncio.Future())
        self.reader.start_read(call, shard_rows)
        return call

    async def collect_results(self, calls):
        self.is_released.set()
        return await asyncio.gather(*(call.future for call in calls), return_exceptions=True)


def run_reads(requests):
    async def read_rows():
        node = Node()
        return await node.collect_results(list(map(node.start_read, requests))), node.read_count - 1

    return asyncio.run(read_rows())


def test_waiting_requests_share_one_read_per_shard():
    requests = [[(1, row), (0, row), (1, DEAD_ROW)] for row in range(20)]
    assert run_reads(requests) == ([[create_record(*each) for each in rows] for rows in requests], 2)


def test_many_and_large_requests_get_their_own_records():
    counts = [MAX_SHARED_REQUEST_ROWS, 900, 0, *range(40)]
    requests = [[(row % 2, row) for row in range(index, index + count)] for index, count in enumerate(counts)]
    assert run_reads(requests)[0] == [[create_record(*each) for each in rows] for rows in requests]


def test_reply_limit_and_unapplied_row_affect_only_their_requests():
    (limited, refused, other), _ = run_reads([[(0, 1), (0, LARGE_ROW), (0, 2)], [(0, ROW_COUNT)], [(0, 3)]])
    assert (limited, type(refused), other) == ([b"0/1"], UnavailableError, [b"0/3"])


def test_large_request_stops_reading_at_the_reply_limit():
    assert run_reads([[(0, 1), (0, LARGE_ROW), *[(0, 2)] * 500]]) == ([[b"0/1"]], 1)


def test_reads_continue_after_a_failed_job():
    async def read_rows():
        node = Node()
        (failure,) = await node.collect_results([node.start_read([(0, DAMAGED_ROW)])])
        assert isinstance(failure, UnavailableError)
        assert await node.collect_results([node.start_read([(0, 1)])]) == [[b"0/1"]]

    asyncio.run(read_rows())


def test_cancelled_late_and_excess_requests_are_not_read(monkeypatch):
    async def read_rows():
        node = Node()
        node.start_read([(0, 1)]).cancel()
        late_call = node.start_read([(0, 2)])
        with pytest.raises(OverloadedError, match="1 reads are waiting"):
            node.start_read([(0, 3)])
        monkeypatch.setattr(row_reads, "read_clock", lambda: late_call.deadline)
        (failure,) = await node.collect_results([late_call])
        assert (type(failure), node.read_count) == (OverloadedError, 1)

    monkeypatch.setattr(row_reads, "MAX_QUEUED_JOBS_PER_SITE", 1)
    asyncio.run(read_rows())
