"""A node's builds, merges and purges of one shard, which run concurrently."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from tenbridge.node.builds import term_indexing
from tenbridge.protocol.documents import Document
from tenbridge.service import TaskSet
from tenbridge.terms import shard_terms
from tests.terms.support import TermShard


class Replica(TermShard):
    shard, may_reassign_rows = 0, False

    def __init__(self, directory):
        super().__init__(directory)
        self.state = SimpleNamespace()

    async def put_and_wait_for_build(self, prefix):
        self.put_documents([Document(f"{prefix}{index}", f"{prefix} alpha") for index in range(1_100)])
        self.state.on_snapshot()
        await wait_until(lambda: not self.terms.get_view().pending_parts)


async def wait_until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


@pytest.fixture
def replica(tmp_path, monkeypatch):
    monkeypatch.setattr(term_indexing, "BUILD_DELAY_S", 0)
    monkeypatch.setattr(term_indexing, "MERGE_INTERVAL_S", 0.01)
    monkeypatch.setattr(term_indexing, "RATE_WINDOW_S", 0.01)
    monkeypatch.setattr(shard_terms, "MAX_BUILD_MERGE_BYTES", 0)
    return Replica(tmp_path)


async def start_maintenance(replica, directory):
    shards = SimpleNamespace(
        replicas={0: replica},
        serving_replicas=[replica],
        attach_terms=lambda _, terms: setattr(replica, "terms", terms),
    )
    maintenance, tasks = term_indexing.TermMaintenance(shards, directory, pacer=None), TaskSet()
    await maintenance.start(tasks)
    return maintenance, tasks


def test_builds_continue_during_a_merge_and_a_purge_waits_for_it(replica, tmp_path, monkeypatch):
    has_started, may_finish, save_segments = threading.Event(), threading.Event(), shard_terms.save_segments

    def delay_merge(directory, segments, *arguments):
        if len(segments) > 1:
            has_started.set()
            assert may_finish.wait(60)
        return save_segments(directory, segments, *arguments)

    async def run_scenario():
        maintenance, tasks = await start_maintenance(replica, tmp_path / "node")
        await replica.put_and_wait_for_build("first")
        await replica.put_and_wait_for_build("second")
        await wait_until(has_started.is_set)
        await replica.put_and_wait_for_build("third")
        replica.delete_documents(["first0", "third0"])
        purge = asyncio.create_task(maintenance.purge_dead_rows())
        assert not (await asyncio.wait([purge], timeout=0.05))[0]
        may_finish.set()
        await purge
        assert sum(part.stored_count for part in replica.terms.get_view().parts) == 3_298
        await wait_until(lambda: len(list((tmp_path / "node/shard-0").glob("*"))) == 1)
        assert len(replica.find_word("alpha")) == 3_298
        await tasks.close()

    monkeypatch.setattr(shard_terms, "save_segments", delay_merge)
    asyncio.run(run_scenario())


def test_a_merge_waits_for_free_disk_space(replica, tmp_path, monkeypatch):
    usage, requests = SimpleNamespace(free=10_000), []
    monkeypatch.setattr(term_indexing.shutil, "disk_usage", lambda path: requests.append(path) or usage)

    async def run_scenario():
        _, tasks = await start_maintenance(replica, tmp_path / "node")
        await replica.put_and_wait_for_build("first")
        await replica.put_and_wait_for_build("second")
        await wait_until(lambda: len(requests) > 2)
        assert len(replica.terms.get_view().parts) == 2
        usage.free = 10**9
        await wait_until(lambda: len(replica.terms.get_view().parts) == 1)
        await tasks.close()

    asyncio.run(run_scenario())


def test_a_single_put_does_not_stay_pending(replica, tmp_path):
    async def run_scenario():
        _, tasks = await start_maintenance(replica, tmp_path / "node")
        await replica.put_and_wait_for_build("first")
        replica.put_text("beta")
        await wait_until(lambda: not replica.terms.get_view().pending_parts)
        assert replica.find_word("beta") == {"only"}
        await tasks.close()

    asyncio.run(run_scenario())
