"""Scenarios for the production coordinator among simulated sites, in virtual time."""

import asyncio
import contextlib
import functools
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tenbridge.errors import ConflictError, NotLeaderError, OutcomeUnknownError, UnavailableError
from tenbridge.rollout.recovery import list_rollback_targets
from tests.simulation.rollout_consortium import read_time, run_in_virtual_time, start_consortium


def in_consortium(**options):
    def decorate(scenario):
        async def run_scenario():
            async with start_consortium(**options) as world:
                await scenario(world)

        @functools.wraps(scenario)
        def run_test():
            run_in_virtual_time(run_scenario())

        del run_test.__wrapped__
        return run_test

    return decorate


@in_consortium()
async def test_first_version_is_number_one_when_sites_start_late(world):
    for name in ("site-1", "site-2"):
        world.sites[name].is_reachable = False
    await asyncio.sleep(20)
    with pytest.raises(UnavailableError, match="majority of sites"):
        await world.processes["coordinator-0"].service.get_leader()
    await world.restart_coordinator()
    world.sites["site-1"].is_reachable = True
    await world.wait_for_active_version(1)
    world.sites["site-2"].is_reachable = True
    await asyncio.sleep(15)
    assert world.sites["site-2"].active_version == 1
    assert list(world.sites["site-2"].witness.manifests) == [1]


@in_consortium()
async def test_round_commits_and_activates(world):
    info = await world.run_round()
    assert (info.round, info.state, info.model_version) == (1, "committed", 2)
    assert info.contributors == ("site-0", "site-1", "site-2")
    await world.wait_for_active_version(2)
    assert await world.list_model_states() == ["retired", "active"]


@in_consortium(round_interval_s=100)
async def test_schedule_survives_a_restart(world):
    await asyncio.sleep(60)
    await world.restart_coordinator()
    await asyncio.sleep(160)
    assert world.base_versions == {1: 1, 2: 2}


@in_consortium(round_timeout_s=30)
async def test_round_blocks_another_and_ends_at_its_deadline(world):
    world.round_duration_s = 1000
    leader = await world.get_leader()
    await leader.start_round()
    with pytest.raises(ConflictError, match="round=1"):
        await leader.start_round()
    await asyncio.sleep(31)
    assert leader.get_round(1).failure_reason == "exceeded round_timeout_s=30"
    assert await leader.start_round() == 2


@in_consortium()
async def test_crash_fails_the_running_round_and_its_number_is_not_reused(world):
    world.round_duration_s = 100
    await (await world.get_leader()).start_round()
    world.registry.clear()
    await world.restart_coordinator()
    leader = await world.get_leader()
    assert leader.get_round(1).state == "failed"
    assert await leader.start_round() == 2


@in_consortium()
async def test_round_whose_manifest_reached_one_site_is_committed_by_the_next_leader(world):
    await (await world.get_leader()).start_round()
    while not any(2 in site.witness.manifests for site in world.sites.values()):
        await asyncio.sleep(0.0001)
    await world.restart_coordinator()
    await world.wait_for_active_version(2)
    assert (await world.get_leader()).get_round(1).model_version == 2


@in_consortium()
async def test_wiped_and_rolled_back_registries_are_repaired_before_the_next_answer(world):
    await world.run_round()
    backup = dict(world.registry)
    await world.run_round()
    await world.wait_for_active_version(3)
    expected_models = (await (await world.get_leader()).list_models()).models
    for content in (backup, {}):
        world.registry = content
        leader = await world.processes["coordinator-0"].service.get_leader()
        assert (await leader.list_models()).models == expected_models
        assert leader.get_round(2).model_version == 3
    assert (await world.run_round()).model_version == 4


@in_consortium()
async def test_rollback_cancels_round_and_rollout_and_becomes_the_base(world):
    world.sites["site-0"].build_duration_s = 20
    await world.run_round()
    world.round_duration_s = 10
    leader = await world.get_leader()
    await leader.start_round()
    assert await leader.roll_back(1) == 3
    assert "cancelled by a rollback" in leader.get_round(2).failure_reason
    await world.wait_for_active_version(3)
    assert await world.list_model_states() == ["retired", "skipped", "active"]
    assert leader.history.manifests[3].model.sha256 == leader.history.manifests[1].model.sha256
    assert (await world.run_round()).base_version == 3


@in_consortium()
async def test_skipped_version_stays_skipped_after_the_registry_is_lost(world):
    world.sites["site-0"].build_duration_s = 20
    await world.run_round()
    assert await (await world.get_leader()).roll_back(1) == 3
    await world.wait_for_active_version(3)
    world.registry = {}
    await world.restart_coordinator()
    await world.wait_for_active_version(3)
    assert await world.list_model_states() == ["retired", "skipped", "active"]
    leader = await world.get_leader()
    targets = list_rollback_targets(
        leader.history.manifests, 3, leader.history.checkpoint.record.skipped_versions
    )
    assert [each.model.version for each in targets] == [3, 1, 2]


@in_consortium()
async def test_rejected_model_is_never_built_trained_on_or_restored(world):
    world.rejection_reason = "nDCG fell"
    await world.run_round()
    world.rejection_reason = None
    with pytest.raises(ConflictError, match="nDCG fell"):
        await (await world.get_leader()).roll_back(2)
    assert await world.list_model_states() == ["active", "rejected"]
    assert (await world.run_round()).base_version == 1


@in_consortium()
async def test_idempotency_key_survives_a_restart(world):
    assert await (await world.get_leader()).roll_back(1, "key") == 2
    await world.restart_coordinator()
    leader = await world.get_leader()
    assert [await leader.roll_back(1, key) for key in ("key", "other key")] == [2, 3]


@in_consortium(min_coverage=0.6, rollout_timeout_s=30)
async def test_late_site_is_named_and_catches_up_across_versions(world):
    await world.wait_for_active_version(1)
    late_site = world.sites["site-2"]
    late_site.is_reachable = False
    await world.run_round()
    await asyncio.sleep(10)
    status = await (await world.get_leader()).get_status()
    assert (status.active_version, status.building_version) == (1, 2)
    assert "site-2 is unreachable" in status.blockers
    await world.run_round()
    await world.wait_for_active_version(3, timeout_s=100)
    late_site.is_reachable = True
    await asyncio.sleep(15)
    assert late_site.active_version == 3
    assert sorted(late_site.witness.manifests) == [1, 2, 3]


@in_consortium()
async def test_versions_advance_when_rounds_outpace_builds(world):
    world.sites["site-1"].build_duration_s = 10
    for _ in range(10):
        await world.run_round()
        await asyncio.sleep(3)
    await world.wait_for_active_version(11)
    states = await world.list_model_states()
    assert states.count("skipped") >= 5
    assert states.count("retired") >= 3


@in_consortium(coordinator_count=3)
async def test_paused_leader_is_replaced_and_fenced(world):
    old_leader = await world.get_leader()
    old_process = world.find_leading_process()
    old_process.is_running.clear()
    pause_time = read_time()
    await world.get_leader()
    assert read_time() - pause_time < 10
    await world.run_round()
    old_process.is_running.set()
    with pytest.raises(UnavailableError):
        await old_leader.roll_back(1)
    await asyncio.sleep(1)
    with pytest.raises(NotLeaderError):
        await old_process.service.get_leader()
    await world.wait_for_active_version(2)


@in_consortium(coordinator_count=3)
async def test_paused_leader_is_not_revived_by_a_restored_registry(world):
    await world.get_leader()
    old_process = world.find_leading_process()
    old_process.is_running.clear()
    backup = dict(world.registry)
    await world.run_round()
    world.registry = backup
    old_process.is_running.set()
    with contextlib.suppress(NotLeaderError):
        assert 2 in (await old_process.service.get_leader()).history.manifests
    await world.wait_for_active_version(2)


@in_consortium(coordinator_count=3)
async def test_briefly_paused_leader_is_not_revived_by_a_restored_registry(world):
    await world.wait_for_active_version(1)
    old_process, backup = world.find_leading_process(), dict(world.registry)
    while world.registry == backup:
        await asyncio.sleep(0.001)
    await old_process.service.get_leader()
    old_process.is_running.clear()
    backup, world.registry, pause_time = world.registry, {}, read_time()
    assert await (await world.get_leader()).roll_back(1) == 2
    world.registry = backup
    # No poll of a site reveals the later term.
    old_process.is_isolated = True
    old_process.is_running.set()
    assert read_time() - pause_time < 1.5
    with contextlib.suppress(UnavailableError):
        assert 2 in (await old_process.service.get_leader()).history.manifests


@in_consortium(coordinator_count=3)
async def test_concurrent_requests_share_a_confirmation_that_begins_after_them(world):
    await asyncio.sleep(10)
    witnesses = (await world.get_leader())._witnesses
    await asyncio.sleep(1)
    with patch.object(world, "handle_call", wraps=world.handle_call) as handle_call:
        await asyncio.gather(*(witnesses.confirm_epoch() for _ in range(50)))
        await asyncio.sleep(1)
    assert sum(call.args[1] == "reserve_number" for call in handle_call.call_args_list) == 2 * 3


@in_consortium(coordinator_count=3)
async def test_leader_that_is_cut_off_from_the_sites_resigns(world):
    await world.get_leader()
    isolated_process = world.find_leading_process()
    isolated_process.is_isolated = True
    await asyncio.sleep(40)
    assert world.find_leading_process() is not isolated_process
    assert (await world.run_round()).state == "committed"


@in_consortium()
async def test_new_site_joins_once_it_is_ready_and_a_removed_site_leaves(world):
    await world.run_round()
    await world.wait_for_active_version(2)
    new_site = world.add_site()
    new_site.build_duration_s = 30
    world.configured_sites.append(new_site.name)
    await world.restart_coordinator()
    state = (await world.get_leader()).rollout.state
    await asyncio.sleep(20)
    assert new_site.name not in state.record.members
    await asyncio.sleep(20)
    assert (len(state.record.members), state.record.required, state.record.retirement_quorum) == (4, 4, 3)
    world.sites["site-0"].is_reachable = False
    world.configured_sites.remove("site-0")
    await world.restart_coordinator()
    assert (await world.run_round()).contributors == ("site-1", "site-2", "site-3")
    await world.wait_for_active_version(3)


@contextlib.contextmanager
def lose_store_replies(world, *, drops_abandonments=False):
    """Every site stores the manifests that it is sent, but the leader gets errors."""
    handle_call = world.handle_call

    def handle_and_fail(site, method_name, request):
        if method_name == "abandon_versions" and drops_abandonments:
            raise UnavailableError("the request was lost")
        reply = handle_call(site, method_name, request)
        if method_name == "store_model":
            raise UnavailableError("the reply was lost")
        return reply

    with patch.object(world, "handle_call", handle_and_fail):
        yield


@in_consortium()
async def test_failed_round_stays_failed_after_a_takeover_and_a_registry_loss(world):
    await world.wait_for_active_version(1)
    with lose_store_replies(world):
        assert (await world.run_round()).state == "failed"
    for _ in range(2):
        await world.restart_coordinator()
        await asyncio.sleep(15)
        assert (await world.get_leader()).get_round(1).state == "failed"
        assert await world.list_model_states() == ["active"]
        world.registry.clear()
    assert (await world.run_round()).model_version == 3


@in_consortium()
async def test_failed_rollback_never_takes_effect_and_can_be_retried(world):
    await world.wait_for_active_version(1)
    with lose_store_replies(world), pytest.raises(UnavailableError):
        await (await world.get_leader()).roll_back(1, "key")
    await world.restart_coordinator()
    assert await world.list_model_states() == ["active"]
    assert await (await world.get_leader()).roll_back(1, "key") == 3


@in_consortium()
async def test_round_that_a_takeover_failed_stays_failed_when_its_only_holder_returns(world):
    await (await world.get_leader()).start_round()
    while not (holders := [site for site in world.sites.values() if 2 in site.witness.manifests]):
        await asyncio.sleep(0.0001)
    holders[0].is_reachable = False
    for _ in range(2):
        await world.restart_coordinator()
        assert (await world.get_leader()).get_round(1).state == "failed"
        holders[0].is_reachable = True
        next(site for site in world.sites.values() if site not in holders).is_reachable = False


@in_consortium()
async def test_failed_rollback_stays_failed_if_the_leader_outlives_the_registry(world):
    await world.wait_for_active_version(1)
    with lose_store_replies(world), pytest.raises(UnavailableError):
        await (await world.get_leader()).roll_back(1)
    world.registry.clear()
    for is_reachable in (False, True):
        for site in world.sites.values():
            site.is_reachable = is_reachable
        await asyncio.sleep(20)
    assert await world.list_model_states() == ["active"]


@in_consortium()
async def test_failed_rollback_stays_failed_if_the_registry_is_lost_at_once(world):
    await world.wait_for_active_version(1)
    with lose_store_replies(world), pytest.raises(UnavailableError):
        await (await world.get_leader()).roll_back(1)
    world.registry.clear()
    await world.restart_coordinator()
    assert 2 not in (await world.get_leader()).history.manifests


@in_consortium()
async def test_round_is_unknown_until_a_majority_stores_its_abandonment(world):
    await world.wait_for_active_version(1)
    with lose_store_replies(world, drops_abandonments=True):
        assert (await world.run_round()).state == "unknown"
        await asyncio.sleep(10)
        assert (await world.get_leader()).get_round(1).state == "unknown"
    await asyncio.sleep(2)
    assert (await world.get_leader()).get_round(1).state == "failed"
    world.registry.clear()
    await world.restart_coordinator()
    assert await world.list_model_states() == ["active"]


@pytest.mark.parametrize(("loses_registry", "expected_state"), [(False, "failed"), (True, "committed")])
def test_next_leader_decides_an_unknown_round(loses_registry, expected_state):
    async def run_scenario():
        async with start_consortium() as world:
            await world.wait_for_active_version(1)
            with lose_store_replies(world, drops_abandonments=True):
                assert (await world.run_round()).state == "unknown"
                await world.stop_coordinator("coordinator-0")
            for is_lost in (loses_registry, True):
                world.registry = {} if is_lost else world.registry
                await world.restart_coordinator()
                assert (await world.get_leader()).get_round(1).state == expected_state

    run_in_virtual_time(run_scenario())


@in_consortium()
async def test_repeated_rollback_with_an_unknown_outcome_takes_effect_once(world):
    await world.wait_for_active_version(1)
    with lose_store_replies(world, drops_abandonments=True), pytest.raises(OutcomeUnknownError):
        await (await world.get_leader()).roll_back(1, "key")
    assert await (await world.get_leader()).roll_back(1, "key") == 3
    world.registry.clear()
    await world.restart_coordinator()
    assert sorted((await world.get_leader()).history.manifests) == [1, 3]


@in_consortium()
async def test_old_registry_cannot_abandon_a_version_that_a_later_leader_committed(world):
    await world.wait_for_active_version(1)
    with lose_store_replies(world, drops_abandonments=True), pytest.raises(OutcomeUnknownError):
        await (await world.get_leader()).roll_back(1)
    for content in ({}, dict(world.registry)):
        world.registry = content
        await world.restart_coordinator()
        assert 2 in (await world.get_leader()).history.manifests


@in_consortium()
async def test_idempotency_keys_survive_a_registry_loss(world):
    leader = await world.get_leader()
    assert (await leader.roll_back(1, "rollback key"), await leader.start_round("round key")) == (2, 1)
    await world.wait_for_active_version(3)
    world.registry.clear()
    await world.restart_coordinator()
    leader = await world.get_leader()
    assert (await leader.roll_back(1, "rollback key"), await leader.start_round("round key")) == (2, 1)


@pytest.mark.parametrize("loses_registry", [False, True])
def test_restart_with_a_file_that_removes_half_of_the_members_is_refused(loses_registry):
    async def run_scenario():
        async with start_consortium(4) as world:
            await asyncio.sleep(10)
            all_sites, world.configured_sites = world.configured_sites, world.configured_sites[:2]
            world.registry = {} if loses_registry else world.registry
            await world.restart_coordinator()
            await asyncio.sleep(10)
            with pytest.raises(UnavailableError, match=r"removes 2 of 4 members \(site-2, site-3\)"):
                await world.processes["coordinator-0"].service.get_leader()
            assert {len(site.record.members) for site in world.sites.values()} == {4}
            world.configured_sites = all_sites[:3]
            await world.restart_coordinator()
            assert (await world.run_round()).contributors == ("site-0", "site-1", "site-2")

    run_in_virtual_time(run_scenario())


@in_consortium(min_coverage=0.6)
async def test_changed_min_coverage_applies_while_a_listed_site_has_not_joined(world):
    await world.wait_for_active_version(1)
    pending_site = world.add_site()
    pending_site.is_reachable = False
    world.configured_sites.append(pending_site.name)
    world.settings = replace(world.settings, min_coverage=1.0)
    await world.restart_coordinator()
    record = (await world.get_leader()).rollout.state.record
    assert (len(record.members), record.required) == (3, 3)
