"""A node searches its complete shards while another one waits for its vectors."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from tenbridge.index.jobs import IndexJob, run_index_job
from tenbridge.node.builds.segments import IndexMaintenance
from tests.index.support import IndexedShards, create_vectors
from tests.node.test_cancelled_jobs import NO_ASSIGNMENTS


async def run_job(job, result_type, is_urgent, callbacks):
    assert is_urgent()
    return run_index_job(msgspec.msgpack.decode(job.index_job, type=IndexJob), np.zeros((0, 8), np.float32))


@pytest.mark.parametrize("shard_with_delete", [0, 3])
def test_purge_keeps_a_segment_for_the_complete_shards(tmp_path, shard_with_delete):
    node = IndexedShards(tmp_path, 8)
    node.add_vectors(create_vectors(3_000, 8, 1))
    node.run_jobs()
    node.is_live[shard_with_delete][0] = False
    node.index.erase_vectors(3, np.array([7]))
    replicas = {shard: Mock(rows=rows) for shard, rows in node.get_snapshots().items()}
    shards = Mock(replicas=replicas, get_index=lambda _: node.index)
    sampler = Mock(collect_calibration_samples=AsyncMock(return_value=([], [])))
    sharing = Mock(announce_build=nullcontext)
    maintenance = IndexMaintenance(
        shards, AsyncMock(), sampler, Mock(run_promotable=run_job), sharing, NO_ASSIGNMENTS, Mock()
    )

    asyncio.run(maintenance.purge_segments("sha256", lambda: True))

    assert not node.index.holds_dead_rows(node.get_snapshots())
    assert (tmp_path / "level-0.segment").exists()
    queries = create_vectors(50, 8, 2)
    assert node.measure_recall(queries, shards=(0, 5)) >= 0.95
    node.index.write_vectors(3, np.array([7]), node.vectors[3][7:8])
    assert node.measure_recall(queries) >= 0.95
