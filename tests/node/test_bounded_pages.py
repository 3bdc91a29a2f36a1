"""Listings and case deletions do bounded work per event-loop turn and per log entry."""

import asyncio
from itertools import count
from unittest.mock import AsyncMock, Mock

import numpy as np

from tenbridge.limits import MAX_RECORD_CHUNKS
from tenbridge.node.documents import case_deletion, listing
from tenbridge.protocol.api import DocumentLine
from tenbridge.protocol.documents import DeleteCasesRequest
from tenbridge.protocol.listing import ShardListRequest
from tests.storage.support import apply_command
from tests.storage.test_records import create_put
from tests.storage.test_shard_state import create_state, put_documents


class Leader:
    def __init__(self, state):
        self.state, self.shard, self.log, self.require_writable = state, 0, AsyncMock(), Mock()
        self.removed_counts = []

    rows = shared_rows = property(lambda self: self.state.store.rows)

    def open_reader(self):
        return self.state.store.open_reader()

    async def commit_command(self, command):
        live_count = self.rows.live_count
        result = apply_command(self.state, command)
        self.removed_counts.append(live_count - self.rows.live_count)
        return result


def test_case_deletion_bounds_the_chunks_of_concurrently_overwritten_records(tmp_path, monkeypatch):
    leader = Leader(create_state(tmp_path))

    def put_records(chunk_count):
        for each in "abc":
            line = DocumentLine(id=each, chunks=["text"] * chunk_count, metadata={"case_id": "case"})
            apply_command(leader.state, create_put(f"{each}{chunk_count}".encode(), [line]))

    async def find_candidates(replica, request):
        put_records(MAX_RECORD_CHUNKS)
        return np.arange(3)

    put_records(1)
    monkeypatch.setattr(case_deletion, "_find_candidates", find_candidates)
    request = DeleteCasesRequest(0, b"key", ["case"], [])
    assert asyncio.run(case_deletion._delete_candidates(leader, request)) == 3
    assert leader.removed_counts == [MAX_RECORD_CHUNKS] * 3


def test_listing_yields_between_slow_reads(tmp_path, monkeypatch):
    leader = Leader(create_state(tmp_path))
    put_documents(leader.state, b"key", [(f"INV#{index}", "text") for index in range(2, 102)])
    monkeypatch.setattr(listing, "read_clock", count().__next__)

    async def count_turns():
        task = asyncio.create_task(listing.list_records(Mock(get_replica=lambda _: leader), request))
        for turn_count in count():
            if task.done():
                return turn_count, len(task.result().documents)
            await asyncio.sleep(0)

    request = ShardListRequest(shard=0, start_row=0, limit=1_000)
    turn_count, document_count = asyncio.run(count_turns())
    assert turn_count >= document_count == 100


def test_listing_skips_blocks_of_dead_rows():
    row_count, live_rows = 10**7, [3, 5_000_001, 10**7 - 1]
    liveness = np.zeros(row_count // 8, np.uint8)
    for row in live_rows:
        liveness[row >> 3] |= 1 << (row & 7)
    starts = list(listing._list_turn_starts(Mock(row_count=row_count, liveness=liveness), 3))
    assert len(starts) < 600
    assert all(any(start <= row < start + listing.ROWS_PER_TURN for start in starts) for row in live_rows)
