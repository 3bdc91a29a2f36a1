"""Versions that only a site holds which returns after a restored majority has begun to work."""

import asyncio

import pytest

from tests.coordinator.test_coordinator import in_consortium
from tests.coordinator.test_restores import (
    back_up_during_round,
    list_versions,
    restore_majority,
    take_over_without_last_site,
)
from tests.known_issues.support import KnownIssueError, detect_known_issue


@pytest.mark.xfail(reason="only a takeover recovers manifests", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_late_site_restores_its_versions_after_a_newer_one_was_published(world):
    await asyncio.sleep(10)
    backup = await back_up_during_round(world)
    await back_up_during_round(world)
    restore_majority(world, backup)
    takeover = asyncio.create_task(take_over_without_last_site(world, 1))
    await asyncio.sleep(13)
    assert await (await world.get_leader()).roll_back(1) == 4
    await takeover
    versions = await list_versions(world)
    await world.restart_coordinator()
    assert await list_versions(world) == [1, 2, 3, 4]
    with detect_known_issue():
        assert versions == [1, 2, 3, 4]
