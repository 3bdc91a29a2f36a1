"""Sites that have lost their state do not vote until a leader has repaired them. Time is virtual."""

import asyncio
from unittest.mock import patch

import pytest

from tenbridge.errors import ConflictError, UnavailableError
from tenbridge.protocol.versions import AbandonedVersions, WitnessRepair
from tenbridge.rollout.witness import WitnessState
from tests.coordinator.test_coordinator import in_consortium
from tests.coordinator.test_recovery import activate_round, restore_sites, wait_for_recovery
from tests.coordinator.test_restores import list_recovered_versions, list_versions
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time, start_consortium

UNIX_TIME = 1_800_000_000


@pytest.mark.parametrize("is_emptied", [False, True])
def test_lost_site_and_a_late_one_are_no_majority(is_emptied):
    async def run_scenario():
        async with start_consortium(min_coverage=0.6, rollout_timeout_s=1) as world:
            await asyncio.sleep(10)
            lost_site, late_site, informed_site = world.sites.values()
            backup, late_site.is_reachable = lost_site.create_backup(), False
            await activate_round(world)
            await world.stop_coordinator("coordinator-0")
            world.registry, late_site.is_reachable, informed_site.is_reachable = {}, True, False
            if is_emptied:
                lost_site.empty_disks()
            else:
                lost_site.restore_backup(backup)
            await world.restart_coordinator()
            await asyncio.sleep(30)
            with pytest.raises(UnavailableError, match=r"site-0 lost state .* waits for site-2$"):
                await world.processes["coordinator-0"].service.get_leader()
            informed_site.is_reachable = True
            await asyncio.sleep(20)
            assert await list_versions(world) == [1, 2]
            assert (lost_site.active_version, lost_site.has_lost_state) == (2, False)

    run_in_virtual_time(run_scenario())


@in_consortium()
async def test_running_leader_commits_nothing_with_a_lost_site_and_names_the_absent_one(world):
    await asyncio.sleep(10)
    world.sites["site-2"].is_reachable = False
    world.sites["site-0"].empty_disks()
    await asyncio.sleep(20)
    leader = await world.get_leader()
    with pytest.raises(UnavailableError, match="site-0 lost state"):
        await leader.roll_back(1)
    [blocker] = (await leader.get_status()).blockers
    assert blocker == "site-0 has lost state, and does not vote until it is repaired; that may need site-2"


@in_consortium()
async def test_only_coordinator_repairs_every_site_without_a_new_version(world):
    await asyncio.sleep(10)
    backup = world.sites["site-0"].create_backup()
    await activate_round(world)
    for site in world.sites.values():
        site.restore_backup(backup)
    await asyncio.sleep(10)
    assert {(site.active_version, site.has_lost_state) for site in world.sites.values()} == {(2, False)}
    assert (await world.run_round()).model_version == 3


@in_consortium(coordinator_count=3)
async def test_leader_with_standbys_starts_a_full_recovery_after_the_loss_of_a_majority(world):
    await activate_round(world)
    for name in ("site-0", "site-1"):
        world.sites[name].empty_disks()
    assert await list_recovered_versions(world) == [1, 2]


@in_consortium()
async def test_full_recovery_proceeds_once_the_absent_site_is_removed(world):
    await activate_round(world)
    await restore_sites(world, [site.create_backup() for site in world.sites.values()])
    world.sites["site-2"].is_reachable = False
    world.configured_sites.remove("site-2")
    await world.restart_coordinator()
    assert (await world.run_round()).state == "committed"
    await asyncio.sleep(20)
    assert world.sites["site-0"].record.members == ("site-0", "site-1")


@in_consortium()
async def test_interrupted_jump_is_abandoned_without_enumerating_its_numbers(world):
    await asyncio.sleep(10)
    await restore_sites(world, [site.create_backup() for site in world.sites.values()])
    with patch("tests.simulation.rollout_consortium.read_time", lambda: read_time() + UNIX_TIME):
        await world.restart_coordinator()
        version = (await wait_for_recovery(world)).model.version
    assert UNIX_TIME * 1_000 < version < 2**53
    # A deposed leader's full recovery can still reserve its number.
    witnesses = (await world.get_leader())._witnesses
    witnesses.observe_number("version", 2 * version)
    await witnesses.reserve_next_number("version")
    await world.restart_coordinator()
    assert (await world.run_round()).model_version == 2 * version + 2


@in_consortium()
async def test_takeover_by_sites_that_find_their_loss_only_later_is_repeated(world):
    """Until a gateway reports their former ids, empty sites look like a new consortium."""
    await activate_round(world)
    await world.stop_coordinator("coordinator-0")
    world.registry, world.sites["site-2"].is_reachable = {}, False
    with patch.object(world.checker, "violations", []):
        for name in ("site-0", "site-1"):
            world.sites[name].empty_disks()
        await world.restart_coordinator()
        await world.wait_for_active_version(1)
        world.sites["site-0"].witness.is_recovering = True
    await asyncio.sleep(20)
    assert world.find_leading_process() is None
    world.sites["site-2"].is_reachable = True
    await world.wait_for_active_version(2)


@in_consortium()
async def test_record_of_a_version_that_no_site_holds_starts_a_full_recovery(world):
    await activate_round(world)
    surviving_record = world.sites["site-0"].signed_record
    await world.stop_coordinator("coordinator-0")
    world.registry = {}
    with patch.object(world.checker, "violations", []):
        for site in world.sites.values():
            site.empty_disks()
        await world.restart_coordinator()
        await asyncio.sleep(10)
        world.sites["site-0"].adopt_record(surviving_record, read_time())
        assert await list_recovered_versions(world) == [1]


@pytest.mark.xfail(reason="such sites equal a new consortium", raises=AssertionError, strict=True)
@in_consortium()
async def test_emptied_majority_whose_gateways_are_empty_too_reuses_no_number(world):
    await activate_round(world)
    await world.stop_coordinator("coordinator-0")
    world.registry, world.sites["site-2"].is_reachable = {}, False
    with patch.object(world.checker, "violations", []):
        for name in ("site-0", "site-1"):
            world.sites[name].empty_disks()
        await world.restart_coordinator()
        assert await (await world.get_leader()).roll_back(1) != 2


def test_repair_of_an_earlier_generation_is_refused():
    witness = WitnessState(is_recovering=True)
    with pytest.raises(ConflictError, match="generation=1, not for 2"):
        witness.finish_repair(WitnessRepair(1, AbandonedVersions(), 0), 2)
    assert witness.is_recovering
