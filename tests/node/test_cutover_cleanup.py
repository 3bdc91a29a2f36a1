"""On a busy machine, a cutover's cleanup waits, but the record takes effect at once."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from tenbridge.config import Settings, SiteEntry
from tenbridge.machine_load import machine_load
from tenbridge.node import shards, slots
from tenbridge.protocol.versions import Signed
from tenbridge.service import TaskSet
from tests.search.support import create_record
from tests.support.async_waiting import wait_until

BUILDING = replace(create_record(1), building=create_record(2).active)


@pytest.mark.parametrize(
    ("is_busy", "version", "delay_s", "is_postponed"),
    [(True, 2, 3600, True), (True, 2, 0.01, False), (False, 2, 3600, False), (True, 3, 3600, False)],
    ids=["busy", "delay elapsed", "idle", "version not built"],
)
def test_retired_slot_is_freed_after_the_delay(
    monkeypatch, tmp_path, is_busy, version, delay_s, is_postponed
):
    monkeypatch.setattr(machine_load, "is_busy", lambda: is_busy)
    monkeypatch.setattr(shards, "CLEANUP_DELAY_S", delay_s)
    monkeypatch.setattr(slots, "load_encoder", MagicMock())

    async def run():
        site, tasks = SiteEntry(name="site-00", ca_certificate="", shard_count=1, nodes=()), TaskSet()
        local = shards.LocalShards(MagicMock(), site, tmp_path, 1.0)
        local.learn_record(Signed(b"building", b""), BUILDING)
        version_slots = slots.VersionSlots(local, AsyncMock(), MagicMock(), tmp_path, Settings())
        await version_slots.start(tasks)
        await wait_until(lambda: len(version_slots.encoders) == 2)
        local.learn_record(Signed(b"activation", b""), create_record(version))
        assert local.record.active.version == version
        expected_digests = {f"digest-{version}"}
        if is_postponed:
            await asyncio.sleep(0.2)
            expected_digests = {"digest-1", "digest-2"}
        await wait_until(lambda: local.indexes.keys() == version_slots.encoders.keys() == expected_digests)
        await tasks.close()

    asyncio.run(run())
