"""A build in one worker process gets lists from another node's worker."""

import asyncio
import sys
from unittest.mock import Mock

import msgspec
import pytest

from tenbridge.config import Settings
from tenbridge.encoder.loading import create_initial_model
from tenbridge.node.builds import assignments
from tenbridge.node.builds.assignments import AssignmentSharing
from tenbridge.node.worker.client import JobCallbacks
from tenbridge.node.worker.jobs import BuildJob
from tenbridge.protocol.segments import AssignmentRequest
from tests.index.support import IndexedShards, create_vectors
from tests.node.test_cancelled_jobs import start_worker

DIMENSION, SHA256 = 128, "index"
WORKER_WITH_SMALL_PARTS = (
    "from tenbridge.index import assignment; assignment._SCORES_PER_PART = 500; "
    "from tenbridge.node.worker.main import main; main()"
)


@pytest.fixture
def node(tmp_path, monkeypatch):
    monkeypatch.setattr(assignments, "MIN_SHARED_ROWS", 1)
    node = IndexedShards(tmp_path / SHA256, DIMENSION)
    node.add_vectors(create_vectors(3_000, DIMENSION, 1))
    return node


def create_sharing(node, worker, peers=()):
    """Return the service and its handler."""
    replicas = {shard: Mock(rows=rows) for shard, rows in node.get_snapshots().items()}
    shards = Mock(replicas=replicas, get_index={SHA256: node.index}.get, get_generation=lambda _: 0)
    site = Mock(peers=peers, placement=Mock(get_hosted_shards=lambda _: node.shards))
    network = Mock(get_site=lambda _: site)
    sharing = AssignmentSharing(network, shards, node.directory.parent, worker)
    return sharing, network.register.call_args.args[1]


def test_peer_assigns_rows_for_a_build(node, tmp_path, monkeypatch):
    create_process = asyncio.create_subprocess_exec
    monkeypatch.setattr(
        asyncio,
        "create_subprocess_exec",
        lambda *_, **options: create_process(
            sys.executable, "-c", WORKER_WITH_SMALL_PARTS, "worker", **options
        ),
    )
    (model_path := tmp_path / "model").write_bytes(create_initial_model(Settings()))
    job, shares = node.index.plan_job(node.get_snapshots()), []

    async def run_build():
        async with start_worker() as worker, start_worker() as peer_worker:
            _, run_task = create_sharing(node, peer_worker)
            calls = []

            def call_peer(method, request, timeout_s):
                calls.append(asyncio.ensure_future(run_task(Mock(), request)))
                return calls[-1]

            sharing, _ = create_sharing(node, worker, [Mock(call=call_peer)])
            with sharing.borrow_workers(SHA256, job) as helpers:
                build = BuildJob(str(model_path), msgspec.msgpack.encode(job), [], len(helpers))
                await worker.run(build, dict, JobCallbacks(helpers, shares.append))
            return await asyncio.gather(*calls)

    replies = asyncio.run(run_build())
    assert replies and all(replies)
    assert len(shares) > 10 and 0.5 < max(shares) < 1
    node.index.install_job(job)
    assert node.measure_recall(create_vectors(50, DIMENSION, 2)) >= 0.95


@pytest.mark.parametrize(
    ("sha256", "generation", "stop"), [("other", 0, 1_000), (SHA256, 1, 1_000), (SHA256, 0, 1_001)]
)
def test_node_without_the_same_rows_does_not_help(node, sha256, generation, stop):
    _, run_task = create_sharing(node, worker=None)
    assert asyncio.run(run_task(Mock(), AssignmentRequest(sha256, {0: generation}, {0: stop}, b""))) == b""


def test_node_with_its_own_large_build_does_not_help(node):
    sharing, run_task = create_sharing(node, worker=None)
    with sharing.borrow_workers(SHA256, node.index.plan_job(node.get_snapshots())):
        assert asyncio.run(run_task(Mock(), AssignmentRequest(SHA256, {0: 0}, {0: 1_000}, b""))) == b""
