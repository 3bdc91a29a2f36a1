import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import numpy as np

from benchmarks.index.sites import create_snapshot
from tenbridge.background_budget import MIN_BYTES_PER_S
from tenbridge.index.jobs import IndexJob, ShardRange
from tenbridge.node.builds.samples import PAGE_SIZE, SiteSampler, create_sample_pacer
from tenbridge.protocol.documents import StoredPair
from tenbridge.protocol.policy import SharingRules, SitePolicy
from tenbridge.protocol.site import PairsRequest
from tests.node.test_background_budget import SimulatedNode


def test_pairs_of_private_documents_do_not_lengthen_an_event_loop_turn():
    pairs = [(row.to_bytes(2), StoredPair(str(row), str(row))) for row in range(1000)]
    shards = MagicMock()
    replica = shards.get_replica.return_value = MagicMock(log=AsyncMock())
    replica.open_reader().read_documents = lambda rows: [SimpleNamespace(text="shared") for _ in rows]
    store = replica.state.store
    store.scan_pairs = lambda start_key: (item for item in pairs if item[0] >= start_key)
    store.find_row.side_effect, store.list_unfinished_ids.return_value = int, []
    replica.shared_rows.is_live = lambda row: row == 999
    shards.policy, replica.state.control.sharing = SitePolicy(), SharingRules()
    sampler = SiteSampler(MagicMock(), shards, AsyncMock(), AsyncMock())
    sampled_pairs, next_key = [], b""
    while next_key is not None:
        store.find_row.reset_mock()
        reply = asyncio.run(sampler._read_pair_page(None, PairsRequest(0, next_key, b"\xff", 10)))
        assert store.find_row.call_count <= PAGE_SIZE
        sampled_pairs += reply.pairs
        next_key = reply.next_key
    assert sampled_pairs == [("999", "shared")]


def test_calibration_samples_the_live_rows_of_the_job_including_private_ones():
    is_live = np.arange(1_000) % 2 == 0
    replica = MagicMock(
        rows=create_snapshot(0, is_live), shared_rows=create_snapshot(0, np.zeros(1_000, bool))
    )
    replica.open_reader().read_documents = lambda rows: [SimpleNamespace(text=str(row)) for row in rows]
    replica.state.store.scan_pairs = lambda start_key: iter(())
    sampler = SiteSampler(MagicMock(), MagicMock(replicas={0: replica}), AsyncMock(), AsyncMock())
    ranges = ShardRange(0, 800, 900, b""), ShardRange(1, 0, 0, b"")
    queries, texts = asyncio.run(sampler.collect_calibration_samples(IndexJob("", 8, 0.95, 1, ranges, "")))
    assert sorted(map(int, queries)) == list(range(0, 1_000, 2))
    assert sorted(map(int, texts)) == list(range(800, 900, 2))


def test_copies_of_a_move_do_not_delay_a_sample(monkeypatch):
    """The clock is simulated."""
    node, page = SimulatedNode(monkeypatch), ["x" * 1_000] * PAGE_SIZE
    node.start_searches(0.9)
    network = MagicMock()
    network.get_site().entry.shard_count, network.get_site().call_any = 1, AsyncMock(return_value=page)
    sampler = SiteSampler(network, MagicMock(), AsyncMock(), create_sample_pacer(node.budget, 1_800))

    async def measure_sample():
        await node.budget.acquire_bytes(round(60 * MIN_BYTES_PER_S), math.inf)
        start_time = node.now
        assert len(await sampler.collect_texts(2_048)) == 2_048
        return node.now - start_time

    assert 0 < asyncio.run(measure_sample()) <= 2_048_000 / MIN_BYTES_PER_S
