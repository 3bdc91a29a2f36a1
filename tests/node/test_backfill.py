"""Three replicas divide a backfill by their speed, and embed few rows twice."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from tenbridge.node.builds import backfill
from tenbridge.node.builds.backfill import Backfill

NAMES = ("first", "second", "third")
SHARDS = range(8)
ROW_COUNT = 299
MODEL = SimpleNamespace(sha256="index", dimension=1, version=2)


class Index:
    """A row's vector is its number."""

    def __init__(self):
        self.vectors = np.full((len(SHARDS), ROW_COUNT, 1), np.nan, np.float16)
        self.reserve_rows = Mock()

    def find_missing_rows(self, shard, snapshot, start=0, stop=ROW_COUNT):
        return np.flatnonzero(np.isnan(self.vectors[shard, start:stop])) + start

    def find_first_missing_row(self, shard, snapshot, start):
        return next(iter(self.find_missing_rows(shard, snapshot, start).tolist()), None)

    def count_missing_rows(self, shard, snapshot):
        return len(self.find_missing_rows(shard, snapshot))

    def is_complete(self, shard, snapshot):
        return not self.count_missing_rows(shard, snapshot)

    def read_vectors(self, shard, rows):
        rows = rows[~np.isnan(self.vectors[shard, rows, 0])]
        return rows, self.vectors[shard, rows]

    def write_vectors(self, shard, rows, vectors):
        self.vectors[shard, rows] = vectors


class Node:
    """Time is counted in turns of the event loop, so the outcome does not depend on the machine's load."""

    def __init__(self, name, nodes, turns_per_block):
        self.index, self.embedded_count, self._turns_per_block = Index(), 0, turns_per_block
        self._worker_lock = asyncio.Lock()
        rows = SimpleNamespace(
            row_count=ROW_COUNT, find_live_rows=lambda start, stop: np.arange(start, min(stop, ROW_COUNT))
        )
        replicas = {shard: Mock(shard=shard, members=NAMES, rows=rows) for shard in SHARDS}
        shards = Mock(replicas=replicas, get_replica=replicas.get, get_index=lambda _: self.index)
        shards.get_generation, shards.is_active = lambda _: 0, lambda _: False
        shards.discard_corrupt_vectors = lambda *_: None
        embedder = Mock(require_index=shards.get_index, embed_rows=self.embed_rows, pace_rows=AsyncMock())
        embedder.free_disk_space = AsyncMock()
        identity = SimpleNamespace(name=name)
        network = Mock(identity=identity, register=lambda _, handler: setattr(self, "handler", handler))
        network.get_peer = lambda peer_name: SimpleNamespace(
            call=lambda method, request, timeout_s: nodes[peer_name].handler(identity, request)
        )
        tasks = Mock(spawn=lambda coroutine, _: asyncio.create_task(coroutine))
        self.backfill = Backfill(network, shards, embedder, Mock(is_due=lambda _: False), tasks)

    async def embed_rows(self, replica, sha256, rows, is_cancelled):
        async with self._worker_lock:
            for _ in range(self._turns_per_block):
                await asyncio.sleep(0)
        self.index.write_vectors(replica.shard, rows, rows[:, None])
        self.embedded_count += len(rows)


def measure_embedded_shares(turn_counts):
    nodes = {}
    nodes.update({name: Node(name, nodes, count) for name, count in zip(NAMES, turn_counts, strict=True)})

    async def fill_indexes():
        await asyncio.gather(*(node.backfill._fill_index(MODEL) for node in nodes.values()))

    asyncio.run(fill_indexes())
    for node in nodes.values():
        assert (node.index.vectors[..., 0] == np.arange(ROW_COUNT)).all()
    return [node.embedded_count / (len(SHARDS) * ROW_COUNT) for node in nodes.values()]


@pytest.fixture(autouse=True)
def use_small_blocks(monkeypatch):
    monkeypatch.setattr(backfill, "BLOCK_ROWS", 2)
    monkeypatch.setattr(backfill, "EMPTY_PEER_SKIP_S", 0)


def test_equal_replicas_embed_a_third_each():
    assert measure_embedded_shares([10, 10, 10]) == pytest.approx([1 / 3] * 3, abs=0.02)


@pytest.mark.parametrize("turn_counts", [(100, 10, 10), (10, 10, 100)])
def test_peers_embed_most_blocks_of_a_slow_replica(turn_counts):
    shares = measure_embedded_shares(turn_counts)
    assert shares[turn_counts.index(100)] < 0.15
    assert sum(shares) < 1.02
