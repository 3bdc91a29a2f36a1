"""Jobs whose files are removed while they wait or run in the worker process."""

import asyncio
import contextlib
import json
import weakref
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.index.jobs import IndexJob, ShardRange
from tenbridge.index.version_index import VersionIndex
from tenbridge.node.builds.segments import IndexMaintenance
from tenbridge.node.worker.client import WorkerClient
from tenbridge.service import TaskSet
from tenbridge.training.jobs import TrainJob, TrainResult
from tests.index.support import IndexedShards, create_vectors

NO_ASSIGNMENTS = Mock(borrow_workers=lambda *_: contextlib.nullcontext([]))


@contextlib.asynccontextmanager
async def start_worker():
    tasks = TaskSet()
    try:
        yield WorkerClient("node", tasks)
    finally:
        await tasks.close()


def read_log_levels(capfd):
    return [json.loads(line)["level"] for line in capfd.readouterr().err.splitlines()]


@pytest.mark.parametrize("is_retired", [True, False])
def test_build_without_its_files_fails_only_if_its_index_is_still_open(tmp_path, capfd, is_retired):
    job = IndexJob(str(tmp_path / "index"), 8, 0.95, 0, (ShardRange(0, 0, 1, b"\x01"),), "build.tmp")
    index = Mock(plan_job=Mock(return_value=job))
    indexes = {"sha256": index}
    shards = Mock(replicas={}, get_index=indexes.get)
    sharing = Mock(announce_build=lambda sha256: contextlib.nullcontext())
    sampler = Mock(collect_calibration_samples=AsyncMock(return_value=([], [])))

    async def fetch_model(sha256, max_age_s):
        if is_retired:
            indexes.clear()
        return tmp_path / "model"

    async def run_build():
        async with start_worker() as worker:
            maintenance = IndexMaintenance(
                shards, Mock(fetch=fetch_model), sampler, worker, sharing, NO_ASSIGNMENTS, Mock()
            )
            await maintenance.purge_segments("sha256", lambda: False)

    with contextlib.nullcontext() if is_retired else pytest.raises(UnavailableError, match="FileNotFound"):
        asyncio.run(run_build())
    index.install_job.assert_not_called()
    assert read_log_levels(capfd) == ["info"]


def test_waiting_build_neither_keeps_its_retired_index_nor_reaches_its_successor(tmp_path):
    node = IndexedShards(tmp_path, 8)
    node.add_vectors(create_vectors(600, 8, 1))
    replicas = {shard: Mock(rows=rows) for shard, rows in node.get_snapshots().items()}
    indexes = {"sha256": node.index}
    reference = weakref.ref(node.index)
    del node
    successor, is_released = Mock(VersionIndex), []

    async def run_job(*_):
        indexes.pop("sha256").close()
        is_released.append(reference() is None)
        indexes["sha256"] = successor
        return {shard: [] for shard in replicas}

    shards, tasks = Mock(replicas=replicas, indexes=indexes, get_index=indexes.get), Mock()
    sharing = Mock(announce_build=contextlib.nullcontext, copy_segment=AsyncMock(return_value=False))
    sharing.list_new_shards = lambda index: []
    sampler = Mock(collect_calibration_samples=AsyncMock(return_value=([], [])))
    IndexMaintenance(
        shards, AsyncMock(), sampler, Mock(run_promotable=run_job), sharing, NO_ASSIGNMENTS, tasks
    )
    start_due_jobs = tasks.run_periodically.call_args_list[0].args[0]
    asyncio.run(start_due_jobs())
    asyncio.run(tasks.spawn.call_args.args[0])
    assert is_released == [True]
    successor.install_job.assert_not_called()


@pytest.mark.parametrize(("is_removed", "expected_level"), [(True, "info"), (False, "error")])
def test_training_logs_an_error_unless_its_round_was_removed(tmp_path, capfd, is_removed, expected_level):
    directory = tmp_path / "round-1"
    if not is_removed:
        directory.mkdir()
        (directory / "sample.jsonl").write_text("invalid")

    async def run_training():
        async with start_worker() as worker:
            await worker.run(TrainJob(str(directory), str(tmp_path / "model"), 1, (), seed=0), TrainResult)

    with pytest.raises(UnavailableError):
        asyncio.run(run_training())
    assert read_log_levels(capfd) == [expected_level]
