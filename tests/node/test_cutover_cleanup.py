"""A cutover frees the retired version and loads the active one."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from tenbridge.config import Settings, SiteEntry
from tenbridge.gateway import models
from tenbridge.gateway.search.versions import VersionTracker
from tenbridge.node.state import versions
from tenbridge.node.state.shards import LocalShards
from tenbridge.rollout.signing import Verifier, sign_message
from tenbridge.service import TaskSet
from tests.search.support import KEY, PUBLIC_KEY, create_record
from tests.support.async_waiting import wait_until

BUILDING = replace(create_record(1), building=create_record(2).active)


class Node:
    async def start(self, directory, tasks):
        site = SiteEntry(name="site-00", ca_certificate="", shard_count=1, nodes=())
        self._shards = LocalShards(MagicMock(), site, directory, 1.0)
        self._slots = versions.VersionSlots(self._shards, AsyncMock(), MagicMock(), directory, Settings())
        await self._slots.start(tasks)

    def adopt_record(self, record):
        self._shards.learn_record(sign_message(KEY, record), record)

    def holds_only(self, digests):
        return self._shards.indexes.keys() == self._slots.encoders.keys() == digests


class Gateway:
    async def start(self, directory, tasks):
        self._versions = VersionTracker(Verifier(PUBLIC_KEY))
        models.ModelSlots(directory, MagicMock(peers=[]), self._versions).start(tasks)

    def adopt_record(self, record):
        self._versions.adopt_record(sign_message(KEY, record))

    def holds_only(self, digests):
        return self._versions.encoders.keys() == digests


@pytest.fixture(params=[Node, Gateway])
def run_scenario(request, monkeypatch, tmp_path):
    monkeypatch.setattr(models.ModelStore, "fetch", AsyncMock())
    for module in (versions, models):
        monkeypatch.setattr(module, "load_encoder", MagicMock())

    async def run(scenario):
        process, tasks = request.param(), TaskSet()
        await process.start(tmp_path, tasks)
        await scenario(process)
        await tasks.close()

    return lambda scenario: asyncio.run(run(scenario))


async def wait_for_versions(process, *versions):
    await wait_until(lambda: process.holds_only({f"digest-{version}" for version in versions}))


async def activate_built_version(process):
    process.adopt_record(BUILDING)
    await wait_for_versions(process, 1, 2)
    process.adopt_record(create_record(2))


def test_retired_version_is_freed(run_scenario):
    async def scenario(process):
        await activate_built_version(process)
        await wait_for_versions(process, 2)

    run_scenario(scenario)


def test_version_that_was_never_building_is_loaded_when_it_becomes_active(run_scenario):
    async def scenario(process):
        await activate_built_version(process)
        process.adopt_record(create_record(3))
        await wait_for_versions(process, 3)

    run_scenario(scenario)


def test_late_process_loads_the_active_version_at_once(run_scenario):
    async def scenario(process):
        process.adopt_record(create_record(1))
        await wait_for_versions(process, 1)
        process.adopt_record(replace(BUILDING, sequence=2))
        process.adopt_record(create_record(2))
        await wait_for_versions(process, 2)

    run_scenario(scenario)
