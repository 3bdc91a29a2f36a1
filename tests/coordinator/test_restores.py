"""Versions and rounds after restores from unequal backups, and with failing downloads, in virtual time."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tenbridge.config import NodeEntry
from tenbridge.errors import UnavailableError
from tests.coordinator.test_coordinator import in_consortium, lose_store_replies
from tests.coordinator.test_recovery import (
    activate_round,
    back_up_site,
    interrupt_publication,
    lose_active_version,
    lose_weights,
    restore_from_unequal_backups,
    restore_sites,
    start_slow_build,
    wait_for_recovery,
)
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time, start_consortium
from tests.simulation.rollout_sites import compute_digest


async def list_versions(world):
    return sorted((await world.get_leader()).history.manifests)


async def list_recovered_versions(world):
    """Return the versions other than the one rollback that a full recovery must have published."""
    recovery_version = (await wait_for_recovery(world)).model.version
    return [version for version in await list_versions(world) if version != recovery_version]


async def fail_rollback(world):
    with lose_store_replies(world), pytest.raises(UnavailableError):
        await (await world.get_leader()).roll_back(1)


async def run_rejected_round(world):
    with patch.object(world, "rejection_reason", "nDCG fell"):
        await world.run_round()


async def back_up_during_round(world):
    """Return a backup of site-0 that holds the round's number, but not its version."""
    with patch.object(world, "round_duration_s", 2):
        await (await world.get_leader()).start_round()
        await asyncio.sleep(1)
        backup = back_up_site(world.sites["site-0"])
        await asyncio.sleep(10)
    return backup


async def take_over_without_last_site(world, restart_count, has_surviving_gateway=True):
    """The coordinator reaches only the two other sites, and then site-2 returns."""
    late_site = world.sites["site-2"]
    late_site.is_reachable = False
    if has_surviving_gateway:
        world.sites["site-0"].adopt_record(late_site.signed_record, read_time())
    await asyncio.sleep(10)
    for _ in range(restart_count):
        await world.restart_coordinator()
        await asyncio.sleep(10)
    assert world.find_leading_process() is None
    late_site.is_reachable = True
    await asyncio.sleep(30)


def restore_majority(world, backup):
    """The coordinator keeps running, and loses its registry."""
    world.registry = {}
    for name in ("site-0", "site-1"):
        world.sites[name].restore_backup(backup)


async def simulate_unequal_restore(seed):
    async with start_consortium(seed=seed) as world:
        await asyncio.sleep(10)
        rng, backups = world.random, []
        operations = [activate_round, run_rejected_round, fail_rollback, back_up_during_round]
        for operation in [*rng.choices(operations, k=6), activate_round]:
            backups += [back_up_site(world.sites["site-0"]), await operation(world)]
            await asyncio.sleep(10)
        expected = dict((await world.get_leader()).history.manifests)
        backup = rng.choice([each for each in backups if each])
        restore_majority(world, backup)
        await take_over_without_last_site(world, rng.randrange(4), rng.random() < 0.5)
        actual = (await world.get_leader()).history.manifests
        assert {version: actual[version] for version in await list_recovered_versions(world)} == expected


@pytest.mark.parametrize("seed", range(20))
def test_late_site_restores_every_committed_version(seed):
    run_in_virtual_time(simulate_unequal_restore(seed))


@in_consortium()
async def test_takeover_abandons_no_unknown_version_below_the_record(world):
    """The manifests of earlier releases have no `previous_version` that could undo it."""
    await restore_from_unequal_backups(world)
    with patch("tenbridge.coordinator.takeover.select_referenced_manifests", return_value=[]):
        await take_over_without_last_site(world, 3)
    assert await list_recovered_versions(world) == [1, 2, 3, 4]


@in_consortium()
async def test_remembered_abandoned_number_abandons_no_lower_version(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    for operation in (activate_round, run_rejected_round, fail_rollback):
        await operation(world)
    await asyncio.sleep(5)
    world.sites["site-2"].witness.manifests.pop(4)
    restore_majority(world, backup)
    await take_over_without_last_site(world, 0, has_surviving_gateway=False)
    assert await list_recovered_versions(world) == [1, 2, 3]


async def restore_all_sites_to_lower_epoch(world, backup):
    """The coordinator keeps running. Each registry loss before the restore increments its epoch."""
    for _ in range(5):
        await asyncio.sleep(10)
        world.registry = {}
    await asyncio.sleep(10)
    restore_majority(world, backup)
    world.sites["site-2"].restore_backup(backup)
    await asyncio.sleep(20)


@in_consortium()
async def test_list_from_before_a_restore_abandons_no_later_version(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    await fail_rollback(world)
    await restore_all_sites_to_lower_epoch(world, backup)
    await run_rejected_round(world)
    versions = await list_versions(world)
    assert len(versions) == 3
    world.registry = {}
    await asyncio.sleep(20)
    assert await list_versions(world) == versions


@in_consortium()
async def test_list_from_before_a_restore_commits_no_later_failed_rollback(world):
    await asyncio.sleep(10)
    await restore_all_sites_to_lower_epoch(world, back_up_site(world.sites["site-0"]))
    await fail_rollback(world)
    await asyncio.sleep(10)
    world.registry = {}
    await asyncio.sleep(20)
    assert await list_recovered_versions(world) == [1]


@in_consortium()
async def test_late_site_restores_a_newest_version_that_was_rejected(world):
    await asyncio.sleep(10)
    world.rejection_reason = "nDCG fell"
    backup = await back_up_during_round(world)
    assert await list_versions(world) == [1, 2]
    restore_majority(world, backup)
    await take_over_without_last_site(world, 0)
    await world.restart_coordinator()
    assert await list_recovered_versions(world) == [1, 2]


async def commit_waiting_version(world):
    """Leave version 2 building for 60 s, and version 3 waiting."""
    for site in world.sites.values():
        site.build_duration_s = 60
    for _ in range(2):
        await world.run_round()
        await asyncio.sleep(5)
    assert await world.list_model_states() == ["active", "building", "committed"]


@in_consortium()
async def test_restored_majority_publishes_nothing_before_the_late_site_returns(world):
    await asyncio.sleep(10)
    backup = await back_up_during_round(world)
    await back_up_during_round(world)
    restore_majority(world, backup)
    takeover = asyncio.create_task(take_over_without_last_site(world, 1))
    await asyncio.sleep(13)
    version = await (await world.get_leader()).roll_back(1)
    await takeover
    assert world.sites["site-2"].active_version == version
    assert await list_versions(world) == [1, 2, 3, version - 1, version]


@in_consortium()
async def test_late_site_restores_its_building_and_waiting_versions_as_skipped(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    await commit_waiting_version(world)
    restore_majority(world, backup)
    await take_over_without_last_site(world, 1, has_surviving_gateway=False)
    assert (await wait_for_recovery(world)).rollback_of == 1
    assert await world.list_model_states() == ["retired", "skipped", "skipped", "active"]


@pytest.mark.parametrize("informed_site", ["site-0", "site-2"])
def test_full_recovery_selects_the_newest_version_of_a_late_site(informed_site):
    """At site-2, the surviving gateway's record replaces the only one that names version 3."""

    async def run_scenario():
        async with start_consortium() as world:
            await asyncio.sleep(10)
            late_site, backups = world.sites["site-2"], []
            for _ in range(3):
                backups.append(back_up_site(late_site))
                await activate_round(world)
            surviving_record = late_site.signed_record
            await restore_sites(world, [backups[0], backups[0], backups[2]])
            world.sites[informed_site].adopt_record(surviving_record, read_time())
            await take_over_without_last_site(world, 1, has_surviving_gateway=False)
            assert (await wait_for_recovery(world)).rollback_of == 3

    run_in_virtual_time(run_scenario())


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
    assert await list_recovered_versions(world) == [1]


@in_consortium()
async def test_round_commits_after_a_restore_with_a_waiting_version(world):
    await asyncio.sleep(10)
    await commit_waiting_version(world)
    lose_weights(world, (await world.get_leader()).history.manifests[3].model.sha256)
    await restore_sites(world, [back_up_site(site) for site in world.sites.values()])
    await world.restart_coordinator()
    await asyncio.sleep(30)
    assert (await world.run_round()).state == "committed"


@in_consortium()
async def test_cancelled_build_of_a_surviving_record_is_not_abandoned(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    await start_slow_build(world)
    await restore_sites(world, [backup, backup, back_up_site(world.sites["site-2"])])
    await take_over_without_last_site(world, 3)
    await world.restart_coordinator()
    assert await list_recovered_versions(world) == [1, 2]


def delay_download(world, round_number, duration_s):
    end_time = read_time() + duration_s

    async def fetch_weights(sha256, *_):
        if sha256 == compute_digest(f"weights of round {round_number}".encode()):
            await asyncio.sleep(max(0, end_time - read_time()))

    world.models.fetch = fetch_weights


@in_consortium()
async def test_slow_holder_of_an_uncommitted_version_does_not_block_the_takeover(world):
    await interrupt_publication(world, ["site-2"])
    delay_download(world, 1, 150)
    await world.restart_coordinator()
    assert (await world.get_leader(timeout_s=15)).get_round(1).state == "failed"


@in_consortium()
async def test_takeover_waits_for_the_slow_download_of_a_version_that_a_majority_may_hold(world):
    await interrupt_publication(world, ["site-1", "site-2"])
    world.sites["site-1"].is_reachable = False
    delay_download(world, 1, 50)
    await world.restart_coordinator()
    assert await list_versions(world) == [1, 2]


@in_consortium()
async def test_slow_download_of_a_version_that_restored_sites_lack_does_not_lose_it(world):
    await asyncio.sleep(10)
    backup = back_up_site(world.sites["site-0"])
    await run_rejected_round(world)
    await asyncio.sleep(5)
    await restore_sites(world, [backup, backup, back_up_site(world.sites["site-2"])])
    delay_download(world, 1, 50)
    await world.restart_coordinator()
    assert await list_recovered_versions(world) == [1, 2]


def silence_sources(world, sha256, site_count, duration_s):
    """Downloads of `sha256` fail for `duration_s`: `site_count` sites are silent, and the others lack it."""
    consortium, end_time = world.describe_consortium(), read_time() + duration_s
    sites = tuple(
        replace(site, nodes=(NodeEntry(name=f"{site.name}-node", address=f"{site.name}:1", shards=(0,)),))
        for site in consortium.sites
    )
    world.describe_consortium = lambda: replace(consortium, sites=sites)

    async def fetch_weights(requested_sha256, *_):
        if requested_sha256 == sha256 and read_time() < end_time:
            names = [site.nodes[0].name for site in sites[:site_count]]
            raise UnavailableError("no source delivered the weights", silent_sources=names)

    world.models.fetch = fetch_weights


@pytest.mark.parametrize(
    ("silent_count", "outage_s", "expected_origins"), [(3, 2, [1]), (1, 5, [1]), (2, 60, []), (1, 60, [None])]
)
def test_round_omits_the_origin_only_if_a_majority_lacks_it(silent_count, outage_s, expected_origins):
    async def run_scenario():
        async with start_consortium() as world:
            await activate_round(world)
            silence_sources(world, compute_digest(b"initial"), silent_count, outage_s)
            await world.restart_coordinator()
            with patch("tenbridge.coordinator.rounds.execute_round", wraps=world.execute_round) as execute:
                assert (await world.run_round()).state == ("committed" if expected_origins else "failed")
            origins = [call.kwargs["plan"].origin for call in execute.call_args_list]
            assert [each and each.model.version for each in origins] == expected_origins

    run_in_virtual_time(run_scenario())


@in_consortium()
async def test_outage_does_not_change_the_target_of_the_rollback_from_a_lost_version(world):
    site, surviving_record = await lose_active_version(world)
    silence_sources(world, compute_digest(b"weights of round 1"), 3, 20)
    site.adopt_record(surviving_record, read_time())
    await world.restart_coordinator()
    assert (await wait_for_recovery(world)).rollback_of == 2


@pytest.mark.parametrize("follows_rejection", [False, True])
def test_newest_model_replaces_a_lost_reference(follows_rejection):
    async def run_scenario():
        async with start_consortium() as world:
            plans = []

            async def keep_reference(**arguments):
                plans.append(arguments["plan"])
                outcome = await world.execute_round(**arguments)
                return replace(outcome, best_version=plans[-1].reference.model.version)

            with patch("tenbridge.coordinator.rounds.execute_round", keep_reference):
                await activate_round(world)
                if follows_rejection:
                    await run_rejected_round(world)
                lose_weights(world, compute_digest(b"initial"))
                info = await world.run_round()
            assert (info.state, info.base_version) == ("committed", 2)
            assert (plans[-1].base.model.version, plans[-1].reference.model.version) == (2, 2)

    run_in_virtual_time(run_scenario())
