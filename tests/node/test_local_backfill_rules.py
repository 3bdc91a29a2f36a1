"""When a node embeds a version itself, when it copies the rest, and who then builds the segment."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.node.builds import local_backfill
from tenbridge.node.builds.local_backfill import JOB_ROWS, LocalBackfill
from tenbridge.node.builds.segment_sharing import SegmentSharing

SHA256, NAMES = "index", ("first", "second", "third")


def create_backfill(
    missing_counts=(JOB_ROWS,), search_rate=100, is_fast=True, is_active=False, has_rate_limit=False
):
    index = Mock(count_missing_rows=Mock(side_effect=missing_counts))
    return LocalBackfill(
        Mock(serving_replicas=[Mock()], get_index=lambda _: index, is_active=lambda _: is_active),
        Mock(encoders={SHA256: Mock(is_fast=is_fast)}),
        Mock(require_index=lambda _: index, has_rate_limit=has_rate_limit),
        Mock(is_stalled=False),
        Mock(yield_to_builder=AsyncMock(return_value=True)),
        Mock(estimate_search_rate=lambda: search_rate),
        Mock(),
    )


@pytest.mark.parametrize(
    "change",
    [
        {"search_rate": 0},
        {"is_fast": False},
        {"is_active": True},
        {"has_rate_limit": True},
        {"missing_counts": [JOB_ROWS - 1]},
    ],
)
def test_only_a_large_unlimited_build_of_a_fast_encoder_under_searches_is_local(change):
    assert create_backfill().is_due(SHA256)
    assert not create_backfill(**change).is_due(SHA256)


@pytest.mark.parametrize(("missing_count", "reason"), [(60, "peer has finished"), (40, "worker has stalled")])
def test_node_copies_once_it_lags_by_half_or_its_worker_stalls(monkeypatch, missing_count, reason):
    backfill = create_backfill([100, missing_count])

    async def stall_worker(_):
        backfill._worker.is_stalled = True

    monkeypatch.setattr(local_backfill, "asyncio", SimpleNamespace(sleep=stall_worker))
    with pytest.raises(UnavailableError, match=reason):
        asyncio.run(backfill._monitor_progress(SHA256))


@pytest.mark.parametrize(("waiting_share", "is_local"), [(0.1, True), (0.75, False)])
def test_node_copies_from_its_peers_on_saturated_cores(monkeypatch, waiting_share, is_local):
    monkeypatch.setattr(local_backfill, "CHECK_INTERVAL_S", 0)
    monkeypatch.setattr(local_backfill, "read_clock", Mock(side_effect=[0, 1]))
    monkeypatch.setattr(local_backfill, "read_waiting_seconds", Mock(side_effect=[0, waiting_share]))
    backfill = create_backfill()
    backfill._embedder.fetch_weights = AsyncMock(side_effect=UnavailableError("the test ends here"))
    asyncio.run(backfill.fill_index(SHA256))
    assert backfill._embedder.fetch_weights.called == is_local
    assert not backfill.is_due(SHA256)


def test_first_node_to_finish_builds_the_segment_although_it_is_not_the_last(tmp_path):
    nodes, peers = {}, [SimpleNamespace(name=name, site="site") for name in NAMES]
    for peer in peers:
        network = Mock(identity=peer)
        network.get_site().peers = peers
        network.get_site().placement.get_hosted_shards.return_value = [0]
        shards = Mock(replicas={0: Mock()}, serving_replicas=[Mock(shard=0)], indexes={SHA256: None})
        shards.get_index, shards.get_generation = lambda _: None, lambda _: 0
        node = nodes[peer.name] = SegmentSharing(network, shards, tmp_path, AsyncMock())
        peer.call = lambda method, request, _, node=node: node._list_segments(Mock(), request)

    def waits_for(name, peer):
        reply = asyncio.run(peer.call(None, nodes[name].create_request(SHA256), 1))
        return nodes[name].is_preferred_builder(peer, SHA256, reply.is_slow)

    assert not asyncio.run(nodes["third"].yield_to_builder(SHA256))
    assert waits_for("first", peers[2])
    with nodes["first"].announce_build(SHA256):
        assert asyncio.run(nodes["third"].yield_to_builder(SHA256))
        with nodes["third"].announce_build(SHA256):
            assert (waits_for("first", peers[2]), waits_for("third", peers[0])) == (False, True)
    assert waits_for("first", peers[2])
