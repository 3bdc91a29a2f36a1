"""A follower adopts a peer's segments only if they fit its rows, its erasures and its own segments."""

import asyncio
from itertools import pairwise, product
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from tenbridge.errors import UnavailableError
from tenbridge.index.jobs import run_index_job
from tenbridge.index.segment import get_segment_path
from tenbridge.node.builds import segment_following
from tenbridge.node.builds.segment_following import SegmentFollower, select_extents
from tenbridge.node.builds.segment_sharing import SegmentSharing
from tenbridge.protocol.segments import SegmentExtent
from tests.index.support import IndexedShards, create_vectors

DIMENSION = 8
SHA256 = "index"
NODE_NAMES = ("first", "follower", "builder")


class Node(IndexedShards):
    """Its `peer` answers with the node's own handlers."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory / SHA256, DIMENSION)
        self.directory = directory / SHA256
        self.local_shards = Mock(
            indexes={SHA256: self.index}, get_index=lambda _: self.index, get_generation=lambda _: 0
        )
        handlers = {}
        network = Mock(register=lambda method, handler: handlers.update({method.name: handler}))
        network.identity.name = directory.name
        network.get_site().peers = [SimpleNamespace(name=name) for name in NODE_NAMES]
        self.sharing = SegmentSharing(network, self.local_shards, directory, AsyncMock())
        self.peer = Mock(
            is_connected=True, call=lambda method, request, _: handlers[method.name](Mock(), request)
        )
        self.peer.name = directory.name
        self.add_rows(6_000, 1)
        self.run_jobs()

    def add_rows(self, row_count, seed):
        self.add_vectors(create_vectors(row_count, DIMENSION, seed))
        self.update_replicas()

    def update_replicas(self):
        snapshots = self.get_snapshots().items()
        self.local_shards.replicas = {
            shard: SimpleNamespace(rows=rows, members=()) for shard, rows in snapshots
        }

    def follow_peer(self, *peers):
        """Return the levels of the installed copies."""
        self.sharing.list_equal_peers = lambda: list(peers)
        job = self.index.plan_job(self.get_snapshots())

        async def install_copies():
            follower = SegmentFollower(self.local_shards, self.sharing)
            async with follower.copy_segments(SHA256, job, lambda: False) as copies:
                for copy in copies:
                    self.index.install_job(*copy)
                return [each.level for each, _ in copies]

        levels = asyncio.run(install_copies())
        assert list(self.directory.glob("*.tmp")) == [job.output_path]
        job.output_path.unlink()
        return levels


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    """The follower and the builder, each with one segment and a tail that only the builder will index."""
    monkeypatch.setattr(segment_following, "MAX_LAG_S", 0.01)
    monkeypatch.setattr(segment_following, "POLL_INTERVAL_S", 0.01)
    nodes = Node(tmp_path / "follower"), Node(tmp_path / "builder")
    for node in nodes:
        node.add_rows(1_000, 2)
    return nodes


def create_extents(*bounds):
    return [
        SegmentExtent({0: start}, {0: stop}, {0: stop - start}, False) for start, stop in pairwise(bounds)
    ]


@pytest.mark.parametrize(
    ("peer_bounds", "expected"),
    [
        ((0, 50, 60, 65), (3, [], 0)),
        ((0, 50, 60, 65, 70), (3, create_extents(65, 70), 0)),
        ((0, 60, 65, 70), (0, create_extents(0, 60), 2)),
        ((0, 50, 70, 75), (1, create_extents(50, 70, 75), 0)),
        ((0, 49, 60, 65), (0, create_extents(0, 49, 60, 65), 0)),
    ],
)
def test_selection_keeps_equal_segments_and_those_above_a_merge(peer_bounds, expected):
    assert select_extents(create_extents(0, 50, 60, 65), create_extents(*peer_bounds)) == expected


def test_follower_gets_the_new_segment_and_has_nothing_left_to_build(nodes):
    follower, builder = nodes
    builder.run_jobs()
    assert follower.follow_peer(builder.peer) == [1]
    assert follower.index.plan_job(follower.get_snapshots()) is None
    assert follower.measure_recall(create_vectors(50, DIMENSION, 3)) >= 0.95


def test_follower_waits_for_a_running_build(nodes):
    follower, builder = nodes
    job, call_peer, call_times = builder.index.plan_job(builder.get_snapshots()), builder.peer.call, []

    def call_and_finish_build(*arguments):
        call_times.append(len(call_times))
        if len(call_times) == 10:
            run_index_job(job, np.zeros((0, DIMENSION), np.float32))
            builder.index.install_job(job)
        return call_peer(*arguments)

    builder.peer.call = call_and_finish_build
    with builder.sharing.announce_build(SHA256):
        # The machine becomes slow only during the build.
        builder.sharing.is_machine_slow = lambda: True
        assert follower.follow_peer(builder.peer) == [1]


def test_slow_peer_is_skipped_and_follows_an_earlier_node(nodes):
    earlier, last = nodes
    last.sharing.is_machine_slow = lambda: True
    with last.sharing.announce_build(SHA256):
        assert earlier.follow_peer(last.peer) == []
    earlier.run_jobs()
    assert last.follow_peer(earlier.peer) == [1]


def test_slow_node_follows_the_first_peer_that_is_not_slow(nodes, tmp_path):
    (slow_peer, last), first = nodes, Node(tmp_path / "first")
    first.add_rows(1_000, 2)
    first.run_jobs()
    slow_peer.sharing.is_machine_slow = last.sharing.is_machine_slow = lambda: True
    assert last.follow_peer(slow_peer.peer, first.peer) == [1]


@pytest.mark.parametrize("slow_flags", list(product([False, True], repeat=2)))
def test_exactly_one_of_two_nodes_may_wait_for_the_other(nodes, slow_flags):
    for node, is_slow in zip(nodes, slow_flags, strict=True):
        node.sharing.is_machine_slow = lambda is_slow=is_slow: is_slow
    first_waits = nodes[0].sharing.is_preferred_builder(nodes[1].peer, SHA256, slow_flags[1])
    second_waits = nodes[1].sharing.is_preferred_builder(nodes[0].peer, SHA256, slow_flags[0])
    assert (first_waits, second_waits) == ((False, True) if slow_flags == (False, True) else (True, False))


def test_idle_or_failing_peer_leaves_the_job_to_the_follower(nodes):
    follower, builder = nodes
    assert follower.follow_peer(builder.peer) == []
    assert follower.follow_peer(Mock(call=AsyncMock(side_effect=UnavailableError("down")))) == []


def test_damaged_file_is_not_installed(nodes):
    follower, builder = nodes
    builder.run_jobs()
    with get_segment_path(builder.directory, 1).open("r+b") as file:
        file.write(bytes(4))
    with builder.sharing.announce_build(SHA256):
        assert follower.follow_peer(builder.peer) == []


def test_segment_from_before_an_erasure_is_not_installed(nodes):
    follower, builder = nodes
    builder.run_jobs()
    follower.is_live[0][-1] = False
    follower.update_replicas()
    follower.sharing.erased_row_counts = {0: 1}
    assert follower.follow_peer(builder.peer) == []


@pytest.mark.parametrize("write", ["put", "delete"])
def test_segment_with_a_write_that_the_follower_lacks_is_not_installed(nodes, write):
    follower, builder = nodes
    if write == "put":
        builder.add_rows(30, 4)
    else:
        builder.is_live[0][-1] = False
    builder.run_jobs()
    assert follower.follow_peer(builder.peer) == []
