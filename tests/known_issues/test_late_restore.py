"""Versions that a restored majority lacks, or whose weights it lacks."""

import asyncio

import pytest

from tests.coordinator.test_coordinator import in_consortium
from tests.coordinator.test_recovery import (
    activate_round,
    back_up_site,
    lose_weights,
    restore_sites,
    start_slow_build,
)
from tests.coordinator.test_restores import (
    back_up_during_round,
    fail_rollback,
    list_versions,
    restore_majority,
    take_over_without_last_site,
)
from tests.known_issues.support import KnownIssueError, detect_known_issue
from tests.simulation.rollout_consortium import read_time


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


async def commit_waiting_version(world):
    """Leave version 2 building for 60 s, and version 3 waiting."""
    for site in world.sites.values():
        site.build_duration_s = 60
    for _ in range(2):
        await world.run_round()
        await asyncio.sleep(5)
    assert await world.list_model_states() == ["active", "building", "committed"]


@pytest.mark.xfail(reason="a leader ignores a site's unknown manifests", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_late_site_restores_its_building_and_waiting_versions(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    await commit_waiting_version(world)
    restore_majority(world, backup)
    await take_over_without_last_site(world, 1, has_surviving_gateway=False)
    versions = await list_versions(world)
    await world.restart_coordinator()
    assert await list_versions(world) == [1, 2, 3]
    with detect_known_issue():
        assert versions == [1, 2, 3]


@pytest.mark.xfail(reason="a leader ignores a site's unknown manifests", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_automatic_rollback_selects_the_newest_version_of_a_late_site(world):
    await asyncio.sleep(10)
    late_site, backups = world.sites["site-2"], []
    for _ in range(3):
        backups.append(back_up_site(late_site))
        await activate_round(world)
    surviving_record = late_site.signed_record
    await restore_sites(world, [backups[0], backups[0], backups[2]])
    world.sites["site-0"].adopt_record(surviving_record, read_time())
    await take_over_without_last_site(world, 1, has_surviving_gateway=False)
    await world.wait_for_active_version(5)
    manifest = (await world.get_leader()).history.manifests[5]
    with detect_known_issue():
        assert manifest.rollback_of == 3


@pytest.mark.xfail(reason="the restored sites' list has a higher epoch", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_rollback_that_failed_after_the_backups_stays_failed(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    await fail_rollback(world)
    await asyncio.sleep(10)
    assert world.sites["site-2"].witness.abandoned.versions == (2,)
    restore_majority(world, backup)
    await take_over_without_last_site(world, 1, has_surviving_gateway=False)
    await world.restart_coordinator()
    await asyncio.sleep(15)
    states = await world.list_model_states()
    with detect_known_issue():
        assert states == ["active"]


@pytest.mark.xfail(reason="backups omit the weights of the round's base", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_round_commits_after_a_restore_with_a_waiting_version(world):
    await asyncio.sleep(10)
    await commit_waiting_version(world)
    lose_weights(world, (await world.get_leader()).history.manifests[3].model.sha256)
    await restore_sites(world, [back_up_site(site) for site in world.sites.values()])
    await world.restart_coordinator()
    await asyncio.sleep(30)
    info = await world.run_round()
    await (await world.get_leader()).roll_back(2)
    assert (await world.run_round()).state == "committed"
    with detect_known_issue():
        assert info.state == "committed"


@pytest.mark.xfail(reason="no record names the reserved number", raises=KnownIssueError, strict=True)
@in_consortium()
async def test_cancelled_build_of_a_surviving_record_is_not_abandoned(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    await start_slow_build(world)
    await restore_sites(world, [backup, backup, back_up_site(world.sites["site-2"])])
    await take_over_without_last_site(world, 3)
    await world.restart_coordinator()
    versions = await list_versions(world)
    with detect_known_issue():
        assert versions == [1, 2]
